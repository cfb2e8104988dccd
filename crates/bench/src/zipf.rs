//! Draws ranks from a Zipf distribution in a few nanoseconds each, so that every step can have fresh IDs
//! without the drawing showing up in the client's cost.

/// The quantile function is tabulated at 2^12 points, and interpolated between them. Neighbouring points are
/// within a few percent of each other even in the far tail.
const POINT_BITS: u32 = 12;

/// Up to this rank, weights are summed one by one. Beyond it an integral is as good.
const EXACT_RANKS: usize = 256;

/// Rank r, counted from 0, is drawn in proportion to (r + 1) ^ -exponent.
pub(crate) struct Zipf {
    quantiles: Vec<f64>,
    rows: u64,
}

/// The exponent at which the top `fraction` of `rows`, and at least one row, takes `share` of the draws.
pub(crate) fn fit_exponent(rows: u64, fraction: f64, share: f64) -> f64 {
    let top = (rows as f64 * fraction).round().max(1.0);
    bisect(0.0, 4.0, |exponent| {
        let weights = Weights::new(exponent);
        weights.below(top) / weights.below(rows as f64) >= share
    })
}

/// The exponent at which this `share` of so many draws is distinct, or 0 if the rows are too few for that.
pub(crate) fn fit_distinct(rows: u64, draws: u32, share: f64) -> f64 {
    let (rows, draws) = (rows as f64, f64::from(draws));
    bisect(0.0, 4.0, |exponent| {
        let (weights, mut from, mut distinct) = (Weights::new(exponent), 0.0, 0.0);
        // Ranks within a tenth of each other count as equally likely.
        while from < rows {
            let to = (1.1 * from + 1.0).floor().min(rows);
            let hits = draws * (weights.below(to) - weights.below(from)) / weights.below(rows);
            distinct -= (to - from) * (-hits / (to - from)).exp_m1();
            from = to;
        }
        distinct <= share * draws
    })
}

impl Zipf {
    pub(crate) fn new(rows: u64, exponent: f64) -> Zipf {
        let weights = Weights::new(exponent);
        let step = weights.below(rows as f64) / f64::from(1 << POINT_BITS);
        let quantile =
            |point| bisect(0.0, rows as f64, |rank| weights.below(rank) >= step * f64::from(point));
        Zipf { quantiles: (0..=1 << POINT_BITS).map(quantile).collect(), rows }
    }

    /// Turns 64 random bits into a rank.
    #[inline]
    pub(crate) fn rank(&self, bits: u64) -> u64 {
        let point = (bits >> (64 - POINT_BITS)) as usize;
        let between = f64::from(bits as u32) / (1u64 << 32) as f64;
        let (low, high) = (self.quantiles[point], self.quantiles[point + 1]);
        ((low + between * (high - low)) as i64 as u64).min(self.rows - 1)
    }
}

struct Weights {
    exponent: f64,
    sums: Vec<f64>,
}

impl Weights {
    fn new(exponent: f64) -> Weights {
        let mut sums = vec![0.0];
        (1..=EXACT_RANKS).for_each(|rank| sums.push(sums[rank - 1] + (rank as f64).powf(-exponent)));
        Weights { exponent, sums }
    }

    /// The weight of the first `ranks` ranks, which need not be a whole number.
    fn below(&self, ranks: f64) -> f64 {
        let whole = ranks as usize;
        if whole < EXACT_RANKS {
            return self.sums[whole] + ranks.fract() * (self.sums[whole + 1] - self.sums[whole]);
        }
        // Written with exp_m1 so that it stays accurate as the exponent nears 1.
        let (from, power) = (EXACT_RANKS as f64 + 0.5, 1.0 - self.exponent);
        let span = ((ranks + 0.5) / from).ln();
        let growth = if power == 0.0 { span } else { (power * span).exp_m1() / power };
        self.sums[EXACT_RANKS] + from.powf(power) * growth
    }
}

/// The least value in the range for which `enough` holds.
pub(crate) fn bisect(mut low: f64, mut high: f64, mut enough: impl FnMut(f64) -> bool) -> f64 {
    for _ in 0..48 {
        let middle = (low + high) / 2.0;
        if enough(middle) { high = middle } else { low = middle }
    }
    high
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use embedps_table::mix;

    use super::*;

    fn draws(rows: u64, fraction: f64, share: f64, count: u64) -> Vec<u64> {
        let zipf = Zipf::new(rows, fit_exponent(rows, fraction, share));
        (0..count).map(|n| zipf.rank(mix(n))).collect()
    }

    #[test]
    fn the_fitted_share_of_draws_is_distinct() {
        for (rows, draws) in [(16_000_000, 600_000), (80_000, 3000)] {
            let zipf = Zipf::new(rows, fit_distinct(rows, draws, 0.79));
            let ranks = (0..draws).map(|nth| zipf.rank(embedps_table::mix(nth.into())));
            let share = ranks.collect::<std::collections::HashSet<_>>().len() as f64 / f64::from(draws);
            assert!((0.77..0.81).contains(&share), "{share}");
        }
    }

    #[test]
    fn the_standard_step_has_its_exponent_and_its_distinct_ids() {
        assert!((fit_exponent(16_000_000, 1e-4, 0.4) - 0.970).abs() < 0.001);
        let distinct = draws(16_000_000, 1e-4, 0.4, 16_384).into_iter().collect::<BTreeSet<_>>().len();
        assert!((10_500..10_900).contains(&distinct), "{distinct}");
    }

    #[test]
    fn the_top_rows_take_their_share_of_any_table() {
        for (rows, fraction, share) in
            [(16_000_000, 5e-4, 0.86), (20_000_000_000, 1e-4, 0.4), (50_000, 1e-4, 0.4)]
        {
            let ranks = draws(rows, fraction, share, 400_000);
            let top = ranks.iter().filter(|rank| (**rank as f64) < (rows as f64 * fraction).round()).count();
            assert!((top as f64 / ranks.len() as f64 - share).abs() < 0.005, "{rows} rows: {top}");
            assert!(ranks.iter().max().is_some_and(|last| (rows / 100 * 99..rows).contains(last)));
        }
    }
}
