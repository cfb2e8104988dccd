"""A number of shards that the cluster accepts must be one that it can serve."""

import subprocess
from contextlib import suppress

import numpy as np
import pytest

import embedps
from cluster import PROGRAM, StartCluster
from waiting import elapse


def check(start_cluster: StartCluster, shards: int) -> None:
    arguments = ["--memory-limit", "4GiB", "--log-limit", "256MiB"]
    cluster = start_cluster(3, serve_arguments=arguments, init_arguments=None)
    with suppress(subprocess.TimeoutExpired):
        init = [PROGRAM, "init", "--nodes", "3", "--shards", str(shards)]
        done = subprocess.run(init, env=cluster.environment, capture_output=True, text=True, timeout=30)
        if done.returncode and "shards" in done.stderr and not cluster.status().get("shards"):
            return
    ids, failure = np.arange(50_000), None
    with cluster.connect() as client:
        table = client.table("t", dim=4, timeout=30)
        table.push(ids, -np.ones((len(ids), 4), np.float32)).result(30)
        # Nothing else happens in the cluster meanwhile.
        for _ in range(3):
            elapse(5, "in which the replicas could become fresh")
            try:
                assert (table.pull(ids, 15) == 1).all()
                return
            except embedps.ShardUnavailable as error:
                failure = str(error)[:300]
    raise AssertionError(
        f"an idle cluster with all its nodes up acknowledged a push, and serves no pull of it: {failure}"
    )


@pytest.mark.open_bug("`init` accepts more shards than a few nodes can serve", always=False)
def test_three_nodes_serve_4096_shards_or_refuse_them(start_cluster: StartCluster) -> None:
    """`init` accepts a quarter of the most shards, and no replica ever holds a lease."""
    check(start_cluster, 4096)


def test_control_three_nodes_serve_512_shards(start_cluster: StartCluster) -> None:
    """An eighth of those shards."""
    check(start_cluster, 512)
