"""The lost zone has two of a shard's five voters, and both should lose their votes."""

import pytest

from cluster import PATIENCE_S, Node, StartCluster
from tallies import connected, count, error_of
from waiting import elapse

GRACE_S = 2


@pytest.mark.open_bug("With five replicas, a reboot beside a lost zone can need `recover`")
@pytest.mark.parametrize("lost", ["a", "c"], ids=["two-voters", "control"])
def test_a_node_may_reboot_beside_a_lost_zone(start_cluster: StartCluster, lost: str) -> None:
    zones = iter("aabbc")

    def prepare(node: Node) -> None:
        node.arguments += ["--zone", next(zones)]

    cluster = start_cluster(
        5, shards=1, replicas=5, prepare=prepare, init_arguments=["--grace", f"{GRACE_S}s"]
    )
    with connected(cluster) as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        for node in cluster.nodes:
            if node.arguments[-1] == lost:
                node.wipe()
        elapse(4 * GRACE_S, "well over the grace period, after which the zone should have no votes")
        count(table).result(PATIENCE_S)
        survivor = cluster.nodes[2]
        survivor.stop()
        survivor.power_off()
        survivor.start()
        error = error_of(lambda: count(table).result(10))
        assert error is None, f"two zones are up with their disks: {cluster.status()['problems']}"
