//! Which shard owns which IDs.
//!
//! An ID has one 64-bit routing hash, and the shards' ranges tile those hashes: each has exactly one owner. A [`Ranges`]
//! that says otherwise can be neither made nor decoded. Shards are never renumbered, so a number implies no range.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_table::mix;
use serde::{Deserialize, Serialize};

use crate::{Op, Settings, ShardId, layout};

/// With two buckets for each range, few buckets hold more than one boundary.
const BUCKETS_PER_RANGE: usize = 2;

/// The routing hashes from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HashRange {
    #[serde(with = "postcard::fixint::le")]
    pub first: u64,
    #[serde(with = "postcard::fixint::le")]
    pub last: u64,
}

/// Names a range. A request carries the epoch for which its sender chose its IDs, and a shard that has another declines it.
///
/// It is a hash of the bounds. A counter could name two ranges, once `recover` has taken the catalog back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch(#[serde(with = "postcard::fixint::le")] pub u64);

impl Epoch {
    /// Of a group that owns no range, such as the catalog.
    pub const NONE: Self = Self(0);
    /// Of the only shard of a cluster.
    pub const SOLE: Self = Self::of(Some(HashRange { first: 0, last: u64::MAX }));

    /// Of a group that owns this.
    pub const fn of(range: Option<HashRange>) -> Self {
        match range {
            Some(HashRange { first, last }) => Self(mix(mix(first) ^ last) | 1),
            None => Self::NONE,
        }
    }
}

impl HashRange {
    /// One of so many equal ones.
    pub fn even(nth: usize, count: usize) -> Self {
        let start = |nth: usize| ((nth as u128) << u64::BITS).div_ceil(count as u128);
        Self { first: start(nth) as u64, last: (start(nth + 1) - 1) as u64 }
    }

    /// Whether the hash is in it.
    #[inline]
    pub fn contains(self, hash: u64) -> bool {
        (self.first..=self.last).contains(&hash)
    }

    /// Whether all of that range is in it.
    pub fn covers(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// How many of the 2⁶⁴ hashes it has.
    pub fn width(self) -> u128 {
        u128::from(self.last - self.first) + 1
    }

    /// What is left without this upper end, unless it is none or leaves nothing.
    pub fn without(self, end: Self) -> Option<Self> {
        (self.first < end.first && end.first <= end.last && end.last == self.last)
            .then(|| Self { first: self.first, last: end.first - 1 })
    }
}

/// What a shard says of itself when it [declines](crate::Decline::WrongEpoch) a request that was made for another range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Ownership {
    /// Of its own range.
    pub epoch: Epoch,
    /// The child to which it last ceded a range, once a majority of its replicas know of that. The asker could not tell from
    /// its map, whose pending child may since have been given up for another.
    pub heir: Option<ShardId>,
}

/// The first [layout] has only the epoch.
impl Serialize for Ownership {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if layout::is_first() { self.epoch.serialize(to) } else { Self::serialize(self, to) }
    }
}

impl<'de> Deserialize<'de> for Ownership {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if layout::is_first() {
            Ok(Self { epoch: Epoch::deserialize(from)?, heir: None })
        } else {
            Self::deserialize(from)
        }
    }
}

/// What one shard owns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Tenure {
    Owns(HashRange),
    /// Nothing yet. It is to take over this upper end of its parent's range.
    Pending {
        parent: ShardId,
        range: HashRange,
    },
    /// Nothing ever, because its split was given up.
    Abandoned,
}

impl Tenure {
    fn owned(self) -> Option<HashRange> {
        if let Self::Owns(range) = self { Some(range) } else { None }
    }
}

/// The tenures do not give every hash one owner, or a pending shard does not fit its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shards' ranges do not fit together")]
pub struct UnsoundRanges;

/// Every shard's [`Tenure`]. A clone shares its memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Encoded", try_from = "Encoded")]
pub struct Ranges {
    /// By shard number.
    tenures: Arc<[Tenure]>,
    /// `None` if they are [even](Self::even), where a multiplication finds the shard.
    index: Option<Arc<Index>>,
}

