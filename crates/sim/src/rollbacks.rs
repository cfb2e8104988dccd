//! Runs in which a majority of a group go back to old disks, with or without their marks.
//!
//! That is beyond what any group can survive, so acknowledged pushes may be lost. But never silently:
//!
//! - No worker reads rows that lack its own pushes.
//! - While the catalog is sound and within reach, no replica serves a state older than it has recorded.
//! - Once the faults end, each shard either holds every acknowledged push, or refuses and `status` names `recover`.
//! - After that `recover`, each worker that lost a push is warned, and its new pushes are saved.

use std::time::Duration;

use embedps_admin::{RecoveryPlan, Status};
use embedps_protocol::disk::Trust;
use embedps_protocol::{Phase, ShardId};

use crate::dice::{Dice, ms};
use crate::{LeftBehind, Plan, World};

/// One for the loss, and one more each for a `recover` that it erased and for a catalog that halts later.
const MAX_RECOVERS: usize = 3;

/// Returns the world with all faults mended, and every group that refused recovered.
pub(crate) fn suffer_rollbacks(seed: u64, splits: bool) -> World {
    let mut dice = Dice::new(seed.rotate_left(17));
    let mut plan = Plan::calm(seed);
    let replicas = dice.pick(&[1, 3, 3, 3, 5]);
    (plan.nodes, plan.settings.replicas) = (replicas + dice.pick(&[0, 0, 1, 3, 4]), replicas as u32);
    (plan.settings.shards, plan.workload.scratch) = (dice.pick(&[1, 2, 3]), dice.chance(0.5));
    (plan.codec, plan.workload.model_rows, plan.workload.step) = (false, 40, ms(dice.pick(&[30, 80, 400])));
    let mut world = World::found(plan.splitting(splits)).growing();
    world.run_for(ms(1500));

    let mut pasts = Vec::new();
    for _ in 0..dice.pick(&[1, 1, 2]) {
        let group = dice.pick(&world.groups());
        let voters = world.voters(group);
        pasts.push((voters, save_disks(&mut world, &mut dice)));
        go_on(&mut world, &mut dice);
        let (voters, disks) = &pasts[dice.below(pasts.len())];
        go_back(&mut world, &mut dice, voters, disks);
        world.see_rollback_through();
    }
    world
}

/// Each node's disk and mark, taken at once or one after another.
fn save_disks(world: &mut World, dice: &mut Dice) -> Vec<LeftBehind> {
    let most_ms = dice.pick(&[0, 0, 30, 500]);
    let nodes = 0..world.machines.len();
    let save = |node| {
        world.run_for(ms(dice.between(0..=most_ms)));
        world.save_with_mark(node)
    };
    nodes.map(save).collect()
}

/// What is to be lost: pushes, elections, changes of members and of tables.
fn go_on(world: &mut World, dice: &mut Dice) {
    for _ in 0..dice.between(0..=3) {
        let node = dice.below(world.machines.len());
        let active = world.machines.iter().filter(|machine| !machine.draining).count();
        match dice.below(5) {
            0 => world.crash(node),
            1 => world.power_off(node),
            2 if active > world.catalog_size() && !world.machines[node].draining => world.drain(node),
            3 => world.drop_scratch_table(),
            _ => {}
        }
        world.start(node);
        world.settle();
    }
    // One that misses what follows knows nothing of it.
    let cut = dice.chance(0.4).then(|| world.isolate(&[dice.below(world.machines.len())]));
    world.run_for(ms(dice.pick(&[5, 100, 700, 2500])));
    cut.into_iter().for_each(|cut| world.mend(cut));
}

