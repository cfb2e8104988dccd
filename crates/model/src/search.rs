//! Visits every state of a model, breadth first, so that a failure comes with a shortest trace.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

/// The possible next states, each with the name of the step that leads to it.
pub(crate) type Steps<S> = Vec<(&'static str, S)>;

pub(crate) trait Model {
    type State: Hash;

    fn start(&self) -> Self::State;
    fn steps(&self, state: &Self::State, steps: &mut Steps<Self::State>);
    /// Steps that may happen, but that must never be needed to settle.
    fn faults(&self, state: &Self::State, steps: &mut Steps<Self::State>);
    /// Names the invariant that the state breaks.
    fn check(&self, state: &Self::State) -> Result<(), &'static str>;
    /// Such a state must be within reach of every other.
    fn is_settled(&self, state: &Self::State) -> bool;
    /// Giving up settles too. So a settled state that has succeeded must be within reach of each that has a try left.
    fn has_succeeded(&self, state: &Self::State) -> bool;
    fn has_try_left(&self, state: &Self::State) -> bool;
}

pub(crate) const STUCK: &str = "no settled state can be reached";
pub(crate) const FUTILE: &str = "no try can succeed";

#[derive(Debug)]
pub(crate) struct Failure {
    pub what: &'static str,
    pub trace: Vec<&'static str>,
}

/// What is remembered of a state. States are told apart by a 64-bit hash.
#[derive(Default)]
struct Visit {
    first_from: usize,
    first_step: &'static str,
    sources: Vec<u32>,
    is_settled: bool,
    has_succeeded: bool,
    has_try_left: bool,
}

/// Returns the number of states.
pub(crate) fn explore(model: &impl Model) -> Result<usize, Failure> {
    let (hasher, start) = (BuildHasherDefault::<DefaultHasher>::new(), model.start());
    let visit = |first_from, first_step| Visit { first_from, first_step, ..Visit::default() };
    let mut numbers = HashMap::from([(hasher.hash_one(&start), 0)]);
    let (mut visits, mut queue, mut steps) = (vec![visit(0, "")], VecDeque::from([(0, start)]), Steps::new());
    while let Some((from, state)) = queue.pop_front() {
        model.check(&state).map_err(|what| failure(&visits, from, what))?;
        visits[from].is_settled = model.is_settled(&state);
        visits[from].has_succeeded = model.has_succeeded(&state);
        visits[from].has_try_left = model.has_try_left(&state);
        model.steps(&state, &mut steps);
        let sound_steps = steps.len();
        model.faults(&state, &mut steps);
        for (nth, (step, next)) in steps.drain(..).enumerate() {
            let to = match numbers.entry(hasher.hash_one(&next)) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    queue.push_back((visits.len(), next));
                    visits.push(visit(from, step));
                    *new.insert(visits.len() - 1)
                }
            };
            if nth < sound_steps && to != from {
                visits[to].sources.push(from as u32);
            }
        }
    }
    if let Some(stuck) = first_cut_off(&visits, |_| true, |it| it.is_settled) {
        return Err(failure(&visits, stuck, STUCK));
    }
    let futile = first_cut_off(&visits, |it| it.has_try_left, |it| it.is_settled && it.has_succeeded);
    futile.map_or(Ok(visits.len()), |at| Err(failure(&visits, at, FUTILE)))
}

/// The first state that `must` lead to a goal, and leads to none.
fn first_cut_off(visits: &[Visit], must: fn(&Visit) -> bool, is_goal: fn(&Visit) -> bool) -> Option<usize> {
    let mut leads_there: Vec<_> = visits.iter().map(is_goal).collect();
    let mut open: Vec<_> = (0..visits.len()).filter(|&it| leads_there[it]).collect();
    while let Some(next) = open.pop() {
        for &source in &visits[next].sources {
            if !std::mem::replace(&mut leads_there[source as usize], true) {
                open.push(source as usize);
            }
        }
    }
    visits.iter().zip(leads_there).position(|(visit, leads_there)| must(visit) && !leads_there)
}

fn failure(visits: &[Visit], at: usize, what: &'static str) -> Failure {
    let path = std::iter::successors(Some(at), |&it| Some(visits[it].first_from)).take_while(|&it| it != 0);
    let mut trace: Vec<_> = path.map(|it| visits[it].first_step).collect();
    trace.reverse();
    Failure { what, trace }
}
