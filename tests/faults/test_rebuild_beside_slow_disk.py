"""Beside one slow disk, a change of members deposes no leader."""

import time

import numpy as np

from cluster import StartCluster
from slow_disks import slow_syncs

IDS, GRADIENTS = np.arange(400), np.ones((400, 8), np.float32)


def test_pushes_go_on_while_an_empty_node_is_rebuilt_beside_a_slow_disk(start_cluster: StartCluster) -> None:
    """Two of three nodes save a push in about 2 s. The return of the third must not stop that."""
    cluster = start_cluster(shards=12, init_arguments=["--grace", "10m"])
    lost, slow, _ = cluster.nodes
    table = cluster.connect().table("t", 8)
    table.push(IDS, GRADIENTS).result()
    lost.wipe()
    table.push(IDS, GRADIENTS).result()

    is_saved = True
    with slow_syncs(slow, 1.0):
        table.push(IDS, GRADIENTS).result()
        lost.start()
        deadline = time.monotonic() + 15
        try:
            while time.monotonic() < deadline:
                table.push(IDS, GRADIENTS).result(45)
        except TimeoutError:
            is_saved = False
        removals = sum(node.log.read_text().count("learner removed") for node in cluster.nodes)
    assert is_saved, f"no push was saved for 45 s, and {removals} new replicas were added and removed again"
