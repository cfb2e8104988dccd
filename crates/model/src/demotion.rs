//! A silent voter becomes a learner, keeps its log and its identity, and is promoted again.
//!
//! Any of three replicas may be demoted at any time, and any may reboot. One may go back to an old disk, with or without its mark.
//! No two may ever elect a leader that lacks a committed entry. An entry is committed in one step, so terms are left out.

use crate::search::{Model, Steps, explore};

const LOSS: &str = "a leader lacks a committed entry";
const OUTAGE: &str = "two sound replicas elect nobody";
const ALL: u8 = 0b111;
const MAX_ENTRIES: usize = 3;
const MAX_REBOOTS: u8 = 1;

#[derive(Clone, Copy)]
struct Rules {
    /// Whether a demotion counts once it is in the log, or only once it is known to be committed.
    counts_at_once: bool,
    /// Whether the learner may vote in place of a voter that has fallen silent in its turn.
    learner_stands_in: bool,
    /// Whether any two replicas that need no recovery must be able to go on.
    any_two_serve: bool,
}

const RULES: Rules = Rules { counts_at_once: true, learner_stands_in: false, any_two_serve: false };

#[derive(Clone, Copy, Default, Hash)]
struct Replica {
    last: usize,
    commit: usize,
    lives: [u8; 3],
    is_recovering: bool,
}

impl Replica {
    fn hear(&mut self, other: Self) {
        (self.last, self.commit) = (self.last.max(other.last), self.commit.max(other.commit));
        self.lives = [0, 1, 2].map(|at| self.lives[at].max(other.lives[at]));
    }
}

#[derive(Clone, Default, Hash)]
struct State {
    /// A bit for each voter, as of each committed entry.
    log: Vec<u8>,
    replicas: [Replica; 3],
    /// Of the first replica.
    old_disk: Option<Replica>,
    reboots: u8,
}

impl State {
    fn after(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    fn is_exposed(&self, at: usize, by: usize) -> bool {
        self.replicas[by].lives[at] > self.replicas[at].lives[at]
    }
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..3).flat_map(|a| (0..3).map(move |b| (a, b))).filter(|(a, b)| a != b)
}

impl Rules {
    fn elects(&self, state: &State, (a, b): (usize, usize)) -> bool {
        let (leader, follower, both) = (state.replicas[a], state.replicas[b], 1 << a | 1 << b);
        let voters =
            state.log[leader.commit] & if self.counts_at_once { state.log[leader.last] } else { ALL };
        (voters & both == both || self.learner_stands_in)
            && leader.last >= follower.last
            && !(leader.is_recovering || follower.is_recovering)
            && !(state.is_exposed(a, b) || state.is_exposed(b, a))
    }
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State { log: vec![ALL], ..State::default() }
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        let (last, replicas) = (state.log.len() - 1, state.replicas);
        for (a, b) in pairs() {
            let hear = |it: &mut State| {
                it.replicas[a].is_recovering |= state.is_exposed(a, b);
                it.replicas[a].hear(replicas[b]);
            };
            steps.push(("one catches up with another", state.after(hear)));
            if last < MAX_ENTRIES && self.elects(state, (a, b)) {
                let commit = |voters| {
                    state.after(|it| {
                        it.log.push(voters);
                        it.replicas[b].hear(Replica { last: last + 1, commit: last, ..replicas[a] });
                        it.replicas[a].hear(Replica { last: last + 1, commit: last + 1, ..replicas[b] });
                    })
                };
                steps.push(("a push", commit(state.log[last])));
                if state.log[last] == ALL {
                    steps.push(("a demotion", commit(1 << a | 1 << b)));
                } else if replicas[3 - a - b].last == last {
                    steps.push(("a promotion", commit(ALL)));
                }
            }
        }
        for (at, own) in replicas.into_iter().enumerate().filter(|(_, it)| it.is_recovering) {
            let voters = state.log[own.commit] | state.log[own.last] | 1 << at;
            let asked = || (0..3).filter(|it| voters & 1 << it != 0);
            if asked().all(|it| replicas[it].last <= own.last && !state.is_exposed(at, it)) {
                let recover = |it: &mut State| {
                    asked().for_each(|witness| it.replicas[at].hear(replicas[witness]));
                    asked().for_each(|witness| it.replicas[witness].lives[at] = own.lives[at] + 1);
                    it.replicas[at].is_recovering = false;
                };
                steps.push(("a recovery", state.after(recover)));
            }
        }
    }

    fn faults(&self, state: &State, steps: &mut Steps<State>) {
        let reboot = |at: usize, disk: Replica| {
            state.after(|it| {
                (it.replicas[at], it.reboots) = (Replica { is_recovering: true, ..disk }, it.reboots + 1)
            })
        };
        let first = state.replicas[0];
        if state.reboots < MAX_REBOOTS {
            steps.extend((0..3).map(|at| ("a reboot", reboot(at, state.replicas[at]))));
        }
        match state.old_disk {
            Some(old) if state.reboots <= MAX_REBOOTS => {
                // A start uses its mark up.
                let copy = Some(Replica { is_recovering: true, ..old });
                steps.push((
                    "the old disk returns",
                    reboot(0, old).after(|it| (it.replicas[0], it.old_disk) = (old, copy)),
                ));
            }
            None if state.reboots < MAX_REBOOTS => {
                let copy = Replica { is_recovering: true, ..first };
                steps.push(("a disk is copied", state.after(|it| it.old_disk = Some(copy))));
                steps.push(("a mark is left behind", reboot(0, first).after(|it| it.old_disk = Some(first))));
            }
            _ => {}
        }
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        let is_sound = |at: usize| !state.replicas[at].is_recovering && state.old_disk.is_none();
        pairs().try_for_each(|(a, b)| match self.elects(state, (a, b)) {
            true if state.replicas[a].last + 1 < state.log.len() => Err(LOSS),
            false if self.any_two_serve && is_sound(a) && is_sound(b) && !self.elects(state, (b, a)) => {
                Err(OUTAGE)
            }
            _ => Ok(()),
        })
    }

    fn is_settled(&self, state: &State) -> bool {
        pairs().any(|pair| self.elects(state, pair))
    }

    fn has_succeeded(&self, _: &State) -> bool {
        true
    }

    fn has_try_left(&self, _: &State) -> bool {
        true
    }
}

#[test]
fn demotions_and_promotions_lose_nothing_beside_one_old_disk() {
    explore(&RULES).unwrap();
}

#[test]
fn a_learner_must_not_vote_from_the_moment_that_its_demotion_is_in_a_log() {
    for rules in [Rules { counts_at_once: false, ..RULES }, Rules { learner_stands_in: true, ..RULES }] {
        assert_eq!(explore(&rules).unwrap_err().what, LOSS);
    }
}

/// That is why a vote is taken only after the grace period.
#[test]
fn after_a_demotion_two_sound_replicas_of_three_may_be_too_few() {
    assert_eq!(explore(&Rules { any_two_serve: true, ..RULES }).unwrap_err().what, OUTAGE);
}
