//! Runs in which a parent, its child or the catalog lose their majorities, or go back to old disks, at some step of a split.
//!
//! The operator then runs `recover --empty` until nothing is left to do. It may be interrupted, or forced on sound groups.
//!
//! - Only the ranges that its plan names may lose pushes. For all others every promise holds throughout.
//! - Even they keep the pushes from before the first split, which every disk has. The exception is a range of which the plan says
//!   that its rows are gone, and it may say so only after disks were lost or exchanged.

use std::collections::BTreeMap;

use embedps_admin::{Force, RecoveryOptions, Restart};
use embedps_protocol::{Durability, HashRange, ShardId, Source};
use tracing::info;

use crate::dice::{Dice, ms, us};
use crate::disaster::MAX_REQUESTS_TO_CRASH;
use crate::{Host, LeftBehind, Moment, Plan, World};

/// One for the loss, one for an interruption, and one each for a child and a catalog that halt only afterwards.
const MAX_RECOVERS: usize = 4;
/// They are at least four seconds apart.
const MAX_PLANS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    Destroy,
    Wipe,
    DamageLog,
    PowerOff,
    RollBack,
    /// No fault at all, but `recover --force`.
    Force,
}

struct Disasters {
    world: World,
    dice: Dice,
    /// The disks at earlier times.
    pasts: Vec<Vec<LeftBehind>>,
    /// By lane: a row, and how many pushes of each worker it must keep.
    heirlooms: BTreeMap<usize, (u64, BTreeMap<u32, usize>)>,
    has_lost_disks: bool,
}

/// Returns the world with all faults mended, and every group that refused recovered.
pub(crate) fn suffer_disasters(seed: u64) -> World {
    let (mut dice, mut plan) = (Dice::new(seed.rotate_left(41)), Plan::calm(seed));
    let replicas = dice.pick(&[1, 3, 3, 3, 3, 5]);
    (plan.nodes, plan.settings.replicas) = (replicas.max(2) + dice.pick(&[0, 1, 3, 6]), replicas as u32);
    (plan.settings.shards, plan.settings.grace) = (dice.pick(&[1, 2]), ms(dice.pick(&[3000, 20_000])));
    plan.settings.durability = dice.pick(&[Durability::Disk, Durability::Disk, Durability::Memory]);
    (plan.codec, plan.workload.model_rows, plan.workload.step) = (false, 40, ms(dice.pick(&[60, 150])));
    (plan.limits.checkpoint_period, plan.limits.min_checkpoint_log_bytes) =
        (ms(dice.pick(&[300, 2000])), 8 << 10);
    let world = World::found(plan.splitting(true));
    let mut run =
        Disasters { world, dice, pasts: Vec::new(), heirlooms: BTreeMap::new(), has_lost_disks: false };
    run.leave_heirlooms();
    for _ in 0..run.dice.pick(&[1, 1, 2]) {
        run.world.settle();
        run.pasts.clear();
        for _ in 0..run.dice.between(1..=3) {
            run.pasts
                .push((0..run.world.machines.len()).map(|node| run.world.save_with_mark(node)).collect());
            run.world.await_split(run.dice.pick(&Moment::OF_SPLITS));
            run.world.run_for(run.dice.pick(&[us(0), us(0), us(200), ms(1), ms(5), ms(300)]));
        }
        let force = run.strike();
        run.see_through(force);
    }
    run.world.settle();
    run.require_heirlooms();
    run.world
}

impl Disasters {
    fn leave_heirlooms(&mut self) {
        let world = &mut self.world;
        world.run_for(ms(500));
        self.heirlooms =
            world.ledger.lanes().map(|lane| (lane, world.ledger.saved_in_first_row(lane))).collect();
        for shard in world.shards() {
            let voters = world.voters(shard);
            let index = voters.iter().filter_map(|node| Some(world.replica(*node, shard)?.applied)).max();
            world.eventually(|world| {
                let saved = |node: &usize| {
                    Some(world.machines[*node].disk.image.checkpoints.get(&shard)?.head.position.index)
                };
                voters
                    .iter()
                    .all(|node| saved(node) >= index)
                    .then_some(())
                    .ok_or("no checkpoint is written".into())
            });
        }
    }

