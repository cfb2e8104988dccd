//! One replica's log: the terms of all its entries, and the newest entries themselves.
//!
//! Older entries are on the disk alone, and are read back for a replica that lags. Raft is shown only
//! each entry's term and index, so no payload ever passes through the library.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};

use embedps_protocol::peer::{RaftKind, RaftMessage};
use embedps_protocol::{Command, Entry, Membership, Position};
use embedps_table::TableId;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};

/// Runs read back from the disk and kept: one each for two followers, a copy, and one to spare.
const MAX_READ_BACK_RUNS: usize = 4;

#[derive(Default)]
pub(crate) struct Log {
    /// The last entry that is gone.
    base: Position,
    last: Position,
    /// The first entry of each term after `base`'s.
    term_starts: VecDeque<Position>,
    /// Every entry from some index up to `last`, each with a running total of the bytes before it.
    cache: VecDeque<(usize, Entry)>,
    /// That total after the last entry. Only differences between totals mean anything, so they may wrap.
    end_bytes: usize,
    read_back: VecDeque<Vec<Entry>>,
    /// Those set by entries that have not been applied.
    pub(crate) memberships: VecDeque<Membership>,
    /// The newest version of the tables that any entry has brought, even one that was replaced since.
    pub(crate) tables_version: u64,
    /// The tables that any entry has [marked as loaded](Command::Loaded), and that no later one has dropped.
    pub(crate) load_marks: BTreeSet<TableId>,
    /// Whether any entry has put a table [in doubt](embedps_table::Doubt), even one that was replaced since.
    pub(crate) has_doubts: bool,
    /// No later entry is an [update](Command::is_update).
    last_update: u64,
    /// Entries up to here are as safe as this replica can make them.
    pub(crate) synced: u64,
    /// An entry that someone needed and that is only on the disk.
    pub(crate) wanted: Cell<Option<u64>>,
    /// Followers that Raft found to need entries before `base`.
    pub(super) left_behind: RefCell<Vec<u64>>,
    /// What Raft reads when it starts.
    pub(super) initial_state: RaftState,
}

impl Log {
    /// An empty log that follows `base`.
    pub(crate) fn after(base: Position) -> Self {
        Self { base, last: base, synced: base.index, ..Self::default() }
    }

    /// The log after `base` that a disk holds, given its entries without their payloads. `None` if it has a gap.
    pub(crate) fn on_disk(base: Position, outlines: &[Entry]) -> Option<Self> {
        let mut log = Self::after(base);
        for entry in outlines.iter().filter(|entry| entry.position.index > base.index) {
            log.is_next(entry.position).then(|| log.outline(entry))?;
        }
        log.synced = log.last.index;
        outlines.last().is_none_or(|last| last.position.index >= base.index).then_some(log)
    }

    pub(crate) fn base(&self) -> Position {
        self.base
    }

    pub(crate) fn last(&self) -> Position {
        self.last
    }

    pub(crate) fn is_next(&self, position: Position) -> bool {
        position.index == self.last.index + 1
            && (position.term > self.last.term || position.covers(self.last))
    }

    pub(crate) fn position(&self, index: u64) -> Option<Position> {
        (self.base.index..=self.last.index).contains(&index).then(|| {
            let start = self.term_starts.iter().rev().find(|start| start.index <= index);
            Position { index, ..*start.unwrap_or(&self.base) }
        })
    }

    /// The last entry of each leader, from the base on.
    pub(crate) fn ends_of_reigns(&self) -> impl Iterator<Item = Position> {
        let firsts = [&self.base].into_iter().chain(&self.term_starts);
        let lasts = self.term_starts.iter().map(|next| next.index - 1).chain([self.last.index]);
        firsts.zip(lasts).map(|(first, index)| Position { index, ..*first })
    }

    /// No later entry is an [update](Command::is_update).
    pub(crate) fn last_update(&self) -> u64 {
        self.last_update
    }

