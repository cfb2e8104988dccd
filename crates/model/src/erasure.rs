//! When files may be erased: the rules of `replica/src/erasure/`, for one shard on three nodes, and one child of a split.
//!
//! Members are removed and rebuilt. Disks are lost, the members go back to an earlier state, and `recover` starts from any files.
//! No step but a fault may take away the last copy of a push, and without a fault no files may stay behind.
//!
//! Files may show less than they hold. The members go back only after a lull: a push that no disk yet knows to be committed is the
//! same as a deposed leader's, so no rule can keep it.

use crate::search::{Model, Steps, explore};

const NODES: usize = 3;
const PUSHES: u8 = 3;
const FAULTS: u8 = 3;

/// A bit for each push. No number is used twice, so the highest bit names the last update.
type Pushes = u8;

fn holds_last_update(holder: Pushes, files: Pushes) -> bool {
    files == 0 || holder & (1 << files.ilog2()) != 0
}

/// What has happened to the files in a node's place.
#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    #[default]
    None,
    /// The last push is only in the later pieces of the checkpoint.
    LostLog,
    DamagedHead,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    is_member: bool,
    place: Option<Pushes>,
    harm: Harm,
    /// A bit for each value of `Pushes`.
    aside: u8,
}

#[derive(Clone, Copy, Hash)]
struct Child {
    pushes: Pushes,
    is_open: bool,
    is_abandoned: bool,
    /// Whether `recover` has restarted the parent since the child began.
    is_outdated: bool,
}

#[derive(Clone, Hash)]
struct World {
    nodes: [Node; NODES],
    /// What the members have agreed on.
    head: Pushes,
    child: Option<Child>,
    has_split: bool,
    pushes: u8,
    faults: u8,
    has_erased_last_copy: bool,
}

impl Node {
    fn asides(self) -> impl Iterator<Item = Pushes> {
        (0..8).filter(move |it| self.aside & (1 << it) != 0)
    }
}

impl World {
    fn on_disks(&self) -> Pushes {
        let files = self.nodes.iter().flat_map(|it| it.asides().chain(it.place));
        files.chain(self.child.map(|it| it.pushes)).fold(0, |all, it| all | it)
    }

    fn live_members(&self) -> usize {
        self.nodes.iter().filter(|it| it.is_member && it.place == Some(self.head)).count()
    }
}

/// Each flag is one of the rules.
#[derive(Clone, Copy)]
struct Erasure {
    /// Otherwise a map that lists a majority will do.
    asks_members: bool,
    /// Otherwise a new replica overwrites whatever is in its place.
    sets_aside: bool,
    keeps_open_child: bool,
    keeps_outdated_child: bool,
    /// Otherwise a log does not know its last push to be committed until the next one comes.
    saves_commit: bool,
    /// Otherwise a checkpoint is judged by its head.
    reads_end: bool,
    /// Otherwise a checkpoint whose head is damaged counts as none.
    keeps_headless: bool,
}

impl Erasure {
    const RULES: Self = Self {
        asks_members: true,
        sets_aside: true,
        keeps_open_child: true,
        keeps_outdated_child: true,
        saves_commit: true,
        reads_end: true,
        keeps_headless: true,
    };

    /// What the node takes the files in its place to hold. `None` if it cannot tell.
    fn shown(self, node: &Node, files: Pushes) -> Option<Pushes> {
        let without_last = files & !(1 << files.max(1).ilog2());
        match node.harm {
            Harm::None => Some(if self.saves_commit { files } else { without_last }),
            Harm::LostLog => Some(if self.reads_end { files } else { without_last }),
            Harm::DamagedHead => (!self.keeps_headless).then_some(0),
        }
    }

    fn is_proven(self, world: &World, files: Pushes) -> bool {
        match self.asks_members {
            true => world.live_members() >= 2 && holds_last_update(world.head, files),
            false => world.nodes.iter().filter(|it| it.is_member).count() >= 2,
        }
    }

    fn take_place(self, node: &mut Node, successor: Pushes) {
        let is_held = |files| self.shown(node, files).is_some_and(|it| holds_last_update(successor, it));
        if let Some(old) = node.place.filter(|it| self.sets_aside && !is_held(*it)) {
            node.aside |= 1 << old;
        }
        (node.place, node.is_member, node.harm) = (Some(successor), true, Harm::None);
    }
}

fn step(from: &World, steps: &mut Steps<World>, name: &'static str, change: impl FnOnce(&mut World)) {
    let mut next = from.clone();
    change(&mut next);
    next.nodes.sort();
    next.has_erased_last_copy = from.on_disks() & !next.on_disks() != 0;
    steps.push((name, next));
}

fn fault(from: &World, steps: &mut Steps<World>, name: &'static str, change: impl FnOnce(&mut World)) {
    step(from, steps, name, |next| {
        next.faults += 1;
        change(next);
    });
    steps.last_mut().into_iter().for_each(|(_, next)| next.has_erased_last_copy = false);
}

impl Model for Erasure {
    type State = World;

    fn start(&self) -> World {
        let nodes = [Node { is_member: true, place: Some(0), ..Node::default() }; NODES];
        World {
            nodes,
            head: 0,
            child: None,
            has_split: false,
            pushes: 0,
            faults: 0,
            has_erased_last_copy: false,
        }
    }

