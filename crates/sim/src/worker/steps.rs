//! What a worker pulls and pushes, and what it expects back.
//!
//! It uses three tables. The checker judges the oracle table. The model has Adagrad, random initial values and
//! most of the rows. The scratch table may be dropped at any time, and each push to it carries the table's ID,
//! which gives away one that lands in a later table of the same name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_checker::oracle;
use embedps_client::{
    CallId, Error, Gradients, Keys, Outcome, PullPlan, Pulled, PushPlan, PushReport, Skip, TableCall,
};
use embedps_protocol::{Refusal, ShardId};
use embedps_table::{Init, Optimizer, Rate, TableId, TableSpec};
use tracing::trace;

use super::{TABLE_TIMEOUT, Worker};
use crate::World;
use crate::dice::ms;
use crate::ledger::ORACLE_DIM;

pub(crate) const ORACLE: usize = 0;
pub(super) const MODEL: usize = 1;
pub(super) const SCRATCH: usize = 2;
const COUNTING: TableSpec = TableSpec::new(2, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
pub(crate) const TABLES: [(&str, TableSpec); 3] = [
    ("oracle", TableSpec { dim: ORACLE_DIM as u32, ..COUNTING }),
    (
        "model",
        TableSpec::new(
            3,
            Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-6 },
            Init::Normal { mean: 0.0, std: 0.1 },
            11,
        ),
    ),
    ("scratch", COUNTING),
];
/// What a pull asks of the hot shard besides its share.
const HOT_ROWS: usize = 200;
/// What a heavy worker adds to each push.
const HEAVY_ROWS: usize = 1000;
const MAX_OPEN_PULLS: usize = 8;
/// Duplicates of a request open sessions too, so a cap of this many is needed to be sure that none ends.
const AMPLE_SESSIONS: u32 = 1000;

pub(super) struct OpenPull {
    plan: PullPlan,
    began: Duration,
    oracle_rows: Vec<(ShardId, u64)>,
    scratch: Option<TableId>,
}

impl World {
    pub(super) fn step(&mut self, worker: &mut Worker) {
        if worker.core.map().is_none() {
            return;
        }
        let wanted = if self.plan.workload.scratch { TABLES.len() } else { SCRATCH };
        let lacking = worker.tables[..wanted].iter().position(Option::is_none);
        if let (Some(which), None) = (lacking, worker.opening) {
            let (name, spec) = TABLES[which];
            let (wire, storage) = (self.plan.workload.model_wire, self.plan.workload.model_storage);
            let spec = if which == MODEL { TableSpec { wire, storage, ..spec } } else { spec };
            let call = TableCall::Create(name.into(), spec);
            worker.opening =
                Some((worker.core.table(worker.clock.read(self.now), call, TABLE_TIMEOUT), which));
        }
        if lacking.is_none_or(|which| which == SCRATCH) {
            self.pull(worker);
            self.push(worker);
            if self.plan.workload.alterations {
                self.step_alterations(worker);
            }
            if self.plan.workload.evictions {
                self.step_cache(worker);
            }
            if self.plan.workload.lifetimes {
                self.step_trials(worker);
                if self.dice.chance(0.02) {
                    let call = TableCall::SetRate(
                        worker.table(MODEL).clone(),
                        Rate::chosen(self.dice.pick(&[0.1, 0.2, 0.4])),
                    );
                    worker.core.table(worker.clock.read(self.now), call, TABLE_TIMEOUT);
                }
            }
        }
    }

    /// Half the calls keep to one shard, so that they go on while another is out.
    fn pick_oracle_rows(&mut self) -> Vec<(ShardId, u64)> {
        let shards = self.plan.settings.shards as usize;
        let only = self.dice.chance(0.5).then(|| ShardId(self.dice.below(shards) as u32));
        let rows = self.ledger.rows().filter(|(shard, _)| only.is_none_or(|only| only == *shard));
        let mut rows: Vec<_> =
            rows.flat_map(|(shard, rows)| rows.iter().map(move |id| (shard, *id))).collect();
        let kept = self.dice.pick(&rows);
        rows.retain(|row| *row == kept || self.dice.chance(0.7));
        rows
    }

    /// With repeats, and only on shards that the oracle rows touch.
    fn pick_ids(&mut self, worker: &Worker, beside: &[(ShardId, u64)], below: u64, most: u64) -> Vec<u64> {
        let map = worker.core.map().expect("a step waits for the map");
        let ids = (0..self.dice.scale(1..=most)).map(|_| self.dice.between(0..=below - 1));
        ids.filter(|id| beside.iter().any(|(shard, _)| *shard == map.shard_of(*id))).collect()
    }

