"""A number of shards that the cluster accepts must be one that it can serve."""

import re

import numpy as np
import pytest

from barriers import sizes_heard
from cluster import PATIENCE_S, Cluster, StartCluster


def three_nodes(start_cluster: StartCluster) -> Cluster:
    """Their memory would hold thousands of replicas."""
    arguments = ["--memory-limit", "4GiB", "--log-limit", "256MiB"]
    return start_cluster(3, serve_arguments=arguments, init_arguments=None)


def test_init_and_split_refuse_more_replicas_than_a_node_can_keep_fresh(start_cluster: StartCluster) -> None:
    cluster = three_nodes(start_cluster)
    init = cluster.run("init", "--nodes", "3", "--shards", "1025", check=False)
    assert init.returncode == 1 and "can keep only 1024 fresh" in init.stderr, init.stderr
    cluster.init(shards=4)
    sizes_heard(cluster)
    split = cluster.run("split", "--shards", "4096", check=False)
    assert split.returncode == 1 and re.search("at about 1024, .* keep fresh", split.stderr), split.stderr
    assert len(cluster.status()["shards"]) == 4


@pytest.mark.heavy
def test_three_nodes_serve_the_most_shards_that_they_accept(start_cluster: StartCluster) -> None:
    cluster, ids = three_nodes(start_cluster), np.arange(50_000)
    cluster.init(shards=1024)
    with cluster.connect() as client:
        table = client.table("t", dim=4, timeout=PATIENCE_S)
        table.push(ids, -np.ones((len(ids), 4), np.float32)).result(PATIENCE_S)
        assert (table.pull(ids, PATIENCE_S) == 1).all()