    fn steps(&self, world: &World, steps: &mut Steps<World>) {
        let (live, members) = (world.live_members(), world.nodes.iter().filter(|it| it.is_member).count());
        if live >= 2 && world.pushes < PUSHES {
            step(world, steps, "push", |it| {
                let (old, new) = (it.head, it.head | 1 << it.pushes);
                it.nodes
                    .iter_mut()
                    .filter(|it| it.is_member && it.place == Some(old))
                    .for_each(|it| it.place = Some(new));
                (it.head, it.pushes) = (new, it.pushes + 1);
            });
        }
        for (at, node) in world.nodes.iter().enumerate() {
            let is_live = node.is_member && node.place == Some(world.head);
            if !is_live && live >= members.min(2) {
                step(world, steps, "a copy", |it| self.take_place(&mut it.nodes[at], world.head));
            }
            if node.is_member && live - usize::from(is_live) >= 2 {
                step(world, steps, "a member is removed", |it| it.nodes[at].is_member = false);
            }
            let shown = node.place.and_then(|files| self.shown(node, files));
            if !node.is_member && shown.is_some_and(|it| self.is_proven(world, it)) {
                step(world, steps, "a former member erases", |it| {
                    (it.nodes[at].place, it.nodes[at].harm) = (None, Harm::None)
                });
            }
            for files in node.asides().filter(|it| self.is_proven(world, *it)) {
                step(world, steps, "what was set aside is erased", |it| it.nodes[at].aside &= !(1 << files));
            }
        }
        if live >= 2 && !world.has_split {
            let child = Child { pushes: world.head, is_open: false, is_abandoned: false, is_outdated: false };
            step(world, steps, "a child is filled", |it| (it.child, it.has_split) = (Some(child), true));
        }
        let Some(child) = world.child else { return };
        if !child.is_abandoned && !child.is_open && live >= 2 {
            step(world, steps, "the split is given up", |it| {
                it.child = Some(Child { is_abandoned: true, ..child })
            });
            if world.pushes < PUSHES {
                let child = Child { pushes: child.pushes | 1 << world.pushes, is_open: true, ..child };
                step(world, steps, "the child opens, and takes a push", |it| {
                    (it.child, it.pushes) = (Some(child), it.pushes + 1)
                });
            }
        }
        let is_kept = (self.keeps_open_child && child.is_open)
            || (self.keeps_outdated_child && child.is_outdated && !child.is_open);
        if child.is_abandoned && !is_kept && self.is_proven(world, 0) {
            step(world, steps, "the abandoned child erases", |it| it.child = None);
        }
    }

    fn faults(&self, world: &World, steps: &mut Steps<World>) {
        if world.faults == FAULTS {
            return;
        }
        for (at, node) in world.nodes.iter().enumerate() {
            fault(world, steps, "a disk is lost", |it| {
                it.nodes[at] = Node { is_member: node.is_member, ..Node::default() }
            });
            let is_left = !node.is_member && node.place.is_some() && node.harm == Harm::None;
            for (name, harm) in [("a log is lost", Harm::LostLog), ("a head is damaged", Harm::DamagedHead)] {
                if is_left {
                    fault(world, steps, name, |it| it.nodes[at].harm = harm);
                }
            }
            for source in node.asides().chain(node.place).chain([0]) {
                // The command may be a mistake, so it is held to the rule too.
                step(world, steps, "recover", |it| {
                    it.nodes.iter_mut().for_each(|it| it.is_member = false);
                    self.take_place(&mut it.nodes[at], source);
                    (it.head, it.faults) = (source, it.faults + 1);
                    it.child.iter_mut().for_each(|it| (it.is_outdated, it.is_abandoned) = (true, true));
                });
            }
        }
        // A rollback that nobody notices can take the rows of a child that is being filled. It has acknowledged none of them.
        if world.head != 0 && world.child.is_none_or(|it| it.is_open) {
            fault(world, steps, "the members go back", |it| {
                it.head &= !(1 << it.head.ilog2());
                let head = it.head;
                it.nodes.iter_mut().filter(|it| it.is_member).for_each(|it| it.place = Some(head));
            });
        }
    }

    fn check(&self, world: &World) -> Result<(), &'static str> {
        if world.has_erased_last_copy { Err(LOST) } else { Ok(()) }
    }

    fn is_settled(&self, world: &World) -> bool {
        let is_tidy = world.nodes.iter().all(|it| it.aside == 0 && (it.is_member || it.place.is_none()));
        world.faults > 0 || (is_tidy && world.child.is_none_or(|it| it.is_open))
    }

    fn has_succeeded(&self, _: &World) -> bool {
        true
    }

    fn has_try_left(&self, _: &World) -> bool {
        false
    }
}

const LOST: &str = "the last copy of a push is erased";

#[test]
fn no_last_copy_is_erased_and_an_ordinary_run_leaves_nothing_behind() {
    let states = explore(&Erasure::RULES).unwrap();
    assert!(states > 1000, "only {states} states");
    println!("{states} states");
}

#[test]
fn each_rule_is_needed() {
    for weaker in [
        Erasure { asks_members: false, ..Erasure::RULES },
        Erasure { sets_aside: false, ..Erasure::RULES },
        Erasure { keeps_open_child: false, ..Erasure::RULES },
        Erasure { keeps_outdated_child: false, ..Erasure::RULES },
        Erasure { saves_commit: false, ..Erasure::RULES },
        Erasure { reads_end: false, ..Erasure::RULES },
        Erasure { keeps_headless: false, ..Erasure::RULES },
    ] {
        let failure = explore(&weaker).unwrap_err();
        assert_eq!(failure.what, LOST);
        println!("{:?}", failure.trace);
    }
}
