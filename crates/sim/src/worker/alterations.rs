//! Alters tables under training, and is the oracle for when an alteration takes effect.
//!
//! The oracle table gets only limits that it never reaches, so the checker goes on judging it. The model gets any, and its replicas
//! must stay identical. And each worker has a *dial*, a table that only it edits: it sets `max_gradient`, renames the table, pushes
//! a larger gradient to a new ID, and must look up just that limit there, whatever became of its earlier edits.

use std::time::Duration;

use embedps_client::{CallId, Error, Gradients, Keys, Output, PullPlan, PushPlan, Skip, TableCall};
use embedps_protocol::KeyedEdit;
use embedps_table::{
    Admission, Alteration, Aspects, Capacity, Init, Optimizer, Table, TableEdit, TableSpec, Wire, mix,
};

use super::steps::{MODEL, ORACLE};
use super::{TABLE_TIMEOUT, Worker};
use crate::World;

const ALL: Aspects = Aspects { optimizer: true, lifetime: true, wire: true };
const DIAL: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
/// Up to here, whole numbers are exact as bfloat16.
const GRADIENT: u64 = 256;

#[derive(Default)]
pub(super) struct Dial {
    table: Option<Table>,
    stage: Stage,
    /// The stage's, once it is made.
    call: Option<CallId>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Alter,
    Rename,
    Push(u64),
    Read(u64, Option<PullPlan>),
}

impl Dial {
    pub(super) fn awaits(&self, output: &Output) -> bool {
        matches!(output, Output::Tables(call, _) | Output::Pushed(call, _) | Output::Pulled(call, _) if Some(*call) == self.call)
    }

    pub(super) fn open_pushes(&self) -> usize {
        usize::from(self.call.is_some() && matches!(self.stage, Stage::Push(_)))
    }
}

fn alter(aspects: Aspects, model: TableSpec) -> TableEdit {
    TableEdit::Alter(Alteration { aspects, model }.into())
}

impl Worker {
    /// For the table as the worker's map has it. If that is out of date, the call ends without a table.
    pub(super) fn edit(&mut self, now: Duration, table: &Table, edit: TableEdit) -> CallId {
        let map = self.core.map().expect("a table was opened with a map");
        let (table, key) = (map.tables.latest(table), mix(now.as_nanos() as u64) ^ self.number as u64);
        let call = TableCall::Edit(table.clone(), KeyedEdit::new(map, table, edit, key).into());
        self.core.table(self.clock.read(now), call, TABLE_TIMEOUT)
    }
}

impl World {
    pub(super) fn step_alterations(&mut self, worker: &mut Worker) {
        // A new layout makes a child's fill begin again, so no split could end under several a second.
        if self.dice.chance(0.1)
            && (self.splits.is_growing || !self.plan.splits)
            && self.now < self.alterations_end
        {
            let which = self.dice.pick(&[ORACLE, MODEL, MODEL]);
            let table = worker.table(which).clone();
            worker.edit(self.now, &table, self.draw_alteration(&table, which == ORACLE));
        }
        if worker.dial.call.is_none() {
            self.turn_dial(worker);
        }
    }

    fn draw_alteration(&mut self, table: &Table, is_harmless: bool) -> TableEdit {
        let (dice, scale) = (&mut self.dice, if is_harmless { 1 << 14 } else { 1 });
        let aspects = Aspects {
            optimizer: dice.chance(0.5),
            lifetime: dice.chance(0.7),
            wire: !is_harmless && dice.chance(0.5),
        };
        let max_rows =
            u64::from(self.plan.most_shards()) * dice.pick(if is_harmless { &[40, 60] } else { &[3, 40] });
        let capacity = Capacity { max_rows, evict: dice.pick(&["lru", "lfu"]).parse().expect("both exist") };
        let admission = Admission {
            pushes: dice.pick(&[2, 3]),
            candidates: Admission::CANDIDATES.start() << dice.below(2),
        };
        let model = TableSpec {
            max_gradient: dice.chance(0.5).then_some((scale * scale) as f32 / 2.0),
            expire_after_s: dice.chance(0.5).then(|| dice.pick(&[1, 3]) * scale),
            capacity: dice.chance(0.5).then_some(capacity),
            admission: (!is_harmless && dice.chance(0.3)).then_some(admission),
            wire: dice.pick(&[Wire::Float32, Wire::Bfloat16, Wire::Int8]),
            ..table.spec
        };
        alter(aspects, model)
    }

