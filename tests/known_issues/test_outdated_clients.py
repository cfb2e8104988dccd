"""A worker's `Table` objects, while another client swaps, alters and restores the tables."""

import time
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

IDS = np.arange(100)
ONES = np.ones((len(IDS), 1), np.float32)


@pytest.mark.open_bug("A table that exists can be called dropped or unavailable", always=False)
@pytest.mark.parametrize("is_restored", [False, True], ids=["control", "restored"])
def test_a_prefetch_goes_on_through_a_restore_while_nobody_waits(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, is_restored: bool
) -> None:
    """A small prefetch asks for the restored table only in `result`, which may be too late."""
    table = client.table(name, dim=1)
    table.push(IDS, ONES).result(PATIENCE_S)
    with cluster.connect() as operator:
        operator.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
        if is_restored:
            operator.restore(tmp_path)
    handle = table.prefetch(IDS, timeout=3)
    time.sleep(4)
    assert handle.exception(PATIENCE_S) is None, "healthy shards are called unavailable"
    assert (handle.result() == -1).all()


@pytest.mark.open_bug(
    "After an `alter`, an idle worker's next push is rounded to the former `wire`", always=False
)
@pytest.mark.parametrize("is_idle", [False, True], ids=["control", "idle"])
def test_an_idle_worker_takes_the_new_wire(
    cluster: Cluster, client: embedps.Client, name: str, is_idle: bool
) -> None:
    """The first calls after a pause use the old wire, however long ago it was altered."""
    table, row = client.table(name, dim=4, wire="int8"), np.array([[100, 0.25, -0.125, 0.0625]], np.float32)
    table.pull([7])
    time.sleep(1)
    with cluster.connect() as operator:
        altered = operator.table(name)
        altered.alter(wire="float32")
        for _ in range(10):
            time.sleep(0.5)
            table.pull([] if is_idle else [7])
        table.push([7], -row).result(PATIENCE_S)
        time.sleep(0.25)
        assert altered.pull([7]).tolist() == row.tolist(), "a push to a float32 table was rounded to int8"
