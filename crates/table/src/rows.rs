//! The rows of one shard, which can be copied piece by piece while pushes keep arriving.
//!
//! A copy is fed the log and the pieces together. Each piece already holds the entries up to its stamp, so
//! an entry is applied only to the ranges whose pieces are older than it: every row gets every entry exactly
//! once. Stamps never fall along the cursor order, so those ranges are always a prefix of it.
//!
//! A table takes its layout from its first piece, and keeps that until the log has passed the piece's stamp.

mod census;
mod chores;
mod cutting;
mod narrowing;
mod outflow;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use bytes::Bytes;

pub use self::census::Census;
pub use self::cutting::Cutting;
use self::outflow::Outflow;
pub use self::outflow::{Backlog, Delivery};
use crate::batch::{Action, Page, located_sections, sections};
use crate::changes::{ChangeLog, ChangePage, ChangeQuery};
use crate::cut::{Cut, Unread};
use crate::hash::{Order, stripe_of};
use crate::manifest::{Hashes, Manifest};
use crate::pass::Pass;
use crate::store::{Moment, Span, Trim, check_encoded, encoded_row_bytes};
use crate::stripes::{Stripes, Striping};
use crate::table_map::{Finger, TableMap};
use crate::work::{Share, Sieve};
use crate::{
    Aspects, BadPiece, Cursor, Grace, Loss, PageDraft, Piece, Portion, Reprieve, ShrinkStep, Shrinkings,
    Spool, Sweep, Table, TableChanges, TableId, TableSet, TableSpec, Tally,
};

/// The rows of one shard. No argument can make it panic.
///
/// While a [`Pass`] is unfinished, nothing may be done with them but to begin others.
pub struct Rows {
    order: Order,
    striping: Striping,
    portion: Portion,
    /// The cluster's.
    seed: u64,
    /// See [`Self::reserve_for`].
    reserved_portion: Option<Portion>,
    /// The last entry that changed the portion, or a later one.
    narrowed_at: Option<u64>,
    outflow: Option<Box<Outflow>>,
    tables: TableMap<Stripes>,
    /// Of the last [`TableSet`].
    tables_version: u64,
    /// Those that a restore is loading.
    staged: BTreeSet<TableId>,
    shrinkings: Shrinkings,
    /// Until their memory has been given back.
    dropped: Vec<Stripes>,
    may_have_chores: bool,
    /// By the index at which some tables are frozen.
    frozen: BTreeMap<u64, Cut>,
    /// Where the next piece must start.
    installed_to: Cursor,
    /// Entries are applied to the rows before this.
    live_to: Cursor,
    /// The stamp and end of each piece that the log has not passed yet. At most one for each piece of a copy.
    ahead: VecDeque<(u64, Cursor)>,
    /// Of each table's first piece, until the log has passed all pieces.
    first_stamps: BTreeMap<TableId, u64>,
    /// The greatest index or stamp so far. An older piece could lack entries that have been skipped.
    newest_index: u64,
    /// The shard's, as of the last entry.
    age_s: u32,
    changes: ChangeLog,
}

/// What a batch would add to the rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Growth {
    /// To the tables that have no room reserved.
    pub bytes: u64,
    /// To the others.
    pub reserved_bytes: u64,
    /// Whether it would take rows that no piece can part past [`crate::FULL_CROWD`].
    pub overcrowds: bool,
    /// Whether any of its IDs has no row. Those that await admission add no bytes.
    pub lacks_rows: bool,
}

