//! What a seed decides before its run begins.
//!
//! Each seed turns on only some kinds of fault, and makes only some limits tiny. A run with everything at once
//! mostly shows a cluster that is down; a run with a few things goes deep into how those few interact.

use std::time::Duration;

use embedps_protocol::{Durability, Settings};
use embedps_replica::Limits;
use embedps_table::{Storage, Wire};

use crate::dice::{Dice, ms, us};
use crate::{Fault, Weather, WorkersLink};

/// Everything about a run that is not left to the dice as it goes.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Of the dice.
    pub seed: u64,
    /// At the start.
    pub nodes: usize,
    /// The nodes take turns in them. With 0, none is given a zone.
    pub zones: usize,
    /// For `embedps init`.
    pub settings: Settings,
    /// Of every node.
    pub limits: Limits,
    /// The nodes take turns in these limits for their rows. With none, all have that of `limits`.
    pub memory_limits: Vec<u64>,
    /// And in these numbers of stripes for a table.
    pub stripes: [usize; 3],
    /// Whether the nemesis begins by restarting the nodes with little more memory than they use.
    pub tight_memory: bool,
    /// Of every worker.
    pub client_limits: embedps_client::Limits,
    /// What the workers do.
    pub workload: Workload,
    /// Until the final healing.
    pub weather: Weather,
    /// Whether messages are encoded and decoded on their way.
    pub codec: bool,
    /// Whether a worker's connection across a partition times out, or only stays silent.
    pub timeouts: bool,
    /// Whether one node is slow to hear of `embedps init`.
    pub late_founder: bool,
    /// What the nemesis picks from. One that is listed twice comes twice as often.
    pub faults: Vec<Fault>,
    /// The typical time between two faults.
    pub fault_gap: Duration,
    /// How long the nemesis is at work.
    pub torment: Duration,
    /// Whether the run goes on to a loss that only `embedps recover` can repair.
    pub disaster: bool,
    /// Whether its shards may be split. See [`Self::splitting`].
    pub splits: bool,
    /// If there is one, the workers' pulls also wait in line beyond their timeouts.
    pub workers_link: Option<WorkersLink>,
}

/// What the workers do.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// At the start.
    pub workers: usize,
    /// So many of the first workers push dozens of times the rows that the others do.
    pub heavy_workers: usize,
    /// The typical time between two steps of a worker. A step is a pull and a push.
    pub step: Duration,
    /// Rows of the oracle table in each shard.
    pub oracle_rows: usize,
    /// Rows of the Adagrad table, which gives checkpoints and copies their bulk.
    pub model_rows: u64,
    /// How its rows and gradients travel.
    pub model_wire: Wire,
    /// The form in which it is stored.
    pub model_storage: Storage,
    /// Whether the scratch table has bfloat16 state, which needs level 2.
    pub scratch_has_state: bool,
    /// Whether the steps also use a table that may be dropped at any time.
    pub scratch: bool,
    /// Whether they also try out the lifetimes of rows, and change a learning rate.
    pub lifetimes: bool,
    /// Whether the workers alter and rename tables.
    pub alterations: bool,
    /// Whether each has a table whose rows are evicted.
    pub evictions: bool,
    /// Whether each pull also asks shard 0 for many times its share of rows.
    pub hot_shard: bool,
}

impl Plan {
    /// Three nodes and four shards in good weather, for a story to change. Its copies have several pieces.
    pub fn calm(seed: u64) -> Self {
        Self {
            seed,
            nodes: 3,
            zones: 0,
            settings: Settings { shards: 4, replicas: 3, durability: Durability::Disk, grace: ms(60_000) },
            limits: Limits { piece_bytes: 256, spool_run_bytes: 2000, ..Limits::default() },
            memory_limits: Vec::new(),
            stripes: [1, 2, 16],
            tight_memory: false,
            // These workers never wait. They drop a push that finds its window full, and the load would fall.
            client_limits: embedps_client::Limits { max_unacknowledged: 300, ..Default::default() },
            workload: Workload {
                workers: 2,
                heavy_workers: 0,
                step: ms(40),
                oracle_rows: 2,
                model_rows: 400,
                model_wire: Wire::Float32,
                model_storage: Storage::Float32,
                scratch_has_state: false,
                scratch: false,
                lifetimes: false,
                alterations: false,
                evictions: false,
                hot_shard: false,
            },
            weather: Weather::CALM,
            codec: true,
            timeouts: false,
            late_founder: false,
            faults: Vec::new(),
            fault_gap: ms(1000),
            torment: Duration::ZERO,
            disaster: false,
            splits: false,
            workers_link: None,
        }
    }

