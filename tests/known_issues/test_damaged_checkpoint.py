"""Workers hear of the pushes that `recover --empty` loses with a damaged checkpoint."""

import warnings

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from test_deleting import flip_a_byte
from test_recover_plans import IN_MEMORY, counts

IDS, DIM = np.arange(20_000), 64
MINUS_ONES = -np.ones((len(IDS), DIM), np.float32)

checkpoints = pytest.mark.parametrize("checkpoint", ["damaged", "control_deleted"])


def lose_rows(cluster: Cluster, checkpoint: str) -> None:
    """An orderly stop leaves a checkpoint with every push. The node then crashes, and that file goes bad."""
    (node,) = cluster.nodes
    node.stop()
    node.start()
    cluster.wait_healthy()
    node.kill()
    file = node.data / "checkpoints" / "0.checkpoint"
    flip_a_byte(file, file.stat().st_size // 2) if checkpoint == "damaged" else file.unlink()
    node.start()
    # The first run only finds the damage.
    cluster.run("recover", "--yes", check=False)
    cluster.run("recover", "--yes", "--empty")


@pytest.mark.open_bug(
    "After `recover` or a restore, a named writer's batches can count twice or be skipped", always=False
)
@checkpoints
def test_a_worker_that_has_lost_a_push_is_warned(start_cluster: StartCluster, checkpoint: str) -> None:
    """The worker stays connected throughout."""
    cluster = start_cluster(1, shards=1, replicas=1, init_arguments=IN_MEMORY)
    with cluster.connect() as client, warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        table = counts(client, dim=DIM)
        table.push(IDS, MINUS_ONES).result(PATIENCE_S)
        lose_rows(cluster, checkpoint)
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)
        lacking = (table.pull(IDS, PATIENCE_S)[:, 0] != 2).sum()
    is_warned = any(it.category is embedps.PushesLost for it in caught)
    assert is_warned, f"{lacking} rows lack the worker's acknowledged push, and it got no PushesLost"


@pytest.mark.open_bug(
    "After `recover` or a restore, a named writer's batches can count twice or be skipped", always=False
)
@checkpoints
def test_a_writer_does_not_resume_after_a_batch_that_is_lost(
    start_cluster: StartCluster, checkpoint: str
) -> None:
    """The writer may also be stopped, since its batch is left in some rows."""
    cluster = start_cluster(1, shards=1, replicas=1, init_arguments=IN_MEMORY)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        counts(client, dim=DIM).push(IDS, MINUS_ONES, batch=0)
    lose_rows(cluster, checkpoint)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        table = client.table("counts")
        lacking = (table.pull(IDS, PATIENCE_S)[:, 0] == 0).sum()
        try:
            position = client.resume(table)
        except embedps.Error as error:
            assert "forget_writer" in str(error)
        else:
            assert position == 0, f"resume() skips batch 0, which {lacking} rows lack"