impl Growth {
    /// What the process takes for it.
    pub fn all_bytes(&self) -> u64 {
        self.bytes.saturating_add(self.reserved_bytes)
    }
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
            seed,
            reserved_portion: None,
            narrowed_at: None,
            outflow: None,
            tables: TableMap::new(),
            tables_version: 0,
            staged: BTreeSet::new(),
            shrinkings: Shrinkings::new(),
            dropped: Vec::new(),
            may_have_chores: false,
            frozen: BTreeMap::new(),
            installed_to: Cursor::START,
            live_to: Cursor::START,
            ahead: VecDeque::new(),
            first_stamps: BTreeMap::new(),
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
        self.first_stamps.clear();
        self.retain_tables(|id| id.0 > set.version || set.get(*id).is_some());
        self.define(self.newest_index, &set.tables, false);
    }

    /// As [`Rows::set_tables`], for the set that these changes make of the last one, as the entry at `index`.
    ///
    /// No copy may have pieces of a table from both sides of an entry that changes its [layout](TableSpec::has_layout_of).
    pub fn change_tables(&mut self, index: u64, changes: &TableChanges) {
        self.change(index, changes, false);
    }

    /// As [`Rows::change_tables`], but only a table whose `max_rows` falls gives up the rows that its pools have beyond their parts.
    /// One that gets more candidates keeps its counts.
    pub fn change_tables_sparing(&mut self, index: u64, changes: &TableChanges) {
        self.change(index, changes, true);
    }

    fn change(&mut self, index: u64, changes: &TableChanges, spares: bool) {
        // A table that came with a piece may have been dropped before any set named it.
        let old_version = self.tables_version;
        let is_gone = |id: &TableId| {
            id.0 > old_version && id.0 <= changes.version && changes.defined.iter().all(|it| it.id != *id)
        };
        self.retain_tables(|id| !is_gone(id) && !changes.dropped.contains(id));
        self.tables_version = changes.version;
        self.define(index, &changes.defined, spares);
        self.changes.retain_tables(|id| self.tables.contains_key(id));
    }

    /// Comes after any drops.
    fn define(&mut self, index: u64, tables: &[Table], spares: bool) {
        self.frozen.values_mut().for_each(|cut| cut.retain_tables(|id| self.tables.contains_key(id)));
        self.may_have_chores = true;
        self.staged.retain(|id| self.tables.contains_key(id));
        let specs = tables.iter().map(|table| (table.id, table.present_spec()));
        for (id, spec) in specs.filter(|(_, spec)| spec.validate().is_ok()) {
            let division = spec.division(self.portion, self.shrinkings.get(&id));
            let table = self.tables.get_or_insert_with(id, || Stripes::new(spec, division, self.order));
            let trim = if spares && spec.max_rows() >= table.spec().max_rows() {
                Trim::BeyondChance
            } else {
                Trim::Surplus
            };
            self.redefine(index, id, spec, trim, spares);
        }
        for table in tables {
            if table.staged.is_some() {
                self.staged.insert(table.id)
            } else {
                self.staged.remove(&table.id)
            };
        }
    }

    /// As [`Rows::apply`], for an entry that takes a table a step towards a lower capacity.
    pub fn shrink(&mut self, index: u64, id: TableId, step: ShrinkStep) {
        self.reach(index);
        step.apply(id, &mut self.shrinkings);
        if let Some(table) = self.tables.get(&id) {
            self.redefine(index, id, *table.spec(), Trim::Surplus, false);
        }
    }

    fn redefine(&mut self, index: u64, id: TableId, mut spec: TableSpec, mut trim: Trim, keeps_counts: bool) {
        let Some((_, table)) = self.tables.range_mut(id..=id).next() else { return };
        if self.first_stamps.get(&id).is_some_and(|stamp| index <= *stamp) {
            trim = Trim::Nothing;
            if !spec.has_layout_of(table.spec()) {
                spec = spec.with(Aspects::LIFETIME, table.spec());
            }
        }
        let (division, at) =
            (spec.division(self.portion, self.shrinkings.get(&id)), Moment { index, age_s: self.age_s });
        table.redefine(spec, division, (at, &unread(&self.frozen, id)), trim, keeps_counts);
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
                    table
                        .prepare_for_push(section.ids, self.striping, || unread(&self.frozen, section.table));
                }
            }
        }
        let mut finger = Finger::default();
        let shares = located_sections(batch.as_ref()).filter_map(|(batch_bytes, section)| {
            let table = self.tables.find(&mut finger, section.table);
            let table = table.filter(|it| section.fits(it.spec()) && section.table <= self.live_to.table)?;
            section.for_each_run(|ids| {
                if section.action != Action::Keep {
                    self.changes.note(index, section.table, ids);
                }
                Outflow::note(&mut self.outflow, (section.table, table.spec()), ids);
            });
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
            let Some(table) = self.tables.get(&section.table) else { continue };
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
            let table = &self.tables[&id];
            if self.reserved_bytes(id, table) > 0 {
                // Beyond that, new rows take the places of old ones.
                let unused_bytes = self.census_of(id, table, 0).0.reserved_bytes;
                growth.reserved_bytes += table.whole().growth_bytes(updated, assigned).min(unused_bytes);
                continue;
            }
            let whole = table.whole();
            growth.lacks_rows |= !(updated.is_empty() && assigned.is_empty());
            growth.overcrowds |= whole.would_overcrowd(updated.iter().chain(&assigned).copied(), node_bytes);
            growth.bytes += whole.growth_bytes(updated, assigned);
        }
        growth
    }

    /// As [`Rows::apply`], for an entry that ages the shard and deletes expired rows.
    pub fn sweep(&mut self, index: u64, sweep: &Sweep) {
        self.sweep_with_grace(index, sweep, &Grace::default());
    }

    /// As [`Rows::sweep`], while some rows must be kept for longer.
    pub fn sweep_with_grace(&mut self, index: u64, sweep: &Sweep, grace: &Grace) {
        self.reach(index);
        self.age_s = sweep.age_s;
        for (table, store) in self.tables.range_mut(..=self.live_to.table) {
            let Some(after_s) = store.spec().applied_expiry_s() else { continue };
            let mut hashes = sweep.hashes(after_s);
            if *table == self.live_to.table {
                hashes.end = hashes.end.min(self.live_to.hash.into());
            }
            let at = Moment { index, age_s: self.age_s };
            let after_s = after_s.saturating_add(grace.of(*table));
            let expired = store.whole().expire(at, after_s, hashes, &unread(&self.frozen, *table));
            self.changes.note(index, *table, &expired);
            Outflow::note(&mut self.outflow, (*table, store.spec()), &expired);
        }
    }

    /// The ID's place in the order of its table's rows.
    pub fn cursor_hash(&self, id: u64) -> u32 {
        self.order.cursor_hash(id)
    }

    /// A [`Page`](crate::batch::Page) of about `max_bytes` of one table's rows. Empty for an unknown table.
    pub fn scan(&self, from: Cursor, max_bytes: usize) -> Bytes {
        let Some(table) = self.tables.get(&from.table) else { return Bytes::new() };
        let ((usage, _), spec) = (self.census_of(from.table, table, 0), table.spec());
        let whole = table.whole();
        let page = Page::write(
            (from.table, spec),
            usage,
            &whole.first_rows(from.hash, max_bytes / encoded_row_bytes(spec)),
            false,
        );
        if from.hash == Page::RANKS_HASH {
            return if whole.is_unranked() { Page::mark_unranked(page) } else { page };
        }
        let is_over = spec.capacity.is_some_and(|it| usage.rows > self.portion.of(it.max_rows));
        let is_shrinking = self.shrinkings.contains_key(&from.table) && !spec.suspended.capacity;
        if is_over && !is_shrinking { Page::mark_spared(page) } else { page }
    }

    /// Keeps these tables readable as they are now, after the entry at `index`. Each row that changes goes to the `spool`
    /// first, until it is [thawed](Self::thaw). A cut whose spool is lost needs that too.
    pub fn freeze(&mut self, index: u64, tables: &[TableId], spool: Arc<Spool>) {
        self.thaw(index, Cursor::END);
        let mut cut = Cut::new(index, (self.age_s, self.owned()), tables.to_vec(), spool);
        cut.retain_tables(|id| self.tables.contains_key(id));
        self.frozen.range(..index).for_each(|(_, earlier)| cut.share(earlier));
        self.frozen.insert(index, cut);
    }

    /// Makes the rows of these tables younger in the cut at `index`, so that a copy keeps them for as long as their holds do here.
    pub fn reprieve(&mut self, index: u64, tables: Vec<(TableId, Reprieve)>) {
        if let Some(cut) = self.frozen.get_mut(&index) {
            cut.reprieves.extend(tables);
        }
    }

    /// Lets go of the rows before `to` that were frozen at `index`.
    pub fn thaw(&mut self, index: u64, to: Cursor) {
        let Some(from) = self.frozen.get_mut(&index).map(|cut| cut.advance(to)) else { return };
        for (table, store) in self.tables.range(from.table.min(to.table)..=to.table) {
            store.whole().thaw(index, (*table == to.table && to < Cursor::END).then_some(to.hash));
        }
        if to >= Cursor::END {
            self.frozen.remove(&index);
        }
    }

    /// As [`Rows::scan`], of the rows that were frozen at `index`. A page ends with its stripe, and may be empty.
    pub fn scan_frozen(&self, index: u64, from: Cursor, max_bytes: usize) -> Result<PageDraft, Loss> {
        let cut = self.frozen.get(&index).ok_or(Loss::Ended)?;
        let unread = cut.unread(from.table).filter(|it| it.from <= from).zip(self.tables.get(&from.table));
        let (cut, table) = unread.ok_or_else(|| cut.loss().unwrap_or(Loss::Ended))?;
        let ((usage, _), spec) = (self.census_of(from.table, table, 0), *table.spec());
        let stripe = stripe_of(from.hash, table.count());
        let hashes = u64::from(from.hash)..((stripe as u64 + 1) << u32::BITS) / table.count() as u64;
        // The other half is for rows that have gone since.
        let max_rows = max_bytes / encoded_row_bytes(&spec) / 2;
        let (unchanged, end) = table.store(stripe).unchanged(&cut, hashes.clone(), max_rows);
        let clocks = table.store(stripe).clocks(&cut);
        Ok(PageDraft { cut, clocks, spec, usage, hashes: hashes.start..end, unchanged, max_bytes })
    }

    /// What has changed since the query's bookmark, or `None` if that is no longer known. From now on the table's changes
    /// are kept, within the [limit](Self::limit_changes). `stamp` is the index of the last entry that was applied.
    pub fn changes(&mut self, query: &ChangeQuery, stamp: u64) -> Option<ChangePage> {
        let table = self.tables.get(&query.table)?;
        note_evicted((query.table, table), true, &mut self.changes, &mut self.outflow);
        self.changes.page(query, stamp, &table.whole())
    }

    /// Brings the IDs of evicted rows under the [limit on changes](Self::limit_changes). Call it now and then.
    pub fn collect_evicted(&mut self) {
        for (id, table) in self.tables.iter().filter(|(_, table)| table.spec().capacity.is_some()) {
            note_evicted((*id, table), self.changes.keeps(*id), &mut self.changes, &mut self.outflow);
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
        match self.range(from, true, |spec| max_bytes / encoded_row_bytes(spec)) {
            Some(Range { table, store, span, to }) => Piece {
                from,
                to,
                stamp,
                table: Some((table, Box::new(*store.spec()))),
                tally: store.tally(),
                rows: store.whole().encode(&span),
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

    /// Lists the rows that pieces would have now. It reads every index once.
    pub fn manifest(&self) -> Manifest {
        let tables = self.tables.iter().filter(|(_, table)| is_worth_a_piece(table));
        let tables = tables.map(|(id, table)| (*id, Hashes::new(table.whole().with_ceded().cursor_hashes())));
        Manifest { order: self.order, tables: tables.collect() }
    }

    /// Lets the entry at `index` into the ranges whose pieces are older.
    fn reach(&mut self, index: u64) {
        self.newest_index = self.newest_index.max(index);
        while let Some(&(stamp, to)) = self.ahead.front()
            && stamp < index
        {
            self.live_to = to;
            self.ahead.pop_front();
            if self.ahead.is_empty() {
                self.first_stamps.clear();
            }
        }
    }

    fn install_rows(&mut self, table: TableId, spec: &TableSpec, piece: &Piece) -> Result<(), BadPiece> {
        let in_range = |hash| (piece.from..piece.to).contains(&Cursor { table, hash });
        check_encoded(spec, self.order, &piece.rows, in_range)?;
        let owned = self.owned();
        let dropped = table.0 <= self.tables_version && !self.tables.contains_key(&table);
        if !dropped {
            let shrinking = self.shrinkings.get(&table);
            let new =
                |spec: TableSpec| Stripes::new(spec, spec.division(self.portion, shrinking), self.order);
            let store = self.tables.get_or_insert_with(table, || new(*spec));
            // A known table keeps the rest of its definition, which the entries up to the stamp will bring up to date.
            let altered = store.spec().with(Aspects::LIFETIME, spec);
            let is_first = piece.from <= Cursor { table, hash: 0 };
            if is_first && altered.has_layout_of(spec) && !store.spec().has_layout_of(spec) {
                *store = new(altered);
            }
            BadPiece::unless(store.spec().has_layout_of(spec), "its rows do not have their table's shape")?;
            self.first_stamps.extend(is_first.then_some((table, piece.stamp)));
            store.set_owned(owned);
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
        is_for_piece: bool,
        max_rows: impl Fn(&TableSpec) -> usize,
    ) -> Option<Range<'_>> {
        let counts =
            |table: &Stripes| if is_for_piece { is_worth_a_piece(table) } else { table.owns_anything() };
        let has_rows = |(id, store): &(&TableId, &Stripes)| counts(store) && **id < Cursor::END.table;
        let (&table, store) = self.tables.range(from.table..).find(has_rows)?;
        let from_hash = if table == from.table { from.hash } else { 0 };
        let whole = if is_for_piece { store.whole().with_ceded() } else { store.whole() };
        let span = whole.span(from_hash, max_rows(store.spec()));
        let to = span.to_hash.map(|hash| Cursor { table, hash }).unwrap_or_else(|| {
            let next = self.tables.range((Excluded(table), Unbounded)).find(has_rows);
            next.map_or(Cursor::END, |(&table, _)| Cursor { table, hash: 0 })
        });
        Some(Range { table, store, span, to })
    }
}

fn note_evicted(
    (id, table): (TableId, &Stripes),
    is_read: bool,
    changes: &mut ChangeLog,
    outflow: &mut Option<Box<Outflow>>,
) {
    let evicted = table.take_evicted(is_read || outflow.is_some());
    if outflow.is_some() && !evicted.is_empty() {
        Outflow::note(
            outflow,
            (id, table.spec()),
            &Vec::from_iter(evicted.iter().map(|(_, id)| id.to_le_bytes())),
        );
    }
    changes.note_evicted(id, evicted);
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
