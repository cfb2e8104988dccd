//! Rows in Parquet: the columns `id`, `vector` and, if the optimizer has any, `state`.
//!
//! What is written is uint64 and lists of float32. What is read may be any integers and lists of any floats. A page
//! that has a checksum must match it.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use embedps_table::TableSpec;
use embedps_table::batch::Section;
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{DataType, FloatType, Int64Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::ColumnDescPtr;

/// Marks the files of an export, which must not pass for plain ones when their manifest is missing.
const CREATED_BY: &str = concat!("embedps version ", env!("CARGO_PKG_VERSION"));
/// The floats that are handed to the writer, or taken from the reader, at once.
const CHUNK_FLOATS: usize = 1 << 20;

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
            .set_statistics_enabled(EnabledStatistics::None);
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

/// A Parquet file from anywhere.
pub(crate) struct Reader(SerializedFileReader<File>);

impl Reader {
    pub(crate) fn open(file: File) -> Result<Self> {
        Ok(Self(SerializedFileReader::new(file)?))
    }

    pub(crate) fn is_of_an_export(&self) -> bool {
        self.0.metadata().file_metadata().created_by().is_some_and(|writer| writer.starts_with("embedps "))
    }

    pub(crate) fn rows(&self) -> u64 {
        self.0.metadata().file_metadata().num_rows().unsigned_abs()
    }

    /// Hands over the rows a few megabytes at a time. A state of width 0 is not read.
    pub(crate) fn read(
        &self,
        widths: Widths,
        max_rows: usize,
        mut take: impl FnMut(Columns) -> Result<()>,
    ) -> Result<()> {
        // An ID takes as much as two floats.
        let chunk_rows = (CHUNK_FLOATS / (2 + widths.vector + widths.state)).min(max_rows).max(1);
        for group in 0..self.0.num_row_groups() {
            let group = self.0.get_row_group(group)?;
            let (mut ids, mut vectors) = (Column::find(&*group, "id")?, Column::find(&*group, "vector")?);
            let mut states = (widths.state > 0).then(|| Column::find(&*group, "state")).transpose()?;
            let mut left = usize::try_from(group.metadata().num_rows())?;
            while left > 0 {
                let rows = left.min(chunk_rows);
                let states = states.as_mut().map(|states| states.floats(rows, widths.state)).transpose()?;
                let (ids, vectors) = (ids.integers(rows)?, vectors.floats(rows, widths.vector)?);
                take(Columns { ids, vectors, states: states.unwrap_or_default() })?;
                left -= rows;
            }
        }
        Ok(())
    }
}

struct Column {
    name: &'static str,
    kind: ColumnDescPtr,
    reader: ColumnReader,
}

impl Column {
    fn find(group: &dyn RowGroupReader, name: &'static str) -> Result<Self> {
        let leaves = group.metadata().schema_descr().columns();
        let mut found = (0..leaves.len()).filter(|at| leaves[*at].path().parts()[0] == name);
        let at = found.next().with_context(|| format!("it has no column {name:?}"))?;
        ensure!(
            found.next().is_none(),
            "the column {name:?} must hold one kind of value, not several fields"
        );
        Ok(Self { name, kind: leaves[at].clone(), reader: group.get_column_reader(at)? })
    }

    /// Negative ones are read as the bits of an int64.
    fn integers(&mut self, rows: usize) -> Result<Vec<u64>> {
        ensure!(
            self.is_stored_as_it_reads(),
            "the column {:?} must hold integers, not text, fractions, dates or times; cast it to int64",
            self.name
        );
        let mask =
            if self.kind.converted_type() == ConvertedType::UINT_32 { u32::MAX.into() } else { u64::MAX };
        let ids = match &mut self.reader {
            ColumnReader::Int64ColumnReader(reader) => read(reader, rows, 1, i64::cast_unsigned),
            ColumnReader::Int32ColumnReader(reader) => {
                read(reader, rows, 1, |id| i64::from(id).cast_unsigned() & mask)
            }
            _ => bail!("the column {:?} must hold integers, not {}", self.name, self.kind.physical_type()),
        };
        ids.with_context(|| format!("in the column {:?}", self.name))
    }

    /// Parquet stores other things as integers too: the decimal 7.00 as 700.
    fn is_stored_as_it_reads(&self) -> bool {
        use ConvertedType as Is;
        match self.kind.converted_type() {
            Is::NONE => matches!(self.kind.logical_type_ref(), None | Some(LogicalType::Integer(_))),
            Is::DECIMAL => self.kind.type_scale() == 0,
            Is::INT_8 | Is::INT_16 | Is::INT_32 | Is::INT_64 => true,
            Is::UINT_8 | Is::UINT_16 | Is::UINT_32 | Is::UINT_64 => true,
            _ => false,
        }
    }

    fn floats(&mut self, rows: usize, width: usize) -> Result<Vec<f32>> {
        let kind: Type = self.kind.physical_type();
        let floats = match &mut self.reader {
            ColumnReader::FloatColumnReader(reader) => read(reader, rows, width, |value| value),
            ColumnReader::DoubleColumnReader(reader) => read(reader, rows, width, |value| value as f32),
            _ => bail!("the column {:?} must hold lists of float32 or float64, not {kind}", self.name),
        };
        floats.with_context(|| format!("in the column {:?}", self.name))
    }
}

fn read<T: DataType, U>(
    reader: &mut ColumnReaderImpl<T>,
    rows: usize,
    width: usize,
    convert: impl Fn(T::T) -> U,
) -> Result<Vec<U>> {
    let (mut defined, mut repeats, mut values) = (Vec::new(), Vec::new(), Vec::new());
    let (records, _, levels) =
        reader.read_records(rows, Some(&mut defined), Some(&mut repeats), &mut values)?;
    let is_even = repeats.chunks(width).all(|row| row[0] == 0);
    let is_full = records == rows && levels == rows * width && values.len() == levels;
    ensure!(is_full && is_even, "every row must have {width} values for this table, and none of them null");
    Ok(values.into_iter().map(convert).collect())
}
