//! One shard's part of a push: a buffer of its own, or headers and IDs between pieces of the caller's matrices.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use embedps_net::Scattered;

/// A [batch](embedps_table::batch). Clones share its bytes.
#[derive(Clone, Debug)]
pub(crate) enum Payload {
    Own(Bytes),
    Lent(Arc<Lent>),
}

/// A batch whose gradients are sent from where the caller has them.
#[derive(Debug)]
pub struct Lent {
    draft: Draft,
    matrices: Arc<[Bytes]>,
    bytes: usize,
}

/// A batch that is being written.
#[derive(Debug, Default)]
pub(super) struct Draft {
    pub own: Vec<u8>,
    pub loans: Vec<Loan>,
}

/// Some bytes of a matrix, which belong in front of the batch's own byte `at`.
#[derive(Debug)]
pub(super) struct Loan {
    pub at: u32,
    pub matrix: u32,
    pub bytes: Range<usize>,
}

impl Draft {
    pub(super) fn finish(self, matrices: &Arc<[Bytes]>) -> Payload {
        if self.loans.is_empty() {
            return Payload::Own(self.own.into());
        }
        let bytes = self.own.len() + self.loans.iter().map(|loan| loan.bytes.len()).sum::<usize>();
        Payload::Lent(Arc::new(Lent { draft: self, matrices: matrices.clone(), bytes }))
    }
}

impl Payload {
    /// It copies what is lent.
    pub(crate) fn to_bytes(&self) -> Bytes {
        match self {
            Self::Own(bytes) => bytes.clone(),
            Self::Lent(lent) => lent.pieces().concat().into(),
        }
    }

    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Own(bytes) => bytes.len(),
            Self::Lent(lent) => lent.bytes,
        }
    }
}

impl Scattered for Lent {
    fn byte_len(&self) -> usize {
        self.bytes
    }

    fn pieces(&self) -> Vec<&[u8]> {
        let Draft { own, loans } = &self.draft;
        let (mut pieces, mut from) = (Vec::with_capacity(2 * loans.len() + 1), 0);
        for Loan { at, matrix, bytes } in loans {
            pieces.push(&own[std::mem::replace(&mut from, *at as usize)..*at as usize]);
            pieces.push(&self.matrices[*matrix as usize][bytes.clone()]);
        }
        pieces.push(&own[from..]);
        pieces
    }
}
