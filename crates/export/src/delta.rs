//! The steps that turn one sequence of rows into another: keep some, skip some, add one.
//!
//! They come from comparing the two bit by bit, so they are exact whatever has happened in between. The order of the rows only
//! decides how few steps there are.
//!
//! A row's [use](USE_FLOATS) is relative to now, and so changes in rows that nobody has touched. It changes by about as much as
//! in the row before, so only the error of that guess is kept, which takes a few bits.

use std::io::BufRead;
use std::mem::take;

use anyhow::{Context, Result, ensure};
use embedps_table::{Order, USE_FLOATS, mix};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// A reader holds one block of each snapshot in a chain. It ends with so many bytes of added rows...
const BLOCK_BYTES: usize = 64 << 10;
/// ...or with so many steps and aged rows.
const BLOCK_ITEMS: usize = 16 << 10;
const USES: usize = USE_FLOATS as usize;
const MISFIT: &str = "its changes do not fit the snapshot before it";

/// A row, or the count of an ID that awaits admission.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    /// The table's ID.
    pub(crate) table: u64,
    pub(crate) id: u64,
    /// The vector and the state, or the count.
    pub(crate) values: Vec<f32>,
    /// The bits of floats, which are zeros if the table keeps no use.
    pub(crate) uses: [u32; USES],
}

/// A sequence of rows.
pub(crate) trait Rows {
    /// Puts the next one there, and says whether there was one.
    fn read(&mut self, row: &mut Row) -> Result<bool>;
}

/// Of a sequence of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Digest {
    pub(crate) rows: u64,
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Keep(u64),
    /// Keeps so many rows, with other uses.
    Age(u64),
    Skip(u64),
    Add(Row),
}

/// In a file it follows its length, of four bytes.
#[derive(Serialize, Deserialize)]
struct Block {
    steps: Vec<Step>,
    /// [`Errors`], compressed.
    errors: Vec<u8>,
}

/// For each float of a use, and each row that ages.
type Errors = [Vec<i32>; USES];

/// By how much the last row has aged.
#[derive(Default)]
struct Drift([f32; USES]);

impl Drift {
    fn guess(&self, old: [u32; USES]) -> [u32; USES] {
        std::array::from_fn(|at| (f32::from_bits(old[at]) + self.0[at]).to_bits())
    }

    fn learn(&mut self, old: [u32; USES], new: [u32; USES]) {
        self.0 = std::array::from_fn(|at| f32::from_bits(new[at]) - f32::from_bits(old[at]));
    }
}

impl Row {
    fn bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.values)
    }
}

impl Digest {
    pub(crate) fn add(&mut self, row: &Row) {
        let words = [row.table, row.id, XxHash3_64::oneshot(row.bytes())].into_iter();
        let own = words.chain(row.uses.map(u64::from)).fold(1, |all, word| mix(all ^ word));
        *self = Self { rows: self.rows + 1, checksum: mix(self.checksum ^ own) };
    }
}

/// Is given the new rows, and writes the steps to them from the old ones.
pub(crate) struct Differ<R> {
    old: R,
    order: Order,
    /// The first old row that has no step yet, if there is one.
    head: Row,
    has_head: bool,
    steps: Vec<Step>,
    errors: Errors,
    drift: Drift,
    added_bytes: usize,
    /// Whole blocks.
    written: Vec<u8>,
    has_changes: bool,
    /// Of the new rows.
    pub(crate) digest: Digest,
}

impl<R: Rows> Differ<R> {
    /// Rows come by table, and then in this order.
    pub(crate) fn new(mut old: R, order: Order) -> Result<Self> {
        let mut head = Row::default();
        Ok(Self {
            has_head: old.read(&mut head)?,
            old,
            order,
            head,
            steps: Vec::new(),
            errors: Errors::default(),
            drift: Drift::default(),
            added_bytes: 0,
            written: Vec::new(),
            has_changes: false,
            digest: Digest::default(),
        })
    }

