//! Runs in which one group's members keep changing, while a minority of its nodes save their disks and return to them.
//!
//! The nemesis deals only what must heal by itself, and seldom finds a group in the middle of a change. Here every fault
//! is aimed at one, and no fault model holds it back. So a group may end up needing `recover`, and `status` must then
//! say so. Nothing may ever give a wrong answer.

use embedps_protocol::ShardId;
use embedps_protocol::peer::Lane;

use crate::dice::{Dice, ms, us};
use crate::{Cut, Image, LeftBehind, Moment, Plan, World};

const SHARD: ShardId = ShardId(0);
const MAX_CUTS: usize = 2;

/// What a node can return to.
enum Past {
    Disk(Image),
    Mark(LeftBehind),
}

struct Turnover {
    world: World,
    dice: Dice,
    /// The minority, and what each of them has left behind.
    forgetful: Vec<(usize, Vec<Past>)>,
    /// Nodes that are not back yet after the disaster, the next one last.
    late: Vec<usize>,
    cuts: Vec<(usize, Cut)>,
}

/// Returns the world with all faults mended, and every group that was stuck recovered.
pub(crate) fn suffer_turnover(seed: u64, splits: bool) -> World {
    let mut turnover = Turnover::begin(seed, splits);
    for _ in 0..turnover.dice.between(4..=17) {
        turnover.await_a_bad_time();
        turnover.strike();
    }
    turnover.end()
}

/// As [`suffer_turnover`], where a voter is given up, and where replicas reboot beside one whose entries are stuck.
pub(crate) fn suffer_removals(seed: u64) -> World {
    let mut turnover = Turnover::begin_with_an_absence(seed);
    for _ in 0..turnover.dice.between(2..=14) {
        match turnover.dice.below(8) {
            0 => turnover.get_stuck(),
            1 => turnover.reboot(),
            _ => turnover.strike(),
        }
        turnover.await_a_bad_time();
    }
    turnover.end()
}

impl Turnover {
    fn end(mut self) -> World {
        self.let_the_group_go_on();
        self.bring_the_minority_back();
        if self.world.expect_refusal_if_stuck() {
            self.world.recover();
        }
        self.world
    }

    /// One voter is away, mostly until its removal is under way. The minority have left something behind.
    fn begin_with_an_absence(seed: u64) -> Self {
        let mut dice = Dice::new(!seed);
        let (replicas, mut plan) = (dice.pick(&[3, 3, 5]), Plan::calm(seed));
        plan.nodes = replicas + dice.pick(&[0, 0, 1]);
        (plan.settings.replicas, plan.settings.shards, plan.settings.grace) = (replicas as u32, 1, ms(2000));
        (plan.codec, plan.workload.model_rows, plan.workload.step) = (false, 40, ms(80));
        plan.limits.replication_bytes = dice.pick(&[2000, plan.limits.replication_bytes]);
        let mut world = World::found(plan);
        world.run_for(ms(500));

        let mut suspects = world.voters(SHARD);
        let absent = dice.pick(&suspects);
        let minority = (0..replicas / 2).map(|_| suspects.swap_remove(dice.below(suspects.len())));
        let forgetful = minority.map(|node| (node, vec![Past::Disk(world.snapshot(node))])).collect();
        world.run_for(ms(300));
        let mut turnover = Self { world, dice, forgetful, late: Vec::new(), cuts: Vec::new() };
        let Self { world, dice, forgetful, late, cuts } = &mut turnover;
        if dice.chance(0.6) {
            cuts.push((absent, world.isolate(&[absent])));
        } else {
            world.crash(absent);
            late.push(absent);
        }
        if dice.chance(0.8) {
            let removals = dice.between(1..=2);
            let is_under_way = |it: &World| it.coverage().get("given-up voter removed") >= Some(&removals);
            world.run_until(ms(8000), is_under_way);
            world.run_for(dice.span(us(100)..=ms(20)));
        }
        for (node, pasts) in forgetful.iter_mut().filter(|(node, _)| *node != absent && dice.chance(0.5)) {
            pasts.push(Past::Mark(world.move_away(*node)));
            world.start(*node);
        }
        turnover
    }

    /// Mostly the leader can pass on no more entries.
    fn get_stuck(&mut self) {
        let Self { world, dice, .. } = self;
        let nodes = world.machines.len();
        let stuck = world.leader(SHARD).filter(|_| dice.chance(0.8)).unwrap_or(dice.below(nodes));
        (0..nodes).for_each(|node| world.cut_lane(stuck, node, Lane::Log));
        world.run_for(dice.span(ms(1)..=ms(300)));
        self.reboot();
    }

    fn reboot(&mut self) {
        let Self { world, dice, late, .. } = self;
        let node = dice.below(world.machines.len());
        if !late.contains(&node) {
            world.power_off(node);
            world.start(node);
            world.run_for(dice.span(ms(1)..=ms(6000)));
        }
    }

