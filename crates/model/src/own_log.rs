//! A shard believes only its own log: the marks of loads, the IDs of writers' names, and the fence of `embedps recover`.
//!
//! There are two shards and one name. Either shard may go back to a saved state: together with the catalog, which nobody
//! notices, or by `recover`. Calls about the name may reach one shard alone. The rules read no ghost field.

use crate::search::{Model, Steps, explore};

const INITIAL_VALUES: &str = "a loaded table is served as initial values";
const SKIPPED: &str = "a batch is acknowledged and skipped";
const UNFENCED: &str = "recover gives the name back to a fenced process";
const BLOCKED: &str = "a writer that was not forgotten is blocked";
const MAX_PROCESSES: u8 = 3;
const MAX_FORGETS: u8 = 2;

#[derive(Clone, Copy)]
struct Rules {
    has_marks: bool,
    has_ids: bool,
    /// Otherwise each shard only counts the calls that it has seen.
    forgets_above_all: bool,
    /// Whether a position from a snapshot is taken for uncompared.
    spares_refilled: bool,
    fences: bool,
}

const ALL: Rules =
    Rules { has_marks: true, has_ids: true, forgets_above_all: true, spares_refilled: true, fences: true };

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Position {
    #[default]
    None,
    /// The shard has batch 0. Of which job is a ghost.
    Of(u8),
    Unknown,
}

#[derive(Clone, Copy, Default, Hash)]
struct Shard {
    /// The mark follows the rows in the log.
    has_loaded_rows: bool,
    has_table: bool,
    id: u8,
    is_uncompared: bool,
    holder: u8,
    position: Position,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    shards: [Shard; 2],
    /// Whether any node's map has the loaded table in place.
    is_placed: bool,
    /// The last process that began to take the name, and the last that had it on both shards.
    process: u8,
    writer: u8,
    /// The calls to forget that have begun. `job` is the last that has ended.
    forgets: u8,
    job: u8,
    /// Of which shard, and with the job of its time.
    saved: Option<(usize, Shard, u8)>,
    has_gone_back: bool,
    has_been_recovered: bool,
    broken: Option<&'static str>,
}

impl Rules {
    fn take(&self, mut state: State, reached: &[usize]) -> State {
        let highest =
            |of: fn(&&Shard) -> bool| state.shards.iter().filter(of).map(|it| it.id).max().unwrap_or(0);
        let (of_all, of_blank) = (highest(|_| true), highest(|it| it.position == Position::None));
        state.process += 1;
        for &at in reached {
            let shard = &mut state.shards[at];
            if shard.position != Position::None
                && shard.id < if shard.is_uncompared { of_blank } else { of_all }
            {
                if shard.position == Position::Of(state.job)
                    && state.forgets == state.job
                    && !shard.is_uncompared
                {
                    state.broken = Some(BLOCKED);
                }
                shard.position = Position::Unknown;
            }
            (shard.id, shard.is_uncompared, shard.holder) = (of_all, false, state.process);
        }
        State { writer: if reached.len() == 2 { state.process } else { state.writer }, ..state }
    }

    fn forget(&self, mut state: State, reached: &[usize]) -> State {
        let highest = state.shards[0].id.max(state.shards[1].id);
        state.forgets += 1;
        for &at in reached {
            let shard = &mut state.shards[at];
            let id = if self.forgets_above_all { highest } else { shard.id } + u8::from(self.has_ids);
            *shard = Shard { id, is_uncompared: false, holder: 0, position: Position::None, ..*shard };
        }
        State { job: if reached.len() == 2 { state.forgets } else { state.job }, ..state }
    }

    fn push(&self, mut state: State, reached: &[usize]) -> State {
        for &at in reached {
            match &mut state.shards[at].position {
                position @ Position::None => *position = Position::Of(state.job),
                Position::Of(job) if *job != state.job => state.broken = Some(SKIPPED),
                _ => {}
            }
        }
        state
    }