    pub(crate) fn add(&mut self, row: &Row) -> Result<()> {
        let order = self.order;
        let place = |it: &Row| (it.table, order.cursor_hash(it.id), it.id);
        self.digest.add(row);
        while self.has_head && place(&self.head) < place(row) {
            self.push(Step::Skip(1))?;
        }
        let (head, old) = (&self.head, self.head.uses);
        if !self.has_head || (head.table, head.id, head.bytes()) != (row.table, row.id, row.bytes()) {
            self.added_bytes += row.bytes().len();
            self.push(Step::Add(row.clone()))
        } else if old == row.uses {
            self.push(Step::Keep(1))
        } else {
            for ((errors, guess), actual) in self.errors.iter_mut().zip(self.drift.guess(old)).zip(row.uses) {
                errors.push(actual.wrapping_sub(guess).cast_signed());
            }
            self.drift.learn(old, row.uses);
            self.push(Step::Age(1))
        }
    }

    /// Follows the last row. It writes nothing if the rows were all the same.
    pub(crate) fn finish(&mut self) -> Result<()> {
        while self.has_head {
            self.push(Step::Skip(1))?;
        }
        if self.has_changes { self.end_block() } else { Ok(()) }
    }

    /// What it has written since the last call, if that is at least so much.
    pub(crate) fn take_written(&mut self, min_bytes: usize) -> Option<Vec<u8>> {
        (self.written.len() >= min_bytes).then(|| take(&mut self.written))
    }

    fn push(&mut self, step: Step) -> Result<()> {
        self.has_changes |= !matches!(step, Step::Keep(_));
        if !matches!(step, Step::Add(_)) {
            self.has_head = self.old.read(&mut self.head)?;
        }
        match (self.steps.last_mut(), step) {
            (Some(Step::Keep(count)), Step::Keep(more))
            | (Some(Step::Age(count)), Step::Age(more))
            | (Some(Step::Skip(count)), Step::Skip(more)) => *count += more,
            (_, step) => self.steps.push(step),
        }
        let is_full =
            self.added_bytes >= BLOCK_BYTES || self.steps.len() + self.errors[0].len() >= BLOCK_ITEMS;
        if is_full { self.end_block() } else { Ok(()) }
    }

    fn end_block(&mut self) -> Result<()> {
        let errors = zstd::encode_all(&*postcard::to_stdvec(&take(&mut self.errors))?, 1)?;
        let block = postcard::to_stdvec(&Block { steps: take(&mut self.steps), errors })?;
        self.written.extend(u32::try_from(block.len())?.to_le_bytes());
        self.written.extend(block);
        self.added_bytes = 0;
        Ok(())
    }
}

/// The rows that some steps make of others.
pub(crate) struct Patched<F> {
    old: Box<dyn Rows>,
    /// Those of the steps, in their order.
    files: F,
    file: Box<dyn BufRead>,
    /// What is left of a block, the next one last.
    steps: Vec<Step>,
    errors: Errors,
    drift: Drift,
}

impl<F: Iterator<Item = Result<Box<dyn BufRead>>>> Patched<F> {
    pub(crate) fn new(old: Box<dyn Rows>, files: F) -> Self {
        let file = Box::new(std::io::empty());
        Self { old, files, file, steps: Vec::new(), errors: Errors::default(), drift: Drift::default() }
    }

    /// Says whether there was one.
    #[cold]
    fn read_block(&mut self) -> Result<bool> {
        while self.file.fill_buf()?.is_empty() {
            let Some(file) = self.files.next() else { return Ok(false) };
            self.file = file?;
        }
        let mut length = [0; 4];
        self.file.read_exact(&mut length)?;
        let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
        self.file.read_exact(&mut bytes)?;
        let Block { steps, errors } = postcard::from_bytes(&bytes)?;
        (self.steps, self.errors) = (steps, postcard::from_bytes(&zstd::decode_all(&*errors)?)?);
        self.steps.reverse();
        self.errors.iter_mut().for_each(|errors| errors.reverse());
        Ok(true)
    }

