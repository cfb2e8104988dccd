"""In memory mode, a node that has no replica of the catalog never looks at its disk."""

import time

import numpy as np
import pytest

from cluster import StartCluster
from slow_disks import delayed

CALLS = "pwritev,fdatasync,fsync"


@pytest.mark.open_bug("Alerts and `status` miss some overloads, stuck rebuilds and hung disks", always=False)
@pytest.mark.parametrize("has_catalog", [True, False], ids=["control", "without_the_catalog"])
def test_a_hung_disk_shows_in_memory_mode(start_cluster: StartCluster, has_catalog: bool) -> None:
    """Such a node writes no checkpoint for `recover`, and cannot stop without losing its rows."""
    cluster = start_cluster(6, init_arguments=["--durability", "memory"])
    catalog = cluster.status()["catalog"]["replicas"]
    node = next(it for it in cluster.nodes if (it.address in catalog) == has_catalog)
    assert node.status()["replicas"]
    with cluster.connect() as client:
        client.table("t", 8).push(np.arange(100), np.ones((100, 8), np.float32))

    is_reported, deadline = False, time.monotonic() + 45
    with delayed(node, "log-writer", CALLS, 300), delayed(node, "checkpoints", CALLS, 300):
        while not is_reported and time.monotonic() < deadline:
            time.sleep(1)
            problems = [it for it in cluster.run("status", check=False).stdout.splitlines() if it[:1] == "!"]
            is_reported = any(node.address in it and "disk" in it for it in problems)
    assert is_reported, "`status` has said nothing of a disk that has hung for 45 s"
