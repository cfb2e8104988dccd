//! The rows of one shard, which can be copied piece by piece while pushes keep arriving.
//!
//! A copy is fed the log and the pieces together. Each piece already holds the entries up to its stamp, so
//! an entry is applied only to the ranges whose pieces are older than it: every row gets every entry exactly
//! once. Stamps never fall along the cursor order, so those ranges are always a prefix of it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;

use crate::batch::sections;
use crate::hash::Order;
use crate::index::Slot;
use crate::store::{Store, check_encoded, encoded_row_bytes};
use crate::{BadPiece, Cursor, Digest, Piece, TableId, TableSet, TableSpec, mix};

/// With [`MAX_DIGEST_BYTES`], keeps a digest to a few milliseconds.
const MAX_DIGEST_ROWS: usize = 16 << 10;
const MAX_DIGEST_BYTES: usize = 5 << 20;

/// The rows of one shard. No argument can make it panic.
pub struct Rows {
    order: Order,
    tables: BTreeMap<TableId, Store>,
    /// Of the last [`TableSet`].
    tables_version: u64,
    /// Where the next piece must start.
    installed_to: Cursor,
    /// Entries are applied to the rows before this.
    live_to: Cursor,
    /// The stamp and end of each piece that the log has not passed yet. At most one for each piece of a copy.
    ahead: VecDeque<(u64, Cursor)>,
    /// The greatest index or stamp so far. An older piece could lack entries that have been skipped.
    newest_index: u64,
}

/// Some rows of one table, and where the rest of the shard starts.
struct Range<'a> {
    table: TableId,
    store: &'a Store,
    slots: Vec<Slot>,
    to: Cursor,
}

impl Rows {
    /// A whole shard with no rows. `seed` is the cluster's.
    pub fn new(seed: u64) -> Self {
        Self { installed_to: Cursor::END, live_to: Cursor::END, ..Self::hollow(seed) }
    }

    /// A shard that waits for its pieces, from [`Cursor::START`] on.
    pub fn hollow(seed: u64) -> Self {
        Self {
            order: Order::new(seed),
            tables: BTreeMap::new(),
            tables_version: 0,
            installed_to: Cursor::START,
            live_to: Cursor::START,
            ahead: VecDeque::new(),
            newest_index: 0,
        }
    }

    /// Creates, redefines and drops tables. One that is newer than `set` came with a piece, and stays.
    pub fn set_tables(&mut self, set: &TableSet) {
        self.tables_version = set.version;
        self.tables.retain(|id, _| id.0 > set.version || set.get(*id).is_some());
        for table in set.tables.iter().filter(|table| table.spec.validate().is_ok()) {
            let store = self.tables.entry(table.id).or_insert_with(|| Store::new(table.spec, self.order));
            if store.fits(&table.spec) {
                store.spec = table.spec;
            }
        }
    }

    /// Applies the gradients of the log's entry `index`. Entries must come in order, each once.
    ///
    /// A section that is malformed, of an unknown table or of the wrong width is skipped.
    pub fn apply(&mut self, index: u64, batch: &[u8]) {
        self.newest_index = self.newest_index.max(index);
        while let Some(&(stamp, to)) = self.ahead.front()
            && stamp < index
        {
            self.live_to = to;
            self.ahead.pop_front();
        }
        for section in sections(batch).flatten() {
            let Some(store) =
                self.tables.get_mut(&section.table).filter(|store| store.spec.dim == section.dim)
            else {
                continue;
            };
            if section.table < self.live_to.table {
                store.update(section.ids, section.values);
            } else if section.table == self.live_to.table {
                let (mut ids, mut gradients) = (Vec::new(), Vec::new());
                for (id, gradient) in
                    section.ids.iter().zip(section.values.chunks_exact(section.dim as usize))
                {
                    if self.order.cursor_hash(u64::from_le_bytes(*id)) < self.live_to.hash {
                        ids.push(*id);
                        gradients.extend_from_slice(gradient);
                    }
                }
                store.update(&ids, &gradients);
            }
        }
    }

    /// The weights of the rows that `keys` names, in order, as little-endian `f32`s. It creates no row.
    ///
    /// A section that is malformed or of an unknown table adds nothing.
    pub fn gather(&self, keys: &[u8]) -> Bytes {
        let known =
            || sections(keys).flatten().filter_map(|keys| Some((self.tables.get(&keys.table)?, keys.ids)));
        let floats: usize = known().map(|(store, ids)| ids.len() * store.spec.dim as usize).sum();
        let mut out = Vec::with_capacity(floats * size_of::<f32>());
        known().for_each(|(store, ids)| store.gather(ids, &mut out));
        out.into()
    }

