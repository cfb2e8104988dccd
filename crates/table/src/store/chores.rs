//! Work that grows with a table and shows in no result. So each replica does it when it likes, a millisecond or two at a time.

use super::Store;

const RANKED_RECORDS: usize = 128 << 10;
const COUNTED_ROWS: u64 = 64 << 10;
/// What is given back to the kernel at once.
pub(crate) const SHED_BYTES: usize = 128 << 20;

impl Store {
    /// Does some of what a change of lifetime has left, and says whether there was any.
    pub(crate) fn do_chore(&mut self, hashes: &std::ops::Range<u64>) -> bool {
        if let Some(from) = self.crowds.uncounted_from.map(|hash| hashes.start.max(hash.into())) {
            let width = (hashes.end - hashes.start) * COUNTED_ROWS / self.len().max(1) as u64;
            let to = hashes.end.min(from + width.max(1));
            self.crowds.uncounted_from = (to < hashes.end).then_some(to as u32);
            for slot in self.index.within(from as u32..=(to - 1) as u32) {
                self.crowds.add(self.order, slot.id);
            }
            return true;
        }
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
