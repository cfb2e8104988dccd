"""Expiry keeps its bound on lateness in a busy shard, and does not hold that shard up."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from slow_disks import slow_syncs
from snapshots import count

LIFETIME_S = 16


@pytest.mark.open_bug("Rows can expire much later than `expire_after`", always=False)
@pytest.mark.parametrize("workers", [64, pytest.param(4, id="control")])
def test_expiry_is_on_time_while_pushes_wait_in_line(start_cluster: StartCluster, workers: int) -> None:
    """Each second of a shard's age lasts a second plus the wait in its line.

    Syncs of 50 ms give the shard the same throughput on any machine. The control saturates it too, but
    its line is short.
    """
    cluster, is_over = (
        start_cluster(shards=1, serve_arguments=["--memory-limit", "512MiB"]),
        threading.Event(),
    )
    saved: list[float] = []

    def train() -> None:
        with embedps.connect(cluster.address, PATIENCE_S) as worker:
            table = worker.table("busy")
            earlier = count(table, np.arange(4000))
            while not is_over.is_set():
                later = count(table, np.arange(4000))
                earlier.result(PATIENCE_S)
                saved.append(time.monotonic())
                earlier = later

    with cluster.connect() as client, ExitStack() as stack, ThreadPoolExecutor(workers) as pool:
        table = client.table("t", 4, lifetime=embedps.Lifetime(expire_after=LIFETIME_S))
        client.table("busy", 64)
        for node in cluster.nodes:
            stack.enter_context(slow_syncs(node, 0.05))
        calls = [pool.submit(train) for _ in range(workers)]
        try:
            eventually(lambda: len(saved) > workers, "the workers to be under way")
            count(table, [1]).result(PATIENCE_S)
            pushed = time.monotonic()
            while table.lookup([1])[1].item() and time.monotonic() - pushed < 60:
                time.sleep(0.1)
            lived_s = time.monotonic() - pushed
        finally:
            is_over.set()
        for call in calls:
            call.result()
    gap_s = np.diff(sorted(saved)).max()
    # One more second is for the polling, and for a busy machine.
    assert lived_s < LIFETIME_S * 9 / 8 + 2 + 1, (
        f"a row of {LIFETIME_S} s lived for {lived_s:.1f} s, though pushes were saved every {gap_s:.2f} s"
    )


@pytest.mark.open_bug("Upkeep can hold up training", always=False)
@pytest.mark.parametrize("others_s", [30 * 86_400, pytest.param(None, id="control")])
def test_sweeps_of_many_tables_hold_up_neither_steps_nor_expiry(
    start_cluster: StartCluster, others_s: int | None
) -> None:
    """Each of a second's 32 sweeps sorts a segment of every table with an expiry, though
    nothing there is due."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "1GiB"])
    with cluster.connect() as client:
        lifetime = embedps.Lifetime(expire_after=others_s)
        others = [client.table(f"other{nth}", 4, lifetime=lifetime) for nth in range(500)]
        for other in others:
            count(other, np.arange(3000))
        client.flush(PATIENCE_S)
        table = client.table("t", 4, lifetime=embedps.Lifetime(expire_after=LIFETIME_S))
        count(table, np.arange(150_000)).result(PATIENCE_S)
        pushed, steps_s, is_alive = time.monotonic(), [], True
        while is_alive and (began := time.monotonic()) - pushed < 60:
            count(others[0], [1]).result(PATIENCE_S)
            is_alive = table.lookup(np.arange(200), PATIENCE_S)[1].any()
            steps_s.append(time.monotonic() - began)
            time.sleep(0.2)
        lived_s, step_s = time.monotonic() - pushed, np.median(steps_s)
    assert step_s < 0.2 and lived_s < LIFETIME_S * 9 / 8 + 2 + 1, (
        f"a step of one row took {step_s:.2f} s, and rows of {LIFETIME_S} s lived for {lived_s:.1f} s"
    )
