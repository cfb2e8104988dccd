"""Once `split` has returned, the new shards' checkpoints have exact positions."""

import threading

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")
ROWS = 100


def push(table: embedps.Table, batch: int) -> None:
    table.push(batch * ROWS + np.arange(ROWS), -np.ones((ROWS, 1), np.float32), PATIENCE_S, batch=batch)


@pytest.mark.parametrize("split", ["while training", "before training"], ids=["training", "idle"])
def test_a_replay_after_recover_counts_each_batch_once(start_cluster: StartCluster, split: str) -> None:
    cluster = start_cluster(shards=1, init_arguments=["--durability", "memory"])
    splitter = threading.Thread(target=cluster.run, args=("split", "--shards", "24"))
    with embedps.connect(cluster.address, writer="w", timeout=PATIENCE_S) as client:
        table, end = client.table("t", 1, timeout=PATIENCE_S), 0
        splitter.start()
        if split == "before training":
            splitter.join()
        while splitter.is_alive() or end < 1000:
            push(table, end)
            end += 1
    for node in cluster.nodes:
        node.kill()
    cluster.start()
    print(cluster.run("recover", "--yes", "--empty").stdout)
    cluster.wait_healthy()
    with embedps.connect(cluster.address, writer="w", timeout=PATIENCE_S) as client:
        table = client.table("t", 1, timeout=PATIENCE_S)
        for batch in range(client.resume(table, timeout=PATIENCE_S), end):
            push(table, batch)
        client.flush(PATIENCE_S)
        assert np.unique(table.pull(np.arange(end * ROWS), PATIENCE_S)).tolist() == [1]
