//! The replicated state, as it is kept in memory and at the head of a checkpoint or a copy.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{
    Ancestry, Claim, ClusterMap, HashRange, Level, Lineage, Membership, Position, Relic, ShardId, Tenancy,
};
use embedps_table::{Shrinkings, Table, TableSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::ancestors::Ancestors;
use super::ancestry::Bounds;
use super::edit_keys::EditKeys;
use super::expiry::Holds;
use super::load_marks::LoadMarks;
use crate::catalog::{FormerNodes, Records};
use crate::disk::CheckpointHead;
use crate::push::sessions::Sessions;
use crate::push::writers::{Additions, Writers};

/// Everything that the log decides, except the rows. A copy or a checkpoint starts with it.
/// [`describe_checkpoint`] reads the first three fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) members: Membership,
    pub(crate) lineage: Lineage,
    /// Pushes applied, or changes to the map. `recover` shows them to the operator.
    pub(crate) updates: u64,
    pub(crate) sessions: Sessions,
    pub(crate) writers: Writers,
    pub(crate) tables: Arc<TableSet>,
    /// See [`crate::push::Aging`].
    pub(crate) age_s: u32,
    /// In the catalog's group alone.
    pub(crate) map: Option<Arc<ClusterMap>>,
    /// Likewise.
    pub(crate) records: Records,
    /// Of the map that the tables are from. It is encoded behind the rest, where release 0.2.0 wrote nothing.
    #[serde(skip)]
    pub(crate) tables_claim: Option<Claim>,
    /// No row expires before this age, by [`embedps_protocol::Command::KeepAll`]. It is encoded behind the rest too.
    #[serde(skip)]
    pub(super) kept_until_s: u32,
    /// See [`crate::trust::Parting`]. It is not encoded, so any entry of a checkpoint or a copy may have been one.
    #[serde(skip)]
    pub(crate) last_update: Option<Position>,
    /// In the catalog's group alone. It is encoded behind the rest, unless it is empty and nothing follows.
    #[serde(skip)]
    pub(crate) former_nodes: FormerNodes,
    /// In a shard, the first entry of the leader that logged the last update, and so had committed that entry. It is encoded last.
    #[serde(skip)]
    pub(crate) updated_reign: Option<Position>,
    /// They are encoded before that, from level 3 on.
    #[serde(skip)]
    pub(super) bounds: Bounds,
    /// Of a shard. See [`Self::level`].
    #[serde(skip)]
    pub(super) level: Level,
    /// See [`Self::tenancy`]. It is encoded ahead of the rest, so that a relic shows it.
    #[serde(skip)]
    pub(super) tenancy: Option<Tenancy>,
    /// They are encoded with the level.
    #[serde(skip)]
    pub(crate) shrinkings: Shrinkings,
    /// Likewise.
    #[serde(skip)]
    pub(super) holds: Holds,
    /// Likewise. Only a child has any.
    #[serde(skip)]
    pub(crate) ancestors: Ancestors,
    /// In the catalog's group alone, where they are encoded in the place of a shard's level.
    #[serde(skip)]
    pub(super) edit_keys: EditKeys,
    /// A shard has them from level 3 on.
    #[serde(skip)]
    pub(crate) load_marks: Option<LoadMarks>,
}

/// Comes before a tenancy, or the sessions' teams. Without those a varint follows, and none is written with a needless zero.
const MARK: [u8; 2] = [0x80, 0];

/// What is behind the mark, if the bytes begin with one, and the rest.
pub(super) fn take_marked<T: DeserializeOwned>(bytes: &[u8]) -> Option<(Option<T>, &[u8])> {
    let Some(marked) = bytes.strip_prefix(&MARK) else { return Some((None, bytes)) };
    postcard::take_from_bytes(marked).ok().map(|(value, rest)| (Some(value), rest))
}

