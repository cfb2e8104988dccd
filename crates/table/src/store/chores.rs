//! Work that grows with a table and shows in no result. So each replica does it when it likes, a millisecond or two at a time.

use super::Store;

const RANKED_RECORDS: usize = 128 << 10;
/// What is given back to the kernel at once.
pub(crate) const SHED_BYTES: usize = 128 << 20;

impl Store {
    /// Does some of what a change of lifetime has left, and says whether there was any.
    pub(crate) fn do_chore(&mut self) -> bool {
        let records = self.len() + self.holes.len();
        self.marks.as_mut().is_some_and(|marks| marks.rank_next(RANKED_RECORDS, records))
    }

    /// In a table that has been dropped: frees some of the records, and says whether there were any.
    pub(crate) fn shed(&mut self) -> bool {
        let (len, record_bytes) = (self.records.len(), self.records.width() * size_of::<f32>());
        self.holes.clear();
        self.records.truncate(len.saturating_sub(SHED_BYTES / record_bytes));
        len > 0
    }
}
