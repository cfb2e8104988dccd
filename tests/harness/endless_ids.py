"""Trains bounded tables on endless new IDs while nodes fail, and prints each node's memory every minute.

`python tests/harness/endless_ids.py [MINUTES]` is not part of `make test`. The first node is never
restarted, so a leak shows there. It fails if a push is refused, a table passes its size, or a hot row loses
a push.
"""

import itertools
import sys
import time
from contextlib import closing

import numpy as np

import embedps
from cluster import PATIENCE_S, Cluster, Node
from process_memory import status_kib

MAX_ROWS = 150_000
STEPS_PER_S = 25
HOT = np.arange(200)
LIMITS = ["--memory-limit", "512MiB", "--log-limit", "256MiB"]
FAULTS = [(Node.kill, Node.start), (Node.pause, Node.resume), (Node.wipe, Node.start)]
FAULTS += [(Node.stop, Node.start), (Node.power_off, Node.start)]  # type: ignore[list-item]


def resident_mib(node: Node) -> float:
    return round(status_kib(node)["RssAnon"] / 1024, 1)


def run(cluster: Cluster, client: embedps.Client, minutes: int) -> None:
    lifetimes = [embedps.Lifetime(max_rows=MAX_ROWS), embedps.Lifetime(max_rows=MAX_ROWS, evict="lfu")]
    tables = [client.table(lifetime.evict, 32, lifetime=lifetime) for lifetime in lifetimes]
    dice, steps = np.random.default_rng(0), 0

    def train(until: float) -> None:
        nonlocal steps
        while time.monotonic() < until:
            steps += 1
            newest = 10**6 + 200 * steps
            ids = np.concatenate([HOT, newest + np.arange(200), newest - dice.integers(1, 10**5, 1600)])
            client.pull_many(dict.fromkeys(tables, ids), PATIENCE_S)
            gradients = np.full((len(ids), 32), -1, np.float32)
            client.push_many(dict.fromkeys(tables, (ids, gradients)), timeout=PATIENCE_S)
            time.sleep(1 / STEPS_PER_S)

    start = time.monotonic()
    for minute, (fault, mend) in zip(range(minutes), itertools.cycle(FAULTS)):
        node = cluster.nodes[minute % 3 if fault is Node.pause else 1 + minute % 2]
        train(start + 60 * minute + 10)
        fault(node)
        train(time.monotonic() + 5)
        mend(node)
        train(start + 60 * minute + 60)
        client.flush(PATIENCE_S)
        rows = sum(shard["rows"] for shard in cluster.wait_settled()["shards"])
        assert rows <= len(tables) * MAX_ROWS and all((table.pull(HOT) == steps).all() for table in tables)
        memory = [resident_mib(node) for node in cluster.nodes]
        print(f"minute {minute + 1}: {fault.__name__}, {steps} steps, {rows} rows, MiB {memory}", flush=True)
    cluster.verify()
    cluster.assert_none_has_exited()
    print("the replicas are identical, and no push was refused or lost")


if __name__ == "__main__":
    with closing(Cluster(serve_arguments=LIMITS)) as cluster:
        cluster.start()
        cluster.init()
        with cluster.connect() as client:
            run(cluster, client, int(sys.argv[1]) if sys.argv[1:] else 60)
