//! Which of a shard's rows are frozen for a snapshot, and the memory that their old states may take.
//!
//! One push can change most rows before anybody measures them. So memory is asked for just before it is taken, on the
//! thread that takes it, and a cut that gets none is lost on the spot.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::{Cursor, TableId};

/// The memory that all cuts of a node share. Its clones are the same room. It has no bound until it is given one.
#[derive(Clone, Debug)]
pub struct CutRoom(Arc<Totals>);

#[derive(Debug)]
struct Totals {
    taken_bytes: AtomicU64,
    bound_bytes: AtomicU64,
}

impl Default for CutRoom {
    fn default() -> Self {
        Self(Arc::new(Totals { taken_bytes: 0.into(), bound_bytes: u64::MAX.into() }))
    }
}

impl CutRoom {
    /// Takes nothing back. Only thawing does.
    pub fn limit(&self, bound_bytes: u64) {
        self.0.bound_bytes.store(bound_bytes, Relaxed);
    }

    /// What old rows take now, also those of cuts that are lost and have yet to be thawed.
    pub fn taken_bytes(&self) -> u64 {
        self.0.taken_bytes.load(Relaxed)
    }
}

/// What all stripes of all tables know of one cut.
pub(crate) struct Account {
    /// In the log.
    pub(crate) index: u64,
    /// The shard's, at that index.
    pub(crate) age_s: u32,
    room: CutRoom,
    bytes: AtomicU64,
    /// Some row has changed without being put aside. The order of jobs shows this to every later reader.
    is_lost: AtomicBool,
}

impl Account {
    pub(crate) fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }
}

/// One stripe's part of an account, which is given back when it is dropped.
pub(crate) struct Charge {
    pub(crate) account: Arc<Account>,
    bytes: u64,
}

impl Charge {
    pub(crate) fn new(account: Arc<Account>) -> Self {
        Self { account, bytes: 0 }
    }

    /// Raises it by so much, and says whether there was room. If not, the cut is lost.
    pub(crate) fn ask(&mut self, more_bytes: usize) -> bool {
        self.settle(self.bytes as usize + more_bytes);
        let Account { room, is_lost, .. } = &*self.account;
        if room.taken_bytes() > room.0.bound_bytes.load(Relaxed) {
            is_lost.store(true, Relaxed);
        }
        !self.account.is_lost()
    }

    /// Says what was really taken, in all.
    pub(crate) fn settle(&mut self, bytes: usize) {
        // A sum that wraps takes off.
        let change = (bytes as u64).wrapping_sub(std::mem::replace(&mut self.bytes, bytes as u64));
        self.account.bytes.fetch_add(change, Relaxed);
        self.account.room.0.taken_bytes.fetch_add(change, Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.settle(0);
    }
}

/// The rows of one table that a cut has yet to read: those from a cursor's hash on.
pub(crate) struct Unread {
    pub(crate) account: Arc<Account>,
    pub(crate) from_hash: u32,
}

/// A shard's tables at one index of its log. Their stripes hear of it only when one of their rows changes.
pub(crate) struct Cut {
    account: Arc<Account>,
    /// In order.
    tables: Vec<TableId>,
    /// The rows before this have been read.
    from: Cursor,
}

impl Cut {
    pub(crate) fn new(index: u64, age_s: u32, mut tables: Vec<TableId>, room: CutRoom) -> Self {
        tables.sort_unstable();
        let account = Arc::new(Account { index, age_s, room, bytes: 0.into(), is_lost: false.into() });
        Self { account, tables, from: Cursor::START }
    }

    pub(crate) fn is_lost(&self) -> bool {
        self.account.is_lost()
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.account.bytes.load(Relaxed) + (self.tables.capacity() * size_of::<TableId>()) as u64
    }

    pub(crate) fn advance(&mut self, to: Cursor) {
        self.from = self.from.max(to);
    }

    /// A table that is dropped takes its old rows with it, and is not frozen if it comes back.
    pub(crate) fn retain_tables(&mut self, is_kept: impl Fn(&TableId) -> bool) {
        self.tables.retain(is_kept);
    }

    pub(crate) fn unread(&self, table: TableId) -> Option<Unread> {
        let is_unread = table >= self.from.table && self.tables.binary_search(&table).is_ok();
        let from_hash = if table == self.from.table { self.from.hash } else { 0 };
        (is_unread && !self.is_lost()).then(|| Unread { account: self.account.clone(), from_hash })
    }
}
