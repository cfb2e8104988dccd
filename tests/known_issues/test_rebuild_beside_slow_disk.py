"""Beside one slow disk, each change of members deposes the leader, and the rebuild starts over."""

import time
from contextlib import ExitStack

import numpy as np
import pytest

from cluster import StartCluster
from slow_disks import slow_syncs

IDS, GRADIENTS = np.arange(400), np.ones((400, 8), np.float32)


@pytest.mark.open_bug("Rebuilds and moves can stall or repeat", always=False)
@pytest.mark.parametrize(
    ("is_slow", "returns"),
    [(True, False), (False, True), (True, True)],
    ids=["control_stays_away", "control_quick_disks", "returns_empty"],
)
def test_pushes_go_on_while_an_empty_node_is_rebuilt_beside_a_slow_disk(
    start_cluster: StartCluster, is_slow: bool, returns: bool
) -> None:
    """Two of three nodes save a push in about 2 s. The return of the third must not stop that."""
    cluster = start_cluster(shards=12, init_arguments=["--grace", "10m"])
    lost, slow, _ = cluster.nodes
    table = cluster.connect().table("t", 8)
    table.push(IDS, GRADIENTS).result()
    lost.wipe()
    table.push(IDS, GRADIENTS).result()

    is_saved = True
    with ExitStack() as faults:
        if is_slow:
            faults.enter_context(slow_syncs(slow, 1.0))
        table.push(IDS, GRADIENTS).result()
        if returns:
            lost.start()
        deadline = time.monotonic() + 15
        try:
            while time.monotonic() < deadline:
                table.push(IDS, GRADIENTS).result(45)
        except TimeoutError:
            is_saved = False
        removals = sum(node.log.read_text().count("learner removed") for node in cluster.nodes)
    assert is_saved, f"no push was saved for 45 s, and {removals} new replicas were added and removed again"