/// Undone by [`take_marked`].
pub(super) fn marked<T: Serialize>(value: Option<T>) -> impl Serialize {
    #[derive(Serialize)]
    #[serde(untagged)]
    enum Marked<T> {
        Absent,
        Present([u8; 2], T),
    }
    value.map_or(Marked::Absent, |value| Marked::Present(MARK, value))
}

/// The tenancy of an encoded state, and the rest.
fn take_tenancy(bytes: &[u8]) -> Option<(Option<Tenancy>, &[u8])> {
    take_marked(bytes)
}

/// Where earlier releases wrote an `Option<Claim>`, whose variants have the same bytes as the first two. The fields of
/// level 3 are [additions](super::additions).
#[derive(Serialize, Deserialize)]
enum Extension {
    None,
    TablesClaim(Claim),
    AtLevel(Level, Option<Claim>),
    Shrinking(Level, Option<Claim>, Shrinkings),
    Holding(Level, Option<Claim>, Shrinkings, Holds),
    Writers(Level, Option<Claim>, Shrinkings, Holds, Additions),
    Child(Level, Option<Claim>, Shrinkings, Holds, Option<Additions>, Ancestors),
    EditKeys(EditKeys),
}

impl State {
    /// It decides what entries do, and how checkpoints are written. The node's own level must not, since replicas differ in that.
    pub(crate) fn level(&self) -> Level {
        self.map.as_ref().map_or(self.level, |map| map.level)
    }

    pub(super) fn raise_level(&mut self, level: Level) {
        if self.level == Level::FIRST && level > Level::FIRST {
            self.writers.bound_births();
        }
        self.level = self.level.max(level);
        if self.level >= Level::THIRD {
            self.load_marks.get_or_insert_with(|| LoadMarks::of_present(&self.tables));
            self.writers.ids.get_or_insert_default();
        }
    }

    /// What the shard owns. Of the map only the number of shards at `init` counts, which never changes.
    pub(crate) fn tenancy(&self, shard: ShardId, map: Option<&ClusterMap>) -> Option<Tenancy> {
        self.tenancy.or_else(|| map?.first_range(shard).map(Tenancy::of))
    }

    pub(crate) fn encode(&self) -> Bytes {
        let mut bytes = self.encode_agreed();
        let bounds = (self.level() >= Level::THIRD).then_some(self.bounds);
        if !self.former_nodes.is_empty() || bounds.is_some() || self.updated_reign.is_some() {
            let tail = (&self.former_nodes, marked(bounds));
            bytes.extend(postcard::to_stdvec(&tail).expect("a Vec accepts every list"));
        }
        if let Some(reign) = &self.updated_reign {
            bytes.extend(postcard::to_stdvec(reign).expect("a Vec accepts every position"));
        }
        // A checkpoint's head stays in memory, where it must take no more than its length says.
        bytes.into_boxed_slice().into()
    }