    /// The catalog's tombstone blocks a name that has been forgotten since.
    fn recover(&self, mut state: State, (at, mut shard, job): (usize, Shard, u8)) -> State {
        if job != state.job && shard.position != Position::None {
            shard.position = Position::Unknown;
        }
        shard.holder = if self.fences { 0 } else { shard.holder };
        state.shards[at] = shard;
        let broken = (1..state.writer).contains(&shard.holder).then_some(UNFENCED);
        State { has_been_recovered: true, broken, ..state }
    }
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, &state: &State, steps: &mut Steps<State>) {
        let is_writing = state.writer > 0
            && state.shards.iter().all(|it| it.holder == state.writer && it.position != Position::Unknown);
        for reached in [&[0, 1][..], &[0], &[1]] {
            if state.process < MAX_PROCESSES {
                steps.push(("a process takes the name", self.take(state, reached)));
            }
            if state.forgets < MAX_FORGETS {
                steps.push(("the name is forgotten", self.forget(state, reached)));
            }
            if is_writing {
                steps.push(("batch 0 is pushed", self.push(state, reached)));
            }
        }
        if !state.is_placed {
            let shards = state.shards.map(|it| Shard { has_loaded_rows: true, ..it });
            steps.push(("a table is loaded", State { shards, is_placed: true, ..state }));
        }
        let (mut followed, first) = (state, state.shards[0]);
        followed.shards[0].has_table |= state.is_placed;
        steps.push(("the first shard follows the map", followed));
        if first.has_table && (first.has_loaded_rows || !self.has_marks) {
            let broken = (!first.has_loaded_rows).then_some(INITIAL_VALUES);
            steps.push(("it serves a pull", State { broken, ..state }));
        }
    }

    fn faults(&self, &state: &State, steps: &mut Steps<State>) {
        let Some((at, shard, job)) = state.saved else {
            let save = |at: usize| State { saved: Some((at, state.shards[at], state.job)), ..state };
            return steps.extend([0, 1].map(|at| ("a shard's state is saved", save(at))));
        };
        let state = State { saved: None, ..state };
        if !state.has_gone_back {
            let mut shards = state.shards;
            shards[at] = shard;
            steps.push(("it goes back with the catalog", State { shards, has_gone_back: true, ..state }));
        }
        if !state.has_been_recovered && !state.has_gone_back {
            steps.push(("it is recovered from that state", self.recover(state, (at, shard, job))));
            let is_uncompared = self.spares_refilled && shard.position != Position::None;
            let refilled = self.recover(state, (at, Shard { id: 0, is_uncompared, holder: 0, ..shard }, job));
            // Its positions are compared when the fenced writer restarts, which is before its disks can be saved.
            if refilled.process < MAX_PROCESSES {
                steps.push(("it is refilled from a snapshot", self.take(refilled, &[0, 1])));
            }
        }
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        state.broken.map_or(Ok(()), Err)
    }

    fn is_settled(&self, _: &State) -> bool {
        true
    }

    fn has_succeeded(&self, _: &State) -> bool {
        true
    }

    fn has_try_left(&self, _: &State) -> bool {
        false
    }
}

#[test]
fn a_shard_that_has_gone_back_gives_no_wrong_answer() {
    println!("{} states", explore(&ALL).unwrap());
}

#[test]
fn each_rule_is_needed() {
    for (rules, what) in [
        (Rules { has_marks: false, ..ALL }, INITIAL_VALUES),
        (Rules { has_ids: false, ..ALL }, SKIPPED),
        (Rules { forgets_above_all: false, ..ALL }, SKIPPED),
        (Rules { spares_refilled: false, ..ALL }, BLOCKED),
        (Rules { fences: false, ..ALL }, UNFENCED),
    ] {
        assert_eq!(explore(&rules).err().map(|it| it.what), Some(what));
    }
}
