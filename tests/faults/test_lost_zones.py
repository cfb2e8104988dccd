"""A silent zone loses its votes after the grace period, and only its rebuild is put off."""

import itertools

import numpy as np
import pytest

from cluster import PATIENCE_S, Node, StartCluster
from test_recover_plans import add
from waiting import elapse

GRACE_S = 12
IDS, GRADIENTS = np.arange(1000), np.ones((1000, 1), np.float32)


@pytest.mark.parametrize("late_s", [0.75 * GRACE_S, 0], ids=["one_node_is_late", "all_together"])
def test_a_zone_that_returns_in_time_only_catches_up(start_cluster: StartCluster, late_s: float) -> None:
    """The zone of the catalog's leader is away for two of its ten grace periods. Two of its
    three nodes then start, and the third starts within a grace period of them."""
    zones = itertools.cycle("abc")

    def prepare(node: Node) -> None:
        node.arguments += ["--memory-limit", "1GiB", "--zone", next(zones)]

    cluster = start_cluster(9, shards=12, prepare=prepare, init_arguments=["--grace", f"{GRACE_S}s"])
    add(cluster, 1)
    status = cluster.wait_settled()
    first = cluster.node(status["catalog"]["target"][0])
    second, third = (it for it in cluster.nodes if it is not first and it.arguments == first.arguments)
    for node in first, second, third:
        node.power_off()
    elapse(2 * GRACE_S, "two grace periods")
    first.start()
    second.start()
    elapse(late_s, "how late the third node is")
    third.start()
    elapse(3, "a watch that no replica is built anew")
    cluster.wait_settled()

    lines = [line for node in cluster.nodes for line in node.log.read_text().splitlines()]
    copies, why = sum("learner added" in it for it in lines), [it for it in lines if "elsewhere" in it]
    assert not copies, f"{copies} replicas were built anew: {why}"


def test_a_reboot_three_grace_periods_after_the_loss_of_a_zone_stops_no_shard(
    start_cluster: StartCluster,
) -> None:
    """Two of six nodes are lost, which share no shard."""

    def place(node: Node) -> None:
        nth = int(node.data.parent.name.removeprefix("node"))
        node.arguments += ["--zone", f"zone{nth % 3}"]

    cluster = start_cluster(6, shards=4, init_arguments=["--grace", "4s"], prepare=place)
    status = cluster.wait_settled()
    groups = [{*it["replicas"]} for it in [*status["shards"], status["catalog"]]]
    first = cluster.nodes[0]
    apart = [it for it in cluster.nodes if not any({first.address, it.address} <= group for group in groups)]
    lost = [first, next(it for it in apart if it is cluster.nodes[3])]
    with cluster.connect() as client:
        table = client.table("t", 1)
        table.push(IDS, GRADIENTS, PATIENCE_S).result(PATIENCE_S)
        for node in lost:
            node.wipe()
        elapse(12, "three grace periods")
        rebooted = next(node for node in cluster.nodes if node not in lost)
        rebooted.stop()
        rebooted.power_off()
        rebooted.start()
        # That is well past the ten grace periods.
        table.push(IDS, GRADIENTS, PATIENCE_S).result(50)
