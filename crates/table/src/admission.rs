//! Counts the pushes of IDs that have no row yet, in eight bytes an ID and a fixed amount of memory.
//!
//! The leading bits of an ID's hash pick a bucket, which lists the last 16 such IDs that were pushed, newest
//! first, as a fingerprint and a count. A seventeenth pushes the oldest out, which then counts from zero again.
//! The rest of each hash is kept only so that a snapshot can name the ID. Checkpoints of earlier formats lack it.
//!
//! A bucket depends on the log alone, and on no ID outside its own range of hashes. Pieces of such a table end
//! only where buckets do, so a bucket and the rows that it admits always carry the same stamp.
//!
//! All buckets count as used memory from the start, but are allocated page by page, as they are first written. So no
//! definition in a log can keep a node from starting, whatever it asks for.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut};

use crate::{BadPiece, mix};

const BUCKET_IDS: usize = 16;
/// A bucket in a piece: its number, its entries, and the rests of their hashes.
pub(crate) const ENCODED_BUCKET_BYTES: usize = size_of::<u32>() + size_of::<Bucket>();
/// Set in a rest that is known, and in the number of a piece's bucket that comes with its rests.
const HAS_REST: u32 = 1 << 31;
/// The most buckets that one piece looks at, however empty they are.
const MAX_SPAN_BUCKETS: usize = 1 << 16;
/// An entry is 24 bits of fingerprint above these bits of count. It is 0 if it is unused.
const COUNT_BITS: u32 = 8;
/// They take 8 KiB. The smallest stripe has this many.
const PAGE_BUCKETS: usize = 64;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Bucket {
    entries: [u32; BUCKET_IDS],
    /// The bits of each hash above its fingerprint. The bucket's number gives the leading ones.
    rests: [u32; BUCKET_IDS],
}

type Page = [Bucket; PAGE_BUCKETS];

/// Those of one stripe. Buckets are numbered over the whole table.
pub(crate) struct Counts {
    shift: u32,
    first_number: usize,
    buckets: usize,
    /// Empty until one is written.
    pages: Vec<Option<Box<Page>>>,
    used_buckets: usize,
}

/// How far a cursor's hash is shifted to give its bucket.
pub(crate) const fn shift(candidates: u32) -> u32 {
    u32::BITS - (candidates / BUCKET_IDS as u32).ilog2()
}

impl Counts {
    pub(crate) fn new(candidates: u32, stripe_bits: u32, stripe: usize) -> Self {
        let buckets = (candidates as usize / BUCKET_IDS) >> stripe_bits;
        Self {
            shift: shift(candidates),
            first_number: stripe * buckets,
            buckets,
            pages: Vec::new(),
            used_buckets: 0,
        }
    }

