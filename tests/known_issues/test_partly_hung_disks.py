"""A disk that hangs is noticed, and holds up no sound node, also if appends to its log still work."""

import subprocess
import time
from contextlib import nullcontext

import numpy as np
import pytest

from cluster import PROGRAM, Cluster, Node, StartCluster
from faulty_threads import EVERYTHING, HANG, READS, faulty
from waiting import elapse

WATCH_S = 45


def is_blamed(cluster: Cluster, node: Node) -> bool:
    return node.status()["disk_trouble"] or any(node.address in it for it in cluster.status()["problems"])


def return_beside(cluster: Cluster, fault: str) -> None:
    """A follower is restarted, and needs entries that the leader must read back from its log."""
    with cluster.connect() as client:
        table = client.table("t", 64)
        table.load(np.ones((250_000, 64), np.float32))
        leader = cluster.leader(0)
        follower = next(it for it in cluster.nodes if it is not leader)
        follower.kill()
        for _ in range(20):
            table.push(np.arange(10_000), np.ones((10_000, 64), np.float32)).result()
        with faulty(leader, ["log-reader", "reader"], READS, fault):
            follower.start()
            deadline = time.monotonic() + WATCH_S
            while not cluster.status()["healthy"]:
                assert time.monotonic() < deadline, "\n".join(
                    [f"{leader} hangs:", *cluster.status()["problems"]]
                )
                table.push([1], np.ones((1, 64), np.float32)).result()
                if follower.status()["up"] and not any(
                    follower.address in it for it in cluster.status()["problems"]
                ):
                    break


@pytest.mark.open_bug("A disk that hangs only in reads or checkpoints goes unnoticed", always=False)
def test_a_follower_catches_up_beside_a_leader_whose_reads_hang(start_cluster: StartCluster) -> None:
    """The third replica is sound, and has every entry."""
    return_beside(start_cluster(shards=1, serve_arguments=["--memory-limit", "256MiB"]), HANG)


def test_control_a_follower_catches_up_beside_a_leader_whose_reads_fail(start_cluster: StartCluster) -> None:
    """The same reads fail at once."""
    return_beside(start_cluster(shards=1, serve_arguments=["--memory-limit", "256MiB"]), "error=EIO")


def split_beside(cluster: Cluster, hangs: bool) -> None:
    with cluster.connect() as client:
        client.table("t", 64).load(np.ones((100_000, 64), np.float32))
    node = cluster.nodes[0]
    with faulty(node, ["checkpoints"], EVERYTHING, HANG) if hangs else nullcontext():
        split = subprocess.Popen([PROGRAM, "split", "--shards=2"], env=cluster.environment)
        try:
            deadline = time.monotonic() + WATCH_S
            while split.poll() is None and not is_blamed(cluster, node):
                assert time.monotonic() < deadline, cluster.run("status", "--check", check=False)
                elapse(0.5, "a pace")
        finally:
            split.kill()


@pytest.mark.open_bug("A disk that hangs only in reads or checkpoints goes unnoticed", always=False)
def test_status_shows_a_disk_whose_checkpoints_hang(start_cluster: StartCluster) -> None:
    """A split waits for that node's checkpoint."""
    split_beside(start_cluster(shards=1), True)


def test_control_the_split_ends_on_sound_disks(start_cluster: StartCluster) -> None:
    split_beside(start_cluster(shards=1), False)
