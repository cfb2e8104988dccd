//! The oracle for admission, expiry, assignment and deletion.
//!
//! A *trial* takes an ID that nobody else uses, sends a few changes without waiting for their answers, and reads
//! the row when all are in. The value must be one that those changes can give, each applied once and in order,
//! if the row expires only where it may have gone for its whole time without a push. A push that a shard refused counts too.

use std::collections::BTreeSet;
use std::time::Duration;

use embedps_client::{
    CallId, Edit, Error, Gradients, Keys, Outcome, PullPlan, Pulled, PushPlan, PushReport, Skip, TableCall,
};
use embedps_protocol::Refusal;
use embedps_table::{Admission, Init, Optimizer, Table, TableSpec};

use super::{TABLE_TIMEOUT, Worker};
use crate::World;
use crate::dice::ms;

pub(crate) const MORTAL: &str = "mortal";
const ADMISSION: Admission = Admission { pushes: 2, candidates: *Admission::CANDIDATES.start() };
const SPEC: TableSpec = TableSpec {
    admission: Some(ADMISSION),
    expire_after_s: Some(1),
    ..TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0)
};
/// In true time, on a leader whose clock runs fast.
const SHORTEST_LIFE: Duration = ms(980);
const MAX_TRIALS: usize = 4;

#[derive(Default)]
pub(super) struct Trials {
    table: Option<Table>,
    opening: Option<CallId>,
    open: Vec<Trial>,
}

#[derive(Debug)]
struct Trial {
    id: u64,
    changes: Vec<Change>,
    changes_left: usize,
    next_at: Duration,
    reading: Option<(CallId, PullPlan)>,
}

#[derive(Debug)]
struct Change {
    call: CallId,
    kind: Kind,
    sent: Duration,
    /// And when it came.
    outcome: Option<(Outcome, Duration)>,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Add(u32),
    Assign(u32),
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Row {
    Absent { pushes: u8 },
    Present { value: u32, last_sent: Duration },
}

impl Row {
    fn after(self, Change { kind, sent: last_sent, .. }: &Change) -> Self {
        let value = match (*kind, self) {
            (Kind::Delete, _) => return Self::Absent { pushes: 0 },
            (Kind::Add(_), Self::Absent { pushes }) if pushes + 1 < ADMISSION.pushes => {
                return Self::Absent { pushes: pushes + 1 };
            }
            (Kind::Add(more), Self::Present { value, .. }) => value + more,
            (Kind::Add(value) | Kind::Assign(value), _) => value,
        };
        Self::Present { value, last_sent: *last_sent }
    }

    fn kept(self, Change { sent: last_sent, .. }: &Change) -> Self {
        if let Self::Present { value, .. } = self {
            Self::Present { value, last_sent: *last_sent }
        } else {
            self
        }
    }

    /// Itself, and what it may have become by then.
    fn by(self, time: Duration) -> impl Iterator<Item = Self> + Clone {
        let is_old = matches!(self, Self::Present { last_sent, .. } if time >= last_sent + SHORTEST_LIFE);
        [self].into_iter().chain(is_old.then_some(Self::Absent { pushes: 0 }))
    }
}

impl Trial {
    /// What a read that ends at `time` may return. With a `time` of zero no row ever expires.
    fn possible_values(&self, time: Duration) -> BTreeSet<u32> {
        let mut rows = BTreeSet::from([Row::Absent { pushes: 0 }]);
        for change in &self.changes {
            let (outcome, answered) =
                change.outcome.as_ref().expect("a trial is read when all answers are in");
            let before = rows.iter().flat_map(|row| row.by(time.min(*answered)));
            let changed: BTreeSet<_> = before.clone().map(|row| row.after(change)).collect();
            match outcome {
                Outcome::Saved { .. } => rows = changed,
                Outcome::InDoubt => rows.extend(changed),
                Outcome::Refused(Refusal::OutOfMemory) => rows = before.map(|row| row.kept(change)).collect(),
                Outcome::Refused(_) => {}
            }
        }
        let value = |row| if let Row::Present { value, .. } = row { value } else { 0 };
        rows.into_iter().flat_map(|row| row.by(time)).map(value).collect()
    }
}

impl Trials {
    pub(super) fn opened(&mut self, call: CallId, result: &Result<Vec<Table>, Error>) {
        if self.opening.take_if(|ours| *ours == call).is_some() {
            self.table = result.iter().flatten().next().cloned();
        }
    }

