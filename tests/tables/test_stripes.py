"""A large table is divided among a node's threads, and nothing shows how."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually

IDS = np.arange(40_000)
WORKERS, STEPS = 4, 30


def test_nodes_with_different_threads_hold_the_same_rows_and_pulls_see_whole_pushes(
    start_cluster: StartCluster,
) -> None:
    threads = iter([1, 2, 8])

    def prepare(node: Node) -> None:
        node.threads = next(threads)

    cluster = start_cluster(3, shards=1, prepare=prepare)

    def train(worker: int) -> None:
        random = np.random.default_rng(worker)
        with cluster.connect() as client:
            counts = client.table("counts", 1)
            # Its rows depend on the order of their pushes.
            model = client.table("model", 8, optimizer=embedps.Adam(lr=0.1), storage="float16")
            for _ in range(STEPS):
                ids = random.choice(IDS, 5000)
                gradients = random.standard_normal((len(ids), 8), dtype=np.float32)
                client.push_many(
                    {counts: (IDS, np.full((len(IDS), 1), -1, np.float32)), model: (ids, gradients)}
                )
                assert len(np.unique(counts.pull(ids, timeout=PATIENCE_S))) == 1

    for node in cluster.nodes:
        with ThreadPoolExecutor(WORKERS) as pool:
            training = pool.map(train, range(WORKERS))
            node.kill()
            node.wipe()
            node.start()
            list(training)
        cluster.wait_healthy()
        cluster.verify()
    with cluster.connect() as client:
        counts = client.table("counts")
        eventually(lambda: (counts.pull(IDS) == 3 * WORKERS * STEPS).all(), "every push")