    /// The plan of a seed.
    pub fn draw(seed: u64) -> Self {
        let dice = &mut Dice::new(seed);
        let replicas = dice.pick(&[1, 3, 3, 3, 3, 3, 3, 5, 5]);
        let durability = if dice.chance(0.2) { Durability::Memory } else { Durability::Disk };
        let share = dice.pick(&[0.1, 0.25, 0.5, 1.0]);
        let mut faults = vec![dice.pick(&Fault::ALL), dice.pick(&Fault::ALL)];
        for fault in Fault::ALL {
            let weight = if dice.chance(share) { dice.pick(&[1, 1, 2, 5]) } else { 0 };
            faults.extend(std::iter::repeat_n(fault, weight));
        }
        if seed % 11 < 3 {
            faults.extend(std::iter::repeat_n(Fault::SlowCpu, faults.len().div_ceil(4)));
        }
        let packet_cost = us([0, 10, 150][(seed % 13 % 3) as usize]);
        Self {
            seed,
            nodes: replicas as usize + dice.pick(&[0, 0, 1, 1, 2, 3]),
            zones: dice.pick(&[0, 0, 0, 2, 3, 5]),
            settings: Settings {
                shards: dice.pick(&[1, 1, 1, 2, 2, 3, 5]),
                replicas,
                durability,
                grace: dice.span(ms(1200)..=ms(8000)),
            },
            limits: Limits {
                // The first matters once a fault has limited a node's memory. The second has pushes ask for it anyway.
                overdraft_bytes: [0, 2000, 20_000].get(seed as usize % 23 / 2).copied().unwrap_or(u64::MAX),
                share_bytes: [0, 500, 5000].get(seed as usize % 29).copied().unwrap_or(u64::MAX),
                ..draw_limits(dice)
            },
            // Ample, so that only the shares differ.
            memory_limits: match seed % 17 {
                0 | 1 => vec![8 << 30, 9 << 30, 2 << 30, 16 << 30],
                2 => vec![1 << 30, 3 << 30],
                _ => Vec::new(),
            },
            stripes: [1, 2, 16],
            tight_memory: seed % 19 < 3,
            client_limits: draw_client_limits(dice),
            workload: Workload {
                workers: dice.pick(&[1, 2, 2, 3]),
                heavy_workers: 0,
                step: dice.span(ms(25)..=ms(200)),
                oracle_rows: dice.pick(&[1, 2, 4]),
                model_rows: dice.scale(10..=500),
                model_wire: [Wire::Float32, Wire::Float32, Wire::Bfloat16, Wire::Int8][seed as usize % 4],
                model_storage: [Storage::Float32, Storage::Float32, Storage::Float16][seed as usize % 3],
                scratch_has_state: false,
                scratch: faults.contains(&Fault::DropTable),
                lifetimes: seed.is_multiple_of(3),
                alterations: false,
                evictions: false,
                hot_shard: seed.is_multiple_of(5),
            },
            weather: Weather { packet_cost, ..Weather::draw(dice) },
            codec: dice.chance(0.25),
            timeouts: seed % 7 < 3,
            late_founder: dice.chance(0.1),
            faults,
            fault_gap: dice.span(ms(100)..=ms(1600)),
            torment: ms(dice.between(4_000..=20_000)),
            disaster: dice.chance(0.1),
            splits: false,
            workers_link: None,
        }
    }

    /// What the node's rows may take, unless a fault has changed that.
    pub(crate) fn memory_limit(&self, node: usize) -> u64 {
        node.checked_rem(self.memory_limits.len()).map_or(self.limits.row_bytes, |at| self.memory_limits[at])
    }

