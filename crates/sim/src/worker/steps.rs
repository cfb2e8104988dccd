//! What a worker pulls and pushes, and what it expects back.
//!
//! It uses three tables. The checker judges the oracle table. The model has Adagrad, random initial values and
//! most of the rows. The scratch table may be dropped at any time, and each push to it carries the table's ID,
//! which gives away one that lands in a later table of the same name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_checker::oracle;
use embedps_client::{
    CallId, Error, Gradients, Keys, Outcome, Patience, PullPlan, Pulled, PushPlan, PushReport, Skip,
    TableCall,
};
use embedps_protocol::Refusal;
use embedps_table::{Init, Optimizer, Rate, StateStorage, TableId, TableSpec};
use tracing::trace;

use super::{TABLE_TIMEOUT, Worker};
use crate::World;
use crate::dice::ms;
use crate::ledger::ORACLE_DIM;

pub(crate) const ORACLE: usize = 0;
pub(super) const MODEL: usize = 1;
pub(super) const SCRATCH: usize = 2;
const COUNTING: TableSpec = TableSpec::new(2, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
/// Its `eps` swamps the root of any sum, so it counts as exactly, while replicas must agree on how its state is rounded.
const COUNTING_WITH_STATE: TableSpec = TableSpec {
    optimizer: Optimizer::Adagrad { lr: (1u128 << 80) as f32, eps: (1u128 << 80) as f32, decay: 0.99 },
    state: StateStorage::Bfloat16,
    ..COUNTING
};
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
    pub(super) began: Duration,
    /// Each with its lane.
    oracle_rows: Vec<(usize, u64)>,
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
            let spec = match which {
                MODEL => TableSpec { wire, storage, ..spec },
                SCRATCH if self.plan.workload.scratch_has_state => COUNTING_WITH_STATE,
                _ => spec,
            };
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

    /// Half the calls keep to one lane, so that they go on while another shard is out.
    fn pick_oracle_rows(&mut self) -> Vec<(usize, u64)> {
        let only = self.dice.chance(0.5).then(|| self.dice.below(self.ledger.lanes().len()));
        let lanes = self.ledger.lanes().filter(|lane| only.is_none_or(|only| only == *lane));
        let mut rows =
            Vec::from_iter(lanes.flat_map(|lane| self.ledger.rows(lane).iter().map(move |id| (lane, *id))));
        let kept = self.dice.pick(&rows);
        rows.retain(|row| *row == kept || self.dice.chance(0.7));
        rows
    }

    /// With repeats, and only on shards that the oracle rows touch.
    fn pick_ids(&mut self, worker: &Worker, beside: &[(usize, u64)], below: u64, most: u64) -> Vec<u64> {
        let map = worker.core.map().expect("a step waits for the map");
        let ids = (0..self.dice.scale(1..=most)).map(|_| self.dice.between(0..=below - 1));
        ids.filter(|id| beside.iter().any(|(_, row)| map.shard_of(*row) == map.shard_of(*id))).collect()
    }

    pub(super) fn pull(&mut self, worker: &mut Worker) {
        if worker.pulls.len() >= MAX_OPEN_PULLS {
            return;
        }
        let oracle_rows = self.pick_oracle_rows();
        let oracle_ids: Vec<_> = oracle_rows.iter().map(|(_, id)| *id).collect();
        let mut model_ids = self.pick_ids(worker, &oracle_rows, self.plan.workload.model_rows, 8);
        if self.plan.workload.hot_shard && oracle_rows.iter().any(|(lane, _)| *lane == 0) {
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
                // A crowd's hedges are rationed, so a pull needs some seconds to get round a node that has stopped.
                let (skip, patience) = match self.plan.workers_link {
                    Some(_) => (Skip::Nothing, Patience::WhileServing(ms(5000))),
                    None => (skip, timeout.into()),
                };
                let call = worker.core.pull(worker.clock.read(self.now), &plan, skip, patience);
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
        for (lane, served) in all.map(|((lane, _), served)| (*lane, served)).collect::<BTreeSet<_>>() {
            self.ledger.read(span.0, lane, served);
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
            model_ids.extend(
                (0..).filter(|id| map.shard_of(*id) == map.shard_of(oracle_rows[0].1)).take(HEAVY_ROWS),
            );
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

        let mut parts = Vec::new();
        for rows in oracle_rows.chunk_by(|a, b| a.0 == b.0) {
            let (lane, ids) = (rows[0].0, rows.iter().map(|(_, id)| *id).collect());
            parts.push((rows[0].1, self.ledger.sent(self.now, worker.number, lane, ids, weight)));
        }
        let skip = self.dice.pick(&[Skip::Nothing, Skip::Nothing, Skip::Unavailable, Skip::Full]);
        // As with its pulls, a worker that waits in line skips no shard.
        let skip = if self.plan.workers_link.is_some() { Skip::Nothing } else { skip };
        let plan = PushPlan::new(worker.core.map().expect("a step waits for the map"), &gradients);
        let unsent: Vec<_> =
            match plan.and_then(|it| worker.core.push(worker.clock.read(self.now), &it, skip)) {
                Ok((call, left_out)) => {
                    trace!("{call:?} pushes weight {weight} to {oracle_ids:?}; left out: {left_out:?}");
                    let map = worker.core.map().expect("a step waits for the map");
                    let is_left_out =
                        |(id, _): &(u64, _)| left_out.iter().any(|it| it.shard == map.shard_of(*id));
                    let (unsent, parts) = parts.into_iter().partition(is_left_out);
                    worker.pushes.insert(call, parts);
                    unsent
                }
                Err(Error::Unavailable(_)) => parts,
                Err(error) => {
                    self.excuse(worker, scratch, &error);
                    parts
                }
            };
        for (_, push) in unsent {
            self.count("worker: push not sent");
            self.ledger.settle(self.now, push, embedps_checker::Outcome::Refused);
        }
    }

    pub(super) fn record_push(&mut self, worker: &mut Worker, call: CallId, report: &PushReport) {
        trace!("{call:?} ends: {report:?}");
        let parts = worker.pushes.remove(&call).expect("a push ends once");
        for (shard, outcome) in &report.shards {
            let (name, is_excused) = match outcome {
                Outcome::Saved { .. } => ("worker: push saved", true),
                Outcome::Refused(refusal) => match refusal {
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
                },
                Outcome::InDoubt => {
                    let may_end = self.plan.limits.sessions < AMPLE_SESSIONS
                        || self.was_recovered(*shard)
                        || self.has_rolled_back;
                    ("worker: push in doubt", may_end || worker.closed)
                }
            };
            assert!(is_excused, "a push fails for no reason: {report:?}");
            self.count(name);
        }
        // Only a split makes parts without rows.
        let fits = self.plan.splits || report.shards.len() == parts.len();
        assert!(fits, "a push reports other shards than it was sent to: {report:?}");
        for (id, push) in parts {
            let outcome = outcome_of(report, id);
            // After `recover` or a rollback has undone a split, a half that was saved shares the other's doubt. It is still held to be saved.
            let may_be_merged = self.plan.splits
                && (!self.recovered.is_empty() || self.has_rolled_back)
                && outcome == embedps_checker::Outcome::InDoubt;
            if !(may_be_merged && self.ledger.is_saved(push)) {
                self.ledger.settle(self.now, push, outcome);
            }
        }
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

/// In the checker's terms.
pub(crate) fn outcome_of(report: &PushReport, id: u64) -> embedps_checker::Outcome {
    match report.outcome_of(id) {
        Some(Outcome::Saved { .. }) => embedps_checker::Outcome::Saved,
        Some(Outcome::Refused(_)) => embedps_checker::Outcome::Refused,
        Some(Outcome::InDoubt) => embedps_checker::Outcome::InDoubt,
        None => panic!("a push ends with no word on some shards: ID {id}, {report:?}"),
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
