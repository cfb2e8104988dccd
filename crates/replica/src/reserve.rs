//! Room for requests that are larger than their shard's whole queue.
//!
//! Such a request must get its turn, so a queue cannot simply turn it down. But if every shard could hold one, a
//! node with many would have no bound. So they borrow from one reserve. Any other request costs a comparison.
//!
//! Room for a push that is still to come is only *promised*. That holds back further promises, but not a push that has
//! arrived. Otherwise slow senders would each be turned away for the sake of the next, for ever.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

pub(crate) struct Reserve {
    account: Arc<Account>,
    promises: Arc<Account>,
    bound_bytes: usize,
}

#[derive(Default)]
struct Account {
    lent_bytes: AtomicUsize,
    repayments: AtomicU64,
}

/// Bytes taken from the reserve. Dropping the loan pays them back, however its request or its replica ends.
pub(crate) struct Loan(Option<(Arc<Account>, usize)>);

/// Bytes set aside for a request that is still to come. Dropping the promise withdraws it.
pub(crate) struct Promise(Loan);

impl Reserve {
    pub(crate) fn new(bound_bytes: usize) -> Self {
        Self { account: Arc::default(), promises: Arc::default(), bound_bytes }
    }

    /// Sets the bound for new loans. Existing loans stay.
    pub(crate) fn limit(&mut self, bound_bytes: usize) {
        self.bound_bytes = bound_bytes;
    }

    /// How many loans have been paid back. While this grows, the queue for loans is moving.
    pub(crate) fn repayments(&self) -> u64 {
        self.account.repayments.load(Relaxed) + self.promises.repayments.load(Relaxed)
    }

    /// What a request of `bytes` needs to enter a queue of `queue_bytes`, unless too much is lent. An idle reserve
    /// covers any request.
    pub(crate) fn cover(&self, bytes: usize, queue_bytes: usize) -> Option<Loan> {
        if bytes <= queue_bytes { Some(Loan(None)) } else { self.lend(&self.account, bytes, 0) }
    }

    /// As [`Self::cover`], but never with the last half of the reserve.
    pub(crate) fn cover_with_half(&self, bytes: usize, queue_bytes: usize) -> Option<Loan> {
        if bytes <= queue_bytes {
            return Some(Loan(None));
        }
        let is_idle = self.account.lent_bytes.load(Relaxed) == 0;
        self.lend(&self.account, bytes, if is_idle { 0 } else { self.bound_bytes / 2 })
    }

    /// As [`Self::cover`], for requests that are still to come.
    pub(crate) fn promise(&self, bytes: usize, queue_bytes: usize) -> Option<Promise> {
        if bytes <= queue_bytes {
            return Some(Promise(Loan(None)));
        }
        self.lend(&self.promises, bytes, self.account.lent_bytes.load(Relaxed)).map(Promise)
    }

    /// Turns `bytes` of a promise into a loan, unless requests that came earlier have taken the room.
    pub(crate) fn redeem(&self, promise: &mut Promise, bytes: usize) -> Option<Loan> {
        let part = promise.0.split_off(bytes);
        if part.0.is_none() { Some(part) } else { self.lend(&self.account, bytes, 0) }
    }

    fn lend(&self, account: &Arc<Account>, bytes: usize, other_bytes: usize) -> Option<Loan> {
        let taken_bytes = account.lent_bytes.load(Relaxed) + other_bytes;
        (taken_bytes == 0 || taken_bytes + bytes <= self.bound_bytes).then(|| {
            account.lent_bytes.fetch_add(bytes, Relaxed);
            Loan(Some((account.clone(), bytes)))
        })
    }
}

impl Loan {
    /// Moves up to `bytes` of this loan into a new one.
    fn split_off(&mut self, bytes: usize) -> Self {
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
        drop(loans);
        let loans = [400, 101].map(|bytes| reserve.cover_with_half(bytes, 100));
        assert_eq!(loans.each_ref().map(Option::is_some), [true, false]);
    }
}
