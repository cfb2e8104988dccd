//! The split of a shard, with workers, writers, read leases and `recover`. Journals 1841 and 2060 have the reasons.
//!
//! The *parent* hands the high half of its range to a *child*, which is an ordinary group on any nodes. It is a
//! two-phase commit that the parent's log decides: `handover.rs` has its rules, and `workers.rs` and `recover.rs` theirs.
//!
//! No rule within a group changes, so a group is modelled as its committed log. Crashes, elections and a minority of bad
//! disks only delay a step, and any step may be delayed for ever. Any message may arrive late, twice or never.
//! Left out: the rounds of copying before the last, changes to tables, cuts, and a second split after a finished one.

mod handover;
mod promises;
mod recover;
mod shard;
mod tests;
mod workers;

use std::collections::BTreeSet;

use crate::search::{Model, Steps};
use handover::{News, Plan};
use recover::Recovery;
use shard::{Group, Phase, Request, Shard};
use workers::Worker;

const LOW: usize = 0;
const HIGH: usize = 1;
const PARENT: usize = 0;
/// Each attempt has a child of its own.
const CHILDREN: [usize; 2] = [1, 2];
/// Beside the bits of the pushes: the second worker has taken the writer's name.
const NAME: u8 = 1 << 7;

/// What a worker sends. The numbers tell the pushes apart, and are below seven.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Call {
    Push(u8),
    /// Has no ID in the high half.
    LowPush(u8),
    /// The writer's one numbered batch.
    Batch(u8),
    TakeName,
}

/// A rule that is left out, to show that it is needed and that the model can see so.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flaw {
    PullsIgnoreEpochs,
    PushesIgnoreEpochs,
    StalePushesAreRefused,
    SealTakesPushes,
    LastRoundPrecedesSeal,
    HalvesGetNewSessions,
    WritersStayBehind,
    EmptyHalvesAreNotSent,
    ChildOpensWhenReady,
    ChildOpensOnMereCommit,
    ReadyFitsAnySeal,
    ReadyChildFillsAgain,
    GraceOutlastsLease,
    GraceOutlastsPurge,
    CatalogAbandonsAlone,
    AMajorityIsReady,
    RecoverAsksNoChild,
    RecoverKeepsOldMap,
    RecoverSkipsChild,
    RecoverSkipsCatalog,
    RecoveredParentKeepsChild,
    RecoverTrustsMereCommit,
    LiftedSealBarsTheNext,
}

#[derive(Clone, Copy)]
pub(crate) struct Split {
    /// Of each worker, in order. The first holds the writer's name at the start.
    pub calls: [&'static [Call]; 2],
    /// One or two.
    pub attempts: usize,
    pub seals: u8,
    /// How often any of the groups lose their majorities, and with them any number of their last entries.
    pub disasters: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Hash)]
pub(crate) struct World {
    shards: [Group<Shard>; 3],
    catalog: Group<Plan>,
    workers: [Worker; 2],
    /// Nothing leaves these two.
    requests: BTreeSet<Request>,
    news: BTreeSet<News>,
    recovery: Option<Recovery>,
    seals: u8,
    disasters: u8,
    /// For each half, as bits: the pushes that were acknowledged over 200 ms ago...
    due: [u8; 2],
    /// ...and those that were lost with the majority of the group that owned them.
    excused: [u8; 2],
    lost_by_parent: u8,
    has_passed_fence: bool,
    /// For each half, whether `recover` has restarted its owner.
    may_be_in_doubt: [bool; 2],
}

impl World {
    fn after(&self, step: &'static str, change: impl FnOnce(&mut Self)) -> (&'static str, Self) {
        let mut next = self.clone();
        change(&mut next);
        (step, next)
    }

    fn phase(&self, shard: usize) -> Phase {
        self.shards[shard].last().phase
    }

    fn enter(&mut self, shard: usize, phase: Phase) {
        self.shards[shard].append(Shard { phase, ..self.shards[shard].last() });
    }

    fn needs_recover(&self) -> bool {
        self.catalog.is_down || self.shards.iter().any(|it| it.is_down)
    }
}

impl Split {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Split {
    type State = World;

    fn start(&self) -> World {
        World {
            shards: [Shard::parent(), Shard::default(), Shard::default()].map(Group::new),
            catalog: Group::new(Plan::None),
            workers: [Worker::new(), Worker::new()],
            requests: BTreeSet::new(),
            news: BTreeSet::new(),
            recovery: None,
            seals: 0,
            disasters: 0,
            due: [0; 2],
            excused: [0; 2],
            lost_by_parent: 0,
            has_passed_fence: false,
            may_be_in_doubt: [false; 2],
        }
    }

    fn steps(&self, world: &World, steps: &mut Steps<World>) {
        self.handover_steps(world, steps);
        self.worker_steps(world, steps);
        self.recover_steps(world, steps);
        steps.push(world.after("200 ms pass", |it| {
            it.due = [LOW, HIGH].map(|half| self.saved(world, 0, half) | self.saved(world, 1, half));
            it.shards.iter_mut().for_each(|group| group.leased = group.known);
        }));
    }

    fn faults(&self, world: &World, steps: &mut Steps<World>) {
        if world.disasters < self.disasters {
            recover::disasters(self, world, steps);
        }
    }

    fn check(&self, world: &World) -> Result<(), &'static str> {
        self.check_promises(world)
    }

    fn is_settled(&self, world: &World) -> bool {
        self.is_at_rest(world)
    }

    fn has_succeeded(&self, world: &World) -> bool {
        matches!(world.catalog.last(), Plan::Done(_))
    }

    fn has_try_left(&self, world: &World) -> bool {
        world.seals < self.seals && world.phase(CHILDREN[self.attempts - 1]) == Phase::Unborn
    }
}
