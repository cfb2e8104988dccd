//! Lost majorities, and what `recover` does about a split.
//!
//! 1. It follows the split's four entries in their order: ready, ceded, open, recorded. In each group that still runs, it
//!    either finds the entry or logs what rules it out. So no message from a dead node can decide anything later.
//!    It waits until a majority know of that entry, and leaves alone a child that is reserved after it began.
//! 2. The split has happened if any survivor has one of the last three.
//! 3. It restarts the children, the parent and the catalog, in that order, and each order says who owns the high half.
//! 4. A child that owns the half and has lost its rows gets them from the parent, unless that has purged them.
//!
//! It may be interrupted after any step. As always, the nodes that it cannot reach must be gone for good. It must know
//! every child that could still run, from the replicas and maps of the nodes that it reaches.

use super::handover::Plan;
use super::shard::{Group, Phase, Shard};
use super::{CHILDREN, Flaw, HIGH, LOW, PARENT, Split, World};
use crate::search::Steps;

#[derive(Clone, Copy, Default, Hash)]
pub(super) struct Recovery {
    stage: usize,
    /// The children that existed when it began.
    children: usize,
    heir: Option<usize>,
}

type Stage = fn(&Split, &mut World, &mut Recovery);

const STAGES: [(&str, Stage); 7] = [
    ("recover: cancel filling children", cancel_filling),
    ("recover: settle the parent", settle_parent),
    ("recover: settle the children", settle_children),
    ("recover: settle the catalog", settle_catalog),
    ("recover: restart the children", restart_children),
    ("recover: restart the parent", restart_parent),
    ("recover: restart the catalog", restart_catalog),
];

impl Split {
    pub(super) fn recover_steps(&self, world: &World, steps: &mut Steps<World>) {
        if !world.needs_recover() {
            return;
        }
        let mut run = world.recovery.unwrap_or_default();
        let (name, stage) = STAGES[run.stage];
        steps.push(world.after(name, |it| {
            stage(self, it, &mut run);
            it.recovery = it.needs_recover().then_some(Recovery { stage: run.stage + 1, ..run });
        }));
        steps.push(world.after("recover is interrupted", |it| it.recovery = None));
    }
}

fn cancel_filling(split: &Split, world: &mut World, run: &mut Recovery) {
    run.children = CHILDREN.iter().filter(|&&it| world.phase(it) != Phase::Unborn).count();
    for child in CHILDREN.into_iter().filter(|_| !split.has(Flaw::RecoverSkipsFillingChild)) {
        if !world.shards[child].is_down && world.phase(child) == Phase::Filling {
            world.enter(child, Phase::Cancelled);
        }
    }
}

fn settle_parent(split: &Split, world: &mut World, run: &mut Recovery) {
    run.heir = world.phase(PARENT).heir();
    let is_sealed = matches!(world.phase(PARENT), Phase::Sealed { .. });
    if is_sealed && !world.shards[PARENT].is_down && !split.has(Flaw::RecoverSkipsSeal) {
        world.enter(PARENT, Phase::Whole);
    }
    if !world.shards[PARENT].is_down && !split.has(Flaw::RecoverTrustsMereCommit) {
        world.announce(PARENT);
    }
}

fn settle_children(split: &Split, world: &mut World, run: &mut Recovery) {
    for child in CHILDREN.into_iter().take(run.children) {
        match world.phase(child) {
            Phase::Open if !split.has(Flaw::RecoverAsksNoChild) => run.heir = Some(child),
            Phase::Ready { .. } if split.has(Flaw::RecoverSkipsReadyChild) => {}
            Phase::Filling | Phase::Ready { .. }
                if run.heir != Some(child) && !world.shards[child].is_down =>
            {
                world.enter(child, Phase::Cancelled);
            }
            _ => {}
        }
    }
}

