"""Known limits of memory."""

import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from cluster import PATIENCE_S, PROGRAM, StartCluster, eventually
from tallies import connected, count, error_of
from test_filling_up import fill, fullest
from test_recover_plans import shard_apart_from_the_catalog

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


@pytest.mark.open_bug("Alerts and `status` miss some overloads, stuck rebuilds and hung disks", always=False)
@pytest.mark.parametrize("is_staged", [False, True], ids=["control", "staged"])
def test_status_says_that_a_copy_lacks_memory(
    start_cluster: StartCluster, tmp_path: Path, is_staged: bool
) -> None:
    """The catalog is lost during a restore, or in the control after it. A small node then copies."""
    cluster = start_cluster(6, shards=2, serve_arguments=["--memory-limit", "512MiB", "--log-limit", "64MiB"])
    shard, path = shard_apart_from_the_catalog(cluster), str(tmp_path / "snapshot")
    small, catalog = cluster.replicas(shard)[0], cluster.status()["catalog"]["replicas"]
    with start_cluster(1, replicas=1).connect() as elsewhere:
        elsewhere.table("large", 64).load(np.ones((900_000, 64), np.float32))
        elsewhere.snapshot(path).result(PATIENCE_S)
    with connected(cluster) as client:
        live = client.table("live", 64)
        count(live, ids := np.flatnonzero(live.shard_of(np.arange(20_000)) == shard)).result(PATIENCE_S)
        small.stop()
        with subprocess.Popen([PROGRAM, "restore", path], env=cluster.environment) as restore:
            if is_staged:
                eventually(lambda: cluster.status()["shards"][shard]["rows"] > 220_000, "half of the rows")
            else:
                assert restore.wait(PATIENCE_S) == 0
            for address in catalog:
                cluster.node(address).kill()
            restore.kill()
        assert any(it["name"] == "large" for it in cluster.status()["tables"]) != is_staged
        for _ in range(60):
            count(live, ids).result(PATIENCE_S)
    small.arguments = ["--memory-limit", "64MiB"]
    small.start()
    eventually(lambda: "copying the shard" in small.log.read_text(), "the copy")
    time.sleep(10)
    about = [it for it in cluster.status()["problems"] if small.address in it]
    assert not about or "memory" in str(about), f"the copy stands still, and status only says: {about}"
