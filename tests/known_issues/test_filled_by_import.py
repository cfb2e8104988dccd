"""The snapshot of a cluster that an import has filled does not fit back in."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually

pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")

DIM = 64


@pytest.mark.open_bug("Restores, imports and repairs can take the room that training needs", always=False)
@pytest.mark.parametrize("imports", [True, False], ids=["filled-by-imports", "control-filled-by-pushes"])
def test_the_snapshot_of_a_full_cluster_fits_it_once_it_is_emptied(
    start_cluster: StartCluster, tmp_path: Path, imports: bool
) -> None:
    """Rows are added until some are refused."""
    cluster = start_cluster(1, shards=8, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    client = cluster.connect()
    table, file = client.table("t", DIM), tmp_path / "rows.parquet"

    def add(ids: np.ndarray) -> bool:
        rows = np.ones((len(ids), DIM), np.float32)
        if not imports:
            return table.push(ids, rows).exception(PATIENCE_S) is None
        vectors = pa.FixedSizeListArray.from_arrays(pa.array(rows.ravel()), DIM)
        pq.write_table(pa.table({"id": ids, "vector": vectors}), file)
        return cluster.run("import", str(file), "--table", "t", check=False).returncode == 0

    assert not all(map(add, np.split(np.arange(1_024_000), 40)))
    with cluster.connect() as operator:
        held = operator.table("t").stats()["rows"]
        operator.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        operator.drop_table("t")
        eventually(lambda: cluster.nodes[0].status()["row_bytes"] < 1 << 20, "the drop")
        try:
            operator.restore(tmp_path / "snapshot")
        except embedps.SnapshotError as error:
            pytest.fail(f"its own snapshot of {held} rows does not fit the empty cluster: {error}")
        assert operator.table("t").stats()["rows"] == held
