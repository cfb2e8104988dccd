//! Turns the loads that nodes report into weights: a hot shard counts as several when placement is evened out.
//!
//! Placement follows the weights and never the loads, and the weights hardly ever change. A shard weighs 1
//! unless it is busy and far above the median, so even, idle or noisy load moves nothing. A weight changes only
//! after every sample of a long run has been far off it. It falls much later than it rises, so a load that
//! comes and goes is placed for once.
//!
//! None of this is in the log. A new leader of the catalog measures again, and leaves placement as it is while
//! a weight may be about to rise. That wait is bounded, since one always is if the hot shard keeps changing.

use std::collections::BTreeMap;

use embedps_protocol::Ranges;

/// A shard becomes hot at this many times the median shard's load.
const HOT_RATIO: f64 = 3.0;
/// A sample within this factor of a weight confirms it.
const TOLERANCE: f64 = 1.5;
/// Hot shards add at most one in this many to the shards' total weight, because the nodes that take over their
/// neighbours need the memory for them.
const SHARDS_PER_EXTRA_WEIGHT: usize = 4;
/// No range counts as more than this many of the narrowest.
const MAX_WIDTH_RATIO: f64 = 1024.0;

/// Placement waits for weights for so many times as long as one takes to rise.
const MAX_WAITED_RISES: u32 = 2;

/// Leadership moves for nothing, so it follows the load within seconds. A replica moves by a copy.
const LEADERS_PATIENCE: Patience = Patience { rise_samples: 6, fall_samples: 120 };
const REPLICAS_PATIENCE: Patience = Patience { rise_samples: 20, fall_samples: 1200 };

/// What the shards weigh, for each of the two things that are evened out.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Weights {
    pub(super) leaders: Scale,
    pub(super) replicas: Scale,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Scale {
    /// By shard number, of those that weigh more than 1.
    pub(super) hot: BTreeMap<usize, usize>,
    /// Whether a weight may be about to rise, or a split to change it, which could undo what is evened out now.
    pub(super) is_rising: bool,
}

impl Scale {
    pub(super) fn of(&self, shard: usize) -> usize {
        self.hot.get(&shard).copied().unwrap_or(1)
    }

    /// Lets each shard weigh at least as much as its range is wide. Heat is measured against the median shard.
    pub(super) fn with_ranges(&self, ranges: &Ranges) -> Self {
        let widths =
            || ranges.owners().filter_map(|shard| Some((shard.0 as usize, ranges.of(shard)?.width() as f64)));
        let narrowest = widths().map(|(_, width)| width).fold(f64::MAX, f64::min);
        let quarters = |width: f64| (4.0 * (width / narrowest).min(MAX_WIDTH_RATIO)).round() as usize;
        let mut all = Vec::from_iter(widths().map(|(_, width)| quarters(width)));
        all.sort_unstable();
        let unit = [4, 2].into_iter().find(|unit| all.iter().all(|it| it % unit == 0)).unwrap_or(1);
        let heat = |shard| self.hot.get(&shard).map_or(0, |weight| weight * all[all.len() / 2]);
        let weights = widths().map(|(shard, width)| (shard, quarters(width).max(heat(shard)) / unit));
        Self {
            hot: weights.filter(|(_, weight)| *weight > 1).collect(),
            is_rising: self.is_rising || ranges.pending().count() > 0,
        }
    }
}

/// The history from which the weights come.
#[derive(Default)]
pub(crate) struct Heat {
    leaders: Filter,
    replicas: Filter,
    shards: usize,
}

impl Heat {
    /// Takes each shard's rows a second, by shard number. Below `min_rows_per_s` none is hot.
    pub(crate) fn sample(&mut self, loads: &[u64], min_rows_per_s: u64) {
        let mut sorted = loads.to_vec();
        let median = (*sorted.select_nth_unstable(loads.len() / 2).1).max(1);
        let ratio = |load: &u64| if *load < min_rows_per_s { 1.0 } else { *load as f64 / median as f64 };
        let ratios: Vec<f64> = loads.iter().map(|load| ratio(load).min(loads.len() as f64)).collect();
        self.leaders.sample(&ratios, LEADERS_PATIENCE);
        self.replicas.sample(&ratios, REPLICAS_PATIENCE);
        self.shards = loads.len();
    }

    pub(crate) fn weights(&self) -> Weights {
        let most_extra = self.shards.div_ceil(SHARDS_PER_EXTRA_WEIGHT);
        Weights { leaders: self.leaders.scale(most_extra), replicas: self.replicas.scale(most_extra) }
    }
}

/// How many samples in a row change a weight.
#[derive(Clone, Copy)]
struct Patience {
    rise_samples: u32,
    fall_samples: u32,
}

#[derive(Default)]
struct Filter {
    /// Of the shards that are hot, or were in the last sample.
    weights: BTreeMap<usize, Weight>,
    /// The samples in which a weight was about to rise, less those in which none was.
    waited_samples: u32,
    is_rising: bool,
}

struct Weight {
    value: f64,
    /// The samples in a row that were far off on one side, and the nearest of them.
    drift: Option<(u32, f64)>,
}

