"""A healthy cluster must come back from an orderly stop, whatever its log has passed through."""

import numpy as np

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually

SHARDS, DIM, CHUNK = 4, 256, 1000
# Nine tenths of what a node of 96 MiB may hold.
NODE_ROWS = 44_000


def fill(table: embedps.Table, rows: int) -> None:
    for start in range(0, rows, CHUNK):
        table.assign(np.arange(start, start + CHUNK), np.ones((CHUNK, DIM), np.float32)).result(PATIENCE_S)


def test_a_cluster_that_has_shrunk_after_a_drop_restarts(start_cluster: StartCluster) -> None:
    """No node has room for its first shard's dropped table beside the shards that it has gained."""

    def prepare(node: Node) -> None:
        node.threads = 1

    cluster = start_cluster(
        3 * SHARDS, shards=SHARDS, serve_arguments=["--memory-limit", "96MiB"], prepare=prepare
    )
    staying = cluster.replicas(0)
    leaving = [node for node in cluster.nodes if node not in staying]
    with cluster.connect() as client:
        fill(client.table("old", DIM), SHARDS * NODE_ROWS)
        client.drop_table("old")
    cluster.verify()
    cluster.wait_settled()
    eventually(
        lambda: cluster.run("drain", *(it.address for it in leaving), check=False).returncode == 0,
        "the drain",
    )
    for node in leaving:
        node.stop()
    with cluster.connect() as client:
        fill(table := client.table("new", DIM), NODE_ROWS)
        cluster.wait_healthy()
        for node in staying:
            assert node.stop() == 0
        for node in staying:
            node.start()
        try:
            rows = table.pull(np.arange(CHUNK), timeout=40)
        except embedps.ShardUnavailable:
            rows = None
        status = cluster.run("status", check=False).stdout.partition("NODE ")[0]
        assert rows is not None, f"the cluster has not come back from an orderly stop:\n{status}"
        assert (rows == 1).all()
