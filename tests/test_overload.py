"""Many more pushes than a shard can save, and who gets served."""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cluster import StartCluster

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
