//! What is kept of a push that will be refused unread, so that its rows do not expire: a batch that [keeps](Action::Keep) its IDs.
//!
//! If some IDs did not fit, one more word ends that batch. With [`NAMES_UNREAD`], each table that lacks some has an empty section.
//! With any other, every table may lack some, which is also how level 1 reads either.

use std::collections::BTreeSet;

use crate::batch::{Action, CODE_MASK, HEADER_BYTES, PACKED_DELETION, SCHEDULED_UPDATE, sections};
use crate::{TableId, TableSet};

const NAMES_UNREAD: [u8; 4] = [1, 0, 0, 0];
/// IDs leave one part in so many of the room to the headers of later sections.
const HEADERS_SHARE: usize = 64;

/// Those of which any row may have been in the push.
pub fn unread_tables(kept: &[u8], tables: &TableSet) -> BTreeSet<TableId> {
    let whole = || sections(kept).flatten();
    match &kept[whole().map(|section| section.byte_len()).sum()..] {
        [] => BTreeSet::new(),
        end if end == NAMES_UNREAD => whole().filter(|it| it.ids.is_empty()).map(|it| it.table).collect(),
        _ => tables.tables.iter().map(|table| table.id).collect(),
    }
}

/// What keeps the batch's rows and the `unread` tables, but only in the tables that are wanted.
pub fn keeping_only(
    batch: &[u8],
    unread: &BTreeSet<TableId>,
    is_wanted: impl Fn(TableId) -> bool,
) -> Vec<u8> {
    let mut kept = Vec::new();
    for section in sections(batch).flatten().filter(|it| !it.ids.is_empty() && is_wanted(it.table)) {
        kept.extend(Action::Keep.header(section.table, 0, section.ids.len() as u32));
        kept.extend_from_slice(section.ids.as_flattened());
    }
    let named_bytes = kept.len();
    kept.extend(unread.iter().filter(|id| is_wanted(**id)).flat_map(|id| Action::Keep.header(*id, 0, 0)));
    if kept.len() > named_bytes {
        kept.extend(NAMES_UNREAD);
    }
    kept
}

/// Collects the IDs of a batch that is too large to hold while its bytes go by.
#[derive(Debug, Default)]
pub struct Keeper {
    kept: Vec<u8>,
    max_bytes: usize,
    header: Vec<u8>,
    /// What is left of the present section: first to copy, and then to pass over.
    copy_bytes: usize,
    skip_bytes: u64,
    lacks_ids: bool,
    /// Even for headers.
    is_full: bool,
}

impl Keeper {
    /// The result stays within `max_bytes`, but for a few at its end.
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    /// Takes the next bytes of the batch.
    pub fn feed(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let taken_bytes;
            if self.copy_bytes > 0 {
                taken_bytes = self.copy_bytes.min(bytes.len());
                self.kept.extend_from_slice(&bytes[..taken_bytes]);
                self.copy_bytes -= taken_bytes;
            } else if self.is_full {
                return;
            } else if self.skip_bytes > 0 {
                taken_bytes = self.skip_bytes.min(bytes.len() as u64) as usize;
                self.skip_bytes -= taken_bytes as u64;
            } else {
                taken_bytes = (HEADER_BYTES - self.header.len()).min(bytes.len());
                self.header.extend_from_slice(&bytes[..taken_bytes]);
                if let Ok(header) = self.header[..].try_into() {
                    self.header.clear();
                    self.begin_section(u128::from_le_bytes(header));
                }
            }
            bytes = &bytes[taken_bytes..];
        }
    }

    fn begin_section(&mut self, header: u128) {
        let (table, dim, count) = (TableId(header as u64), (header >> 64) as u16, (header >> 96) as usize);
        let action = u32::from((header >> 80) as u16);
        if action == PACKED_DELETION {
            self.skip_bytes = count as u64 * 8;
            return;
        }
        let room_bytes = self.max_bytes.checked_sub(self.kept.len() + HEADER_BYTES);
        self.is_full = room_bytes.is_none();
        if let Some(room_bytes) = room_bytes {
            let kept_ids = if count <= (room_bytes - room_bytes / HEADERS_SHARE) / 8 { count } else { 0 };
            self.lacks_ids |= kept_ids < count;
            if count > 0 {
                self.kept.extend(Action::Keep.header(table, 0, kept_ids as u32));
            }
            let has_factor = action & CODE_MASK == SCHEDULED_UPDATE;
            let words = count as u64 * u64::from(dim) + u64::from(has_factor);
            (self.copy_bytes, self.skip_bytes) = (kept_ids * 8, (count - kept_ids) as u64 * 8 + words * 4);
        }
    }

    /// Like every batch, it is made of whole words.
    pub fn finish(mut self) -> Vec<u8> {
        self.kept.truncate(self.kept.len() / 4 * 4);
        if self.is_full {
            self.kept.extend([0; 4]);
        } else if self.lacks_ids {
            self.kept.extend(NAMES_UNREAD);
        }
        self.kept
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ids_of_a_batch_are_collected_however_its_bytes_arrive() {
        let section = |action: Action, table, dim: usize, ids: &[u64]| {
            let header = action.header(TableId(table), dim as u32, ids.len() as u32);
            let values = vec![7; ids.len() * dim * 4];
            [&header[..], &ids.iter().flat_map(|id| id.to_le_bytes()).collect::<Vec<_>>(), &values].concat()
        };
        let batch = [section(Action::Update, 1, 3, &[5, 6]), section(Action::Assign, 2, 1, &[7, 8])].concat();
        let keep = |ids| [section(Action::Keep, 1, 0, &[5, 6]), section(Action::Keep, 2, 0, ids)].concat();
        for step in 1..=batch.len() {
            let [all, some] = [64, 63].map(|max_bytes| {
                let mut keeper = Keeper::new(max_bytes);
                batch.chunks(step).for_each(|bytes| keeper.feed(bytes));
                keeper.finish()
            });
            assert_eq!(all, keep(&[7, 8]));
            assert!(some.starts_with(&keep(&[])) && sections(&some).last().unwrap().is_err());
            assert_eq!(unread_tables(&some, &TableSet::default()), [TableId(2)].into());
        }
    }
}
