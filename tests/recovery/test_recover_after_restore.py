"""`recover` gives a table that was restored or cloned its own rows, or leaves its shards closed."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from snapshots import count, counts
from test_deleting import flip_a_byte
from test_recover_from_snapshot import destroy, snapshot
from test_tombstones import IN_MEMORY

BOTH_ARE_THE_SAME = ["--same-table", "live", "--same-table", "trial"]


def write_checkpoints(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.stop()
    cluster.start()
    cluster.wait_healthy()


def crash(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.kill()
    cluster.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")


def assert_closed_for(cluster: Cluster, table: str, *options: str) -> None:
    done = cluster.run("recover", "--yes", *options, check=False)
    assert done.returncode == 1 and "LEFT CLOSED" in done.stdout, done
    assert f'before the restore or clone of "{table}"' in done.stdout


def rows(cluster: Cluster, *names: str) -> list[set[float]]:
    cluster.wait_healthy()
    with cluster.connect() as client:
        return [counts(client.table(name)) for name in names]


def lose_a_shard(cluster: Cluster) -> None:
    catalog = cluster.catalog_leader()
    destroy([next(node for node in cluster.nodes if node is not catalog)])


@pytest.mark.parametrize("way", ["restore", "clone"])
def test_a_checkpoint_from_before_a_table_was_loaded_opens_no_shard(
    start_cluster: StartCluster, way: str
) -> None:
    cluster = start_cluster(shards=2, init_arguments=IN_MEMORY)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        path = snapshot(cluster)
        write_checkpoints(cluster)
        if way == "restore":
            client.restore(path)
        else:
            client.clone_table("t", "other", storage="float16")
            client.rename_table("other", "t", swap=True)
    crash(cluster)
    assert_closed_for(cluster, "t")
    if way == "restore":
        cluster.run("recover", "--yes", "--from", path, "--same-table", "t")
        assert rows(cluster, "t") == [{1}]
    else:
        assert 'cloned rows of "t"' in cluster.run("recover", "--yes", "--empty").stdout
        assert rows(cluster, "t", "other") == [{0}, {1}]


def test_a_later_checkpoint_does_though_tables_have_changed_since(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, init_arguments=IN_MEMORY)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        client.restore(snapshot(cluster))
        write_checkpoints(cluster)
        client.rename_table("t", "renamed")
        client.table("new", 1)
        client.rename_table("new", "newer")
    crash(cluster)
    cluster.run("recover", "--yes")
    assert rows(cluster, "renamed") == [{1}]


def test_a_replica_from_before_a_restore_opens_no_shard(start_cluster: StartCluster) -> None:
    cluster = start_cluster(4, shards=1)
    cluster.wait_settled()
    away, *others = cluster.replicas(0)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        path = snapshot(cluster)
        away.stop()
        old_disk = away.save_disk()
        away.start()
        cluster.wait_healthy()
        client.restore(path)
    away.kill()
    away.restore_disk(old_disk)
    destroy(others)
    away.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    assert_closed_for(cluster, "t")
    cluster.run("recover", "--yes", "--from", path, "--same-table", "t")
    assert rows(cluster, "t") == [{1}]


def train_past_a_snapshot(cluster: Cluster) -> str:
    """Counts table "t" up to 10, and returns a snapshot in which it is 1."""
    with cluster.connect() as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        path = snapshot(cluster)
        for _ in range(9):
            count(table).result(PATIENCE_S)
    cluster.verify()
    return path


@pytest.mark.parametrize("way_out", ["drop", "empty"])
def test_a_snapshot_replaces_no_checkpoint_for_the_sake_of_a_clone(
    start_cluster: StartCluster, way_out: str
) -> None:
    cluster = start_cluster(shards=2, init_arguments=IN_MEMORY)
    path = train_past_a_snapshot(cluster)
    write_checkpoints(cluster)
    with cluster.connect() as client:
        client.clone_table("t", "scratch")
    crash(cluster)
    assert_closed_for(cluster, "scratch", "--from", path)
    if way_out == "drop":
        cluster.run("tables", "drop", "scratch")
        cluster.run("recover", "--yes", "--from", path)
    else:
        cluster.run("recover", "--yes", "--from", path, "--empty")
    assert rows(cluster, "t") == [{10}]


def test_a_damaged_snapshot_does_not_cost_the_last_replica_that_missed_a_clone(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(4, shards=1, serve_arguments=["--memory-limit", "1GiB"])
    cluster.wait_settled()
    away, *others = cluster.replicas(0)
    path = train_past_a_snapshot(cluster)
    away.kill()
    with cluster.connect() as client:
        client.clone_table("t", "scratch")
    destroy(others)
    # The roomiest node would take the snapshot's rows.
    away.arguments = ["--memory-limit", "8GiB"]
    away.start()
    eventually(lambda: "CLOSED" in str(cluster.status().get("problems")), "a closed shard")
    size, file = max((it.stat().st_size, it) for it in Path(path).rglob("*") if it.is_file())
    flip_a_byte(file, size // 2)
    cluster.run("recover", "--yes", "--from", path, "--empty", check=False)
    cluster.run("recover", "--yes", "--empty")
    assert rows(cluster, "t") == [{10}]


@pytest.mark.parametrize("swaps_first", [False, True])
def test_tables_that_were_restored_and_swapped_do_not_get_each_others_rows(
    start_cluster: StartCluster, swaps_first: bool
) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    with cluster.connect() as client:
        count(client.table("live", 1)).result(PATIENCE_S)
        count(client.clone_table("live", "trial")).result(PATIENCE_S)
        path = snapshot(cluster)
        if not swaps_first:
            client.restore(path)
        client.rename_table("trial", "live", swap=True)
        if swaps_first:
            cluster.run("snapshot", later := str(cluster.folder / "later"))
            client.restore(later)
    lose_a_shard(cluster)
    done = cluster.run("recover", "--yes", "--from", path, *BOTH_ARE_THE_SAME, check=False)
    assert done.returncode != 0 and "may be those of either" in done.stderr, done
    if swaps_first:
        cluster.run("recover", "--yes", "--from", later, *BOTH_ARE_THE_SAME)
    else:
        cluster.run("recover", "--yes", "--from", path, "--same-table=live=trial", "--same-table=trial=live")
    assert rows(cluster, "live", "trial") == [{2}, {1}]


def test_a_half_restored_replica_does_not_keep_the_snapshot_out(start_cluster: StartCluster) -> None:
    """If the kill comes too late, the replica has all rows, and the outcome is the same."""
    cluster, size = start_cluster(4, shards=1), 400_000
    cluster.wait_settled()
    away = next(it for it in cluster.replicas(0) if it is not cluster.leader(0))
    others = [it for it in cluster.replicas(0) if it is not away]

    def applied() -> int:
        members = cluster.status()["shards"][0]["members"]
        return int(next(it["applied"] for it in members if it["node"] == away.address))

    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        client.table("t", 32).load(np.ones((size, 32), np.float32))
        path = snapshot(cluster)
        cluster.verify()
        before = applied()
        restoring = pool.submit(client.restore, path)
        while applied() < before + 3 and not restoring.done():
            pass
        away.kill()
        restoring.result(PATIENCE_S)
    destroy(others)
    away.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    cluster.run("recover", "--yes", "--from", path, "--same-table", "t")
    with cluster.connect() as client:
        assert counts(client.table("t"), ids=np.arange(0, size, 7)) == {1}
