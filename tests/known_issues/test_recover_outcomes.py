"""Known limits of `recover` that lose pushes or give wrong answers."""

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster
from tallies import IDS, connected, count, error_of, tally
from test_recover_from_snapshot import first_to_log
from test_recover_plans import (
    recovering,
)

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


@pytest.mark.open_bug("Some pairs of faults need `recover`", always=False)
@pytest.mark.parametrize("durability", ["disk", "memory"])
@pytest.mark.parametrize("harms_chosen", [False, True], ids=["control", "chosen"])
def test_a_forced_shard_survives_the_loss_of_one_node(
    start_cluster: StartCluster, durability: str, harms_chosen: bool
) -> None:
    """A sound shard regrows after `recover --force`, and one node loses its disk, or its memory."""
    cluster = start_cluster(shards=1, init_arguments=["--durability", durability, "--grace", "5s"])
    with connected(cluster) as client:
        table = client.table("t", 64)
        table.load(np.zeros((300_000, 64), np.float32))
        count(table).result(PATIENCE_S)
    cluster.verify()
    with recovering(cluster, "--force", "0", "--timeout", "20") as recover:
        chosen = first_to_log(cluster, "starting the group anew")
        first_to_log(cluster, "copying the shard from another replica")
        harmed = next(node for node in cluster.nodes if (node is chosen) == harms_chosen)
        (harmed.wipe if durability == "disk" else harmed.kill)()
        harmed.start()
        recover.communicate(timeout=PATIENCE_S)
    with connected(cluster) as client:
        stopped = error_of(lambda: count(client.table("t"), [10**6]).result(30))
    problems = cluster.status()["problems"]
    if stopped:
        cluster.run("recover", "--yes")
    with connected(cluster) as client:
        assert tally(client.table("t").pull(IDS, PATIENCE_S)) == {1: len(IDS)}, "a saved push is lost"
    assert not stopped, f"one lost node has stopped the shard until another recover: {problems}"
