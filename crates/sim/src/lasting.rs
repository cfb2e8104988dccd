//! Runs in which a minority keeps its fault, and the others must serve all the same.
//!
//! The other runs end every fault before they ask for service, so they miss a group that waits for its worst member.
//! Here fewer than half as many nodes as a group has voters get faults that last. The others suffer passing ones, which
//! make for elections and new maps. Once those are mended, every shard must serve every worker, and go on doing so.
//!
//! If a sound node was given up while it was away, and has yet to become a voter again, the minority may be half of the voters that
//! are left. No service is demanded while that is so, but the faults go on. If one of two voters loses its data, or one of
//! four does and another reboots, `recover` may be run at the end, for that group alone, and must lose nothing.
//!
//! One kind of fault is left out, because docs/known-issues.md lists it:
//! - A node reboots beside the minority only if that can still be heard, or is no voter any more ("If a node reboots before a
//!   dead one is given up"). Nor beside a cut lane for copies, since some seeds' logs are so short that only a copy would help.
//!
//! No node is full, since its shards would rightly refuse pushes. But in some seeds pushes must ask for room all the same.
//!
//! No link or lane stays cut between two sound nodes, or between one and a worker, and a worker's connection across a cut always
//! times out. That is because the sockets, which are not simulated, replace a connection that carries nothing.

use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::peer::Lane;
use embedps_protocol::{ClusterMap, Member, ReplicaId, ShardId};
use tracing::info;

use crate::dice::{Dice, ms};
use crate::ledger::MAX_WORKERS;
use crate::{DiskHealth, Host, Moment, Plan, Weather, World};

/// The longest that a shard may keep a worker waiting. Two stuck leaders in a row take 6 s and 12 s to give way.
const MAX_OUTAGE: Duration = ms(30_000);
/// That a group may go through while it is watched.
const MAX_TERMS: u64 = 16;
/// Some faults show only once a log has filled, or the lead has returned to a node that gave way.
const WATCHES: [Duration; 4] = [ms(10_000), ms(10_000), ms(20_000), ms(50_000)];
const LOOK_PERIOD: Duration = ms(500);

struct Lasting {
    world: World,
    dice: Dice,
    minority: Vec<usize>,
    /// Those of them whose faults keep a rebooted node from their word, or from their entries.
    mute: Vec<usize>,
    /// The nodes that were given up during a fault that passed, with each group whose voter they were.
    given_up: Vec<(usize, ShardId)>,
    /// The replicas that lost their data while their group may have had only one other voter.
    lost_of_two: Vec<(ShardId, ReplicaId)>,
    /// Those of the minority that have lost their disks, and those that have lost their power.
    wiped: Vec<usize>,
    rebooted: Vec<usize>,
}

/// Returns the world with the minority's faults still in place, unless it may have needed `recover`.
pub(crate) fn suffer_lasting_faults(seed: u64, splits: bool) -> World {
    let mut dice = Dice::new(!seed);
    let mut plan = Plan::draw(seed);
    if plan.settings.replicas == 1 {
        (plan.settings.replicas, plan.nodes) = (3, plan.nodes + 2);
    }
    // A short grace has the catalog replace a node, and so hides how the group does with it.
    plan.settings.grace = dice.pick(&[plan.settings.grace, ms(600_000)]);
    (plan.workload.scratch, plan.timeouts) = (true, true);
    let (world, (minority, mute, given_up, lost_of_two)) =
        (World::found(plan.splitting(splits)).growing(), Default::default());
    let (wiped, rebooted) = Default::default();
    let mut lasting = Lasting { world, dice, minority, mute, given_up, lost_of_two, wiped, rebooted };
    for _ in 0..lasting.world.plan.settings.replicas / 2 {
        lasting.disturb();
        lasting.afflict();
    }
    lasting.disturb();
    lasting.reboot_another();
    lasting.watch();
    let excused = lasting.may_need_recover();
    if !excused.is_empty() && lasting.world.expect_refusal_if_stuck_among(&excused) {
        lasting.world.recover_without_loss();
    }
    lasting.world
}

