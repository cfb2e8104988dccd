"""A rebuild ends however often a lifetime is altered."""

import time

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster, eventually
from embedps import Lifetime
from snapshots import count


@pytest.mark.heavy
@pytest.mark.parametrize("altered", ["tiny", "large"])
def test_a_rebuild_ends_while_a_table_is_altered(start_cluster: StartCluster, altered: str) -> None:
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "2GiB"])
    with cluster.connect() as client:
        large, tiny = client.table("large", 8), client.table("tiny", 4, lifetime=Lifetime(max_rows=1000))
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
            value += 1
            if altered == "tiny":
                tiny.alter(lifetime=Lifetime(max_rows=value), timeout=PATIENCE_S)
            else:
                large.alter(lifetime=Lifetime(expire_after=9999 if value % 2 else None), timeout=PATIENCE_S)
            count(tiny, np.arange(500) + 500 * value).result(PATIENCE_S)
            time.sleep(0.3)
    # It reads a checkpoint that was written among the alterations.
    cluster.nodes[2].restart()
    cluster.wait_settled()
    cluster.verify()