    pub(crate) fn holds(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// Raft matches entries by their terms. If a term has had two leaders, it would splice their logs.
    pub(crate) fn shows_second_leader(&self, message: &RaftMessage) -> bool {
        let mut positions = message.entries.iter().map(|entry| entry.position).chain([message.position]);
        let is_twin = |theirs: Position| {
            self.position(theirs.index).is_some_and(|own| own.term == theirs.term && own != theirs)
        };
        message.kind == RaftKind::Append && positions.any(is_twin)
    }

    /// Adds the entry, in place of any from its index on.
    pub(crate) fn append(&mut self, entry: Entry) {
        let before = entry.position.index - 1;
        if before < self.last.index {
            self.last = self.position(before).expect("only entries after the base are replaced");
            (self.synced, self.last_update) = (self.synced.min(before), self.last_update.min(before));
            self.term_starts.retain(|start| start.index <= before);
            self.memberships.retain(|members| members.index <= before);
            while let Some((start_bytes, _)) =
                self.cache.pop_back_if(|(_, cached)| cached.position.index > before)
            {
                self.end_bytes = start_bytes;
            }
            self.read_back.clear();
        }
        assert!(self.is_next(entry.position), "{:?} does not follow {:?}", entry.position, self.last);
        self.outline(&entry);
        let start_bytes = self.end_bytes;
        self.end_bytes = start_bytes.wrapping_add(entry.cost_bytes());
        self.cache.push_back((start_bytes, entry));
    }

    fn outline(&mut self, entry: &Entry) {
        if entry.position.term != self.last.term {
            self.term_starts.push_back(entry.position);
        }
        if let Command::Members { history, voters, learners } = &entry.command {
            let Position { term, index, reign } = entry.position;
            self.memberships.push_back(Membership {
                history: history.clone(),
                index,
                term,
                reign,
                voters: voters.clone(),
                learners: learners.clone(),
            });
        }
        if let Command::Tables(changes) | Command::TablesOf(_, changes) = &entry.command {
            self.tables_version = self.tables_version.max(changes.version);
            self.has_doubts |= changes.defined.iter().any(|table| table.doubt().is_some());
            changes.dropped.iter().for_each(|id| _ = self.load_marks.remove(id));
        }
        if let Command::Loaded(tables) | Command::GapsAccepted(tables) = &entry.command {
            self.load_marks.extend(tables);
        }
        if entry.command.is_update() {
            self.last_update = entry.position.index;
        }
        self.last = entry.position;
    }

    /// If an update may follow `commit`, a committed entry of its reign. A leader logs none before its first entry is committed.
    pub(crate) fn reign_of_update_after(&self, commit: u64) -> Option<Position> {
        let start = self.term_starts.iter().rev().find(|start| start.index <= self.last_update);
        self.position(commit.max(start.unwrap_or(&self.base).index)).filter(|_| self.last_update > commit)
    }

    /// The last update, if it comes after that index.
    pub(crate) fn update_after(&self, commit: u64) -> Option<Position> {
        self.position(self.last_update).filter(|it| it.index > commit)
    }

    /// The first index from which every entry is in memory.
    pub(crate) fn cached_from(&self) -> u64 {
        self.last.index + 1 - self.cache.len() as u64
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        self.cached_bytes_after(0)
    }

    /// The cached entries after `index`.
    pub(crate) fn cached_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.cache.range(self.cached_through(index)..).map(|(_, entry)| entry)
    }

    pub(crate) fn cached_bytes_after(&self, index: u64) -> usize {
        let next = self.cache.get(self.cached_through(index));
        next.map_or(0, |(start_bytes, _)| self.end_bytes.wrapping_sub(*start_bytes))
    }

    /// Of the cached entries after `after`, up to and including `through`.
    pub(crate) fn cached_bytes_between(&self, after: u64, through: u64) -> usize {
        self.cached_bytes_after(after).saturating_sub(self.cached_bytes_after(through))
    }

    /// How many entries up to `index` are cached.
    fn cached_through(&self, index: u64) -> usize {
        (index.saturating_add(1).saturating_sub(self.cached_from()) as usize).min(self.cache.len())
    }

    /// The entry, if it is in memory. If it is only on the disk, it becomes [`Self::wanted`].
    pub(crate) fn get(&self, index: u64) -> Option<&Entry> {
        let entry = self.in_memory(index);
        if entry.is_none() && index > self.base.index && index <= self.last.index {
            self.wanted.set(Some(index));
        }
        entry
    }

    /// Asks for the entries after the run that holds `index`, so that the disk works while that run is applied.
    pub(crate) fn read_ahead(&self, index: u64) {
        if let (1 | 2, Some(last)) = (self.read_back.len(), self.read_back.front().and_then(|run| run.last()))
            && self.in_memory(index).is_some()
        {
            self.get(last.position.index + 1);
        }
    }