    /// Without the last fields, of which a checkpoint of release 0.2.0 lacks what another replica replays.
    pub(super) fn encode_agreed(&self) -> Vec<u8> {
        let (shrinkings, holds, additions) =
            (self.shrinkings.clone(), self.holds.clone(), self.writers.additions());
        let extension = match (self.level, self.tables_claim, additions) {
            _ if !self.edit_keys.is_empty() => Extension::EditKeys(self.edit_keys.clone()),
            (level, claim, additions) if !self.ancestors.is_empty() => {
                Extension::Child(level, claim, shrinkings, holds, additions, self.ancestors.clone())
            }
            (level, claim, Some(additions)) => Extension::Writers(level, claim, shrinkings, holds, additions),
            (level, claim, _) if !holds.is_empty() => Extension::Holding(level, claim, shrinkings, holds),
            (level, claim, _) if !shrinkings.is_empty() => Extension::Shrinking(level, claim, shrinkings),
            (Level::FIRST, claim, _) => claim.map_or(Extension::None, Extension::TablesClaim),
            (level, claim, _) => Extension::AtLevel(level, claim),
        };
        let all = (marked(self.tenancy), self, marked(self.sessions.teams()), extension, self.kept_until_s);
        postcard::to_stdvec(&(all, self.encode_additions())).expect("a Vec accepts every state")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (tenancy, bytes) = take_tenancy(bytes)?;
        let (mut state, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        let (teams, mut rest) = take_marked(rest)?;
        state.sessions.set_teams(teams);
        state.tenancy = tenancy;
        if !rest.is_empty() {
            let extension;
            ((extension, state.kept_until_s), rest) = postcard::take_from_bytes(rest).ok()?;
            (state.level, state.tables_claim) = match extension {
                Extension::None => (Level::FIRST, None),
                Extension::TablesClaim(claim) => (Level::FIRST, Some(claim)),
                Extension::AtLevel(level, claim) => (level, claim),
                Extension::EditKeys(keys) => {
                    state.edit_keys = keys;
                    (Level::FIRST, None)
                }
                Extension::Holding(level, claim, shrinkings, holds) => {
                    (state.shrinkings, state.holds) = (shrinkings, holds);
                    (level, claim)
                }
                Extension::Shrinking(level, claim, shrinkings) => {
                    state.shrinkings = shrinkings;
                    (level, claim)
                }
                Extension::Child(level, claim, shrinkings, holds, additions, ancestors) => {
                    (state.shrinkings, state.holds, state.ancestors) = (shrinkings, holds, ancestors);
                    additions.into_iter().for_each(|it| state.writers.set_additions(it));
                    (level, claim)
                }
                Extension::Writers(level, claim, shrinkings, holds, additions) => {
                    (state.shrinkings, state.holds) = (shrinkings, holds);
                    state.writers.set_additions(additions);
                    (level, claim)
                }
            };
        }
        rest = state.take_additions(rest)?;
        if !rest.is_empty() {
            (state.former_nodes, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        let (bounds, rest) = take_marked(rest)?;
        state.bounds = bounds.unwrap_or_default();
        if !rest.is_empty() {
            let (reign, []) = postcard::take_from_bytes(rest).ok()? else { return None };
            state.updated_reign = Some(reign);
        }
        state.tables.tables.iter().all(|table| table.spec.validate().is_ok()).then_some(state)
    }

    /// Those in doubt, and those that the node's map lacks or has otherwise, unless it is known to be the later.
    pub(crate) fn stray_tables<'a>(
        &'a self,
        map: &'a ClusterMap,
    ) -> impl Iterator<Item = (Claim, &'a Table)> {
        let is_open = self.tables_claim.is_some_and(|claim| !map.succeeds(&claim));
        let is_stray = move |table: &&Table| {
            table.doubt().is_some() || (is_open && map.tables.get(table.id) != Some(*table))
        };
        self.tables.visible().filter(is_stray).map(|table| (self.tables_claim.unwrap_or_default(), table))
    }
}

/// The map that a checkpoint of the catalog holds.
pub(crate) fn map_in(head: &CheckpointHead) -> Option<Arc<ClusterMap>> {
    State::decode(&head.state)?.map.filter(|map| !map.shards.is_empty())
}

/// The entries that have led to a checkpoint.
pub fn lineage_in(head: &CheckpointHead) -> Option<Lineage> {
    let ((_, lineage), _) =
        postcard::take_from_bytes::<(Membership, _)>(take_tenancy(&head.state)?.1).ok()?;
    Some(lineage)
}

/// As [`State::tenancy`], of a checkpoint.
pub(crate) fn tenancy_in(shard: ShardId, head: &CheckpointHead, map: &ClusterMap) -> Option<Tenancy> {
    take_tenancy(&head.state)?.0.or_else(|| map.first_range(shard).map(Tenancy::of))
}

/// The range whose rows a checkpoint has, or that it is being filled with.
pub(crate) fn range_in(shard: ShardId, head: &CheckpointHead, map: &ClusterMap) -> Option<HashRange> {
    match tenancy_in(shard, head, map)? {
        Tenancy::Owns { range, .. } | Tenancy::Filling { range, .. } => Some(range),
        Tenancy::Cancelled => None,
    }
}

/// This shard's checkpoint, so that another shard can load it. Until a split, the state leaves its range to the shard's number.
pub(crate) fn with_tenancy_of(
    shard: ShardId,
    head: &CheckpointHead,
    map: &ClusterMap,
) -> Option<CheckpointHead> {
    let state = State { tenancy: tenancy_in(shard, head, map), ..State::decode(&head.state)? };
    Some(CheckpointHead { state: state.encode(), ..head.clone() })
}

/// The tables of a shard's checkpoint, and the claim of the map that they are from.
pub(crate) fn tables_in(head: &CheckpointHead) -> Option<(TableSet, Option<Claim>)> {
    State::decode(&head.state).map(|state| (Arc::unwrap_or_clone(state.tables), state.tables_claim))
}

/// That of a checkpoint. It is the default if the checkpoint cannot be read.
pub(crate) fn ancestry_in(head: &CheckpointHead) -> Ancestry {
    State::decode(&head.state).map(|state| state.ancestry(Ancestry::MAX_REIGNS)).unwrap_or_default()
}

/// Reads only the first fields of the [`State`], since the others may be large.
pub(crate) fn describe_checkpoint(shard: ShardId, head: &CheckpointHead, damaged: bool) -> Option<Relic> {
    let (tenancy, rest) = take_tenancy(&head.state)?;
    let ((members, _, updates), _) = postcard::take_from_bytes::<(Membership, Lineage, u64)>(rest).ok()?;
    Some(Relic {
        shard,
        position: head.position,
        cluster: head.cluster,
        history: members.history,
        updates,
        damaged,
        is_committed: head.is_committed,
        committed_updates: head.committed_updates,
        tenancy,
        tables_version: None,
        is_set_aside: false,
        ancestry: Ancestry::default(),
        load_marks: None,
    })
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Change, SessionId, Team};

    use super::*;

    #[test]
    fn sessions_keep_their_teams_in_a_checkpoint_and_in_a_child() {
        let (mut state, mut child) = (State { level: Level::SECOND, ..State::default() }, State::default());
        for (index, team) in [(1, Team::UNCONFINED), (2, Team::of("ads."))] {
            state.sessions.open(SessionId { index, key: 7 }, team, 9);
        }
        child.inherit(&state.encode_heritage(ShardId(3))).unwrap();
        assert_eq!(State::decode(&child.encode()).as_ref(), Some(&child));
        assert!(std::mem::take(&mut child.ancestors).shards().eq([ShardId(3)]));
        assert_eq!([&State::decode(&state.encode()).unwrap(), &child], [&state; 2]);
    }

    #[test]
    fn a_state_reads_back_with_each_tail_and_with_none() {
        let plain = State { updates: 7, age_s: 300, ..State::default() };
        assert_eq!(State::decode(&postcard::to_stdvec(&plain).unwrap()), Some(plain.clone()), "as of 0.2.0");
        for tables_claim in [None, Some(Claim::default())] {
            for (kept_until_s, level) in [(0, Level(1)), (1, Level(1)), (u32::MAX, Level(1)), (0, Level(2))] {
                let mut state = State { tables_claim, kept_until_s, level, ..plain.clone() };
                assert_eq!(State::decode(&state.encode()), Some(state.clone()));
                let of_shard = State { updated_reign: Some(Position::default()), ..state.clone() };
                assert_eq!(State::decode(&of_shard.encode()), Some(of_shard));
                state.former_nodes.follow(&Default::default(), &Change::Node("a".into(), None));
                assert_eq!(State::decode(&state.encode()), Some(state));
            }
        }
    }
}