/// The owners in the order of their ranges, and where to start looking for a hash.
#[derive(Debug, PartialEq, Eq)]
struct Index {
    /// The last hash of each range, and its owner.
    ends: Box<[(u64, ShardId)]>,
    /// For each value of a hash's leading bits, the first of `ends` that reaches it.
    buckets: Box<[u16]>,
    shift: u32,
    /// The pending ones, by their parents.
    children: BTreeMap<ShardId, (ShardId, HashRange)>,
}

const _: () = assert!(Settings::MAX_SHARDS <= 1 << u16::BITS);

impl Ranges {
    /// Equal ranges in the order of the shards' numbers, as `embedps init` makes them.
    pub fn even(shards: usize) -> Self {
        Self { tenures: even_tenures(shards).collect(), index: None }
    }

    /// From each shard's tenure, by its number.
    pub fn new(tenures: Vec<Tenure>) -> Result<Self, UnsoundRanges> {
        if !(1..=Settings::MAX_SHARDS as usize).contains(&tenures.len()) {
            return Err(UnsoundRanges);
        }
        let is_even = even_tenures(tenures.len()).eq(tenures.iter().copied());
        let index = if is_even { None } else { Some(Index::new(&tenures)?.into()) };
        let ranges = Self { tenures: tenures.into(), index };
        let fits = |(_, parent, range)| ranges.of(parent).and_then(|it| it.without(range)).is_some();
        if ranges.pending().all(fits) { Ok(ranges) } else { Err(UnsoundRanges) }
    }

    pub(crate) fn is_even(&self) -> bool {
        self.index.is_none()
    }

    /// The owner of this [`crate::routing_hash`].
    #[inline]
    pub fn shard_at(&self, hash: u64) -> ShardId {
        match &self.index {
            None => ShardId(((u128::from(hash) * self.tenures.len() as u128) >> u64::BITS) as u32),
            Some(index) => index.shard_at(hash),
        }
    }

    /// By shard number.
    pub fn tenures(&self) -> &[Tenure] {
        &self.tenures
    }

    /// What the shard owns now.
    pub fn of(&self, shard: ShardId) -> Option<HashRange> {
        self.tenures.get(shard.0 as usize)?.owned()
    }

    /// What requests to the shard must carry.
    pub fn epoch(&self, shard: ShardId) -> Epoch {
        Epoch::of(self.of(shard))
    }

    /// What this request must carry.
    pub fn epoch_for(&self, op: &Op) -> Epoch {
        op.shard().map_or(Epoch::NONE, |shard| self.epoch(shard))
    }

    /// The shards that own a range, by their numbers. Only they have rows.
    pub fn owners(&self) -> impl Iterator<Item = ShardId> + use<> {
        let ranges = self.clone();
        (0..self.tenures.len() as u32).map(ShardId).filter(move |shard| ranges.of(*shard).is_some())
    }

    /// The owners of these hashes in their order, each with those that it has.
    pub fn shares(&self, range: HashRange) -> impl Iterator<Item = (ShardId, HashRange)> {
        let share = move |first| {
            let shard = self.shard_at(first);
            Some((shard, HashRange { first, last: self.of(shard)?.last.min(range.last) }))
        };
        std::iter::successors(share(range.first), move |(_, it)| {
            share((it.last < range.last).then(|| it.last + 1)?)
        })
    }

    /// The owners that have another range in those, or none, each with the range that it has here.
    pub fn changed_in<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (ShardId, HashRange)> {
        self.owners()
            .filter_map(|shard| Some((shard, self.of(shard).filter(|it| Some(*it) != other.of(shard))?)))
    }

    /// The ranges once this pending shard has taken over its own.
    pub fn with_opened(&self, child: ShardId) -> Option<Self> {
        let ((parent, range), mut tenures) = (self.parent_of(child)?, self.tenures.to_vec());
        tenures[parent.0 as usize] = Tenure::Owns(self.of(parent)?.without(range)?);
        tenures[child.0 as usize] = Tenure::Owns(range);
        Self::new(tenures).ok()
    }

    /// The ranges after the pending split that explains what `shard` says, if there is one. So whoever is declined by a
    /// parent can go on without the catalog.
    pub fn after_split(&self, shard: ShardId, said: Ownership) -> Option<Self> {
        self.with_opened(said.heir?)
            .filter(|it| it.epoch(shard) == said.epoch && self.epoch(shard) != said.epoch)
    }

