//! Why one of two voters does not go on alone when the other's node has no replica. embedps has none of these rules.
//!
//! It has every push, since two voters commit nothing without both. But it must never form a majority with the other again.

use crate::search::{FUTILE, Model, Steps, explore};

const OLD_STATE: &str = "the two former voters serve without a push";

/// In which states of the other's disk the voter goes on.
struct Rules(&'static [Disk]);

/// Its node cannot tell the last two apart.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Disk {
    #[default]
    Present,
    Unmounted,
    Lost,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    other: Disk,
    /// By its own disk.
    has_gone_on: bool,
    is_unproven: bool,
    has_acknowledged: bool,
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        if state.is_unproven {
            if state.other == Disk::Present {
                steps.push((
                    "it asks the only other voter that it knows",
                    State { is_unproven: false, ..*state },
                ));
            }
        } else if state.has_gone_on {
            steps.push(("it saves a push with a new voter", State { has_acknowledged: true, ..*state }));
        } else if self.0.contains(&state.other) {
            steps.push(("it goes on alone", State { has_gone_on: true, ..*state }));
        }
    }

    fn faults(&self, state: &State, steps: &mut Steps<State>) {
        steps.push(("a reboot on an old disk", State { has_gone_on: false, is_unproven: true, ..*state }));
        if state.other != Disk::Lost {
            let disks = [Disk::Present, Disk::Unmounted, Disk::Lost];
            steps.extend(disks.map(|other| ("the other's disk goes or comes", State { other, ..*state })));
        }
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        let are_together = state.other == Disk::Present && !state.has_gone_on && !state.is_unproven;
        if are_together && state.has_acknowledged { Err(OLD_STATE) } else { Ok(()) }
    }

    fn is_settled(&self, _: &State) -> bool {
        true
    }

    fn has_succeeded(&self, state: &State) -> bool {
        state.has_acknowledged
    }

    fn has_try_left(&self, state: &State) -> bool {
        state.other == Disk::Lost && !state.is_unproven
    }
}

#[test]
fn going_on_takes_somebody_who_can_tell_a_lost_disk_from_an_unmounted_one() {
    let verdict = |disks| explore(&Rules(disks)).err().map(|it| it.what);
    assert_eq!(verdict(&[]), Some(FUTILE));
    assert_eq!(verdict(&[Disk::Unmounted, Disk::Lost]), Some(OLD_STATE));
    assert_eq!(verdict(&[Disk::Lost]), None);
}
