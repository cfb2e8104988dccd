"""`recover --force` stays with a sound shard until that can lose a node again."""

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from test_recover_from_snapshot import first_to_log
from test_recover_plans import IDS, recovering
from test_regrowth import impatient

MINUS_ONES = -np.ones((len(IDS), 64), np.float32)

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


@pytest.mark.parametrize("durability", ["disk", "memory"])
@pytest.mark.parametrize("harms_chosen", [False, True], ids=["other", "chosen"])
def test_a_forced_shard_survives_the_loss_of_one_node(
    start_cluster: StartCluster, durability: str, harms_chosen: bool
) -> None:
    """A sound shard regrows after `recover --force`, and one node loses its disk, or its memory."""
    cluster = start_cluster(shards=1, init_arguments=["--durability", durability, "--grace", "5s"])
    with impatient(cluster) as client:
        table = client.table("t", 64)
        table.load(np.zeros((300_000, 64), np.float32))
        table.push(IDS, MINUS_ONES, PATIENCE_S).result(PATIENCE_S)
    cluster.verify()
    with recovering(cluster, "--force", "0", "--timeout", "20") as recover:
        chosen = first_to_log(cluster, "starting the group anew")
        first_to_log(cluster, "copying the shard from another replica")
        harmed = next(node for node in cluster.nodes if (node is chosen) == harms_chosen)
        (harmed.wipe if durability == "disk" else harmed.kill)()
        harmed.start()
        said = recover.communicate(timeout=PATIENCE_S)[0]
    with impatient(cluster) as client:
        try:
            table = client.table("t")
            table.push([10**6], MINUS_ONES[:1], PATIENCE_S).result(30)
        except (embedps.Error, TimeoutError):
            pytest.fail(f"one lost node has stopped the shard: {cluster.status()['problems']}\n{said}")
        assert set(table.pull(IDS, PATIENCE_S).flat) == {1}, "a saved push is lost"
