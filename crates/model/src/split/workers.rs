//! What the workers do.
//!
//! 1. Every request names its epoch, which must equal the shard's. Otherwise it is declined, and keeps its sequence number.
//! 2. A worker learns of a split from the catalog or from the parent. It halves each unanswered part, and sends both
//!    halves under the old session and sequence number, even an empty one. It knows no position in the child's log yet.
//! 3. If `recover` has undone the split, its unanswered halves are in doubt, and it opens a new session.

use super::handover::Plan;
use super::shard::{Epoch, Request, Tag};
use super::{Call, Flaw, HIGH, LOW, NAME, PARENT, Split, World};
use crate::search::Steps;

#[derive(Clone, Hash)]
pub(super) struct Worker {
    /// The child that it takes for the owner of the high half.
    pub heir: Option<usize>,
    /// One for each half. Without an heir they are alike.
    pub lanes: [Lane; 2],
    sessions: u8,
}

#[derive(Clone, Hash)]
pub(super) struct Lane {
    next: Option<Tag>,
    /// One for each call that it has made.
    pub parts: Vec<Part>,
    /// The entry of its last acknowledged push. It reads only from replicas that have applied it.
    pub acknowledged: usize,
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) enum Part {
    Sent(Tag),
    Saved,
    Refused,
    InDoubt,
}

impl Lane {
    pub(super) fn unanswered(&self) -> impl Iterator<Item = (usize, Tag)> {
        let tag =
            |(call, part): (usize, &Part)| if let Part::Sent(tag) = *part { Some((call, tag)) } else { None };
        self.parts.iter().enumerate().filter_map(tag)
    }

    fn end_session(&mut self) {
        self.next = None;
        self.parts.iter_mut().filter(|it| matches!(it, Part::Sent(_))).for_each(|it| *it = Part::InDoubt);
    }
}

impl Worker {
    pub(super) fn new() -> Self {
        let lane = Lane { next: Some(Tag::default()), parts: Vec::new(), acknowledged: 0 };
        Self { heir: None, lanes: [lane.clone(), lane], sessions: 0 }
    }

    pub(super) fn epochs(&self) -> Vec<Epoch> {
        self.heir.map_or(vec![Epoch::Whole], |child| vec![Epoch::Low, Epoch::High { child: child as u8 }])
    }

    fn lane(&self, epoch: Epoch) -> &Lane {
        &self.lanes[epoch.halves()[0]]
    }

    fn edit(&mut self, epoch: Epoch, edit: impl Fn(&mut Lane)) {
        epoch.halves().iter().for_each(|&half| edit(&mut self.lanes[half]));
    }
}

impl Split {
    pub(super) fn worker_steps(&self, world: &World, steps: &mut Steps<World>) {
        for &request in &world.requests {
            let shard = request.epoch.shard();
            if !world.shards[shard].is_down
                && let Some(next) = self.apply(world.shards[shard].last(), request)
            {
                steps.push(world.after("apply a part", |it| {
                    let passes = |half: usize| {
                        next.rows[half] != world.shards[shard].last().rows[half]
                            && world.excused[half] & NAME == 0
                    };
                    it.has_passed_fence |=
                        request.worker == 0 && self.is_name_taken(world) && (passes(LOW) || passes(HIGH));
                    it.shards[shard].append(next);
                }));
            }
        }
        for (nth, worker) in world.workers.iter().enumerate().filter(|(nth, _)| !self.calls[*nth].is_empty())
        {
            if worker.lanes.iter().all(|it| it.next.is_some() && it.parts.len() < self.calls[nth].len()) {
                steps.push(world.after("make a call", |it| self.call(it, nth)));
            }
            self.route_steps(world, nth, steps);
            for epoch in worker.epochs().into_iter().filter(|it| !world.shards[it.shard()].is_down) {
                steps.extend(self.hear(world, nth, epoch));
            }
        }
    }

    fn call(&self, world: &mut World, nth: usize) {
        for lane in &mut world.workers[nth].lanes {
            lane.parts.extend(lane.next.map(Part::Sent));
            lane.next.iter_mut().for_each(|it| it.sequence += 1);
        }
        self.send(world, nth);
    }

    fn send(&self, world: &mut World, nth: usize) {
        for epoch in world.workers[nth].epochs() {
            for (call, tag) in world.workers[nth].lane(epoch).unanswered() {
                let is_empty = epoch.halves() == [HIGH] && matches!(self.calls[nth][call], Call::LowPush(_));
                if !(is_empty && self.has(Flaw::EmptyHalvesAreNotSent)) {
                    world.requests.insert(Request { worker: nth as u8, call: call as u8, epoch, tag });
                }
            }
        }
    }

    fn route_steps(&self, world: &World, nth: usize, steps: &mut Steps<World>) {
        let plan = world.catalog.last();
        if let Some(child) = world.workers[nth].heir {
            if !world.catalog.is_down && plan != Plan::Reserved(child) && plan != Plan::Done(child) {
                steps.push(world.after("learn that the split was undone", |it| {
                    let worker = &mut it.workers[nth];
                    worker.heir = None;
                    worker.edit(Epoch::Whole, Lane::end_session);
                    worker.lanes[HIGH].acknowledged = worker.lanes[LOW].acknowledged;
                }));
            }
            return;
        }
        let ceded = world.shards[PARENT].said().and_then(|it| it.phase.heir());
        if let Some(child) = if let Plan::Done(child) = plan { Some(child) } else { ceded } {
            steps.push(world.after("learn of the split", |it| {
                it.workers[nth].heir = Some(child);
                it.workers[nth].lanes[HIGH].acknowledged = 0;
                self.send(it, nth);
            }));
        }
    }

    /// The next thing that a shard tells the worker.
    fn hear(&self, world: &World, nth: usize, epoch: Epoch) -> Option<(&'static str, World)> {
        let (group, lane) = (&world.shards[epoch.shard()], world.workers[nth].lane(epoch));
        let (mut last, takes) = (group.last(), self.takes(group.last().phase, epoch));
        if lane.next.is_none() && takes {
            let tag = Tag { session: world.workers[nth].sessions + 1, sequence: 0 };
            last.sessions[nth] = Some(tag);
            return Some(world.after("open a session", |it| {
                it.shards[epoch.shard()].append(last);
                it.workers[nth].sessions = tag.session;
                it.workers[nth].edit(epoch, |lane| lane.next = Some(tag));
            }));
        }
        let (call, tag) = lane.unanswered().next()?;
        let after = Some(Tag { sequence: tag.sequence + 1, ..tag });
        let judged = group.log[..=group.known].iter().position(|it| {
            let is_open = it.sessions[nth].is_some_and(|next| next.session == tag.session);
            self.takes(it.phase, epoch) && is_open && it.sessions[nth] >= after
        });
        if let Some(index) = judged {
            let verdict =
                if group.log[index].refused[nth] & (1 << call) == 0 { Part::Saved } else { Part::Refused };
            return Some(world.after("hear a verdict", |it| {
                it.workers[nth].edit(epoch, |lane| (lane.parts[call], lane.acknowledged) = (verdict, index));
            }));
        }
        let has_ended = takes && last.sessions[nth].is_none_or(|next| next.session != tag.session);
        has_ended.then(|| {
            world.after("hear that the session ended", |it| it.workers[nth].edit(epoch, Lane::end_session))
        })
    }
}