    /// The members change because nodes are drained, or else because the group grows again after `recover`.
    fn begin(seed: u64, splits: bool) -> Self {
        let mut dice = Dice::new(!seed);
        let (replicas, is_move) = (dice.pick(&[3, 5, 5, 5]), dice.chance(0.2));
        let mut plan = Plan::calm(seed);
        let nodes = if is_move { replicas + 2 } else { replicas };
        (plan.nodes, plan.settings.replicas, plan.settings.shards) = (nodes, replicas as u32, 1);
        (plan.codec, plan.workload.model_rows, plan.workload.step) = (false, 40, ms(80));
        let mut world = World::found(plan.splitting(splits));

        let mut suspects = world.voters(SHARD);
        let mut late = Vec::new();
        if is_move {
            let first = dice.below(replicas);
            (0..=dice.below(2)).for_each(|nth| world.drain(suspects[(first + nth) % replicas]));
        } else {
            (1..nodes).for_each(|node| world.wipe(node));
            world.expect_refusal();
            let early = 1 + dice.below(nodes);
            (1..early).for_each(|node| world.start(node));
            late = (early..nodes).rev().collect();
            world.recover();
            // The first voters have the most to forget.
            suspects = (0..dice.pick(&[replicas / 2 + 1, replicas / 2 + 1, nodes])).collect();
        }
        let minority = (0..replicas / 2).map(|_| suspects.swap_remove(dice.below(suspects.len())));
        let forgetful = minority.map(|node| (node, Vec::new())).collect();
        Self { world: world.growing(), dice, forgetful, late, cuts: Vec::new() }
    }

    fn await_a_bad_time(&mut self) {
        let Self { world, dice, .. } = self;
        let promotions = |world: &World| world.coverage().get("learner promoted").copied();
        match dice.below(8) {
            0 | 1 => _ = world.await_moment(Moment::ChangingMembers, ms(800)),
            2 | 3 => {
                let before = promotions(world);
                world.run_until(ms(500), |world| promotions(world) > before);
            }
            4 => {
                world.await_moment(Moment::Recovering, ms(300));
                world.run_for(ms(dice.between(0..=4)));
            }
            5 => world.run_for(ms(dice.between(0..=7))),
            6 => world.run_for(ms(dice.between(0..=600))),
            _ => {}
        }
    }

    fn strike(&mut self) {
        let Self { world, dice, forgetful, late, cuts } = self;
        let (any, nth) = (dice.below(world.machines.len()), dice.below(forgetful.len()));
        let is_sound = forgetful.iter().all(|(node, _)| *node != any);
        let (node, pasts) = &mut forgetful[nth];
        // With fewer voters, a move to another machine mostly ends in `recover`.
        let can_recover = world.voters(SHARD).len() > world.plan.settings.replicas as usize / 2;
        match dice.below(14) {
            0 | 1 if cuts.len() < MAX_CUTS && (is_sound || dice.chance(0.3)) => {
                cuts.push((any, world.isolate(&[any])));
            }
            2 => cuts.pop().into_iter().for_each(|(_, cut)| world.mend(cut)),
            3..=5 => late.pop().into_iter().for_each(|node| world.start(node)),
            6 => pasts.push(Past::Disk(world.snapshot(*node))),
            7 | 8 => {
                forgetful.iter_mut().for_each(|(node, pasts)| pasts.push(Past::Disk(world.snapshot(*node))))
            }
            9 | 10 if world.running().contains(node) && (can_recover || dice.chance(0.25)) => {
                pasts.push(Past::Mark(world.move_away(*node)));
                if dice.chance(0.5) {
                    world.start(*node);
                }
            }
            11 if !late.contains(node) => world.start(*node),
            12 if !late.contains(&any) => {
                world.crash(any);
                world.start(any);
            }
            13 if !pasts.is_empty() && dice.chance(0.5) => self.bring_back(nth),
            _ => {}
        }
    }

    fn let_the_group_go_on(&mut self) {
        if self.cuts.len() == MAX_CUTS && self.dice.chance(0.5) {
            self.cuts.pop().into_iter().for_each(|(_, cut)| self.world.mend(cut));
        }
        if self.dice.chance(0.8) {
            self.late.clear();
        }
        let nodes = (0..self.world.machines.len()).filter(|node| !self.late.contains(node));
        nodes.for_each(|node| self.world.start(node));
        self.world.run_for(self.dice.pick(&[ms(1500), ms(3000), ms(3000), ms(14_000)]));
    }

    /// They reach only each other, and some more: mostly those that were cut off, and know the least.
    fn bring_the_minority_back(&mut self) {
        let minority: Vec<_> = self.forgetful.iter().map(|(node, _)| *node).collect();
        let mut joins = |node: &usize| {
            let is_ignorant = self.cuts.iter().any(|(cut_off, _)| cut_off == node);
            minority.contains(node) || self.dice.chance(if is_ignorant { 0.9 } else { 0.1 })
        };
        let side: Vec<_> = (0..self.world.machines.len()).filter(&mut joins).collect();
        self.world.isolate(&side);
        let is_at_once = self.dice.chance(0.7);
        if is_at_once {
            minority.iter().for_each(|node| self.world.crash(*node));
        }
        self.cuts.drain(..).for_each(|(_, cut)| self.world.mend(cut));
        for nth in 0..minority.len() {
            self.bring_back(nth);
            if !is_at_once {
                self.await_a_bad_time();
            }
        }
        // Nodes that start together only listen at first.
        self.world.run_for(self.world.plan.limits.arrival_time + ms(2500));
    }

    fn bring_back(&mut self, nth: usize) {
        let (node, pasts) = &mut self.forgetful[nth];
        match (!pasts.is_empty()).then(|| pasts.remove(self.dice.below(pasts.len()))) {
            Some(Past::Mark(left)) => self.world.move_back(*node, &left),
            Some(Past::Disk(image)) => {
                self.world.roll_back(*node, image);
                self.world.power_off(*node);
            }
            None => {}
        }
        self.world.start(*node);
    }
}
