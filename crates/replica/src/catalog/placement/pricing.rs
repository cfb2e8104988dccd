//! The [price](Price) of a replica that does not exist yet, from the map and from what the nodes have announced.
//!
//! The nodes itemize only the larger tables. What a shard takes beyond their price is either rows of the others, which its
//! children share, or room that deleted and ceded rows have left unused, which they do not get. Hashing spreads rows evenly,
//! so the leanest shard shows how much is rows.

use std::collections::BTreeMap;

use embedps_protocol::{ClusterMap, Contents, HashRange, Price};
use embedps_table::Portion;

/// Ranges whose widths differ only in so many low bits have one price.
const ROUNDING_BITS: u32 = 16;
const ALL: u128 = 1 << u64::BITS;
/// About what a table that is not itemized may leave unused: a segment of its index, and a chunk of its records.
const MAX_UNUSED_TABLE_BYTES: u64 = 96 << 10;

pub(super) struct Pricing {
    price: Price,
    /// Of the rows that are not itemized, in all shards together.
    other_bytes: u64,
    other_tables: u64,
    /// By width and former width. A price takes a pass over all tables, and a split makes thousands of ranges of a few widths.
    known: BTreeMap<(u128, u128), u64>,
}

/// A shard's number of hashes, and what its replicas hold without using it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Extent {
    pub(super) width: u128,
    unused_bytes: u64,
}

impl Extent {
    pub(super) fn of_child(width: u128) -> Self {
        Self { width, unused_bytes: 0 }
    }
}

/// The last range gets the odd rows.
fn portion(width: u128) -> Portion {
    Portion { first: u64::MAX - (width.max(1) - 1) as u64, last: u64::MAX }
}

impl Pricing {
    /// `sizes` has the range of each shard, and what its replicas were measured at.
    pub(super) fn new(
        map: &ClusterMap,
        contents: &Contents,
        sizes: impl Iterator<Item = (HashRange, u64)>,
    ) -> Self {
        let rows = BTreeMap::from_iter(contents.rows.iter().copied());
        let tables = map.tables.tables.iter().map(|it| (it.spec, rows.get(&it.id).copied().unwrap_or(0)));
        let price = Price { tables: tables.collect(), row_bytes: 0, state_bytes: contents.state_bytes };
        let others = map
            .tables
            .tables
            .iter()
            .filter(|it| it.spec.applied_capacity().is_none() && !rows.contains_key(&it.id));
        let mut pricing =
            Self { price, other_bytes: 0, other_tables: others.count() as u64, known: BTreeMap::new() };
        let in_all = sizes.map(|(range, bytes)| {
            u128::from(pricing.extent(range, bytes).unused_bytes) * ALL / range.width()
        });
        pricing.other_bytes = in_all.min().map_or(0, |bytes| u64::try_from(bytes).unwrap_or(u64::MAX));
        pricing
    }

    /// Of a shard whose replicas were measured at so many bytes.
    pub(super) fn extent(&mut self, range: HashRange, bytes: u64) -> Extent {
        let width = range.width();
        Extent { width, unused_bytes: bytes.saturating_sub(self.bytes(Extent::of_child(width))) }
    }

    /// Of a parent that keeps only so many of its hashes.
    pub(super) fn narrowed(&mut self, from: Extent, width: u128) -> Extent {
        let used_bytes = self.itemized(width, width);
        let [left_bytes, most_bytes] =
            [from.width, ALL].map(|former| self.itemized(width, former).saturating_sub(used_bytes));
        let most_other_bytes = self.other_tables * MAX_UNUSED_TABLE_BYTES;
        let other_bytes = portion(from.width - width).of(self.other_bytes).min(most_other_bytes);
        let unused_bytes = from.unused_bytes.saturating_add(left_bytes + other_bytes);
        Extent { width, unused_bytes: unused_bytes.min(most_bytes + most_other_bytes) }
    }

    pub(super) fn bytes(&mut self, Extent { width, unused_bytes }: Extent) -> u64 {
        self.itemized(width, width)
            .saturating_add(portion(width).of(self.other_bytes))
            .saturating_add(unused_bytes)
    }

    /// What a replica takes however narrow its range is.
    pub(super) fn least_bytes(&mut self) -> u64 {
        self.itemized(1, 1)
    }

    fn itemized(&mut self, width: u128, former_width: u128) -> u64 {
        let price = self.known.entry((width >> ROUNDING_BITS, former_width >> ROUNDING_BITS));
        *price.or_insert_with(|| self.price.of_narrowed_replica(portion(width), portion(former_width)))
    }
}