fn settle_catalog(split: &Split, world: &mut World, run: &mut Recovery) {
    if let Plan::Done(child) = world.catalog.last() {
        run.heir = Some(child);
    } else if run.heir.is_none()
        && matches!(world.catalog.last(), Plan::Reserved(child) if child <= run.children)
        && !world.catalog.is_down
        && !split.has(Flaw::RecoverSkipsCatalog)
    {
        world.catalog.append(Plan::None);
    }
}

fn restart_parent(_: &Split, world: &mut World, run: &mut Recovery) {
    let survivor = world.shards[PARENT].last();
    let phase = match (survivor.phase, run.heir) {
        (purged @ Phase::Purged { .. }, _) => purged,
        (_, Some(child)) => Phase::Ceded { child: child as u8 },
        (_, None) => Phase::Whole,
    };
    restart(world, PARENT, Shard { phase, ..survivor });
}

fn restart_children(split: &Split, world: &mut World, run: &mut Recovery) {
    for child in CHILDREN {
        let survivor = world.shards[child].last();
        let state = if run.heir != Some(child) {
            Shard { phase: Phase::Cancelled, ..survivor }
        } else if survivor.phase == Phase::Filling && !split.has(Flaw::RecoverDoesNotRefill) {
            split.inherit(world.shards[PARENT].last(), Phase::Open)
        } else {
            Shard { phase: Phase::Open, ..survivor }
        };
        restart(world, child, state);
    }
}

fn restart_catalog(_: &Split, world: &mut World, run: &mut Recovery) {
    world.catalog = Group::new(run.heir.map_or(Plan::None, Plan::Reserved));
}

/// Gives a group that is down a new history. That ends its sessions, and workers' positions in it count no more.
fn restart(world: &mut World, shard: usize, state: Shard) {
    if !world.shards[shard].is_down {
        return;
    }
    world.shards[shard] = Group::new(Shard { sessions: [None; 2], ..state });
    world.announce(shard);
    for worker in &mut world.workers {
        for epoch in worker.epochs().into_iter().filter(|it| it.shard() == shard) {
            epoch.halves().iter().for_each(|&half| worker.lanes[half].acknowledged = 0);
        }
    }
}

/// Every way in which any of the groups can lose their majorities at once.
pub(super) fn disasters(world: &World, steps: &mut Steps<World>) {
    let mut worlds: Vec<_> =
        fates(&world.catalog).map(|catalog| World { catalog, ..world.clone() }).collect();
    for shard in (0..world.shards.len()).filter(|&it| world.phase(it) != Phase::Unborn) {
        let strike = |world: &World, fate| world.after("", |it| it.shards[shard] = fate).1;
        worlds =
            worlds.iter().flat_map(|it| fates(&it.shards[shard]).map(move |fate| strike(it, fate))).collect();
    }
    // In the first, all were spared.
    for mut next in worlds.into_iter().skip(1) {
        let lost = |shard: usize, half: usize| {
            world.shards[shard].log.iter().fold(0, |ever, it| ever | it.rows[half])
                & !next.shards[shard].last().rows[half]
        };
        // The high half may lose what its owner has lost, or what the parent has if no trace of the split is left.
        let is_undone = next.phase(PARENT).heir().is_none()
            && CHILDREN.iter().all(|&it| next.phase(it) != Phase::Open)
            && !matches!(next.catalog.last(), Plan::Done(_));
        let (low, high, lost_by_parent) =
            (lost(PARENT, LOW), lost(world.owner(HIGH), HIGH), lost(PARENT, HIGH));
        next.lost_by_parent |= lost_by_parent;
        let high = if is_undone { high | next.lost_by_parent } else { high };
        next.excused = [world.excused[LOW] | low, world.excused[HIGH] | high];
        (next.recovery, next.disasters) = (None, world.disasters + 1);
        steps.push(("majorities are lost", next));
    }
}

/// The group as it is, and down with each part of its log.
fn fates<S: Clone>(group: &Group<S>) -> impl Iterator<Item = Group<S>> {
    let down = |kept| Group { log: group.log[..kept].to_vec(), known: 0, leased: 0, is_down: true };
    std::iter::once(group.clone()).chain((1..=group.log.len()).map(down))
}
