//! When a replica that has restarted may serve, though its shard may have moved to other nodes and the catalog may be silent.
//!
//! Three nodes hold a shard. It moves once a majority of them take part, and those then know of it. Any of them may restart, or
//! reboot on its own disk or an old one. No two that are ignorant of the move may serve. Each rule is shown to be needed.

use crate::search::{Model, Steps, explore};

const OLD_STATE: &str = "former members serve";

#[derive(Clone, Copy)]
struct Rules {
    /// How many checked voters stand in for the catalog, for a disk that may be old.
    vouchers: u32,
    /// Whether the disk counts as unproven until the replica is checked, or only until its process ends.
    doubt_is_stored: bool,
    /// Whether such a replica withholds its part in an acknowledgement.
    withholds: bool,
}

const RULES: Rules = Rules { vouchers: 2, doubt_is_stored: true, withholds: true };

#[derive(Clone, Copy, Default, Hash)]
struct Node {
    knows_of_move: bool,
    is_on_probation: bool,
    is_unproven: bool,
    /// A bit for each voter that it has heard to be checked, however long ago.
    vouchers: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    has_moved: bool,
    nodes: [Node; 3],
}

impl State {
    fn with(mut self, at: usize, node: Node) -> Self {
        self.nodes[at] = node;
        self
    }
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        for (at, node) in state.nodes.into_iter().enumerate().filter(|(_, it)| it.is_on_probation) {
            let checked = |knows_of_move| state.with(at, Node { knows_of_move, ..Node::default() });
            steps.push(("the catalog answers", checked(state.has_moved)));
            if !node.is_unproven || node.vouchers.count_ones() >= self.vouchers {
                steps.push(("the catalog is silent for too long", checked(node.knows_of_move)));
            }
            for (from, voter) in state.nodes.iter().enumerate().filter(|(_, it)| !it.is_on_probation) {
                let knows_of_move = node.knows_of_move || voter.knows_of_move;
                let node = Node { knows_of_move, vouchers: node.vouchers | 1 << from, ..node };
                steps.push(("it catches up with a checked voter", state.with(at, node)));
            }
        }
    }

    fn faults(&self, state: &State, steps: &mut Steps<State>) {
        for (at, node) in state.nodes.into_iter().enumerate() {
            let rebooted = Node { is_on_probation: true, is_unproven: true, vouchers: 0, ..node };
            let restarted = Node { is_unproven: node.is_unproven && self.doubt_is_stored, ..rebooted };
            steps.push(("a restart", state.with(at, restarted)));
            steps.push(("a reboot", state.with(at, rebooted)));
            steps
                .push(("a reboot on an old disk", state.with(at, Node { knows_of_move: false, ..rebooted })));
            let mut others = state.nodes.iter().enumerate().filter(|(other, _)| *other != at);
            if !state.has_moved && others.any(|(_, it)| !it.is_on_probation) {
                let nodes = state.nodes.map(|it| Node { knows_of_move: true, ..it });
                steps.push(("the other two move the shard", State { has_moved: true, nodes }.with(at, node)));
            }
        }
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        let mut ignorant = state.nodes.iter().filter(|it| state.has_moved && !it.knows_of_move);
        let confirming = ignorant.clone().filter(|it| !(it.is_unproven && self.withholds)).count();
        if confirming >= 2 && ignorant.any(|leader| !leader.is_on_probation) {
            Err(OLD_STATE)
        } else {
            Ok(())
        }
    }

    fn is_settled(&self, state: &State) -> bool {
        state.nodes.iter().all(|node| !node.is_on_probation)
    }

    fn has_succeeded(&self, _: &State) -> bool {
        true
    }

    fn has_try_left(&self, _: &State) -> bool {
        true
    }
}

#[test]
fn former_members_never_serve() {
    explore(&RULES).unwrap();
}

#[test]
fn each_rule_is_needed() {
    for rules in [
        Rules { vouchers: 0, ..RULES },
        Rules { vouchers: 1, ..RULES },
        Rules { doubt_is_stored: false, ..RULES },
        Rules { withholds: false, ..RULES },
    ] {
        assert_eq!(explore(&rules).unwrap_err().what, OLD_STATE);
    }
}
