//! Losses beyond the fault model. The shards that they hit must refuse until the operator overrides that.

use std::sync::Arc;

use embedps_admin::{Force, RecoveryOptions, RecoveryPlan, Reports, Restart, Review};
use embedps_protocol::{ClusterMap, Durability, OrderStep, Phase, ShardId};
use tracing::info;

use crate::dice::ms;
use crate::fault_model::Standing;
use crate::{Weather, World};

/// `embedps recover` looks this many times, a second apart, before it calls a majority lost.
const SURVEYS: usize = 4;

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

    /// Takes the command's steps. The nodes that are given up stay out of the operator's sight.
    pub fn restart_group(&mut self, mut restart: Restart, map: &Arc<ClusterMap>) {
        self.expect_restart(&restart);
        let random = self.dice.bits();
        let tell = |world: &mut Self, restart: &Restart, step| {
            let (node, newest) = (world.numbers[&restart.node], world.map().expect("a node runs"));
            let map = restart.map_for_order(map, &newest);
            world.insist("recover", |_| Some(node), &restart.step(step, random, map.clone()));
        };
        tell(self, &restart, OrderStep::Stop);
        self.eventually(|world| {
            let mut reports = world.reports();
            reports.retain(|node, _| !restart.given_up.contains(node));
            match Review::of([&restart], &world.map().expect("a node runs"), &reports).remove(0) {
                Review::Begin => Ok(()),
                Review::StopAgain(better) => {
                    world.count("disaster: another source is chosen after the stop");
                    restart = *better;
                    tell(world, &restart, OrderStep::Stop);
                    Err("recover keeps choosing again".into())
                }
                Review::RuleOut(leader, op) => {
                    world.count("disaster: a split is ruled out");
                    world.tell(world.numbers[&leader], op);
                    Err("recover cannot rule a split out".into())
                }
                Review::Wait(why) => Err(why),
                Review::Abandon(why) => panic!("recover is abandoned: {why}"),
            }
        });
        let pending = restart.undoes.filter(|child| self.ranges().parent_of(*child).is_some());
        assert!(pending.is_none(), "a late message could still end a split that recover undoes: {pending:?}");
        tell(self, &restart, OrderStep::Begin);
        self.referee.tenancies.saw_restart(restart.shard);
    }

    /// Watches as `embedps recover` does, and returns its plan with the map that it goes by.
    pub fn watch_and_plan(&mut self, options: &RecoveryOptions) -> Option<(RecoveryPlan, Arc<ClusterMap>)> {
        let pause = if options.force == Force::default() { ms(1000) } else { ms(0) };
        let mut survey = || {
            self.run_for(pause);
            self.reports()
        };
        let surveys: Vec<_> = (0..SURVEYS).map(|_| survey()).collect();
        self.map().map(|map| self.plan_recovery(&map, &surveys, options))
    }

    /// Of several lines of maps, the operator keeps [the one that a story names](Self::kept_line), or else any.
    fn plan_recovery(
        &self,
        map: &Arc<ClusterMap>,
        surveys: &[Reports],
        options: &RecoveryOptions,
    ) -> (RecoveryPlan, Arc<ClusterMap>) {
        let held = self.machines.iter().filter_map(|machine| machine.process.as_ref()?.node.map());
        let held: Vec<_> = held.cloned().collect();
        let draw = |options: &RecoveryOptions| RecoveryPlan::draw_among(map, &held, surveys, options);
        let (lines, mut options) = (draw(options).0.lines, options.clone());
        if lines.is_undecided {
            info!("{lines}");
            assert!(
                self.has_rolled_back || self.was_recovered(ShardId::CATALOG),
                "recover asks needlessly: {lines}"
            );
            let nodes = Vec::from_iter(lines.rivals.iter().flat_map(|line| &line.nodes));
            let keeping = |node: &embedps_protocol::Address| {
                let mut options = options.clone();
                options.keep.insert(ShardId::CATALOG, node.to_string());
                options
            };
            let named = nodes.iter().find(|node| Some(self.numbers[**node]) == self.kept_line);
            let mut any = nodes.iter().cycle().skip(map.version as usize % nodes.len()).take(nodes.len());
            let allowed = || any.find(|node| draw(&keeping(node)).0.lines.check(&keeping(node)).is_ok());
            options = keeping(named.or_else(allowed).unwrap_or(&nodes[0]));
        }
        draw(&choose_sources(draw(&options).0, &options))
    }

    fn start_anew(&mut self, may_lose: bool) {
        let mut drawn = None;
        self.eventually(|world| {
            let (plan, map) =
                world.watch_and_plan(&RecoveryOptions::emptying()).ok_or("no node has a map")?;
            world.expect_late_halt_of_catalog();
            let doomed: Vec<_> = world.referee.doomed.keys().copied().collect();
            let mut named: Vec<_> = plan.restarts.iter().map(|restart| restart.shard).collect();
            // Only the plan can tell whether a child that the map does not show as an owner has become one.
            named.retain(|it| doomed.contains(it) || *it == ShardId::CATALOG || map.ranges.of(*it).is_some());
            named.sort();
            drawn = Some((plan, map));
            (named == doomed)
                .then_some(())
                .ok_or(format!("recover names the wrong groups: {named:?}, not {doomed:?}"))
        });
        let (plan, map) = drawn.expect("the check has passed");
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
        // A new catalog may at once send the workers back to a parent.
        for restart in plan.restarts.iter().filter(|_| may_lose && self.plan.splits).collect::<Vec<_>>() {
            self.expect_restart(restart);
            self.excuse_losses(restart);
        }
        for restart in &plan.restarts {
            let (shard, node) = (restart.shard, self.numbers[&restart.node]);
            info!(%shard, "RECOVERS on n{node}");
            self.referee.doomed.remove(&shard);
            if may_lose {
                self.excuse_losses(restart);
            }
            self.restart_group(restart.clone(), &map);
            self.count("disaster: group recovered");
        }
        plan.dead.into_iter().for_each(|node| self.give_up(node));
    }
}

/// Where the plan asks, the operator keeps the source for which it shows the most pushes.
fn choose_sources(plan: RecoveryPlan, options: &RecoveryOptions) -> RecoveryOptions {
    let pushes = |what: &str| what.split(' ').find_map(|word| word.parse::<u64>().ok());
    let chosen = plan.forks.into_iter().filter_map(|fork| {
        info!("{fork}");
        let (name, _) = fork.sources.into_iter().rev().max_by_key(|(_, what)| pushes(what))?;
        Some((fork.shard, name))
    });
    RecoveryOptions { keep: options.keep.clone().into_iter().chain(chosen).collect(), ..options.clone() }
}

/// A problem opens with the groups that have it, as in "the catalog and shards 0, 1: ".
fn advises_recover(problem: &str, shard: ShardId) -> bool {
    let (groups, advice) = problem.split_once(": ").unwrap_or_default();
    groups.split([' ', ',']).any(|word| word == shard.to_string()) && advice.contains("`embedps recover`")
}
