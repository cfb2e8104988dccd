//! How some IDs would fill the pools of a table with a capacity, for a load that must know before it writes.

use crate::hash::Order;
use crate::store::{Division, kept_rows, most_by_chance};
use crate::{Eviction, Portion, TableSpec};

/// Of one shard.
pub struct Occupancy {
    order: Order,
    division: Division,
    evict: Eviction,
    rows: Vec<u32>,
}

impl Occupancy {
    /// `None` for a table without a capacity. `seed` is the cluster's.
    pub fn new(spec: &TableSpec, seed: u64, portion: Portion) -> Option<Self> {
        let (division, evict) = (spec.division(portion, None)?, spec.capacity?.evict);
        Some(Self { order: Order::new(seed), division, evict, rows: vec![0; 1 << division.bits] })
    }

    /// An ID that is added twice counts twice.
    pub fn add(&mut self, id: u64) {
        let rows = &mut self.rows[self.division.number(self.order.cursor_hash(id))];
        *rows = rows.saturating_add(1);
    }

    /// Whether they evict nothing, if the shard has up to so many other rows.
    pub fn fits_beside(&self, other_rows: u64) -> bool {
        self.is_within(|max_rows| max_rows.saturating_sub(self.most_in_a_pool(other_rows)))
    }

    /// Whether so many rows fit with none of these IDs beside them.
    pub fn holds(&self, rows: u64) -> bool {
        (0..self.rows.len()).all(|number| self.most_in_a_pool(rows) <= self.division.rows_of(number))
    }

    fn most_in_a_pool(&self, rows: u64) -> u32 {
        let mean = (rows >> self.division.bits).try_into().unwrap_or(u32::MAX);
        u64::from(most_by_chance(mean)).min(rows) as u32
    }

    /// Whether they evict none of themselves, however full the table is. Under LFU even a row that was just used may be the coldest.
    pub fn displaces_only_others(&self) -> bool {
        self.evict == Eviction::Lru && self.is_within(kept_rows)
    }

    fn is_within(&self, limit: impl Fn(u32) -> u32) -> bool {
        self.rows.iter().enumerate().all(|(number, rows)| *rows <= limit(self.division.rows_of(number)))
    }
}
