"""A node that returns empty is not blamed for the shards that wait their turn."""

import time

import numpy as np
import pytest

from capped_links import limit_links, three_zones
from cluster import StartCluster


@pytest.mark.heavy
@pytest.mark.isolated
def test_a_sound_node_that_is_being_refilled_is_not_taken_for_stalled(start_cluster: StartCluster) -> None:
    """The grace period is short only to keep the test short."""
    cluster, _ = three_zones(start_cluster, "1GiB", shards=192, init_arguments=["--grace", "15s"])
    with cluster.connect() as client:
        client.table("rows", dim=64).load(np.ones((1_000_000, 64), np.float32), timeout=90)
    limit_links(cluster, 60)
    cluster.nodes[0].wipe()
    cluster.nodes[0].start()

    deadline = time.monotonic() + 70
    while time.monotonic() < deadline and not cluster.status().get("healthy"):
        blames = [
            line for line in cluster.logs(100_000).splitlines() if "has lagged and gained nothing" in line
        ]
        assert not blames, (
            f"a sound node that copies at the speed of its link was taken for stalled: {blames[0]}"
        )
        time.sleep(1)
