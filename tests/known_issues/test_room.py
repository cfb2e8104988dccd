"""Known limits of memory."""

import time
from pathlib import Path

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster
from tallies import connected, count, error_of
from test_filling_up import fill, fullest

SMALL = ["--memory-limit", "128MiB"]


@pytest.mark.open_bug("Restores, imports and repairs can take the room that training needs", always=False)
@pytest.mark.parametrize("share", [0.5, 0.72], ids=["control", "72%"])
def test_a_repair_fills_no_node_beyond_80_percent(start_cluster: StartCluster, share: float) -> None:
    """One of four nodes is lost."""
    cluster = start_cluster(4, shards=16, serve_arguments=SMALL, init_arguments=["--grace", "2s"])
    fill(cluster, share)
    before = fullest(cluster)
    cluster.nodes[3].wipe()
    time.sleep(20)
    after = fullest(cluster)
    with connected(cluster) as client:
        table = client.table("large")
        new = np.arange(table.stats()["rows"] // 2000 * 100).reshape(-1, 100) + 10**6
        refused = sum(error_of(lambda: count(table, ids).result(PATIENCE_S)) is not None for ids in new)  # noqa: B023
    assert after < 0.82, (
        f"{before:.0%} became {after:.0%}; of 5% more rows, {refused}/{len(new)} were refused"
    )


@pytest.mark.open_bug("Restores, imports and repairs can take the room that training needs", always=False)
@pytest.mark.parametrize("rows", [24_000, 14_000], ids=["control", "new-ids"])
def test_an_import_that_does_not_fit_changes_nothing(
    start_cluster: StartCluster, tmp_path: Path, rows: int
) -> None:
    """The table has 9,000 rows, and 16,000 fit. The control's file would not even fit alone."""
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    cluster = start_cluster(1, replicas=1, serve_arguments=SMALL)
    with connected(cluster) as client:
        table, before = client.table("large", 1024), 9000
        table.load(np.ones((before, 1024), np.float32))
        vectors = arrow.FixedSizeListArray.from_arrays(np.ones(rows * 1024, np.float32), 1024)
        parquet.write_table(
            arrow.table({"id": np.arange(rows) + 10**6, "vector": vectors}), tmp_path / "a.parquet"
        )
        assert cluster.run("import", str(tmp_path), "--table", "large", check=False).returncode != 0
        added = table.stats()["rows"] - before
        error = error_of(lambda: count(table, [10**9]).result(PATIENCE_S))
    assert not added, f"the failed import has left {added} of {rows} rows, and a new ID is told: {error}"
