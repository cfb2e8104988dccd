//! Reads IDs and floats from a Parquet file that anybody may have written, exactly or not at all.
//!
//! IDs may be any integers of up to 64 bits, and vectors lists of any floats. A page that has a checksum must match it.

use std::fs::File;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use embedps_client::abridge;
use embedps_table::USE_FLOATS;
use half::f16;
use parquet::basic::{ConvertedType, LogicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};

use crate::columns::{CHUNK_FLOATS, Columns, Widths};

/// Where a file has its rows. A name may differ in case, if no column has exactly that name.
#[derive(Clone, Debug, PartialEq)]
pub struct ColumnNames {
    /// Of integers.
    pub id: String,
    /// Of lists of floats.
    pub vector: String,
}

impl Default for ColumnNames {
    fn default() -> Self {
        Self { id: "id".into(), vector: "vector".into() }
    }
}

/// What to read. A column of width 0 is left out.
#[derive(Clone)]
pub(crate) struct Layout {
    pub(crate) names: ColumnNames,
    pub(crate) widths: Widths,
}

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

    /// The bytes of the file that hold this column.
    pub(crate) fn ranges_of(&self, name: &str) -> Result<Vec<Range<u64>>> {
        let at = find(self.0.metadata().file_metadata().schema_descr(), name)?;
        let range = |group: &parquet::file::metadata::RowGroupMetaData| {
            let chunk = group.column(at);
            let start = u64::try_from(chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()))?;
            Ok(start..start + u64::try_from(chunk.compressed_size())?)
        };
        self.0.metadata().row_groups().iter().map(range).collect()
    }

    /// Hands over the rows in their order, a few megabytes at a time.
    pub(crate) fn read(
        &self,
        Layout { names, widths }: &Layout,
        max_rows: usize,
        mut take: impl FnMut(Columns) -> Result<()>,
    ) -> Result<()> {
        self.read_tables(names, Some(0), &[(*widths, max_rows)], |_, chunk| take(chunk))
    }

    /// Likewise, with each chunk's table: a position in `shapes`, which has its widths and the most rows in a chunk. The file has
    /// `only` that table, or else says whose each row is.
    pub(crate) fn read_tables(
        &self,
        names: &ColumnNames,
        only: Option<usize>,
        shapes: &[(Widths, usize)],
        mut take: impl FnMut(usize, Columns) -> Result<()>,
    ) -> Result<()> {
        for group in 0..self.0.num_row_groups() {
            let group = self.0.get_row_group(group)?;
            let open = |name, is_wanted: bool| is_wanted.then(|| Column::open(&*group, name)).transpose();
            let has = |name| self.is_of_an_export() && find(group.metadata().schema_descr(), name).is_ok();
            let (mut ids, rows) =
                (Column::open(&*group, &names.id)?, usize::try_from(group.metadata().num_rows())?);
            let (mut uses, mut pushes) = (open("use", has("use"))?, open("pushes", has("pushes"))?);
            let runs = match only {
                Some(nth) => vec![(nth, rows)],
                None => {
                    let tables = Column::open(&*group, "table")?.integers(rows)?;
                    tables.chunk_by(u64::eq).map(|run| (run[0] as usize, run.len())).collect()
                }
            };
            ensure!(runs.iter().all(|(nth, _)| *nth < shapes.len()), "it has rows of an unknown table");
            let needs = |width: fn(Widths) -> usize| {
                pushes.is_none() && runs.iter().any(|(nth, _)| width(shapes[*nth].0) > 0)
            };
            let (mut vectors, mut states) =
                (open(&names.vector, needs(|it| it.vector))?, open("state", needs(|it| it.state))?);
            for (nth, mut left) in runs {
                let (widths, max_rows) = shapes[nth];
                // An ID takes as much as two floats.
                let chunk_rows = (CHUNK_FLOATS / (2 + widths.vector + widths.state)).min(max_rows).max(1);
                while left > 0 {
                    let rows = left.min(chunk_rows);
                    let floats = |it: &mut Option<Column>, width, may_lack| {
                        it.as_mut().map_or(Ok(Vec::new()), |it| it.floats(Shape { rows, width, may_lack }))
                    };
                    let chunk = Columns {
                        ids: ids.integers(rows)?,
                        vectors: floats(&mut vectors, widths.vector, false)?,
                        states: floats(&mut states, widths.state, widths.state == 0)?,
                        uses: floats(&mut uses, USE_FLOATS as usize, only.is_none())?,
                        pushes: floats(&mut pushes, 1, false)?,
                    };
                    take(nth, chunk)?;
                    left -= rows;
                }
            }
        }
        Ok(())
    }
}

/// What is expected of a column's next rows.
#[derive(Clone, Copy)]
struct Shape {
    rows: usize,
    /// The values in each.
    width: usize,
    /// Whether they may instead all be empty.
    may_lack: bool,
}

