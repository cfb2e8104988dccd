"""Alterations beside a partition and beside a rebuild."""

import time

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster, eventually
from embedps import Lifetime
from snapshots import count


@pytest.mark.open_bug("Rebuilds and moves can stall or repeat", always=False)
@pytest.mark.parametrize("setting", ["max_rows", pytest.param("expire_after", id="control")])
def test_a_rebuild_ends_while_a_tiny_table_is_altered(start_cluster: StartCluster, setting: str) -> None:
    """Each new `max_rows` of any table, even an empty one, makes the copy of the whole shard
    start over."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "2GiB"])
    with cluster.connect() as client:
        large, tiny = client.table("large", 8), client.table("tiny", 4, lifetime=Lifetime(**{setting: 1000}))
        for first in range(0, 6_000_000, 250_000):
            count(large, np.arange(first, first + 250_000))
        client.flush(PATIENCE_S)
        cluster.nodes[2].wipe()
        eventually(lambda: not cluster.status().get("healthy"), "the loss to show")
        cluster.nodes[2].start()
        deadline, value = time.monotonic() + 50, 1000
        while not cluster.status().get("healthy"):
            assert time.monotonic() < deadline, (
                f"{value - 1000} alterations have kept the rebuild from ending"
            )
            tiny.alter(lifetime=Lifetime(**{setting: (value := value + 1)}), timeout=PATIENCE_S)
            time.sleep(0.3)
