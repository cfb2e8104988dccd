"""A node believes a checkpoint of another cluster, which halts a shard or displaces a table."""

import shutil
import time

import numpy as np
import pytest

from cluster import Cluster, StartCluster, eventually

DIM = 64
IDS = np.arange(1000)


def train(cluster: Cluster, pushes: int) -> None:
    """With a log of 1 MiB, the checkpoints then hold pushes."""
    with cluster.connect() as client:
        table = client.table("t", DIM)
        for _ in range(pushes):
            table.push(IDS, -np.ones((len(IDS), DIM), np.float32)).result()
    cluster.verify()


@pytest.mark.open_bug(
    "A checkpoint that is copied from elsewhere can halt a shard or stop a rebuild", always=False
)
@pytest.mark.parametrize("source", ["control_a_peer", "another_cluster"])
def test_a_wrong_checkpoint_on_one_disk_halts_no_shard(start_cluster: StartCluster, source: str) -> None:
    """Two nodes of three are never touched, and have every push."""
    cluster, other = (start_cluster(shards=1, serve_arguments=["--log-limit", "1MiB"]) for _ in range(2))
    train(cluster, 20)
    train(other, 40)
    node, donor = cluster.nodes[0], (other if source == "another_cluster" else cluster).nodes[1]
    node.stop()
    shutil.copy(donor.data / "checkpoints/0.checkpoint", node.data / "checkpoints/0.checkpoint")
    for stranger in other.nodes:
        stranger.kill()
    node.start()
    time.sleep(5)

    status = eventually(lambda: cluster.run("status", check=False).stdout, "a status")
    is_halted = "HALTED" in status
    assert not is_halted, "one wrong file on one disk of three has halted the shard"
    with cluster.connect() as client:
        assert (client.table("t").pull(IDS) == 20).all()


@pytest.mark.open_bug(
    "A checkpoint that is copied from elsewhere can halt a shard or stop a rebuild", always=False
)
@pytest.mark.parametrize("has_leftover", [False, True], ids=["control", "leftover"])
def test_a_wrong_checkpoint_on_one_disk_takes_no_tables_name(
    start_cluster: StartCluster, has_leftover: bool
) -> None:
    """The file is of a shard that this cluster lacks, so it stays unnoticed until `recover`."""
    cluster = start_cluster(shards=1)
    other = start_cluster(shards=2, serve_arguments=["--log-limit", "1MiB"])
    train(cluster, 1)
    # The other cluster's map must have the higher version.
    with other.connect() as client:
        for nth in range(100):
            client.table(f"earlier-{nth}", 1)
            client.drop_table(f"earlier-{nth}")
    train(other, 40)
    node = cluster.nodes[0]
    node.stop()
    if has_leftover:
        shutil.copy(other.nodes[0].data / "checkpoints/1.checkpoint", node.data / "checkpoints")
    node.start()
    cluster.wait_healthy()

    cluster.run("recover", "--yes", "--force", "catalog")
    names = [it["name"] for it in cluster.wait_healthy()["tables"]]
    with cluster.connect() as client:
        values = np.unique(client.table("t").pull(IDS)).tolist()
    assert values == [1], f"another cluster's empty table has taken the name, and the tables are {names}"
