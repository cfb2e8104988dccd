"""Known limits of memory."""

import time

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster
from tallies import connected, count, error_of
from test_filling_up import fill, fullest

SMALL = ["--memory-limit", "128MiB"]


@pytest.mark.open_bug("Restores, imports and repairs can take the room that training needs", always=False)
@pytest.mark.parametrize("share", [0.5, 0.72], ids=["control", "72%"])
def test_a_repair_fills_no_node_beyond_80_percent(start_cluster: StartCluster, share: float) -> None:
    """One of four nodes is lost."""
    cluster = start_cluster(4, shards=16, serve_arguments=SMALL, init_arguments=["--grace", "2s"])
    fill(cluster, share)
    before = fullest(cluster)
    cluster.nodes[3].wipe()
    time.sleep(20)
    after = fullest(cluster)
    with connected(cluster) as client:
        table = client.table("large")
        new = np.arange(table.stats()["rows"] // 2000 * 100).reshape(-1, 100) + 10**6
        refused = sum(error_of(lambda: count(table, ids).result(PATIENCE_S)) is not None for ids in new)  # noqa: B023
    assert after < 0.82, (
        f"{before:.0%} became {after:.0%}; of 5% more rows, {refused}/{len(new)} were refused"
    )
