"""A default timeout lasts while a shard makes progress, and a given one ends the call on time."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from embedps._timeouts import Timeout, WhileServing
from slow_disks import slow_syncs
from tallies import connected
from wires import Proxies, settled_leader, worker
from wires import proxies as proxies

# It stands for the 30 s of a call without a timeout.
DEFAULT = WhileServing(3.0)
SLACK_S = 3
# All the rows take twice the timeout to cross the link.
BYTES_PER_S, ROWS = 4e6, np.ones((24_000, 256), np.float32)


def push_behind_one_in_the_background(client: embedps.Client, table: embedps.Table, timeout: Timeout) -> None:
    """As a step does after a prefetch. That push finds room only when the earlier ones have been saved."""
    connection = client._connection
    connection.push_in_background(lambda: connection.native.settle(PATIENCE_S), None)
    table.push([], ROWS[:0], timeout)


CALLS: dict[str, Callable[[embedps.Client, embedps.Table, Timeout], object]] = {
    "flush": lambda client, _, timeout: client.flush(timeout),
    "set_lr": lambda _, table, timeout: table.set_lr(0.5, timeout),
    "alter": lambda _, table, timeout: table.alter(wire="bfloat16", timeout=timeout),
    "step": push_behind_one_in_the_background,
    "close": lambda client, _, timeout: client.close(timeout),
}


@pytest.mark.parametrize("call", CALLS)
def test_only_a_default_timeout_outlasts_a_backlog_that_is_being_saved(
    start_cluster: StartCluster, proxies: Proxies, call: str
) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, prepare=proxies.attach)
    with worker(cluster) as client:
        table, proxies.bytes_per_s = client.table("t", ROWS.shape[1]), BYTES_PER_S
        pushes = [table.assign(ids, ROWS[ids]) for ids in np.array_split(np.arange(len(ROWS)), 24)]
        with pytest.raises(embedps.ShardUnavailable):
            client.flush(0.5)
        CALLS[call](client, table, DEFAULT)
        assert [it.exception(0) for it in pushes] == [None] * len(pushes)


@pytest.mark.parametrize("transfer", ["load", "restore"])
def test_a_transfer_outlasts_its_timeout_while_its_rows_are_being_saved(
    start_cluster: StartCluster, proxies: Proxies, tmp_path: Path, transfer: str
) -> None:
    cluster = start_cluster(1, shards=4, replicas=1, prepare=proxies.attach)
    with worker(cluster) as client:
        table = client.table("t", ROWS.shape[1])
        if transfer == "restore":
            table.load(ROWS)
            client.snapshot(tmp_path).result(PATIENCE_S)
        proxies.bytes_per_s = BYTES_PER_S
        if transfer == "restore":
            client.restore(tmp_path, DEFAULT.stall_s)
        else:
            table.load(ROWS, timeout=DEFAULT.stall_s)
        assert table.stats()["rows"] == len(ROWS)


def test_any_timeout_ends_a_push_at_a_leader_that_answers_and_commits_nothing(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(shards=1)
    with ExitStack() as stack:
        clients = [stack.enter_context(connected(cluster, max_unacknowledged=1)) for _ in range(200)]
        for client in clients:
            (table := client.table("t", ROWS.shape[1], timeout=PATIENCE_S)).push([7], ROWS[:1]).result()
        leader = settled_leader(cluster)
        for node in cluster.nodes:
            if node is not leader:
                stack.enter_context(slow_syncs(node, 100))
        table.push([7], ROWS[:1])
        for timeout in 1.0, DEFAULT:
            began = time.monotonic()
            with pytest.raises(embedps.ShardUnavailable):
                table.push([7], ROWS[:1], timeout)
            assert time.monotonic() - began < float(timeout) + SLACK_S