fn go_back(world: &mut World, dice: &mut Dice, voters: &[usize], disks: &[LeftBehind]) {
    let mut victims = if dice.chance(0.3) { (0..disks.len()).collect() } else { voters.to_vec() };
    for _ in 0..dice.below(voters.len().div_ceil(2)) {
        victims.swap_remove(dice.below(victims.len()));
    }
    let is_apart = dice.chance(0.4);
    let was_in_catalog = |node: &usize| disks[*node].image.meta(ShardId::CATALOG).is_some();
    let is_in_catalog = |node: &usize| world.replica(*node, ShardId::CATALOG).is_some();
    let catalog_helps = !is_apart && !victims.iter().any(|node| was_in_catalog(node) || is_in_catalog(node));
    world.expect_rollback(catalog_helps);

    let mark_chance = dice.pick(&[0.0, 0.0, 0.5, 1.0]);
    victims.iter().for_each(|node| world.crash(*node));
    let cut = is_apart.then(|| world.isolate(&victims));
    for &node in &victims {
        if dice.chance(mark_chance) {
            world.move_back(node, &disks[node]);
        } else {
            world.roll_back(node, disks[node].image.clone());
            world.power_off(node);
            world.start(node);
        }
    }
    if world.workers.len() < 6 {
        world.add_worker();
    }
    for _ in 0..dice.between(1..=3) {
        world.run_for(ms(dice.pick(&[50, 600, 3000, 7000])));
        if !catalog_helps && dice.chance(0.3) {
            let node = dice.below(world.machines.len());
            world.crash(node);
            world.start(node);
        }
    }
    cut.into_iter().for_each(|cut| world.mend(cut));
}

impl World {
    /// The shards that `status` lists, which has a child as soon as its parent has ceded, and the catalog.
    pub(crate) fn groups(&self) -> Vec<ShardId> {
        let shards = self.status().expect("a node has the map").shards;
        shards.iter().map(|it| it.id).chain([ShardId::CATALOG]).collect()
    }

    /// Call it before a majority goes back to old disks. Until [`Self::see_rollback_through`], a worker's reads are
    /// held only to its own pushes, and if the `catalog_helps`, to what that has recorded.
    pub fn expect_rollback(&mut self, catalog_helps: bool) {
        self.allow_halts();
        self.ledger.begin_rollback(self.now);
        self.referee.expect_rollback(catalog_helps);
    }

    /// From now on a group may halt. Reads are still held to every promise.
    pub fn allow_halts(&mut self) {
        (self.has_rolled_back, self.referee.may_halt, self.referee.erasures.expects_alarms) =
            (true, true, true);
    }

    /// From now on a halt is a false alarm again.
    pub fn forbid_halts(&mut self) {
        (self.has_rolled_back, self.referee.may_halt) = (false, false);
    }

    /// As `embedps recover` by an operator who sees only this node, and takes the others for dead.
    pub fn recover_blindly(&mut self, node: usize) {
        let (map, report) = (self.map().expect("a node runs"), self.report(node).expect("it runs"));
        for restart in RecoveryPlan::draw(&map, &[[(report.address.clone(), report)].into()]).restarts {
            self.recovered.insert(restart.shard);
            let op = restart.op(self.dice.bits(), map.clone());
            self.insist("recover", |_| Some(node), &op);
        }
    }

    /// Whether every worker has been told that the shard has lost its pushes.
    pub fn are_all_warned(&self, shard: ShardId) -> bool {
        self.workers.iter().flatten().all(|worker| worker.warned.contains(&shard))
    }

    /// Gives the shard new oracle rows, because the operator has accepted the loss of pushes to the old ones.
    pub fn begin_epoch(&mut self, shard: ShardId) {
        self.referee.forget_acknowledged(shard);
        self.lanes_of(shard).into_iter().for_each(|lane| self.ledger.begin_epoch(lane));
    }

    /// Waits until each group serves or has refused for long, and recovers those. Returns how often that took.
    pub fn see_rollback_through(&mut self) -> usize {
        self.mend_all();
        for recovers in 0..=MAX_RECOVERS {
            let refusing = self.await_verdicts();
            if refusing.is_empty() {
                self.end_rollback();
                return recovers;
            }
            refusing.iter().for_each(|group| self.expect_refusal_of(*group));
            self.accept_losses(refusing.into_iter().filter(|group| *group != ShardId::CATALOG).collect());
        }
        panic!("a group keeps halting after recover\n{}", self.picture());
    }

    pub(crate) fn end_rollback(&mut self) {
        self.ledger.end_rollback();
        self.referee.end_rollback();
        self.forbid_halts();
    }

