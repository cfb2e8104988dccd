//! The oracle for eviction.
//!
//! Each worker has a tiny table with a capacity, which only it pushes to, one push at a time. So few rows are evicted one by one,
//! and after each push the table must hold just what an exact LRU cache in each shard would. No push may be refused for memory.

use std::collections::{BTreeMap, VecDeque};

use embedps_client::{CallId, Gradients, Keys, Outcome, Output, PullPlan, PushPlan, Skip, TableCall};
use embedps_protocol::{HashRange, Refusal, ShardId, WorkerMap};
use embedps_table::{Capacity, Eviction, Init, Optimizer, Portion, Table, TableSpec};

use super::{TABLE_TIMEOUT, Worker};
use crate::World;

const ROWS_PER_SHARD: u64 = 5;
const IDS_PER_SHARD: u64 = 8;

#[derive(Default)]
pub(super) struct Cache {
    /// How many tables it has given up, because a push was left in doubt.
    generation: u32,
    table: Option<Table>,
    /// The IDs, least recent first, and how many pushes each row holds.
    model: BTreeMap<ShardId, VecDeque<(u64, f32)>>,
    stage: Stage,
    /// The stage's, once it is made.
    call: Option<CallId>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Choose,
    Push(BTreeMap<ShardId, u64>),
    Read(Option<PullPlan>),
}

impl Cache {
    pub(super) fn awaits(&self, output: &Output) -> bool {
        matches!(output, Output::Tables(call, _) | Output::Pushed(call, _) | Output::Pulled(call, _) if Some(*call) == self.call)
    }

    pub(super) fn open_pushes(&self) -> usize {
        usize::from(self.call.is_some() && matches!(self.stage, Stage::Push(_)))
    }

    /// Returns whether that evicts a row.
    fn apply(&mut self, map: &WorkerMap, shard: ShardId, id: u64) -> bool {
        let HashRange { first, last } = map.ranges.of(shard).expect("the shard has the ID");
        let max_rows = Portion { first, last }.of(map.shards.len() as u64 * ROWS_PER_SHARD);
        let rows = self.model.entry(shard).or_default();
        let old = rows.iter().position(|(held, _)| *held == id).and_then(|at| rows.remove(at));
        rows.push_back((id, old.map_or(1.0, |(_, pushes)| pushes + 1.0)));
        rows.len() as u64 > max_rows && rows.pop_front().is_some()
    }
}

impl World {
    pub(super) fn step_cache(&mut self, worker: &mut Worker) {
        let (now, Worker { core, cache, number, .. }) = (worker.clock.read(self.now), worker);
        let (Some(map), None) = (core.map().cloned(), cache.call) else { return };
        let shards = map.shards.len() as u64;
        let Some(table) = &cache.table else {
            let capacity = Some(Capacity { max_rows: shards * ROWS_PER_SHARD, evict: Eviction::Lru });
            let spec =
                TableSpec { capacity, ..TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0) };
            let create = TableCall::Create(format!("cache-{number}-{}", cache.generation), spec);
            cache.call = Some(core.table(now, create, TABLE_TIMEOUT));
            return;
        };
        if let Stage::Read(plan) = &mut cache.stage {
            let pull =
                PullPlan::new(&map, &[Keys { table, ids: &Vec::from_iter(0..shards * IDS_PER_SHARD) }]);
            cache.call = Some(core.pull(
                now,
                plan.insert(pull.expect("the keys are valid")),
                Skip::Nothing,
                TABLE_TIMEOUT,
            ));
            return;
        }
        let drawn = (0..2 * shards).map(|_| self.dice.between(0..=shards * IDS_PER_SHARD - 1));
        let chosen = BTreeMap::from_iter(drawn.map(|id| (map.shard_of(id), id)));
        let ids = &Vec::from_iter(chosen.values().copied());
        let plan = PushPlan::new(&map, &[Gradients { table, ids, values: &vec![-1.0; ids.len()] }]);
        cache.call =
            core.push(now, &plan.expect("the push is valid"), Skip::Nothing).ok().map(|(call, _)| call);
        cache.stage = Stage::Push(chosen);
    }

    pub(super) fn judge_cache(&mut self, worker: &mut Worker, output: Output) {
        let Worker { core, cache, .. } = worker;
        let map = core.map().expect("a step waits for the map");
        cache.call = None;
        match (std::mem::take(&mut cache.stage), output) {
            (_, Output::Tables(_, Ok(mut tables))) => cache.table = tables.pop(),
            (Stage::Push(ids), Output::Pushed(_, report)) if report.is_saved() => {
                for (shard, id) in ids {
                    if cache.apply(map, shard, id) {
                        self.count("worker: row evicted");
                    }
                }
                cache.stage = Stage::Read(None);
            }
            (_, Output::Pushed(_, report)) => {
                let is_full =
                    report.shards.iter().any(|(_, it)| *it == Outcome::Refused(Refusal::OutOfMemory));
                assert!(!is_full, "a table with a capacity has a push refused for memory");
                *cache = Cache { generation: cache.generation + 1, ..Cache::default() };
            }
            (Stage::Read(Some(plan)), Output::Pulled(_, Ok(pulled))) => {
                let rows = plan.assemble(pulled);
                if rows.outages().is_empty() {
                    let seen = BTreeMap::from_iter((0..).zip(rows.to_vec(0)).filter(|(_, it)| *it != 0.0));
                    let expected = BTreeMap::from_iter(cache.model.values().flatten().copied());
                    assert!(seen == expected, "the wrong rows were evicted: {seen:?}, not {expected:?}");
                }
            }
            _ => {}
        }
    }
}