    /// Some of the last child, its parent and the catalog.
    fn choose_groups(&mut self) -> Vec<ShardId> {
        let ranges = self.world.ranges();
        let child = ShardId(ranges.tenures().len() as u32 - 1);
        let parent = ranges.parent_of(child).map(|(parent, _)| parent).or(self
            .world
            .referee
            .tenancies
            .ancestry(child)
            .nth(1));
        let mut groups = Vec::from_iter(parent.into_iter().chain([child, ShardId::CATALOG]));
        groups.retain(|group| !ranges.is_abandoned(*group));
        let surely = self.dice.pick(&groups);
        groups.retain(|group| *group == surely || self.dice.chance(0.3));
        groups
    }

    fn choose_victims(&mut self, groups: &[ShardId]) -> Vec<usize> {
        let mut victims = if self.dice.chance(0.2) { self.world.running() } else { Vec::new() };
        for group in groups {
            let mut voters = self.world.voters(*group);
            let spared = self.dice.pick(&[0, 1, 1]) * (voters.len().saturating_sub(1) / 2);
            (0..spared).for_each(|_| _ = voters.swap_remove(self.dice.below(voters.len())));
            victims.extend(voters);
        }
        victims.sort_unstable();
        victims.dedup();
        victims
    }

    fn strike(&mut self) -> Force {
        use Blow::*;
        let groups = self.choose_groups();
        let victims = self.choose_victims(&groups);
        let Self { world, dice, pasts, .. } = self;
        let blow = dice.pick(&[Destroy, Destroy, Wipe, DamageLog, PowerOff, RollBack, RollBack, Force]);
        info!("DISASTER: {blow:?} of {groups:?}, on {victims:?}");
        if blow == Force {
            return embedps_admin::Force::Groups(groups);
        }
        if blow == RollBack {
            world.expect_rollback(false);
        }
        // A child halts if it finds that it has been given a range after all.
        world.allow_halts();
        // Some node must keep the map, or there is no cluster left to recover.
        let keeper = world.running().into_iter().min_by_key(|node| victims.contains(node));
        // The last messages of the dead arrive late, even during `recover`.
        if blow == Destroy && dice.chance(0.7) {
            let (inside, outside) =
                world.sides(&Vec::from_iter(victims.iter().copied().filter(|it| Some(*it) != keeper)));
            let late: Vec<Host> = outside.into_iter().filter(|_| dice.chance(0.7)).collect();
            world.cut(&inside, &late, false, Some(world.now + ms(dice.between(500..=7000))));
            world.run_for(dice.span(us(200)..=ms(60)));
        }
        let (past, has_marks) = (&pasts[dice.below(pasts.len())], dice.chance(0.3));
        self.has_lost_disks |= matches!(blow, Destroy | Wipe | RollBack);
        victims.iter().for_each(|node| world.crash(*node));
        for &node in &victims {
            let has_catalog = world.machines[node].disk.image.checkpoints.contains_key(&ShardId::CATALOG);
            match blow {
                Destroy if Some(node) != keeper => world.destroy(node),
                Wipe if Some(node) != keeper => world.wipe(node),
                DamageLog if Some(node) != keeper || has_catalog => world.damage_log(node),
                RollBack if has_marks => world.move_back(node, &past[node]),
                RollBack => {
                    world.roll_back(node, past[node].image.clone());
                    world.power_off(node);
                }
                _ => world.power_off(node),
            }
        }
        world.run_for(dice.span(ms(10)..=ms(1000)));
        victims.into_iter().for_each(|node| world.start(node));
        world.replenish();
        world.replace_stranded_workers();
        embedps_admin::Force::default()
    }

