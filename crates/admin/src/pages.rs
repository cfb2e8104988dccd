//! Reads the rows that some tables have in a range of hashes, many tables at a time, and each row once.
//!
//! All shards order a table's rows alike. So when one is split, it and its children go on from the same cursor.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{Refusal, SignedClaim};
use embedps_table::batch::Page;
use embedps_table::{Cursor, Table, TableId};

use crate::{Admin, Error, Owner, Scan};

/// A reading under way.
pub struct Pages<'a> {
    admin: &'a Admin,
    tables: &'a [Table],
    patience: Duration,
    /// The last is being read.
    unread: Vec<Unread>,
    scan: Option<Scan<'a>>,
    dropped: Option<&'a DroppedTables>,
}

/// The tables that readings have found to be gone, and so have not read to the end.
#[derive(Default)]
pub struct DroppedTables(Mutex<BTreeSet<TableId>>);

impl DroppedTables {
    /// Whether it is one of them.
    pub fn contains(&self, id: TableId) -> bool {
        self.0.lock().expect("nothing panics under it").contains(&id)
    }

    fn insert(&self, id: TableId) {
        self.0.lock().expect("nothing panics under it").insert(id);
    }
}

#[derive(Clone)]
struct Unread {
    owner: Owner,
    /// Among the tables.
    nth: usize,
    hash: u32,
}

/// One answer: a page each of some tables in a row.
pub struct PageRun {
    bytes: Bytes,
    first: usize,
    owner: Owner,
}

impl Admin {
    /// Of the rows as they were at a [cut](Self::cut), or with every push that is acknowledged by the first [`Pages::next`].
    pub fn pages<'a>(
        &'a self,
        owner: Owner,
        cut: Option<SignedClaim>,
        tables: &'a [Table],
        patience: Duration,
    ) -> Pages<'a> {
        let scan = cut.map(|cut| self.scan_cut(owner.map.clone(), owner.shard, cut, patience));
        let unread = Vec::from_iter((!tables.is_empty()).then_some(Unread { owner, nth: 0, hash: 0 }));
        Pages { admin: self, tables, patience, unread, scan, dropped: None }
    }
}

impl<'a> Pages<'a> {
    /// Has it note a table that is gone and go on with the others, where it would otherwise fail.
    pub fn passing_over(self, dropped: &'a DroppedTables) -> Self {
        Self { dropped: Some(dropped), ..self }
    }

    fn is_dropped(&self, table: &Table) -> bool {
        self.dropped.is_some_and(|it| it.contains(table.id))
    }

    /// The position among the tables, and the cursor's hash, from which rows are still wanted.
    pub fn place(&self) -> (usize, u32) {
        self.unread.iter().map(|it| (it.nth, it.hash)).min().unwrap_or((self.tables.len(), 0))
    }

    /// `None` after the last. A call that fails or is dropped leaves the place as it was.
    pub async fn next(&mut self) -> Result<Option<PageRun>, Error> {
        while let Some(Unread { owner, nth, hash }) = self.unread.last().cloned() {
            if self.is_dropped(&self.tables[nth]) {
                self.unread.pop();
                self.unread.extend((nth + 1 < self.tables.len()).then_some(Unread {
                    owner,
                    nth: nth + 1,
                    hash: 0,
                }));
                continue;
            }
            let then = self.tables[nth + 1..].iter().take_while(|table| !self.is_dropped(table));
            let (then, first) = (Vec::from_iter(then.map(|table| table.id)), self.tables[nth].id);
            let bytes = match self.ask(&owner, Cursor { table: first, hash }, &then).await {
                Err(Error::Refused(Refusal::TableDropped(id)))
                    if self.dropped.is_some() && (id == first || then.contains(&id)) =>
                {
                    self.dropped.into_iter().for_each(|it| it.insert(id));
                    continue;
                }
                Err(Error::Split { map, .. }) => {
                    self.unread.pop();
                    self.unread.extend(Owner::of(&map, owner.range).into_iter().map(|owner| Unread {
                        owner,
                        nth,
                        hash,
                    }));
                    self.scan = None;
                    continue;
                }
                other => other?,
            };
            let Some((next, hash)) = self.place_after(&bytes, (nth, hash)) else {
                return Err(Error::Invalid(format!(
                    "shard {} sent rows that do not fit the request",
                    owner.shard
                )));
            };
            self.unread.pop();
            if next < self.tables.len() {
                self.unread.push(Unread { owner: owner.clone(), nth: next, hash });
            } else {
                self.scan = None;
            }
            return Ok(Some(PageRun { bytes, first: nth, owner }));
        }
        Ok(None)
    }

    async fn ask(&mut self, owner: &Owner, from: Cursor, then: &[TableId]) -> Result<Bytes, Error> {
        let scan = match &mut self.scan {
            Some(scan) => scan,
            none => none.insert(self.admin.scan(owner.map.clone(), owner.shard, self.patience).await?),
        };
        scan.pages(from, then).await
    }

    fn place_after(&self, bytes: &[u8], from: (usize, u32)) -> Option<(usize, u32)> {
        let mut place = from;
        for (nth, page) in (from.0..).zip(Page::all(bytes).ok()?) {
            let table = self.tables.get(nth).filter(|_| nth == place.0)?;
            let fits = (page.rows.table, page.rows.dim) == (table.id, table.spec.whole_row_floats());
            place = fits.then_some(page.next_hash.map_or((nth + 1, 0), |hash| (nth, hash)))?;
        }
        (place > from).then_some(place)
    }
}

impl PageRun {
    /// Each with its table's position. They may have rows that are not [wanted](Self::is_wanted).
    pub fn pages(&self) -> Vec<(usize, Page<'_>)> {
        (self.first..).zip(Page::all(&self.bytes).expect("they have been checked")).collect()
    }

    /// Of all its pages.
    pub fn byte_len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether the ID is in the range that was asked for. A shard may own more.
    pub fn is_wanted(&self, id: u64) -> bool {
        self.owner.range.contains(self.owner.map.hash_of(id))
    }
}