/// The position of the column among the schema's leaves.
fn find(schema: &SchemaDescriptor, name: &str) -> Result<usize> {
    let leaves = |fits: fn(&str, &str) -> bool| {
        Vec::from_iter((0..schema.num_columns()).filter(|at| fits(schema.get_column_root(*at).name(), name)))
    };
    let found = [leaves(str::eq), leaves(str::eq_ignore_ascii_case)].into_iter().find(|it| !it.is_empty());
    match found.as_deref() {
        Some([at]) => Ok(*at),
        Some(_) => bail!("the column {name:?} must hold one kind of value, not several fields"),
        None => {
            let fields = schema.root_schema().get_fields().iter();
            let present = abridge(&Vec::from_iter(fields.map(|it| format!("{:?}", it.name()))));
            bail!(
                "it has no column {name:?}, only {present}; name the right ones with --id-column and --vector-column"
            )
        }
    }
}

struct Column<'a> {
    name: &'a str,
    kind: ColumnDescPtr,
    reader: ColumnReader,
}

impl<'a> Column<'a> {
    fn open(group: &dyn RowGroupReader, name: &'a str) -> Result<Self> {
        let schema = group.metadata().schema_descr();
        let at = find(schema, name)?;
        Ok(Self { name, kind: schema.column(at), reader: group.get_column_reader(at)? })
    }

    /// Negative ones are read as the bits of an int64.
    fn integers(&mut self, rows: usize) -> Result<Vec<u64>> {
        let (name, meaning, is_integer) =
            (self.name, self.kind.converted_type(), self.is_stored_as_it_reads());
        let is_decimal = is_integer && meaning == ConvertedType::DECIMAL;
        let mask = if meaning == ConvertedType::UINT_32 { u32::MAX.into() } else { u64::MAX };
        let shape = Shape { rows, width: 1, may_lack: false };
        let ids = match &mut self.reader {
            ColumnReader::Int64ColumnReader(it) if is_integer => read(it, shape, |id| Ok(id.cast_unsigned())),
            ColumnReader::Int32ColumnReader(it) if is_integer => {
                read(it, shape, |id| Ok(i64::from(id).cast_unsigned() & mask))
            }
            ColumnReader::FixedLenByteArrayColumnReader(it) if is_decimal => {
                read(it, shape, |id| decimal(id.data()))
            }
            ColumnReader::ByteArrayColumnReader(it) if is_decimal => read(it, shape, |id| decimal(id.data())),
            _ => bail!(
                "the column {name:?} must hold integers, not text, fractions, dates or times; cast it to int64"
            ),
        };
        ids.with_context(|| format!("in the column {name:?}"))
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

    fn floats(&mut self, shape: Shape) -> Result<Vec<f32>> {
        let name = self.name;
        let is_float16 = self.kind.logical_type_ref() == Some(&LogicalType::Float16);
        let floats = match &mut self.reader {
            ColumnReader::FloatColumnReader(it) => read(it, shape, Ok),
            ColumnReader::DoubleColumnReader(it) => read(it, shape, |value| Ok(value as f32)),
            ColumnReader::FixedLenByteArrayColumnReader(it) if is_float16 => {
                read(it, shape, |value| Ok(f16::from_le_bytes(value.data().try_into()?).into()))
            }
            _ => bail!("the column {name:?} must hold lists of floats, not {}", self.kind.physical_type()),
        };
        floats.with_context(|| format!("in the column {name:?}"))
    }
}

/// Big-endian, in two's complement. Spark has no uint64, and writes such IDs as decimals of 20 digits.
fn decimal(bytes: &[u8]) -> Result<u64> {
    let sign = -i128::from(bytes.first().is_some_and(|first| *first >= 0x80));
    let value = bytes.iter().try_fold(sign, |value, byte| Some(value.checked_mul(256)? | i128::from(*byte)));
    let fits = |value: &i128| (i64::MIN.into()..=u64::MAX.into()).contains(value);
    Ok(value.filter(fits).context("an ID does not fit in 64 bits")? as u64)
}

fn read<T: DataType, U>(
    reader: &mut ColumnReaderImpl<T>,
    Shape { rows, width, may_lack }: Shape,
    convert: impl Fn(T::T) -> Result<U>,
) -> Result<Vec<U>> {
    let (mut defined, mut repeats, mut values) = (Vec::new(), Vec::new(), Vec::new());
    let (mut records, mut levels, mut was_idle) = (0, 0, false);
    // The library stops at a page without values, as it does at the end. Arrow writes such pages.
    while records < rows {
        let (more_records, _, more_levels) =
            reader.read_records(rows - records, Some(&mut defined), Some(&mut repeats), &mut values)?;
        let is_idle = more_records + more_levels == 0;
        ensure!(!(is_idle && was_idle), "it has fewer rows than its row group");
        (records, levels, was_idle) = (records + more_records, levels + more_levels, is_idle);
    }
    if may_lack && values.is_empty() {
        return Ok(Vec::new());
    }
    ensure!(values.len() == levels, "a row is null or empty, or has a null value");
    if levels != rows * width || repeats.chunks(width).any(|row| row[0] != 0) {
        let found = repeats.chunk_by(|_, next| *next != 0).map(<[_]>::len).find(|it| *it != width);
        bail!("a row has {} values, and this table needs {width}", found.unwrap_or(1));
    }
    values.into_iter().map(convert).collect()
}
