//! Runs of every other kind, in which the operator keeps asking for more shards, and sometimes cancels that.
//!
//! A split is over in a moment, so the nemesis mostly starts one itself, and aims its fault at one of the steps.
//! `tenancies` judges each handover, and the other oracles go on as ever.

mod cuts;
mod disasters;

use std::sync::LazyLock;
use std::time::Duration;

use embedps_protocol::{ClusterMap, HashRange, Op, ShardId, Tenancy};
use embedps_table::Portion;
use tracing::info;

pub(crate) use self::cuts::OpenCut;
pub(crate) use self::disasters::suffer_disasters;
use crate::dice::{Dice, ms};
use crate::tenancies::narrowed_copy;
use crate::world::Event;
use crate::{Fault, Moment, Plan, World};

const MOST_SHARDS: u32 = 8;
/// No range is narrower than half of the widest before the last split, so each has one.
const LANES: u64 = 2 * (MOST_SHARDS as u64 - 1);
/// A child must be founded, elect a leader and be filled first.
const AIM_PATIENCE: Duration = ms(3000);

const FAULT_KINDS: [&str; 11] = [
    "crash",
    "power loss",
    "lost data",
    "old disk",
    "stop",
    "pause",
    "partition",
    "stuck disk",
    "memory limit",
    "placement",
    "worker",
];

/// What is counted when each kind of fault hits each step of a split.
pub static SPLIT_HITS: LazyLock<Vec<String>> = LazyLock::new(|| {
    Moment::OF_SPLITS.iter().flat_map(|at| FAULT_KINDS.map(|kind| format!("hit: {at:?}, {kind}"))).collect()
});

#[derive(Default)]
pub(crate) struct Splits {
    /// Whether the operator still asks for more.
    pub(crate) is_growing: bool,
    /// The step at which the next fault has been aimed, and that fault.
    pub(crate) aimed: Option<(Moment, Fault)>,
}

impl Plan {
    /// The same run, with splits if it `splits`.
    pub fn splitting(mut self, splits: bool) -> Self {
        if splits {
            let dice = &mut Dice::new(self.seed.rotate_left(29));
            (self.splits, self.disaster) = (true, false);
            self.settings.shards = self.settings.shards.min(3);
            self.workload.oracle_rows = self.workload.oracle_rows.min(2);
            for fault in [Fault::SleepWorker, Fault::CancelSplit, Fault::TakeCut] {
                let weight = dice.pick(&[0, 1]) * self.faults.len().div_ceil(6);
                self.faults.extend(std::iter::repeat_n(fault, weight));
            }
        }
        self
    }

    pub(crate) fn most_shards(&self) -> u32 {
        if self.splits { MOST_SHARDS } else { self.settings.shards }
    }

    /// With splits they are so narrow that no boundary falls into one.
    pub(crate) fn lanes(&self, map: &ClusterMap) -> Vec<HashRange> {
        let step = u64::MAX / LANES;
        let lane = |nth| nth * step + step / 1000 * 618;
        match self.splits {
            true => {
                (0..LANES).map(lane).map(|first| HashRange { first, last: first + step / 1000 }).collect()
            }
            false => map.shard_ids().filter_map(|shard| map.ranges.of(shard)).collect(),
        }
    }
}

impl Fault {
    fn kind(self) -> &'static str {
        use Fault::*;
        match self {
            Crash | CrashMany | CatalogDown => "crash",
            PowerLoss | PowerLossMany | FailedSync => "power loss",
            Wipe | DamageLog | DamageEntry | DamageCheckpoint | Destroy => "lost data",
            Rollback | RollbackAndReboot | StaleMark => "old disk",
            Stop | RollingRestart => "stop",
            Pause | SlowCpu => "pause",
            Isolate | Split | CutLink => "partition",
            HangDisk | FillDisk => "stuck disk",
            LimitMemory => "memory limit",
            AddNode | Drain | CancelSplit => "placement",
            CutWorker | DropTable | ReplaceWorker | SleepWorker | TakeCut => "worker",
        }
    }
}

impl World {
    /// As `embedps split --shards`, but does not wait for them.
    pub fn want_shards(&mut self, shards: u32) {
        self.insist("a split", |world| world.leader(ShardId::CATALOG), &Op::SetShards { shards });
    }

    /// From now until the faults end, the operator asks for more shards every few seconds.
    pub(crate) fn growing(mut self) -> Self {
        if self.plan.splits {
            self.splits.is_growing = true;
            self.plan_growth();
        }
        self
    }

    fn plan_growth(&mut self) {
        let longest = if self.plan.faults.is_empty() { ms(3000) } else { ms(12_000) };
        self.agenda.add(self.now + self.dice.span(longest / 30..=longest), Event::Grow);
    }

    pub(crate) fn grow(&mut self) {
        if self.splits.is_growing {
            let more = self.dice.pick(&[1, 1, 2, 3]);
            self.ask_for_more_shards(more);
            self.plan_growth();
        }
    }

