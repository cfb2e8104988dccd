"""Imports and restores that do not fit are refused beforehand, and leave training its room."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from snapshots import count
from test_full_cluster import IDS, UNSEEN, fill

pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")

DIM = 64
SMALL = ["--memory-limit", "128MiB"]


def test_the_snapshot_of_a_cluster_that_plain_files_have_filled_fits_back_in(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=8, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        client.table("t", DIM)
    file = tmp_path / "rows.parquet"

    def add(ids: np.ndarray) -> bool:
        rows = np.ones((len(ids), DIM), np.float32)
        vectors = pa.FixedSizeListArray.from_arrays(pa.array(rows.ravel()), DIM)
        pq.write_table(pa.table({"id": ids, "vector": vectors}), file)
        return cluster.run("import", str(file), "--table", "t", check=False).returncode == 0

    assert not all(map(add, np.split(np.arange(1_024_000), 40)))
    with cluster.connect() as operator:
        held = operator.table("t").stats()["rows"]
        operator.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        operator.drop_table("t")
        eventually(lambda: cluster.nodes[0].status()["row_bytes"] < 1 << 20, "the drop")
        operator.restore(tmp_path / "snapshot")
        assert operator.table("t").stats()["rows"] == held


def test_the_snapshot_of_a_cluster_that_exports_have_filled_fits_back_in(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=8, replicas=1, serve_arguments=SMALL)
    with cluster.connect() as client:
        client.table("first", DIM).load(np.ones((12_000, DIM), np.float32))
        cluster.run("export", "first", export := str(tmp_path / "export"))
        for table in [client.table(f"t{nth}", DIM) for nth in range(30)]:
            if (last := cluster.run("import", export, "--table", table.name, check=False)).returncode:
                break
        assert "nothing was imported" in last.stderr
        held = {name: table.stats()["rows"] for name, table in client.tables().items()}
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        for name in held:
            client.drop_table(name)
        client.restore(tmp_path / "snapshot")
        assert {name: table.stats()["rows"] for name, table in client.tables().items()} == held


def test_an_import_is_judged_by_the_rows_that_it_adds(start_cluster: StartCluster, tmp_path: Path) -> None:
    """The table has 9,000 rows, and 16,000 fit."""
    cluster = start_cluster(1, replicas=1, serve_arguments=SMALL)
    vectors = pa.FixedSizeListArray.from_arrays(np.ones(14_000 * 1024, np.float32), 1024)

    def run(first_id: int) -> str:
        pq.write_table(
            pa.table({"id": np.arange(14_000) + first_id, "vector": vectors}), tmp_path / "a.parquet"
        )
        done = cluster.run("import", str(tmp_path / "a.parquet"), "--table", "large", check=False)
        return done.stdout + done.stderr

    with cluster.connect() as client:
        table = client.table("large", 1024)
        table.load(np.ones((9000, 1024), np.float32))
        assert "nothing was imported" in run(10**6)
        assert table.stats()["rows"] == 9000
        assert "Imported 14000 rows" in run(1000)
        assert table.stats()["rows"] == 15_000
        count(table, [10**9]).result(PATIENCE_S)


def test_a_snapshot_fills_its_cluster_only_beside_the_tables_that_it_was_taken_beside(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=SMALL)
    with cluster.connect() as client:
        count(client.table("earlier", DIM)).result(PATIENCE_S)
        fill(cluster)
        client.snapshot(tmp_path / "snapshot", tables=["stream"]).result(PATIENCE_S)
        client.drop_table("stream")
        count(later := client.table("later", DIM), IDS).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="nothing was restored"):
            client.restore(tmp_path / "snapshot")
        count(later, IDS + UNSEEN).result(PATIENCE_S)
        client.drop_table("later")
        client.restore(tmp_path / "snapshot")
        assert (client.table("stream").pull(IDS) == 1).all()
