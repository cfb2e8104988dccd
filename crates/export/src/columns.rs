//! Rows in Parquet: the columns `id`, `vector` and, if the optimizer has any, `state`.
//!
//! They are written as uint64 and lists of float32.

use std::sync::Arc;

use anyhow::Result;
use embedps_table::TableSpec;
use embedps_table::batch::Section;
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
}

/// The floats of a row's vector, and of its state.
#[derive(Clone, Copy)]
pub(crate) struct Widths {
    pub(crate) vector: usize,
    pub(crate) state: usize,
}

impl Widths {
    pub(crate) fn whole(spec: &TableSpec) -> Self {
        Self { vector: spec.dim as usize, state: (spec.whole_row_floats() - spec.dim) as usize }
    }
}

impl Columns {
    pub(crate) fn byte_len(&self) -> usize {
        size_of_val(&*self.ids) + size_of_val(&*self.vectors) + size_of_val(&*self.states)
    }

    pub(crate) fn extend(&mut self, whole_rows: &Section, widths: Widths) {
        self.ids.extend(whole_rows.ids.iter().copied().map(u64::from_le_bytes));
        for row in whole_rows.values.chunks_exact(widths.vector + widths.state) {
            self.vectors.extend(row[..widths.vector].iter().copied().map(f32::from_le_bytes));
            self.states.extend(row[widths.vector..].iter().copied().map(f32::from_le_bytes));
        }
    }

    /// Each vector followed by its state.
    pub(crate) fn whole_rows(&self, widths: Widths) -> Vec<f32> {
        let rows = self.vectors.chunks(widths.vector).zip(self.states.chunks(widths.state));
        rows.flat_map(|(vector, state)| vector.iter().chain(state)).copied().collect()
    }

    /// A file of one row group. It is not compressed, because trained floats hardly shrink.
    pub(crate) fn encode(&self, widths: Widths) -> Result<Vec<u8>> {
        let lists = [("vector", &self.vectors, widths.vector), ("state", &self.states, widths.state)];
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