    /// The next piece of a copy. `stamp` is the index of the last entry that was applied.
    ///
    /// It exceeds `max_bytes` only to hold one row, or rows with the same [`Cursor`].
    pub fn cut(&self, from: Cursor, stamp: u64, max_bytes: usize) -> Piece {
        match self.range(from, |spec| max_bytes / encoded_row_bytes(spec)) {
            Some(Range { table, store, slots, to }) => {
                Piece { from, to, stamp, table: Some((table, store.spec)), rows: store.encode(&slots).into() }
            }
            None => Piece { from, to: Cursor::END, stamp, table: None, rows: Bytes::new() },
        }
    }

    /// Takes in the next piece of a copy, or refuses it and changes nothing.
    ///
    /// Its stamp must not be less than that of the last piece, nor than the index of any entry applied.
    pub fn install(&mut self, piece: &Piece) -> Result<(), BadPiece> {
        BadPiece::unless(piece.from == self.installed_to, "it does not start where the last one ended")?;
        BadPiece::unless(piece.from < piece.to && piece.to <= Cursor::END, "its range is impossible")?;
        BadPiece::unless(piece.stamp >= self.newest_index, "it is older than what came before it")?;
        match &piece.table {
            Some((table, spec)) => self.install_rows(*table, spec, piece)?,
            None => BadPiece::unless(piece.rows.is_empty(), "it has rows but no table")?,
        }
        self.ahead.push_back((piece.stamp, piece.to));
        (self.installed_to, self.newest_index) = (piece.to, piece.stamp);
        Ok(())
    }

    /// A fingerprint of the next range of rows. Shards with equal rows choose equal ranges.
    pub fn digest(&self, from: Cursor) -> Digest {
        match self.range(from, |spec| MAX_DIGEST_ROWS.min(MAX_DIGEST_BYTES / encoded_row_bytes(spec))) {
            Some(Range { table, store, slots, to }) => {
                Digest { to, rows: slots.len() as u64, hash: mix(table.0) ^ store.fingerprint(&slots) }
            }
            None => Digest { to: Cursor::END, rows: 0, hash: 0 },
        }
    }

    /// The memory that the rows and their indexes occupy.
    pub fn memory_bytes(&self) -> u64 {
        self.tables.values().map(|store| store.memory_bytes() as u64).sum()
    }

    /// How many rows have been pushed, for each table in order.
    pub fn row_counts(&self) -> Vec<(TableId, u64)> {
        self.tables.iter().map(|(id, store)| (*id, store.len() as u64)).collect()
    }

    fn install_rows(&mut self, table: TableId, spec: &TableSpec, piece: &Piece) -> Result<(), BadPiece> {
        let in_range = |hash| (piece.from..piece.to).contains(&Cursor { table, hash });
        check_encoded(spec, self.order, &piece.rows, in_range)?;
        let dropped = table.0 <= self.tables_version && !self.tables.contains_key(&table);
        if !dropped {
            // A known table keeps its definition, which is the one for the entries that come next.
            let store = self.tables.entry(table).or_insert_with(|| Store::new(*spec, self.order));
            BadPiece::unless(store.fits(spec), "its rows do not have their table's shape")?;
            store.insert_encoded(&piece.rows);
        }
        Ok(())
    }

    /// Empty tables are passed over, so that ranges depend on the rows alone.
    fn range(&self, from: Cursor, max_rows: impl Fn(&TableSpec) -> usize) -> Option<Range<'_>> {
        let has_rows = |(id, store): &(&TableId, &Store)| store.len() > 0 && **id < Cursor::END.table;
        let (&table, store) = self.tables.range(from.table..).find(has_rows)?;
        let from_hash = if table == from.table { from.hash } else { 0 };
        let (slots, to_hash) = store.range(from_hash, max_rows(&store.spec));
        let to = to_hash.map(|hash| Cursor { table, hash }).unwrap_or_else(|| {
            let next = self.tables.range((Excluded(table), Unbounded)).find(has_rows);
            next.map_or(Cursor::END, |(&table, _)| Cursor { table, hash: 0 })
        });
        Some(Range { table, store, slots, to })
    }
}

impl std::fmt::Debug for Rows {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Rows")
            .field("row_counts", &self.row_counts())
            .field("installed_to", &self.installed_to)
            .finish_non_exhaustive()
    }
}
