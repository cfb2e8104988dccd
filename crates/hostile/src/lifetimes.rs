//! Replicas keep the same rows however pushes, expiry, eviction, alterations and splits follow each other.
//!
//! One is plain, and the other has stripes and does its chores. At a split the first narrows its range, and the second is
//! replaced by the child that it has filled. No harm to what a child is sent makes it panic.

use bytes::Bytes;
use embedps_protocol::routing_hash;
use embedps_table::{
    Alteration, Aspects, Capacity, Cursor, Eviction, Portion, Rows, ShrinkStep, Shrinking, Striping, Sweep,
    Table, TableId, TableSet, TableSpec,
};

use crate::client::with_own_ids;
use crate::dice::Dice;
use crate::rows::{SPECS, sound_push};

const TABLE: TableId = TableId(1);
const SEED: u64 = 7;
const MAX_ENTRIES: u64 = 256;
/// So that each range keeps a share of the least capacity.
const MIN_SPLIT_WIDTH: u64 = 1 << 62;

/// Takes a table through a life that the bytes choose.
pub fn attack_lifetimes(input: &[u8]) {
    let dice = &mut Dice::new(input);
    let table = Table::new(TABLE, "table".into(), SPECS[dice.below(SPECS.len())]);
    let tables = TableSet { version: 1, tables: vec![table] };
    let mut replicas = [Rows::new(SEED), Rows::new(SEED).striped(striping(dice))];
    replicas.iter_mut().for_each(|rows| rows.set_tables(&tables));
    let mut shard = Shard { replicas, tables, portion: Portion::ALL, index: 0, age_s: 0 };
    while !dice.is_spent() && shard.index < MAX_ENTRIES {
        match dice.below(32) {
            0 | 1 => shard.alter(dice),
            2 => shard.shrink(dice),
            3 => shard.split(dice),
            4 => _ = shard.replicas[1].do_chore(),
            _ => shard.train(dice),
        }
        let [plain, other] = shard.replicas.each_ref().map(|rows| rows.digest(Cursor::START));
        assert_eq!(plain, other, "replicas differ at entry {}", shard.index);
    }
}

fn striping(dice: &mut Dice) -> Striping {
    Striping { stripes: 1 << dice.below(4), min_rows: 8 }
}

fn max_rows(dice: &mut Dice) -> u64 {
    8 + u64::from(dice.byte())
}

struct Shard {
    replicas: [Rows; 2],
    tables: TableSet,
    portion: Portion,
    index: u64,
    age_s: u32,
}

impl Shard {
    fn log(&mut self, apply: impl Fn(&mut Rows, u64)) {
        self.index += 1;
        self.replicas.iter_mut().for_each(|rows| apply(rows, self.index));
    }

    fn push(&self, dice: &mut Dice) -> Bytes {
        let is_own = |id| (self.portion.first..=self.portion.last).contains(&routing_hash(SEED, id));
        with_own_ids(&sound_push(dice, TABLE, &self.tables.tables[0].spec), is_own)
    }

    fn train(&mut self, dice: &mut Dice) {
        if dice.one_in(16) {
            self.age_s += 1;
            let sweep = Sweep::first(self.age_s, 1);
            self.log(|rows, index| rows.sweep(index, &sweep));
        } else {
            let batch = self.push(dice);
            self.log(|rows, index| rows.apply(index, &batch));
        }
    }

    fn alter(&mut self, dice: &mut Dice) {
        let evict = [None, Some(Eviction::Lru), Some(Eviction::Lfu)][dice.below(3)];
        let capacity = evict.map(|evict| Capacity { max_rows: max_rows(dice), evict });
        let model = TableSpec { capacity, ..SPECS[dice.below(SPECS.len())] };
        let aspects = Aspects { optimizer: dice.one_in(4), lifetime: true, wire: dice.one_in(2) };
        let Ok(spec) = (Alteration { aspects, model }).apply(&self.tables.tables[0].spec) else { return };
        let old = self.tables.clone();
        (self.tables.version, self.tables.tables[0].spec) = (old.version + 1, spec);
        let changes = old.changes_to(&self.tables);
        self.log(|rows, index| rows.change_tables(index, &changes));
    }

    fn shrink(&mut self, dice: &mut Dice) {
        let (next_max_rows, hash) = (max_rows(dice), u32::from(dice.byte()) << 24);
        let round = Shrinking { max_rows: 2 * next_max_rows, next_max_rows, hash };
        let step =
            [ShrinkStep::Hold(next_max_rows), ShrinkStep::Advance(round), ShrinkStep::End][dice.below(3)];
        self.log(|rows, index| rows.shrink(index, TABLE, step));
    }

    fn split(&mut self, dice: &mut Dice) {
        let Portion { first, last } = self.portion;
        if last - first < MIN_SPLIT_WIDTH {
            return;
        }
        self.log(|rows, index| rows.shrink(index, TABLE, ShrinkStep::End));
        let portion = Portion { first: first.midpoint(last) + 1, last };
        let [mut child, mut victim] = [(); 2].map(|()| {
            let mut rows = Rows::new(SEED).striped(striping(dice)).with_portion(self.portion);
            rows.reserve_for(portion);
            rows.set_tables(&self.tables);
            rows
        });
        self.replicas[1].begin_outflow(portion, usize::MAX);
        loop {
            let delivery =
                self.replicas[1].flow_out(64 << dice.below(8), true).expect("the backlog has no bound");
            child.flow_in(self.index, &delivery.payload);
            victim.flow_in(self.index, &dice.harm(&delivery.payload));
            if !delivery.is_scanning && delivery.backlog.is_none() {
                break;
            }
            if dice.one_in(2) {
                self.replicas[0].foresee(portion, dice.byte().into());
                self.train(dice);
            }
        }
        child.set_age(self.age_s);
        (self.replicas[1], self.portion) = (child, portion);
        self.log(|rows, index| rows.narrow(index, portion));
        self.replicas[0].purge(usize::MAX);
        victim.narrow(self.index, portion);
        victim.apply(self.index + 1, &self.push(dice));
    }
}
