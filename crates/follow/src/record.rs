//! Where a follower has got to, kept in the cluster that it writes to. So it needs no disk, and any machine can take over.
//!
//! There is a record for each table and source shard. It is a row of [`TABLE`], and so is saved and fenced as the rows are.
//! Each table has one more, its *seal*, without which no bookmark counts. A full cluster saves no record, but lets that be deleted.

use embedps_client::{Client, Keys};
use embedps_protocol::{ClusterId, Epoch, HashRange, Ranges, ShardId, SignedClaim, WorkerMap};
use embedps_table::{Bookmark, Init, Optimizer, Table, TableId, TableSpec, mix, name_hash};
use serde::{Deserialize, Serialize};

use crate::PATIENCE;
use crate::error::Error;

pub(crate) const TABLE: &str = "_follow";
pub(crate) const SPEC: TableSpec = TableSpec::new(FLOATS as u32, Optimizer::Sgd { lr: 0.0 }, Init::Zeros, 0);
/// Each holds two bytes, as a whole number.
pub(crate) const FLOATS: usize = 64;
/// Routing hashes that agree in so many leading bits hardly ever belong to two shards.
const NEAR_BITS: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Drawn whenever all of a table's records start anew. One counts only if it agrees with the seal in this. Never 0.
    pub(crate) generation: u64,
    pub(crate) source: ClusterId,
    /// Of all else that `bookmark` depends on. Since release 0.3.0 that includes the shard's range.
    pub(crate) fingerprint: u64,
    /// No row that has been sent is newer than this. It is saved before they are sent.
    pub(crate) seen: Option<SignedClaim>,
    /// Everything up to here has arrived. It is saved only afterwards.
    pub(crate) bookmark: Option<Bookmark>,
    /// Whether the copy may have rows that the shard lacks, and of which the changes will not tell.
    pub(crate) has_leftovers: bool,
    /// If the source's table is itself a copy, the cluster at the head of that chain. Records of 0.2.0 end in zeros, so have none.
    pub(crate) origin: Option<ClusterId>,
    /// The [tag] of the copy, or 0 before that is created. Records of releases before 0.3.0 have none.
    pub(crate) copy: Option<u32>,
}

/// A record that a table has only at times, besides those of its shards. Its number is part of its ID, and release 0.5.0 has used 1.
#[derive(Clone, Copy)]
pub(crate) enum Note {
    /// It vouches for a copy while the others are of the draft that is to replace it.
    Outgoing,
    /// It is never written, so deleting it only shows whether the follower is fenced.
    Unused = 2,
}

impl Note {
    pub(crate) fn id(self, table: &str) -> u64 {
        Record::id(&format!("{TABLE}/{table}"), self as u32)
    }
}

/// The table at the source that was last followed under a name.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Source {
    pub(crate) id: TableId,
    pub(crate) origin: TableId,
}

impl Source {
    pub(crate) fn of(original: &Table) -> Self {
        Self { id: original.id, origin: original.origin }
    }

    /// It lies with the table's first record, so that saving it needs no further shard of the destination.
    pub(crate) fn note_id(table: &str, destination: &WorkerMap) -> u64 {
        id_beside_first(table, &format!("{TABLE}/{table}"), |id| near(destination, id))
    }

    /// A note has no use for a generation or a fingerprint, so it keeps the two numbers there.
    pub(crate) fn to_note(self, blank: Record) -> Record {
        Record { generation: self.origin.0, fingerprint: self.id.0, ..blank }
    }

    /// There is none if the copy has only been followed from another cluster, or by release 0.5.0 or earlier.
    pub(crate) async fn read(
        destination: &Client,
        cluster: ClusterId,
        name: &str,
    ) -> Result<Option<Self>, Error> {
        let note = read_records(destination, &[Self::note_id(name, &destination.map())]).await?[0]
            .filter(|it| it.source == cluster);
        Ok(note.map(|it| Self { id: TableId(it.fingerprint), origin: TableId(it.generation) }))
    }
}