    fn in_memory(&self, index: u64) -> Option<&Entry> {
        match index.checked_sub(self.cached_from()) {
            Some(offset) => self.cache.get(offset as usize).map(|(_, entry)| entry),
            None => self
                .read_back
                .iter()
                .find_map(|run| run.get(index.checked_sub(run[0].position.index)? as usize)),
        }
    }

    /// The entries in `from..=to` that are in memory without a gap: the first, and more while under `max_bytes`.
    pub(crate) fn run(&self, from: u64, to: u64, max_bytes: usize) -> impl Iterator<Item = &Entry> {
        let mut bytes = 0;
        (from..=to).map_while(move |index| {
            let entry = self.get(index)?;
            bytes += entry.cost_bytes();
            (index == from || bytes <= max_bytes).then_some(entry)
        })
    }

    /// The bytes of each [run](Self::run) that would be sent after `index`, as far as the entries are in memory.
    pub(crate) fn append_sizes(&self, index: u64, max_bytes: usize) -> impl Iterator<Item = usize> {
        let entries = (index.saturating_add(1)..=self.synced).map_while(|index| self.in_memory(index));
        let mut sizes = entries.map(Entry::cost_bytes).peekable();
        std::iter::from_fn(move || {
            let mut bytes = sizes.next()?;
            while let Some(more) = sizes.next_if(|more| bytes + more <= max_bytes) {
                bytes += more;
            }
            Some(bytes)
        })
    }

    /// Takes in entries read from the disk, unless the log has replaced them since.
    pub(crate) fn add_read_back(&mut self, mut run: Vec<Entry>) {
        run.retain(|entry| self.holds(entry.position) && entry.position.index < self.cached_from());
        run.retain(|entry| entry.position.index > self.base.index);
        let Some(last) = run.last() else { return };
        if last.position.index + 1 == self.cached_from() {
            for entry in run.into_iter().rev() {
                let start_bytes = self.end_bytes.wrapping_sub(self.cache_bytes() + entry.cost_bytes());
                self.cache.push_front((start_bytes, entry));
            }
        } else {
            self.read_back.truncate(MAX_READ_BACK_RUNS - 1);
            self.read_back.push_front(run);
        }
    }

    /// Frees the memory of entries up to `through`, oldest first, until `keep_bytes` are left.
    pub(crate) fn evict(&mut self, through: u64, keep_bytes: usize) {
        while self.cache_bytes() > keep_bytes && self.cached_from() <= through {
            self.cache.pop_front();
        }
        embedps_protocol::spare::give_back(&mut self.cache);
    }

    pub(crate) fn read_back_bytes(&self) -> usize {
        self.read_back.iter().flatten().map(Entry::cost_bytes).sum()
    }

    /// Frees the runs read back that end at or before `through`.
    pub(crate) fn evict_read_back(&mut self, through: u64) {
        self.read_back.retain(|run| run.last().is_some_and(|entry| entry.position.index > through));
    }

    /// Forgets the entries up to `through`.
    pub(crate) fn compact(&mut self, through: u64) {
        if let Some(base) = self.position(through) {
            self.evict(through, 0);
            self.evict_read_back(through);
            self.term_starts.retain(|start| start.index > through);
            self.base = base;
        }
    }
}

/// An entry as Raft sees it.
pub(super) fn outline(position: Position) -> eraftpb::Entry {
    eraftpb::Entry { term: position.term, index: position.index, ..eraftpb::Entry::default() }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        purpose: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if !purpose.can_async() {
            // Raft is looking for its own kind of membership change, which this log never holds.
            return Ok(self.position(low).map(outline).into_iter().collect());
        }
        let max_bytes = max_bytes.into().map_or(usize::MAX, |bytes| bytes as usize);
        let run = self.run(low, self.synced.min(high - 1), max_bytes);
        let outlines: Vec<_> = run.map(|entry| outline(entry.position)).collect();
        if outlines.is_empty() { Err(StorageError::LogTemporarilyUnavailable.into()) } else { Ok(outlines) }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.position(index).ok_or(StorageError::Compacted)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last.index)
    }

    /// Copies are made outside Raft, so it never gets a snapshot; the follower is told instead.
    fn snapshot(&self, _: u64, to: u64) -> raft::Result<eraftpb::Snapshot> {
        self.left_behind.borrow_mut().push(to);
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
