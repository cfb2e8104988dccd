//! Rows in Parquet: the columns `id`, `vector` and, if the optimizer has any, `state`.
//!
//! They are written as uint64 and lists of float32. A snapshot also has each row's `use` if a table keeps that, and with several
//! tables a column `table`, which is a position in the manifest's list. All files of rows in a folder have one [`Schema`], so that
//! other programs read them as one table. The IDs that await admission are in files of their own, with `id` and `pushes`.

use std::sync::Arc;

use anyhow::{Result, ensure};
use embedps_client::Edit;
use embedps_table::batch::Page;
use embedps_table::{Table, TableSpec, USE_FLOATS};
use parquet::column::writer::ColumnWriterImpl;
use parquet::data_type::{FloatType, Int32Type, Int64Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::delta::Row;

/// Marks the files of an export, which must not pass for plain ones when their manifest is missing.
const CREATED_BY: &str = concat!("embedps version ", env!("CARGO_PKG_VERSION"));
const LIST_NAMES: [&str; 4] = ["vector", "state", "use", "pushes"];
/// The floats that are handed to the writer, or taken from the reader, at once.
pub(crate) const CHUNK_FLOATS: usize = 1 << 20;

/// Some rows, column by column.
#[derive(Default)]
pub(crate) struct Columns {
    pub(crate) ids: Vec<u64>,
    pub(crate) vectors: Vec<f32>,
    pub(crate) states: Vec<f32>,
    /// [`USE_FLOATS`] for each row, or none at all.
    pub(crate) uses: Vec<f32>,
    /// Of IDs that await admission, which have no other values.
    pub(crate) pushes: Vec<f32>,
}

/// The floats of a row's vector, and of its state.
#[derive(Clone, Copy)]
pub(crate) struct Widths {
    pub(crate) vector: usize,
    pub(crate) state: usize,
}

/// The columns that a file has besides `id`, even where its rows have no values for them.
#[derive(Clone, Copy)]
pub(crate) struct Schema {
    /// As in [`LIST_NAMES`].
    lists: [bool; 4],
    has_table: bool,
}

impl Schema {
    /// For the files of rows of an export or, `at_cut`, of a snapshot of these tables.
    pub(crate) fn of_rows(tables: &[Table], at_cut: bool) -> Self {
        let any = |has: fn(&TableSpec) -> bool| tables.iter().any(|table| has(&table.spec));
        let has_use = at_cut && any(|spec| spec.expire_after_s.is_some() || spec.capacity.is_some());
        Self {
            lists: [true, any(|spec| Widths::whole(spec).state > 0), has_use, false],
            has_table: tables.len() > 1,
        }
    }

    /// For the files of admission counts beside those.
    pub(crate) fn of_counts(self) -> Self {
        Self { lists: [false, false, false, true], ..self }
    }

    pub(crate) fn has_use(self) -> bool {
        self.lists[2]
    }
}

impl Widths {
    pub(crate) const NONE: Self = Self { vector: 0, state: 0 };

    pub(crate) fn whole(spec: &TableSpec) -> Self {
        Self { vector: spec.dim as usize, state: (spec.whole_row_floats() - spec.dim) as usize }
    }
}

impl Columns {
    pub(crate) fn byte_len(&self) -> usize {
        let floats = self.vectors.len() + self.states.len() + self.uses.len() + self.pushes.len();
        size_of_val(&*self.ids) + floats * size_of::<f32>()
    }

    pub(crate) fn add_rows(&mut self, Page { rows, uses, .. }: &Page, widths: Widths) {
        // A lifetime may change between two pages. Zeros say that a row has just been pushed.
        let use_floats = if self.uses.is_empty() && uses.is_empty() { 0 } else { USE_FLOATS as usize };
        self.uses.resize(self.ids.len() * use_floats, 0.0);
        self.uses.extend(uses.iter().copied().map(f32::from_le_bytes));
        self.ids.extend(rows.ids.iter().copied().map(u64::from_le_bytes));
        self.uses.resize(self.ids.len() * use_floats, 0.0);
        for row in rows.values.chunks_exact(widths.vector + widths.state) {
            self.vectors.extend(row[..widths.vector].iter().copied().map(f32::from_le_bytes));
            self.states.extend(row[widths.vector..].iter().copied().map(f32::from_le_bytes));
        }
    }

    /// With room for so many rows.
    pub(crate) fn with_capacity(rows: usize, widths: Widths) -> Self {
        let [vectors, states] = [widths.vector, widths.state].map(|width| Vec::with_capacity(rows * width));
        Self { ids: Vec::with_capacity(rows), vectors, states, ..Self::default() }
    }

    pub(crate) fn add_counts(&mut self, Page { counts, .. }: &Page) {
        self.ids.extend(counts.ids.iter().copied().map(u64::from_le_bytes));
        self.pushes.extend(counts.values.iter().copied().map(f32::from_le_bytes));
    }

    /// Without widths it is a count.
    pub(crate) fn add_row(&mut self, row: &Row, widths: Option<Widths>) -> Result<()> {
        ensure!(
            row.values.len() == widths.map_or(1, |it| it.vector + it.state),
            "a row does not fit its table"
        );
        self.ids.push(row.id);
        match widths {
            Some(Widths { vector, .. }) => {
                self.vectors.extend(&row.values[..vector]);
                self.states.extend(&row.values[vector..]);
                self.uses.extend(row.uses.map(f32::from_bits));
            }
            None => self.pushes.extend(&row.values),
        }
        Ok(())
    }

    /// All but its table.
    pub(crate) fn copy_row(&self, at: usize, row: &mut Row) {
        let [vector, state, uses, pushes] = self.lists().map(|values| {
            let width = values.len() / self.ids.len();
            &values[at * width..][..width]
        });
        row.id = self.ids[at];
        row.values.clear();
        [vector, state, pushes].into_iter().for_each(|values| row.values.extend(values));
        row.uses = uses.first_chunk().map(|it| it.map(f32::to_bits)).unwrap_or_default();
    }

    /// Of the rows from this position on, keeps those with such an ID.
    pub(crate) fn retain(&mut self, first: usize, is_wanted: impl Fn(u64) -> bool) {
        fn compact<T: Copy>(values: &mut Vec<T>, rows: usize, first: usize, kept: &[usize]) {
            let width = values.len() / rows;
            for (to, from) in (first..).zip(kept) {
                values.copy_within(from * width..(from + 1) * width, to * width);
            }
            values.truncate((first + kept.len()) * width);
        }
        let rows = self.ids.len();
        let Some(first) = (first..rows).find(|row| !is_wanted(self.ids[*row])) else { return };
        let kept = Vec::from_iter((first..rows).filter(|row| is_wanted(self.ids[*row])));
        compact(&mut self.ids, rows, first, &kept);
        for values in [&mut self.vectors, &mut self.states, &mut self.uses, &mut self.pushes] {
            compact(values, rows, first, &kept);
        }
    }

    /// What gives the IDs all of this. Several columns are put together in `buffer`.
    pub(crate) fn edit<'a>(&'a self, buffer: &'a mut Vec<f32>) -> Edit<'a> {
        if !self.pushes.is_empty() {
            return Edit::Counts(&self.pushes);
        } else if self.states.is_empty() && self.uses.is_empty() {
            return Edit::Weights(&self.vectors);
        }
        let columns = [&self.vectors, &self.states, &self.uses].map(|it| (it, it.len() / self.ids.len()));
        for row in 0..self.ids.len() {
            columns.iter().for_each(|(values, width)| buffer.extend(&values[row * width..][..*width]));
        }
        if self.uses.is_empty() { Edit::WholeRows(buffer) } else { Edit::UsedRows(buffer) }
    }

    /// As in [`LIST_NAMES`].
    fn lists(&self) -> [&[f32]; 4] {
        [&self.vectors, &self.states, &self.uses, &self.pushes]
    }
}

/// A file of one row group, from the rows of each table's position. It is not compressed,
/// because trained floats hardly shrink.
pub(crate) fn encode(runs: &[(usize, Columns)], schema: Schema) -> Result<Vec<u8>> {
    let lists = (0..LIST_NAMES.len())
        .filter(|at| schema.lists[*at] || runs.iter().any(|(_, it)| !it.lists()[*at].is_empty()));
    let field = |at: usize| {
        let name = LIST_NAMES[at];
        format!("required group {name} (LIST) {{ repeated group list {{ required float element; }} }}")
    };
    let fields: String =
        lists.clone().map(field).chain(schema.has_table.then(|| "required int32 table;".into())).collect();
    let schema =
        parse_message_type(&format!("message row {{ required int64 id (INTEGER(64, false)); {fields} }}"))?;
    let properties = WriterProperties::builder()
        .set_created_by(CREATED_BY.into())
        .set_dictionary_enabled(false)
        .set_column_dictionary_enabled("table".into(), true)
        .set_statistics_enabled(EnabledStatistics::None)
        // Without a count of nulls, fastparquet reads integers as float64, which rounds large IDs.
        .set_column_statistics_enabled("id".into(), EnabledStatistics::Chunk);
    let buffer = Vec::with_capacity(runs.iter().map(|(_, it)| it.byte_len()).sum::<usize>() * 9 / 8);
    let mut file = SerializedFileWriter::new(buffer, Arc::new(schema), Arc::new(properties.build()))?;
    let mut group = file.next_row_group()?;

    let mut column = group.next_column()?.expect("the schema has it");
    let ids: Vec<_> = runs.iter().flat_map(|(_, it)| &it.ids).map(|id| id.cast_signed()).collect();
    column.typed::<Int64Type>().write_batch(&ids, None, None)?;
    column.close()?;
    for at in lists {
        let mut column = group.next_column()?.expect("the schema has it");
        for (_, run) in runs {
            write_lists(column.typed(), run.lists()[at], run.ids.len())?;
        }
        column.close()?;
    }
    if let Some(mut column) = group.next_column()? {
        let tables = runs.iter().flat_map(|(nth, run)| std::iter::repeat_n(*nth as i32, run.ids.len()));
        column.typed::<Int32Type>().write_batch(&Vec::from_iter(tables), None, None)?;
        column.close()?;
    }
    group.close()?;
    Ok(file.into_inner()?)
}

fn write_lists(column: &mut ColumnWriterImpl<FloatType>, values: &[f32], rows: usize) -> Result<()> {
    if values.is_empty() {
        let empty = vec![0; rows];
        column.write_batch(&[], Some(&empty), Some(&empty))?;
        return Ok(());
    }
    // Every value is defined, and all but the first of a row go on with its list.
    let width = values.len() / rows;
    let floats = values.len().min(CHUNK_FLOATS / width * width);
    let (defined, mut repeats) = (vec![1; floats], vec![1; floats]);
    repeats.iter_mut().step_by(width).for_each(|first| *first = 0);
    for chunk in values.chunks(floats) {
        column.write_batch(chunk, Some(&defined[..chunk.len()]), Some(&repeats[..chunk.len()]))?;
    }
    Ok(())
}
