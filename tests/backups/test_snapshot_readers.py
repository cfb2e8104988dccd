"""A snapshot's folder reads as its rows in other programs, and still restores the admission counts."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S

duckdb, pd, pl = map(pytest.importorskip, ["duckdb", "pandas", "polars"])

READERS = {
    "pandas": lambda folder: pd.read_parquet(folder).to_dict("records"),
    "DuckDB": lambda folder: records(duckdb.sql(f"SELECT * FROM '{folder}/*.parquet'")),
    "Polars": lambda folder: pl.read_parquet(folder / "*.parquet").to_dicts(),
}
# The first has the fewest columns, since readers take those of the first file.
KINDS = [
    (embedps.SGD(1.0), embedps.Lifetime(admit_after=2)),
    (embedps.Adam(0.1), embedps.Lifetime(admit_after=2, expire_after=86_400)),
    (embedps.SGD(1.0), embedps.Lifetime()),
]


def records(relation: Any) -> list[dict[str, Any]]:
    return [dict(zip(relation.columns, row, strict=True)) for row in relation.fetchall()]


def push(table: embedps.Table, count: int) -> None:
    table.push(np.arange(count), np.ones((count, table.dim), np.float32)).result(PATIENCE_S)


@pytest.mark.parametrize(
    "kinds",
    [[2], [0], [1], [0, 1, 2], [0, 1, 2] * 2],
    ids=["control", "admission", "expiry", "three", "shared"],
)
def test_a_snapshot_reads_as_its_rows(
    client: embedps.Client, name: str, tmp_path: Path, kinds: list[int]
) -> None:
    """Only two IDs are pushed twice, so some shards have counts and no row."""
    tables = [
        client.table(f"{name}-{nth}", 2 + nth, optimizer=KINDS[kind][0], lifetime=KINDS[kind][1])
        for nth, kind in enumerate(kinds)
    ]
    ids, expected = np.arange(1000), []
    for nth, table in enumerate(tables):
        push(table, 1000)
        push(table, 2)
        rows, found = table.lookup(ids)
        expected += [(nth, key, rows[key].tolist()) for key in ids[found].tolist()]
    client.snapshot(tmp_path, tables=tables).result(PATIENCE_S)

    for reader, read in READERS.items():
        rows = read(tmp_path)
        assert len(rows) == len(expected), reader
        assert sorted((it.get("table", 0), it["id"], list(it["vector"])) for it in rows) == expected, reader
        adam = [it for it in rows if kinds[it.get("table", 0)] == 1]
        assert all(len(it["state"]) == 2 * len(it["vector"]) + 1 for it in adam), reader

    client.restore(tmp_path)
    for table in tables:
        push(table, 500)
        assert table.lookup(ids[:500])[1].all(), "the restore has lost the admission counts"
