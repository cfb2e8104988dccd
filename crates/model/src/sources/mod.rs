//! What `embedps recover` starts a shard from: order the sources by ancestry, or ask.
//!
//! Three nodes hold one shard, which may be split once. The command plans, stops the replicas, looks again, and begins a history.
//! Pushes go on until the stop, and the command may crash after any step. Two promises are checked: unless it asks, it loses no
//! acknowledged push that one of its sources has, and it does not ask where ancestry can tell.

mod command;
mod replica;
mod tests;

use self::command::Command;
use self::replica::{Entry, Replica};
use crate::search::{Model, Steps};

const LOSS: &str = "a source with an acknowledged push is passed over without a question";
const NEEDLESS: &str = "the operator is asked needlessly";

/// A rule that is left out, or replaced by a simpler one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// The source with the most pushes wins.
    RanksByCount,
    /// Only indexes are compared.
    NoReigns,
    /// An uncommitted end counts like any other.
    NoRaftRule,
    /// The entry that begins a history counts as an update.
    ForgetsLastUpdate,
    /// A replica that retires takes its whole log for committed.
    ForgetsCommit,
    /// A child does not report its parent's lineage.
    NoHeritage,
    /// A snapshot that lacks a table stands for its entries all the same.
    TrustsPartialSnapshots,
    /// The source of the plan is used, without a look after the stop.
    NoReview,
}

/// How often each may still happen.
#[derive(Clone, Copy, Default, Hash)]
struct Budget {
    pushes: u8,
    elections: u8,
    splits: u8,
    rollbacks: u8,
    recovers: u8,
    crashes: u8,
}

struct Rules {
    budget: Budget,
    flaw: Option<Flaw>,
}

#[derive(Clone, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    copy: Option<Replica>,
    /// Whether its replica is one of the present members, and has not been stopped.
    votes: bool,
    /// Whether the running command hears it.
    answers: bool,
}

#[derive(Clone, Hash)]
struct Snapshot {
    copy: Replica,
    /// Whether it is of this very shard, and has all tables.
    is_whole: bool,
}

#[derive(Clone, Hash)]
struct State {
    /// Sorted, since the nodes are alike.
    nodes: [Node; 3],
    /// What the present members have committed.
    head: Replica,
    snapshot: Option<Snapshot>,
    command: Option<Command>,
    acknowledged: u8,
    reigns: u8,
    histories: u8,
    /// Whether nothing has happened yet that can make two branches, or a source that cannot be compared.
    is_ordinary: bool,
    left: Budget,
    broken: Option<&'static str>,
}

impl State {
    fn after(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next.nodes.sort();
        next
    }

    /// The voters whose logs end where the committed one does.
    fn level(&self) -> Vec<usize> {
        let is_level = |it: &Node| it.votes && it.copy.as_ref().is_some_and(|it| it.log == self.head.log);
        (0..3).filter(|at| is_level(&self.nodes[*at])).collect()
    }

    fn new_reign(&mut self, is_update: bool) -> Entry {
        self.reigns += 1;
        Entry { history: self.head.last().history, reign: self.reigns, is_update }
    }

    fn commit(&mut self, head: Replica, takers: &[usize]) {
        takers.iter().for_each(|at| self.nodes[*at].copy = Some(head.clone()));
        self.head = head;
    }
}

