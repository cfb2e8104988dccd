//! What the servers do.
//!
//! 1. The catalog reserves a child. It owns nothing, and is filled with the high half's rows through its own log.
//! 2. The parent's leader *seals* its log: it adds no entry, and goes on answering pulls. Any later entry lifts the seal.
//!    Here the seal and its lifting are entries of their own, which change nothing else.
//! 3. The child gets the last changes, the sessions and the writers as of the seal. It logs that it is *ready* for that
//!    very seal, and says so once all its voters have that. It goes back to filling only when the seal is surely lifted.
//! 4. The parent logs that it *cedes* the half, which decides the split. Until then it may *renounce* the child instead.
//! 5. Once a majority of the parent know that it has ceded, the child logs that it is *open*.
//! 6. The catalog records either outcome. Only then does the parent purge the half, or is the child deleted.

use super::shard::{Group, Phase, Shard, Writer};
use super::{CHILDREN, Flaw, HIGH, LOW, PARENT, Split, World};
use crate::search::Steps;

/// The catalog's state.
#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) enum Plan {
    None,
    Reserved(usize),
    Done(usize),
}

impl Plan {
    pub(super) fn child(self) -> Option<usize> {
        if let Self::Reserved(child) | Self::Done(child) = self { Some(child) } else { None }
    }
}

/// What one group has told another. It can arrive after its sender has lost the entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum News {
    Ready { child: u8, seal: u8 },
    Lifted { seal: u8 },
    Renounced(usize),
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
        for child in CHILDREN.into_iter().filter(|&it| world.catalog.last().child() != Some(it)) {
            if !matches!(world.phase(child), Phase::Unborn | Phase::Deleted) {
                let deleted = Group::new(Shard { phase: Phase::Deleted, ..Shard::default() });
                steps.push(world.after("delete the child", |it| it.shards[child] = deleted));
            }
        }
        match (world.catalog.last(), unborn) {
            (Plan::None, Some(child)) => steps.push(world.after("reserve", |it| {
                it.catalog.append(Plan::Reserved(child));
                it.shards[child].log[0].phase = Phase::Filling;
            })),
            (Plan::Reserved(child), _) if world.news.contains(&News::Open(child)) => {
                steps.push(world.after("record the split", |it| it.catalog.append(Plan::Done(child))));
            }
            (Plan::Reserved(child), _)
                if world.news.contains(&News::Renounced(child)) || self.has(Flaw::CatalogAbandonsAlone) =>
            {
                steps.push(world.after("abandon the child", |it| it.catalog.append(Plan::None)));
            }
            _ => {}
        }
    }

    fn parent_steps(&self, world: &World, steps: &mut Steps<World>) {
        let parent = world.shards[PARENT].last();
        let children =
            CHILDREN.into_iter().filter(|&it| it > parent.renounced && world.phase(it) != Phase::Unborn);
        for child in children.clone().filter(|_| parent.phase == Phase::Whole) {
            let renounced = Shard { renounced: child, ..parent };
            steps.push(world.after("renounce", |it| it.shards[PARENT].append(renounced)));
        }
        match parent.phase {
            Phase::Whole if world.seals > 0 && self.has(Flaw::LiftedSealBarsTheNext) => {}
            // Its map may be old, so it may seal for a child that is long deleted.
            Phase::Whole if world.seals < self.seals => {
                for child in children {
                    steps.push(world.after("seal", |it| {
                        it.enter(PARENT, Phase::Sealed { child: child as u8, seal: world.seals });
                        it.seals += 1;
                    }));
                }
            }
            Phase::Sealed { child, seal } => {
                steps.push(world.after("lift the seal", |it| {
                    it.enter(PARENT, Phase::Whole);
                    it.news.insert(News::Lifted { seal });
                }));
                let first = if self.has(Flaw::ReadyFitsAnySeal) { 0 } else { seal };
                if (first..=seal).any(|seal| world.news.contains(&News::Ready { child, seal })) {
                    steps.push(world.after("cede", |it| it.enter(PARENT, Phase::Ceded { child })));
                }
            }
            Phase::Ceded { child } if world.catalog.last() == Plan::Done(child.into()) => {
                let mut purged = Shard { phase: Phase::Purged { child }, ..parent };
                purged.rows[HIGH] = 0;
                steps.push(world.after("purge", |it| it.shards[PARENT].append(purged)));
            }
            _ => {}
        }
    }

    fn child_steps(&self, world: &World, child: usize, steps: &mut Steps<World>) {
        let parent = &world.shards[PARENT];
        match world.phase(child) {
            Phase::Filling => {
                // The last round may arrive long after its seal was lifted.
                for (index, sealed) in parent.log.iter().enumerate() {
                    if let Phase::Sealed { child: meant, seal } = sealed.phase
                        && usize::from(meant) == child
                        && world.shards[child]
                            .log
                            .iter()
                            .all(|it| !matches!(it.phase, Phase::Ready { seal: had } if had >= seal))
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
                    steps.push(world.after("open", |it| {
                        it.enter(child, Phase::Open);
                        it.news.insert(News::Open(child));
                    }));
                }
                if world.news.contains(&News::Lifted { seal }) || self.has(Flaw::ReadyChildFillsAgain) {
                    steps.push(world.after("fill again", |it| it.enter(child, Phase::Filling)));
                }
            }
            _ => {}
        }
    }

    fn inherit(&self, parent: Shard, phase: Phase) -> Shard {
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
            Phase::Whole => Some(News::Renounced(self.shards[shard].last().renounced))
                .filter(|it| *it != News::Renounced(PARENT)),
            phase => phase.heir().map(News::Ceded),
        });
    }
}
