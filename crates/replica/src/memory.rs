//! Counts the memory of rows before it is taken. A committed entry cannot be refused, and every replica takes it at once.
//!
//! So a leader logs a push only within a [`MemoryPromise`] that the voters have given it. Each node hands out half of what is free
//! as equal **shares**, which need no asking, and against which every ID counts as a new row. A push beyond that is
//! **weighed**: its IDs are looked up. If it needs more than the share even so, the leader says what it [`Want`]s,
//! and each node promises that from the other half, or declines. Nobody waits for a promise to end, so there is no deadlock.
//!
//! A node at its limit is **full**. Its shards then weigh every push, and take those that add no row.
//! An import may go on a little further than any pushes could have. So may a restore that replaces no table, unless other tables grow.
//!
//! A table with a capacity counts as full from its creation. So no leader asks for room for its rows, and no others can take theirs.
//!
//! A replica that was absent or slow has given no room. It asks [`Memory::has_room`] before each entry and each piece,
//! as every replica does, and stays behind if there is none. That holds for reserved rows too: a node may have returned with
//! less memory than was reserved.
//!
//! Caches, cuts and restores [give way](crate::ledger) to pushes. What a restore
//! has staged makes no node full. It makes it **crowded**: the restore's rows are refused, the catalog drops its tables, and
//! a want that only they are in the way of waits for that.

use std::collections::{BTreeMap, VecDeque};

use embedps_protocol::peer::{MemoryPromise, Want};
use embedps_protocol::{ShardId, Time};
use embedps_table::Spools;

use crate::Limits;
use crate::ledger::Ledger;

/// A leader keeps a separate charge for this many ticks. Older charges are merged.
const MAX_CHARGE_TICKS: usize = 64;
/// Requests for memory wait for a given-up restore to be dropped, but only for this many ticks, since dropping it needs a working
/// catalog.
const MAX_WAITED_TICKS: u32 = 200;

/// The node's account.
#[derive(Default)]
pub(crate) struct Memory {
    /// Rows, tables and sessions, at the last tick.
    counted_bytes: u64,
    /// The part of `counted_bytes` that is reserved, and not yet used.
    pub(crate) reserved_bytes: u64,
    /// An upper bound on what the entries handed to the rows have added since the last measurement.
    unmeasured_bytes: u64,
    /// What rows may take beyond their limit, since other nodes of the machine leave it unused.
    pub(crate) borrowed_bytes: u64,
    pub(crate) ledger: Ledger,
    pub(crate) out_of_memory: bool,
    pub(crate) spools: Spools,
    /// The key of the last restore that has crowded this node, or another that has said so.
    pub(crate) unfit_restore: Option<u64>,
    /// The key of the restore that has crowded this node and is still here, and for how many ticks.
    given_up: Option<(u64, u32)>,
    /// The least that the other tables' rows have taken in each whole replica since some were staged.
    least_unstaged_bytes: BTreeMap<ShardId, u64>,
    /// When the node last had room, or was asked to make some by dropping a table.
    pub(crate) relieved_at: Time,
}

impl Memory {
    /// At each tick, with the key of the restore whose rows are here. Says whether this node has given it up.
    pub(crate) fn judge_restore(&mut self, key: Option<u64>, is_crowded: bool) -> bool {
        let earlier = self.given_up.filter(|(earlier, _)| Some(*earlier) == key);
        let earlier = earlier.map(|(key, ticks)| (key, ticks.saturating_add(1)));
        self.given_up = earlier.or(key.filter(|_| is_crowded).map(|key| (key, 1)));
        self.given_up.is_some()
    }

    /// At each tick, with what the other tables take in each whole replica while rows are staged. Tells by how much they have grown.
    pub(crate) fn growth_beside_restores(&mut self, unstaged: impl Iterator<Item = (ShardId, u64)>) -> u64 {
        let (before, mut growth_bytes) = (std::mem::take(&mut self.least_unstaged_bytes), 0);
        for (shard, bytes) in unstaged {
            let least_bytes = before.get(&shard).map_or(bytes, |least| bytes.min(*least));
            self.least_unstaged_bytes.insert(shard, least_bytes);
            growth_bytes += bytes - least_bytes;
        }
        growth_bytes
    }

    /// All requests for memory share one deadline. If each had its own, the pushes queued behind them would starve.
    fn may_await_drop(&self) -> bool {
        self.given_up.is_none_or(|(_, ticks)| ticks < MAX_WAITED_TICKS)
    }

    pub(crate) fn tick(&mut self, counted_bytes: u64, unmeasured_bytes: u64) {
        (self.counted_bytes, self.unmeasured_bytes) = (counted_bytes, unmeasured_bytes);
    }

    pub(crate) fn held_bytes(&self) -> u64 {
        self.counted_bytes.saturating_sub(self.reserved_bytes)
    }