impl Rules {
    fn serve(&self, state: &State, steps: &mut Steps<State>) {
        let (level, left) = (state.level(), state.left);
        let pairs = [[0, 1], [0, 2], [1, 2]].into_iter().filter(|it| it.iter().all(|at| level.contains(at)));
        let push = 1 << left.pushes;
        let pushed = state.head.with(Entry { is_update: true, ..state.head.last() }, push);
        // A leader with an entry under way has to be deposed before the others go on.
        let is_under_way =
            |it: &Replica| it.last().reign == state.head.last().reign && it.log.len() > state.head.log.len();
        let is_calm = !state.nodes.iter().flat_map(|it| &it.copy).any(is_under_way);
        for pair in pairs {
            if left.pushes > 0 && is_calm {
                let next = state.after(|it| {
                    it.commit(pushed.clone(), &pair);
                    (it.acknowledged, it.left.pushes) = (it.acknowledged | push, left.pushes - 1);
                });
                steps.push(("a push is acknowledged", next));
            }
            if left.elections > 0 {
                let next = state.after(|it| {
                    let entry = it.new_reign(false);
                    it.commit(it.head.with(entry, 0), &pair);
                    it.left.elections -= 1;
                });
                steps.push(("a leader is elected", next));
            }
            if left.splits > 0 && is_calm && state.command.is_none() {
                steps.push(("the shard is split, and the model follows the child", split(state)));
            }
        }
        if let Some(&leader) = level.first().filter(|_| left.pushes > 0 && left.elections > 0 && is_calm) {
            let next = state.after(|it| {
                it.nodes[leader].copy = Some(Replica { committed: state.head.committed, ..pushed.clone() });
                it.left.pushes -= 1;
            });
            steps.push(("a push reaches only the leader", next));
        }
        if level.is_empty() {
            return;
        }
        // One voter rebuilds the others only in the history that `recover` has begun on it.
        let may_rebuild = level.len() > 1 || (state.histories > 0 && state.head.last().reign == state.reigns);
        for at in (0..3).filter(|at| !level.contains(at) && may_rebuild && state.command.is_none()) {
            let node = Node { copy: Some(state.head.clone()), votes: true, answers: false };
            steps.push(("a replica is rebuilt", state.after(|it| it.nodes[at] = node)));
        }
        if state.snapshot.is_none() && state.command.is_none() {
            let take = |rows, is_whole| {
                let copy = Replica { rows, inherited: Vec::new(), ..state.head.clone() };
                state.after(|it| it.snapshot = Some(Snapshot { copy, is_whole }))
            };
            steps.push(("a snapshot is taken", take(state.head.rows, true)));
            steps.push(("a snapshot is taken without the table", take(0, false)));
        }
    }
}

fn split(state: &State) -> State {
    state.after(|it| {
        let entry = Entry { history: it.head.last().history, ..it.new_reign(true) };
        let parent = Replica { rows: it.head.rows, inherited: it.head.log.clone(), ..Replica::default() };
        it.commit(parent.with(entry, 0), &[0, 1, 2]);
        it.nodes.iter_mut().for_each(|node| node.votes = true);
        it.snapshot.iter_mut().for_each(|snapshot| snapshot.is_whole = false);
        it.left.splits -= 1;
    })
}

impl Model for Rules {
    type State = State;

    fn start(&self) -> State {
        let head = Replica::default().with(Entry { history: 0, reign: 0, is_update: false }, 0);
        let node = Node { copy: Some(head.clone()), votes: true, answers: false };
        State {
            nodes: [node.clone(), node.clone(), node],
            head,
            snapshot: None,
            command: None,
            acknowledged: 0,
            reigns: 0,
            histories: 0,
            is_ordinary: true,
            left: self.budget,
            broken: None,
        }
    }

    fn steps(&self, state: &State, steps: &mut Steps<State>) {
        self.serve(state, steps);
        self.run_command(state, steps);
    }

    fn faults(&self, state: &State, steps: &mut Steps<State>) {
        if state.command.is_some() {
            if state.left.crashes > 0 {
                let next = state.after(|it| {
                    it.end_command();
                    it.left.crashes -= 1;
                });
                steps.push(("the command crashes", next));
            }
            return;
        }
        for at in (0..3).filter(|at| state.nodes[*at].copy.is_some() && state.left.recovers > 0) {
            steps.push(("a disk is lost", state.after(|it| it.nodes[at] = Node::default())));
        }
        let past = state.snapshot.as_ref().filter(|it| it.is_whole && state.left.rollbacks > 0);
        for (pair, past) in [[0, 1], [0, 2], [1, 2]].into_iter().zip(past.into_iter().cycle()) {
            let next = state.after(|it| {
                it.head = past.copy.clone();
                let entry = it.new_reign(false);
                it.commit(it.head.with(entry, 0), &pair);
                (0..3).for_each(|at| it.nodes[at].votes = pair.contains(&at));
                (it.is_ordinary, it.left.rollbacks) = (false, it.left.rollbacks - 1);
            });
            steps.push(("two disks go back, and elect a leader", next));
        }
    }

    fn check(&self, state: &State) -> Result<(), &'static str> {
        state.broken.map_or(Ok(()), Err)
    }

    fn is_settled(&self, state: &State) -> bool {
        state.command.is_none()
    }

    fn has_succeeded(&self, _: &State) -> bool {
        true
    }

    fn has_try_left(&self, _: &State) -> bool {
        false
    }
}