    pub(super) fn pull(&mut self, worker: &mut Worker) {
        if worker.pulls.len() >= MAX_OPEN_PULLS {
            return;
        }
        let oracle_rows = self.pick_oracle_rows();
        let oracle_ids: Vec<_> = oracle_rows.iter().map(|(_, id)| *id).collect();
        let mut model_ids = self.pick_ids(worker, &oracle_rows, self.plan.workload.model_rows, 8);
        if self.plan.workload.hot_shard && oracle_rows.iter().any(|(shard, _)| shard.0 == 0) {
            let map = worker.core.map().expect("a step waits for the map");
            model_ids.extend((0..).filter(|id| map.shard_of(*id).0 == 0).take(HOT_ROWS));
        }
        let scratch_ids = self.pick_ids(worker, &oracle_rows, 8, 4);
        let scratch = worker.tables[SCRATCH].as_ref().filter(|_| self.dice.chance(0.3));
        let mut keys = vec![
            Keys { table: worker.table(ORACLE), ids: &oracle_ids },
            Keys { table: worker.table(MODEL), ids: &model_ids },
        ];
        keys.extend(scratch.map(|table| Keys { table, ids: &scratch_ids }));
        let scratch = scratch.map(|table| table.id);
        match PullPlan::new(worker.core.map().expect("a step waits for the map"), &keys) {
            Ok(plan) => {
                let skip = if self.dice.chance(0.2) { Skip::Unavailable } else { Skip::Nothing };
                let timeout = self.dice.pick(&[ms(500), ms(1000), ms(2000)]);
                let call = worker.core.pull(worker.clock.read(self.now), &plan, skip, timeout);
                trace!("{call:?} pulls {oracle_ids:?}");
                worker.pulls.insert(call, OpenPull { plan, began: self.now, oracle_rows, scratch });
            }
            Err(error) => self.excuse(worker, scratch, &error),
        }
    }

    pub(super) fn record_pull(&mut self, worker: &mut Worker, call: CallId, result: Result<Pulled, Error>) {
        let pull = worker.pulls.remove(&call).expect("a pull ends once");
        let rows = match result {
            Ok(pulled) => pull.plan.assemble(pulled),
            Err(error) => return self.excuse(worker, pull.scratch, &error),
        };
        trace!("{call:?} is back; outages: {:?}", rows.outages());
        let (values, available, span) = (rows.to_vec(ORACLE), rows.available(ORACLE), (pull.began, self.now));
        let all = pull.oracle_rows.iter().zip(available.iter().copied());
        let served = all.clone().zip(values.chunks(ORACLE_DIM)).filter(|((_, available), _)| *available);
        self.ledger.pulled(span, worker.number, served.map(|(((_, id), _), values)| (*id, values)));
        for (shard, served) in all.map(|((shard, _), served)| (*shard, served)).collect::<BTreeSet<_>>() {
            self.ledger.read(span.0, shard, served);
            self.count(if served { "worker: pull served" } else { "worker: pull failed" });
        }
        for (row, available) in
            rows.to_vec(MODEL).chunks(TABLES[MODEL].1.dim as usize).zip(rows.available(MODEL))
        {
            let fits = row.iter().all(|value| if available { value.is_finite() } else { value.is_nan() });
            assert!(fits, "a row is NaN if and only if it is unavailable: {row:?}, {available}");
        }
        if let Some(table @ TableId(id)) = pull.scratch {
            let values = rows.to_vec(SCRATCH);
            for (row, _) in values.chunks(2).zip(rows.available(SCRATCH)).filter(|(_, available)| *available)
            {
                assert!(
                    row[1] == row[0] * self.signatures.of(table),
                    "a table holds another's pushes: table {id}, {row:?}"
                );
            }
        }
    }

