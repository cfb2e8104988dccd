"""A split ends beside one slow disk."""

import pytest

from cluster import StartCluster, eventually
from slow_disks import slow_syncs
from test_stuck_splits import GRADIENTS, IDS, split_under_training

OPEN = pytest.mark.open_bug("A split may never end beside a very slow disk", always=False)


@pytest.mark.parametrize("delay_s", [0.1, pytest.param(1.0, marks=OPEN)], ids=["control", "slow"])
def test_a_split_ends_beside_one_slow_disk(start_cluster: StartCluster, delay_s: float) -> None:
    cluster = start_cluster(shards=1, init_arguments=["--grace", "10s"])
    with cluster.connect() as client:
        client.table("t", 8).push(IDS, GRADIENTS)
    slow = next(node for node in cluster.nodes if node is not cluster.leader(0))
    with slow_syncs(slow, delay_s), split_under_training(cluster):
        eventually(lambda: len(cluster.status().get("shards", [])) == 2, "400 rows to be split", 90)
