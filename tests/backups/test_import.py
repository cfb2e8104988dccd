"""`embedps import` of Parquet that other programs have written: it loads the right rows, or none."""

import shutil
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import Cluster, eventually
from test_export import GRADIENTS, IDS, pa, pq, refusal, s3

__all__ = ["s3"]  # a fixture

SOME = np.arange(100)
Refused = Callable[..., str]


def write(file: Path, ids: Any = SOME, value: Any = 1, **options: Any) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    vectors = pa.FixedSizeListArray.from_arrays(np.full(len(ids), value, np.float32), 1)
    pq.write_table(pa.table({"id": ids, "vector": vectors}), file, **options)


def assert_rows(table: embedps.Table, ids: Any, value: Any) -> None:
    eventually(lambda: np.all(table.pull(ids).ravel() == value), "the rows")


@pytest.fixture
def table(client: embedps.Client, name: str) -> embedps.Table:
    return client.table(name, 1)


@pytest.fixture
def refused(cluster: Cluster, table: embedps.Table) -> Refused:
    """Returns what an import says that must fail, and must write no row."""

    def run(location: Path | str, *arguments: str) -> str:
        said = refusal(cluster, "import", str(location), "--table", table.name, *arguments)
        assert not len(table.changes().ids)
        return said

    return run


@pytest.mark.parametrize(
    ("id_type", "vector_type", "compression"),
    [("int64", pa.list_(pa.float32(), 5), "snappy"), ("int32", pa.list_(pa.float64()), "zstd")],
)
def test_plain_ids_and_vectors_are_imported(
    cluster: Cluster,
    client: embedps.Client,
    name: str,
    tmp_path: Path,
    id_type: str,
    vector_type: Any,
    compression: str,
) -> None:
    vectors = pa.array(GRADIENTS.tolist(), vector_type)
    columns = {"title": ["x"] * len(IDS), "vector": vectors, "id": IDS.view(np.int64).astype(id_type)}
    pq.write_table(
        pa.table(columns), path := tmp_path / "a.parquet", row_group_size=700, compression=compression
    )
    assert "need a table" in refusal(cluster, "import", str(path), "--table", name)
    table = client.table(name, 5, optimizer=embedps.Adagrad(lr=0.1))

    for flawed in [[1.0] * 4, [1.0] * 6], [[1.0] * 5, None], [[1.0] * 5, [np.nan] * 5]:
        pq.write_table(pa.table({"id": [1, 2], "vector": flawed}), tmp_path / "b.parquet")
        assert "b.parquet" in refusal(cluster, "import", str(tmp_path), "--table", name)
    assert not table.pull(IDS).any()
    cluster.run("import", str(path), "--table", name)
    eventually(lambda: np.array_equal(table.pull(IDS), GRADIENTS), "the rows")


def test_plain_files_that_would_be_misread_are_refused(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table, rows = client.table(name, 2), {"id": [7], "vector": [[1.5, 2.5]]}
    file = tmp_path / "a.parquet"

    def assert_refused(why: str) -> None:
        assert why in refusal(cluster, "import", str(tmp_path), "--table", name)

    pq.write_table(pa.table(rows), file, write_page_checksum=True, compression="none", write_statistics=False)
    file.write_bytes(file.read_bytes().replace(np.float64(1.5).tobytes(), np.float64(3.5).tobytes()))
    assert_refused("checksum")

    for ids in (
        pa.array([Decimal("7.00")], pa.decimal128(9, 2)),
        pa.array([Decimal("7.00")], pa.decimal128(18, 2)),
        pa.array([7], pa.timestamp("ns")),
        pa.array([7], pa.date32()),
        pa.array([{"high": 7, "low": 8}]),
    ):
        pq.write_table(pa.table({**rows, "id": ids}), file, store_decimal_as_integer=True)
        assert_refused('the column "id" must hold')

    pq.write_table(pa.table(rows), file)
    (more := tmp_path / "backup").mkdir()
    shutil.copy(file, more)
    assert_refused("backup")
    more.rename(tmp_path / "_backup")
    assert not table.pull([7, 700]).any()

    whole = pa.array([Decimal(8)], pa.decimal128(18, 0))
    pq.write_table(
        pa.table({**rows, "id": whole}),
        tmp_path / "000000_0",
        store_decimal_as_integer=True,
        write_page_checksum=True,
    )
    cluster.run("import", str(tmp_path), "--table", name)
    eventually(lambda: table.pull([7, 8]).tolist() == [[1.5, 2.5]] * 2, "the rows of both files")


@pytest.mark.parametrize(
    ("word", "sign", "rows", "given"),
    [
        ("Delta", "_delta_log/0.json", ".", "."),
        ("Delta", "_delta_log/0.json", "day=1/hour=2", "day=1/hour=2"),
        ("Iceberg", "metadata/v1.metadata.json", "data", "."),
        ("Iceberg", "metadata/v1.metadata.json", "data", "data"),
        ("Iceberg", "metadata/v1.metadata.json", "data/day=1", "data/day=1"),
        ("Hudi", ".hoodie/hoodie.properties", ".", "."),
        ("Hudi", "2026/01/.hoodie_partition_metadata", "2026/01", "2026/01"),
        ("Paimon", "snapshot/snapshot-1", "bucket-0", "bucket-0"),
        ("Spark stream", "_spark_metadata/0", ".", "."),
        ("has not finished", "_temporary/0/part-1", ".", "."),
        ("has not finished", "day=1/.spark-staging-7/part-1", "day=1", "."),
        ("has not finished", "_started_7", ".", "."),
        ("has not finished", ".part-1.inprogress.7", ".", "."),
        ("has been replaced", "_committed_7", ".", "."),
    ],
)
def test_a_folder_whose_files_are_not_its_rows_is_refused(
    refused: Refused, tmp_path: Path, word: str, sign: str, rows: str, given: str
) -> None:
    write(tmp_path / rows / "part-0.parquet")
    (tmp_path / "_SUCCESS").touch()
    (tmp_path / sign).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / sign).write_text('{"removed": ["part-0.parquet"]}')
    assert word in refused(tmp_path / given)