    fn turn_dial(&mut self, worker: &mut Worker) {
        let (now, Worker { core, dial, number, .. }) = (worker.clock.read(self.now), &mut *worker);
        let map = core.map().expect("a step waits for the map").clone();
        let Some(table) = &dial.table else {
            dial.call =
                Some(core.table(now, TableCall::Create(format!("dial-{number}"), DIAL), TABLE_TIMEOUT));
            return;
        };
        worker.dial.call = match &mut dial.stage {
            Stage::Alter => {
                let max_gradient = Some(self.dice.between(1..=GRADIENT - 1) as f32);
                let model = TableSpec {
                    max_gradient,
                    wire: self.dice.pick(&[Wire::Float32, Wire::Bfloat16]),
                    ..DIAL
                };
                let table = table.clone();
                Some(worker.edit(self.now, &table, alter(ALL, model)))
            }
            Stage::Rename => {
                let rename = TableEdit::Rename(format!("dial-{number}-{}", self.dice.bits()));
                let table = table.clone();
                Some(worker.edit(self.now, &table, rename))
            }
            Stage::Push(id) => {
                let plan =
                    PushPlan::new(&map, &[Gradients { table, ids: &[*id], values: &[-(GRADIENT as f32)] }]);
                core.push(now, &plan.expect("the push is valid"), Skip::Nothing).ok().map(|(call, _)| call)
            }
            Stage::Read(id, plan) => {
                let lookup = PullPlan::lookup(&map, &[Keys { table, ids: &[*id, !*id] }]);
                Some(core.pull(
                    now,
                    plan.insert(lookup.expect("the keys are valid")),
                    Skip::Nothing,
                    TABLE_TIMEOUT,
                ))
            }
        };
    }

    /// After any failure the dial begins again.
    pub(super) fn judge_dial(&mut self, worker: &mut Worker, output: Output) {
        let Worker { core, dial, .. } = worker;
        dial.call = None;
        match (std::mem::take(&mut dial.stage), output) {
            (stage, Output::Tables(_, Ok(tables))) if tables.is_empty() => dial.stage = stage,
            (stage, Output::Tables(_, Ok(mut tables))) => {
                let was_open = dial.table.replace(tables.remove(0)).is_some();
                dial.stage = match stage {
                    _ if !was_open => Stage::Alter,
                    Stage::Alter if self.dice.chance(0.3) => Stage::Rename,
                    _ => Stage::Push(self.dice.bits()),
                };
            }
            (_, Output::Tables(_, Err(error))) => {
                let is_excused =
                    matches!(error, Error::Unavailable(_) | Error::Closed) || dial.table.is_none();
                assert!(is_excused, "an edit fails for no reason: {error}");
            }
            (Stage::Push(id), Output::Pushed(_, report)) if report.is_saved() => {
                dial.stage = Stage::Read(id, None)
            }
            (Stage::Read(id, Some(plan)), Output::Pulled(_, Ok(pulled))) => {
                let (rows, limit) =
                    (plan.assemble(pulled), dial.table.as_ref().and_then(|it| it.spec.max_gradient));
                if rows.outages().is_empty() {
                    let (seen, shard) =
                        ((rows.to_vec(0), rows.found(0)), core.map().map(|map| map.shard_of(id)));
                    let expected = (vec![limit.expect("it was altered"), 0.0], vec![true, false]);
                    assert!(
                        seen == expected,
                        "a push lacks its alteration: {seen:?} for {limit:?}, on {shard:?}"
                    );
                    self.count("worker: alteration seen in a row");
                }
            }
            _ => {}
        }
    }
}