/// What followers into this cluster have saved under these IDs.
pub(crate) async fn read_records(client: &Client, ids: &[u64]) -> Result<Vec<Option<Record>>, Error> {
    let map = client.map();
    let Some(table) = map.tables.named(TABLE).filter(|it| it.spec == SPEC) else {
        return Ok(vec![None; ids.len()]);
    };
    let rows = client.pull_many(&[Keys { table, ids }], PATIENCE).await?.to_vec(0);
    Ok(rows.chunks(FLOATS).map(Record::decode).collect())
}

impl Record {
    /// A record outlives its copy, and must not vouch for a later table of that name, or for one that has since been given
    /// a learning rate. One without a tag can tell only the latter.
    pub(crate) fn is_of(&self, table: &Table) -> bool {
        self.copy.map_or(!table.is_retuned(), |copy| copy == tag(table))
    }

    pub(crate) fn id(table: &str, shard: u32) -> u64 {
        mix(name_hash(table) ^ u64::from(shard))
    }

    /// The seal's, and the one that it had before release 0.3.0. They are the same whatever the source. They lie with the first
    /// record, so that they need no further shard of the destination. But a split there would change the older one.
    pub(crate) fn seal_ids(table: &str, destination: &WorkerMap) -> [u64; 2] {
        [
            id_beside_first(table, table, |id| near(destination, id)),
            id_beside_first(table, table, |id| destination.shard_of(id).0.into()),
        ]
    }

    /// This seal, as the record of a shard that has the range with this epoch.
    pub(crate) fn for_range(&self, epoch: Epoch) -> Self {
        Self { fingerprint: self.fingerprint ^ epoch.0, ..*self }
    }

    /// The record to go on from under this seal. A bookmark holds if its shard has since been split, but not if `recover` has undone a split.
    pub(crate) fn usable(&self, found: Option<Self>, shard: ShardId, ranges: &Ranges) -> Self {
        let found = found.filter(|it| it.source == self.source);
        let holds = |it: &Self| {
            let first = ranges.of(shard).map_or(u64::MAX, |own| own.first);
            let wider =
                ranges.shares(HashRange { first, last: u64::MAX }).map(|(_, it)| HashRange { first, ..it });
            let mut epochs = [Epoch::NONE].into_iter().chain(wider.map(|range| Epoch::of(Some(range))));
            it.generation == self.generation
                && epochs.any(|epoch| it.fingerprint == self.for_range(epoch).fingerprint)
        };
        // Starting over, too, must put no older row over a newer one.
        let anew = Self { seen: found.and_then(|it| it.seen), bookmark: None, has_leftovers: true, ..*self };
        found.filter(holds).unwrap_or(anew)
    }

    pub(crate) fn encode(&self) -> [f32; FLOATS] {
        let mut bytes = [[0; 2]; FLOATS];
        postcard::to_slice(self, bytes.as_flattened_mut()).expect("the largest record fits");
        bytes.map(|pair| u16::from_le_bytes(pair).into())
    }

    /// `None` for a row that was never written.
    pub(crate) fn decode(row: &[f32]) -> Option<Self> {
        let bytes: Vec<_> = row.iter().flat_map(|float| (*float as u16).to_le_bytes()).collect();
        postcard::from_bytes::<Self>(&bytes).ok().filter(|record| record.generation != 0)
    }
}

/// One of the IDs of `key` that no shard uses, and that has the same place as the table's first record.
fn id_beside_first(table: &str, key: &str, place: impl Fn(u64) -> u64) -> u64 {
    let (key, home) = (name_hash(key), place(Record::id(table, 0)));
    let mut ids = (0..=u32::MAX).rev().map(|unused_shard| mix(key ^ u64::from(unused_shard)));
    ids.find(|id| place(*id) == home).expect("hashes are spread evenly")
}

fn near(destination: &WorkerMap, id: u64) -> u64 {
    destination.hash_of(id) >> (u64::BITS - NEAR_BITS)
}

/// Tells a table from others of its name, and outlasts a restore over it. A whole ID would not fit in a record. Never 0.
///
/// It changes when a copy is given a learning rate. Taking that back does not restore it, since the rows may have been trained.
/// From then on only the version shows that this has happened again, so any change of the table changes the tag.
pub(crate) fn tag(table: &Table) -> u32 {
    let tuning = if table.is_retuned() { mix(table.version) } else { 0 };
    mix(table.origin.0 ^ tuning) as u32 | 1
}

