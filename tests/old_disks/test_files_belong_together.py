"""One wrong file on one disk of three costs only that replica."""

import shutil

import numpy as np

from cluster import PATIENCE_S, Cluster, StartCluster, eventually

DIM = 64
IDS = np.arange(1000)
SHORT_LOG = ["--log-limit", "1MiB"]


def train(cluster: Cluster, pushes: int) -> None:
    """With a short log, the checkpoints then hold pushes."""
    with cluster.connect() as client:
        table = client.table("t", DIM, timeout=PATIENCE_S)
        for _ in range(pushes):
            table.push(IDS, -np.ones((len(IDS), DIM), np.float32), PATIENCE_S).result(PATIENCE_S)
    cluster.verify()


def test_another_clusters_checkpoints_are_set_aside(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1, serve_arguments=SHORT_LOG)
    other = start_cluster(1, shards=2, replicas=1, serve_arguments=SHORT_LOG)
    train(cluster, 10)
    train(other, 40)
    node = cluster.nodes[0]
    node.stop()
    other.nodes[0].stop()
    for name in "0.checkpoint", "1.checkpoint":
        shutil.copy(other.nodes[0].data / "checkpoints" / name, node.data / "checkpoints")
    node.start()
    eventually(lambda: len(list(node.data.glob("checkpoints/*.foreign-*"))) == 2, "both to be set aside")
    cluster.wait_healthy()
    cluster.verify()
    with cluster.connect() as client:
        assert (client.table("t", timeout=PATIENCE_S).pull(IDS, PATIENCE_S) == 10).all()


def test_a_node_with_a_removed_peers_checkpoint_is_rebuilt(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1, serve_arguments=SHORT_LOG)
    removed, node, _ = cluster.nodes
    train(cluster, 10)
    backup = removed.save_disk()
    removed.start()
    cluster.wait_healthy()
    cluster.leader(0).restart()
    cluster.add_node()
    eventually(lambda: len(cluster.wait_healthy()["nodes"]) == 4, "the new node")
    cluster.run("drain", removed.address)
    removed.wipe()
    cluster.wait_settled(away_from=[removed])

    node.wipe()
    shutil.copytree(backup / "checkpoints", node.data / "checkpoints")
    node.start()
    cluster.wait_settled(away_from=[removed])
    cluster.verify()


def test_a_wrong_checkpoint_on_one_disk_takes_no_tables_name(start_cluster: StartCluster) -> None:
    """The file is of a shard that this cluster lacks."""
    cluster = start_cluster(shards=1)
    other = start_cluster(shards=2, serve_arguments=SHORT_LOG)
    train(cluster, 1)
    # The other cluster's map must have the higher version.
    with other.connect() as client:
        for nth in range(100):
            client.table(f"earlier-{nth}", 1)
            client.drop_table(f"earlier-{nth}")
    train(other, 40)
    node = cluster.nodes[0]
    node.stop()
    shutil.copy(other.nodes[0].data / "checkpoints/1.checkpoint", node.data / "checkpoints")
    node.start()
    cluster.wait_healthy()

    cluster.run("recover", "--yes", "--force", "catalog")
    names = [it["name"] for it in cluster.wait_healthy()["tables"]]
    with cluster.connect() as client:
        values = np.unique(client.table("t").pull(IDS)).tolist()
    assert values == [1], f"another cluster's empty table has taken the name, and the tables are {names}"
