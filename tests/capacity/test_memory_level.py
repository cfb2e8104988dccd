"""A small node's memory stays level once its tables are full. `endless_ids.py` watches that over hours."""

import itertools

import numpy as np

from cluster import PATIENCE_S, Node, StartCluster
from embedps import Lifetime
from endless_ids import FAULTS, LIMITS, MAX_ROWS, resident_mib


def test_memory_stays_level_under_new_ids_and_faults(start_cluster: StartCluster) -> None:
    """The first node is never restarted. Its tables are full before the first fault."""
    cluster, steps, resident = start_cluster(serve_arguments=LIMITS), itertools.count(), []
    with cluster.connect() as client:
        lifetimes = {it: Lifetime(max_rows=MAX_ROWS, evict=it) for it in ("lru", "lfu")}
        tables = [client.table(name, 32, lifetime=it) for name, it in lifetimes.items()]

        def train(count: int) -> None:
            for step in itertools.islice(steps, count):
                ids, gradients = np.arange(2000) + 2000 * step, np.ones((2000, 32), np.float32)
                client.pull_many(dict.fromkeys(tables, ids), PATIENCE_S)
                client.push_many(dict.fromkeys(tables, (ids, gradients)), timeout=PATIENCE_S)
            client.flush(PATIENCE_S)

        train(200)
        for nth, (fault, mend) in enumerate(FAULTS * 5):
            node = cluster.nodes[nth % 3 if fault is Node.pause else 1 + nth % 2]
            fault(node)
            train(30)
            mend(node)
            train(30)
            cluster.wait_settled()
            resident.append(resident_mib(cluster.nodes[0]))
    assert min(resident[-5:]) < min(resident[:5]) + 1, resident
