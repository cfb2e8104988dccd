//! The oracle for eviction.
//!
//! Each worker has a tiny table with a capacity, which only it pushes to, one push at a time. So few rows are evicted one by one,
//! and after each push the table must hold just what an exact LRU cache in each shard would. No push may be refused for memory.
//!
//! A split changes the shards' parts at a moment that no worker knows. The read after it need only show that no row has outlasted a more recent one.

use std::collections::BTreeMap;

use embedps_client::{CallId, Gradients, Keys, Outcome, Output, PullPlan, PushPlan, Skip, TableCall};
use embedps_protocol::{Refusal, Routing, ShardId};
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
    model: Vec<(u64, f32)>,
    /// The saved pushes that the model lacks.
    unread: Vec<Vec<u64>>,
    /// The splits that had been decided when the last good read began, if the worker knew of them all.
    cessions: Option<usize>,
    stage: Stage,
    /// The stage's, once it is made.
    call: Option<CallId>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Choose,
    Push(BTreeMap<ShardId, u64>),
    /// With the splits so far, if the worker knows of them all.
    Read(Option<PullPlan>, Option<usize>),
}

impl Cache {
    pub(super) fn awaits(&self, output: &Output) -> bool {
        matches!(output, Output::Tables(call, _) | Output::Pushed(call, _) | Output::Pulled(call, _) if Some(*call) == self.call)
    }

    pub(super) fn open_pushes(&self) -> usize {
        usize::from(self.call.is_some() && matches!(self.stage, Stage::Push(_)))
    }

    /// Returns whether that evicts a row.
    fn apply(&mut self, map: &Routing, max_rows: u64, id: u64) -> bool {
        let old = self.model.extract_if(.., |(held, _)| *held == id).next();
        self.model.push((id, old.map_or(1.0, |(_, pushes)| pushes + 1.0)));
        let range = map.ranges.of(map.shard_of(id)).expect("the shard has the ID");
        let places =
            Vec::from_iter((0..self.model.len()).filter(|at| range.contains(map.hash_of(self.model[*at].0))));
        // A split may have left the shard above its part, which only a new row ends.
        let part = Portion::from(range).of(max_rows) as usize;
        let surplus = if old.is_none() { places.len().saturating_sub(part) } else { 0 };
        places[..surplus].iter().rev().for_each(|at| _ = self.model.remove(*at));
        surplus > 0
    }

    /// Takes over what a read has `seen` after one push, and any number of the splits that have led to `map`.
    fn follow_split(&mut self, map: &Routing, pushed: &[u64], seen: &BTreeMap<u64, f32>) {
        let before = BTreeMap::from_iter(self.model.iter().copied());
        for (id, pushes) in seen {
            let old = before.get(id).copied().unwrap_or(0.0);
            let fits = if pushed.contains(id) { [1.0, old + 1.0].contains(pushes) } else { *pushes == old };
            assert!(fits, "a split changes a row: {seen:?}, after {before:?} and {pushed:?}");
        }
        self.model.retain(|(id, _)| !pushed.contains(id));
        for shard in map.shard_ids() {
            let own = self.model.iter().filter(|(id, _)| map.shard_of(*id) == shard);
            let is_in_order = own.is_sorted_by_key(|(id, _)| seen.contains_key(id));
            assert!(is_in_order, "a split evicts the wrong rows: {seen:?}, of {:?}", self.model);
        }
        let ids = self.model.iter().map(|(id, _)| id).chain(pushed);
        self.model = ids.filter_map(|id| Some((*id, *seen.get(id)?))).collect();
    }
}

impl World {
    pub(super) fn step_cache(&mut self, worker: &mut Worker) {
        let (now, Worker { core, cache, number, .. }) = (worker.clock.read(self.now), worker);
        let (Some(map), None) = (core.map().cloned(), cache.call) else { return };
        // With splits, one shard must still evict them one by one, and the narrowest must have room for one.
        let shards = if self.plan.splits { 3 } else { map.shards.len() as u64 };
        let Some(table) = &cache.table else {
            let capacity = Some(Capacity { max_rows: shards * ROWS_PER_SHARD, evict: Eviction::Lru });
            let spec =
                TableSpec { capacity, ..TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0) };
            let create = TableCall::Create(format!("cache-{number}-{}", cache.generation), spec);
            cache.call = Some(core.table(now, create, TABLE_TIMEOUT));
            return;
        };
        if let Stage::Read(plan, cessions) = &mut cache.stage {
            let known = map.shard_ids().count() - self.plan.settings.shards as usize;
            *cessions = Some(known).filter(|known| *known == self.referee.tenancies.cessions());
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
            (_, Output::Tables(_, Ok(mut tables))) => {
                (cache.table, cache.cessions) = (tables.pop(), Some(self.referee.tenancies.cessions()))
            }
            (Stage::Push(ids), Output::Pushed(_, report)) if report.is_saved() => {
                cache.unread.push(ids.into_values().collect());
                cache.stage = Stage::Read(None, None);
            }
            (_, Output::Pushed(_, report)) => {
                let is_full =
                    report.shards.iter().any(|(_, it)| *it == Outcome::Refused(Refusal::OutOfMemory));
                assert!(!is_full, "a table with a capacity has a push refused for memory");
                *cache = Cache { generation: cache.generation + 1, ..Cache::default() };
            }
            (Stage::Read(Some(plan), cessions), Output::Pulled(_, Ok(pulled))) => {
                let rows = plan.assemble(pulled);
                if rows.outages().is_empty() {
                    let seen = BTreeMap::from_iter((0..).zip(rows.to_vec(0)).filter(|(_, it)| *it != 0.0));
                    self.judge_read(cache, map, cessions, &seen);
                }
            }
            _ => {}
        }
    }

    fn judge_read(
        &mut self,
        cache: &mut Cache,
        map: &Routing,
        cessions: Option<usize>,
        seen: &BTreeMap<u64, f32>,
    ) {
        let (before, unread) =
            (std::mem::replace(&mut cache.cessions, cessions), std::mem::take(&mut cache.unread));
        if [before, cessions] != [Some(self.referee.tenancies.cessions()); 2] {
            let mut finest = Routing { ranges: self.ranges(), ..*map };
            while let Some(next) =
                finest.ranges.clone().pending().find_map(|(child, ..)| finest.ranges.with_opened(child))
            {
                finest.ranges = next;
            }
            match &unread[..] {
                [pushed] => cache.follow_split(&finest, pushed, seen),
                _ => *cache = Cache { generation: cache.generation + 1, ..Cache::default() },
            }
            return self.count("worker: evictions seen across a split");
        }
        let max_rows = cache.table.as_ref().and_then(|it| it.spec.capacity).expect("it has one").max_rows;
        for id in unread.concat() {
            if cache.apply(map, max_rows, id) {
                self.count("worker: row evicted");
            }
        }
        let expected = BTreeMap::from_iter(cache.model.iter().copied());
        assert!(*seen == expected, "the wrong rows were evicted: {seen:?}, not {:?}", cache.model);
    }
}