    /// Takes over the counts of the same stripe, if that had fewer buckets.
    ///
    /// Each part of an old bucket gets all its entries. Only their rests could tell where they belong, and after an upgrade one
    /// replica may know a rest that another lacks. No push finds an entry in the wrong part, and no snapshot names it. But
    /// it would count again if the parts were merged, so fewer buckets start empty.
    pub(crate) fn succeed(&mut self, old: &Self) {
        let Some(bits) = old.shift.checked_sub(self.shift) else { return };
        for (old_number, bucket) in old.used(old.numbers()) {
            let homes = bucket.rests.map(|rest| self.number(old.hash(old_number, 0, rest) >> u32::BITS));
            for number in old_number << bits..(old_number + 1) << bits {
                let rests = std::array::from_fn(|at| if homes[at] == number { bucket.rests[at] } else { 0 });
                *self.use_bucket(number - self.first_number) = Bucket { rests, ..*bucket };
            }
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.used_buckets == 0
    }

    /// Of its buckets.
    pub(crate) fn numbers(&self) -> Range<usize> {
        self.first_number..self.first_number + self.buckets
    }

    pub(crate) fn first_hash(&self, number: usize) -> u32 {
        (number << self.shift) as u32
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.buckets * size_of::<Bucket>() + self.buckets.div_ceil(PAGE_BUCKETS) * size_of::<usize>()
    }

    /// Counts a push, and says whether it is the one that earns a row. The ID is then forgotten.
    pub(crate) fn admits(&mut self, hash: u64, pushes: u8) -> bool {
        let count = self.forget(hash) + 1;
        if count < u32::from(pushes) {
            self.insert(hash, count as u8);
        }
        count >= u32::from(pushes)
    }

    /// The ID must have no count yet, and this one must not be 0.
    pub(crate) fn insert(&mut self, hash: u64, count: u8) {
        let Bucket { entries, rests } = self.use_bucket(self.position(hash));
        entries.rotate_right(1);
        rests.rotate_right(1);
        entries[0] = (hash as u32) << COUNT_BITS | u32::from(count);
        rests[0] = (hash >> (u32::BITS - COUNT_BITS)) as u32 | HAS_REST;
    }

    /// The hashes that are known in these buckets, with their counts. In each bucket the oldest comes first.
    pub(crate) fn list(&self, span: Range<usize>) -> impl Iterator<Item = (u64, u8)> {
        self.used(span).flat_map(move |(number, bucket)| {
            let known =
                std::iter::zip(bucket.entries, bucket.rests).rev().filter(|(_, rest)| rest & HAS_REST != 0);
            known.map(move |(entry, rest)| (self.hash(number, entry, rest), entry as u8))
        })
    }

    fn hash(&self, number: usize, entry: u32, rest: u32) -> u64 {
        let trailing =
            u64::from(rest & !HAS_REST) << (u32::BITS - COUNT_BITS) | u64::from(entry >> COUNT_BITS);
        (number as u64) << (u32::BITS + self.shift) | trailing
    }

    pub(crate) fn count(&self, hash: u64) -> u32 {
        let entries = self
            .bucket(self.position(hash))
            .into_iter()
            .flat_map(|it| it.entries)
            .filter(|entry| *entry != 0);
        let mut counts = entries.map(|entry| entry ^ (hash as u32) << COUNT_BITS);
        counts.find(|count| count >> COUNT_BITS == 0).unwrap_or(0)
    }

    /// Returns the count that the ID had.
    pub(crate) fn forget(&mut self, hash: u64) -> u32 {
        let (position, fingerprint) = (self.position(hash), (hash as u32) << COUNT_BITS);
        let Some(Some(page)) = self.pages.get_mut(position / PAGE_BUCKETS) else { return 0 };
        let Bucket { entries, rests } = &mut page[position % PAGE_BUCKETS];
        let is_ours = |entry: &u32| *entry != 0 && (entry ^ fingerprint) >> COUNT_BITS == 0;
        let Some(at) = entries.iter().position(is_ours) else { return 0 };
        let count = std::mem::take(&mut entries[at]) ^ fingerprint;
        rests[at] = 0;
        entries[at..].rotate_left(1);
        rests[at..].rotate_left(1);
        self.used_buckets -= usize::from(entries[0] == 0);
        count
    }

    pub(crate) fn encode(&self, span: Range<usize>, out: &mut Vec<u8>) {
        for (number, bucket) in self.used(span) {
            out.extend_from_slice(&(number as u32 | HAS_REST).to_le_bytes());
            out.extend_from_slice(bytes_of(bucket));
        }
    }

    /// Takes in its own among buckets that [`check_encoded`] has passed, up to the one before `end`.
    pub(crate) fn insert_encoded(&mut self, buckets: &[u8], end: usize) {
        for (number, bucket) in decode(buckets) {
            let position = (number as usize).wrapping_sub(self.first_number);
            if position < self.buckets && (number as usize) < end {
                *self.use_bucket(position) = bucket;
            }
        }
    }

    pub(crate) fn number(&self, cursor_hash: u64) -> usize {
        (cursor_hash >> self.shift) as usize
    }

    /// Empties its own among these buckets.
    pub(crate) fn clear(&mut self, span: Range<usize>) {
        for number in Vec::from_iter(self.used(span).map(|(number, _)| number)) {
            *self.use_bucket(number - self.first_number) = Bucket::zeroed();
            self.used_buckets -= 1;
        }
    }

    pub(crate) fn fingerprint(&self, span: Range<usize>) -> u64 {
        let of_bucket = |(number, bucket): (usize, &Bucket)| {
            bucket.entries.iter().fold(number as u64, |hash, entry| mix(hash) ^ u64::from(*entry))
        };
        self.used(span).map(of_bucket).map(mix).fold(0, u64::wrapping_add)
    }

    fn used(&self, span: Range<usize>) -> impl Iterator<Item = (usize, &Bucket)> {
        let own = span.start.max(self.first_number)..span.end.min(self.first_number + self.buckets);
        own.filter_map(|number| Some((number, self.bucket(number - self.first_number)?)))
            .filter(|(_, bucket)| bucket.entries[0] != 0)
    }

    fn bucket(&self, position: usize) -> Option<&Bucket> {
        Some(&self.pages.get(position / PAGE_BUCKETS)?.as_ref()?[position % PAGE_BUCKETS])
    }

    /// The caller must leave an entry in it.
    fn use_bucket(&mut self, position: usize) -> &mut Bucket {
        if self.pages.is_empty() {
            self.pages = vec![None; self.buckets.div_ceil(PAGE_BUCKETS)];
        }
        let page = self.pages[position / PAGE_BUCKETS].get_or_insert_with(|| Box::new([Bucket::zeroed(); _]));
        let bucket = &mut page[position % PAGE_BUCKETS];
        self.used_buckets += usize::from(bucket.entries[0] == 0);
        bucket
    }

    fn position(&self, hash: u64) -> usize {
        (hash >> 32 >> self.shift) as usize - self.first_number
    }
}

/// Those of a piece.
pub(crate) fn buckets_between(candidates: u32, from_hash: u32, to_hash: Option<u32>) -> Range<usize> {
    let number = |hash: u64| (hash >> shift(candidates)) as usize;
    number(from_hash.into())..number(to_hash.map_or(1 << 32, u64::from))
}

/// Where a piece ends that starts at `from_hash`, and would like to end at `to_hash` for its rows' sake.
/// It has at least one bucket, and at most `max_used` of them are used.
pub(crate) fn span_end<'a>(
    candidates: u32,
    stripes: impl Iterator<Item = &'a Counts>,
    (from_hash, to_hash): (u32, Option<u32>),
    max_used: usize,
) -> Option<u32> {
    let Range { start: first, end } = buckets_between(candidates, from_hash, to_hash);
    let end = end.clamp(first + 1, first + MAX_SPAN_BUCKETS);
    let mut used = stripes.flat_map(|counts| counts.used(first..end));
    let end = used.nth(max_used.max(1)).map_or(end, |(number, _)| number);
    u32::try_from((end as u64) << shift(candidates)).ok()
}

