"""A client's restores, clones and forks, and a gateway's callers, reach its own cluster and no other."""

import multiprocessing
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from gateway import Failure, start_gateway
from snapshots import count, counts
from waiting import elapse


def make_anew(cluster: Cluster, node: Node) -> embedps.Client:
    """Gives the node's address to a cluster of its own with the same secret, where the rows of "t" are 1."""
    node.wipe()
    node.join = node.address
    node.start()
    cluster.run("init", "--address", node.address, "--nodes", "1", "--replicas", "1", "--shards", "2")
    client = embedps.connect(node.address, PATIENCE_S)
    count(client.table("t", 1)).result(PATIENCE_S)
    return client


def test_restores_clones_and_forks_follow_a_cluster_whose_first_address_is_anothers(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client, ExitStack() as closing:
        early, began = [closing.enter_context(cluster.connect()) for _ in range(4)], time.monotonic()
        table = client.table("t", 1)
        count(table)
        count(table)
        client.snapshot(tmp_path).result(PATIENCE_S)
        count(table).result(PATIENCE_S)
        heir = cluster.add_node()
        eventually(lambda: len(cluster.status()["nodes"]) == 2, "the new node to join")
        cluster.run("drain", cluster.nodes[0].address)
        for each in client, *early:
            each.tables()
        # A node exits if its --join leads to another cluster.
        heir.stop()
        heir.join = heir.address
        heir.start()
        with make_anew(cluster, cluster.nodes[0]) as neighbour:
            client.restore(tmp_path)
            assert counts(neighbour.table("t")) == {1}
            assert counts(table, client.clone_table("t", "copy")) == {2}

            def check() -> None:
                assert counts(table) == {2}

            (child := multiprocessing.get_context("fork").Process(target=check, daemon=True)).start()
            child.join(PATIENCE_S)
            assert child.exitcode == 0
            # Each client compares its addresses at a random time in its first minute.
            elapse(max(0, began + 61 - time.monotonic()), "the clients' first minute")
            assert all(counts(it.table("t")) == {2} for it in early)


def test_a_gateway_serves_no_cluster_that_has_taken_its_own_ones_address(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1)
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker:
        assert ranker.call("Check", {}) == {"status": "SERVING"}
        make_anew(cluster, cluster.nodes[0]).close()
        ranker.token = cluster.run("token", "--role=read").stdout.strip()
        with pytest.raises(Failure, match="restart the gateway"):
            ranker.lookup({"t": [7]})
        eventually(lambda: ranker.call("Check", {}) == {"status": "NOT_SERVING"}, "the gateway to say so")
