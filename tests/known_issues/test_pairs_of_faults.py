"""Known limits that stop a shard, or a call, though a majority of the nodes is up."""

import time

import pytest

from cluster import PATIENCE_S, Node, StartCluster
from tallies import IDS, connected, count, error_of, tally


@pytest.mark.open_bug("Some pairs of faults need `recover`", always=False)
@pytest.mark.parametrize("has_zones", [False, True], ids=["control", "zones"])
def test_a_reboot_three_grace_periods_after_the_loss_of_a_zone_stops_no_shard(
    start_cluster: StartCluster, has_zones: bool
) -> None:
    """Two of six nodes are lost, which share no shard. In the control they are of different zones."""

    def place(node: Node) -> None:
        nth = int(node.data.parent.name.removeprefix("node"))
        node.arguments += ["--zone", f"zone{nth % 3}"]

    cluster = start_cluster(6, shards=4, init_arguments=["--grace", "4s"], prepare=place)
    status = cluster.wait_settled()
    groups = [{*it["replicas"]} for it in [*status["shards"], status["catalog"]]]
    first = cluster.nodes[0]
    apart = [it for it in cluster.nodes if not any({first.address, it.address} <= group for group in groups)]
    lost = [first, next(it for it in apart if (it is cluster.nodes[3]) == has_zones)]
    with connected(cluster) as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        for node in lost:
            node.wipe()
        time.sleep(12)
        rebooted = next(node for node in cluster.nodes if node not in lost)
        rebooted.stop()
        rebooted.power_off()
        rebooted.start()
        # That is well past the ten grace periods.
        error = error_of(lambda: count(table).result(50))
        assert error is None, f"four of six nodes are up with their disks: {cluster.status()['problems']}"


@pytest.mark.open_bug("Some pairs of faults need `recover`", always=False)
@pytest.mark.parametrize("reboots", [False, True], ids=["control", "reboot"])
def test_in_memory_mode_one_crash_beside_an_orderly_reboot_needs_no_operator(
    start_cluster: StartCluster, reboots: bool
) -> None:
    """The control's node is stopped as long, but keeps its mark."""
    cluster = start_cluster(init_arguments=["--durability", "memory", "--grace", "5s"])
    stopped, crashed, _ = cluster.nodes
    with connected(cluster) as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        assert stopped.stop() == 0
        if reboots:
            stopped.power_off()
        crashed.restart()
        stopped.start()
        time.sleep(1)
        error = error_of(lambda: table.pull(IDS, 30))
        assert error is None, f"all nodes are up, and two have every push: {cluster.status()['problems']}"
        assert tally(table.pull(IDS)) == {1: len(IDS)}