    pub(super) fn answered(&mut self, now: Duration, call: CallId, report: &PushReport) {
        let mut changes =
            self.open.iter_mut().flat_map(|trial| std::iter::repeat(trial.id).zip(&mut trial.changes));
        let (id, change) = changes.find(|(_, change)| change.call == call).expect("a push has a sender");
        change.outcome = Some((report.outcome_of(id).expect("it was sent").clone(), now));
    }

    pub(super) fn open_pushes(&self) -> usize {
        self.open.iter().flat_map(|trial| &trial.changes).filter(|change| change.outcome.is_none()).count()
    }
}

impl World {
    pub(super) fn step_trials(&mut self, worker: &mut Worker) {
        let (now, Worker { core, trials, .. }) = (worker.clock.read(self.now), worker);
        let (Some(table), Some(map)) = (&trials.table, core.map().cloned()) else {
            let create = TableCall::Create(MORTAL.into(), SPEC);
            trials.opening.get_or_insert_with(|| core.table(now, create, TABLE_TIMEOUT));
            return;
        };
        if trials.open.len() < MAX_TRIALS {
            let (id, changes_left) = (self.dice.bits(), 1 + self.dice.below(6));
            trials.open.push(Trial {
                id,
                changes: Vec::new(),
                changes_left,
                next_at: self.now,
                reading: None,
            });
        }
        for trial in trials.open.iter_mut().filter(|trial| trial.reading.is_none()) {
            let ids = &[trial.id];
            while trial.changes_left > 0 && self.now >= trial.next_at {
                // Powers of two, so that no two sets of changes have the same sum.
                let value = 1 << trial.changes_left;
                let kind = self.dice.pick(&[
                    Kind::Add(value),
                    Kind::Add(value),
                    Kind::Add(value),
                    Kind::Assign(value),
                    Kind::Delete,
                ]);
                let plan = match kind {
                    Kind::Add(_) => {
                        PushPlan::new(&map, &[Gradients { table, ids, values: &[-(value as f32)] }])
                    }
                    Kind::Assign(_) => PushPlan::edit(&map, table, ids, Edit::Weights(&[value as f32])),
                    Kind::Delete => PushPlan::edit(&map, table, ids, Edit::Delete),
                };
                if let Ok((call, _)) = core.push(now, &plan.expect("the change is valid"), Skip::Nothing) {
                    trial.changes.push(Change { call, kind, sent: self.now, outcome: None });
                }
                trial.changes_left -= 1;
                trial.next_at = self.now + self.dice.pick(&[ms(0), ms(0), ms(0), ms(200), ms(800), ms(2500)]);
            }
            let is_answered = trial.changes.iter().all(|change| change.outcome.is_some());
            if trial.changes_left == 0 && is_answered && self.now >= trial.next_at {
                let plan = PullPlan::new(&map, &[Keys { table, ids }]).expect("the keys are valid");
                trial.reading = Some((core.pull(now, &plan, Skip::Nothing, ms(2000)), plan));
            }
        }
    }

    pub(super) fn judge_trial(&mut self, worker: &mut Worker, call: CallId, result: Result<Pulled, Error>) {
        let open = &mut worker.trials.open;
        let at = open.iter().position(|trial| trial.reading.as_ref().is_some_and(|(ours, _)| *ours == call));
        let mut trial = open.remove(at.expect("a pull has a sender"));
        let (Ok(pulled), Some((_, plan)), Some(map)) = (result, trial.reading.take(), worker.core.map())
        else {
            return;
        };
        let rows = plan.assemble(pulled);
        if !rows.available(0)[0] || self.was_recovered(map.shard_of(trial.id)) {
            return;
        }
        let (value, possible) = (rows.to_vec(0)[0], trial.possible_values(self.now));
        assert!(
            possible.iter().any(|possible| *possible as f32 == value),
            "a row does not live by the rules: {value}, not {possible:?}, {trial:?}"
        );
        let has_expired = !trial.possible_values(Duration::ZERO).contains(&(value as u32));
        self.count(if has_expired {
            "worker: row seen to expire"
        } else {
            "worker: row seen as it was left"
        });
    }
}
