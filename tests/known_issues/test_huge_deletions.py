"""A deletion that no node could take whole."""

import time

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster
from tallies import connected, count, error_of


@pytest.mark.open_bug("A large deletion that is in doubt can be applied in part", always=False)
@pytest.mark.parametrize("size", [100_000, 4_000_000], ids=["control", "huge"])
def test_a_deletion_that_is_in_doubt_is_applied_whole(start_cluster: StartCluster, size: int) -> None:
    """The client is closed as soon as the first row is gone."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "64MiB"])
    with cluster.connect() as reader, connected(cluster) as client:
        table, ids = reader.table("t", 1), np.arange(size)
        count(table, ids[::1000]).result(PATIENCE_S)
        client.table("t").delete(ids)
        deadline = time.monotonic() + PATIENCE_S
        while table.lookup(ids[::1000])[1].all():
            assert time.monotonic() < deadline
        error = error_of(lambda: client.close(0))
        time.sleep(2)
        assert table.stats()["rows"] == 0, f"rows are left, after: {error}"
