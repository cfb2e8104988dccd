"""Workers find a shard by the map, so a move must not end while the catalog cannot record it."""

import subprocess

import numpy as np

from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from waiting import elapse


def three_sets(start_cluster: StartCluster) -> Cluster:
    """The catalog's nodes are too small for a shard, and a shard takes a second or so to copy."""
    cluster = start_cluster(9, init_arguments=None)
    for nth, node in enumerate(sorted(cluster.nodes, key=lambda it: it.address)):
        node.threads, node.arguments = 1, ["--memory-limit", "128MiB" if nth < 3 else "1GiB"]
        node.restart()
    cluster.init(shards=2)
    with cluster.connect() as client:
        client.table("ballast", 64).load(np.ones((600_000, 64), np.float32))
    cluster.wait_settled()
    return cluster


def test_a_shard_stays_in_sight_though_its_old_nodes_pause_in_turn(start_cluster: StartCluster) -> None:
    cluster, ids = three_sets(start_cluster), np.arange(1000)
    status = cluster.status()
    old, catalog = status["shards"][0]["replicas"], status["catalog"]["replicas"]
    assert not set(catalog) & {it for shard in status["shards"] for it in shard["replicas"]}
    paused = [cluster.node(it) for it in catalog if it != status["catalog"]["leader"]]
    sizes = {node: len(node.log.read_text()) for node in cluster.nodes}

    def logged(text: str) -> int:
        return sum(node.log.read_text()[size:].count(f"{text} shard=0 ") for node, size in sizes.items())

    with cluster.connect() as worker:
        table = worker.table("t", 1)
        ids = ids[table.shard_of(ids) == 0]
        ones = np.full((len(ids), 1), -1, np.float32)
        with subprocess.Popen([PROGRAM, "drain", *old], env=cluster.environment) as drain:
            eventually(lambda: logged("learner added"), "the move to begin")
            for node in paused:
                node.pause()
            drain.kill()
        eventually(lambda: logged("learner promoted") >= 3, "the copies", 40)
        table.push(ids, ones).result(PATIENCE_S)
        for node in map(cluster.node, old):
            node.pause()
            elapse(2, "a hiccup of one node")
            node.resume()
            elapse(0.5, "the next one comes later")
        table.push(ids, ones).result(PATIENCE_S)
        assert set(table.pull(ids, PATIENCE_S).flat) == {2}
        for node in paused:
            node.resume()
