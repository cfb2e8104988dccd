"""A split gives no zone a majority of a new shard, where there are enough zones."""

import subprocess
from contextlib import suppress

import numpy as np

import embedps
from barriers import sizes_heard
from cluster import PATIENCE_S, PROGRAM, Cluster, Node, StartCluster


def crowded(cluster: Cluster) -> dict[int, str]:
    """The zones of each shard that has most of its replicas in one."""
    status = cluster.status()
    zone = {node["address"]: node["zone"] for node in status["nodes"]}
    zones = {it["id"]: "".join(sorted(zone[node] for node in it["replicas"])) for it in status["shards"]}
    return {shard: it for shard, it in zones.items() if 2 * max(map(it.count, it)) > len(it)}


def test_a_split_gives_no_zone_a_majority(start_cluster: StartCluster) -> None:
    """The only node of zone c has every shard, and so fills first. The split may be refused, or wait."""
    zones = iter("aabbc")

    def prepare(node: Node) -> None:
        node.arguments += ["--zone", next(zones), "--memory-limit", "128MiB"]

    cluster = start_cluster(5, shards=2, prepare=prepare)
    with cluster.connect() as client:
        table = client.table("t", 64, optimizer=embedps.SGD(lr=1.0))
        for first in range(0, 190_000, 2000):
            table.push(np.arange(2000) + first, np.ones((2000, 64), np.float32)).result(PATIENCE_S)
    sizes_heard(cluster)
    cluster.wait_settled()
    assert not crowded(cluster)
    with suppress(subprocess.TimeoutExpired):
        split = [PROGRAM, "split", "--shards", "4"]
        subprocess.run(split, env=cluster.environment, stdin=subprocess.DEVNULL, timeout=20)
    assert not crowded(cluster)
