//! Why a replica that has stopped in order and rebooted still asks every voter. embedps has none of these rules.
//!
//! The replica could leave a token on its disk and with its peers. A peer that still has it would then vouch for the disk, once.
//! No majority may lack an acknowledged push, and a replica that has its mark must get on with either peer.

use crate::search::{Model, Steps, explore};

const OLD_STATE: &str = "two serve that lack a push";
const NARROWER: &str = "a plain restart needs one certain peer";

#[derive(Clone, Copy)]
struct Rules {
    holders: [bool; 2],
    restart: Restart,
}

/// What a restart with the mark does about the token.
#[derive(Clone, Copy, PartialEq)]
enum Restart {
    /// Spends it with each peer that it works with.
    Free,
    AwaitsHolders,
    /// There is none, since the node leaves one only if it knows that its mark is about to go.
    Foreseen,
}

#[derive(Clone, Copy, Default, Hash)]
struct Data {
    has_push: bool,
    has_token: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    disk: Data,
    /// As of its one orderly stop.
    old_disk: Option<Data>,
    is_out: bool,
    has_rebooted: bool,
    was_vouched_for: bool,
    peers: [Data; 2],
}

impl State {
    fn is_acknowledged(&self) -> bool {
        self.peers.iter().any(|peer| peer.has_push)
    }

    fn rejoined(mut self, heard: &[usize]) -> Self {
        heard.iter().for_each(|&at| self.peers[at].has_token = false);
        Self { is_out: false, has_rebooted: false, disk: Data { has_token: false, ..self.disk }, ..self }
    }
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        if state.old_disk.is_none() {
            let disk = Data { has_token: self.holders.contains(&true), ..state.disk };
            let peers = [0, 1].map(|at| Data { has_token: self.holders[at], ..state.peers[at] });
            let has_rebooted = self.restart == Restart::Foreseen;
            steps.push((
                "it stops",
                State { disk, old_disk: Some(disk), is_out: true, has_rebooted, peers, ..*state },
            ));
        }
        if state.has_rebooted {
            let disk = Data { has_push: state.is_acknowledged(), has_token: false };
            steps.push(("it asks every voter", State { disk, ..state.rejoined(&[0, 1]) }));
        } else if state.is_out {
            let heard: &[_] = if self.restart == Restart::AwaitsHolders { &[0, 1] } else { &[] };
            steps.push(("it restarts with its mark", state.rejoined(heard)));
        }
        for at in 0..2 {
            if state.has_rebooted && state.disk.has_token && state.peers[at].has_token {
                steps.push(("a peer vouches", State { was_vouched_for: true, ..state.rejoined(&[at]) }));
            } else if !state.is_out {
                let mut next = state.rejoined(&[at]);
                (next.disk.has_push, next.peers[at].has_push) = (true, true);
                steps.push(("it saves a push with one peer", next));
            }
        }
    }

    fn faults(&self, state: &State, steps: &mut Steps<State>) {
        if let Some(disk) = state.old_disk {
            steps.push((
                "a reboot on the disk of its stop",
                State { disk, is_out: true, has_rebooted: true, ..*state },
            ));
        }
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        let lacks_push = state.is_acknowledged() && !state.disk.has_push;
        if !state.is_out && lacks_push && state.peers.iter().any(|peer| !peer.has_push) {
            Err(OLD_STATE)
        } else if state.is_out && !state.has_rebooted && self.restart == Restart::AwaitsHolders {
            Err(NARROWER)
        } else {
            Ok(())
        }
    }

    fn is_settled(&self, state: &State) -> bool {
        !state.is_out
    }

    fn has_succeeded(&self, state: &State) -> bool {
        state.was_vouched_for
    }

    fn has_try_left(&self, state: &State) -> bool {
        state.old_disk.is_none()
    }
}

#[test]
fn a_token_is_harmless_only_with_one_peer_and_before_a_reboot_that_is_certain() {
    let (one, both) = ([true, false], [true, true]);
    for (holders, restart, verdict) in [
        (one, Restart::Free, Some(OLD_STATE)),
        (both, Restart::Free, Some(OLD_STATE)),
        (one, Restart::AwaitsHolders, Some(NARROWER)),
        (both, Restart::Foreseen, Some(OLD_STATE)),
        (one, Restart::Foreseen, None),
    ] {
        assert_eq!(explore(&Rules { holders, restart }).err().map(|it| it.what), verdict);
    }
}
