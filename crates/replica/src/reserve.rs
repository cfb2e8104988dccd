//! Room for requests that are larger than their shard's whole queue.
//!
//! Such a request must get its turn, so a queue cannot simply turn it down. But if every shard could hold one, a
//! node with many would have no bound. So they borrow from one reserve. Any other request costs a comparison.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

pub(crate) struct Reserve {
    account: Arc<Account>,
    bound_bytes: usize,
}

#[derive(Default)]
struct Account {
    lent_bytes: AtomicUsize,
    repayments: AtomicU64,
}

/// Is paid back when it is dropped, however its request or its replica ends.
pub(crate) struct Loan(Option<(Arc<Account>, usize)>);

impl Reserve {
    pub(crate) fn new(bound_bytes: usize) -> Self {
        Self { account: Arc::default(), bound_bytes }
    }

    /// While this grows, those who wait for a loan are in a line that moves.
    pub(crate) fn repayments(&self) -> u64 {
        self.account.repayments.load(Relaxed)
    }

    /// What a request of `bytes` needs to enter a queue of `queue_bytes`, unless too much is lent. An idle reserve
    /// covers any request.
    pub(crate) fn cover(&self, bytes: usize, queue_bytes: usize) -> Option<Loan> {
        if bytes <= queue_bytes {
            return Some(Loan(None));
        }
        let lent_bytes = self.account.lent_bytes.load(Relaxed);
        (lent_bytes == 0 || lent_bytes + bytes <= self.bound_bytes).then(|| {
            self.account.lent_bytes.fetch_add(bytes, Relaxed);
            Loan(Some((self.account.clone(), bytes)))
        })
    }
}

impl Loan {
    /// Makes a loan of its own of up to so many of its bytes.
    pub(crate) fn split_off(&mut self, bytes: usize) -> Self {
        Self(self.0.as_mut().map(|(account, left_bytes)| {
            let bytes = bytes.min(*left_bytes);
            *left_bytes -= bytes;
            (account.clone(), bytes)
        }))
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if let Some((account, bytes)) = &self.0 {
            account.lent_bytes.fetch_sub(*bytes, Relaxed);
            account.repayments.fetch_add(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_requests_take_turns_and_small_ones_need_none() {
        let reserve = Reserve::new(1000);
        let huge = reserve.cover(5000, 100);
        assert!(huge.is_some() && reserve.cover(101, 100).is_none() && reserve.cover(100, 100).is_some());
        drop(huge);
        let loans = [600, 400, 101].map(|bytes| reserve.cover(bytes, 100));
        assert_eq!(loans.each_ref().map(Option::is_some), [true, true, false]);
    }
}
