"""Snapshots and restores wait by their own timeout, and no longer."""

import itertools
import time
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from snapshots import IDS, SHORT_LEASE, counters, counts, stored_rows


def test_a_restore_waits_for_the_catalog_by_its_own_timeout(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster()
    with cluster.connect() as client:
        client.snapshot(tmp_path, tables=counters(client)).result(PATIENCE_S)
    for node in cluster.nodes[1:]:
        node.kill()
    began = time.monotonic()
    assert (
        "nothing was restored" in cluster.run("restore", str(tmp_path), "--timeout", "1", check=False).stderr
    )
    assert time.monotonic() - began < 20, "it has waited as long as the commands that have no timeout"


def test_a_restore_that_reaches_no_node_says_so_by_its_own_timeout(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, words = start_cluster(1, replicas=1), "nothing was restored: cannot connect"
    with cluster.connect() as client:
        cluster.nodes[0].pause()
        began = time.monotonic()
        failed = cluster.run("restore", str(tmp_path), "--timeout", "1", check=False)
        assert time.monotonic() - began < 10, "it has waited as long as with the default timeout"
        assert words in failed.stderr
        with pytest.raises(embedps.SnapshotError, match=words):
            client.restore(tmp_path, timeout=1)


@pytest.mark.parametrize("call", ["snapshot", "restore"])
def test_a_shard_whose_nodes_hang_is_waited_for_by_the_calls_own_timeout(
    start_cluster: StartCluster, tmp_path: Path, call: str
) -> None:
    cluster = start_cluster(5, shards=10, init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        tables = counters(client)
        client.snapshot(tmp_path / "restore").result(PATIENCE_S)
        status = cluster.wait_settled()
        pairs = (pair for shard in status["shards"] for pair in itertools.combinations(shard["replicas"], 2))
        # The catalog keeps its majority and its leader.
        others, leader = set(status["catalog"]["replicas"]), cluster.catalog_leader().address
        hung = [cluster.node(it) for it in next(it for it in pairs if leader not in it and set(it) - others)]
        for node in hung:
            node.pause()
        began = time.monotonic()
        with pytest.raises(embedps.SnapshotError, match="gave up waiting"):
            getattr(client, call)(tmp_path / call, timeout=1)
        assert time.monotonic() - began < 8, "it has waited for each node by a patience of its own"
        for node in hung:
            node.resume()
        assert counts(*tables) == {1}
        client.snapshot(tmp_path / "later").result(PATIENCE_S)
        client.restore(tmp_path / "later")
        eventually(lambda: stored_rows(cluster) == 2 * len(IDS), "the replaced rows to be freed")
