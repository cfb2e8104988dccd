//! The rows of a pull, which the threads in its stripes write side by side.
//!
//! Each row has one place and lies in one stripe, so no byte is written twice. But the stripes' places alternate, and no
//! slice can be split that way. Taking turns at the whole answer left a third of six cores idle (journal 4761).

#![allow(unsafe_code)]

use std::marker::PhantomData;

use bytes::Bytes;

use crate::cpu::Spot;

/// Zeros, until they are written.
pub(crate) struct Answer {
    bytes: Vec<u8>,
    start: *mut u8,
}

// SAFETY: `start` points into `bytes`, and is followed only through pens, whose makers vouch that they do not meet.
unsafe impl Send for Answer {}
// SAFETY: likewise.
unsafe impl Sync for Answer {}

/// Lends one row of an answer at a time.
pub(crate) struct Pen<'a> {
    start: *mut u8,
    len: usize,
    answer: PhantomData<&'a mut [u8]>,
}

impl Answer {
    pub(crate) fn zeroed(len: usize) -> Self {
        let mut bytes = vec![0; len];
        Self { start: bytes.as_mut_ptr(), bytes }
    }

    pub(crate) fn pen(&mut self) -> Pen<'_> {
        // SAFETY: there is no other.
        unsafe { self.shared_pen() }
    }

    /// # Safety
    ///
    /// It must be asked for no byte that another pen is asked for while it lives.
    pub(crate) unsafe fn shared_pen(&self) -> Pen<'_> {
        Pen { start: self.start, len: self.bytes.len(), answer: PhantomData }
    }

    pub(crate) fn finish(self) -> Bytes {
        self.bytes.into()
    }
}

impl Pen<'_> {
    #[inline(always)]
    pub(crate) fn row(&mut self, from: usize, bytes: usize) -> &mut [u8] {
        assert!(from <= self.len && bytes <= self.len - from, "a row lies in its answer");
        // SAFETY: it is within the answer, this pen has lent nothing else, and no other is asked for these bytes.
        unsafe { std::slice::from_raw_parts_mut(self.start.add(from), bytes) }
    }

    #[inline(always)]
    pub(crate) fn spot(&self, at: usize) -> Spot {
        Spot::at(self.start.wrapping_add(at))
    }
}
