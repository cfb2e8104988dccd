//! Rows in Parquet: the columns `id`, `vector` and, if the optimizer has any, `state`.
//!
//! They are written as uint64 and lists of float32. A snapshot also has each row's `use` if its table keeps that, and files
//! with the columns `id` and `pushes` for the IDs that await admission.

use std::sync::Arc;

use anyhow::Result;
use embedps_client::Edit;
use embedps_table::batch::Page;
use embedps_table::{TableSpec, USE_FLOATS};
use parquet::data_type::{FloatType, Int64Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

/// Marks the files of an export, which must not pass for plain ones when their manifest is missing.
const CREATED_BY: &str = concat!("embedps version ", env!("CARGO_PKG_VERSION"));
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

    pub(crate) fn add_counts(&mut self, Page { counts, .. }: &Page) {
        self.ids.extend(counts.ids.iter().copied().map(u64::from_le_bytes));
        self.pushes.extend(counts.values.iter().copied().map(f32::from_le_bytes));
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

    /// A file of one row group. It is not compressed, because trained floats hardly shrink.
    pub(crate) fn encode(&self, widths: Widths) -> Result<Vec<u8>> {
        let width = |values: &[f32]| values.len() / self.ids.len().max(1);
        let lists = [
            ("vector", &self.vectors, widths.vector),
            ("state", &self.states, widths.state),
            ("use", &self.uses, width(&self.uses)),
            ("pushes", &self.pushes, width(&self.pushes)),
        ];
        let lists = lists.iter().filter(|(_, _, width)| *width > 0);
        let field = |name| {
            format!("required group {name} (LIST) {{ repeated group list {{ required float element; }} }}")
        };
        let fields: String = lists.clone().map(|(name, ..)| field(name)).collect();
        let schema = parse_message_type(&format!(
            "message row {{ required int64 id (INTEGER(64, false)); {fields} }}"
        ))?;
        let properties = WriterProperties::builder()
            .set_created_by(CREATED_BY.into())
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::None)
            // Without a count of nulls, fastparquet reads integers as float64, which rounds large IDs.
            .set_column_statistics_enabled("id".into(), EnabledStatistics::Chunk);
        let buffer = Vec::with_capacity(self.byte_len() * 9 / 8);
        let mut file = SerializedFileWriter::new(buffer, Arc::new(schema), Arc::new(properties.build()))?;
        let mut group = file.next_row_group()?;

        let mut column = group.next_column()?.expect("the schema has it");
        let ids: Vec<_> = self.ids.iter().map(|id| id.cast_signed()).collect();
        column.typed::<Int64Type>().write_batch(&ids, None, None)?;
        column.close()?;
        for (_, values, width) in lists {
            let mut column = group.next_column()?.expect("the schema has it");
            // Every value is defined, and all but the first of a row go on with its list.
            let floats = values.len().min(CHUNK_FLOATS / width * width).max(1);
            let repeats: Vec<_> = (0..floats).map(|at| i16::from(at % width != 0)).collect();
            let defined = vec![1; floats];
            for chunk in values.chunks(floats) {
                let levels = [&defined, &repeats].map(|levels| Some(&levels[..chunk.len()]));
                column.typed::<FloatType>().write_batch(chunk, levels[0], levels[1])?;
            }
            column.close()?;
        }
        group.close()?;
        Ok(file.into_inner()?)
    }
}
