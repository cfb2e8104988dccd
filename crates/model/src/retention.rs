//! Retention deletes one snapshot of a series, while its run finishes it, a later run builds on it, and a restore reads it.
//!
//! Each step is one request to the storage, and anybody may pause between two. See `crates/export/src/series/retention.rs`.

use crate::search::{Model, Steps, explore};

#[derive(Clone, Copy, Default)]
struct Rules {
    skips_notice: bool,
    /// Retention goes by what it saw before its notice.
    skips_second_look: bool,
    /// The others look for the manifest first, and then for the notice.
    looks_in_reverse: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    has_manifest: bool,
    has_notice: bool,
    is_deleted: bool,
    /// Retention's last step, and whether it has first found the snapshot finished, and so too old to keep.
    retention: u8,
    was_finished: bool,
    /// The run, the child and the restore. The first writes the manifest, and the others a marker.
    users: [User; 3],
}

#[derive(Clone, Copy, Default, Hash)]
struct User {
    step: u8,
    has_given_up: bool,
}

const RELIES: u8 = 3;
const ENDED: u8 = 5;

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        let mut next = State { retention: state.retention + 1, ..*state };
        let is_marked = state.users[1..].iter().any(|it| it.step > 0 && !it.has_given_up);
        let must_stay = is_marked || (state.has_manifest && !state.was_finished);
        match state.retention {
            0 if is_marked => next.retention = ENDED,
            0 => next.was_finished = state.has_manifest,
            1 => next.has_notice = !self.skips_notice,
            2 if must_stay && !self.skips_second_look => next.retention = ENDED - 1,
            3 => (next.has_manifest, next.is_deleted) = (false, true),
            4 => next.has_notice = false,
            _ => {}
        }
        steps.extend((state.retention < ENDED).then_some(("retention", next)));

        for (nth, name) in ["the run", "the child", "the restore"].into_iter().enumerate() {
            let (mut next, User { step, has_given_up }) = (*state, state.users[nth]);
            let has_given_up = match step {
                _ if has_given_up || step == RELIES => continue,
                0 => {
                    // A manifest whose files are gone is not read back.
                    next.has_manifest |= nth == 0 && !state.is_deleted;
                    false
                }
                _ if (step == 1) != self.looks_in_reverse => state.has_notice,
                _ => !state.has_manifest,
            };
            next.users[nth] = User { step: step + 1, has_given_up };
            steps.push((name, next));
        }
    }

    fn faults(&self, _: &State, _: &mut Steps<State>) {}

    fn check(&self, state: &State) -> Result<(), &'static str> {
        let relies = |user: &User| state.is_deleted && user.step == RELIES && !user.has_given_up;
        if state.users[1..].iter().any(relies) {
            Err("a snapshot is deleted that another needs, or that a restore reads")
        } else if relies(&state.users[0]) && !state.was_finished {
            Err("a snapshot that was reported as written is deleted as unfinished")
        } else {
            Ok(())
        }
    }

    fn is_settled(&self, state: &State) -> bool {
        state.retention == ENDED
    }

    fn has_succeeded(&self, _: &State) -> bool {
        true
    }

    fn has_try_left(&self, _: &State) -> bool {
        false
    }
}

#[test]
fn nothing_is_deleted_that_somebody_relies_on() {
    explore(&Rules::default()).unwrap();
}

#[test]
fn each_rule_is_needed() {
    for rules in [
        Rules { skips_notice: true, ..Rules::default() },
        Rules { skips_second_look: true, ..Rules::default() },
        Rules { looks_in_reverse: true, ..Rules::default() },
    ] {
        assert!(explore(&rules).unwrap_err().what.contains("is deleted"));
    }
}
