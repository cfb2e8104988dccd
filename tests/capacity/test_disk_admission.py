"""What the disks cannot hold is refused beforehand. So training goes on, and nodes can stop."""

import subprocess
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from barriers import sizes_heard
from cluster import PATIENCE_S, PROGRAM, Node, StartCluster, eventually
from small_disks import mount
from test_disk_room import close_quietly

pytestmark = [pytest.mark.isolated, pytest.mark.parametrize("durability", ["disk", "memory"])]


def push(table: embedps.Table, ids: np.ndarray, timeout: float = PATIENCE_S) -> None:
    table.push(ids, np.ones((len(ids), table.dim), np.float32)).result(timeout)


def test_a_drain_onto_disks_that_hold_each_shard_but_not_all_is_refused(
    start_cluster: StartCluster, mounts: list[Path], durability: str
) -> None:
    cluster = start_cluster(init_arguments=["--durability", durability])
    old = [node.address for node in cluster.nodes]
    with cluster.connect() as client:
        table = client.table("t", 64)
        table.load(np.ones((150_000, 64), np.float32))
        # A drain that comes sooner is accepted, and then waits.
        sizes_heard(cluster)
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


@pytest.mark.heavy
def test_a_drain_of_most_nodes_stops_no_push(
    start_cluster: StartCluster, mounts: list[Path], durability: str
) -> None:
    """Twelve nodes hold 26 MiB each, on disks of four times that, and nine are to go."""

    def prepare(node: Node) -> None:
        node.threads = 1
        mount(node, 106, mounts)

    cluster = start_cluster(12, shards=4, init_arguments=["--durability", durability], prepare=prepare)
    batches = np.arange(78 * 4096).reshape(78, -1)
    with cluster.connect() as client:
        table = client.table("t", 64)
        for ids in batches:
            push(table, ids, 25)
        cluster.wait_healthy()
        drain = [PROGRAM, "drain", *(node.address for node in cluster.nodes[3:])]
        # It is refused, or it waits for room.
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(drain, env=cluster.environment, capture_output=True, timeout=40)
        for ids in batches:
            push(table, ids, 25)


@pytest.mark.heavy
def test_a_push_that_is_larger_than_the_disks_stops_no_other_table(
    start_cluster: StartCluster, mounts: list[Path], durability: str
) -> None:
    cluster = start_cluster(
        serve_arguments=["--memory-limit", "2GiB"],
        init_arguments=["--durability", durability],
        prepare=lambda node: mount(node, 128, mounts),
    )
    large = (greedy := cluster.connect()).table("large", 256)
    with cluster.connect() as modest:
        (small := modest.table("small", 1)).load(np.ones((100, 1)))
        try:
            with pytest.raises(embedps.PushError, match="disks are too small"):
                push(large, np.arange(150 * 1024))
        finally:
            close_quietly(greedy)
        push(small, np.arange(100), 30)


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