def test_the_partitions_of_a_finished_job_are_imported_unless_a_link_leads_nowhere(
    cluster: Cluster, table: embedps.Table, refused: Refused, tmp_path: Path
) -> None:
    folder = tmp_path / "data"
    write(folder / "day=1/_hour=1/a.parquet", SOME[:30])
    write(folder / "day=2/a.parquet", SOME[30:60])
    (folder / "day=2/b.parquet").symlink_to(cached := tmp_path / "metadata/cached")
    (folder / "_SUCCESS").touch()
    (folder / "_temporary").mkdir()
    assert "day=2/b.parquet" in refused(folder)
    write(cached, SOME[60:])
    cluster.run("import", str(folder), "--table", table.name)
    assert_rows(table, SOME, 1)


def test_a_file_that_was_added_to_an_export_is_not_passed_over(
    cluster: Cluster, table: embedps.Table, refused: Refused, tmp_path: Path
) -> None:
    cluster.run("export", table.name, str(tmp_path))
    write(tmp_path / "update.parquet")
    assert "update.parquet" in refused(tmp_path)


@pytest.mark.parametrize("rows", [100, 2_500_000], ids=["in memory", "spilled"])
def test_no_part_imports_a_folder_that_has_an_id_in_two_files(
    refused: Refused, tmp_path: Path, rows: int
) -> None:
    write(tmp_path / "a", np.arange(rows))
    write(tmp_path / "b", [-1])
    write(tmp_path / "day=2/c", [-2, 42], 2)
    for part in "0/1", "0/3", "1/3", "2/3":
        assert "a and day=2/c both have a row for ID 42" in refused(tmp_path, "--part", part)


def test_a_part_finds_repeated_ids_among_the_other_parts_files_in_s3(
    cluster: Cluster, table: embedps.Table, refused: Refused, s3: S3, tmp_path: Path
) -> None:
    def upload(file: str, ids: Any) -> None:
        write(tmp_path / file, ids, row_group_size=20)
        s3.call("PUT", f"/{table.name}/{file}", (tmp_path / file).read_bytes())

    for file, ids in {"a": SOME[:50], "b": SOME[50:], "c": SOME[-1:]}.items():
        upload(f"bad/{file}", ids)
        upload(f"good/{file}", ids if file != "c" else ids[:0])
    assert "b and c both have a row for ID 99" in refused(f"s3://bucket/{table.name}/bad", "--part", "0/3")
    for part in "0/2", "1/2":
        cluster.run("import", f"s3://bucket/{table.name}/good", "--table", table.name, "--part", part)
    assert_rows(table, SOME, 1)


def test_of_an_id_that_repeats_within_a_file_the_last_row_holds(
    cluster: Cluster, table: embedps.Table, tmp_path: Path
) -> None:
    write(tmp_path / "a", np.tile(SOME, 3), np.arange(300), row_group_size=170)
    assert "200 rows gave way" in cluster.run("import", str(tmp_path), "--table", table.name).stdout
    assert_rows(table, SOME, SOME + 200)


@pytest.mark.parametrize("compression", ["lz4", "brotli"])
def test_decimal_ids_and_float16_are_read_from_the_named_columns(
    cluster: Cluster, table: embedps.Table, refused: Refused, tmp_path: Path, compression: str
) -> None:
    def write_ids(*ids: int) -> None:
        vectors = pa.FixedSizeListArray.from_arrays(np.array([0.5, -3, 65504], np.float16), 1)
        columns = {"USER": pa.array(map(Decimal, ids), pa.decimal128(20, 0)), "embedding": vectors}
        pq.write_table(pa.table(columns), tmp_path / "a", compression=compression)

    names = "--id-column", "user", "--vector-column", "embedding"
    write_ids(1, 2, 2**64)
    assert all(word in refused(tmp_path) for word in ('"USER"', '"embedding"', "--id-column"))
    assert "64 bits" in refused(tmp_path, *names)
    write_ids(7, -2, 2**64 - 1)
    cluster.run("import", str(tmp_path), "--table", table.name, *names)
    assert_rows(table, np.array([7, -2, -1]), [0.5, -3, 65504])


def test_pages_without_values_are_passed_over(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table, rows = client.table(name, 5), pa.table({"id": IDS, "vector": GRADIENTS.tolist()})
    pq.write_table(rows, tmp_path / "a", data_page_size=1, write_batch_size=3)
    cluster.run("import", str(tmp_path), "--table", name)
    assert_rows(table, IDS, GRADIENTS.ravel())


def test_the_error_for_another_width_names_both(refused: Refused, tmp_path: Path) -> None:
    pq.write_table(pa.table({"id": [1], "vector": [[0.5] * 37]}), tmp_path / "a")
    assert "a row has 37 values, and this table needs 1" in refused(tmp_path)
