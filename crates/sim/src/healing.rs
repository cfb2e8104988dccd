//! The end of every run: once the faults stop, everything must come right by itself, and in bounded time.
//!
//! The cluster must heal under load. Then the workers rest, every push must get its answer, every replica must
//! hold exactly the saved pushes, and the replicas of each shard must be equal to the bit.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Duration;

use embedps_protocol::{Address, Answer, MAX_STALENESS, NodeState, Op, Phase, Placement, Ruling, ShardId};
use embedps_table::Cursor;
use tracing::info;

use crate::dice::ms;
use crate::machine::Machine;
use crate::worker::MORTAL;
use crate::{DiskHealth, Weather, World};

/// How long any one stage of healing may take, beyond the grace period.
const PATIENCE: Duration = ms(60_000);
const LOOK_PERIOD: Duration = ms(100);
/// How often to start a comparison again because the shard's members changed under it.
const DIGEST_ATTEMPTS: usize = 10;

impl World {
    /// Runs until `check` passes. If it never does, fails with what it last said.
    pub fn eventually(&mut self, check: impl FnMut(&mut Self) -> Result<(), String>) {
        self.eventually_after(self.now + self.plan.settings.grace, check);
    }

    /// For a check that needs repairs. At level 2, a zone that is destroyed loses its votes as soon as any node, and only its rebuild waits.
    pub(crate) fn once_repaired(&mut self, mut check: impl FnMut(&mut Self) -> Result<(), String>) {
        let (start, grace) = (self.now, self.plan.settings.grace);
        if !self.is_zone_destroyed() {
            // A delayed announcement can add a node to the map after its destruction, and so tip its zone.
            let known = self.destroyed_but_active();
            let is_tipped =
                |world: &Self| world.is_zone_destroyed() && !world.destroyed_but_active().is_subset(&known);
            self.eventually(|world| if is_tipped(world) { Ok(()) } else { check(world) });
            if !is_tipped(self) {
                return;
            }
        }
        let spent = self.now - start;
        let takes_votes = self.map().is_some_and(|map| map.level >= embedps_protocol::Level::SECOND);
        self.eventually_after(start + grace, |world| {
            let has_dead_voter =
                |it: &_| world.voters(*it).iter().any(|node| world.machines[*node].destroyed);
            let group = world
                .shards()
                .into_iter()
                .chain([ShardId::CATALOG])
                .find(has_dead_voter)
                .filter(|_| takes_votes);
            group.map_or(Ok(()), |it| Err(format!("a lost zone keeps its vote: shard {it}")))
        });
        self.eventually_after(self.now - spent + grace * embedps_protocol::Settings::ZONE_GRACES, check);
    }

    fn eventually_after(&mut self, due: Duration, mut check: impl FnMut(&mut Self) -> Result<(), String>) {
        let deadline = due + PATIENCE;
        while let Err(complaint) = check(self) {
            if self.now > deadline {
                // A broken promise is the graver news, and often the cause.
                self.ledger.judge();
                panic!("{complaint}\n{}", self.picture());
            }
            self.run_for(LOOK_PERIOD);
        }
    }

    /// Whether most of a zone has been destroyed, and is yet to be given up.
    fn is_zone_destroyed(&self) -> bool {
        let is_destroyed = |node: &Address| self.machines[self.numbers[node]].destroyed;
        self.map().is_some_and(|map| !map.absent_zones(is_destroyed).is_empty())
    }

    /// The destroyed nodes that the map holds to be active.
    fn destroyed_but_active(&self) -> BTreeSet<usize> {
        let Some(map) = self.map() else { return BTreeSet::new() };
        let active = map.nodes.iter().filter(|(_, info)| info.state == NodeState::Active);
        active.map(|(node, _)| self.numbers[node]).filter(|node| self.machines[*node].destroyed).collect()
    }