/// It changes with each `recover` of a shard, and with no split.
pub(crate) fn histories(map: &WorkerMap) -> u64 {
    map.shards
        .iter()
        .map(|shard| shard.history.0)
        .filter(|id| *id != 0)
        .fold(0, |hash, id| mix(mix(hash) ^ id))
}

/// The seal to go on under. One that is of no use gives way to `blank`, and all records with it.
pub(crate) fn usable_seal(seal: Option<Record>, first: Option<Record>, blank: Record) -> Record {
    let expected = (first.map(|first| first.generation), blank.source, blank.fingerprint);
    seal.filter(|it| (Some(it.generation), it.source, it.fingerprint) == expected).unwrap_or(blank)
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Claim, HistoryId, Position, Reign};

    use super::*;

    fn largest() -> Record {
        let (most, position) =
            (u64::MAX, Position { term: u64::MAX, index: u64::MAX, reign: Reign(u32::MAX) });
        let seen = SignedClaim { claim: Claim { history: HistoryId(most), position }, signature: [255; 16] };
        let bookmark =
            postcard::from_bytes(&postcard::to_stdvec(&(most, most, Some(u32::MAX))).unwrap()).ok();
        let (source, seen) = (ClusterId(most), Some(seen));
        let (origin, copy) = (Some(source), Some(u32::MAX));
        Record {
            generation: most,
            source,
            fingerprint: most,
            seen,
            bookmark,
            has_leftovers: false,
            origin,
            copy,
        }
    }

    #[test]
    fn the_largest_record_fits_in_a_row_and_a_new_row_is_none() {
        assert!(largest().bookmark.is_some());
        assert_eq!(Record::decode(&largest().encode()), Some(largest()));
        assert_eq!(Record::decode(&[0.0; FLOATS]), None);
    }

    #[test]
    fn a_record_of_an_earlier_release_vouches_for_its_table() {
        let Record { generation, source, fingerprint, seen, bookmark, has_leftovers, origin, .. } = largest();
        let table = Table::new(TableId(1), "t".into(), SPEC);
        let oldest = (generation, source, fingerprint, seen, bookmark, has_leftovers);
        for bytes in [postcard::to_stdvec(&oldest), postcard::to_stdvec(&(oldest, origin))] {
            let mut bytes = bytes.unwrap();
            bytes.resize(2 * FLOATS, 0);
            let row: Vec<f32> =
                bytes.as_chunks().0.iter().map(|pair| u16::from_le_bytes(*pair).into()).collect();
            assert!(Record::decode(&row).is_some_and(|it| it.is_of(&table) && it.bookmark == bookmark));
        }
        assert!(!largest().is_of(&table));
    }

    #[test]
    fn records_count_only_under_their_own_seal() {
        let old = largest();
        let blank = Record { generation: 1, seen: None, bookmark: None, has_leftovers: true, ..old };
        assert_eq!(usable_seal(Some(old), Some(old), blank), old);
        assert_eq!(usable_seal(Some(old), None, blank), blank);
        let usable = |found| old.usable(found, ShardId(0), &Ranges::even(2));
        assert_eq!(usable(Some(old)), old, "a record of an earlier release is given up");
        for (other, seen) in [
            (None, None),
            (Some(Record { generation: 2, ..old }), old.seen),
            (Some(Record { fingerprint: 2, ..old }), old.seen),
            (Some(Record { source: ClusterId(2), ..old }), None),
        ] {
            assert_eq!(usable_seal(other, Some(old), blank), blank);
            assert_eq!(usable(other), Record { generation: old.generation, seen, ..blank });
        }
    }

    #[test]
    fn a_bookmark_outlasts_a_split_but_not_its_undoing() {
        let (seal, shard) = (largest(), ShardId(0));
        let holds = |then, now| {
            let record = seal.for_range(Ranges::even(then).epoch(shard));
            seal.usable(Some(record), shard, &Ranges::even(now)).bookmark.is_some()
        };
        assert!(holds(2, 2) && holds(2, 4) && holds(1, 8));
        assert!(!holds(4, 2), "the copy may keep rows that the child has lost");
    }
}
