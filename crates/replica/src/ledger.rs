//! Decides who gets the memory that the process has left, and so who gives way when it runs short.
//!
//! The bounds of the buffers add up to more than a node's slack, since they are never all reached at once. So the ledger starts from
//! what the kernel says is free, adds what could be had back, and hands that out in order of need: to new rows, to the tables that a
//! restore has staged, to cuts, and last to caches. They give way in the opposite order.

use crate::Limits;

/// However short memory is, cuts and caches keep this part of their bounds.
const BYTES_PER_KEPT_BYTE: u64 = 4;

#[derive(Default)]
pub(crate) struct Ledger {
    /// By the kernel's measure, if there is one.
    free_bytes: Option<u64>,
    /// What cuts, and caches, could have given back at that look.
    cut_bytes: u64,
    cache_bytes: u64,
    /// Likewise together at the look before. They may have done so just after the kernel was asked.
    earlier_bytes: u64,
    /// What caches could give back, as of the last tick.
    cached_bytes: u64,
}

/// The log's applied entries, and the IDs of changed rows.
fn usual_cache_bytes(limits: &Limits) -> u64 {
    (limits.log_cache_bytes as u64).saturating_add(limits.change_bytes as u64)
}

impl Ledger {
    /// At each look at the process, while cuts hold so much.
    pub(crate) fn note_process(&mut self, limits: &Limits, free_bytes: u64, cut_bytes: u64) {
        (self.free_bytes, self.earlier_bytes) = (Some(free_bytes), self.cut_bytes + self.cache_bytes);
        self.cut_bytes = cut_bytes.saturating_sub(limits.overdraft_bytes / BYTES_PER_KEPT_BYTE);
        self.cache_bytes = self.cached_bytes;
    }

    /// At each tick, once they have been trimmed. What they still hold beyond their bound cannot be had back.
    pub(crate) fn note_caches(&mut self, limits: &Limits, bytes: u64) {
        let kept_bytes = usual_cache_bytes(limits) / BYTES_PER_KEPT_BYTE;
        self.cached_bytes = bytes.min(self.for_caches(limits)).saturating_sub(kept_bytes);
    }

    /// What can be taken at once.
    pub(crate) fn free_bytes(&self) -> Option<u64> {
        self.free_bytes
    }

    /// Whether nothing is free, and nothing is left to give way.
    pub(crate) fn is_full(&self) -> bool {
        self.for_rows() == 0 && self.earlier_bytes == 0
    }

    pub(crate) fn for_rows(&self) -> u64 {
        self.free_bytes.map_or(u64::MAX, |bytes| bytes.saturating_add(self.cut_bytes + self.cache_bytes))
    }

    /// All others leave new rows half of the overdraft.
    pub(crate) fn for_restores(&self, limits: &Limits) -> u64 {
        self.free_bytes.map_or(u64::MAX, |_| self.for_rows().saturating_sub(limits.overdraft_bytes / 2))
    }

    /// In all.
    pub(crate) fn for_cuts(&self, limits: &Limits) -> u64 {
        grant(self.for_restores(limits), limits.overdraft_bytes)
    }

    fn for_caches(&self, limits: &Limits) -> u64 {
        grant(self.for_restores(limits).saturating_sub(self.cut_bytes), usual_cache_bytes(limits))
    }

    /// For the one whose bound is usually so much.
    pub(crate) fn for_cache(&self, limits: &Limits, usual_bytes: usize) -> usize {
        let all_bytes = u128::from(usual_cache_bytes(limits).max(1));
        (usual_bytes as u128 * u128::from(self.for_caches(limits)) / all_bytes) as usize
    }
}

fn grant(spare_bytes: u64, usual_bytes: u64) -> u64 {
    spare_bytes.saturating_add(usual_bytes / BYTES_PER_KEPT_BYTE).min(usual_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_give_way_first_then_cuts_then_restores_and_new_rows_last() {
        let limits =
            &Limits { overdraft_bytes: 400, log_cache_bytes: 200, change_bytes: 0, ..Limits::default() };
        let (mut ledger, mut cut_bytes, mut cache_bytes) = (Ledger::default(), 400, 200);
        // Cuts and caches take all that they are given.
        let grants = [900, 700, 500, 350, 150u64].map(|left_bytes| {
            for _ in 0..4 {
                ledger.note_caches(limits, cache_bytes);
                ledger.note_process(limits, left_bytes.saturating_sub(cut_bytes + cache_bytes), cut_bytes);
                (cut_bytes, cache_bytes) = (ledger.for_cuts(limits), ledger.for_cache(limits, 200) as u64);
            }
            (cache_bytes, cut_bytes, ledger.for_restores(limits) > 0, !ledger.is_full())
        });
        let expected = [
            (200, 400, true, true),
            (100, 400, true, true),
            (50, 250, true, true),
            (50, 100, false, true),
            (50, 100, false, false),
        ];
        assert_eq!(grants, expected);
    }

    #[test]
    fn caches_that_cannot_shrink_do_not_hide_for_long_that_the_process_is_full() {
        let limits =
            &Limits { overdraft_bytes: 400, log_cache_bytes: 400, change_bytes: 0, ..Limits::default() };
        let mut ledger = Ledger::default();
        let is_full = [(); 4].map(|()| {
            ledger.note_caches(limits, 1000);
            ledger.note_process(limits, 0, 0);
            ledger.is_full()
        });
        assert_eq!(is_full, [false, false, false, true]);
    }
}
