"""A node that has a former replica's checkpoint from another node is never rebuilt."""

import shutil
import time

import numpy as np
import pytest

from cluster import StartCluster, eventually

DIM = 64
IDS = np.arange(1000)


@pytest.mark.open_bug(
    "A checkpoint that is copied from elsewhere can halt a shard or stop a rebuild", always=False
)
@pytest.mark.parametrize("backup_of", ["control_itself", "a_peer"])
def test_a_node_with_an_old_checkpoint_is_rebuilt(start_cluster: StartCluster, backup_of: str) -> None:
    """A is drained for a new node. Then B loses its disk, and gets checkpoints from a backup."""
    cluster = start_cluster(
        shards=1, serve_arguments=["--log-limit", "1MiB"], init_arguments=["--grace", "10s"]
    )
    a, b, _ = cluster.nodes
    with cluster.connect() as client:
        table = client.table("t", DIM)
        for _ in range(20):
            table.push(IDS, -np.ones((len(IDS), DIM), np.float32)).result()
    cluster.verify()
    source = a if backup_of == "a_peer" else b
    backup = source.save_disk()
    source.start()
    cluster.wait_healthy()
    cluster.leader(0).restart()
    cluster.add_node()
    eventually(lambda: len(cluster.wait_healthy()["nodes"]) == 4, "the new node")
    cluster.run("drain", a.address)
    a.wipe()
    cluster.wait_settled(away_from=[a])

    b.wipe()
    shutil.copytree(backup / "checkpoints", b.data / "checkpoints")
    b.start()
    deadline = time.monotonic() + 40
    while not (is_rebuilt := cluster.status().get("healthy")) and time.monotonic() < deadline:
        time.sleep(0.5)
    status = cluster.run("status", check=False).stdout
    assert is_rebuilt, f"a sound majority does not rebuild the node:\n{status}"
    cluster.verify()