    pub(super) fn push(&mut self, worker: &mut Worker) {
        let oracle_rows = self.pick_oracle_rows();
        let oracle_ids: Vec<_> = oracle_rows.iter().map(|(_, id)| *id).collect();
        let weight = oracle::weight(worker.number, worker.pushes_made);
        worker.pushes_made += 1;
        let mut oracle_values = vec![0.0; oracle_ids.len() * ORACLE_DIM];
        oracle_values.chunks_mut(ORACLE_DIM).for_each(|row| oracle::gradient(worker.number, weight, row));
        let mut model_ids = self.pick_ids(worker, &oracle_rows, self.plan.workload.model_rows, 48);
        if (worker.number as usize) < self.plan.workload.heavy_workers {
            let map = worker.core.map().expect("a step waits for the map");
            model_ids.extend((0..).filter(|id| map.shard_of(*id) == oracle_rows[0].0).take(HEAVY_ROWS));
        }
        let model_values = 0..model_ids.len() * TABLES[MODEL].1.dim as usize;
        let model_values: Vec<_> =
            model_values.map(|_| self.dice.below(2001) as f32 / 1000.0 - 1.0).collect();
        let scratch_ids = self.pick_ids(worker, &oracle_rows, 8, 4);
        let scratch = worker.tables[SCRATCH].as_ref().filter(|_| self.dice.chance(0.3));
        let scratch_values =
            [-1.0, scratch.map_or(0.0, |table| -self.signatures.of(table.id))].repeat(scratch_ids.len());
        let mut gradients = vec![
            Gradients { table: worker.table(ORACLE), ids: &oracle_ids, values: &oracle_values },
            Gradients { table: worker.table(MODEL), ids: &model_ids, values: &model_values },
        ];
        gradients.extend(scratch.map(|table| Gradients {
            table,
            ids: &scratch_ids,
            values: &scratch_values,
        }));
        let scratch = scratch.map(|table| table.id);

        let mut parts = BTreeMap::new();
        for rows in oracle_rows.chunk_by(|a, b| a.0 == b.0) {
            let (shard, ids) = (rows[0].0, rows.iter().map(|(_, id)| *id).collect());
            parts.insert(shard, self.ledger.sent(self.now, worker.number, shard, ids, weight));
        }
        let skip = self.dice.pick(&[Skip::Nothing, Skip::Nothing, Skip::Unavailable, Skip::Full]);
        let plan = PushPlan::new(worker.core.map().expect("a step waits for the map"), &gradients);
        let unsent: Vec<_> =
            match plan.and_then(|it| worker.core.push(worker.clock.read(self.now), &it, skip)) {
                Ok((call, left_out)) => {
                    trace!("{call:?} pushes weight {weight} to {oracle_ids:?}; left out: {left_out:?}");
                    let unsent = left_out.iter().filter_map(|outage| parts.remove(&outage.shard)).collect();
                    worker.pushes.insert(call, parts);
                    unsent
                }
                Err(Error::Unavailable(_)) => parts.into_values().collect(),
                Err(error) => {
                    self.excuse(worker, scratch, &error);
                    parts.into_values().collect()
                }
            };
        for push in unsent {
            self.count("worker: push not sent");
            self.ledger.settle(self.now, push, embedps_checker::Outcome::Refused);
        }
    }

    pub(super) fn record_push(&mut self, worker: &mut Worker, call: CallId, report: &PushReport) {
        trace!("{call:?} ends: {report:?}");
        let mut parts = worker.pushes.remove(&call).expect("a push ends once");
        for (shard, outcome) in &report.shards {
            let (name, is_excused, outcome) = match outcome {
                Outcome::Saved { .. } => ("worker: push saved", true, embedps_checker::Outcome::Saved),
                Outcome::Refused(refusal) => {
                    let (name, is_excused) = match refusal {
                        Refusal::TableDropped(id) => {
                            worker.tables[SCRATCH].take_if(|table| table.id == *id);
                            let is_kept = worker.tables.iter().flatten().any(|table| table.id == *id);
                            ("worker: push to a dropped table", !is_kept)
                        }
                        Refusal::OutOfMemory => {
                            let was_limited = self.coverage.contains_key("fault: new memory limit");
                            ("worker: push refused for memory", was_limited)
                        }
                        Refusal::OutOfDisk => ("worker: push refused for the disk", false),
                        Refusal::Halted => ("worker: push to a halted shard", self.has_rolled_back),
                        Refusal::Invalid(_) | Refusal::TooLarge { .. } => {
                            ("worker: push given up", worker.closed)
                        }
                        Refusal::Fenced
                        | Refusal::LacksBatch { .. }
                        | Refusal::TooManyWriters
                        | Refusal::UnknownPosition => ("worker: push refused as a writer's", false),
                    };
                    (name, is_excused, embedps_checker::Outcome::Refused)
                }
                Outcome::InDoubt => {
                    let may_end = self.plan.limits.sessions < AMPLE_SESSIONS
                        || self.recovered.contains(shard)
                        || self.has_rolled_back;
                    ("worker: push in doubt", may_end || worker.closed, embedps_checker::Outcome::InDoubt)
                }
            };
            assert!(is_excused, "a push fails for no reason: {report:?}");
            self.count(name);
            let push = parts.remove(shard).expect("a push reports only the shards that it was sent to");
            self.ledger.settle(self.now, push, outcome);
        }
        assert!(parts.is_empty(), "a push ends with no word on some shards: {parts:?}");
    }

    /// A call may fail as a whole only if the worker has closed, or if it named a table that was dropped.
    fn excuse(&mut self, worker: &mut Worker, scratch: Option<TableId>, error: &Error) {
        match error {
            Error::Closed if worker.closed => {}
            Error::TableDropped(_) | Error::Refused(Refusal::TableDropped(_)) if scratch.is_some() => {
                self.count("worker: call on a dropped table");
                worker.tables[SCRATCH].take_if(|table| Some(table.id) == scratch);
            }
            _ => panic!("a call fails for no reason: {error}"),
        }
    }
}

/// Gives each table a number of its own, small enough for its sums to be exact. After `recover`, its ID is not.
#[derive(Default)]
pub(crate) struct Signatures(BTreeMap<TableId, f32>);

impl Signatures {
    fn of(&mut self, table: TableId) -> f32 {
        let next = self.0.len() as f32 + 1.0;
        *self.0.entry(table).or_insert(next)
    }
}
