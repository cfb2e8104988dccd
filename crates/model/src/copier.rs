//! What a voter may answer to freshness proofs while it takes a copy (`Trust::commit_while_copying`).
//!
//! A push is acknowledged once two of three voters know that it is committed. A reader has them all if it has applied what
//! another voter answers. A voter that lacks a committed entry may give up its log, and then knows nothing.

use crate::search::{Model, Steps, explore};

const STALE: &str = "a proof holds for rows that lack an acknowledged push";
const VOTERS: usize = 3;
const ENTRIES: u8 = 3;

/// What a copier answers.
#[derive(Clone, Copy)]
enum Rules {
    /// What it knew when it left its group, until it restarts. This is the rule of embedps.
    AsBefore,
    /// Likewise, but after a restart what it has copied since.
    AlsoAfterRestart,
    AsCopied,
}

#[derive(Clone, Copy, Default, Hash)]
struct Voter {
    last: u8,
    /// It has applied as much.
    commit: u8,
    is_copying: bool,
    commit_before_copy: Option<u8>,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    voters: [Voter; VOTERS],
    committed: u8,
    acknowledged: u8,
    /// The entry that a copy must reach, for each voter.
    origins: [u8; VOTERS],
}

impl State {
    fn with(mut self, at: usize, voter: Voter) -> Self {
        self.voters[at] = voter;
        self
    }

    fn of_majority(&self, index: fn(&Voter) -> u8) -> u8 {
        let mut indexes = self.voters.map(|it| if it.is_copying { 0 } else { index(&it) });
        indexes.sort_unstable();
        indexes[VOTERS / 2]
    }
}

impl Rules {
    fn answer(self, voter: &Voter) -> Option<u8> {
        match self {
            _ if !voter.is_copying => Some(voter.commit),
            Self::AsBefore => voter.commit_before_copy,
            Self::AlsoAfterRestart => voter.commit_before_copy.or(Some(voter.commit)),
            Self::AsCopied => Some(voter.commit),
        }
    }
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        let committed = state.committed.max(state.of_majority(|it| it.last));
        let acknowledged = state.acknowledged.max(state.of_majority(|it| it.commit));
        steps.push(("the leader commits and acknowledges", State { committed, acknowledged, ..*state }));
        for (at, voter) in state.voters.into_iter().enumerate() {
            if voter.last < if voter.is_copying { state.committed } else { ENTRIES } {
                steps.push(("it gets an entry", state.with(at, Voter { last: voter.last + 1, ..voter })));
            }
            if voter.commit < voter.last.min(state.committed) {
                steps.push((
                    "it learns a commit",
                    state.with(at, Voter { commit: voter.commit + 1, ..voter }),
                ));
            }
            if voter.is_copying && voter.commit >= state.origins[at] {
                let whole = Voter { is_copying: false, commit_before_copy: None, ..voter };
                steps.push(("its copy ends", state.with(at, whole)));
            }
            for origin in (voter.last + 1..=state.committed).filter(|_| !voter.is_copying) {
                let hollow =
                    Voter { is_copying: true, commit_before_copy: Some(voter.commit), ..Voter::default() };
                let mut next = state.with(at, hollow);
                next.origins[at] = origin;
                steps.push(("it gives up its log for a copy", next));
            }
        }
    }

    fn faults(&self, state: &State, steps: &mut Steps<State>) {
        for at in (0..VOTERS).filter(|at| state.voters[*at].is_copying) {
            steps.push(("a copier restarts", state.with(at, Voter { is_copying: true, ..Voter::default() })));
        }
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        let is_proven = |at: usize| {
            let mut others =
                (0..VOTERS).filter(|other| *other != at).filter_map(|it| self.answer(&state.voters[it]));
            others.any(|answer| answer <= state.voters[at].commit)
        };
        let is_stale =
            |at: &usize| !state.voters[*at].is_copying && state.voters[*at].commit < state.acknowledged;
        if (0..VOTERS).filter(is_stale).any(is_proven) { Err(STALE) } else { Ok(()) }
    }

    fn is_settled(&self, state: &State) -> bool {
        self.has_succeeded(state)
    }

    fn has_succeeded(&self, state: &State) -> bool {
        state.acknowledged == ENTRIES
    }

    fn has_try_left(&self, _: &State) -> bool {
        true
    }
}

#[test]
fn a_copier_may_answer_only_with_what_it_knew_before_its_copy() {
    let verdicts = [Rules::AsBefore, Rules::AlsoAfterRestart, Rules::AsCopied];
    assert_eq!(
        verdicts.map(|rules| explore(&rules).err().map(|it| it.what)),
        [None, Some(STALE), Some(STALE)]
    );
}