    /// Runs until the cluster is healthy, and every group is where it should be and nowhere else.
    pub fn settle(&mut self) {
        self.once_repaired(|world| world.check_settled());
    }

    /// Runs until each of these shards has served a pull and saved a push that were begun after now.
    pub fn await_service(&mut self, shards: &[ShardId]) {
        let since = self.now;
        self.eventually(|world| {
            shards.iter().try_for_each(|shard| match world.service(*shard, since) {
                service if service.pulls_served > 0 && service.pushes_saved > 0 => Ok(()),
                service => Err(format!("a shard gives the workers no service: shard {shard}, {service:?}")),
            })
        });
    }

    /// Ends every fault that can be ended, and the bad weather.
    pub fn mend_all(&mut self) {
        info!("ALL FAULTS END");
        (self.weather, self.splits.is_growing) = (Weather::CALM, false);
        self.network.mend_all();
        self.replace_stranded_workers();
        for node in 0..self.machines.len() {
            // It holds nothing, and is started again with a line that names living nodes.
            if self.is_stranded(node) {
                self.crash(node);
            }
            self.machines[node].cpu.slowdown = 1;
            self.machines[node].cpu.entry_cost = Duration::ZERO;
            self.machines[node].disk.delay = Duration::ZERO;
            self.do_queued_rows_at_full_speed(node);
            if self.machines[node].disk.health != DiskHealth::Sound {
                self.set_disk(node, DiskHealth::Sound);
            }
            if self.machines[node].process.as_ref().is_some_and(|process| process.paused) {
                self.resume(node);
            }
        }
        let is_stopping = |machine: &Machine| machine.process.as_ref().is_some_and(|it| it.stopping);
        self.run_until(PATIENCE, |world| !world.machines.iter().any(is_stopping));
        (0..self.machines.len()).for_each(|node| self.start(node));
    }

    /// A catalog that has rebooted waits for half of its nodes. If more were destroyed, it takes `recover`, which must lose nothing.
    fn recover_catalog_without_census(&mut self) {
        let exists = |node: &Address| !self.machines[self.numbers[node]].destroyed;
        if self.map().is_some_and(|map| !map.is_half_of_its_nodes(exists))
            && self.leader(ShardId::CATALOG).is_none()
            && self.expect_refusal_if_stuck_among(&[ShardId::CATALOG])
        {
            let mut replicas = self.running().into_iter().filter_map(|it| self.replica(it, ShardId::CATALOG));
            assert!(
                replicas.any(|it| it.phase == Phase::Recovering),
                "the catalog is stuck, but awaits no census"
            );
            self.recover_without_loss();
        }
    }

