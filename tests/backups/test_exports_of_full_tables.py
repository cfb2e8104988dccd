"""The export of a table that has reached its `max_rows` can be imported again."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import StartCluster

OPEN = pytest.mark.open_bug("The export of a full `max_rows` table may not fit a new one", always=False)


@pytest.mark.parametrize(
    ("where", "parts"),
    [
        ("another_cluster", 1),
        ("after_a_split", 1),
        ("control", 1),
        pytest.param("another_cluster", 2, marks=OPEN),
    ],
)
def test_a_full_tables_export_can_be_imported(
    start_cluster: StartCluster, tmp_path: Path, where: str, parts: int
) -> None:
    cluster = start_cluster(1, replicas=1, shards=12)
    with cluster.connect() as client:
        table = client.table("t", 32, lifetime=embedps.Lifetime(max_rows=1_000_000))
        for part in np.split(np.arange(2_000_000), 100):
            table.push(part, np.ones((len(part), 32), np.float32))
        client.flush()
        rows = table.stats()["rows"]
    cluster.run("export", "t", str(tmp_path))
    cluster.run("tables", "drop", "t")
    if where == "another_cluster":
        cluster = start_cluster(1, replicas=1, shards=12)
    elif where == "after_a_split":
        cluster.run("split", "--shards", "24")
    for nth in range(parts):
        cluster.run("import", str(tmp_path), "--part", f"{nth}/{parts}")
    with cluster.connect() as client:
        assert client.table("t").stats()["rows"] == rows