impl Filter {
    fn sample(&mut self, ratios: &[f64], patience: Patience) {
        for (shard, _) in ratios.iter().enumerate().filter(|(_, ratio)| **ratio >= HOT_RATIO) {
            self.weights.entry(shard).or_insert(Weight { value: 1.0, drift: None });
        }
        self.weights.retain(|shard, weight| {
            weight.sample(ratios[*shard], patience);
            weight.value > 1.0 || weight.drift.is_some()
        });
        let may_rise =
            self.weights.values().any(|it| it.drift.is_some_and(|(_, nearest)| nearest > it.value));
        let most = patience.rise_samples * MAX_WAITED_RISES;
        self.waited_samples =
            self.waited_samples.saturating_add_signed(if may_rise { 1 } else { -1 }).min(2 * most);
        self.is_rising = may_rise && self.waited_samples <= most;
    }

    fn scale(&self, most_extra: usize) -> Scale {
        let extra: f64 = self.weights.values().map(|weight| weight.value - 1.0).sum();
        let share = (most_extra as f64 / extra).min(1.0);
        let weights =
            self.weights.iter().map(|(shard, it)| (*shard, 1 + ((it.value - 1.0) * share).round() as usize));
        Scale { hot: weights.filter(|(_, weight)| *weight > 1).collect(), is_rising: self.is_rising }
    }
}

impl Weight {
    fn sample(&mut self, ratio: f64, patience: Patience) {
        let rises = ratio >= HOT_RATIO.max(self.value * TOLERANCE);
        let falls = self.value > 1.0 && ratio < self.value / TOLERANCE;
        let same_side = self.drift.take().filter(|(_, nearest)| (*nearest > self.value) == rises);
        if rises || falls {
            let (samples, nearest) = same_side.unwrap_or((0, ratio));
            let nearest = if rises { nearest.min(ratio) } else { nearest.max(ratio) };
            if samples + 1 < if rises { patience.rise_samples } else { patience.fall_samples } {
                self.drift = Some((samples + 1, nearest));
            } else {
                self.value = if nearest < HOT_RATIO { 1.0 } else { nearest };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    const BUSY: u64 = 50_000;

    /// Feeds 96 shards, of which shard 7 has `factor(sample)` times the load of the rest. Returns its weights for
    /// leaders and replicas, each time that they change.
    fn changes(samples: u32, mut factor: impl FnMut(u32) -> f64) -> Vec<(usize, usize)> {
        let (mut heat, mut seen) = (Heat::default(), vec![(1, 1)]);
        for sample in 0..samples {
            let mut loads = [BUSY; 96];
            loads[7] = (BUSY as f64 * factor(sample)) as u64;
            heat.sample(&loads, BUSY);
            seen.push((heat.weights().leaders.of(7), heat.weights().replicas.of(7)));
        }
        seen.dedup();
        seen.split_off(1)
    }

    #[test]
    fn leadership_follows_first_and_a_shard_that_cools_weighs_one_again() {
        let factor = |sample| if sample < 100 { 10.0 } else { 1.0 };
        assert_eq!(changes(2000, factor), [(10, 1), (10, 10), (1, 10), (1, 1)]);
    }

    #[test]
    fn bursts_move_nothing_and_a_load_that_comes_and_goes_is_placed_for_once() {
        let pulse = |on: u32, off: u32| move |sample| if sample % (on + off) < on { 10.0 } else { 1.0 };
        assert_eq!(changes(5000, pulse(5, 1)), []);
        assert_eq!(changes(5000, pulse(100, 100)), [(10, 1), (10, 10)]);
    }

    #[test]
    fn a_hot_shard_that_keeps_changing_holds_placement_up_only_once() {
        let mut heat = Heat::default();
        let waits = (0..1000).filter(|sample| {
            let mut loads = [BUSY; 24];
            loads[sample / 8 % 2] *= 10;
            heat.sample(&loads, BUSY);
            heat.weights().replicas.is_rising
        });
        assert!(waits.eq(0..40));
    }

    #[test]
    fn a_load_that_hovers_at_the_threshold_does_not_flap() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        assert!(changes(20_000, |_| random.random_range(2.4..4.4)).len() <= 2);
    }

    #[test]
    fn many_shards_with_even_idle_or_low_load_all_weigh_one() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let loads: [fn(u64, f64) -> f64; 3] = [
            |_, _| 0.0,
            |_, noise| 10.0 * BUSY as f64 * (0.5 + noise),
            |shard, noise| if shard % 50 == 0 { 0.9 * BUSY as f64 } else { 100.0 * noise },
        ];
        for load in loads {
            let mut heat = Heat::default();
            for _ in 0..100 {
                let loads: Vec<u64> = (0..600).map(|shard| load(shard, random.random()) as u64).collect();
                heat.sample(&loads, BUSY);
                assert_eq!(heat.weights(), Weights::default());
            }
        }
    }

    #[test]
    fn a_shard_that_takes_all_the_load_adds_a_quarter_to_the_total_weight() {
        assert_eq!(changes(30, |_| 1e6), [(25, 1), (25, 25)]);
    }
}