    /// Once, which may come to nothing.
    fn ask_for_more_shards(&mut self, more: u32) {
        let present = self.shards().len() as u32;
        if present < MOST_SHARDS {
            self.tell_catalog(MOST_SHARDS.min(present + more));
        }
    }

    pub(crate) fn cancel_split(&mut self) {
        self.count("fault: split cancelled");
        self.tell_catalog(0);
    }

    fn tell_catalog(&mut self, shards: u32) {
        if let Some(leader) = self.leader(ShardId::CATALOG) {
            info!("ASKS FOR {shards} SHARDS");
            self.tell_as(leader, false, Op::SetShards { shards });
        }
    }

    /// Has a split begin unless one is under way, and runs until it takes this step. Returns the two nodes that took part.
    pub(crate) fn await_split(&mut self, moment: Moment) -> Option<[usize; 2]> {
        if self.map()?.splitting.wanted_shards == 0 {
            self.ask_for_more_shards(1);
        }
        self.await_moment(moment, AIM_PATIENCE)
    }

    pub(crate) fn can_split(&self) -> bool {
        self.plan.splits && self.shards().len() < MOST_SHARDS as usize
    }

    /// A node has taken a step of a split. The other group's leader is its partner.
    pub(crate) fn pass_step(&mut self, moment: Moment, node: usize, shard: ShardId) {
        if self.referee.awaited == Some(moment) {
            let ranges = self.ranges();
            let other =
                ranges.parent_of(shard).or(ranges.child_of(shard)).and_then(|(it, _)| self.leader(it));
            self.referee.pass(moment, [node, other.unwrap_or(node)]);
        }
    }

    /// The fault model may yet forbid a fault that has been aimed, so it counts only when something is done.
    pub(crate) fn count_hit(&mut self) {
        if let Some((moment, fault)) = self.splits.aimed.take() {
            let name = format!("hit: {moment:?}, {}", fault.kind());
            self.count(SPLIT_HITS.iter().find(|it| **it == name).expect("every kind is listed"));
        }
    }

    /// Whatever has happened, a healed cluster can split once more.
    pub(crate) fn split_once_more(&mut self) {
        if self.can_split() {
            let shards = self.shards().len() as u32 + 1;
            self.eventually(|world| match world.shards().len() as u32 {
                present if present >= shards => Ok(()),
                present => {
                    // The faults may have kept the operator from it so far.
                    if world.finalize_from.is_some() {
                        world.complete_upgrade();
                    }
                    let leader = world.leader(ShardId::CATALOG);
                    let answer = leader.and_then(|it| world.ask(it, Op::SetShards { shards }));
                    Err(format!(
                        "a healed cluster does not split: it has {present} shards, and says {answer:?}"
                    ))
                }
            });
            self.settle();
        }
    }

    /// By the rows themselves, whatever the replicas have counted.
    pub(crate) fn require_no_foreign_rows(&mut self) {
        let (ranges, seed) = (self.ranges(), self.ledger.seed);
        for (shard, range) in ranges.owners().filter_map(|shard| Some((shard, ranges.of(shard)?))) {
            for node in self.voters(shard) {
                let (rows, _) = self.machines[node].rows(shard).expect("a voter has rows");
                let foreign = narrowed_copy(rows, seed, Portion::ALL, range).census(u64::MAX).ceded_rows;
                assert!(foreign == 0, "foreign rows stay: {foreign} in shard {shard} on n{node}");
            }
        }
    }

    /// The wanted shards are there, each log agrees with the map, and nothing is left of ceded rows or abandoned children.
    pub(crate) fn check_splits_settled(&self, map: &ClusterMap) -> Result<(), String> {
        let reports = self.reports();
        if map.splitting.wanted_shards > 0 || map.ranges.pending().next().is_some() {
            let why = reports.values().find_map(|it| it.split_hold_up.as_ref());
            let pending = Vec::from_iter(map.ranges.pending());
            return Err(format!("a split does not end: {:?}, {pending:?}, {why:?}", map.splitting));
        }
        for (node, it) in reports.iter().flat_map(|(node, it)| std::iter::repeat(node).zip(&it.replicas)) {
            if it.tenancy.and_then(Tenancy::range) != map.ranges.of(it.shard) {
                return Err(format!("a replica's range is not the map's: shard {} on {node}", it.shard));
            }
            if it.ceded_rows > 0 {
                return Err(format!("ceded rows stay: {} of shard {} on {node}", it.ceded_rows, it.shard));
            }
        }
        for machine in &self.machines {
            let image = &machine.disk.image;
            let mut stored =
                image.checkpoints.keys().chain(image.logs.keys().filter(|it| image.meta(**it).is_some()));
            if let Some(shard) = stored.find(|shard| {
                map.placements().all(|(listed, _)| listed != **shard)
                    && !self.is_alarmed_by(self.numbers[&machine.address], **shard)
            }) {
                return Err(format!("an abandoned child stays: shard {shard} on {}", machine.address));
            }
        }
        Ok(())
    }
}
