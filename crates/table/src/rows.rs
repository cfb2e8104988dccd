//! The rows of one shard, which can be copied piece by piece while pushes keep arriving.
//!
//! A copy is fed the log and the pieces together. Each piece already holds the entries up to its stamp, so
//! an entry is applied only to the ranges whose pieces are older than it: every row gets every entry exactly
//! once. Stamps never fall along the cursor order, so those ranges are always a prefix of it.

mod census;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;

pub use self::census::Census;
use crate::batch::{Action, Page, located_sections, sections};
use crate::changes::{ChangeLog, ChangePage, ChangeQuery};
use crate::cut::{Cut, CutRoom, Unread};
use crate::hash::Order;
use crate::pass::Pass;
use crate::store::{Listing, Mark, Moment, Span, check_encoded, encoded_row_bytes};
use crate::stripes::{Stripes, Striping};
use crate::table_map::{Finger, TableMap};
use crate::work::{Share, Sieve};
use crate::{
    BadPiece, Cursor, Piece, Portion, Sweep, Table, TableChanges, TableId, TableSet, TableSpec, Tally,
};

/// The rows of one shard. No argument can make it panic.
///
/// While a [`Pass`] is unfinished, nothing may be done with them but to begin others.
pub struct Rows {
    order: Order,
    striping: Striping,
    portion: Portion,
    tables: TableMap<Stripes>,
    /// Of the last [`TableSet`].
    tables_version: u64,
    /// Those that a restore is loading.
    staged: BTreeSet<TableId>,
    /// By the index at which some tables are frozen.
    frozen: BTreeMap<u64, Cut>,
    /// Where the next piece must start.
    installed_to: Cursor,
    /// Entries are applied to the rows before this.
    live_to: Cursor,
    /// The stamp and end of each piece that the log has not passed yet. At most one for each piece of a copy.
    ahead: VecDeque<(u64, Cursor)>,
    /// The greatest index or stamp so far. An older piece could lack entries that have been skipped.
    newest_index: u64,
    /// The shard's, as of the last entry.
    age_s: u32,
    changes: ChangeLog,
}

/// What a batch would add to the rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Growth {
    /// By [`TableSpec::row_memory_bytes`].
    pub bytes: u64,
    /// Whether it would take rows that no piece can part past [`crate::FULL_CROWD`].
    pub overcrowds: bool,
    /// Whether any of its IDs has no row. Those that await admission add no bytes.
    pub lacks_rows: bool,
}

