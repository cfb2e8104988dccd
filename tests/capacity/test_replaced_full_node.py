"""docs/sizing.md: "Plan for rows to fill 85% of their room. That lets a new node replace a lost one." """

import time

import numpy as np

from cluster import StartCluster
from waiting import elapse


def replace_a_node(start_cluster: StartCluster, share: float) -> None:
    """One of four equal nodes is lost, and another joins under a new address."""
    cluster = start_cluster(
        4, shards=16, serve_arguments=["--memory-limit", "160MiB"], init_arguments=["--grace", "5s"]
    )

    def shares() -> dict[str, float]:
        return {it["address"]: it["row_bytes"] / it["memory_limit_bytes"] for it in cluster.status()["nodes"]}

    with cluster.connect() as client:
        table, first = client.table("t", 64), 0
        while (used := max(shares().values())) < share:
            rows = 10_000 if used < 0.7 else 1500
            table.push(np.arange(first, first + rows), np.ones((rows, 64), np.float32)).result()
            first += rows
    elapse(2, "fresh reports")
    before = shares()
    assert max(before.values()) < 0.85
    cluster.node(max(before, key=before.__getitem__)).wipe()
    elapse(8, "the grace period")
    cluster.add_node()
    deadline = time.monotonic() + 60
    while not (status := cluster.status())["healthy"]:
        assert time.monotonic() < deadline, f"filled to {list(before.values())}: {status['problems']}"
        elapse(0.5, "a pace")


def test_an_equal_node_replaces_a_lost_one_at_the_advised_fill(start_cluster: StartCluster) -> None:
    """Rows fill about 84% of their room."""
    replace_a_node(start_cluster, 0.835)
