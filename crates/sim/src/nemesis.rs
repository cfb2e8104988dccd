//! Deals faults at random, within the fault model, and aims half of them at a delicate moment.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{NodeReport, Phase, ShardId};

use crate::dice::{ms, us};
use crate::fault_model::{FaultModel, Harm, groups};
use crate::ledger::MAX_WORKERS;
use crate::splits::OpenCut;
use crate::time::Agenda;
use crate::worker::WorkerEvent;
use crate::{Cut, DiskHealth, Host, Image, LeftBehind, Moment, World};

/// The nemesis adds no node beyond this many machines, and destroys none that it could not replace.
const MAX_MACHINES: usize = 14;
const PURCHASE_PAUSE: Duration = ms(10_000);
const AIM_PATIENCE: Duration = ms(600);

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Fault {
    Crash,
    CrashMany,
    PowerLoss,
    PowerLossMany,
    /// The process exits in the middle of a write, and gives up its mark.
    FailedSync,
    Wipe,
    DamageLog,
    DamageEntry,
    DamageCheckpoint,
    Rollback,
    /// The node cannot tell it from a power loss.
    RollbackAndReboot,
    /// The node runs on another machine for a while, and returns to the disk and the mark that it left.
    StaleMark,
    Destroy,
    AddNode,
    Drain,
    Stop,
    RollingRestart,
    Pause,
    SlowCpu,
    Isolate,
    Split,
    CutLink,
    CutWorker,
    HangDisk,
    FillDisk,
    LimitMemory,
    CatalogDown,
    DropTable,
    ReplaceWorker,
    /// This and the next two come only with splits.
    SleepWorker,
    CancelSplit,
    /// No fault, but the start of a snapshot that is read later.
    TakeCut,
}

impl Fault {
    /// Those that a plan draws from. It adds [`Self::SlowCpu`] by its seed.
    #[rustfmt::skip]
    pub(crate) const ALL: [Self; 28] = {
        use Fault::*;
        [
            Crash, CrashMany, PowerLoss, PowerLossMany, FailedSync, Wipe, DamageLog, DamageEntry, DamageCheckpoint,
            Rollback, RollbackAndReboot, StaleMark, Destroy, AddNode, Drain, Stop, RollingRestart, Pause, Isolate,
            Split, CutLink, CutWorker, HangDisk, FillDisk, LimitMemory, CatalogDown, DropTable, ReplaceWorker,
        ]
    };
}

/// The second half of a fault.
enum Sequel {
    Start(usize),
    /// Waits for the end of an orderly stop in memory mode, and then deals a fault to what it has left.
    AfterStop(usize),
    MoveBack(usize, Box<LeftBehind>),
    /// To what an earlier stop left.
    RollBack(usize, Box<Image>),
    Resume(usize),
    SpeedUp(usize),
    Mend(Cut),
    MendDisk(usize),
    LiftMemoryLimit(usize),
    /// Takes a drained machine away, whether or not it is empty by now.
    Retire(usize),
    /// Restarts this node, and then those after it.
    Roll(usize),
    ReadCut(OpenCut),
}

pub(crate) struct Nemesis<'a> {
    world: &'a mut World,
    model: FaultModel,
    sequels: Agenda<Sequel>,
    snapshots: BTreeMap<usize, Image>,
}

