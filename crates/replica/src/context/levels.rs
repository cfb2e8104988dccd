//! The level in which this node speaks and writes.
//!
//! Nothing of a level enters the node, or is made by it, until its folder's floor is synced at that level. So a program that
//! would misread the folder refuses to open it. Only a node without a map need not wait, and must not miss the call to join: its
//! log is empty, and keeps the floor before anything that it could promise.
//!
//! The active level only rises, and a node learns it from any frame as well as from the map. So it outlasts a catalog that
//! `embedps recover` has taken back: that one's leader hears of it, and puts it into the map again.

use embedps_protocol::{FolderLevels, Level, LevelOffer, Levels, ShardId};

use super::Context;
use crate::disk::{Found, Record};
use crate::machine::State;

/// Says why a program of these levels must not start on this disk. Sound data that it cannot read is no damage: another release can.
pub fn check_levels(found: &Found, speaks: Levels) -> Result<(), String> {
    let mut level = found.map.as_ref().map(|map| map.level.max(found.levels.active));
    for (shard, head) in &found.checkpoints {
        let state = State::decode(&head.state).ok_or_else(|| not_understood(*shard))?;
        level = level.max(Some(state.level().max(found.levels.active)));
    }
    let floor = found.levels.floor.max(level.unwrap_or_default());
    if floor > speaks.newest {
        Err(format!("it needs level {floor}, and this program speaks level {speaks}; run the newer release"))
    } else if let Some(level) = level.filter(|level| *level < speaks.oldest) {
        Err(format!(
            "it is at level {level}, and this program speaks level {speaks}; run the release before this one, and \
             `embedps upgrade finalize`"
        ))
    } else {
        Ok(())
    }
}

pub(crate) fn not_understood(shard: ShardId) -> String {
    format!(
        "the checkpoint of shard {shard} is sound, but this program does not understand it; run the release that wrote it"
    )
}

impl Context {
    pub(crate) fn level_offer(&self) -> LevelOffer {
        LevelOffer { speaks: self.limits.levels, active: self.map.is_some().then_some(self.levels.active) }
    }

    /// Raises the floor if the program speaks the level. Returns whether that is synced, so call it again until then.
    pub(crate) fn raise_floor(&mut self, floor: Level) -> bool {
        if floor > self.levels.floor && self.limits.levels.contains(floor) {
            self.env.levels.floor = floor;
            let write = self.write(Record::Levels(self.levels));
            if self.map.is_some() {
                self.floor_write = write;
            }
        }
        floor <= self.levels.active || (floor <= self.levels.floor && self.disk.is_synced(self.floor_write))
    }

    /// The level is active in this node's cluster. Returns whether the node is now at it, or beyond.
    pub(crate) fn enter_level(&mut self, active: Level) -> bool {
        if active > self.levels.active && self.raise_floor(active) {
            tracing::info!("the cluster is now at level {active}");
            self.env.levels = FolderLevels { active, ..self.levels };
            self.write(Record::Levels(self.levels));
        }
        active <= self.levels.active
    }

    /// Whether a frame that comes with this offer may be taken in.
    pub(crate) fn hear_level(&mut self, offer: LevelOffer) -> bool {
        self.level_offer().agree(offer).is_some()
            && offer.active.is_none_or(|level| {
                if self.map.is_some() { self.enter_level(level) } else { self.raise_floor(level) }
            })
    }
}
