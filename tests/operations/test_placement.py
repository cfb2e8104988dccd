"""Replicas move under load: off a dead node, onto a new one, off a drained one, and never within a zone."""

from collections import Counter
from typing import Any

import numpy as np
import pytest

from cluster import PATIENCE_S, Node, StartCluster, eventually
from load import StartLoad
from network import Network

SHORT_GRACE = ["--grace", "2s"]


def test_a_dead_node_is_replaced_and_does_no_harm_when_it_returns(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(4, init_arguments=SHORT_GRACE)
    load, dead = start_load(cluster), cluster.catalog_leader()
    dead.kill()
    cluster.wait_settled(away_from=[dead])
    cluster.verify()

    # The new replicas count: the cluster can spare another node.
    second = cluster.leader(0)
    second.kill()
    load.advance()
    dead.start()
    cluster.wait_settled(away_from=[second])
    load.finish()


@pytest.mark.isolated
@pytest.mark.parametrize("victim", ["target", "target_machine", "source", "leader"])
def test_a_rebuild_survives_the_death_of(
    start_cluster: StartCluster, start_load: StartLoad, victim: str
) -> None:
    network = Network()
    # With five replicas the shard can spare the victim too, so the rebuild has to do without it.
    cluster = start_cluster(5, shards=1, replicas=5, init_arguments=SHORT_GRACE, prepare=network.attach)
    load, shard_bytes = start_load(cluster), 64 << 20
    with cluster.connect() as client:
        for ids in np.arange(shard_bytes // 4096).reshape(16, -1):
            client.table("large", dim=1024).push(ids, np.ones((len(ids), 1024), np.float32), PATIENCE_S)
    cluster.wait_healthy()

    # The copy sticks a quarter of the way through, while small messages still pass.
    def prepare(node: Node) -> None:
        network.attach(node)
        network.drop(cluster.nodes, [node], f"meta length > 1000 quota over {shard_bytes // 4} bytes")

    cluster.prepare = prepare
    dead, target = cluster.nodes[0], cluster.add_node()
    dead.wipe()
    eventually(lambda: any(n["address"] == target.address for n in cluster.status()["nodes"]), "the new node")
    eventually(lambda: target.status()["row_bytes"] > shard_bytes // 8, "the copy to be under way")
    leader = cluster.leader(0)
    source = max(cluster.nodes[1:5], key=lambda node: network.bytes_sent(node, target))
    node = {"source": source, "leader": leader}.get(victim, target)
    assert target not in cluster.replicas(0)
    (node.power_off if victim == "target_machine" else node.kill)()
    network.heal()

    if node is target:
        target.start()
    eventually(lambda: target in cluster.replicas(0), "the new replica to vote")
    load.advance()
    if node is not target:
        node.start()
    cluster.wait_settled(away_from=[dead])
    load.finish()


def test_a_new_node_takes_its_share(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster(shards=8)
    load = start_load(cluster)
    cluster.add_node()

    def replicas() -> list[int]:
        return [node["replicas"] for node in cluster.wait_settled()["nodes"]]

    eventually(lambda: replicas() == [6, 6, 6, 6], "an even spread")
    load.finish()


def test_a_drained_node_can_be_destroyed(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster(4)
    load, node = start_load(cluster), cluster.catalog_leader()
    cluster.run("drain", node.address)
    assert node.status()["replicas"] == 0
    node.wipe()
    assert cluster.wait_healthy()
    load.finish()


def test_several_nodes_are_drained_together_or_not_at_all(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5)
    addresses = [node.address for node in cluster.nodes]
    for refused in (addresses[2:], [addresses[4], "127.0.0.1:1"]):
        assert cluster.run("drain", *refused, check=False).returncode == 1
    assert all(node["state"] == "active" for node in cluster.wait_healthy()["nodes"])
    # It is refused while a busy machine makes one of the others seem down.
    eventually(lambda: cluster.run("drain", *addresses[3:], check=False).returncode == 0, "the drain")
    cluster.wait_settled(away_from=cluster.nodes[3:])


def test_a_zone_holds_one_replica_of_each_shard(start_cluster: StartCluster, start_load: StartLoad) -> None:
    zones = iter("aabbcc")

    def prepare(node: Node) -> None:
        node.arguments += ["--zone", next(zones)]

    def assert_spread(status: dict[str, Any]) -> None:
        zone_of = {node["address"]: node["zone"] for node in status["nodes"]}
        for group in [*status["shards"], status["catalog"]]:
            assert Counter(zone_of[address] for address in group["replicas"]) == Counter("abc")

    cluster = start_cluster(6, shards=6, prepare=prepare, init_arguments=SHORT_GRACE)
    load = start_load(cluster)
    assert_spread(cluster.wait_settled())

    cluster.nodes[0].wipe()
    assert_spread(cluster.wait_settled(away_from=cluster.nodes[:1]))

    for node in cluster.nodes[2:4]:
        node.power_off()
    load.advance()
    for node in cluster.nodes[2:4]:
        node.start()
    load.finish()
