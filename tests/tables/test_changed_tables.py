"""What a full cluster, a follower and a recovery do with tables that are altered, cloned and renamed."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from test_backups import count
from test_follow import Follow, contents, count_up, follow
from test_full_cluster import IDS, UNSEEN, fill, rows
from test_memory_limit import close_quietly

__all__ = ["follow"]  # a fixture


def test_a_full_cluster_refuses_a_clone_and_is_relieved_by_max_rows(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    fill(cluster)
    client, held = cluster.connect(), rows(cluster)
    table = client.table("stream")
    with pytest.raises(embedps.SnapshotError, match=r"nothing was cloned: .* drop another table"):
        client.clone_table("stream", "copy")
    with pytest.raises(embedps.Error, match=r'cannot alter table "stream": .*max_rows'):
        table.alter(lifetime=embedps.Lifetime(max_rows=2 * held))
    assert list(client.tables()) == ["stream"] and rows(cluster) == held

    table.alter(max_rows=held // 2, evict_at_random=True)
    assert count(table, IDS + UNSEEN).exception(PATIENCE_S) is None
    assert table.lookup(IDS + UNSEEN)[1].all()
    eventually(lambda: held // 3 < rows(cluster) <= held // 2, "the status to show the evictions")
    close_quietly(client)


def test_a_catalog_without_rows_of_its_own_lets_max_rows_relieve_a_full_node(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(3, shards=1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    fill(cluster)
    held, full = rows(cluster), cluster.leader(0)
    if cluster.catalog_leader() is full:
        full.pause()
        eventually(
            lambda: cluster.status().get("catalog", {}).get("leader") not in (None, full.address),
            "an election",
        )
        full.resume()
    with cluster.connect() as client:
        table = client.table("stream")
        table.alter(max_rows=held // 2, evict_at_random=True)
        assert held // 3 < table.stats(PATIENCE_S)["rows"] <= held // 2
        count(table, IDS + UNSEEN).result(PATIENCE_S)


def test_an_expiry_comes_and_goes(client: embedps.Client, name: str) -> None:
    kept, aging = (client.table(f"{name}-{nth}", dim=1) for nth in range(2))
    kept.alter(lifetime=embedps.Lifetime(expire_after=1))
    kept.alter(lifetime=embedps.Lifetime())
    for table in kept, aging:
        count(table, IDS).result(PATIENCE_S)
    aging.alter(lifetime=embedps.Lifetime(expire_after=2))
    eventually(lambda: not aging.lookup(IDS)[1].any(), "the rows to expire")
    assert kept.lookup(IDS)[1].all()


def test_a_follower_goes_by_the_name(start_cluster: StartCluster, follow: Follow) -> None:
    source, destination = start_cluster(1, replicas=1), start_cluster(1, replicas=1)
    with source.connect() as client:
        table = client.table("t", dim=4, wire="bfloat16")
        count_up(source)
        (follower := follow(source, destination, "t")).wait_until_level()
        table.alter(wire="float32")
        follower.kill()
        follow(source, destination, "t").wait_until_level()
        client.clone_table("t", "rival").delete(IDS[:500]).result(PATIENCE_S)
        count_up(source)
        client.rename_table("rival", "t", swap=True)
    eventually(lambda: contents(destination) == contents(source), "the copy of the other table")


def test_a_lost_shard_gets_each_tables_own_rows_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        for value, name in (1, "a"), (2, "b"):
            client.table(name, dim=1).assign(IDS, np.full((len(IDS), 1), value, np.float32), batch=value)
        client.snapshot(tmp_path).result(PATIENCE_S)
        client.rename_table("a", "b", swap=True).alter(lifetime=embedps.Lifetime(expire_after=3600))
    (lost := cluster.leader(0)).wipe()
    lost.start()
    cluster.run("recover", "--yes", "--from", str(tmp_path))
    cluster.wait_healthy()
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        for value, table in (2, client.table("a")), (1, client.table("b")):
            assert (table.pull(IDS, PATIENCE_S) == value).all() and client.resume(table) == value + 1