impl Lasting {
    /// Mostly a leader.
    fn aim(&mut self) -> usize {
        let (groups, Self { world, dice, .. }) = (self.groups(), self);
        if dice.chance(0.3) {
            world.await_moment(dice.pick(&Moment::ALL), ms(600));
        }
        let group = dice.pick(&groups);
        world.leader(group).filter(|_| dice.chance(0.6)).unwrap_or(dice.below(world.machines.len()))
    }

    /// Adds a node to the minority, with one fault or several.
    fn afflict(&mut self) {
        let node = self.aim();
        if self.minority.contains(&node) {
            return;
        }
        self.minority.push(node);
        if self.dice.chance(0.25) {
            let mut sides = [[Host::Node(node)], [Host::Worker(self.dice.below(self.world.workers.len()))]];
            sides.rotate_left(self.dice.below(2));
            self.world.cut(&sides[0], &sides[1], self.dice.chance(0.5), None);
            if self.dice.chance(0.3) {
                return;
            }
        }
        // It may first have to recover, or to be replaced.
        if self.dice.chance(0.15) {
            let is_wiped = self.dice.pick(&[false, true]);
            self.lost_of_two.extend(self.losses_of_two(node, is_wiped));
            self.mute.push(node);
            if is_wiped {
                self.wiped.push(node);
                self.world.wipe(node)
            } else {
                self.rebooted.push(node);
                self.world.power_off(node)
            }
            self.world.start(node);
            self.world.run_for(self.dice.span(ms(1)..=ms(1000)));
        }
        for _ in 0..self.dice.pick(&[1, 1, 1, 2, 3]) {
            self.deal_lasting_fault(node);
        }
    }

    fn deal_lasting_fault(&mut self, node: usize) {
        let lost_in_a_crash = self.losses_of_two(node, false);
        let Self { world, dice, mute, lost_of_two, rebooted, .. } = self;
        let share = dice.pick(&[0.4, 0.7, 1.0]);
        let others: Vec<_> =
            (0..world.machines.len()).filter(|it| *it != node && dice.chance(share)).collect();
        let (outward, inward) = dice.pick(&[(true, false), (false, true), (true, true)]);
        let ways = |other| [outward.then_some((node, other)), inward.then_some((other, node))];
        let links = others.into_iter().flat_map(ways).flatten();
        let fault = dice.below(13);
        mute.extend(matches!(fault, 0..=2 | 8 | 9).then_some(node));
        rebooted.extend((fault == 1).then_some(node));
        lost_of_two.extend(lost_in_a_crash.into_iter().filter(|_| fault <= 1));
        match fault {
            0 => world.crash(node),
            1 => world.power_off(node),
            2 => world.pause(node),
            3 => world.slow_down(node, dice.scale(2..=100) as u32),
            4 => world.slow_disk(node, dice.span(ms(50)..=ms(8000))),
            5 => world.set_disk(node, DiskHealth::Hung),
            6 => world.set_disk(node, DiskHealth::Full),
            7 => world.set_disk(node, DiskHealth::Cramped),
            8 | 9 => links
                .for_each(|(from, to)| _ = world.cut(&[Host::Node(from)], &[Host::Node(to)], false, None)),
            _ => {
                let lanes: [&[Lane]; 4] =
                    [&[Lane::Control], &[Lane::Log], &[Lane::Copy], &[Lane::Log, Lane::Copy]];
                let lanes = dice.pick(&lanes);
                mute.extend((lanes != [Lane::Log]).then_some(node));
                links.for_each(|(from, to)| lanes.iter().for_each(|lane| world.cut_lane(from, to, *lane)));
            }
        }
    }

