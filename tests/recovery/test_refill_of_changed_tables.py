"""`recover --from` with tables that were altered or set aside since the snapshot."""

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster, eventually
from embedps import Lifetime, Table
from test_recover_after_restore import lose_a_shard
from test_recover_from_snapshot import snapshot

IDS = np.arange(20_000)
HOT_IDS = IDS[:500]


def push(table: Table, ids: np.ndarray) -> None:
    table.push(ids, np.ones((len(ids), 1), np.float32)).result(PATIENCE_S)


def test_a_new_max_rows_holds_and_keeps_the_latest_rows(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    with cluster.connect() as client:
        push(table := client.table("t", 1, lifetime=Lifetime(expire_after=86_400)), IDS)
        push(clock := client.table("clock", 1, lifetime=Lifetime(expire_after=3)), HOT_IDS)
        eventually(lambda: clock.stats(PATIENCE_S)["rows"] == 0, "all shards to have counted three seconds")
        push(table, HOT_IDS)
        path = snapshot(cluster)
        table.alter(lifetime=Lifetime(expire_after=86_400, max_rows=4000))
    lose_a_shard(cluster)
    assert "from the SNAPSHOT" in cluster.run("recover", "--yes", "--from", path).stdout
    cluster.wait_healthy()
    with cluster.connect() as client:
        _, is_held = client.table("t").lookup(IDS, PATIENCE_S)
    assert is_held[HOT_IDS].all()
    assert is_held.sum() <= 4000


@pytest.mark.parametrize("change", ["--admit-after=5", "--wire=int8"])
def test_a_change_that_a_replay_would_show_is_refused(start_cluster: StartCluster, change: str) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    with cluster.connect() as client:
        push(client.table("t", 1), HOT_IDS)
    path = snapshot(cluster)
    cluster.run("tables", "alter", "t", change)
    lose_a_shard(cluster)
    done = cluster.run("recover", "--yes", "--from", path, check=False)
    assert done.returncode != 0 and "was altered since the snapshot" in done.stderr
    cluster.run("recover", "--yes", "--from", path, "--same-table", "t")


def test_a_table_that_was_set_aside_and_its_restored_copy_both_get_rows(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    with cluster.connect() as client:
        push(client.table("live", 1), HOT_IDS)
        path = snapshot(cluster)
        client.rename_table("live", "spoiled")
    cluster.run("restore", path)
    lose_a_shard(cluster)
    assert "--same-table" in cluster.run("recover", "--yes", "--from", path, check=False).stderr
    cluster.run("recover", "--yes", "--from", path, "--same-table", "live")
    cluster.wait_healthy()
    with cluster.connect() as client:
        for name in ("live", "spoiled"):
            assert (client.table(name).pull(HOT_IDS, PATIENCE_S) == -1).all()