    /// The ranges once this pending shard is given up.
    pub fn with_abandoned(&self, child: ShardId) -> Option<Self> {
        let mut tenures = self.parent_of(child).map(|_| self.tenures.to_vec())?;
        tenures[child.0 as usize] = Tenure::Abandoned;
        Self::new(tenures).ok()
    }

    /// Whether the shard's split was given up.
    pub fn is_abandoned(&self, shard: ShardId) -> bool {
        self.tenures.get(shard.0 as usize) == Some(&Tenure::Abandoned)
    }

    /// Of a pending shard, with the range that is to change hands.
    pub fn parent_of(&self, child: ShardId) -> Option<(ShardId, HashRange)> {
        let Tenure::Pending { parent, range } = *self.tenures.get(child.0 as usize)? else { return None };
        Some((parent, range))
    }

    /// The shard that is pending for a part of this one's range, and that part.
    pub fn child_of(&self, parent: ShardId) -> Option<(ShardId, HashRange)> {
        self.index.as_ref()?.children.get(&parent).copied()
    }

    /// Each pending shard, its parent and its range.
    pub fn pending(&self) -> impl Iterator<Item = (ShardId, ShardId, HashRange)> {
        pending(&self.tenures)
    }
}

fn pending(tenures: &[Tenure]) -> impl Iterator<Item = (ShardId, ShardId, HashRange)> {
    (0..).zip(tenures).filter_map(|(child, tenure)| match *tenure {
        Tenure::Pending { parent, range } => Some((ShardId(child), parent, range)),
        Tenure::Owns(_) | Tenure::Abandoned => None,
    })
}

fn even_tenures(shards: usize) -> impl Iterator<Item = Tenure> {
    (0..shards).map(move |nth| Tenure::Owns(HashRange::even(nth, shards)))
}

impl Index {
    fn new(tenures: &[Tenure]) -> Result<Self, UnsoundRanges> {
        let owned = (0..).zip(tenures).filter_map(|(shard, it)| Some((it.owned()?, ShardId(shard))));
        let mut owned = Vec::from_iter(owned);
        owned.sort_unstable_by_key(|(range, _)| range.first);
        let follows = |next, (range, _): &(HashRange, _)| {
            (u128::from(range.first) == next && range.first <= range.last).then(|| next + range.width())
        };
        if owned.iter().try_fold(0, follows) != Some(1 << u64::BITS) {
            return Err(UnsoundRanges);
        }
        let ends: Box<[_]> = owned.into_iter().map(|(range, shard)| (range.last, shard)).collect();
        let count = (BUCKETS_PER_RANGE * ends.len()).next_power_of_two() as u64;
        let shift = u64::BITS - count.ilog2();
        let first_end = |bucket| ends.partition_point(|(last, _)| *last < bucket << shift) as u16;
        let children = pending(tenures).map(|(child, parent, range)| (parent, (child, range))).collect();
        Ok(Self { buckets: (0..count).map(first_end).collect(), ends, shift, children })
    }

    #[inline]
    fn shard_at(&self, hash: u64) -> ShardId {
        let at = usize::from(self.buckets[(hash >> self.shift) as usize]);
        // A branch on the bucket's first boundary could not be predicted.
        let ends = &self.ends[at + usize::from(self.ends[at].0 < hash)..];
        if hash <= ends[0].0 { ends[0].1 } else { ends[ends.partition_point(|(last, _)| *last < hash)].1 }
    }
}

#[derive(Serialize, Deserialize)]
enum Encoded {
    Even(u32),
    Listed(Vec<Tenure>),
}

impl From<Ranges> for Encoded {
    fn from(Ranges { tenures, index }: Ranges) -> Self {
        if index.is_none() { Self::Even(tenures.len() as u32) } else { Self::Listed(tenures.to_vec()) }
    }
}

impl TryFrom<Encoded> for Ranges {
    type Error = UnsoundRanges;

    fn try_from(encoded: Encoded) -> Result<Self, UnsoundRanges> {
        match encoded {
            Encoded::Even(shards @ ..=Settings::MAX_SHARDS) => Ok(Self::even(shards as usize)),
            Encoded::Even(_) => Err(UnsoundRanges),
            Encoded::Listed(tenures) => Self::new(tenures),
        }
    }
}
