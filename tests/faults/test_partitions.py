"""Nodes lose sight of each other while clients reach them all. Those cut off must stop by themselves."""

from collections.abc import Callable

import pytest

from cluster import Node, StartCluster, eventually
from load import StartLoad
from network import Network

pytestmark = pytest.mark.isolated

Partition = Callable[[Network, Node, list[Node]], None]
PARTITIONS: dict[str, Partition] = {
    "both_ways": lambda network, node, others: network.cut([node]),
    "mute": lambda network, node, others: network.silence([node], others),
    "deaf": lambda network, node, others: network.silence(others, [node]),
    "packets_out": lambda network, node, others: network.drop([node], others),
    "packets_in": lambda network, node, others: network.drop(others, [node]),
}


@pytest.mark.parametrize("partition", PARTITIONS)
def test_a_leader_is_cut_off(start_cluster: StartCluster, start_load: StartLoad, partition: str) -> None:
    network = Network()
    cluster = start_cluster(prepare=network.attach)
    load, leader = start_load(cluster), cluster.leader(0)
    PARTITIONS[partition](network, leader, cluster.nodes)
    load.advance(steps=100)
    eventually(lambda: leader.status()["leads"] == 0, "the leader to give way")
    assert leader.status()["up"]
    network.heal()
    load.finish()


def test_two_nodes_see_only_the_third(start_cluster: StartCluster, start_load: StartLoad) -> None:
    network = Network()
    cluster = start_cluster(prepare=network.attach)
    load, (a, b, _) = start_load(cluster), cluster.nodes
    network.cut([a], [b])
    load.advance(steps=200)
    network.heal()
    load.finish()


def test_nobody_serves_while_every_node_is_alone(start_cluster: StartCluster, start_load: StartLoad) -> None:
    network = Network()
    cluster = start_cluster(prepare=network.attach)
    load = start_load(cluster, through_outages=True)
    network.drop(cluster.nodes, cluster.nodes)
    load.assert_refused()
    # Nothing is lost, so there is nothing to override.
    assert "MAY LOSE" not in cluster.run("recover", "--yes", check=False).stdout
    network.heal()
    load.finish()


def test_b_forgets_a_push_while_a_is_cut_off_with_it(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    network = Network()
    cluster = start_cluster(prepare=network.attach)
    load, (a, b, c) = start_load(cluster, through_outages=True), cluster.nodes
    old = b.save_disk()
    b.start()
    cluster.wait_healthy()
    network.cut([c])
    load.advance()

    b.restore_disk(old)
    b.power_off()
    network.heal()
    network.cut([a])
    b.start()
    load.assert_refused()
    network.heal()
    load.finish()
