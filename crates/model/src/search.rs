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
}

pub(crate) const STUCK: &str = "no settled state can be reached";

#[derive(Debug)]
pub(crate) struct Failure {
    pub what: &'static str,
    pub trace: Vec<&'static str>,
}

/// What is remembered of a state. States are told apart by a 64-bit hash.
struct Visit {
    first_from: usize,
    first_step: &'static str,
    sources: Vec<u32>,
    can_settle: bool,
}

/// Returns the number of states.
pub(crate) fn explore(model: &impl Model) -> Result<usize, Failure> {
    let (hasher, start) = (BuildHasherDefault::<DefaultHasher>::new(), model.start());
    let visit =
        |first_from, first_step| Visit { first_from, first_step, sources: Vec::new(), can_settle: false };
    let mut numbers = HashMap::from([(hasher.hash_one(&start), 0)]);
    let (mut visits, mut queue, mut steps) = (vec![visit(0, "")], VecDeque::from([(0, start)]), Steps::new());
    while let Some((from, state)) = queue.pop_front() {
        model.check(&state).map_err(|what| failure(&visits, from, what))?;
        visits[from].can_settle = model.is_settled(&state);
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
    first_stuck(&mut visits).map_or(Ok(visits.len()), |stuck| Err(failure(&visits, stuck, STUCK)))
}

fn first_stuck(visits: &mut [Visit]) -> Option<usize> {
    let mut open: Vec<_> = (0..visits.len()).filter(|&it| visits[it].can_settle).collect();
    while let Some(next) = open.pop() {
        for source in std::mem::take(&mut visits[next].sources) {
            if !std::mem::replace(&mut visits[source as usize].can_settle, true) {
                open.push(source as usize);
            }
        }
    }
    visits.iter().position(|it| !it.can_settle)
}

fn failure(visits: &[Visit], at: usize, what: &'static str) -> Failure {
    let path = std::iter::successors(Some(at), |&it| Some(visits[it].first_from)).take_while(|&it| it != 0);
    let mut trace: Vec<_> = path.map(|it| visits[it].first_step).collect();
    trace.reverse();
    Failure { what, trace }
}
