"""With the default three replicas, a node may reboot once a zone has been lost for a grace period."""

from itertools import count as numbers

from cluster import PATIENCE_S, Node, StartCluster
from tallies import connected, count, error_of
from waiting import elapse

GRACE_S = 4
ZONES = "aabbc"


def reboot_beside_a_lost_zone(start_cluster: StartCluster, disks: int) -> None:
    """Five hosts in three zones, with a node for each disk."""
    nth = numbers()

    def prepare(node: Node) -> None:
        host = next(nth) // disks
        node.address = f"127.0.1.{host + 1}:{node.address.partition(':')[2]}"
        node.arguments += ["--memory-limit", "256MiB", "--zone", ZONES[host]]
        node.threads = 1

    cluster = start_cluster(5 * disks, shards=9, prepare=prepare, init_arguments=["--grace", f"{GRACE_S}s"])
    status = cluster.wait_settled()
    assert not [it for it in status["warnings"] if "zone" in it]
    catalog = [cluster.node(address) for address in status["catalog"]["replicas"]]
    with connected(cluster) as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        for node in cluster.nodes:
            if node.arguments[-1] == "a":
                node.kill()
        elapse(4 * GRACE_S, "well over the grace period, after which the zone should have no votes")
        count(table).result(PATIENCE_S)
        rebooted = next(node for node in catalog if node.arguments[-1] == "b")
        rebooted.stop()
        rebooted.power_off()
        rebooted.start()
        error = error_of(lambda: client.table("new", 1, timeout=20))
        assert error is None, f"two zones are up with their disks: {cluster.status()['problems'][0]}"


def test_the_catalog_of_15_nodes_outlasts_a_reboot_beside_a_lost_zone(start_cluster: StartCluster) -> None:
    """Of five replicas the lost zone would have two, and no host would be left to take one."""
    reboot_beside_a_lost_zone(start_cluster, disks=3)
