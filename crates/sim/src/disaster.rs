//! Losses beyond the fault model. The shards that they hit must refuse until the operator overrides that.

use embedps_admin::{RecoveryOptions, RecoveryPlan, Restart};
use embedps_protocol::{Durability, Phase, ShardId};
use tracing::info;

use crate::dice::ms;
use crate::fault_model::Standing;
use crate::{Weather, World};

/// After a crash of the command, or a halt that it has not planned for, the operator runs it again.
const MAX_RUNS: usize = 4;
/// About as many as a run sends.
pub(crate) const MAX_REQUESTS_TO_CRASH: usize = 100;

impl World {
    /// Takes the majority of one group, and of whichever others share its nodes. Then sees the cluster through.
    pub(crate) fn suffer_disaster(&mut self) {
        // Damage that may or may not be found would leave it open which groups have a majority.
        let logs = self.machines.iter_mut().flat_map(|machine| machine.disk.image.logs.values_mut());
        logs.for_each(|log| log.damaged = None);
        self.settle();
        self.await_service(&self.shards());
        let snapshots: Vec<_> = (0..self.machines.len()).map(|node| self.snapshot(node)).collect();
        self.await_service(&self.shards());
        self.settle();
        info!("DISASTER");
        let groups: Vec<_> = self.shards().into_iter().chain([ShardId::CATALOG]).collect();
        let group = self.dice.pick(&groups);
        let mut victims = self.voters(group);
        let spared = self.dice.pick(&[0, 1, 1, 1]) * ((victims.len() - 1) / 2);
        (0..spared).for_each(|_| _ = victims.swap_remove(self.dice.below(victims.len())));
        // Some node must keep the map, or there is no cluster left to recover.
        let keeper = self.running().into_iter().find(|node| !victims.contains(node)).unwrap_or(victims[0]);
        let kind = self.dice.below(5);
        for (nth, node) in victims.iter().copied().rev().enumerate() {
            match kind {
                0 if node != keeper => self.destroy(node),
                1 if node != keeper => self.wipe(node),
                2 if node != keeper && nth == 0 => self.destroy(node),
                3 => self.roll_back(node, snapshots[node].clone()),
                4 if self.plan.settings.durability == Durability::Memory => self.crash(node),
                4 if node != keeper => self.damage_log(node),
                _ => self.power_off(node),
            }
        }
        let doomed = self.expect_refusal();
        let spared = self.shards().into_iter().filter(|it| !doomed.contains(it));
        let (waiting, serving): (Vec<_>, Vec<_>) =
            spared.partition(|shard| doomed.contains(&ShardId::CATALOG) && self.needs_catalog(*shard));
        let downtime = self.dice.span(ms(10)..=ms(2000));
        self.run_for(downtime);
        victims.into_iter().for_each(|node| self.start(node));
        self.replenish();
        self.weather = self.plan.weather;
        self.run_for(ms(3000));
        self.weather = Weather::CALM;
        self.await_service(&serving);
        self.recover();
        self.await_service(&waiting);
        self.bring_back_early_disks();
    }

    /// Whether too few of its voters have proven disks to vouch for the others.
    fn needs_catalog(&self, shard: ShardId) -> bool {
        let map = self.newest_map().expect("some node keeps the map");
        let members = &map.placement(shard).expect("the cluster was settled").members;
        let sound = members.voters.iter().filter(|voter| {
            let replica = self.replica(self.numbers[&voter.node], shard);
            self.standing(shard, voter, replica.as_ref()) == Standing::Sound
        });
        sound.count() < members.majority()
    }

    /// Works out which groups the faults just dealt have left without a majority, and returns them. From now
    /// until [`Self::recover`] it is a failure for one of them to serve. Call it before any victim starts again.
    pub fn expect_refusal(&mut self) -> Vec<ShardId> {
        let map = self.newest_map().expect("some node keeps the map");
        for (shard, placement) in map.placements() {
            let members = &placement.members;
            let standings = members.voters.iter().map(|voter| {
                self.standing(shard, voter, self.replica(self.numbers[&voter.node], shard).as_ref())
            });
            let count = |wanted| standings.clone().filter(|standing| *standing == wanted).count();
            let may_have_grown = members.voters.len() <= self.plan.settings.replicas as usize / 2;
            if ((count(Standing::Lost) > 0 || may_have_grown) && count(Standing::Sound) < members.majority())
                || count(Standing::RolledBack) >= members.majority()
            {
                self.expect_refusal_of(shard);
            }
        }
        self.referee.doomed.keys().copied().collect()
    }