impl<'a> Nemesis<'a> {
    /// Deals the plan's faults, and then ends them all.
    pub(crate) fn torment(world: &'a mut World) {
        let end = world.now + world.plan.torment;
        let snapshots = (0..world.machines.len()).map(|node| (node, world.snapshot(node))).collect();
        let mut nemesis = Self { world, model: FaultModel::default(), sequels: Agenda::default(), snapshots };
        if nemesis.world.plan.tight_memory {
            nemesis.tighten_memory();
        }
        while nemesis.world.now < end {
            let gap = nemesis.world.plan.fault_gap;
            let gap = nemesis.world.dice.span(gap / 16..=gap * 4);
            nemesis.wait(gap);
            nemesis.take_snapshot();
            nemesis.world.push_upgrade_on();
            let fault = nemesis.world.dice.pick(&nemesis.world.plan.faults);
            nemesis.deal(fault);
            nemesis.world.splits.aimed = None;
        }
        nemesis.wait(ms(500));
        nemesis.world.mend_all();
        let mut next_purchase = nemesis.world.now;
        nemesis.world.once_repaired(|world| {
            let mut limited: Vec<_> = (0..world.machines.len()).collect();
            limited.retain(|node| !lift_memory_limit(world, &mut nemesis.model, *node));
            limited.retain(|node| !lift_memory_limit_in_order(world, *node));
            limited.iter().for_each(|node| move_sole_copies(world, *node));
            // Two full nodes can each keep the other from being restarted. The operator does as their error says.
            if limited.len() > 1 && limited.iter().all(|node| is_pinned(world, *node)) {
                world.add_node();
            }
            // And as `status` says, if a repair or a drain fits nowhere. The node may take a while to be heard of.
            let is_short = world.status().is_some_and(|status| status.shortfall.is_some());
            if is_short && !limited.is_empty() && world.now >= next_purchase {
                next_purchase = world.now + PURCHASE_PAUSE;
                world.add_node();
            }
            let complaint = format!("the cluster never heals enough for a restart: of {limited:?}");
            limited.is_empty().then_some(()).ok_or(complaint)
        });
    }

    /// From full to half full, so that some repairs and drains fit and others do not.
    fn tighten_memory(&mut self) {
        let world = &mut *self.world;
        let most_bytes = world.reports().values().map(|report| report.row_bytes).max().unwrap_or(0);
        let (usual, unequal_share) =
            (world.dice.between(most_bytes..=2 * most_bytes), world.dice.pick(&[0.0, 0.4]));
        for node in 0..world.machines.len() {
            let other = world.dice.between(usual / 2..=2 * usual);
            let limit = if world.dice.chance(unequal_share) { other } else { usual };
            world.set_memory_limit(node, limit);
        }
        self.follow_up(Sequel::Roll(0));
    }

    fn wait(&mut self, span: Duration) {
        let deadline = self.world.now + span;
        while let Some((due, sequel)) = self.sequels.take(deadline) {
            self.world.run_for(due.saturating_sub(self.world.now));
            self.follow_up(sequel);
        }
        self.world.run_for(deadline.saturating_sub(self.world.now));
    }

    /// From shorter than a heartbeat to longer than most grace periods.
    fn outage(&mut self) -> Duration {
        let shortest = self.world.dice.pick(&[ms(2), ms(150), ms(150)]);
        self.world.dice.span(shortest..=ms(5000))
    }

    fn later(&mut self, sequel: Sequel) {
        let due = self.world.now + self.outage();
        self.sequels.add(due, sequel);
    }

    fn take_snapshot(&mut self) {
        let node = self.world.dice.below(self.world.machines.len());
        let image = self.world.snapshot(node);
        if image.is_sound() {
            self.snapshots.insert(node, image);
        }
    }

    fn standing_machines(&self) -> Vec<usize> {
        (0..self.world.machines.len()).filter(|node| !self.world.machines[*node].destroyed).collect()
    }

    fn any_group(&mut self) -> ShardId {
        let groups: Vec<_> = groups(self.world).collect();
        self.world.dice.pick(&groups)
    }

    /// The victim, and the node that it was dealing with, if any.
    fn aim(&mut self, fault: Fault) -> (usize, Option<usize>) {
        if self.world.can_split() && self.world.dice.chance(0.6) {
            let moment = self.world.dice.pick(&Moment::OF_SPLITS);
            let nodes = self.world.await_split(moment);
            if let Some(mut nodes) = nodes.filter(|it| it.iter().all(|node| self.world.pid(*node).is_some()))
            {
                self.world.splits.aimed = Some((moment, fault));
                nodes.rotate_left(self.world.dice.below(2));
                return (nodes[0], Some(nodes[1]).filter(|other| *other != nodes[0]));
            }
        }
        let any_moment = self.world.dice.pick(&Moment::ALL);
        let moment = match fault {
            Fault::FailedSync => Some(Moment::Writing),
            _ => self.world.dice.chance(0.5).then_some(any_moment),
        };
        if let Some(nodes) = moment.and_then(|moment| self.world.await_moment(moment, AIM_PATIENCE)) {
            self.world.count("nemesis: aimed at a moment");
            if fault != Fault::FailedSync && self.world.dice.chance(0.6) {
                let lag = self.world.dice.span(us(50)..=ms(30));
                self.world.run_for(lag);
            }
            let which = self.world.dice.below(2);
            let (node, other) = (nodes[which], nodes[1 - which]);
            if nodes.iter().all(|node| !self.world.machines[*node].destroyed) {
                return (node, (other != node).then_some(other));
            }
        }
        let (group, machines) = (self.any_group(), self.standing_machines());
        let leader = self.world.leader(group).filter(|_| self.world.dice.chance(0.5));
        (leader.unwrap_or_else(|| self.world.dice.pick(&machines)), None)
    }

