"""Loads, clones and snapshots of tables with lifetimes keep what they promise to keep, or say that they
do not."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster
from snapshots import count


@pytest.mark.open_bug("Backups can fail needlessly", always=False)
@pytest.mark.parametrize("clones", [6, pytest.param(3, id="control")])
def test_a_few_clones_at_once_end_no_snapshot_and_no_clone(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, clones: int
) -> None:
    """The fifth cut of a table ends the oldest, though the documents allow 64 at once."""
    count(client.table(name, 16), np.arange(100_000))
    ticket = client.cut(tables=[name])
    with ExitStack() as stack, ThreadPoolExecutor(clones) as pool:
        others = [stack.enter_context(cluster.connect()) for _ in range(clones)]
        calls = [pool.submit(other.clone_table, name, f"{name}-{nth}") for nth, other in enumerate(others)]
        errors = [error for call in calls if (error := call.exception())]
    try:
        client.snapshot(tmp_path, ticket=ticket).result(PATIENCE_S)
    except embedps.SnapshotError as error:
        pytest.fail(f"clones have ended the snapshot, and {len(errors)} of each other: {error}")
    assert not errors, "clones have ended each other"