    /// As [`Self::expect_refusal`], for a group whose voters the map does not know yet.
    pub fn expect_refusal_of(&mut self, shard: ShardId) {
        info!(%shard, "MUST REFUSE");
        self.referee.doomed.insert(shard, self.now);
        self.count("disaster: group lost its majority");
    }

    /// Mends all faults, and says whether some group then needs `recover`.
    pub fn expect_refusal_if_stuck(&mut self) -> bool {
        self.expect_refusal_if_stuck_among(
            &self.shards().into_iter().chain([ShardId::CATALOG]).collect::<Vec<_>>(),
        )
    }

    /// As [`Self::expect_refusal_if_stuck`], where all other groups must heal by themselves.
    pub(crate) fn expect_refusal_if_stuck_among(&mut self, groups: &[ShardId]) -> bool {
        let serves = |world: &Self, group| {
            let leader = world.leader(group).and_then(|node| world.replica(node, group));
            leader.is_some_and(|it| it.fresh && it.phase == Phase::Leading)
        };
        self.mend_all();
        self.run_for(ms(2000));
        for _ in 0..30 {
            if groups.iter().all(|group| serves(self, *group)) {
                return false;
            }
            self.run_for(ms(1000));
        }
        for &group in groups {
            // `recover` must leave such a shard alone, and it must serve once the catalog does.
            let is_held_up = !serves(self, ShardId::CATALOG) && self.awaits_catalog(group);
            if !serves(self, group) && !is_held_up {
                self.expect_refusal_of(group);
            }
        }
        true
    }

    /// As `embedps recover --empty`, whose plan must name exactly the groups that lost their majority. For each of them
    /// `status` must have named the command, or no operator would think of it.
    pub fn recover(&mut self) {
        self.start_anew(true);
    }

    /// As [`Self::recover`] where a disk with every acknowledged push is left, so that none may be lost.
    pub fn recover_without_loss(&mut self) {
        self.start_anew(false);
    }

    /// As `embedps recover --force` by an operator who sees only this node. It must hold every acknowledged push.
    pub fn recover_by_force(&mut self, node: usize, shard: ShardId) {
        let (map, report) = (self.map().expect("a node runs"), self.report(node).expect("it runs"));
        let surveys = [[(report.address.clone(), report)].into()];
        let plan = RecoveryPlan::draw_with(&map, &surveys, &RecoveryOptions::forcing(shard));
        let restart = plan.restarts.iter().find(|it| it.shard == shard).expect("it is forced");
        self.give_order(node, restart);
    }

    /// Call it before ordering that by hand. Pushes to the shard may then end in doubt.
    pub fn expect_recover_of(&mut self, shard: ShardId) {
        self.recovered.insert(shard);
    }

    pub(crate) fn expect_restart(&mut self, restart: &Restart) {
        self.expect_recover_of(restart.shard);
        // A child may have been lost together with every map that had it.
        let is_gone =
            |shard: &ShardId| self.running().iter().all(|node| self.replica(*node, *shard).is_none());
        let gone = Vec::from_iter(self.referee.tenancies.shards().filter(is_gone));
        gone.into_iter().chain(restart.undoes).for_each(|it| self.referee.tenancies.forget(it));
        self.referee.tenancies.expect_restart(restart.shard);
    }

    /// As [`Self::begin_epoch`], for the range that the restart names.
    pub(crate) fn excuse_losses(&mut self, restart: &Restart) {
        self.referee.forget_acknowledged(restart.shard);
        let lanes = restart.range.map(|range| self.lanes_in(range));
        lanes.into_iter().flatten().for_each(|lane| self.ledger.begin_epoch(lane));
    }

    /// Whether the operator has started the shard anew, or one from which it has its rows and sessions.
    pub(crate) fn was_recovered(&self, shard: ShardId) -> bool {
        self.referee.tenancies.ancestry(shard).any(|it| self.recovered.contains(&it))
    }

    /// Carries out one restart, beginning with its node. That must lose no acknowledged push.
    pub fn give_order(&mut self, node: usize, restart: &Restart) {
        assert_eq!(node, self.numbers[&restart.node]);
        self.restart_group(restart.clone(), &self.map().expect("a node runs"));
    }