    /// The node, and any number of others.
    fn with_others(&mut self, node: usize) -> Vec<usize> {
        let (share, mut nodes) = (self.world.dice.pick(&[0.3, 0.6, 1.0]), self.standing_machines());
        nodes.retain(|other| *other == node || self.world.dice.chance(share));
        nodes
    }

    /// If the fault model allows it, does `harm` to each node and starts it again later.
    fn strike(&mut self, nodes: &[usize], harms: &[Harm<'_>], harm: impl Fn(&mut World, usize)) -> bool {
        let is_admitted = self.model.admit(self.world, nodes, harms);
        self.world.count(if is_admitted { "nemesis: admitted" } else { "nemesis: beyond the fault model" });
        for node in nodes.iter().filter(|_| is_admitted) {
            harm(self.world, *node);
            self.later(Sequel::Start(*node));
        }
        is_admitted
    }

    fn deal(&mut self, fault: Fault) {
        let (node, partner) = self.aim(fault);
        let partner = partner.filter(|_| self.world.dice.chance(0.6));
        let some = partner.map_or_else(|| self.with_others(node), |partner| vec![node, partner]);
        let group = self.any_group();
        match fault {
            Fault::Crash => _ = self.strike(&[node], &[Harm::Crash], World::crash),
            Fault::CrashMany => {
                _ = self.strike(&some, &[Harm::Crash], World::crash) || self.stop_in_memory(&some)
            }
            Fault::Stop => {
                _ = self.stop_in_memory(&[node]) || self.strike(&[node], &[Harm::Stop], World::stop)
            }
            Fault::PowerLoss | Fault::FailedSync => {
                _ = self.strike(&[node], &[Harm::Reboot], World::power_off)
            }
            Fault::PowerLossMany => {
                _ = self.strike(&some, &[Harm::Reboot], World::power_off) || self.stop_in_memory(&some)
            }
            Fault::Wipe => _ = self.strike(&[node], &[Harm::Loss], World::wipe),
            Fault::DamageLog => match self.snapshots.get(&node).cloned() {
                Some(image) if self.world.dice.chance(0.4) => {
                    let harms = [Harm::Loss, Harm::Rollback(&image)];
                    self.strike(&[node], &harms, |world, node| world.roll_back_log(node, image.clone()));
                }
                _ => _ = self.strike(&[node], &[Harm::Loss], World::damage_start_of_log),
            },
            Fault::DamageCheckpoint
                if self.world.machines[node].disk.image.checkpoints.contains_key(&group) =>
            {
                let harms = [Harm::Crash, Harm::Damage(group)];
                let donor = self.world.dice.below(self.world.machines.len());
                let other = match self.world.dice.below(4) {
                    0 => self.snapshots.get(&node).cloned(),
                    1 if donor != node => Some(self.world.snapshot(donor)),
                    _ => None,
                };
                self.strike(&[node], &harms, |world, node| match &other {
                    Some(image) => world.replace_checkpoint(node, group, image),
                    None => world.damage_checkpoint(node, group),
                });
            }
            Fault::DamageEntry if self.world.is_on_disk(group) => {
                self.strike(&[node], &[Harm::Damage(group)], |world, node| world.damage_entry(node, group));
            }
            Fault::Rollback | Fault::RollbackAndReboot => {
                if let Some(image) = self.snapshots.get(&node).cloned() {
                    self.roll_back(node, &image, fault == Fault::RollbackAndReboot);
                }
            }
            Fault::StaleMark => self.move_away(node),
            Fault::Destroy => self.destroy(node),
            Fault::AddNode if self.world.machines.len() < MAX_MACHINES => _ = self.world.add_node(),
            Fault::Drain => self.drain(node),
            Fault::RollingRestart => self.follow_up(Sequel::Roll(0)),
            Fault::Pause => self.pause(node),
            Fault::SlowCpu => {
                let times = self.world.dice.scale(2..=100) as u32;
                self.world.slow_down(node, times);
                self.later(Sequel::SpeedUp(node));
            }
            Fault::Isolate => self.cut(self.world.sides(&[node])),
            Fault::Split => self.cut(self.world.sides(&some)),
            Fault::CutLink => {
                let other = self.world.dice.pick(&some);
                self.cut((vec![Host::Node(node)], vec![Host::Node(other)]));
            }
            Fault::CutWorker => {
                let worker = Host::Worker(self.world.dice.below(self.world.workers.len()));
                self.cut((vec![worker], self.world.sides(&some).0));
            }
            Fault::HangDisk | Fault::FillDisk => {
                self.world.set_disk(
                    node,
                    if fault == Fault::HangDisk { DiskHealth::Hung } else { DiskHealth::Full },
                );
                self.later(Sequel::MendDisk(node));
            }
            Fault::LimitMemory => {
                let used = self.world.report(node).map_or(0, |report| report.row_bytes);
                let limit = self.world.dice.between(used / 2..=used + used / 4);
                if self.strike(&[node], &[Harm::Crash], World::crash) {
                    self.world.set_memory_limit(node, limit);
                    self.sequels.add(self.world.now, Sequel::Start(node));
                    self.later(Sequel::LiftMemoryLimit(node));
                }
            }
            Fault::CatalogDown => {
                let mut voters = self.world.voters(ShardId::CATALOG);
                voters.truncate(voters.len() / 2 + 1);
                if !self.strike(&voters, &[Harm::Crash], World::crash) {
                    voters.into_iter().for_each(|node| self.pause(node));
                }
            }
            Fault::DropTable => {
                let worker = self.world.dice.below(self.world.workers.len());
                self.world.run_worker(worker, WorkerEvent::DropScratch);
            }
            Fault::SleepWorker => {
                let (worker, span) = (self.world.dice.below(self.world.workers.len()), self.outage() * 3);
                self.world.put_worker_to_sleep(worker, span);
            }
            Fault::CancelSplit => self.world.cancel_split(),
            Fault::TakeCut => {
                self.world.take_cut().into_iter().for_each(|cut| self.later(Sequel::ReadCut(cut)))
            }
            // Two are held back to replace stranded ones.
            Fault::ReplaceWorker if self.world.workers.len() < MAX_WORKERS - 2 => self.replace_worker(),
            Fault::DamageCheckpoint | Fault::DamageEntry | Fault::AddNode | Fault::ReplaceWorker => {}
        }
    }

    /// Any number of nodes may be stopped in good order, also where they may not crash. False unless in memory mode.
    fn stop_in_memory(&mut self, nodes: &[usize]) -> bool {
        if self.world.is_on_disk(ShardId(0)) {
            return false;
        }
        for &node in nodes {
            self.world.stop(node);
            self.sequels.add(self.world.now, Sequel::AfterStop(node));
            let lag = self.world.dice.span(us(50)..=ms(150));
            self.world.run_for(lag);
            let is_stopping = self.world.machines[node].process.is_some();
            if is_stopping
                && self.world.dice.chance(0.3)
                && self.strike(&[node], &[Harm::Crash], World::crash)
            {
                self.world.count("fault: stop cut short");
            }
        }
        true
    }

    fn after_stop(&mut self, node: usize) {
        let image = self.world.snapshot(node);
        match self.world.dice.below(6) {
            0 | 1 => _ = self.strike(&[node], &[Harm::Reboot], World::power_off),
            2 => self.move_away(node),
            3 if image.is_sound() => {
                let due = self.world.now + self.outage() + self.outage();
                self.sequels.add(due, Sequel::RollBack(node, Box::new(image)));
            }
            _ => {}
        }
        self.later(Sequel::Start(node));
    }

    fn pause(&mut self, node: usize) {
        self.world.pause(node);
        self.later(Sequel::Resume(node));
    }

    fn cut(&mut self, (mut from, mut to): (Vec<Host>, Vec<Host>)) {
        if self.world.dice.chance(0.5) {
            std::mem::swap(&mut from, &mut to);
        }
        let ends = self.world.now + self.outage();
        let (both_ways, holds) = (self.world.dice.chance(0.6), self.world.dice.chance(0.3));
        let cut = self.world.cut(&from, &to, both_ways, holds.then_some(ends));
        self.sequels.add(ends, Sequel::Mend(cut));
    }

    fn roll_back(&mut self, node: usize, image: &Image, reboots: bool) -> bool {
        self.strike(&[node], &[Harm::Rollback(image)], |world, node| {
            world.roll_back(node, image.clone());
            if reboots {
                world.power_off(node);
            }
        })
    }

    fn move_away(&mut self, node: usize) {
        if self.strike(&[node], &[Harm::Reboot], World::crash) {
            let left = self.world.move_away(node);
            let due = self.world.now + self.outage() + self.outage();
            self.sequels.add(due, Sequel::MoveBack(node, Box::new(left)));
        }
    }

    fn move_back(&mut self, node: usize, left: &LeftBehind) {
        if left.image.is_sound()
            && !self.world.machines[node].destroyed
            && self.model.admits_stale_mark(self.world, &left.image)
            && self.strike(&[node], &[Harm::Rollback(&left.image)], |world, node| world.move_back(node, left))
        {
            self.model.note_stale_mark(self.world, &left.image);
        }
    }

    /// Whether the cluster could do without this node, or could be given another.
    fn can_spare(&self, node: usize) -> bool {
        self.world.machines.len() < MAX_MACHINES || self.world.machines[node].draining
    }

    fn destroy(&mut self, node: usize) {
        if self.can_spare(node) && self.strike(&[node], &[Harm::Loss], World::destroy) {
            self.world.replenish();
        }
    }

    fn drain(&mut self, node: usize) {
        let Some(leader) = self.world.leader(ShardId::CATALOG).filter(|_| self.can_spare(node)) else {
            return;
        };
        self.world.begin_drain(leader, node);
        self.world.replenish();
        if self.world.dice.chance(0.5) {
            self.sequels.add(self.world.now + ms(3000), Sequel::Retire(node));
        }
    }

    fn replace_worker(&mut self) {
        let old = self.world.dice.below(self.world.workers.len());
        if self.world.workers[old].as_ref().is_some_and(|worker| !worker.closed) {
            let crashes = self.world.dice.chance(0.5);
            self.world.run_worker(old, if crashes { WorkerEvent::End } else { WorkerEvent::Close });
            self.world.add_worker();
        }
    }

    fn follow_up(&mut self, sequel: Sequel) {
        let machines = &self.world.machines;
        match sequel {
            Sequel::Start(node) | Sequel::AfterStop(node)
                if machines[node].process.as_ref().is_some_and(|it| it.stopping) =>
            {
                self.sequels.add(self.world.now + ms(50), sequel);
            }
            Sequel::Start(node) => self.world.start(node),
            Sequel::AfterStop(node) | Sequel::RollBack(node, _) if machines[node].destroyed => {}
            Sequel::AfterStop(node) => self.after_stop(node),
            Sequel::RollBack(node, image) => {
                let reboots = self.world.dice.chance(0.5);
                if self.roll_back(node, &image, reboots) {
                    self.world.count("fault: disk of an earlier stop");
                }
            }
            Sequel::MoveBack(node, left) => self.move_back(node, &left),
            Sequel::SpeedUp(node) => self.world.slow_down(node, 1),
            Sequel::Resume(node) => self.world.resume(node),
            Sequel::Mend(cut) => self.world.mend(cut),
            Sequel::MendDisk(node) => self.world.set_disk(node, DiskHealth::Sound),
            Sequel::LiftMemoryLimit(node) => _ = lift_memory_limit(self.world, &mut self.model, node),
            Sequel::Retire(node) => self.destroy(node),
            Sequel::Roll(node) if node < machines.len() => {
                if self.strike(&[node], &[Harm::Stop], World::stop) {
                    self.sequels.add(self.world.now, Sequel::Start(node));
                }
                let pause = self.world.dice.span(ms(100)..=ms(1500));
                self.sequels.add(self.world.now + pause, Sequel::Roll(node + 1));
            }
            Sequel::Roll(_) => {}
            Sequel::ReadCut(cut) => _ = self.world.read_cut(cut),
        }
    }
}

/// Restarts the node with its usual limit, if the fault model allows a restart. Says whether it has that now.
fn lift_memory_limit(world: &mut World, model: &mut FaultModel, node: usize) -> bool {
    let usual = world.plan.memory_limit(node);
    let is_limited = world.machines[node].row_bytes != usual && !world.machines[node].destroyed;
    if is_limited && !model.admit(world, &[node], &[Harm::Crash]) {
        return false;
    }
    if is_limited {
        world.crash(node);
        world.set_memory_limit(node, usual);
        world.start(node);
    }
    true
}

/// As [`lift_memory_limit`], by an orderly stop. Nothing else leads on if a group waits for a replica that has no room.
fn lift_memory_limit_in_order(world: &mut World, node: usize) -> bool {
    let is_bounded = world.plan.limits.overdraft_bytes < u64::MAX;
    let waits_for_room = |report: NodeReport| {
        (report.out_of_memory && report.replicas.iter().any(|it| !it.fresh))
            || lacks_room_for_vote(world, &report)
    };
    if !is_bounded || !world.report(node).is_some_and(waits_for_room) {
        return false;
    }
    world.stop(node);
    assert!(world.run_until(ms(60_000), |world| world.pid(node).is_none()), "a full node does not stop");
    world.set_memory_limit(node, world.plan.memory_limit(node));
    world.start(node);
    true
}

/// Whether a shard has no leader, and its voter on this node cannot hold the next piece of its copy.
///
/// A real node is over its limit by then, and says so. Here a piece may be larger than the whole overdraft.
fn lacks_room_for_vote(world: &World, report: &NodeReport) -> bool {
    let limits = &world.plan.limits;
    let most_bytes = report.memory_limit_bytes.saturating_add(limits.overdraft_bytes.saturating_mul(3) / 2);
    let mut copies = report.replicas.iter().filter(|it| it.phase == Phase::Copying && !it.whole);
    report.row_bytes + limits.piece_bytes as u64 > most_bytes
        && copies.any(|it| {
            it.shard != ShardId::CATALOG && it.members.is_voter(it.id) && world.leader(it.shard).is_none()
        })
}

/// Whether a shard would lose its majority with this node, and has no node with room to rebuild a replica on.
/// Any other obstacle to a restart is the cluster's to remove.
fn is_pinned(world: &World, node: usize) -> bool {
    let replicas = world.plan.settings.replicas as usize;
    let has_room = |other: &usize| {
        let machine = &world.machines[*other];
        let is_full = world.report(*other).is_some_and(|report| report.out_of_memory);
        !(machine.destroyed || machine.draining || is_full)
    };
    world.shards().into_iter().any(|shard| {
        let (holders, others): (Vec<_>, Vec<_>) = (0..world.machines.len())
            .partition(|other| world.replica(*other, shard).is_some_and(|it| it.members.is_voter(it.id)));
        let is_bare = holders.len() < replicas && holders.len() <= replicas / 2 + 1;
        is_bare && holders.contains(&node) && !others.iter().any(has_room)
    })
}

/// A shard with one replica in memory survives no restart, so the operator must drain its node first.
fn move_sole_copies(world: &mut World, node: usize) {
    let is_sole = world.plan.settings.replicas == 1 && !world.is_on_disk(ShardId(0));
    if is_sole && world.shards().into_iter().any(|shard| world.voters(shard) == [node]) {
        if !std::mem::replace(&mut world.machines[node].draining, true) {
            world.replenish();
        }
        if let Err(refusal) = world.try_drain(node) {
            let lacks_room = refusal.contains("do not fit") || refusal.contains("add a node first");
            assert!(lacks_room, "a drain is refused: {refusal}");
            world.add_node();
            world.run_for(ms(2000));
        }
    }
}
