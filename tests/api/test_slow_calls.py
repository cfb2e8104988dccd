"""A worker can say which shard and node made its calls slow."""

import json

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from snapshots import count


def test_a_paused_node_and_its_shard_are_named(start_cluster: StartCluster) -> None:
    cluster, ids = start_cluster(2, shards=2, replicas=1), np.arange(100)
    node = cluster.leader(1)
    with cluster.connect() as client:
        table = client.table("t", 2)
        count(table, ids).result(PATIENCE_S)
        ids = ids[table.shard_of(ids) == 1]
        node.pause()
        handles = [count(table, ids), table.prefetch(ids)]
        with pytest.raises(embedps.ShardUnavailable):
            table.pull(ids, timeout=1)
        node.resume()
        for handle in handles:
            handle.result(PATIENCE_S)
        stats = json.loads(json.dumps(client.stats()))
    for calls in stats["slowest_pulls"], stats["slowest_pushes"]:
        assert (1, node.address) in [(it["shard"], it["node"]) for it in calls if it["seconds"] > 0.9]
