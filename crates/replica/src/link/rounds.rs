//! The questions of a node's [freshness proofs](crate::read), for all its replicas at once.
//!
//! Every frame names its sender's round, and echoes the newest that the sender has heard from the receiver. So
//! whatever was put into a frame as it left was so after that round began.

/// The low bits of a round's number count those that were begun between two ticks.
const BETWEEN_TICKS_BITS: u32 = 8;

/// Numbers may wrap. They start at random, so that no echo from before a restart fits a later round.
pub(crate) struct Rounds {
    first: u64,
    newest: u64,
}

impl Rounds {
    pub(crate) fn new(first: u64) -> Self {
        Self { first, newest: first }
    }

    pub(crate) fn newest(&self) -> u64 {
        self.newest
    }

    /// No frame has named this one yet.
    pub(crate) fn next(&self) -> u64 {
        self.newest.wrapping_add(1)
    }

    pub(crate) fn tick(&mut self) {
        self.newest = (self.newest | ((1 << BETWEEN_TICKS_BITS) - 1)).wrapping_add(1);
    }

    /// For a question that cannot wait for the next tick.
    pub(crate) fn begin(&mut self) {
        self.newest = self.next();
    }

    pub(crate) fn has_begun(&self, round: u64) -> bool {
        round.wrapping_sub(self.first) <= self.newest.wrapping_sub(self.first)
    }

    pub(crate) fn ticks_since(&self, round: u64) -> u64 {
        self.newest.wrapping_sub(round >> BETWEEN_TICKS_BITS << BETWEEN_TICKS_BITS) >> BETWEEN_TICKS_BITS
    }
}

/// The tick in which a round began, counted from where its process began at random.
pub(crate) fn tick_of(round: u64) -> u64 {
    round >> BETWEEN_TICKS_BITS
}

/// Compares two rounds, or two batches, of one process.
pub(crate) fn is_no_earlier(number: u64, other: u64) -> bool {
    number.wrapping_sub(other) as i64 >= 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_between_ticks_do_not_count_as_time_even_where_the_numbers_wrap() {
        let mut rounds = Rounds::new(u64::MAX - 300);
        let first = rounds.newest();
        for _ in 0..3 {
            rounds.tick();
            (0..5).for_each(|_| rounds.begin());
        }
        assert_eq!(rounds.ticks_since(first), 3);
        assert!(rounds.has_begun(first) && rounds.has_begun(rounds.newest()));
        assert!(!rounds.has_begun(first - 1) && !rounds.has_begun(rounds.next()));
    }
}
