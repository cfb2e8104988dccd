//! Nodes that run different releases, and the operator who finalizes an upgrade.
//!
//! A release differs only in the levels that it speaks. What belongs to a level is a map that names it, and a shard's entry
//! that enters it. No disk may get either while its floor is lower.

use embedps_admin::Upgrade;
use embedps_protocol::disk::Record;
use embedps_protocol::{Answer, Command, Level, Levels, Op, ShardId};

use crate::{World, ms};

/// How often each request of `finalize` is tried.
const TRIES: usize = 20;

impl World {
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
    match record {
        Record::Map(map) => map.level,
        Record::Levels(levels) => levels.active,
        Record::Entry(_, entry) => {
            if let Command::Level(level) = entry.command {
                level
            } else {
                Level::FIRST
            }
        }
        _ => Level::FIRST,
    }
}
