//! What the servers do.
//!
//! 1. The catalog reserves a child. It owns nothing, and is filled with the high half's rows through its own log.
//! 2. The parent logs a *seal*. It then declines all that would change it, and goes on answering pulls.
//! 3. The child gets the last changes, the sessions and the writers from a replica that has applied the seal. It logs
//!    that it is *ready* for that very seal.
//! 4. The parent logs that it *cedes* the half, which decides the split. Until then it may lift the seal at any time.
//! 5. Once a majority of the parent know of that entry, the child logs that it is *open*.
//! 6. The catalog records that, and only then does the parent purge the half.
//!
//! A child may be cancelled while it is filling. Once it is ready, that takes the parent's word that its seal was lifted.

use super::shard::{Phase, Shard, Writer};
use super::{CHILDREN, Flaw, HIGH, LOW, PARENT, Split, World};
use crate::search::Steps;

/// The catalog's state.
#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) enum Plan {
    None,
    Reserved(usize),
    Done(usize),
}

/// What one group has told another. It can arrive after its sender has lost the entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum News {
    Ready { child: u8, seal: u8 },
    Ceded(usize),
    Open(usize),
}

impl Split {
    pub(super) fn handover_steps(&self, world: &World, steps: &mut Steps<World>) {
        if !world.catalog.is_down {
            self.catalog_steps(world, steps);
        }
        for (shard, group) in world.shards.iter().enumerate().filter(|(_, it)| !it.is_down) {
            if group.known + 1 < group.log.len() {
                steps.push(world.after("a majority learn of a commit", |it| it.announce(shard)));
            }
            match shard {
                PARENT => self.parent_steps(world, steps),
                child => self.child_steps(world, child, steps),
            }
        }
    }

    fn catalog_steps(&self, world: &World, steps: &mut Steps<World>) {
        let unborn = CHILDREN.into_iter().take(self.attempts).find(|&it| world.phase(it) == Phase::Unborn);
        match (world.catalog.last(), unborn) {
            (Plan::None, Some(child)) => steps.push(world.after("reserve", |it| {
                it.catalog.append(Plan::Reserved(child));
                it.shards[child].log[0].phase = Phase::Filling;
            })),
            (Plan::Reserved(child), _) if world.news.contains(&News::Open(child)) => {
                steps.push(world.after("record the split", |it| it.catalog.append(Plan::Done(child))));
            }
            (Plan::Reserved(child), _) if world.phase(child) == Phase::Cancelled => {
                steps.push(world.after("forget the child", |it| it.catalog.append(Plan::None)));
            }
            _ => {}
        }
    }

    fn parent_steps(&self, world: &World, steps: &mut Steps<World>) {
        match world.phase(PARENT) {
            // Its map may be old, so it may seal for a child that is long cancelled.
            Phase::Whole if world.seals < self.seals => {
                for child in CHILDREN.into_iter().filter(|&it| world.phase(it) != Phase::Unborn) {
                    steps.push(world.after("seal", |it| {
                        it.enter(PARENT, Phase::Sealed { child: child as u8, seal: world.seals });
                        it.seals += 1;
                    }));
                }
            }
            Phase::Sealed { child, seal } => {
                steps.push(world.after("lift the seal", |it| it.enter(PARENT, Phase::Whole)));
                let first = if self.has(Flaw::ReadyFitsAnySeal) { 0 } else { seal };
                if (first..=seal).any(|seal| world.news.contains(&News::Ready { child, seal })) {
                    steps.push(world.after("cede", |it| it.enter(PARENT, Phase::Ceded { child })));
                }
            }
            Phase::Ceded { child }
                if world.catalog.last() == Plan::Done(child.into())
                    || self.has(Flaw::PurgeBeforeChildServes) =>
            {
                let mut purged = Shard { phase: Phase::Purged { child }, ..world.shards[PARENT].last() };
                purged.rows[HIGH] = 0;
                steps.push(world.after("purge", |it| it.shards[PARENT].append(purged)));
            }
            _ => {}
        }
    }

    fn child_steps(&self, world: &World, child: usize, steps: &mut Steps<World>) {
        let parent = &world.shards[PARENT];
        let cancel = || world.after("cancel the child", |it| it.enter(child, Phase::Cancelled));
        match world.phase(child) {
            Phase::Filling => {
                steps.push(cancel());
                // The last round may arrive long after its seal was lifted.
                for (index, sealed) in parent.log.iter().enumerate() {
                    if let Phase::Sealed { child: meant, seal } = sealed.phase
                        && usize::from(meant) == child
                    {
                        let lag = if self.has(Flaw::LastRoundPrecedesSeal) { 2 } else { 0 };
                        let ready =
                            self.inherit(parent.log[index.saturating_sub(lag)], Phase::Ready { seal });
                        steps.push(world.after("get ready", |it| it.shards[child].append(ready)));
                    }
                }
            }
            Phase::Ready { seal } => {
                let is_heir = world.phase(PARENT).heir() == Some(child);
                if world.news.contains(&News::Ceded(child))
                    || (is_heir && self.has(Flaw::ChildOpensOnMereCommit))
                    || self.has(Flaw::ChildOpensWhenReady)
                {
                    steps.push(world.after("open", |it| it.enter(child, Phase::Open)));
                }
                let is_lifted = !is_heir && world.phase(PARENT) != Phase::Sealed { child: child as u8, seal };
                if (is_lifted && !parent.is_down) || self.has(Flaw::ReadyChildGivesUp) {
                    steps.push(cancel());
                }
            }
            _ => {}
        }
    }

    pub(super) fn inherit(&self, parent: Shard, phase: Phase) -> Shard {
        let mut child = Shard { phase, ..parent };
        child.rows[LOW] = 0;
        if self.has(Flaw::HalvesGetNewSessions) {
            child.sessions = Shard::parent().sessions;
        }
        if self.has(Flaw::WritersStayBehind) {
            child.writer = Writer::default();
        }
        child
    }
}

impl World {
    /// A majority of the group learn that all its log is committed.
    pub(super) fn announce(&mut self, shard: usize) {
        self.shards[shard].make_known();
        self.news.extend(match self.phase(shard) {
            Phase::Ready { seal } => Some(News::Ready { child: shard as u8, seal }),
            Phase::Open => Some(News::Open(shard)),
            phase => phase.heir().map(News::Ceded),
        });
    }
}
