//! A name's ID, which rises each time that the name is forgotten. Positions belong to the ID under which they were made.
//!
//! A shard that has gone back to before a name was forgotten still has the last job's positions, and would skip the next job's
//! batches. Nothing in its own log shows that, but the other shards have a higher ID. So whoever takes a name brings the highest
//! to every shard, and positions of a lower one become unknown.
//!
//! A restore, `embedps recover` and a worker of an earlier level bring names that nobody has compared. Such a shard may have missed
//! a forgetting that came before its positions. So those give way only to a shard that has a higher ID and no position.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use embedps_protocol::WriterIds;
use embedps_table::name_hash;
use serde::{Deserialize, Serialize};

/// How many forgotten names a shard remembers one by one.
const MAX_FORGOTTEN: usize = 1024;

/// The default is that of the names from before level 3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Id {
    number: u64,
    is_uncompared: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ids {
    /// Of the shard's writers, unless they have the default.
    present: BTreeMap<Arc<str>, Id>,
    /// The hash of each name with its next ID, oldest first.
    forgotten: VecDeque<(u64, u64)>,
    /// The highest that has left that list. It stands for all names that are not listed.
    floor: u64,
}

impl Ids {
    /// In a tree whose nodes are half empty.
    pub(super) fn memory_bytes(&self) -> usize {
        2 * self.present.len() * size_of::<(Arc<str>, Id)>() + self.forgotten.len() * size_of::<(u64, u64)>()
    }

    pub(super) fn of_writer(&self, name: &str) -> u64 {
        self.present.get(name).map_or(0, |id| id.number)
    }

    /// Of a name that no writer of the shard has.
    pub(super) fn of_unused(&self, name: &str) -> u64 {
        let hash = name_hash(name);
        self.forgotten.iter().find(|(other, _)| *other == hash).map_or(self.floor, |(_, next)| *next)
    }

    pub(super) fn enrol(&mut self, name: &Arc<str>) {
        self.present.insert(name.clone(), Id { number: self.of_unused(name), is_uncompared: true });
    }

    /// Gives a writer the ID that all shards are to have. Returns whether its positions are of an earlier one.
    pub(super) fn agree(&mut self, name: &Arc<str>, all: WriterIds) -> bool {
        let Id { number, is_uncompared } = self.present.remove(name).unwrap_or_default();
        let agreed = Id { number: number.max(all.highest), is_uncompared: false };
        self.present.extend((agreed != Id::default()).then(|| (name.clone(), agreed)));
        number < if is_uncompared { all.highest_without_positions } else { all.highest }
    }

    pub(super) fn forget(&mut self, name: &str, next: u64) {
        let hash = name_hash(name);
        self.present.remove(name);
        self.forgotten.retain(|(other, _)| *other != hash);
        self.forgotten.push_back((hash, next));
        if self.forgotten.len() > MAX_FORGOTTEN
            && let Some((_, oldest)) = self.forgotten.pop_front()
        {
            self.floor = self.floor.max(oldest);
        }
    }

    /// The name goes without being forgotten, since it guards no batch.
    pub(super) fn release(&mut self, name: &str) {
        self.present.remove(name);
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Batch, Level, WriterOp, WriterPage, WriterState};
    use embedps_table::TableId;

    use super::super::Writers;
    use super::*;

    const TABLE: TableId = TableId(1);

    fn apply(shard: &mut Writers, op: WriterOp) -> WriterPage {
        shard.apply_at(Level::THIRD, 1, &op, u32::MAX).unwrap()
    }

    fn shard() -> Writers {
        Writers { ids: Some(Ids::default()), ..Writers::default() }
    }

    fn raise(shard: &mut Writers, position: u64) {
        let writer = WriterState { name: "w".into(), holder: None, positions: vec![(TABLE, position)] };
        apply(shard, WriterOp::Raise { writers: vec![writer] });
    }

    fn forget(shard: &mut Writers, name: &str) {
        let next_id = apply(shard, WriterOp::Look { name: name.into() }).id + 1;
        apply(shard, WriterOp::ForgetId { name: name.into(), seen: 1, next_id });
    }

    /// Takes the name as a client does, and returns the positions.
    fn take(shards: [&mut Writers; 2]) -> [Option<u64>; 2] {
        let mut ids = WriterIds::default();
        let shards = shards.map(|shard| {
            ids.add(&apply(shard, WriterOp::Look { name: "w".into() }));
            shard
        });
        let op = WriterOp::TakeId { name: "w".into(), holder: 7, seen: 1, ids };
        shards.map(|shard| apply(shard, op.clone()).writers[0].positions.first().map(|(_, at)| *at))
    }

    #[test]
    fn positions_from_before_a_name_was_forgotten_become_unknown() {
        for (later_names, next_job) in [(0, None), (0, Some(9)), (2 * MAX_FORGOTTEN, None)] {
            let [old, sound] = [&mut shard(), &mut shard()];
            take([old, sound]);
            [&mut *old, sound].into_iter().for_each(|it| raise(it, 5));
            forget(sound, "w");
            (0..later_names).for_each(|nth| forget(sound, &nth.to_string()));
            next_job.into_iter().for_each(|position| raise(sound, position));
            assert_eq!(take([old, sound]), [Some(Batch::UNKNOWN_POSITION), next_job], "batches are skipped");
        }
    }

    #[test]
    fn a_shard_that_is_from_before_the_writer_or_was_refilled_blocks_nothing() {
        let [sound, other] = [&mut shard(), &mut shard()];
        forget(sound, "w");
        take([sound, other]);
        raise(sound, 5);
        let [behind, refilled] = [&mut shard(), &mut shard()];
        forget(behind, "another");
        raise(refilled, 3);
        assert_eq!([take([sound, behind]), take([sound, refilled])], [[Some(5), None], [Some(5), Some(3)]]);
    }

    #[test]
    fn only_the_catalog_tells_restored_positions_from_those_of_the_last_job() {
        let needs_catalog = |shards: [&mut Writers; 2]| {
            let mut ids = WriterIds::default();
            shards.into_iter().for_each(|it| ids.add(&apply(it, WriterOp::Look { name: "w".into() })));
            WriterOp::TakeId { name: "w".into(), holder: 7, seen: 1, ids }.needs_catalog()
        };
        let [old, sound] = [&mut shard(), &mut shard()];
        [&mut *old, sound].into_iter().for_each(|it| raise(it, 5));
        assert!(!needs_catalog([old, sound]));
        forget(sound, "w");
        assert!(!needs_catalog([old, sound]), "the IDs alone stop the writer");
        raise(sound, 1);
        assert!(needs_catalog([old, sound]));
        assert!(WriterOp::Take { name: "w".into(), holder: 7, seen: 1 }.needs_catalog());
    }

    #[test]
    fn restored_positions_give_way_to_a_shard_that_has_forgotten_them() {
        let [old, sound] = [&mut shard(), &mut shard()];
        [&mut *old, sound].into_iter().for_each(|it| raise(it, 5));
        forget(sound, "w");
        assert_eq!(take([old, sound]), [Some(Batch::UNKNOWN_POSITION), None]);
    }
}