    /// Until no group needs `recover`, and every worker has had a push to each lane saved meanwhile.
    fn see_through(&mut self, force: Force) {
        let (mut options, mut recovers) = (RecoveryOptions { force, ..RecoveryOptions::emptying() }, 0);
        let mut since = self.world.now;
        for _ in 0..MAX_PLANS {
            let Some((plan, answered)) = self.world.draw_plan(&options) else { continue };
            options = RecoveryOptions::emptying();
            if plan.restarts.is_empty() {
                self.world.mend_all();
                if plan.waiting.is_empty() && self.world.have_all_shown_their_claims(since) {
                    return self.world.end_rollback();
                }
                // The command does not watch a cluster that serves.
                self.world.run_for(ms(4000));
                continue;
            }
            info!("{plan}");
            recovers += 1;
            assert!(
                recovers <= MAX_RECOVERS,
                "a group keeps needing recover\n{plan}\n{}",
                self.world.picture()
            );
            let is_interrupted = recovers == 1 && self.dice.chance(0.3);
            let crashes_after = is_interrupted.then(|| self.dice.below(MAX_REQUESTS_TO_CRASH));
            plan.restarts.iter().for_each(|restart| self.expect(restart));
            let (mut waiting, heirlooms) = (plan.restarts.clone(), &mut self.heirlooms);
            // Just the loss that the plan has told of is excused, and only once its order is given.
            let accept = |world: &mut World, group| {
                // A new catalog may at once send the workers back to a parent.
                let is_due = |it: &mut Restart| {
                    it.shard == group || (group == ShardId::CATALOG && it.undoes.is_some())
                };
                for restart in waiting.extract_if(.., is_due) {
                    let Some(range) = range_at_risk(&restart) else { continue };
                    world.excuse_losses(&restart);
                    heirlooms
                        .retain(|lane, _| !(lacks_rows(&restart) && world.lanes_in(range).contains(lane)));
                }
            };
            self.world.run_recover((&plan, &answered), crashes_after, true, accept);
            since = self.world.now;
        }
        self.world.ledger.judge();
        panic!("a range neither serves nor is recovered\n{}", self.world.picture());
    }

    fn expect(&mut self, restart: &Restart) {
        let world = &mut self.world;
        world.expect_restart(restart);
        let was_pending = world.ranges().parent_of(restart.shard).is_some();
        for (applies, name) in [
            (restart.undoes.is_some(), "recover: a split is undone"),
            (restart.found.is_some(), "recover: the map lacks a split"),
            (was_pending, "recover: a pending child is restarted"),
        ] {
            applies.then(|| world.count(name));
        }
        let is_emptied = range_at_risk(restart).is_some() && lacks_rows(restart);
        assert!(self.has_lost_disks || !is_emptied, "no checkpoint has a range's rows: {restart:?}");
    }

    fn require_heirlooms(&mut self) {
        for (id, saved) in self.heirlooms.values() {
            self.world.eventually(|world| {
                let shard = world.ranges().shard_at(world.ledger.hash(*id));
                let row = world.leader(shard).and_then(|node| world.read_rows(node, shard, &[*id]));
                let row = row.ok_or(format!("a leader serves no pull: shard {shard}"))?;
                let is_whole =
                    saved.iter().all(|(worker, pushes)| row[2 * *worker as usize] >= *pushes as f32);
                assert!(
                    is_whole,
                    "recover loses pushes that every disk had: shard {shard} has {row:?} of {saved:?}"
                );
                Ok(())
            });
        }
    }
}

/// `None` if the plan says that it loses nothing.
fn range_at_risk(restart: &Restart) -> Option<HashRange> {
    restart.range.filter(|_| restart.is_on_old_disks || !(restart.alive && restart.intact.is_some()))
}

fn lacks_rows(restart: &Restart) -> bool {
    matches!(restart.source, Source::Nothing | Source::DamagedRelic(_)) || restart.remains[0].is_partial
}
