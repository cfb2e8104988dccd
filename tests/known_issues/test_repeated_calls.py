"""A call on a table times out on slow disks, and the same client goes on. No other client takes part."""

import contextlib
import time
from collections.abc import Iterator

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from slow_disks import slow_syncs

SYNC_S = 1.0
ONE = np.ones((1, 1), np.float32)

timeouts = pytest.mark.parametrize("timeout", [PATIENCE_S, SYNC_S / 3], ids=["control", "timed out"])


@contextlib.contextmanager
def slow_disks(cluster: Cluster) -> Iterator[None]:
    with contextlib.ExitStack() as slow:
        for node in cluster.nodes:
            slow.enter_context(slow_syncs(node, SYNC_S))
        yield


@pytest.mark.open_bug("Changes to a table that overlap or time out can undo each other", always=False)
@pytest.mark.parametrize("last", [0.25, 1.0], ids=["a third rate", "the old rate"])
@timeouts
def test_the_last_set_lr_holds(start_cluster: StartCluster, timeout: float, last: float) -> None:
    """A `set_lr` that has timed out overrules the same client's next one, which has returned."""
    cluster = start_cluster()
    with cluster.connect() as client:
        table = client.table("t", dim=1, optimizer=embedps.SGD(lr=1.0))
        with slow_disks(cluster):
            with contextlib.suppress(embedps.ShardUnavailable):
                table.set_lr(0.0, timeout)
            table.set_lr(last, PATIENCE_S)
            time.sleep(3 * SYNC_S)
        time.sleep(1)
        table.push([7], -ONE).result(PATIENCE_S)
        assert table.pull([7]).item() == last, "a push got the rate of an earlier call, which had raised"


@pytest.mark.open_bug("Changes to a table that overlap or time out can undo each other", always=False)
@timeouts
def test_a_swap_that_is_tried_again_as_advised_is_not_undone(
    start_cluster: StartCluster, timeout: float
) -> None:
    """An error that does not advise trying again passes too."""
    cluster = start_cluster()
    with cluster.connect() as client:
        client.table("main", dim=1).load(ONE)
        client.table("trial", dim=1).load(2 * ONE)
        try:
            with slow_disks(cluster):
                client.rename_table("trial", "main", swap=True, timeout=timeout)
        except embedps.Error as error:
            if "try again" not in str(error):
                return
            time.sleep(2)
            client.rename_table("trial", "main", swap=True)
        assert client.table("main").pull([0]).item() == 2, "the only swap that returned has swapped them back"