    /// Mends everything, and holds the cluster and its whole history to every promise.
    pub fn finish(&mut self) {
        self.mend_all();
        self.recover_catalog_without_census();
        // A new layout makes a copy start over, which is a documented limit. A slow copy must end in the time that is left.
        self.alterations_end = self.now + PATIENCE / 3;
        self.settle();
        self.split_once_more();
        self.await_service(&self.shards());
        info!("THE WORKERS REST");
        self.workers.iter_mut().flatten().for_each(|worker| worker.resting = true);
        self.eventually(|world| {
            let open: Vec<_> =
                world.workers.iter().map(|it| it.as_ref().map_or(0, |it| it.open_pushes())).collect();
            let all_answered = open.iter().all(|open| *open == 0);
            all_answered
                .then_some(())
                .ok_or(format!("pushes get no answer: so many of each worker, {open:?}"))
        });
        self.run_for(MAX_STALENESS + ms(1));
        self.settle();
        for shard in self.shards() {
            self.eventually(|world| {
                let deaf = world.voters(shard).into_iter().find(|node| !world.read_from(*node, shard));
                deaf.map_or(Ok(()), |node| Err(format!("a voter serves no pull: shard {shard}, n{node}")))
            });
        }
        self.ledger.judge_finally();
        self.eventually(|world| world.check_nothing_is_left());
        if self.plan.splits {
            self.require_no_foreign_rows();
        }
        // A stall from the bad weather can outlast it, and keep one voter from its leader. So can a sync that a slowed disk began.
        let ends = self.machines.iter().map(|machine| machine.disk_busy_until);
        self.run_for(ends.fold(self.network.clear_at(), Duration::max).saturating_sub(self.now));
        for shard in self.shards() {
            let compared = (0..DIGEST_ATTEMPTS).any(|_| self.compare_replicas(shard).is_some());
            assert!(compared, "replicas give no digests: shard {shard}\n{}", self.picture());
        }
        if let Some(mortal) = self.map().and_then(|map| Some(map.tables.named(MORTAL)?.id)) {
            // As the plan of a `recover` has told the operator to.
            if let Some(map) =
                self.map().filter(|map| map.tables.get(mortal).is_some_and(|it| it.spec.suspended.expiry))
            {
                assert!(
                    self.was_recovered(ShardId::CATALOG),
                    "a lifetime is suspended without a recover of the catalog"
                );
                let op = Op::Rule { tables_version: map.tables.version, ruling: Ruling::Confirm(mortal) };
                self.insist("confirm", |world| world.leader(ShardId::CATALOG), &op);
            }
            self.eventually(|world| {
                let replicas = world.reports().into_values().flat_map(|report| report.replicas);
                let left = replicas.map(|replica| replica.rows_of(mortal)).find(|rows| *rows > 0);
                left.map_or(Ok(()), |rows| Err(format!("rows do not expire: a replica keeps {rows}")))
            });
        }
    }

    /// As `embedps verify`. `None` if a voter gave no digest.
    fn compare_replicas(&mut self, shard: ShardId) -> Option<()> {
        let mut from = Cursor::START;
        while from != Cursor::END {
            let answer =
                self.insist("a digest", |world| world.leader(shard), &Op::StartDigest { shard, from });
            let Answer::Saved { claim, .. } = answer else { panic!("a digest is not started: {answer:?}") };
            let index = claim.claim.position.index;
            let mut digests = Vec::new();
            for node in self.voters(shard) {
                digests.push((0..20).find_map(|_| {
                    self.run_for(ms(5));
                    self.ask(node, Op::ReadDigest { shard, index })?.ok()
                })?);
            }
            let Answer::Digest { rows, .. } = digests[0] else { panic!("a digest is not one: {digests:?}") };
            let are_equal = digests.iter().all(|digest| *digest == digests[0]);
            assert!(
                are_equal,
                "replicas differ: shard {shard}, at index {index}, from {from:?}: {digests:?}"
            );
            from = rows.to;
        }
        Some(())
    }

