"""The last nodes of a zone that returns get a grace period, also after an election."""

import itertools
import time

import pytest

from cluster import Node, StartCluster
from test_recover_plans import add

GRACE_S = 12


@pytest.mark.open_bug("Rebuilds and moves can stall or repeat", always=False)
@pytest.mark.parametrize("late_s", [0.75 * GRACE_S, 0], ids=["one_node_is_late", "control_all_together"])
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
    time.sleep(2 * GRACE_S)
    first.start()
    second.start()
    time.sleep(late_s)
    third.start()
    time.sleep(3)
    cluster.wait_settled()

    lines = [line for node in cluster.nodes for line in node.log.read_text().splitlines()]
    copies, why = sum("learner added" in it for it in lines), [it for it in lines if "elsewhere" in it]
    assert not copies, f"{copies} replicas were built anew: {why}"
