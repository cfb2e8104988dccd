"""What the disks cannot hold is refused beforehand. So training goes on, and nodes can stop."""

import time
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually
from small_disks import mount
from test_disk_room import close_quietly

pytestmark = [pytest.mark.isolated, pytest.mark.parametrize("durability", ["disk", "memory"])]


def push(table: embedps.Table, ids: np.ndarray) -> None:
    table.push(ids, np.ones((len(ids), table.dim), np.float32)).result(PATIENCE_S)


def test_a_drain_onto_disks_that_hold_each_shard_but_not_all_is_refused(
    start_cluster: StartCluster, mounts: list[Path], durability: str
) -> None:
    cluster = start_cluster(init_arguments=["--durability", durability])
    old = [node.address for node in cluster.nodes]
    with cluster.connect() as client:
        table = client.table("t", 64)
        table.load(np.ones((150_000, 64), np.float32))
        # Nodes announce their sizes twice a second. A drain that comes sooner is accepted, and then waits.
        time.sleep(3)
        cluster.prepare = lambda node: mount(node, 64, mounts)
        for _ in range(3):
            cluster.add_node()
        eventually(lambda: len(cluster.status()["nodes"]) == 6, "the new nodes")
        cluster.wait_settled()
        refused = cluster.run("drain", *old, check=False)
        assert refused.returncode and "MiB of disk" in refused.stderr, refused
        push(table, np.arange(1000))
    for node in cluster.nodes:
        assert node.stop() == 0


def test_one_push_that_the_disks_cannot_hold_is_refused(
    start_cluster: StartCluster, mounts: list[Path], durability: str
) -> None:
    """With Adam, a push of 22 MiB makes 70 MiB of rows."""

    def prepare(node: Node) -> None:
        mount(node, 64, mounts)

    cluster = start_cluster(init_arguments=["--durability", durability], prepare=prepare)
    table = (greedy := cluster.connect()).table("t", 64, optimizer=embedps.Adam(0.1))
    push(table, np.arange(100))
    try:
        with pytest.raises(embedps.PushError, match="disks are too small"):
            push(table, np.arange(90_000))
    finally:
        close_quietly(greedy)
    with cluster.connect() as client:
        push(client.table("t"), np.arange(100))
    for node in cluster.nodes:
        assert node.stop() == 0


def test_a_node_with_a_full_disk_can_be_replaced_by_its_like(
    start_cluster: StartCluster, mounts: list[Path], durability: str
) -> None:
    cluster = start_cluster(
        init_arguments=["--durability", durability], prepare=lambda node: mount(node, 96, mounts)
    )
    table = (client := cluster.connect()).table("t", 64)
    try:
        with pytest.raises(embedps.PushError, match="disks are too small"):
            for ids in np.arange(200_000).reshape(-1, 200):
                push(table, ids)
    finally:
        close_quietly(client)
    cluster.add_node()
    eventually(lambda: len(cluster.status()["nodes"]) == 4, "the new node")
    cluster.wait_settled()
    cluster.run("drain", cluster.nodes[0].address)
    with cluster.connect() as client:
        push(client.table("t"), np.arange(1000))
