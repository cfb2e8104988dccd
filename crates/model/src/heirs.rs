//! When a node may erase files from before a split: the rules of `replica/src/node/heirs.rs`.
//!
//! The node has been away since the parent had all rows. The child may be lost at any time, and be restarted with or without its
//! rows. The node hears of the split late. No step may take the last copy of the child's old rows.

use crate::search::{Model, Steps, explore};

const LOST: &str = "the last copy of the ceded rows is erased";

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Child {
    #[default]
    Unborn,
    Serves,
    Lost,
    Recovered {
        has_rows: bool,
    },
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    child: Child,
    knows_of_split: bool,
    has_left_place: bool,
    is_aside: bool,
    has_erased_last_copy: bool,
}

#[derive(Clone, Copy)]
struct Rules {
    asks_heirs: bool,
    /// Otherwise the parent's word counts though its node has a newer map.
    awaits_map: bool,
    /// Otherwise it is enough that a recovered child runs.
    asks_for_entry: bool,
    /// Otherwise `recover` narrows the parent by an order that the node's map is too old for, and keeps nothing.
    keeps_for_order: bool,
}

const RULES: Rules =
    Rules { asks_heirs: true, awaits_map: true, asks_for_entry: true, keeps_for_order: true };

impl State {
    /// `change` erases some files.
    fn erase(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = *self;
        change(&mut next);
        let is_held = !matches!(self.child, Child::Lost | Child::Recovered { has_rows: false });
        Self { has_erased_last_copy: !is_held && next.has_left_place && !next.is_aside, ..next }
    }
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        let is_split = state.child != Child::Unborn;
        let has_answered = match state.child {
            Child::Unborn | Child::Serves => true,
            Child::Lost => false,
            Child::Recovered { has_rows } => has_rows || !self.asks_for_entry,
        };
        if is_split {
            steps.push(("the map arrives", State { knows_of_split: true, ..*state }));
        }
        if !state.has_left_place {
            let is_stale = is_split && !state.knows_of_split;
            let awaits_heirs = self.asks_heirs && state.knows_of_split && !has_answered && !state.is_aside;
            if awaits_heirs {
                steps.push(("the files are set aside", State { is_aside: true, ..*state }));
            } else if !(is_stale && self.awaits_map) {
                steps.push(("the parent vouches for the files", state.erase(|it| it.has_left_place = true)));
            }
            if is_split && !awaits_heirs {
                let narrow = |it: &mut State| {
                    (it.has_left_place, it.is_aside) = (true, it.is_aside || self.keeps_for_order)
                };
                steps.push(("recover restarts the parent from them", state.erase(narrow)));
            }
        }
        if state.is_aside && state.knows_of_split && has_answered {
            steps.push(("what was set aside is erased", state.erase(|it| it.is_aside = false)));
        }
        if state.child == Child::Lost {
            for has_rows in [false, state.is_aside] {
                steps.push((
                    "recover restarts the child",
                    State { child: Child::Recovered { has_rows }, ..*state },
                ));
            }
        }
    }

    fn faults(&self, state: &State, steps: &mut Steps<State>) {
        let child = if state.child == Child::Unborn { Child::Serves } else { Child::Lost };
        steps.push(("a split, or the loss of its child", State { child, ..*state }));
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        if state.has_erased_last_copy { Err(LOST) } else { Ok(()) }
    }

    fn is_settled(&self, state: &State) -> bool {
        state.has_left_place && (!state.is_aside || state.child == Child::Recovered { has_rows: false })
    }

    fn has_succeeded(&self, _: &State) -> bool {
        true
    }

    fn has_try_left(&self, _: &State) -> bool {
        false
    }
}

#[test]
fn ceded_rows_stay_until_their_owner_has_them() {
    println!("{} states", explore(&RULES).unwrap());
}

#[test]
fn each_rule_is_needed() {
    for weaker in [
        Rules { asks_heirs: false, ..RULES },
        Rules { awaits_map: false, ..RULES },
        Rules { asks_for_entry: false, ..RULES },
        Rules { keeps_for_order: false, ..RULES },
    ] {
        assert_eq!(explore(&weaker).unwrap_err().what, LOST);
    }
}
