"""One push of new rows that the disks cannot hold must be refused, as the same rows in small pushes are."""

import contextlib
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import StartCluster
from small_disks import mount

DISK_MIB, DIM, ROWS_PER_MIB = 128, 256, 1024


@pytest.mark.open_bug("Moves, very large pushes and admission counts can fill the disks", always=False)
@pytest.mark.isolated
@pytest.mark.parametrize("push_mib", [2, 150], ids=["control", "one large push"])
def test_a_push_that_the_disks_cannot_hold_stops_no_other_table(
    start_cluster: StartCluster, mounts: list[Path], push_mib: int
) -> None:
    """Each case offers 300 MiB of new rows, until a push fails."""
    cluster = start_cluster(
        serve_arguments=["--memory-limit", "2GiB"], prepare=lambda node: mount(node, DISK_MIB, mounts)
    )
    greedy, modest = cluster.connect(), cluster.connect()
    large, small, rows = greedy.table("large", DIM), modest.table("small", 1), push_mib * ROWS_PER_MIB
    small.load(np.ones((100, 1)))
    with contextlib.suppress(embedps.Error, TimeoutError):
        for start in range(0, 300 * ROWS_PER_MIB, rows):
            large.push(np.arange(start, start + rows), np.ones((rows, DIM), np.float32)).result(15)
    with contextlib.suppress(embedps.Error):
        greedy.close(0)
    try:
        small.push(np.arange(100), np.ones((100, 1), np.float32)).result(30)
        is_saved = True
    except TimeoutError:
        is_saved = False
    with contextlib.suppress(embedps.Error):
        modest.close(0)
    status = cluster.run("status", check=False).stdout.partition("NODE ")[0]
    assert is_saved, f"one large push has stopped the updates of another table's existing rows:\n{status}"
