//! Lost majorities, and what `recover` does about a split.
//!
//! 1. The split has happened if any survivor has ceded, is open or has recorded it.
//! 2. The catalog is restarted first, from the newest map of any node. It keeps a child that is reserved or has got the half.
//! 3. While the parent runs, its log decides as always. A lost child is restarted once a majority of the parent know that it has ceded.
//! 4. Before a lost parent is restarted with the whole range, the split is ruled out: a running child logs that it is
//!    *cancelled*, and then the catalog abandons it. Either may find that the split has happened after all. So no message from
//!    a dead node can decide anything later.
//! 5. A restarted parent renounces every child so far.
//!
//! It may be interrupted after any step. As always, the nodes that it cannot reach must be gone for good.

use super::handover::{News, Plan};
use super::shard::{Group, Phase, Shard};
use super::{CHILDREN, Flaw, HIGH, LOW, PARENT, Split, World};
use crate::search::Steps;

#[derive(Clone, Copy, Default, Hash)]
pub(super) struct Recovery {
    stage: usize,
    /// The child of a lost parent, if nothing showed that the split had happened.
    undone: Option<usize>,
    heir: Option<usize>,
}

type Stage = fn(&Split, &mut World, &mut Recovery);

const STAGES: [(&str, Stage); 4] = [
    ("recover: restart the catalog", restart_catalog),
    ("recover: cancel the child", cancel_child),
    ("recover: abandon the child", abandon_child),
    ("recover: review", |split, world, run| run.heir = split.heir(world)),
];

impl Split {
    pub(super) fn recover_steps(&self, world: &World, steps: &mut Steps<World>) {
        if world.recovery.is_some() {
            steps.push(world.after("recover ends", |it| it.recovery = None));
        }
        if !world.needs_recover() {
            return;
        }
        let mut run = world.recovery.unwrap_or_default();
        if let Some((name, stage)) = STAGES.get(run.stage) {
            return steps.push(world.after(name, |it| {
                stage(self, it, &mut run);
                it.recovery = Some(Recovery { stage: run.stage + 1, ..run });
            }));
        }
        let parent = &world.shards[PARENT];
        if parent.is_down {
            steps.push(world.after("recover: restart the parent", |it| self.restart_parent(it, run.heir)));
        }
        let is_known = parent.said().is_none_or(|it| it.phase.heir().is_some())
            || self.has(Flaw::RecoverTrustsMereCommit);
        if let Some(child) = run.heir.filter(|&it| world.shards[it].is_down && is_known) {
            let open = Shard { phase: Phase::Open, ..world.shards[child].last() };
            steps.push(world.after("recover: restart the child", |it| restart(it, child, open)));
        }
    }

    fn heir(&self, world: &World) -> Option<usize> {
        let recorded = CHILDREN.into_iter().find(|&it| world.catalog.last() == Plan::Done(it));
        let open = CHILDREN.into_iter().find(|&it| world.phase(it) == Phase::Open);
        recorded.or(world.phase(PARENT).heir()).or(open.filter(|_| !self.has(Flaw::RecoverAsksNoChild)))
    }

    fn restart_parent(&self, world: &mut World, heir: Option<usize>) {
        let mut state = world.shards[PARENT].last();
        if state.phase.heir().is_none() {
            state.phase = heir.map_or(Phase::Whole, |child| Phase::Ceded { child: child as u8 });
        }
        let children = CHILDREN.iter().filter(|&&it| world.phase(it) != Phase::Unborn).count();
        state.abandoned = world.catalog.last().child().map_or(children, |kept| kept - 1);
        if !self.has(Flaw::RecoveredParentKeepsChild) {
            state.renounced = children;
        }
        restart(world, PARENT, state);
    }
}

fn restart_catalog(split: &Split, world: &mut World, run: &mut Recovery) {
    let heir = split.heir(world);
    if world.catalog.is_down {
        // The nodes of a group that runs have the map by which they work on the split.
        let newest = CHILDREN.into_iter().rfind(|&it| world.phase(it) != Phase::Unborn);
        let on_a_node = newest.filter(|&it| !(world.shards[it].is_down && world.shards[PARENT].is_down));
        let is_given_up =
            |child| world.phase(child) == Phase::Deleted || child <= world.shards[PARENT].last().abandoned;
        let shown = heir.filter(|_| !split.has(Flaw::RecoverKeepsOldMap));
        let kept = shown.or(on_a_node).or(world.catalog.last().child()).filter(|&it| !is_given_up(it));
        world.catalog = Group::new(match world.catalog.last() {
            done @ Plan::Done(_) => done,
            _ => kept.map_or(Plan::None, Plan::Reserved),
        });
    }
    run.undone = world.catalog.last().child().filter(|_| heir.is_none() && world.shards[PARENT].is_down);
}

fn cancel_child(split: &Split, world: &mut World, run: &mut Recovery) {
    run.undone = run.undone.filter(|_| split.heir(world).is_none());
    if let Some(child) =
        run.undone.filter(|&it| !world.shards[it].is_down && !split.has(Flaw::RecoverSkipsChild))
        && matches!(world.phase(child), Phase::Filling | Phase::Ready { .. })
    {
        world.enter(child, Phase::Cancelled);
    }
}

fn abandon_child(split: &Split, world: &mut World, run: &mut Recovery) {
    if run.undone.take().map(Plan::Reserved) == Some(world.catalog.last())
        && !split.has(Flaw::RecoverSkipsCatalog)
    {
        world.catalog.append(Plan::None);
        world.may_be_in_doubt = [true; 2];
    }
}

/// Gives a group that is down a new history. That ends its sessions, and workers' positions in it count no more.
fn restart(world: &mut World, shard: usize, state: Shard) {
    world.shards[shard] = Group::new(Shard { sessions: [None; 2], ..state });
    world.announce(shard);
    world.may_be_in_doubt[LOW] |= shard == PARENT;
    world.may_be_in_doubt[HIGH] |= matches!(state.phase, Phase::Whole | Phase::Open);
    for worker in &mut world.workers {
        for epoch in worker.epochs().into_iter().filter(|it| it.shard() == shard) {
            epoch.halves().iter().for_each(|&half| worker.lanes[half].acknowledged = 0);
        }
    }
}

/// Every way in which any of the groups can lose their majorities at once.
pub(super) fn disasters(split: &Split, world: &World, steps: &mut Steps<World>) {
    let mut worlds: Vec<_> =
        fates(&world.catalog).map(|catalog| World { catalog, ..world.clone() }).collect();
    for shard in
        (0..world.shards.len()).filter(|&it| !matches!(world.phase(it), Phase::Unborn | Phase::Deleted))
    {
        let strike = |world: &World, fate| world.after("", |it| it.shards[shard] = fate).1;
        worlds =
            worlds.iter().flat_map(|it| fates(&it.shards[shard]).map(move |fate| strike(it, fate))).collect();
    }
    // All voters had what the child said it was ready with. If it loses even that, it has no rows and stays closed.
    let keeps_its_word = |next: &World| {
        world.news.iter().all(|news| match *news {
            News::Ready { child, seal } if !split.has(Flaw::AMajorityIsReady) => next.shards
                [usize::from(child)]
            .log
            .iter()
            .any(|it| [Phase::Ready { seal }, Phase::Open, Phase::Deleted].contains(&it.phase)),
            _ => true,
        })
    };
    // In the first, all were spared.
    for mut next in worlds.into_iter().skip(1).filter(keeps_its_word) {
        let lost = |shard: usize, half: usize| {
            world.shards[shard].log.iter().fold(0, |ever, it| ever | it.holds(half))
                & !next.shards[shard].last().holds(half)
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
