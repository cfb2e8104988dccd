//! Bounds the rows that no piece can part: a crowd.
//!
//! Those are the rows of one cursor hash or, in a table with admission, of one bucket of counts. Ordinary IDs spread
//! evenly, but whoever knows the seed can choose them, and a crowd that fits no message keeps its shard from being
//! copied. So a leader refuses the push that would make one too large.
//!
//! No shard can refuse an alteration, and that may give any table the widest buckets. So every table's crowds are that wide.
//!
//! To look every push up would be slow. The rows therefore keep an upper bound on their largest crowd, and a batch has
//! one on what it adds to any. Both count many crowds in one bin. Only where their sum is too much is the truth looked up.

use crate::batch::sections;
use crate::cpu::Spot;
use crate::hash::Order;
use crate::{Admission, TableSet, TableSpec, admission, mix};

/// The size of a crowd that may grow no more. Sizes are parts of this, so that those of all tables compare.
pub const FULL_CROWD: u64 = 1 << 32;

/// The trailing bits of a cursor's hash, in which the rows of a crowd may differ.
pub(crate) const SHIFT: u32 = admission::shift(*Admission::CANDIDATES.start());
/// What a crowd may take in a piece or a page.
const CROWD_BYTES: u64 = 4 << 20;
/// On a large node each may take more: so many times its even share of the node's memory. So ordinary rows fill the node
/// first, even those that take three times as much in a page as they do in memory.
const SHARES: u64 = 4;
/// With the rest of its piece, this still fits a message.
const MAX_CROWD_BYTES: u64 = 256 << 20;
/// Narrower rows count as this much.
const MIN_ROW_BYTES: u64 = 64;
/// A store's bins multiply by this, while it is small enough for its rows to be counted anew.
const BINS_GROWTH: usize = 256;
const MAX_BINS: usize = 1 << (u32::BITS - SHIFT);

/// How one table's rows crowd.
#[derive(Clone, Copy)]
pub(crate) struct Rule {
    row_bytes: u64,
}

impl Rule {
    /// The definition must be valid.
    pub(crate) fn new(spec: &TableSpec) -> Self {
        Self { row_bytes: (8 + 4 * u64::from(spec.whole_row_floats())).max(MIN_ROW_BYTES) }
    }

    /// Of one crowd, on a node whose rows may take `node_bytes`.
    pub(crate) fn max_rows(self, node_bytes: u64) -> usize {
        let bytes = (node_bytes >> (u32::BITS - SHIFT)) * SHARES;
        (bytes.clamp(CROWD_BYTES, MAX_CROWD_BYTES) / self.row_bytes) as usize
    }

    #[inline]
    pub(crate) fn crowd(self, order: Order, id: u64) -> u32 {
        order.cursor_hash(id) >> SHIFT
    }

    fn row_size(self, node_bytes: u64) -> u64 {
        FULL_CROWD.div_ceil(self.max_rows(node_bytes) as u64)
    }
}

/// The rows of one store, counted by the trailing bits of their crowds.
pub(crate) struct Crowds {
    pub(crate) rule: Rule,
    /// A power of two long.
    bins: Vec<u32>,
    /// No bin has more.
    most_rows: u32,
    /// What a crowd may have on any node.
    allowed_rows: usize,
}

impl Crowds {
    pub(crate) fn new(spec: &TableSpec) -> Self {
        let rule = Rule::new(spec);
        Self { rule, bins: vec![0], most_rows: 0, allowed_rows: rule.max_rows(0) }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of_val(&*self.bins)
    }

    /// No crowd is larger.
    pub(crate) fn largest(&self, node_bytes: u64) -> u64 {
        u64::from(self.most_rows) * self.rule.row_size(node_bytes)
    }

    /// This crowd has no more.
    pub(crate) fn most_rows(&self, crowd: u32) -> usize {
        self.bins[self.bin(crowd)] as usize
    }

    /// Where the row is counted.
    #[inline]
    pub(crate) fn spot(&self, order: Order, id: u64) -> Spot {
        Spot::of(&self.bins, self.bin(self.rule.crowd(order, id)))
    }

    #[inline]
    pub(crate) fn add(&mut self, order: Order, id: u64) {
        let bin = self.bin(self.rule.crowd(order, id));
        self.bins[bin] += 1;
        self.most_rows = self.most_rows.max(self.bins[bin]);
    }

    pub(crate) fn remove(&mut self, order: Order, id: u64) {
        let bin = self.bin(self.rule.crowd(order, id));
        self.bins[bin] -= 1;
    }

    /// After rows have been removed. A low bound is as good as a lower one.
    pub(crate) fn lower_bound(&mut self) {
        if self.most_rows as usize > self.allowed_rows / 2 {
            self.most_rows = self.bins.iter().copied().max().unwrap_or(0);
        }
    }

    /// Whether so many ordinary rows would blur the bound.
    #[inline]
    pub(crate) fn is_outgrown(&self, rows: usize) -> bool {
        self.bins.len() < MAX_BINS && rows > self.bins.len() * self.allowed_rows / 8
    }

    /// Counts all of the store's IDs anew, in more bins.
    pub(crate) fn refine(&mut self, order: Order, ids: impl Iterator<Item = u64>) {
        (self.bins, self.most_rows) = (vec![0; MAX_BINS.min(self.bins.len() * BINS_GROWTH)], 0);
        ids.for_each(|id| self.add(order, id));
    }

    #[inline]
    fn bin(&self, crowd: u32) -> usize {
        crowd as usize & (self.bins.len() - 1)
    }
}

/// The most that a crowd of this size, as a part of [`FULL_CROWD`], takes in a page of the table.
pub fn crowd_bytes(size: u64, spec: &TableSpec, node_bytes: u64) -> u64 {
    let rule = Rule::new(spec);
    (size / rule.row_size(node_bytes)).saturating_mul(rule.row_bytes)
}

/// The most that the batch can add to any one crowd, as a part of [`FULL_CROWD`]. `seed` is the cluster's, and
/// `node_bytes` as for [`crate::Rows::weigh`].
pub fn most_crowding(batch: &[u8], tables: &TableSet, seed: u64, node_bytes: u64) -> u64 {
    let order = Order::new(seed);
    let mut bins = vec![0; (batch.len() / 16).next_power_of_two().min(MAX_BINS)];
    let (mask, mut find) = (bins.len() - 1, tables.finder());
    for section in sections(batch).flatten().filter(|section| section.action.creates_rows()) {
        let Some(table) = find(section.table).filter(|it| it.spec.validate().is_ok()) else { continue };
        let (rule, offset) = (Rule::new(&table.spec), mix(table.id.0) as u32);
        let row_size = rule.row_size(node_bytes);
        for id in section.ids {
            bins[(rule.crowd(order, u64::from_le_bytes(*id)) ^ offset) as usize & mask] += row_size;
        }
    }
    bins.into_iter().max().unwrap_or(0)
}