    fn start_anew(&mut self, may_lose: bool) {
        let mut drawn = None;
        self.eventually(|world| {
            let (plan, options) = world.draw_plan(&RecoveryOptions::emptying()).ok_or("there is no plan")?;
            let map = world.map().expect("a node has answered");
            world.expect_late_halt_of_catalog();
            let doomed: Vec<_> = world.referee.doomed.keys().copied().collect();
            // A shard beside one that has halted may only seem to have gone back. Restarting it must then lose nothing.
            let is_extra =
                |it: &Restart| it.is_on_old_disks && world.has_rolled_back && !doomed.contains(&it.shard);
            let needed = plan.restarts.iter().filter(|it| !is_extra(it));
            let mut named = Vec::from_iter(needed.map(|restart| restart.shard));
            // Only the plan can tell whether a child that the map does not show as an owner has become one.
            named.retain(|it| doomed.contains(it) || *it == ShardId::CATALOG || map.ranges.of(*it).is_some());
            named.sort();
            drawn = Some((plan, options));
            (named == doomed)
                .then_some(())
                .ok_or(format!("recover names the wrong groups: {named:?}, not {doomed:?}"))
        });
        let (mut plan, mut options) = drawn.expect("the check has passed");
        for restart in plan.restarts.iter().filter(|it| it.offer.keep.is_some()) {
            self.count("disaster: the operator names a source");
            let may_have_forked = self.has_rolled_back || self.was_recovered(restart.shard);
            assert!(may_have_forked, "recover asks needlessly: {:?}", restart.remains);
        }
        let problems = self.status().expect("a node has the map").problems;
        for shard in self.referee.doomed.keys() {
            let is_advised = problems.iter().any(|problem| advises_recover(problem, *shard));
            assert!(is_advised, "status does not name recover: shard {shard}, {problems:?}");
        }
        // A second run would also end a halt that a story waits for.
        let may_crash = self.referee.is_rolled_back || !self.referee.may_halt;
        let mut crashes_after =
            (may_crash && self.dice.chance(0.3)).then(|| self.dice.below(MAX_REQUESTS_TO_CRASH));
        let (lost, may_halt) = (Vec::from_iter(self.referee.doomed.keys().copied()), self.referee.may_halt);
        let planned = Vec::from_iter(plan.restarts.iter().map(|restart| restart.shard));
        for _ in 0..MAX_RUNS {
            for restart in &plan.restarts {
                assert!(
                    may_halt || planned.contains(&restart.shard),
                    "a later run names another group: {plan}"
                );
                info!(shard = %restart.shard, "RECOVERS on n{}", self.numbers[&restart.node]);
                self.referee.doomed.remove(&restart.shard);
                self.expect_restart(restart);
                if may_lose && (!restart.is_on_old_disks || lost.contains(&restart.shard)) {
                    self.excuse_losses(restart);
                }
                self.count("disaster: group recovered");
            }
            let outcome = self.run_recover((&plan, &options), crashes_after.take(), false, |_, _| ());
            // Only a claim that is shown meanwhile can spoil a run.
            if let Some(Err(error)) = &outcome {
                assert!(may_halt, "recover fails: {error}");
            }
            let dead = std::mem::take(&mut plan.dead);
            if let Some(Ok(())) = outcome {
                return dead.into_iter().for_each(|node| self.give_up(node));
            }
            self.eventually(|world| {
                (plan, options) = world.draw_plan(&RecoveryOptions::emptying()).ok_or("there is no plan")?;
                let is_due = plan.waiting.is_empty() || !plan.restarts.is_empty();
                is_due.then_some(()).ok_or(format!("a group neither serves nor is recovered: {plan}"))
            });
            if plan.restarts.is_empty() {
                return dead.into_iter().for_each(|node| self.give_up(node));
            }
        }
        panic!("recover keeps failing\n{}", self.picture());
    }
}

/// A problem opens with the groups that have it, as in "the catalog and shards 0, 1: ".
fn advises_recover(problem: &str, shard: ShardId) -> bool {
    let (groups, advice) = problem.split_once(": ").unwrap_or_default();
    groups.split([' ', ',']).any(|word| word == shard.to_string()) && advice.contains("`embedps recover`")
}