/// Some rows of one table, and where the rest of the shard starts.
struct Range<'a> {
    table: TableId,
    store: &'a Stripes,
    span: Span,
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
            striping: Striping::NONE,
            portion: Portion::ALL,
            tables: TableMap::new(),
            tables_version: 0,
            staged: BTreeSet::new(),
            frozen: BTreeMap::new(),
            installed_to: Cursor::START,
            live_to: Cursor::START,
            ahead: VecDeque::new(),
            newest_index: 0,
            age_s: 0,
            changes: ChangeLog::default(),
        }
    }

    /// Lets its tables be divided as they grow. That changes no result.
    pub fn striped(self, striping: Striping) -> Self {
        Self { striping, ..self }
    }

    /// Gives it only that part of each table's capacity. It must have no table yet.
    pub fn with_portion(self, portion: Portion) -> Self {
        Self { portion, ..self }
    }

    /// Creates, redefines and drops tables. One that is newer than `set` came with a piece, and stays.
    pub fn set_tables(&mut self, set: &TableSet) {
        self.tables_version = set.version;
        self.tables.retain(|id| id.0 > set.version || set.get(*id).is_some());
        self.define(self.newest_index, &set.tables);
    }

    /// As [`Rows::set_tables`], for the set that these changes make of the last one, as the entry at `index`.
    ///
    /// No copy may have pieces from both sides of an entry that changes a table's [layout](TableSpec::has_layout_of).
    pub fn change_tables(&mut self, index: u64, changes: &TableChanges) {
        // A table that came with a piece may have been dropped before any set named it.
        let is_gone = |id: &TableId| {
            id.0 > self.tables_version
                && id.0 <= changes.version
                && changes.defined.iter().all(|it| it.id != *id)
        };
        self.tables.retain(|id| !is_gone(id) && !changes.dropped.contains(id));
        self.tables_version = changes.version;
        self.define(index, &changes.defined);
        self.changes.retain_tables(|id| self.tables.contains_key(id));
    }

    /// Comes after any drops.
    fn define(&mut self, index: u64, tables: &[Table]) {
        self.frozen.values_mut().for_each(|cut| cut.retain_tables(|id| self.tables.contains_key(id)));
        self.staged.retain(|id| self.tables.contains_key(id));
        let specs = tables.iter().map(|table| (table.id, table.present_spec()));
        for (id, spec) in specs.filter(|(_, spec)| spec.validate().is_ok()) {
            let (division, at) = (spec.division(self.portion), Moment { index, age_s: self.age_s });
            let table = self.tables.get_or_insert_with(id, || Stripes::new(spec, division, self.order));
            table.redefine(spec, division, (at, &unread(&self.frozen, id)));
        }
        for table in tables {
            if table.staged.is_some() {
                self.staged.insert(table.id)
            } else {
                self.staged.remove(&table.id)
            };
        }
    }

    /// Says how old the shard is at the place in the log from which it is fed.
    pub fn set_age(&mut self, age_s: u32) {
        self.age_s = age_s;
    }

    /// Applies the batch of the log's entry `index`. Entries must come in order, each once.
    ///
    /// A section that is malformed, of an unknown table or of the wrong width is skipped.
    pub fn apply(&mut self, index: u64, batch: &[u8]) {
        self.push(index, batch, false);
    }

    /// As [`Rows::apply`], but leaves the work on divided tables to the caller's threads.
    pub fn begin_apply<B: AsRef<[u8]> + Clone>(&mut self, index: u64, batch: B) -> Pass<B> {
        self.push(index, batch, true)
    }

    fn push<B: AsRef<[u8]> + Clone>(&mut self, index: u64, batch: B, is_shared: bool) -> Pass<B> {
        self.reach(index);
        if self.striping.divides() {
            let mut finger = Finger::default();
            for section in sections(batch.as_ref()).flatten().filter(|it| it.action.creates_rows()) {
                if let Some(table) = self.tables.find_mut(&mut finger, section.table) {
                    table.prepare_for(section.ids.len(), self.striping);
                }
            }
        }
        let mut finger = Finger::default();
        let shares = located_sections(batch.as_ref()).filter_map(|(batch_bytes, section)| {
            let table = self.tables.find(&mut finger, section.table);
            let table = table.filter(|it| section.fits(it.spec()) && section.table <= self.live_to.table)?;
            if section.action != Action::Keep {
                self.changes.note(index, section.table, section.ids);
            }
            let below_hash = (section.table == self.live_to.table).then_some(self.live_to.hash);
            let sieve = Sieve { order: self.order, below_hash, cuts: unread(&self.frozen, section.table) };
            Some((batch_bytes, Share { section, table, row_bytes: 0 }, sieve))
        });
        Pass::begin(batch.clone(), Some(Moment { index, age_s: self.age_s }), 0, shares, is_shared)
    }

    /// What the batch would add if it were applied next. `node_bytes` is what all rows of the node may take.
    pub fn weigh(&self, batch: &[u8], node_bytes: u64) -> Growth {
        let mut absent: BTreeMap<TableId, (Vec<u64>, Vec<u64>)> = BTreeMap::new();
        for section in sections(batch).flatten().filter(|section| section.action.creates_rows()) {
            let table =
                self.tables.get(&section.table).filter(|it| self.reserved_bytes(section.table, it) == 0);
            let Some(table) = table else { continue };
            let (updated, assigned) = absent.entry(section.table).or_default();
            let ids = section.ids.iter().map(|id| u64::from_le_bytes(*id));
            // Rows whose piece is still to come are passed over.
            let ids = ids.filter(|id| {
                Cursor { table: section.table, hash: self.order.cursor_hash(*id) } < self.installed_to
            });
            let whole = table.whole();
            let list = if section.action == Action::Update { updated } else { assigned };
            list.extend(ids.filter(|id| !whole.has_row(*id)));
        }
        let mut growth = Growth::default();
        for (id, (updated, assigned)) in absent {
            let whole = self.tables[&id].whole();
            growth.lacks_rows |= !(updated.is_empty() && assigned.is_empty());
            growth.overcrowds |= whole.would_overcrowd(updated.iter().chain(&assigned).copied(), node_bytes);
            growth.bytes += whole.new_rows(updated, assigned) as u64 * whole.spec().row_memory_bytes();
        }
        growth
    }

    /// As [`Rows::apply`], for an entry that ages the shard and deletes expired rows.
    pub fn sweep(&mut self, index: u64, sweep: &Sweep) {
        self.reach(index);
        self.age_s = sweep.age_s;
        for (table, store) in self.tables.range_mut(..=self.live_to.table) {
            let Some(after_s) = store.spec().expire_after_s else { continue };
            let mut hashes = sweep.hashes(after_s);
            if *table == self.live_to.table {
                hashes.end = hashes.end.min(self.live_to.hash.into());
            }
            let at = Moment { index, age_s: self.age_s };
            let expired = store.whole().expire(at, after_s, hashes, &unread(&self.frozen, *table));
            self.changes.note(index, *table, &expired);
        }
    }

    /// A [`Page`](crate::batch::Page) of about `max_bytes` of one table's rows. Empty for an unknown table.
    pub fn scan(&self, from: Cursor, max_bytes: usize) -> Bytes {
        self.page(None, from, max_bytes).unwrap_or_default()
    }

    /// Keeps these tables readable as they are now, after the entry at `index`. That takes memory for each row that
    /// changes, until it is [thawed](Self::thaw). If `room` has none, the cut is [lost](Self::lost_cuts).
    pub fn freeze(&mut self, index: u64, tables: &[TableId], room: CutRoom) {
        if self.frozen.contains_key(&index) {
            self.thaw(index, Cursor::END);
        }
        let mut cut = Cut::new(index, self.age_s, tables.to_vec(), room);
        cut.retain_tables(|id| self.tables.contains_key(id));
        self.frozen.insert(index, cut);
    }

    /// Lets go of the rows before `to` that were frozen at `index`.
    pub fn thaw(&mut self, index: u64, to: Cursor) {
        let Some(cut) = self.frozen.get_mut(&index) else { return };
        cut.advance(to);
        for (table, store) in self.tables.range(..=to.table) {
            store.whole().thaw(index, (*table == to.table && to < Cursor::END).then_some(to.hash));
        }
        if to >= Cursor::END {
            self.frozen.remove(&index);
        }
    }

    /// The indexes at which rows were frozen, and have changed when there was no room for them. They need thawing.
    pub fn lost_cuts(&self) -> Vec<u64> {
        self.frozen.iter().filter(|(_, cut)| cut.is_lost()).map(|(index, _)| *index).collect()
    }

    /// As [`Rows::scan`], of the rows that were frozen at `index`. Empty if these are not frozen.
    pub fn scan_frozen(&self, index: u64, from: Cursor, max_bytes: usize) -> Bytes {
        self.page(Some(index), from, max_bytes).unwrap_or_default()
    }

    /// Each index at which rows are frozen, and the memory that this takes besides [`Rows::memory_bytes`].
    pub fn frozen_bytes(&self) -> Vec<(u64, u64)> {
        self.frozen.iter().map(|(index, cut)| (*index, cut.memory_bytes())).collect()
    }

    fn page(&self, frozen_at: Option<u64>, from: Cursor, max_bytes: usize) -> Option<Bytes> {
        let store = self.tables.get(&from.table)?;
        let (usage, _) = self.census_of(from.table, store, 0);
        let (whole, max_rows) = (store.whole(), max_bytes / encoded_row_bytes(store.spec()));
        let Listing { rows, counts, next_hash } = match frozen_at {
            Some(index) => {
                let cut =
                    self.frozen.get(&index)?.unread(from.table).filter(|it| it.from_hash <= from.hash)?;
                whole.frozen_rows(&cut.account, from.hash, max_rows)
            }
            None => whole.first_rows(from.hash, max_rows),
        };
        let mut out = Page::head(next_hash, usage);
        out.extend(Action::Assign.header(from.table, store.spec().whole_row_floats(), rows.len() as u32));
        let mut tail = Vec::new();
        Page::write_counts(from.table, &counts, &mut tail);
        if frozen_at.is_some() && Mark::encoded_bytes(store.spec()) > 0 {
            tail.extend(rows.iter().flat_map(|(.., floats)| floats).flat_map(|value| value.to_le_bytes()));
        }
        whole.export(&rows, &tail, &mut out);
        Some(out.into())
    }

    /// What has changed since the query's bookmark, or `None` if that is no longer known. From now on the table's changes
    /// are kept, within the [limit](Self::limit_changes). `stamp` is the index of the last entry that was applied.
    pub fn changes(&mut self, query: &ChangeQuery, stamp: u64) -> Option<ChangePage> {
        let table = self.tables.get(&query.table)?;
        self.changes.note_evicted(query.table, table.take_evicted(true));
        self.changes.page(query, stamp, &table.whole())
    }

    /// Brings the IDs of evicted rows under the [limit on changes](Self::limit_changes). Call it now and then.
    pub fn collect_evicted(&mut self) {
        for (id, table) in self.tables.iter().filter(|(_, table)| table.spec().capacity.is_some()) {
            self.changes.note_evicted(*id, table.take_evicted(self.changes.keeps(*id)));
        }
    }

    /// Says how much memory the IDs of changed rows may take. With 0, none are kept until somebody asks again.
    pub fn limit_changes(&mut self, max_bytes: usize) {
        self.changes.limit(max_bytes);
    }

    /// How much they do take. It is no part of [`Rows::memory_bytes`].
    pub fn change_bytes(&self) -> u64 {
        self.changes.memory_bytes() as u64
    }

    /// The weights of the rows that `keys` names, in order, in the wire forms that it asks for. It creates no row.
    ///
    /// A section that is malformed or of an unknown table adds nothing.
    pub fn gather(&self, keys: &[u8]) -> Bytes {
        self.pull(keys, false).finish()
    }

    /// As [`Rows::gather`], but leaves the work on divided tables to the caller's threads.
    pub fn begin_gather<B: AsRef<[u8]> + Clone>(&self, keys: B) -> Pass<B> {
        self.pull(keys, true)
    }

    fn pull<B: AsRef<[u8]> + Clone>(&self, keys: B, is_shared: bool) -> Pass<B> {
        let known = || {
            let (sections, mut finger) = (located_sections(keys.as_ref()), Finger::default());
            sections.filter_map(move |(start, section)| {
                Some((start, section, self.tables.find(&mut finger, section.table)?))
            })
        };
        let answer_bytes = known().map(|(_, section, table)| section.answer_bytes(table.spec())).sum();
        let shares = known().scan(0, |next, (batch_bytes, section, table)| {
            let row_bytes = std::mem::replace(next, *next + section.answer_bytes(table.spec()));
            let sieve = Sieve { order: self.order, below_hash: None, cuts: Vec::new() };
            Some((batch_bytes, Share { section, table, row_bytes }, sieve))
        });
        Pass::begin(keys.clone(), None, answer_bytes, shares, is_shared)
    }

    /// The next piece of a copy. `stamp` is the index of the last entry that was applied.
    ///
    /// It exceeds `max_bytes` only to hold one row, rows with the same [`Cursor`], or those of one pool or one bucket
    /// of counts. The counts may take as much again.
    pub fn cut(&self, from: Cursor, stamp: u64, max_bytes: usize) -> Piece {
        match self.range(from, is_worth_a_piece, |spec| max_bytes / encoded_row_bytes(spec)) {
            Some(Range { table, store, span, to }) => Piece {
                from,
                to,
                stamp,
                table: Some((table, Box::new(*store.spec()))),
                tally: store.tally(),
                rows: store.whole().encode(&span).into(),
            },
            None => Piece::empty(from, Cursor::END, stamp),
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

    /// The tables of which a piece would have anything, in order.
    pub fn filled_tables(&self) -> Vec<TableId> {
        self.tables.iter().filter(|(_, store)| is_worth_a_piece(store)).map(|(id, _)| *id).collect()
    }

    /// Lets the entry at `index` into the ranges whose pieces are older.
    fn reach(&mut self, index: u64) {
        self.newest_index = self.newest_index.max(index);
        while let Some(&(stamp, to)) = self.ahead.front()
            && stamp < index
        {
            self.live_to = to;
            self.ahead.pop_front();
        }
    }

    fn install_rows(&mut self, table: TableId, spec: &TableSpec, piece: &Piece) -> Result<(), BadPiece> {
        let in_range = |hash| (piece.from..piece.to).contains(&Cursor { table, hash });
        check_encoded(spec, self.order, &piece.rows, in_range)?;
        let dropped = table.0 <= self.tables_version && !self.tables.contains_key(&table);
        if !dropped {
            // A known table keeps its definition, which is the one for the entries that come next.
            let new = || Stripes::new(*spec, spec.division(self.portion), self.order);
            let store = self.tables.get_or_insert_with(table, new);
            BadPiece::unless(store.spec().has_layout_of(spec), "its rows do not have their table's shape")?;
            store.prepare_for(piece.rows.len() / encoded_row_bytes(spec), self.striping);
            store.whole().insert_encoded(&piece.rows);
            store.set_tally(piece.tally, piece.stamp.saturating_add(1));
        }
        Ok(())
    }

    /// Tables are passed over unless they count, so that ranges do not depend on which empty ones there are.
    fn range(
        &self,
        from: Cursor,
        counts: fn(&Stripes) -> bool,
        max_rows: impl Fn(&TableSpec) -> usize,
    ) -> Option<Range<'_>> {
        let has_rows = |(id, store): &(&TableId, &Stripes)| counts(store) && **id < Cursor::END.table;
        let (&table, store) = self.tables.range(from.table..).find(has_rows)?;
        let from_hash = if table == from.table { from.hash } else { 0 };
        let span = store.whole().span(from_hash, max_rows(store.spec()));
        let to = span.to_hash.map(|hash| Cursor { table, hash }).unwrap_or_else(|| {
            let next = self.tables.range((Excluded(table), Unbounded)).find(has_rows);
            next.map_or(Cursor::END, |(&table, _)| Cursor { table, hash: 0 })
        });
        Some(Range { table, store, span, to })
    }
}

fn is_worth_a_piece(table: &Stripes) -> bool {
    !table.is_empty() || table.tally() != Tally::default()
}

fn unread(cuts: &BTreeMap<u64, Cut>, table: TableId) -> Vec<Unread> {
    cuts.values().filter_map(|cut| cut.unread(table)).collect()
}

impl std::fmt::Debug for Rows {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Rows")
            .field("row_counts", &self.row_counts())
            .field("installed_to", &self.installed_to)
            .finish_non_exhaustive()
    }
}
