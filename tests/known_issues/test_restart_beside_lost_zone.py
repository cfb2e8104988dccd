"""A lost zone's votes go after one grace period, though another node has restarted meanwhile."""

import itertools

import pytest

from cluster import PATIENCE_S, Node, StartCluster
from tallies import connected, count, error_of
from waiting import elapse

GRACE_S = 20


@pytest.mark.open_bug("A restart makes a lost zone keep its votes for longer", always=False)
@pytest.mark.parametrize("restarts", [True, False], ids=["restart", "control"])
def test_a_node_may_reboot_a_grace_period_after_the_loss_of_a_zone(
    start_cluster: StartCluster, restarts: bool
) -> None:
    zones = itertools.cycle("abc")

    def prepare(node: Node) -> None:
        node.arguments += ["--memory-limit", "1GiB", "--zone", next(zones)]

    cluster = start_cluster(6, shards=12, prepare=prepare, init_arguments=["--grace", f"{GRACE_S}s"])
    cluster.wait_settled()
    survivor = cluster.nodes[0]
    with connected(cluster) as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        for node in cluster.nodes[2::3]:
            node.wipe()
        elapse(0.8 * GRACE_S, "most of a grace period")
        if restarts:
            survivor.stop()
            survivor.start()
        elapse(0.8 * GRACE_S, "most of a grace period")
        count(table).result(PATIENCE_S)
        survivor.stop()
        survivor.power_off()
        survivor.start()
        error = error_of(lambda: count(table).result(2 * GRACE_S))
        assert error is None, f"two zones are up with their disks: {cluster.status()['problems']}"