    /// Deals a few faults that pass, and has mended them all when it returns.
    fn disturb(&mut self) {
        for _ in 0..self.dice.below(4) {
            let (node, outage) = (self.aim(), self.dice.span(ms(100)..=ms(5000)));
            let mut seats = self.seats_of(node);
            let Self { world, dice, minority, .. } = self;
            let (fault, may_be_given_up_at) = (dice.below(10), world.now + world.plan.settings.grace);
            let is_silenced =
                matches!(fault, 2 | 3) || (matches!(fault, 0 | 1 | 5) && world.is_on_disk(ShardId(0)));
            match fault {
                9 if world.workers.len() < MAX_WORKERS => _ = world.add_worker(),
                8 if !world.machines.iter().any(|it| it.draining) => {
                    world.add_node();
                    world.run_for(outage);
                    if let Some(leader) = world.leader(ShardId::CATALOG) {
                        world.begin_drain(leader, node);
                    }
                }
                _ if minority.contains(&node) => world.run_for(outage),
                0 | 1 if world.is_on_disk(ShardId(0)) => {
                    world.crash(node);
                    world.run_for(outage);
                    world.start(node);
                }
                5 if world.is_on_disk(ShardId(0)) => {
                    world.stop(node);
                    world.run_until(MAX_OUTAGE, |world| world.pid(node).is_none());
                    world.start(node);
                }
                2 => {
                    world.pause(node);
                    world.run_for(outage);
                    world.resume(node);
                }
                3 => {
                    let cut = world.isolate(&[node]);
                    world.run_for(outage);
                    world.mend(cut);
                }
                4 => {
                    world.set_disk(node, DiskHealth::Hung);
                    world.run_for(outage);
                    world.set_disk(node, DiskHealth::Sound);
                }
                _ => world.drop_scratch_table(),
            }
            if !minority.contains(&node) && is_given_up(world, node) {
                seats.extend(self.seats_of(node));
                self.given_up.extend(seats);
            } else if !minority.contains(&node)
                && !world.machines[node].draining
                && is_silenced
                && world.now >= may_be_given_up_at
            {
                // An announcement from before its fault may have come late, so that the map has it as active again.
                let is_short_of_it = |voters: Vec<usize>| {
                    voters.len() < world.plan.settings.replicas as usize && !voters.contains(&node)
                };
                seats.retain(|(_, group)| is_short_of_it(world.voters(*group)));
                self.given_up.extend(seats);
            }
            self.world.run_for(self.dice.span(ms(10)..=ms(2000)));
        }
    }

    fn seats_of(&self, node: usize) -> Vec<(usize, ShardId)> {
        let groups = self.groups().into_iter().filter(|group| self.world.voters(*group).contains(&node));
        groups.map(|group| (node, group)).collect()
    }

    fn reboot_another(&mut self) {
        let node = self.aim();
        let Self { world, dice, minority, mute, .. } = self;
        if minority.contains(&node) || !world.is_on_disk(ShardId(0)) || dice.chance(0.3) {
            return;
        }
        let has_witnesses = |world: &World| {
            let replicas = world.report(node).into_iter().flat_map(|report| report.replicas);
            let members: Vec<_> = replicas.map(|replica| replica.members).collect();
            members.iter().flat_map(|it| it.members()).all(|it| !mute.contains(&world.numbers[&it.node]))
        };
        let patience = world.plan.settings.grace.min(ms(10_000)) + ms(5000);
        let deadline = world.now + patience;
        while !has_witnesses(world) && world.now < deadline {
            world.run_for(LOOK_PERIOD);
        }
        if has_witnesses(world) {
            world.count("fault: reboot beside a lasting fault");
            world.power_off(node);
            world.run_for(dice.span(ms(1)..=ms(1000)));
            world.start(node);
        }
    }

    fn watch(&mut self) {
        info!("ONLY THE FAULTS OF {:?} LAST", self.minority);
        self.world.weather = Weather::CALM;
        let end = self.world.now + self.dice.pick(&WATCHES);
        self.demand_service();
        let before = self.terms();
        while self.world.now < end {
            self.demand_service();
        }
        let after = self.terms();
        let mut groups = self.groups().into_iter().zip(before.iter().zip(&after));
        let is_steady =
            groups.all(|(group, (before, after))| *after <= before + MAX_TERMS || self.is_excused(group));
        assert!(is_steady, "a minority keeps a group electing: from terms {before:?} to {after:?}");
        for group in self.groups() {
            let is_whole = self.are_mostly_sound(&self.world.voters(group)) || self.is_excused(group);
            assert!(
                is_whole,
                "a minority has removed a sound voter: shard {group}\n{}",
                self.world.picture()
            );
        }
    }

