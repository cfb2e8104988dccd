"""The counts for admission do not fill the disks."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from small_disks import mount
from snapshots import count


@pytest.mark.isolated
def test_counts_that_the_disks_cannot_hold_are_refused(
    start_cluster: StartCluster, mounts: list[Path]
) -> None:
    cluster = start_cluster(
        serve_arguments=["--memory-limit", "2GiB"], prepare=lambda node: mount(node, 200, mounts)
    )
    few, many = (embedps.Lifetime(admit_after=3, candidates=2**bits) for bits in (18, 23))
    with cluster.connect() as client:
        with pytest.raises(embedps.Error, match=r"`candidates`.*whose disk"):
            client.table("t", 4, lifetime=many)
        table = client.table("t", 4, lifetime=few)
        with pytest.raises(embedps.Error, match=r"`candidates`.*whose disk"):
            table.alter(lifetime=many)
        with pytest.raises(embedps.Error, match="disk"):
            client.clone_table("t", "clone", lifetime=many)
        for first in range(0, 6_000_000, 50_000):
            count(table, np.arange(first, first + 50_000)).result(PATIENCE_S)
