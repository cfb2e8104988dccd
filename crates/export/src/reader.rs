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
        // An ID takes as much as two floats.
        let chunk_rows = (CHUNK_FLOATS / (2 + widths.vector + widths.state)).min(max_rows).max(1);
        for group in 0..self.0.num_row_groups() {
            let group = self.0.get_row_group(group)?;
            let open = |name, width| (width > 0).then(|| Column::open(&*group, name, width)).transpose();
            let mut ids = Column::open(&*group, &names.id, 1)?;
            let own = |name, width| {
                let is_there = self.is_of_an_export() && find(group.metadata().schema_descr(), name).is_ok();
                open(name, if is_there { width } else { 0 })
            };
            let (mut uses, mut pushes) = (own("use", USE_FLOATS as usize)?, own("pushes", 1)?);
            let widths = if pushes.is_some() { Widths::NONE } else { *widths };
            let (mut vectors, mut states) =
                (open(&names.vector, widths.vector)?, open("state", widths.state)?);
            let mut left = usize::try_from(group.metadata().num_rows())?;
            while left > 0 {
                let rows = left.min(chunk_rows);
                let floats =
                    |it: &mut Option<Column>| it.as_mut().map_or(Ok(Vec::new()), |it| it.floats(rows));
                take(Columns {
                    ids: ids.integers(rows)?,
                    vectors: floats(&mut vectors)?,
                    states: floats(&mut states)?,
                    uses: floats(&mut uses)?,
                    pushes: floats(&mut pushes)?,
                })?;
                left -= rows;
            }
        }
        Ok(())
    }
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
    /// The values in each row.
    width: usize,
    kind: ColumnDescPtr,
    reader: ColumnReader,
}

impl<'a> Column<'a> {
    fn open(group: &dyn RowGroupReader, name: &'a str, width: usize) -> Result<Self> {
        let schema = group.metadata().schema_descr();
        let at = find(schema, name)?;
        Ok(Self { name, width, kind: schema.column(at), reader: group.get_column_reader(at)? })
    }

    /// Negative ones are read as the bits of an int64.
    fn integers(&mut self, rows: usize) -> Result<Vec<u64>> {
        let (name, meaning, is_integer) =
            (self.name, self.kind.converted_type(), self.is_stored_as_it_reads());
        let is_decimal = is_integer && meaning == ConvertedType::DECIMAL;
        let mask = if meaning == ConvertedType::UINT_32 { u32::MAX.into() } else { u64::MAX };
        let ids = match &mut self.reader {
            ColumnReader::Int64ColumnReader(it) if is_integer => {
                read(it, rows, 1, |id| Ok(id.cast_unsigned()))
            }
            ColumnReader::Int32ColumnReader(it) if is_integer => {
                read(it, rows, 1, |id| Ok(i64::from(id).cast_unsigned() & mask))
            }
            ColumnReader::FixedLenByteArrayColumnReader(it) if is_decimal => {
                read(it, rows, 1, |id| decimal(id.data()))
            }
            ColumnReader::ByteArrayColumnReader(it) if is_decimal => {
                read(it, rows, 1, |id| decimal(id.data()))
            }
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

    fn floats(&mut self, rows: usize) -> Result<Vec<f32>> {
        let (name, width) = (self.name, self.width);
        let is_float16 = self.kind.logical_type_ref() == Some(&LogicalType::Float16);
        let floats = match &mut self.reader {
            ColumnReader::FloatColumnReader(it) => read(it, rows, width, Ok),
            ColumnReader::DoubleColumnReader(it) => read(it, rows, width, |value| Ok(value as f32)),
            ColumnReader::FixedLenByteArrayColumnReader(it) if is_float16 => {
                read(it, rows, width, |value| Ok(f16::from_le_bytes(value.data().try_into()?).into()))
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
    rows: usize,
    width: usize,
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
    ensure!(values.len() == levels, "a row is null or empty, or has a null value");
    if levels != rows * width || repeats.chunks(width).any(|row| row[0] != 0) {
        let found = repeats.chunk_by(|_, next| *next != 0).map(<[_]>::len).find(|it| *it != width);
        bail!("a row has {} values, and this table needs {width}", found.unwrap_or(1));
    }
    values.into_iter().map(convert).collect()
}
