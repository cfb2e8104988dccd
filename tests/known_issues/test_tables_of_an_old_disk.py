"""`recover` takes tables that are long gone from one old replica, and a reader then gets zeros."""

import time
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import Cluster, StartCluster

DIM = 4
IDS = np.arange(100)

# A map remembers 32 leaders of the catalog.
pytestmark = pytest.mark.parametrize("elections", [20, 36], ids=["control_20_elections", "36_elections"])


def create_tables(cluster: Cluster) -> None:
    with cluster.connect() as client:
        for name in ("t", "dropped"):
            client.table(name, DIM).push(IDS, -np.ones((len(IDS), DIM), np.float32)).result()
    cluster.verify()


def replace_tables_and_elect(cluster: Cluster, snapshot: Path, elections: int) -> None:
    with cluster.connect() as client:
        client.drop_table("dropped")
        client.snapshot(snapshot).result()
        client.restore(snapshot)
    for nth in range(elections):
        leader = cluster.catalog_leader()
        leader.stop()
        leader.start()
        cluster.wait_healthy()
        # Only leaders that change the map count.
        cluster.run("repairs", "--grace", f"{100 + nth}s")


def recover_and_check(cluster: Cluster, table: embedps.Table) -> None:
    time.sleep(3)
    cluster.run("recover", "--yes")
    names = [it["name"] for it in cluster.wait_healthy()["tables"]]
    for _ in range(20):
        values = np.unique(table.pull(IDS)).tolist()
        assert values == [1], f"a pull lacks an acknowledged push, and the tables are now {names}"
        time.sleep(0.25)
    assert names == ["t"], "tables that were dropped or replaced have come back"


@pytest.mark.open_bug("`recover` of the catalog can bring back older tables", always=False)
def test_one_old_disk_brings_no_table_back(
    start_cluster: StartCluster, tmp_path: Path, elections: int
) -> None:
    """After a power cut, one node starts from a backup that was made before its last rebuild."""
    cluster = start_cluster(shards=1)
    create_tables(cluster)
    old = cluster.nodes[1]
    with cluster.connect() as reader:
        table = reader.table("t")
        backup = old.save_disk()
        cluster.leader(0).restart()
        old.wipe()
        old.start()
        cluster.wait_settled()
        replace_tables_and_elect(cluster, tmp_path / "snapshot", elections)
        assert (table.pull(IDS) == 1).all()

        for node in cluster.nodes:
            node.power_off()
        old.restore_disk(backup)
        cluster.start()
        recover_and_check(cluster, table)


@pytest.mark.open_bug("`recover` of the catalog can bring back older tables", always=False)
def test_a_node_that_was_long_away_brings_no_table_back(
    start_cluster: StartCluster, tmp_path: Path, elections: int
) -> None:
    """After a power cut, a machine that was given up boots again, and another never does."""
    cluster = start_cluster(4, shards=1)
    create_tables(cluster)
    away = cluster.replicas(0)[0]
    with cluster.connect() as reader:
        table = reader.table("t")
        away.power_off()
        cluster.leader(0).restart()
        cluster.run("repairs", "--grace", "2s")
        cluster.wait_settled(away_from=[away])
        cluster.run("repairs", "--grace", "60s")
        replace_tables_and_elect(cluster, tmp_path / "snapshot", elections)
        assert (table.pull(IDS) == 1).all()

        lost = cluster.replicas(0)[0]
        for node in cluster.nodes:
            node.power_off()
        for node in cluster.nodes:
            if node is not lost:
                node.start()
        recover_and_check(cluster, table)