    /// The groups that refuse. If there are none, all have served every worker, and failed none for three seconds on end.
    fn await_verdicts(&mut self) -> Vec<ShardId> {
        let (mut refusing, began) = (Vec::new(), self.now);
        for _ in 0..10 {
            let since = self.now;
            self.run_for(ms(3000));
            let status = self.status().expect("a node has the map");
            let has_halted = |group: &ShardId| status.groups().any(|it| it.id == *group && it.halted);
            let is_led = |group: &ShardId| {
                let leader = self.leader(*group).and_then(|node| self.replica(node, *group));
                leader.is_some_and(|it| it.fresh && it.phase == Phase::Leading)
            };
            let before = std::mem::replace(&mut refusing, self.groups());
            // Such a shard is judged in the next round, and `recover` must leave it alone.
            let is_held_up = |group: &ShardId| !is_led(&ShardId::CATALOG) && self.awaits_catalog(*group);
            refusing.retain(|group| has_halted(group) || !(is_led(group) || is_held_up(group)));
            let mut services = self.shards().into_iter().map(|shard| self.service(shard, since));
            let is_decided = match &refusing[..] {
                [] => {
                    services.all(|service| service.pulls_failed == 0 && service.pushes_saved > 0)
                        && self.have_all_shown_their_claims(began)
                }
                some => some == before && some.iter().all(has_halted),
            };
            if is_decided {
                return refusing;
            }
        }
        assert!(!refusing.is_empty(), "a shard neither serves every worker nor refuses\n{}", self.picture());
        refusing
    }

    /// Whether the shard has a leader, and a voter that has recovered from a reboot but is yet to be checked.
    pub(crate) fn awaits_catalog(&self, shard: ShardId) -> bool {
        let is_unchecked = |node: usize| {
            let stored = self.machines[node].disk.image.meta(shard);
            stored.is_some_and(|it| matches!(it.trust, Trust::Unchecked | Trust::Unproven))
                && self.replica(node, shard).is_some_and(|it| it.phase != Phase::Recovering)
        };
        shard != ShardId::CATALOG
            && self.leader(shard).is_some()
            && self.running().into_iter().any(is_unchecked)
    }

    /// A worker with the map of another catalog may take any time to find this one, so it may halt it while `recover` watches.
    pub(crate) fn expect_late_halt_of_catalog(&mut self) {
        let is_halted = |status: Status| status.groups().any(|it| it.id == ShardId::CATALOG && it.halted);
        if self.referee.is_rolled_back
            && !self.referee.doomed.contains_key(&ShardId::CATALOG)
            && self.status().is_some_and(is_halted)
        {
            self.expect_refusal_of(ShardId::CATALOG);
        }
    }

    /// A worker that pauses for seconds may be the only one who knows of a loss.
    pub(crate) fn have_all_shown_their_claims(&self, since: Duration) -> bool {
        let mut active = (0..).zip(&self.workers).filter(|(_, it)| it.as_ref().is_some_and(|it| !it.resting));
        active.all(|(worker, _)| self.ledger.lanes().all(|lane| self.ledger.has_saved(worker, lane, since)))
    }

    fn accept_losses(&mut self, shards: Vec<ShardId>) {
        let lanes = shards.into_iter().flat_map(|shard| std::iter::repeat(shard).zip(self.lanes_of(shard)));
        let rows = Vec::from_iter(lanes.map(|(shard, lane)| (shard, self.ledger.saved_in_first_row(lane))));
        self.workers.iter_mut().flatten().for_each(|worker| worker.warned.clear());
        self.recover();
        let since = self.now;
        self.run_for(ms(6000));
        for (recovered, (id, saved)) in rows {
            let shard = self.ranges().shard_at(self.ledger.hash(id));
            // If it has halted again, the next round looks at it.
            let row = self.leader(shard).and_then(|node| self.read_rows(node, shard, &[id]));
            let Some(row) = row else { continue };
            let in_doubt = self.service(shard, since).pushes_in_doubt;
            assert!(in_doubt == 0, "pushes made after recover are in doubt: {in_doubt} on shard {shard}");
            for (worker, saved) in saved {
                let is_warned = self.workers[worker as usize]
                    .as_ref()
                    .is_none_or(|it| it.warned.contains(&recovered) || it.warned.contains(&shard));
                let is_whole = row[2 * worker as usize] >= saved as f32;
                assert!(
                    is_whole || is_warned,
                    "a worker is not warned of its loss: w{worker}, shard {shard}"
                );
                self.count(if is_whole {
                    "rollback: worker lost nothing"
                } else {
                    "rollback: worker is warned"
                });
            }
        }
    }
}
