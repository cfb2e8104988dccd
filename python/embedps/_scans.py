"""A table's rows as Arrow batches. PyArrow is imported only when one is scanned."""

from collections.abc import Callable, Generator
from typing import TYPE_CHECKING

from embedps import _native
from embedps._readings import stay_failed

if TYPE_CHECKING:
    import pyarrow


def arrow_batches(dim: int, begin: Callable[[], _native.Scan]) -> "pyarrow.RecordBatchReader":
    try:
        import pyarrow as pa
    except ImportError as error:
        raise ImportError("table.scan() needs PyArrow; run `pip install pyarrow`") from error
    schema = pa.schema([("id", pa.uint64()), ("vector", pa.list_(pa.float32(), dim))])

    def batches(scan: _native.Scan) -> Generator["pyarrow.RecordBatch", None, None]:
        for ids, values in iter(scan.next, None):
            vectors = pa.FixedSizeListArray.from_arrays(pa.array(values), dim)
            yield pa.record_batch([pa.array(ids), vectors], schema=schema)

    advice = "this scan lacks rows and cannot go on; call table.scan() again, and start over"
    return pa.RecordBatchReader.from_batches(schema, stay_failed(batches(begin()), advice))
