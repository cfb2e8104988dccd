//! Oracle rows: rows whose every value says exactly which pushes it holds.
//!
//! The table uses SGD at rate 1, starts at zero and has an even width. Each worker owns two columns of the
//! rows it pushes to. A push adds 1 to the first, the *count*, and its weight to the second, the *checksum*.
//! Weights differ, so a lost push and a doubled one cannot cancel.

/// Float32 holds every integer up to here, so counts and checksums must stay within it.
pub(crate) const MAX_EXACT: i64 = 1 << 24;

/// So many pushes in a row have distinct weights. It is prime.
const CYCLE: u64 = 8191;

/// The worker's count column. Its checksum column is the next. Workers that get the same columns must push to
/// different rows.
pub(crate) fn column(worker: u32, dim: usize) -> usize {
    worker as usize % (dim / 2) * 2
}

/// The weight of a worker's `n`th push.
///
/// Each cycle of weights sums to zero, so a checksum stays exact for as long as the count does.
pub fn weight(worker: u32, n: u64) -> i32 {
    // The 11th power permutes the residues, and leaves no pattern by which several weights would cancel.
    let base = (n % CYCLE + u64::from(worker) * 1009 + 2) % CYCLE;
    let power = (0..11).fold(1, |power, _| power * base % CYCLE);
    power as i32 - (CYCLE / 2) as i32
}

/// Writes the gradient that a push of this weight gives each of its rows.
pub fn gradient(worker: u32, weight: i32, row: &mut [f32]) {
    let column = column(worker, row.len());
    row.fill(0.0);
    row[column] = -1.0;
    row[column + 1] = -weight as f32;
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn weights_are_distinct_and_their_sums_stay_exact() {
        let cycle: Vec<i64> = (5..5 + CYCLE).map(|n| weight(3, n).into()).collect();
        assert_eq!(cycle.iter().collect::<BTreeSet<_>>().len(), cycle.len());
        assert_eq!(cycle.iter().sum::<i64>(), 0);
        assert!(cycle.iter().filter(|weight| **weight > 0).sum::<i64>() < MAX_EXACT);
    }
}
