//! Nodes that run different releases, and the operator who finalizes an upgrade.
//!
//! A release differs only in the levels that it speaks. What belongs to level 2 is a map that names it, a shard's entry that
//! enters it, and a table with bfloat16 state, which the workers try to create from the start. No disk may get any of those
//! while its floor is lower.

use embedps_admin::Upgrade;
use embedps_protocol::disk::Record;
use embedps_protocol::{Answer, Bequest, Change, Command, Level, Levels, Op, ShardId, SplitStep};

use crate::{Plan, Weather, World, ms};

/// How often each request of `finalize` is tried.
const TRIES: usize = 20;
const NEW: Levels = Levels::OURS;

impl Plan {
    /// A release of level 1, 2 or 3 founds the cluster, and the workers want a table that needs level 2.
    pub fn upgrading(mut self) -> Self {
        let old = Levels::new(1, 1 + (self.seed % 3) as u16);
        (self.limits.levels, self.workload.scratch, self.workload.scratch_has_state) = (old, true, true);
        self
    }
}

impl World {
    /// Restarts every node with the next release.
    pub(crate) fn begin_upgrade(&mut self) {
        // On a network that keeps losing packets, a cluster need not settle.
        let weather = std::mem::replace(&mut self.weather, Weather::CALM);
        for node in self.running() {
            assert!(self.restart_as(node, NEW), "the next release refuses a folder");
            self.settle();
        }
        self.weather = weather;
        self.finalize_from = Some(self.now + self.dice.span(self.plan.torment / 16..=self.plan.torment / 2));
    }

    /// Before each start. Until the operator finalizes, a node may come back with the old release.
    pub(crate) fn draw_release(&mut self, node: usize) {
        if let Some(from) = self.finalize_from {
            let goes_back = self.now < from && self.dice.chance(0.3);
            self.machines[node].levels = if goes_back { self.plan.limits.levels } else { NEW };
        }
    }

    /// Just before each fault, sends the requests of `finalize` that are due.
    pub(crate) fn push_upgrade_on(&mut self) {
        let status = self.finalize_from.filter(|from| self.now >= *from).and_then(|_| self.upgrade_status());
        let Some(Upgrade { ready_for: Some(level), nodes, .. }) = status else { return };
        let nodes = Vec::from_iter(nodes.into_iter().map(|node| node.address));
        let mut lacking = Vec::from_iter(nodes.iter().map(|node| self.numbers[node]));
        lacking.retain(|node| self.machines[*node].disk.image.levels.floor < level);
        if let Some(leader) = self.leader(ShardId::CATALOG).filter(|_| lacking.is_empty()) {
            self.count("upgrade: the level is raised beside a fault");
            self.tell(leader, Op::RaiseLevel { level, nodes });
        }
        lacking.into_iter().for_each(|node| self.tell(node, Op::RaiseFloor(level)));
    }

    /// A node may have come back with the old release, and no later fault may have restarted it.
    pub(crate) fn complete_upgrade(&mut self) {
        let Some(Upgrade { level, nodes, .. }) = self.upgrade_status() else { return };
        for node in nodes.iter().filter(|node| node.levels.is_some_and(|it| it != NEW) && level < NEW.newest)
        {
            assert!(self.restart_as(self.numbers[&node.address], NEW), "the next release refuses a folder");
            self.settle();
        }
        self.finalize();
    }

    /// Restarts the running nodes that have come back with the old release, as `recover` asks. None does so again.
    pub(crate) fn replace_old_release(&mut self) {
        self.finalize_from = self.finalize_from.map(|from| from.min(self.now));
        for (address, _) in self.reports().into_iter().filter(|(_, it)| it.levels.newest < NEW.newest) {
            assert!(self.restart_as(self.numbers[&address], NEW), "the next release refuses a folder");
        }
    }

    /// Stops the node in good order, and says whether this release has then started on its folder.
    pub fn restart_as(&mut self, node: usize, release: Levels) -> bool {
        self.stop(node);
        assert!(self.run_until(ms(60_000), |world| world.pid(node).is_none()), "a stop does not end");
        self.install_release(node, release);
        self.start(node);
        self.pid(node).is_some()
    }

    /// Installs a release on the machine, for its next start. A program that refuses its folder does not start.
    pub fn install_release(&mut self, node: usize, levels: Levels) {
        self.machines[node].levels = levels;
    }

    /// What `embedps upgrade status` would say.
    pub fn upgrade_status(&self) -> Option<Upgrade> {
        self.map().map(|map| Upgrade::assess(&map, &self.reports()))
    }

    /// One run of `embedps upgrade finalize`, which says whether it has raised the level.
    pub fn finalize(&mut self) -> bool {
        let Some(Upgrade { ready_for: Some(level), nodes, .. }) = self.upgrade_status() else { return false };
        let nodes = Vec::from_iter(nodes.into_iter().map(|node| node.address));
        let insist = |world: &mut Self, node: Option<usize>, op: Op| {
            (0..TRIES).any(|_| {
                world.run_for(ms(20));
                let node = node.or_else(|| world.leader(ShardId::CATALOG));
                node.and_then(|node| world.ask(node, op.clone())) == Some(Ok(Answer::Done))
            })
        };
        let numbers = Vec::from_iter(nodes.iter().map(|node| self.numbers[node]));
        numbers.into_iter().all(|node| insist(self, Some(node), Op::RaiseFloor(level)))
            && insist(self, None, Op::RaiseLevel { level, nodes })
    }
}

/// The level that a program must speak to make sense of the record.
pub(crate) fn level_of(record: &Record) -> Level {
    let of_changes = |changes: &[Change]| changes.iter().map(Change::level).max().unwrap_or_default();
    match record {
        Record::Map(map) => map.level.max(Level::of_tables(&map.tables.tables)),
        Record::MapDeltas(deltas) => {
            deltas.iter().map(|it| of_changes(&it.changes)).max().unwrap_or_default()
        }
        Record::Levels(levels) => levels.active,
        Record::Entry(_, entry) => match &entry.command {
            Command::Level(level) => *level,
            Command::Writers { op, .. } => Op::Writers { shard: ShardId(0), op: (**op).clone() }.level(),
            Command::Loaded(_) | Command::LoadsMissing(_) | Command::GapsAccepted(_) => Level::THIRD,
            // Any program can read the entry that raises the map's level, and takes no notice until it is committed.
            Command::Catalog(changes) if !matches!(changes[..], [Change::Level(_)]) => of_changes(changes),
            Command::AddTables(change) => change.level(),
            Command::KeyedEdit(_) | Command::CreateTables(_) => Level::THIRD,
            Command::TablesOf(_, changes) => Level::of_tables(&changes.defined),
            Command::Split(step) => match &**step {
                SplitStep::Inherit(_, Bequest::Tables(_, changes)) => Level::of_tables(&changes.defined),
                _ => Level::FIRST,
            },
            _ => Level::FIRST,
        },
        _ => Level::FIRST,
    }
}
