"""After a `recover` that may have undone an `alter`, a table deletes no row, and knows the cold ones."""

from pathlib import Path

import numpy as np

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually

HOT = np.arange(1000)


def train(table: embedps.Table, cold: np.ndarray) -> None:
    table.push(cold, np.full((len(cold), table.dim), -1, np.float32), timeout=PATIENCE_S).result(PATIENCE_S)
    table.push(HOT, np.full((len(HOT), table.dim), -1, np.float32), timeout=PATIENCE_S).result(PATIENCE_S)


def suspended_table(cluster: Cluster, dim: int) -> dict:
    """Returns the definition of the table "t", whose 2,500 rows have a bound of 4,000."""
    definition = {"dim": dim, "lifetime": embedps.Lifetime(max_rows=4000)}
    with cluster.connect() as client:
        train(client.table("t", **definition), np.arange(1000, 2500))
        client.table("unbounded", 1)
    assert 'UNCONFIRMED: "t".' in cluster.run("recover", "--yes", "--force", "all").stdout
    return definition


def test_no_copy_or_other_change_applies_the_bound(start_cluster: StartCluster, tmp_path: Path) -> None:
    definition = suspended_table(cluster := start_cluster(shards=2), 1)
    with cluster.connect() as client:
        train(table := client.table("t", **definition, timeout=PATIENCE_S), np.arange(2500, 20_000))
        table.alter(admit_after=2)
        cluster.run("tables", "alter", "t", "--admit-after=1", "--evict=lfu")
        client.clone_table("t", "clone")
        cluster.run("tables", "clone", "t", "other_clone", "--admit-after=2")
        client.snapshot(tmp_path / "snapshot", tables=["t"]).result(PATIENCE_S)
        client.restore(tmp_path / "snapshot")
        assert [client.table(it).stats()["rows"] for it in ("t", "clone", "other_clone")] == [20_000] * 3
        assert cluster.status()["unconfirmed"] == ["clone", "other_clone", "t"]

        # The operator's choice is later than the snapshot, and so outlasts it.
        client.table("t").alter(max_rows=50_000)
        client.restore(tmp_path / "snapshot")
        assert (client.table("t").lifetime.max_rows, client.table("t").stats()["rows"]) == (50_000, 20_000)
        cluster.run("tables", "confirm", "clone")
        assert client.table("clone").stats()["rows"] <= 4000 and client.table("clone").pull(HOT).all()
        assert cluster.status()["unconfirmed"] == ["other_clone"]


def test_a_table_that_has_far_outgrown_its_bound_is_rebuilt_reloaded_and_keeps_its_hot_rows(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """As one pool, its rows would not fit into a piece."""
    definition, count = suspended_table(cluster := start_cluster(shards=1), 512), 60_000
    with cluster.connect() as client:
        table = client.table("t", **definition, timeout=PATIENCE_S)
        for cold in np.array_split(np.arange(2500, count), 30):
            train(table, cold)
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
    cluster.nodes[0].wipe()
    cluster.nodes[0].start()
    eventually(lambda: cluster.status()["shards"][0]["healthy"], "the rebuild")
    cluster.run("recover", "--yes", "--force=0", "--from", str(tmp_path / "snapshot"), "--keep=0=snapshot")
    eventually(lambda: cluster.status()["shards"][0]["healthy"], "the rebuild")
    with cluster.connect() as client:
        table = client.table("t", timeout=PATIENCE_S)
        assert table.stats()["rows"] == count
        cluster.run("tables", "confirm", "t")
        assert table.stats(PATIENCE_S)["rows"] <= 4000 and table.pull(HOT).all()
    cluster.wait_healthy()
    cluster.verify()
