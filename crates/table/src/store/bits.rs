//! A bit for each record of a store, or for each of its buckets.

use std::ops::Range;

/// Which of a range of things have changed. All outside it count as changed.
#[derive(Default)]
pub(super) struct Bits {
    first: usize,
    words: Vec<u64>,
}

impl Bits {
    pub(super) fn new(numbers: Range<usize>) -> Self {
        Self { first: numbers.start, words: vec![0; numbers.len().div_ceil(64)] }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    #[inline]
    pub(super) fn get(&self, number: usize) -> bool {
        let at = number.wrapping_sub(self.first);
        self.words.get(at / 64).is_none_or(|word| word >> (at % 64) & 1 == 1)
    }

    /// Returns what it was.
    #[inline]
    pub(super) fn replace(&mut self, number: usize, has_changed: bool) -> bool {
        let (at, old) = (number.wrapping_sub(self.first), self.get(number));
        if let Some(word) = self.words.get_mut(at / 64) {
            *word ^= u64::from(old != has_changed) << (at % 64);
        }
        old
    }
}