    /// The size of the rows at which the node is full.
    pub(crate) fn limit_bytes(&self, limits: &Limits) -> u64 {
        limits.row_bytes.saturating_add(self.borrowed_bytes)
    }

    /// See [`Limits::most_row_bytes`].
    pub(crate) fn most_bytes(&self, limits: &Limits) -> u64 {
        limits.most_row_bytes().saturating_add(self.borrowed_bytes)
    }

    /// What pushes may still add. Buffers and all else may have left less than the count says.
    pub(crate) fn free_bytes(&self, limits: &Limits) -> u64 {
        // Only a backup gets rows into a full node. See [`embedps_protocol::load_limit_bytes`].
        let most_bytes = match self.counted_bytes >= self.limit_bytes(limits) {
            true => self.most_bytes(limits),
            false => self.limit_bytes(limits).saturating_add(limits.overdraft_bytes),
        };
        most_bytes.saturating_sub(self.counted_bytes).min(self.ledger.for_rows())
    }

    /// Whether the rows may grow by `bytes` now, for an entry or a piece that can no longer be refused.
    ///
    /// This is more generous than any promise, so that what was promised never waits for long. The count rounds up to huge
    /// pages and the process holds buffers too, so it is enough that one of the two has room.
    pub(crate) fn has_room(&self, limits: &Limits, bytes: u64) -> bool {
        let room_bytes = self
            .most_bytes(limits)
            .saturating_sub(self.held_bytes())
            .max(self.ledger.free_bytes().unwrap_or(0));
        bytes <= room_bytes.saturating_sub(self.unmeasured_bytes)
    }

    pub(crate) fn take(&mut self, bytes: u64) {
        self.unmeasured_bytes = self.unmeasured_bytes.saturating_add(bytes);
    }
}

/// What a node can give its replicas at one tick.
pub(crate) struct Allotment {
    share_bytes: u64,
    /// For promises beyond the shares.
    pool_bytes: u64,
    /// The most that dropping a restore would add to them.
    staged_bytes: u64,
    /// Whether a request for memory waits for the restore to be dropped.
    is_awaited: bool,
}

impl Allotment {
    pub(crate) fn new(free_bytes: u64, shards: usize) -> Self {
        Self {
            share_bytes: free_bytes / 2 / shards.max(1) as u64,
            pool_bytes: free_bytes / 2,
            staged_bytes: 0,
            is_awaited: false,
        }
    }

    pub(crate) fn with_shares_up_to(self, bytes: u64) -> Self {
        Self { share_bytes: self.share_bytes.min(bytes), ..self }
    }

    /// Notes that a restore's staged rows take `staged_bytes` of what would be free.
    pub(crate) fn beside_restore(self, staged_bytes: u64, memory: &Memory) -> Self {
        Self { staged_bytes: if memory.may_await_drop() { staged_bytes } else { 0 }, ..self }
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Subtracts memory that was promised earlier, and has not been used yet.
    pub(crate) fn keep(&mut self, promised_bytes: u64) {
        self.pool_bytes = self.pool_bytes.saturating_sub(promised_bytes.saturating_sub(self.share_bytes));
    }

    fn covers(&self, bytes: u64) -> bool {
        bytes.saturating_sub(self.share_bytes) <= self.pool_bytes
    }
}

/// What one replica has been asked for by its leader, and has answered.
#[derive(Default)]
pub(crate) struct Promise {
    want: Option<Want>,
    /// The size that the rows may reach. So the promise is used up as they grow, and nothing counts twice.
    row_bytes: u64,
    room: MemoryPromise,
}

impl Promise {
    pub(crate) fn hear(&mut self, want: Option<Want>) {
        if want != self.want {
            (self.want, self.row_bytes, self.room.answer) = (want, 0, None);
        }
    }

    pub(crate) fn owed_bytes(&self, row_bytes: u64) -> u64 {
        self.row_bytes.saturating_sub(row_bytes)
    }

    /// Renews the promise, given that the rows took `row_bytes` after the entry at `index`. Returns whether that has answered the
    /// leader's [`Want`].
    pub(crate) fn renew(&mut self, index: u64, row_bytes: u64, allotment: &mut Allotment) -> bool {
        (self.room.index, self.room.bytes) = (index, allotment.share_bytes);
        let Some(want) = self.want.filter(|want| self.room.answer.is_none() && want.after <= index) else {
            return false;
        };
        let fits = allotment.covers(want.bytes);
        if !fits && allotment.covers(want.bytes.saturating_sub(allotment.staged_bytes)) {
            allotment.is_awaited = true;
            return false;
        }
        if fits {
            allotment.keep(want.bytes);
            self.row_bytes = row_bytes.saturating_add(want.bytes);
        }
        self.room.answer = Some((want.id, fits));
        true
    }

