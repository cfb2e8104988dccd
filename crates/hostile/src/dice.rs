//! Turns a fuzzer's bytes into choices, so that a small change of the bytes is a small change of the run.

use bytes::Bytes;

/// Where arithmetic and range checks tend to go wrong.
const EDGES: [u64; 10] = [0, 1, 127, 1024, u32::MAX as u64, 1 << 40, 1 << 61, 1 << 62, 1 << 63, u64::MAX];

pub(crate) struct Dice<'a> {
    bytes: &'a [u8],
    /// Numbers that mean something in this run, such as IDs and nonces, which no fuzzer would guess.
    pub(crate) known: Vec<u64>,
    /// For each enum that was forged: its name, its variants, and the one that was drawn.
    pub(crate) drawn: Vec<(&'static str, &'static [&'static str], usize)>,
}

impl<'a> Dice<'a> {
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, known: Vec::new(), drawn: Vec::new() }
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.bytes.is_empty()
    }

    #[cfg(test)]
    pub(crate) fn left(&self) -> usize {
        self.bytes.len()
    }

    /// 0 once the bytes are spent.
    pub(crate) fn byte(&mut self) -> u8 {
        self.bytes.split_off_first().copied().unwrap_or(0)
    }

    pub(crate) fn below(&mut self, bound: usize) -> usize {
        let digits = (usize::BITS - bound.saturating_sub(1).leading_zeros()).div_ceil(8);
        (0..digits).fold(0, |number, _| number << 8 | usize::from(self.byte())) % bound.max(1)
    }

    pub(crate) fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == count - 1
    }

    pub(crate) fn pick<'b, T>(&mut self, items: &'b [T]) -> Option<&'b T> {
        items.get(self.below(items.len()))
    }

    /// A small number, a known one, or one at an edge.
    pub(crate) fn number(&mut self) -> u64 {
        let nth = self.below(self.known.len());
        match self.below(8) {
            0..=2 => self.below(4) as u64,
            3 => self.byte().into(),
            4..=6 if nth < self.known.len() => self.known[nth],
            _ => EDGES[self.below(EDGES.len())].wrapping_sub(self.below(2) as u64),
        }
    }

    /// Mostly a neighbour, because a lie that is almost true gets furthest.
    pub(crate) fn instead_of(&mut self, number: u64) -> u64 {
        match self.below(4) {
            0 => number.wrapping_add(1 + self.below(3) as u64),
            1 => number.wrapping_sub(1 + self.below(3) as u64),
            _ => self.number(),
        }
    }

    /// Makes one edit: to a bit, to a field, or to the length.
    pub(crate) fn harm(&mut self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        let at = self.below(bytes.len());
        match self.below(6) {
            0 if at < bytes.len() => bytes[at] ^= 1 << self.below(8),
            1 => bytes.truncate(at),
            2 => bytes.extend_from_within(at..),
            kind => {
                let field = self.number().to_le_bytes();
                let width = if kind == 3 { 8 } else { 4 };
                bytes.iter_mut().skip(at & !3).zip(&field[..width]).for_each(|(byte, new)| *byte = *new);
            }
        }
        bytes.into()
    }
}