    fn check_settled(&self) -> Result<(), String> {
        let map = self.map().ok_or("no node has a map")?;
        let reports = self.reports();
        for machine in &self.machines {
            let (node, state) = (&machine.address, map.nodes.get(&machine.address).map(|info| info.state));
            let fits = match state {
                None => machine.destroyed,
                Some(NodeState::Active) => !machine.destroyed,
                Some(NodeState::Draining) => machine.draining && !machine.destroyed,
                Some(NodeState::Dead) => false,
            };
            if !fits {
                return Err(format!("the map is wrong about a node: {node} is {state:?}"));
            }
            if map.nodes.get(node).is_some_and(|info| info.stalled) {
                return Err(format!("a node that works is still held to be stalled: {node}"));
            }
            if reports.get(node).is_some_and(|report| report.map_version != map.version) {
                return Err(format!("a node's map stays old: {node}"));
            }
        }
        let active = map.nodes.iter().filter(|(_, info)| info.state == NodeState::Active);
        let zones: BTreeSet<_> = active.clone().map(|(_, info)| &info.zone).collect();
        for (shard, Placement { members, target }) in map.placements() {
            let complain = |what: &str| Err(format!("{what}: shard {shard}, {members:?}, target {target:?}"));
            let voters: BTreeSet<&Address> = members.voters.iter().map(|voter| &voter.node).collect();
            if voters != target.iter().collect() || voters.len() != members.members().count() {
                return complain("a group does not reach its target");
            }
            let wanted = match shard {
                ShardId::CATALOG if active.clone().count() < self.catalog_size() => 1,
                ShardId::CATALOG => self.catalog_size(),
                _ => map.settings.replicas as usize,
            };
            if voters.len() != wanted || voters.iter().any(|node| map.nodes[*node].state != NodeState::Active)
            {
                return complain("a group is not on the right number of active nodes");
            }
            let used: BTreeSet<_> = voters.iter().map(|node| &map.nodes[*node].zone).collect();
            if used.len() < wanted.min(zones.len()) {
                return complain("a group is in too few zones");
            }
            let mut leaders = 0;
            for machine in &self.machines {
                let node = &machine.address;
                let voter = members.voters.iter().find(|voter| voter.node == *node);
                let replica =
                    reports.get(node).and_then(|it| it.replicas.iter().find(|it| it.shard == shard));
                match (voter, replica) {
                    (None, None) if machine.disk.image.meta(shard).is_none() => {}
                    (None, None) if self.is_alarmed_by(self.numbers[node], shard) => {}
                    (None, _) => return complain(&format!("a stray replica stays: on {node}")),
                    (Some(voter), Some(it)) if it.id == voter.id && it.fresh && it.members == *members => {
                        leaders += usize::from(it.phase == Phase::Leading);
                    }
                    (Some(_), _) => return complain(&format!("a voter does not catch up: on {node}")),
                }
            }
            if leaders != 1 {
                return complain("a group has no leader");
            }
        }
        self.check_splits_settled(&map)?;
        let status = self.status().ok_or("no node has a map")?;
        if let Some(shortfall) = &status.shortfall {
            return Err(format!("status still asks for memory: {shortfall:?}"));
        }
        status.healthy.then_some(()).ok_or_else(|| format!("status is not healthy: {:?}", status.problems))
    }

    /// How many voters the catalog has, given enough nodes.
    pub(crate) fn catalog_size(&self) -> usize {
        let is_large = self.machines.len() >= 15
            && self.map().is_some_and(|map| {
                let active = map.nodes.values().filter(|it| it.state == NodeState::Active).count();
                active >= if map.catalog.target.len() == 5 { 9 } else { 15 }
            });
        if is_large { 5 } else { self.plan.settings.replicas.max(3) as usize }
    }

    /// Every replica, for whoever must find out why they are stuck.
    pub(crate) fn picture(&self) -> String {
        let mut lines = Vec::new();
        for report in self.reports().values() {
            for it in &report.replicas {
                let mut line =
                    format!("  [{}] {} {:04x} {:?}", it.shard, report.address, it.id.0 & 0xffff, it.phase);
                let flags =
                    [(it.fresh, " fresh"), (!it.whole, " partial"), (report.disk_trouble, " disk-trouble")];
                line.extend(flags.iter().filter(|(is_set, _)| *is_set).map(|(_, flag)| *flag));
                let (last, members) = (it.last, &it.members);
                _ = write!(
                    line,
                    " term={} last={}.{} applied={}",
                    it.term, last.term, last.index, it.applied
                );
                _ = write!(
                    line,
                    " log_bytes={} missing={:?} members@{}:",
                    report.log_bytes, it.missing, members.index
                );
                for member in members.members() {
                    let role = if members.is_voter(member.id) { "" } else { "(learner)" };
                    _ = write!(line, " {}/{:04x}{role}", member.node, member.id.0 & 0xffff);
                }
                line.extend(it.tenancy.filter(|_| self.plan.splits).map(|tenancy| format!(" {tenancy:x?}")));
                lines.push(line);
            }
        }
        lines.sort();
        lines.join("\n")
    }
}