    pub(crate) fn room(&self) -> MemoryPromise {
        self.room
    }
}

/// The most that a leader's entries add to the rows.
#[derive(Default)]
pub(crate) struct Charges(VecDeque<Charge>);

struct Charge {
    tick: u64,
    last_index: u64,
    bytes: u64,
}

impl Charges {
    pub(crate) fn add(&mut self, tick: u64, index: u64, mut bytes: u64) {
        if let Some(earlier) = self.0.pop_back_if(|it| it.tick == tick) {
            bytes = bytes.saturating_add(earlier.bytes);
        }
        self.0.push_back(Charge { tick, last_index: index, bytes });
        if self.0.len() > MAX_CHARGE_TICKS {
            self.0[1].bytes = self.0[1].bytes.saturating_add(self.0[0].bytes);
            self.0.pop_front();
        }
    }

    /// Whether `bytes` fit into a voter's promise, together with the entries that the voter has not measured yet.
    pub(crate) fn fit(&self, room: MemoryPromise, bytes: u64) -> bool {
        self.after(room.index).saturating_add(bytes) <= room.bytes
    }

    /// The sum of the charges for the entries after `index`.
    pub(crate) fn after(&self, index: u64) -> u64 {
        let later = self.0.iter().rev().take_while(|it| it.last_index > index);
        later.fold(0, |sum, it| sum.saturating_add(it.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_must_hold_all_that_came_after_its_measure() {
        let mut charges = Charges::default();
        (1..=200).for_each(|index| charges.add(index / 2, index, 10));
        let fits = |index, bytes| charges.fit(MemoryPromise { index, bytes, answer: None }, 5);
        assert!(fits(200, 5) && !fits(200, 4));
        assert!(fits(195, 55) && !fits(195, 54));
        assert!(fits(0, 2005) && !fits(0, 2004));
    }

    #[test]
    fn promises_and_shares_together_stay_within_what_is_free() {
        let mut allotment = Allotment::new(800, 4);
        let answers = [300, 301, 300, 100].map(|bytes| {
            let mut promise = Promise::default();
            promise.hear(Some(Want { id: 1, after: 7, bytes }));
            assert!(!promise.renew(6, 50, &mut allotment), "an earlier entry may have taken the room");
            assert!(promise.renew(7, 50, &mut allotment));
            (promise.room().answer.unwrap().1, promise.owed_bytes(150))
        });
        assert_eq!(answers, [(true, 200), (false, 0), (true, 200), (true, 0)]);
    }

    #[test]
    fn a_want_waits_a_while_for_a_restore_that_is_in_its_way() {
        let answer = |bytes, ticks| {
            let mut promise = Promise::default();
            promise.hear(Some(Want { id: 1, after: 0, bytes }));
            let (mut memory, mut allotment) = (Memory::default(), Allotment::new(0, 1));
            for _ in 0..ticks {
                allotment = Allotment::new(800, 4).beside_restore(100, &memory);
                promise.renew(0, 0, &mut allotment);
                memory.judge_restore(Some(7), allotment.is_awaited());
            }
            (promise.room().answer.map(|(_, fits)| fits), allotment.is_awaited())
        };
        assert_eq!(
            [500, 600, 601].map(|it| answer(it, 1)),
            [(Some(true), false), (None, true), (Some(false), false)]
        );
        assert_eq!(answer(600, MAX_WAITED_TICKS + 1), (Some(false), false));
    }

    #[test]
    fn a_restore_stays_given_up_until_it_is_gone() {
        let mut memory = Memory::default();
        assert!(!memory.judge_restore(Some(7), false) && memory.judge_restore(Some(7), true));
        assert!(
            (0..MAX_WAITED_TICKS).all(|_| memory.judge_restore(Some(7), false)) && !memory.may_await_drop()
        );
        assert!(!memory.judge_restore(Some(8), false) && memory.may_await_drop());
    }

    #[test]
    fn pushes_are_given_no_more_than_the_process_has_left() {
        let (mut memory, limits) =
            (Memory::default(), Limits { row_bytes: 1000, overdraft_bytes: 200, ..Limits::default() });
        memory.tick(700, 0);
        let free = [900, 300].map(|bytes| {
            memory.ledger.note_process(&limits, bytes, 0);
            memory.free_bytes(&limits)
        });
        assert_eq!(free, [500, 300], "the room is not there");
    }

    #[test]
    fn what_was_handed_to_the_rows_counts_before_it_is_measured() {
        let (mut memory, limits) =
            (Memory::default(), Limits { row_bytes: 1000, overdraft_bytes: 200, ..Limits::default() });
        memory.tick(900, 100);
        memory.take(200);
        assert!(memory.has_room(&limits, 100) && !memory.has_room(&limits, 101));
        memory.ledger.note_process(&limits, 500, 0);
        assert!(memory.has_room(&limits, 200) && !memory.has_room(&limits, 201));
    }
}