    /// A node stops taking pushes at its limit. Beyond it lie only those already under way, the small entries
    /// that it never turns down, and what a restart has brought back.
    pub(crate) fn most_log_bytes(&self) -> u64 {
        self.limits.log_bytes + u64::from(self.most_shards() + 1) * (128 << 10)
    }
}

fn draw_limits(dice: &mut Dice) -> Limits {
    let usual = Limits::default();
    let share = dice.pick(&[0.2, 0.5, 0.9]);
    let mut tiny =
        |low: u64, high: u64, usual: u64| if dice.chance(share) { dice.scale(low..=high) } else { usual };
    let log_bytes = tiny(16 << 10, 256 << 10, usual.log_bytes);
    let [announce, pull_wait, disk_patience, long_wait] =
        [(100, 400, 500), (2, 200, 50), (300, 1500, 2000), (300, 1500, 2000)]
            .map(|(low, high, usual)| ms(tiny(low, high, usual)));
    Limits {
        announce,
        pull_wait,
        disk_patience,
        congestion_period: ms(tiny(300, 1500, 2000)),
        election_ticks: tiny(6, 16, 16) as usize,
        catalog_patience: Limits::default().catalog_patience,
        turn_bytes: tiny(100, 10_000, usual.turn_bytes as u64) as usize,
        hot_rows_per_s: 1,
        row_bytes: u64::MAX,
        queue_bytes: tiny(1 << 20, 16 << 20, usual.queue_bytes as u64) as usize,
        pending_push_bytes: tiny(300, 20_000, usual.pending_push_bytes as u64) as usize,
        working_push_bytes: tiny(100, 10_000, usual.working_push_bytes as u64) as usize,
        flight_bytes: tiny(500, 40_000, usual.flight_bytes as u64) as usize,
        pending_pull_bytes: tiny(300, 20_000, usual.pending_pull_bytes as u64) as usize,
        apply_bytes: tiny(100, 10_000, usual.apply_bytes as u64) as usize,
        replication_bytes: tiny(500, 20_000, usual.replication_bytes as u64) as usize,
        log_cache_bytes: tiny(1, 20_000, usual.log_cache_bytes as u64) as usize,
        sessions: tiny(2, 16, usual.sessions.into()) as u32,
        log_bytes,
        min_checkpoint_log_bytes: tiny(500, 30_000, usual.min_checkpoint_log_bytes).min(log_bytes / 4),
        checkpoint_period: ms(tiny(200, 5000, 45_000)),
        copy_bytes_per_s: tiny(10_000, 1_000_000, usual.copy_bytes_per_s),
        piece_bytes: dice.scale(128..=8192) as usize,
        tick: ms(dice.pick(&[20, 25, 25, 40, 50])),
        least_lag_for_copy: long_wait / 4,
        ..usual.with_long_waits_of(long_wait)
    }
}

fn draw_client_limits(dice: &mut Dice) -> embedps_client::Limits {
    let usual = embedps_client::Limits::default();
    let share = dice.pick(&[0.0, 0.3, 0.8]);
    let mut tiny =
        |low: u64, high: u64, usual: u64| if dice.chance(share) { dice.scale(low..=high) } else { usual };
    embedps_client::Limits {
        resend: ms(tiny(100, 800, 1000)),
        outage: ms(tiny(500, 2000, 2000)),
        min_hedge: ms(tiny(1, 8, 8)),
        prompt: ms(tiny(10, 1000, 200)),
        push_late: ms(tiny(30, 150, 150)),
        relay_sets: tiny(1, 2, usual.relay_sets as u64) as usize,
        in_flight_bytes: tiny(100, 10_000, usual.in_flight_bytes as u64) as usize,
        max_unacknowledged: tiny(1, 16, 64) as usize,
        window_bytes: tiny(1000, 30_000, usual.window_bytes as u64) as usize,
        total_window_bytes: tiny(1000, 60_000, usual.total_window_bytes as u64) as usize,
        ..usual
    }
}
