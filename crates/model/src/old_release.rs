//! Release 0.4.0 never leads a shard that has parked a table: the rules of `replica/src/group/doubts.rs`.
//!
//! Three of four nodes are members. Any node may change its release at any time, unless its floor forbids that. No node hears of the
//! parking except through the shard's log.

use crate::search::{Model, Steps, explore};

const LED: &str = "the old release leads a shard that has parked a table";
const NODES: usize = 4;

#[derive(Clone, Copy)]
struct Rules {
    raises_floor: bool,
    /// Whether a replica that has the entry ignores the old release's votes, confirmations and requests to join.
    bars_old_release: bool,
}

const RULES: Rules = Rules { raises_floor: true, bars_old_release: true };

#[derive(Clone, Copy, Default, Hash)]
struct Node {
    is_member: bool,
    is_old: bool,
    has_entry: bool,
    has_floor: bool,
}

#[derive(Clone, Copy, Hash)]
struct State {
    nodes: [Node; NODES],
    leader: Option<usize>,
    is_committed: bool,
}

impl Rules {
    fn hears(self, own: &Node, other: &Node) -> bool {
        !(self.bars_old_release && own.has_entry && !own.is_old && other.is_old)
    }
}

fn is_majority(state: &State, counts: impl Fn(&Node) -> bool) -> bool {
    state.nodes.iter().filter(|it| it.is_member && counts(it)).count() >= 2
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        let nodes = std::array::from_fn(|at| Node { is_member: at < 3, ..Node::default() });
        State { nodes, leader: None, is_committed: false }
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        let mut step = |name, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            // The floor is synced before the entry, and a start raises it before anything else.
            next.nodes
                .iter_mut()
                .for_each(|it| it.has_floor |= self.raises_floor && it.has_entry && !it.is_old);
            steps.push((name, next));
        };
        for (at, node) in state.nodes.iter().enumerate() {
            if !node.has_floor {
                step("a node changes its release", &|it| {
                    (it.nodes[at].is_old, it.leader) = (!node.is_old, it.leader.filter(|it| *it != at))
                });
            }
            let votes = |voter: &Node| {
                self.hears(voter, node) && self.hears(node, voter) && node.has_entry >= voter.has_entry
            };
            if node.is_member && is_majority(state, votes) {
                step("an election", &|it| it.leader = Some(at));
            }
            let Some((leads, leader)) = state.leader.map(|it| (it, &state.nodes[it])) else { continue };
            if at == leads && !node.is_old {
                step("the leader parks", &|it| it.nodes[at].has_entry = true);
            }
            if node.is_member && self.hears(node, leader) {
                step("a follower takes the log", &|it| it.nodes[at].has_entry = leader.has_entry);
            }
            let confirms = |it: &Node| {
                it.has_entry == leader.has_entry && self.hears(leader, it) && self.hears(it, leader)
            };
            if !is_majority(state, confirms) {
                continue;
            }
            step("the log is committed", &|it| it.is_committed |= leader.has_entry && !leader.is_old);
            let leavers = (0..NODES).filter(|it| state.nodes[*it].is_member && *it != leads);
            for leaver in leavers.filter(|_| !node.is_member && self.hears(leader, node)) {
                step("a replica moves", &|it| {
                    (it.nodes[leaver].is_member, it.nodes[leaver].has_entry) = (false, false);
                    (it.nodes[at].is_member, it.nodes[at].has_entry) = (true, leader.has_entry);
                });
            }
        }
    }

    fn faults(&self, _: &State, _: &mut Steps<State>) {}

    fn check(&self, state: &State) -> Result<(), &'static str> {
        let is_led_by_old = state.leader.is_some_and(|it| state.nodes[it].is_old);
        if state.is_committed && is_led_by_old { Err(LED) } else { Ok(()) }
    }

    fn is_settled(&self, state: &State) -> bool {
        state.is_committed && state.nodes.iter().all(|it| !it.is_old)
    }

    fn has_succeeded(&self, _: &State) -> bool {
        true
    }

    fn has_try_left(&self, _: &State) -> bool {
        true
    }
}

#[test]
fn the_old_release_never_leads_parked_rows_and_the_upgrade_can_always_end() {
    println!("{} states", explore(&RULES).unwrap());
}

#[test]
fn each_rule_is_needed() {
    for rules in [Rules { raises_floor: false, ..RULES }, Rules { bars_old_release: false, ..RULES }] {
        assert_eq!(explore(&rules).err().map(|it| it.what), Some(LED));
    }
}
