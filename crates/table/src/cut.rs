//! Which of a shard's rows are frozen for a snapshot, and where their old states go.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::store::Owned;
use crate::{Cursor, Loss, Reprieve, Spool, TableId};

/// The rows of one table that a cut has yet to read: those from a cursor on.
#[derive(Clone)]
pub(crate) struct Unread {
    pub(crate) spool: Arc<Spool>,
    /// In the log.
    pub(crate) index: u64,
    /// The shard's, at that index.
    pub(crate) age_s: u32,
    /// Likewise. Rows that it had ceded by then may be freed at any time.
    pub(crate) owned: Option<Owned>,
    pub(crate) from: Cursor,
    pub(crate) reprieve: Reprieve,
}

/// A shard's tables at one index of its log. Their stripes hear of it only when one of their rows changes.
pub(crate) struct Cut {
    /// Of all tables.
    unread: Unread,
    /// In order.
    tables: Vec<TableId>,
    pub(crate) reprieves: BTreeMap<TableId, Reprieve>,
}

impl Cut {
    pub(crate) fn new(
        index: u64,
        (age_s, owned): (u32, Option<Owned>),
        mut tables: Vec<TableId>,
        spool: Arc<Spool>,
    ) -> Self {
        tables.sort_unstable();
        let unread =
            Unread { spool, index, age_s, owned, from: Cursor::START, reprieve: Reprieve::default() };
        Self { unread, tables, reprieves: BTreeMap::new() }
    }

    pub(crate) fn loss(&self) -> Option<Loss> {
        self.unread.spool.loss()
    }

    /// An old row that both need is spooled only for the earlier one.
    pub(crate) fn share(&self, earlier: &Self) {
        if self.tables.iter().any(|table| earlier.unread(*table).is_some()) {
            self.unread.spool.share(&earlier.unread.spool);
        }
    }

    /// Returns where it stood.
    pub(crate) fn advance(&mut self, to: Cursor) -> Cursor {
        let from = self.unread.from;
        self.unread.from = from.max(to);
        from
    }

    /// A table that is dropped is not frozen if it comes back.
    pub(crate) fn retain_tables(&mut self, is_kept: impl Fn(&TableId) -> bool) {
        self.tables.retain(is_kept);
    }

    pub(crate) fn unread(&self, table: TableId) -> Option<Unread> {
        let from = self.unread.from.max(Cursor { table, hash: 0 });
        let is_unread = from.table == table && self.tables.binary_search(&table).is_ok();
        let reprieve = self.reprieves.get(&table).copied().unwrap_or_default();
        (is_unread && self.loss().is_none()).then(|| Unread { from, reprieve, ..self.unread.clone() })
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        self.unread.spool.lose(Loss::Ended);
    }
}
