//! Every hash has one owner, which is the one that earlier releases computed until a shard is split.

use embedps_protocol::{Epoch, HashRange, Ownership, Ranges, ShardId, Tenure};
use embedps_table::mix;

/// Adds a pending child that is to take a random upper end of the parent.
fn reserve(ranges: &Ranges, parent: ShardId, draw: u64) -> Option<(Ranges, HashRange)> {
    let HashRange { first, last } = ranges.of(parent)?;
    let boundary = first + draw.checked_rem(last - first)? + 1;
    let child = Tenure::Pending { parent, range: HashRange { first: boundary, last } };
    let reserved = Ranges::new([ranges.tenures(), &[child]].concat()).unwrap();
    Some((reserved, HashRange { first, last: boundary - 1 }))
}

fn assert_routes_to_owners(ranges: &Ranges) {
    for shard in ranges.owners() {
        let HashRange { first, last } = ranges.of(shard).unwrap();
        assert_eq!([first, first.midpoint(last), last].map(|hash| ranges.shard_at(hash)), [shard; 3]);
    }
}

#[test]
fn even_ranges_are_those_of_earlier_releases() {
    for shards in [1, 2, 3, 7, 12, 1000, 16_384] {
        let ranges = Ranges::even(shards);
        assert_routes_to_owners(&ranges);
        for hash in (0..1000).map(mix) {
            assert_eq!(u128::from(ranges.shard_at(hash).0), (u128::from(hash) * shards as u128) >> 64);
        }
    }
}

#[test]
fn a_parents_new_epoch_is_enough_to_route_across_any_series_of_splits() {
    let mut ranges = Ranges::even(3);
    for step in 0..300 {
        let parent = ShardId((mix(step) % ranges.tenures().len() as u64) as u32);
        let Some((reserved, left)) = reserve(&ranges, parent, mix(!step)) else { continue };
        assert!(reserved.owners().eq(ranges.owners()), "a pending shard owns something");
        assert_routes_to_owners(&reserved);
        let child = reserved.tenures().len() as u32 - 1;
        let said = Ownership { epoch: Epoch::of(Some(left)), heir: Some(ShardId(child)) };
        assert_eq!(reserved.after_split(parent, Ownership { epoch: ranges.epoch(parent), ..said }), None);
        assert_eq!(reserved.after_split(parent, Ownership { heir: Some(ShardId(child + 1)), ..said }), None);
        ranges = reserved.after_split(parent, said).unwrap();
        assert_eq!(ranges.of(parent), Some(left));
        assert_routes_to_owners(&ranges);
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&ranges).unwrap()), Ok(ranges.clone()));
    }
}

#[test]
fn ranges_with_a_gap_an_overlap_or_a_stray_child_cannot_be_made() {
    let owns = |first, last| Tenure::Owns(HashRange { first, last });
    let pending = |first, last| Tenure::Pending { parent: ShardId(0), range: HashRange { first, last } };
    let all = owns(0, u64::MAX);
    for tenures in [
        vec![],
        vec![owns(0, 9), owns(11, u64::MAX)],
        vec![owns(0, 9), owns(9, u64::MAX)],
        vec![owns(0, 9), owns(10, 5), owns(10, u64::MAX)],
        vec![all, all],
        vec![all, pending(0, u64::MAX)],
        vec![all, pending(5, 9)],
    ] {
        assert!(Ranges::new(tenures.clone()).is_err(), "{tenures:?}");
    }
    assert!(Ranges::new(vec![all, Tenure::Abandoned, pending(5, u64::MAX)]).is_ok());
}
