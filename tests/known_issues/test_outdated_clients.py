"""A worker's `Table` objects, while another client swaps, alters and restores the tables."""

import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

IDS = np.arange(100)
ONES = np.ones((len(IDS), 1), np.float32)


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
