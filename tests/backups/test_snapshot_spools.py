"""Old rows go to the disk, so a snapshot survives whatever training does while it is written."""

import os
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from test_backups import count

LONG_LEASE = ["--grace", "1h"]
DIM = 256


def spools(cluster: Cluster) -> list[int]:
    return [len(list(node.data.glob("spools/*"))) for node in cluster.nodes]


def steps(rows: int) -> list[np.ndarray]:
    return np.array_split(np.arange(rows), rows // 3000)


def await_writers(cluster: Cluster, most_bytes: int) -> None:
    """A machine that stands still is a slow disk, which may cost a cut."""
    eventually(
        lambda: all(node.status()["row_bytes"] < most_bytes for node in cluster.nodes),
        "old rows to be written",
    )


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_two_cuts_of_a_nearly_full_cluster_outlast_all_their_rows_and_a_node(
    start_cluster: StartCluster, tmp_path: Path, durability: str
) -> None:
    cluster = start_cluster(
        shards=2,
        serve_arguments=["--memory-limit", "256MiB"],
        init_arguments=[*LONG_LEASE, "--durability", durability],
    )
    limit_bytes = cluster.nodes[0].status()["memory_limit_bytes"]
    rows = limit_bytes * 9 // 10 // (4 * DIM + 40)
    with cluster.connect() as client:
        table = client.table("t", DIM)
        for ids in steps(rows):
            count(table, ids).result(PATIENCE_S)
        cluster.wait_settled()
        tickets = [client.cut()]
        count(table, np.arange(100)).result(PATIENCE_S)
        tickets.append(client.cut())
        for nth, ids in enumerate(steps(rows)):
            (count(table, ids) if nth % 8 else table.delete(ids)).result(PATIENCE_S)
            await_writers(cluster, table.stats()["bytes"] + (10 << 20))
        assert spools(cluster) == [2, 2, 2], "the cuts of a shard do not share their old rows"
        assert not any("at the memory limit" in node.log.read_text() for node in cluster.nodes)

        cluster.nodes[0].kill()
        for nth, ticket in enumerate(tickets):
            client.snapshot(tmp_path / str(nth), ticket=ticket).result(PATIENCE_S)
        cluster.nodes[0].start()
        eventually(lambda: spools(cluster) == [0, 0, 0], "the spools to be deleted")
        cluster.wait_settled()
        for nth in range(2):
            client.drop_table("t")
            client.restore(tmp_path / str(nth))
            table = client.table("t")
            assert table.stats()["rows"] == rows
            for ids in steps(rows):
                assert (table.pull(ids, PATIENCE_S) == 1 + nth * (ids < 100)[:, None]).all()


def test_a_disk_that_fails_costs_the_snapshot_and_no_push(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, init_arguments=LONG_LEASE)
    node = cluster.nodes[0]
    with cluster.connect() as client:
        count(table := client.table("t", DIM), ids := np.arange(6000)).result(PATIENCE_S)
        ticket = client.cut()
        (node.data / "spools").rmdir()
        count(table, ids).result(PATIENCE_S)
        eventually(lambda: "giving up a snapshot" in node.log.read_text(), "the node to give it up")
        with pytest.raises(embedps.SnapshotError, match="its disk failed to keep the rows"):
            client.snapshot(tmp_path, ticket=ticket).result(PATIENCE_S)
        count(table, ids).result(PATIENCE_S)
        assert (table.pull(ids, PATIENCE_S) == 3).all()


@pytest.mark.parametrize("limit", ["1GiB", "256MiB"])
def test_a_snapshot_that_outgrows_its_memory_on_a_stuck_disk_fails_and_no_push_is_refused(
    start_cluster: StartCluster, tmp_path: Path, limit: str
) -> None:
    cluster = start_cluster(
        1, replicas=1, serve_arguments=["--memory-limit", limit], init_arguments=LONG_LEASE
    )
    node = cluster.nodes[0]
    # A row takes 4 KiB. These are 160 MiB, or three quarters of what the node allows.
    rows = min(40_000, node.status()["memory_limit_bytes"] * 3 // 4 // 4096)
    chunks = np.array_split(np.arange(rows), 40)
    with cluster.connect() as client:
        wide = client.table("wide", 1024)
        for ids in chunks:
            count(wide, ids).result(PATIENCE_S)
        # Whoever opens a pipe that nobody reads waits for ever.
        for number in range(8):
            os.mkfifo(node.data / "spools" / f"{number}.spool")
        ticket = client.cut()
        for ids in chunks:
            count(wide, ids).result(PATIENCE_S)
        eventually(lambda: "giving up a snapshot" in node.log.read_text(), "the node to give it up")
        with pytest.raises(embedps.SnapshotError, match="disk"):
            client.snapshot(tmp_path, ticket=ticket).result(PATIENCE_S)
        assert (wide.pull(np.arange(0, rows, 50), PATIENCE_S) == 2).all()
        assert "at the memory limit" not in node.log.read_text()
