"""A client that outlives the nodes whose addresses it was given."""

import numpy as np
import pytest

from cluster import eventually
from waiting import elapse


def pull_after_a_move_to_new_machines(cluster, is_idle):
    with cluster.connect() as client:
        table, old = client.table("movies", dim=1), list(cluster.nodes)
        table.load(np.ones((10, 1), np.float32))
        for _ in range(3):
            cluster.add_node()
        eventually(lambda: sum(it["up"] for it in cluster.status()["nodes"]) == 6, "the new nodes to join")
        eventually(
            lambda: not cluster.run("drain", *(it.address for it in old), check=False).returncode, "the drain"
        )
        for _ in range(10):
            if not is_idle:
                table.pull(range(10))
            elapse(1, "the time until the old nodes are stopped")
        for node in old:
            node.stop()
        assert table.pull(range(10)).sum() == 10


@pytest.mark.open_bug("An idle client does not find a cluster that has moved to new machines")
def test_an_idle_client_follows_its_cluster_to_new_machines(start_cluster):
    """It is connected throughout, and makes no call while the old nodes are drained."""
    pull_after_a_move_to_new_machines(start_cluster(), is_idle=True)


def test_a_busy_client_follows_its_cluster_to_new_machines_control(start_cluster):
    """It pulls between the drain and the old nodes' stop."""
    pull_after_a_move_to_new_machines(start_cluster(), is_idle=False)
