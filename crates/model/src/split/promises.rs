//! What must hold in every state, and what a settled state is.

use super::handover::Plan;
use super::shard::{Epoch, Phase};
use super::workers::Part;
use super::{CHILDREN, Call, HIGH, LOW, NAME, PARENT, Split, World};

pub(crate) const TWO_OWNERS: &str = "the high half has two owners";
pub(crate) const LOST: &str = "an acknowledged push is lost";
pub(crate) const TWICE: &str = "a push was applied twice";
pub(crate) const STALE: &str = "a pull may lack a push that it must have";
pub(crate) const REFUSED: &str = "a push was refused without cause, or applied though refused";
pub(crate) const FENCE: &str = "a fenced writer's push was applied";
pub(crate) const POSITION: &str = "a writer's position is not true of the rows";
pub(crate) const DOUBT: &str = "a push is in doubt, though its shard was not recovered";

fn require(holds: bool, otherwise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(otherwise)
}

impl World {
    /// The shard that answers for the half's rows, whether or not it serves just now.
    pub(super) fn owner(&self, half: usize) -> usize {
        let is_heir = |&child: &usize| {
            self.phase(PARENT).heir() == Some(child)
                || self.phase(child) == Phase::Open
                || self.catalog.last() == Plan::Done(child)
        };
        CHILDREN.into_iter().find(is_heir).filter(|_| half == HIGH).unwrap_or(PARENT)
    }
}

impl Split {
    pub(super) fn check_promises(&self, world: &World) -> Result<(), &'static str> {
        let running = world.shards.iter().filter(|it| !it.is_down);
        let owners =
            running.filter(|it| matches!(it.last().phase, Phase::Whole | Phase::Sealed { .. } | Phase::Open));
        require(owners.count() <= 1, TWO_OWNERS)?;
        require(!world.shards.iter().any(|it| it.last().has_repeat), TWICE)?;
        require(!world.has_passed_fence, FENCE)?;
        for half in [LOW, HIGH] {
            let owner = world.shards[world.owner(half)].last();
            let rows = owner.holds(half);
            let saved = self.saved(world, 0, half) | self.saved(world, 1, half);
            require(world.needs_recover() || saved & !world.excused[half] & !rows == 0, LOST)?;
            let name = u8::from(self.is_name_taken(world)) * NAME;
            require(world.needs_recover() || name & !world.excused[half] & !rows == 0, FENCE)?;
            let batches = self.calls.iter().copied().flatten().filter(|it| matches!(it, Call::Batch(_)));
            let has_batch = batches.fold(0, |bits, call| bits | call.bits(half)) & rows != 0;
            require(world.needs_recover() || owner.writer.has_batch == has_batch, POSITION)?;
            let is_in_doubt = world.workers.iter().any(|it| it.lanes[half].parts.contains(&Part::InDoubt));
            require(!is_in_doubt || world.may_be_in_doubt[half] || world.shards[PARENT].is_down, DOUBT)?;
            let refused = self.pushes(world, 0, half, Part::Refused);
            let resent = self.calls[1].iter().fold(0, |bits, call| bits | call.bits(half));
            let has_cause = self.calls[1].contains(&Call::TakeName);
            require(refused == 0 || (has_cause && refused & !resent & rows == 0), REFUSED)?;
            // A reader that has slept through everything.
            self.check_pulls(world, Epoch::Whole, half, 0, 0)?;
        }
        for (nth, worker) in world.workers.iter().enumerate() {
            for epoch in worker.epochs() {
                for &half in epoch.halves() {
                    self.check_pulls(
                        world,
                        epoch,
                        half,
                        worker.lanes[half].acknowledged,
                        self.saved(world, nth, half),
                    )?;
                    self.check_pulls(world, epoch, half, 0, 0)?;
                }
            }
        }
        Ok(())
    }

    /// Checks what any replica with a lease could answer to a reader that was acknowledged `own` pushes, up to `index`.
    fn check_pulls(
        &self,
        world: &World,
        epoch: Epoch,
        half: usize,
        index: usize,
        own: u8,
    ) -> Result<(), &'static str> {
        let (group, needed) = (&world.shards[epoch.shard()], (own | world.due[half]) & !world.excused[half]);
        let replicas = group.log.iter().skip(group.leased.max(index));
        let mut answers = replicas.filter(|it| self.answers(it.phase, group.log[group.leased].phase, epoch));
        require(group.is_down || answers.all(|it| needed & !it.rows[half] == 0), STALE)
    }

    fn pushes(&self, world: &World, worker: usize, half: usize, outcome: Part) -> u8 {
        let parts = world.workers[worker].lanes[half].parts.iter().zip(self.calls[worker]);
        parts.filter(|(part, _)| **part == outcome).fold(0, |bits, (_, call)| bits | call.bits(half))
    }

    pub(super) fn saved(&self, world: &World, worker: usize, half: usize) -> u8 {
        self.pushes(world, worker, half, Part::Saved)
    }

    /// Whether the second worker's `connect` has returned.
    pub(super) fn is_name_taken(&self, world: &World) -> bool {
        let call = self.calls[1].iter().position(|it| *it == Call::TakeName);
        call.is_some_and(|call| {
            world.workers[1].lanes.iter().all(|it| it.parts.get(call) == Some(&Part::Saved))
        })
    }

    /// The split is finished or abandoned, everybody agrees which, and every call is answered.
    pub(super) fn is_at_rest(&self, world: &World) -> bool {
        let heir = world.phase(PARENT).heir();
        let is_child_done = |&child: &usize| match world.phase(child) {
            Phase::Open => heir == Some(child),
            Phase::Unborn | Phase::Deleted => heir != Some(child),
            _ => false,
        };
        let is_answered = |part: &Part| !matches!(part, Part::Sent(_));
        let mut workers = world.workers.iter().zip(self.calls).filter(|(_, calls)| !calls.is_empty());
        !world.needs_recover()
            && matches!(world.phase(PARENT), Phase::Whole | Phase::Purged { .. })
            && world.catalog.last() == heir.map_or(Plan::None, Plan::Done)
            && CHILDREN.iter().all(is_child_done)
            && workers.all(|(worker, calls)| {
                worker.heir == heir
                    && worker
                        .lanes
                        .iter()
                        .all(|it| it.parts.len() == calls.len() && it.parts.iter().all(is_answered))
            })
    }
}