    /// The voters that would end with the node's process, or with its disk too, and leave only one other. A third whose node is
    /// given up does not count, since its removal may be in a log already.
    fn losses_of_two(&self, node: usize, is_wiped: bool) -> Vec<(ShardId, ReplicaId)> {
        let world = &self.world;
        let loss = |group| {
            let (own, others): (Vec<Member>, Vec<_>) = world
                .newest_members(group)
                .voters
                .into_iter()
                .partition(|it| world.numbers[&it.node] == node);
            let may_shrink = others.iter().any(|it| is_given_up(world, world.numbers[&it.node]));
            (others.len() <= 1 + usize::from(may_shrink)).then_some((group, own.first()?.id))
        };
        self.groups()
            .into_iter()
            .filter(|group| is_wiped || !world.is_on_disk(*group))
            .filter_map(loss)
            .collect()
    }

    /// The groups that have lost one of two voters, or the word of two of four, and have not got over that.
    fn may_need_recover(&self) -> Vec<ShardId> {
        let is_still_voter = |group, id| self.world.newest_members(group).is_voter(id);
        let is_short =
            |group: &ShardId| self.lost_of_two.iter().any(|(of, id)| of == group && is_still_voter(*of, *id));
        let lacks_witness = |group: &ShardId| {
            let voters = self.world.voters(*group);
            let has_rebooted_besides =
                |lost| self.rebooted.iter().any(|it| it != lost && voters.contains(it));
            voters.len() == 4
                && self.is_excused(*group)
                && self.wiped.iter().any(|lost| voters.contains(lost) && has_rebooted_besides(lost))
        };
        self.groups().into_iter().filter(|group| is_short(group) || lacks_witness(group)).collect()
    }

    /// Whether the group has no sound majority, for want of a sound voter of its own that was given up while it was away.
    /// A promotion that only the minority has applied is no help to the others.
    fn is_excused(&self, group: ShardId) -> bool {
        let sound = (0..self.world.machines.len()).filter(|node| !self.minority.contains(node));
        let known = sound.filter_map(|node| Some(self.world.replica(node, group)?.members));
        let known = (known.max_by_key(|members| members.index))
            .map(|members| Vec::from_iter(members.voters.iter().map(|it| self.world.numbers[&it.node])));
        known.into_iter().chain([self.world.voters(group)]).any(|voters| {
            let is_missed = |node| !voters.contains(node) && !self.minority.contains(node);
            !self.are_mostly_sound(&voters)
                && self.given_up.iter().any(|(node, of)| *of == group && is_missed(node))
        })
    }

    fn are_mostly_sound(&self, voters: &[usize]) -> bool {
        2 * voters.iter().filter(|voter| self.minority.contains(voter)).count() < voters.len()
    }

    fn groups(&self) -> Vec<ShardId> {
        self.world.shards().into_iter().chain([ShardId::CATALOG]).collect()
    }

    /// Of each group.
    fn terms(&self) -> Vec<u64> {
        let replicas: Vec<_> = self.world.reports().into_values().flat_map(|it| it.replicas).collect();
        let term = |group| replicas.iter().filter(|it| it.shard == group).map(|it| it.term).max();
        self.groups().into_iter().map(|group| term(group).unwrap_or(0)).collect()
    }

    /// Every push that is open must be answered, and every shard must serve a new pull and save a new push.
    fn demand_service(&mut self) {
        let since = self.world.now;
        loop {
            self.world.run_for(LOOK_PERIOD);
            let Self { world, minority, .. } = &*self;
            let is_out = |shard: &ShardId| {
                let service = world.service(*shard, since);
                service.pulls_served == 0 || service.pushes_saved == 0 || world.owes_answer(*shard, since)
            };
            let out = world.shards().into_iter().filter(is_out);
            let Some(shard) = out.min_by_key(|shard| self.is_excused(*shard)) else { return };
            let is_overdue = world.now >= since + MAX_OUTAGE;
            if is_overdue && self.is_excused(shard) {
                return self.world.count("lasting fault in a group that is a voter short");
            }
            assert!(
                !is_overdue,
                "a sound majority does not serve: shard {shard}, beside {minority:?}, {:?}\n{}",
                world.service(shard, since),
                world.picture()
            );
        }
    }
}

/// The map forgets such a node once it holds nothing, as it does one that was drained.
fn is_given_up(world: &World, node: usize) -> bool {
    let machine = &world.machines[node];
    let state = |map: Arc<ClusterMap>| map.nodes.get(&machine.address).map(|info| info.is_given_up());
    world.map().map(state).is_some_and(|it| it.unwrap_or(!machine.draining))
}