    fn age(&mut self, row: &mut Row) -> Result<()> {
        let mut uses = self.drift.guess(row.uses);
        for (bits, errors) in uses.iter_mut().zip(&mut self.errors) {
            *bits = bits.wrapping_add_signed(errors.pop().context(MISFIT)?);
        }
        self.drift.learn(row.uses, uses);
        row.uses = uses;
        Ok(())
    }
}

impl<F: Iterator<Item = Result<Box<dyn BufRead>>>> Rows for Patched<F> {
    fn read(&mut self, row: &mut Row) -> Result<bool> {
        loop {
            let Some(step) = self.steps.last_mut() else {
                if self.read_block()? {
                    continue;
                }
                return Ok(false);
            };
            match step {
                Step::Add(added) => {
                    *row = take(added);
                    self.steps.pop();
                    return Ok(true);
                }
                Step::Keep(0) | Step::Age(0) | Step::Skip(0) => _ = self.steps.pop(),
                Step::Keep(left) | Step::Age(left) | Step::Skip(left) => {
                    *left -= 1;
                    ensure!(self.old.read(row)?, MISFIT);
                    match step {
                        Step::Skip(_) => {}
                        Step::Age(_) => return self.age(row).map(|()| true),
                        _ => return Ok(true),
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Rows for std::vec::IntoIter<Row> {
        fn read(&mut self, row: &mut Row) -> Result<bool> {
            Ok(self.next().map(|next| *row = next).is_some())
        }
    }

    /// Returns the size of the steps.
    fn round_trip(old: &[Row], new: &[Row]) -> usize {
        let (mut differ, mut files) =
            (Differ::new(Vec::from(old).into_iter(), Order::new(0)).unwrap(), Vec::new());
        for row in new {
            differ.add(row).unwrap();
            files.extend(differ.take_written(1));
        }
        differ.finish().unwrap();
        files.extend(differ.take_written(1));
        let (bytes, mut rows) =
            (files.iter().map(Vec::len).sum(), Box::new(Vec::from(old).into_iter()) as Box<dyn Rows>);
        if bytes > 0 {
            let open = |file| Ok(Box::new(std::io::Cursor::new(file)) as Box<dyn BufRead>);
            rows = Box::new(Patched::new(rows, files.into_iter().map(open)));
        }
        let mut row = Row::default();
        for expected in new {
            assert!(rows.read(&mut row).unwrap() && row == *expected && row.bytes() == expected.bytes());
        }
        assert!(!rows.read(&mut row).unwrap());
        bytes
    }

    fn rows(count: u64, later: f64) -> Vec<Row> {
        let row = |id: u64| {
            let turnovers = (mix(id) % 100_000) as f64 / 100_000.0 + later / 7000.0;
            let uses =
                [(id % 999) as f64 + later, turnovers, (id % 3) as f64].map(|it| (it as f32).to_bits());
            Row { table: id % 2, id, values: vec![id as f32; 8], uses }
        };
        let mut rows = Vec::from_iter((0..count).map(row));
        rows.sort_by_key(|it| (it.table, Order::new(0).cursor_hash(it.id)));
        rows
    }

    #[test]
    fn rows_that_only_age_take_under_a_byte_each() {
        assert_eq!(round_trip(&rows(50_000, 0.0), &rows(50_000, 0.0)), 0);
        assert!(round_trip(&rows(50_000, 0.0), &rows(50_000, 300.0)) < 50_000);
    }

    #[test]
    fn any_rows_come_back_to_the_bit_in_any_order() {
        let old = rows(20_000, 0.0);
        let mut changed = rows(21_000, 1.0);
        changed.retain(|it| it.id % 7 != 3);
        changed.iter_mut().filter(|it| it.id % 5 == 0).for_each(|it| it.values[0] = -it.values[0]);
        changed.iter_mut().filter(|it| it.id % 11 == 0).for_each(|it| it.values.push(1.0));
        let sequences = [Vec::new(), old.iter().rev().cloned().collect(), old[..9].to_vec(), changed, old];
        sequences.iter().for_each(|old| sequences.iter().for_each(|new| _ = round_trip(old, new)));
    }
}
