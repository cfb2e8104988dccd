//! Hit rates on a drifting Zipf stream, beside those of exact policies. `--nocapture` shows them.

use std::collections::BTreeSet;

use super::eviction::bounded;
use super::*;

const MAX_ROWS: u64 = 20_000;
const RANKS: f64 = 2e6;
const STEPS: u64 = 1200;
const STEP_DRAWS: u64 = 1000;

/// The distinct IDs of each step. A rank goes to a new ID once in so many steps, each rank at a step of its own.
fn stream(exponent: f64, life_steps: u64) -> Vec<BTreeSet<u64>> {
    let draw = |nth: u64| {
        let (unit, power) = (mix(nth + 1) as f64 / u64::MAX as f64, 1.0 - exponent);
        let rank = (1.0 + unit * (RANKS.powf(power) - 1.0)).powf(1.0 / power) as u64;
        ((nth / STEP_DRAWS + mix(rank) % life_steps) / life_steps) << 32 | rank
    };
    (0..STEPS).map(|step| (step * STEP_DRAWS..(step + 1) * STEP_DRAWS).map(draw).collect()).collect()
}

/// In percent, of the second half. `misses` takes a step and says how many rows have been created so far.
fn hit_rate(stream: &[BTreeSet<u64>], mut misses: impl FnMut(&BTreeSet<u64>) -> u64) -> f64 {
    let (warming, timed) = stream.split_at(stream.len() / 2);
    let [before, after] = [warming, timed].map(|steps| steps.iter().map(&mut misses).max().unwrap());
    100.0 - 100.0 * (after - before) as f64 / timed.iter().map(BTreeSet::len).sum::<usize>() as f64
}

/// Evicts the one row of the whole table with the fewest uses, and of those the oldest. Under LRU no uses are counted.
fn exact(stream: &[BTreeSet<u64>], evict: Eviction) -> f64 {
    let (mut keys, mut order, mut now, mut misses) = (BTreeMap::new(), BTreeMap::new(), 0u64, 0);
    hit_rate(stream, |ids| {
        for id in ids {
            let uses = keys.remove(id).inspect(|key| _ = order.remove(key)).map(|(uses, _)| uses);
            if order.len() as u64 == MAX_ROWS {
                keys.remove(&order.pop_first().unwrap().1);
            }
            (now, misses) = (now + 1, misses + u64::from(uses.is_none()));
            let key = (uses.unwrap_or(0) + u64::from(evict == Eviction::Lfu), now);
            keys.insert(*id, key);
            order.insert(key, *id);
        }
        misses
    })
}

#[test]
fn hit_rates_are_within_two_points_of_exact_policies() {
    for (exponent, life_steps) in
        [0.8, 1.05].into_iter().flat_map(|it| [100, 1000, 1 << 30].map(|life| (it, life)))
    {
        let stream = stream(exponent, life_steps);
        for evict in [Eviction::Lru, Eviction::Lfu] {
            let mut rows = shard(bounded(MAX_ROWS, evict));
            let ours = hit_rate(&stream, |ids| {
                rows.apply(1, &section(Action::Update, ids.iter().copied(), &[1.0]));
                rows.usage()[0].1.admitted()
            });
            let exact = exact(&stream, evict);
            println!("Zipf {exponent}, IDs live {life_steps} steps, {evict}: {ours:.2}%, exact {exact:.2}%");
            assert!(ours > exact - 2.0);
        }
    }
}
