//! Prints what it costs to find an ID's shard among 8,192: with even ranges, and after random shards were halved.

use std::hint::black_box;
use std::time::Instant;

use embedps_protocol::{HashRange, Ranges, Tenure, routing_hash};

const SHARDS: usize = 8192;
const IDS: u64 = 50_000_000;

fn main() {
    for first_shards in [SHARDS, 6000, 500] {
        let mut tenures = Ranges::even(first_shards).tenures().to_vec();
        while tenures.len() < SHARDS {
            let at = routing_hash(1, tenures.len() as u64) as usize % tenures.len();
            let Tenure::Owns(HashRange { first, last }) = tenures[at] else { unreachable!() };
            tenures[at] = Tenure::Owns(HashRange { first, last: first.midpoint(last) });
            tenures.push(Tenure::Owns(HashRange { first: first.midpoint(last) + 1, last }));
        }
        let (ranges, began) = (Ranges::new(tenures).expect("halves tile"), Instant::now());
        for id in 0..IDS {
            black_box(ranges.shard_at(routing_hash(7, id)));
        }
        println!(
            "from {first_shards} shards: {:.1} ns an ID",
            began.elapsed().as_nanos() as f64 / IDS as f64
        );
    }
}
