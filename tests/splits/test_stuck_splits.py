"""A split that cannot end holds up no `alter`."""

import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from embedps import Lifetime
from slow_disks import slow_syncs

IDS, GRADIENTS = np.arange(400), np.ones((400, 8), np.float32)


@contextmanager
def split_under_training(cluster: Cluster) -> Iterator[None]:
    stop = threading.Event()

    def train() -> None:
        with cluster.connect() as client:
            table = client.table("t", 8)
            while not stop.wait(0.1):
                table.push(IDS, GRADIENTS).result(PATIENCE_S)

    trainer, command = threading.Thread(target=train), [PROGRAM, "split", "--shards", "2"]
    trainer.start()
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.DEVNULL) as split:
        try:
            yield
        finally:
            split.kill()
            stop.set()
            trainer.join()


def test_a_split_that_waits_for_a_node_holds_up_no_alter(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1, init_arguments=["--grace", "10m"])
    with cluster.connect() as client:
        table = client.table("t", 8)
        leaders = cluster.leader(0), cluster.catalog_leader()
        node = next(node for node in cluster.nodes if node not in leaders)
        # The slow disk only keeps the split from ending before the node is killed.
        with slow_syncs(node, 0.3), split_under_training(cluster):
            eventually(lambda: "splitting a shard" in cluster.logs(), "the split to begin")
            node.kill()
            for hours in range(1, 9):
                table.alter(lifetime=Lifetime(expire_after=3600 * hours if hours % 2 else None), timeout=75)
                table.push(IDS, GRADIENTS).result(PATIENCE_S)
