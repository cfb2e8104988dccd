//! A team's [share](Team::share) of the room for writers. No writer can be forgotten to make room, so the leader refuses in advance.
//!
//! That holds for a team's restore too, since only its client has checked the nodes' memory. Its positions count in place of
//! those in the tables that it replaces. So a team can always load its own checkpoint, and never holds more than twice its share.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Team, WriterOp, WriterState, WriterTag};
use embedps_table::{TableId, TableSet};

use super::{POSITION_BYTES, Writers};

/// The names and positions that a team's request would add.
pub(crate) struct Addition<'a> {
    prefix: &'a str,
    names: BTreeSet<&'a str>,
    /// The table of each position.
    positions: Vec<TableId>,
}

impl Addition<'_> {
    pub(crate) fn bytes(&self) -> usize {
        self.name_bytes() + self.positions.len() * POSITION_BYTES
    }

    fn name_bytes(&self) -> usize {
        self.names.iter().map(|name| WriterState::room_bytes(name, 0)).sum()
    }
}

impl Writers {
    pub(crate) fn added_by_request<'a>(&self, team: Team, op: &'a WriterOp) -> Option<Addition<'a>> {
        match op {
            WriterOp::Take { name, .. } | WriterOp::TakeId { name, .. } => {
                self.added_by(team, [(&**name, std::iter::empty())])
            }
            WriterOp::Raise { writers } => {
                self.added_by(team, writers.iter().map(|it| (&*it.name, ids(&it.positions))))
            }
            WriterOp::Reserve { name, holder, tables } if self.held_by(name, *holder).is_some() => {
                self.added_by(team, [(&**name, tables.iter().copied())])
            }
            _ => None,
        }
    }

    pub(crate) fn added_by_push<'a>(&self, team: Team, tag: &'a WriterTag) -> Option<Addition<'a>> {
        self.added_by(team, [(&*tag.name, ids(&tag.batch.as_ref()?.tables))])
    }

    fn added_by<'a>(
        &self,
        team: Team,
        wanted: impl IntoIterator<Item = (&'a str, impl Iterator<Item = TableId>)>,
    ) -> Option<Addition<'a>> {
        if team == Team::UNCONFINED {
            return None;
        }
        let mut added = Addition { prefix: "", names: BTreeSet::new(), positions: Vec::new() };
        for (name, tables) in wanted.into_iter().filter(|(name, _)| *name != WriterState::UNLISTED) {
            added.names.extend((!self.by_name.contains_key(name)).then_some(name));
            added.positions.extend(self.without_room(name, tables));
            if added.prefix.is_empty() && !(added.names.is_empty() && added.positions.is_empty()) {
                added.prefix = team.prefix_in(name).unwrap_or(name);
            }
        }
        (added.bytes() > 0).then_some(added)
    }

    /// `logged_bytes` is the most that the entries add which have yet to be applied.
    pub(crate) fn is_within_share(
        &self,
        added: &Addition,
        logged_bytes: usize,
        session_bytes: usize,
        tables: &TableSet,
    ) -> bool {
        // A restore is judged by the room that there will be once its tables are in place.
        let restore = added.positions.first().and_then(|id| tables.get(*id)?.staged);
        let (writers, table_count) = restore.map_or((self.by_name.len(), tables.visible().count()), |key| {
            let names = BTreeSet::from_iter(tables.visible().chain(tables.staged_by(key)).map(|it| &it.name));
            (self.by_name.len() + added.names.len(), names.len())
        });
        let room_bytes = Self::usual_room_bytes(session_bytes, writers, table_count);
        let share_bytes = |others_bytes| Team::share(room_bytes / 4 * 3, others_bytes);
        if self.bytes + logged_bytes + added.bytes() <= share_bytes(0) {
            return true;
        }
        let (mut name_bytes, mut all_bytes, mut counts) = (0, 0, BTreeMap::<TableId, usize>::new());
        for (name, writer) in self.by_name.iter().filter(|(name, _)| name.starts_with(added.prefix)) {
            name_bytes += WriterState::room_bytes(name, 0);
            let reserved = self.reserved.of(name).iter().copied();
            all_bytes += writer.bytes(name) + reserved.len() * POSITION_BYTES;
            ids(&writer.positions).chain(reserved).for_each(|table| *counts.entry(table).or_default() += 1);
        }
        let old_bytes = name_bytes + lasting_bytes(&counts, tables);
        added.positions.iter().for_each(|table| *counts.entry(*table).or_default() += 1);
        let new_bytes = name_bytes + added.name_bytes() + lasting_bytes(&counts, tables) + logged_bytes;
        let exempt_bytes = self.exempt_bytes(tables, |name| !name.starts_with(added.prefix));
        let others_bytes = self.bytes.saturating_sub(all_bytes + exempt_bytes);
        // The last quarter is for the positions of those that are let in, unless their team holds much as it is.
        let is_modest = added.names.is_empty() && others_bytes + 3 * new_bytes <= room_bytes;
        new_bytes <= old_bytes.max(share_bytes(others_bytes)) || is_modest
    }
}

fn ids(positions: &[(TableId, u64)]) -> impl Iterator<Item = TableId> {
    positions.iter().map(|(table, _)| *table)
}

/// The most that so many positions in each table take once all restores have ended, one way or the other.
fn lasting_bytes(counts: &BTreeMap<TableId, usize>, tables: &TableSet) -> usize {
    let mut by_name = BTreeMap::<_, usize>::new();
    for (id, count) in counts {
        let most = by_name.entry(tables.get(*id).map(|table| &table.name).ok_or(id)).or_default();
        *most = (*count).max(*most);
    }
    by_name.values().sum::<usize>() * POSITION_BYTES
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer, Table, TableSpec};

    use super::*;

    #[test]
    fn a_team_leaves_room_for_others_and_can_restore_all_that_it_has() {
        const SESSION_BYTES: usize = 400_000;
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let table =
            |(id, name, staged): (_, &str, _)| Table { staged, ..Table::new(TableId(id), name.into(), spec) };
        let all = [(1, "ads.t", None), (2, "ads.t", Some(7)), (3, "ads.new", Some(7)), (4, "feed.t", None)];
        let (mut writers, tables) =
            (Writers::default(), TableSet { version: 4, tables: all.map(table).into() });
        let mut raise = |prefix, nth: usize, table| {
            let (name, positions) = (format!("{prefix}{nth}").into(), vec![(TableId(table), 1)]);
            let op = WriterOp::Raise { writers: vec![WriterState { name, holder: None, positions }] };
            let added = writers.added_by_request(Team::of(prefix), &op).unwrap();
            writers.is_within_share(&added, 0, SESSION_BYTES, &tables)
                && writers.apply(1, &op, writers.room_bytes(&op, SESSION_BYTES, &tables)).is_ok()
        };
        let count = (0..1000).take_while(|nth| raise("ads.", *nth, 1)).count();
        assert!((250..300).contains(&count), "{count} writers were let in");
        assert!((0..count).all(|nth| raise("ads.", nth, 2)), "its own snapshot does not fit");
        assert!((0..count).all(|nth| raise("ads.", nth, 3)), "a third table brings no room of its own");
        assert!(!(count..300).all(|nth| raise("ads.", nth, 3)), "a restore passes the share");
        assert!((0..20).all(|nth| raise("feed.", nth, 4)));
    }
}