/// Checks that the bytes could have come from [`Counts::encode`], and belong where `in_range` says.
pub(crate) fn check_encoded(
    candidates: u32,
    buckets: &[u8],
    in_range: impl Fn(u32) -> bool,
) -> Result<(), BadPiece> {
    BadPiece::unless(
        buckets.len().is_multiple_of(encoded_bucket_bytes(buckets)),
        "it ends within a bucket of counts",
    )?;
    decode(buckets).try_for_each(|(number, bucket)| {
        let first_hash = u32::try_from(u64::from(number) << shift(candidates));
        let is_packed = bucket.entries[0] != 0 && bucket.entries.is_sorted_by_key(|entry| *entry == 0);
        BadPiece::unless(first_hash.is_ok_and(&in_range) && is_packed, "a bucket of counts is impossible")
    })
}

/// All buckets of a piece are alike.
fn encoded_bucket_bytes(buckets: &[u8]) -> usize {
    let has_rests = buckets.first_chunk().is_some_and(|number| u32::from_le_bytes(*number) & HAS_REST != 0);
    ENCODED_BUCKET_BYTES - if has_rests { 0 } else { size_of::<[u32; BUCKET_IDS]>() }
}

fn decode(buckets: &[u8]) -> impl Iterator<Item = (u32, Bucket)> {
    buckets.chunks_exact(encoded_bucket_bytes(buckets)).map(|bytes| {
        let ((number, rest), mut bucket) = (bytes.split_at(size_of::<u32>()), Bucket::zeroed());
        bytes_of_mut(&mut bucket)[..rest.len()].copy_from_slice(rest);
        (bytemuck::pod_read_unaligned::<u32>(number) & !HAS_REST, bucket)
    })
}
