"""What eviction costs: a full table against one with room, when a tenth of each step's IDs are new.

    .venv/bin/python benchmarks/eviction.py

Each table gets three new nodes and is first given `--rows` rows. A step's other IDs are recent ones, with a
Zipf skew. Workers run without pause, and then at a fixed pace for the wait.
"""

import argparse
import json
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import numpy as np

import embedps

PROGRAM = Path(__file__).resolve().parent.parent / "target/release/embedps"
DIM, NEW_IDS, OLD_IDS = 64, 1000, 9000


def work(address: str, options: argparse.Namespace, period_s: float, worker: int) -> list[float]:
    """Returns each step's wait. All steps push ID 0, whose row then says how many were applied."""
    dice, waits = np.random.default_rng(worker), []
    ranks = (np.unique((options.rows / 2) ** dice.random(5 * OLD_IDS) // 1) for _ in range(100))
    old = [options.rows - dice.permutation(it)[: OLD_IDS - 1].astype(np.int64) for it in ranks]
    new = (int(time.time()) % 1000 * 100 + worker + 1 << 40) + np.arange(NEW_IDS)
    gradients = np.full((NEW_IDS + OLD_IDS, DIM), -1, np.float32)
    with embedps.connect(address, max_unacknowledged=4) as client:
        table, start = client.table("t"), time.monotonic()
        while (began := time.monotonic()) < start + options.seconds:
            ids = np.concatenate([[0], old[len(waits) % len(old)], new + len(waits) * NEW_IDS])
            table.pull(ids)
            table.push(ids, gradients)
            waits.append(time.monotonic() - began)
            time.sleep(max(0, start + len(waits) * period_s - time.monotonic()))
    return waits


def measure(options: argparse.Namespace, lifetime: embedps.Lifetime) -> str:
    up = [str(PROGRAM), "up", "--nodes", "3", "--port", "0", "--shards", "3", "--durability", "memory"]
    with subprocess.Popen(up, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as cluster:
        try:
            lines = (line for line in cluster.stdout or () if "EMBEDPS_ADDRESS=" in line)
            return train(next(lines).split("=")[1].strip(), options, lifetime)
        finally:
            cluster.terminate()


def train(address: str, options: argparse.Namespace, lifetime: embedps.Lifetime) -> str:
    def cpu_s() -> float:
        status = json.loads(subprocess.check_output([PROGRAM, "status", "--json", "--address", address]))
        times = [node["counters"]["cpu"] for node in status["nodes"]]
        return float(sum(it["secs"] + it["nanos"] / 1e9 for it in times))

    workers = range(options.workers)
    with embedps.connect(address) as client, ProcessPoolExecutor(len(workers), get_context("spawn")) as pool:
        table = client.table("t", DIM, lifetime=lifetime)
        # `load` would refuse to fill a table to its `max_rows`.
        for ids in np.array_split(np.arange(options.rows), 100):
            table.assign(ids, np.zeros((len(ids), DIM), np.float32))
        table.assign([0], np.zeros((1, DIM), np.float32))
        client.flush()
        began_s = cpu_s()
        steps = sum(map(len, pool.map(partial(work, address, options, 0), workers)))
        rows, spent_s = steps * (NEW_IDS + OLD_IDS), cpu_s() - began_s
        waits = np.concatenate(list(pool.map(partial(work, address, options, 0.05), workers)))
        stats = table.stats()
        time.sleep(0.2)
        assert (table.pull([0]) == steps + len(waits)).all(), "the hottest row has lost a push"
    return (
        f"{rows / options.seconds / 1e6:.2f} M rows/s, {spent_s / rows * 1e9:.0f} ns of server CPU a row, "
        f"paced wait {np.median(waits) * 1e3:.1f} ms, p99 {np.percentile(waits, 99) * 1e3:.1f}, "
        f"{stats['evicted']} evicted"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    for name, lifetime in [
        ("no max_rows", embedps.Lifetime()),
        ("with room", embedps.Lifetime(max_rows=5 * options.rows)),
        ("full, lru", embedps.Lifetime(max_rows=options.rows)),
        ("full, lfu", embedps.Lifetime(max_rows=options.rows, evict="lfu")),
    ]:
        print(f"{name}: {measure(options, lifetime)}", flush=True)


if __name__ == "__main__":
    main()
