"""A worker's `Table` objects, while another client swaps, alters and restores the tables."""

import math
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

IDS = np.arange(100)
ONES = np.ones((len(IDS), 1), np.float32)
# It never closes its client, and goes on with the table that was not restored.
WORKER = """
import sys, time, numpy as np, embedps
client = embedps.connect()
first, second = map(client.table, sys.argv[1:])
ids, ones = np.arange(100), np.ones((100, 1), np.float32)
print(flush=True)
input()
ack = client.push_many({first: (ids, ones), second: (ids, ones)})
while not ack.done():
    time.sleep(0.05)
client.tables()
second.pull(ids)
"""


@pytest.mark.open_bug("A lost push can leave the exit code at 0", always=False)
@pytest.mark.parametrize("fault", ["control: dropped", "restored"])
def test_a_push_that_another_tables_restore_has_refused_is_not_lost_in_silence(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, fault: str
) -> None:
    """At exit, the failure is dismissed although the restore has not touched the second table."""
    first, second = client.table(name, dim=1), client.table(f"{name}-b", dim=1)
    client.snapshot(tmp_path, tables=[first]).result(PATIENCE_S)
    command, pipe = [sys.executable, "-c", WORKER, first.name, second.name], subprocess.PIPE
    with subprocess.Popen(
        command, env=cluster.environment, stdin=pipe, stdout=pipe, stderr=pipe, text=True
    ) as worker:
        assert worker.stdout and worker.stdout.readline()
        client.restore(tmp_path) if fault == "restored" else client.drop_table(name)
        if fault != "restored":
            # Every shard has heard of the drop once it has saved this.
            second.assign(IDS, 0 * ONES).result(PATIENCE_S)
        _, said = worker.communicate("\n", PATIENCE_S)
    is_saved = second.stats()["rows"] == len(IDS) and (second.changes().rows == -1).all()
    assert is_saved or (worker.returncode == 1 and said), "a push is lost, with no message and exit code 0"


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


@pytest.mark.open_bug("`stats(timeout=inf)` panics", always=False)
@pytest.mark.parametrize("timeout", [1e9, math.inf], ids=["control", "endless"])
def test_stats_takes_an_endless_timeout(client: embedps.Client, name: str, timeout: float) -> None:
    """Every other call takes it, and this one panics."""
    try:
        assert client.table(name, dim=1).stats(timeout)["rows"] == 0
    except embedps.Error as error:
        pytest.fail(f"stats() has panicked: {error}")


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
