"""Many more pushes than a shard can save, and who gets served."""

import signal
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cluster import OWN_GROUP, StartCluster

WORKERS = 48
PATIENCE_S = 120


def test_the_worst_served_of_equal_workers_gets_half_the_medians_pushes(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1)
    ids, gradients = np.arange(2000), np.full((2000, 64), -1, np.float32)
    saved, all_connected = [0] * WORKERS, threading.Barrier(WORKERS + 1)
    stop = threading.Event()

    def work(worker: int) -> int:
        with cluster.connect() as client:
            table, pushes = client.table("t", dim=64), 0
            all_connected.wait(PATIENCE_S)
            while not stop.is_set():
                table.push(ids, gradients, timeout=PATIENCE_S)
                pushes += 1
                saved[worker] = pushes - client.stats()["unacknowledged_pushes"]
            client.flush(PATIENCE_S)
            return pushes

    with ThreadPoolExecutor(WORKERS) as pool:
        workers = [pool.submit(work, worker) for worker in range(WORKERS)]
        all_connected.wait(PATIENCE_S)
        deadline = time.monotonic() + PATIENCE_S
        while sum(saved) < 20 * WORKERS and time.monotonic() < deadline:
            time.sleep(0.05)
        counts = sorted(saved)
        stop.set()
        pushes = sum(worker.result() for worker in workers)
    print(counts)
    assert 2 * counts[0] >= statistics.median(counts) > 0
    with cluster.connect() as client:
        assert (client.table("t").pull(ids) == pushes).all()


JOB = """
import sys, threading, embedps, numpy as np

def work(table):
    ids = np.arange(32_000)
    ids = ids[table.shard_of(ids) == 0][:1000]
    gradients = np.ones((1000, 64), np.float32)
    for step in range(10**9):
        table.push(ids, gradients, timeout=120)
        if step == 3:
            all_pushing.release()

tables = [embedps.connect(timeout=120, max_unacknowledged=2).table("t") for _ in range(100)]
all_pushing = threading.Semaphore(0)
for table in tables:
    threading.Thread(target=work, args=[table], daemon=True).start()
print(all(all_pushing.acquire(timeout=120) for _ in tables), flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_the_offers_of_workers_that_are_gone_hold_up_nobody(start_cluster: StartCluster, fate: int) -> None:
    """There is room for one of these pushes at a time, so to wait out each dead worker's grant takes 50 s."""
    cluster = start_cluster(3, shards=16, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        table, ids = client.table("t", dim=64), np.arange(32_000, 64_000)
        ids = ids[table.shard_of(ids) == 0][:1000]
        command, pipe = [sys.executable, "-c", JOB], subprocess.PIPE
        with subprocess.Popen(
            command, env=cluster.environment, stdin=pipe, stdout=pipe, text=True, **OWN_GROUP
        ) as job:
            assert job.stdout and job.stdout.readline() == "True\n"
            job.send_signal(fate)
            try:
                table.push(ids, np.full((1000, 64), -1, np.float32)).result(timeout=15)
            finally:
                job.kill()
        assert (table.pull(ids) == 1).all()
