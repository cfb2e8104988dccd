"""Nodes come back with their own disks, or with empty, old or damaged ones, and never answer wrongly."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually
from load import StartLoad

# So that the log is trimmed and checkpoints are taken all the time.
SMALL_LOG = ["--log-limit", "4MiB"]

# Takes a node and a copy of its folder from earlier on.
Mishap = Callable[[Node, Path], None]


def empty(node: Node, _: Path) -> None:
    node.wipe()


def old_with_mark(node: Node, old: Path) -> None:
    node.restore_disk(old)


def old_after_reboot(node: Node, old: Path) -> None:
    node.restore_disk(old)
    node.power_off()


def damaged_log(node: Node, _: Path) -> None:
    node.kill()
    damage(min((node.data / "log").iterdir()), flips=10_000)


def a_few_flipped_bytes(node: Node, _: Path) -> None:
    """They cost only the shards whose entries they strike."""
    node.kill()
    damage(min((node.data / "log").iterdir()), flips=3)


def damage(file: Path, flips: int) -> None:
    """Spreads them over the middle third of the bytes that are not zero, since zeros may be padding."""
    content = np.fromfile(file, np.uint8)
    middle = np.array_split(np.flatnonzero(content), 3)[1]
    content[middle[:: -(-len(middle) // flips)]] ^= 0xFF
    content.tofile(file)


MISHAPS = [empty, old_with_mark, old_after_reboot, damaged_log]


@pytest.mark.parametrize("mishap", [*MISHAPS, a_few_flipped_bytes])
def test_a_leader_comes_back_with_a_bad_disk(
    start_cluster: StartCluster, start_load: StartLoad, mishap: Mishap
) -> None:
    cluster = start_cluster()
    load, node = start_load(cluster), cluster.leader(0)
    old = node.save_disk()
    node.start()
    eventually(lambda: node.status()["leads"], "the node to lead again")
    load.advance()

    mishap(node, old)
    node.start()
    load.finish()
    repairs = node.status()["counters"]["full_recoveries" if "old" in mishap.__name__ else "copies"]
    assert repairs >= (1 if mishap is a_few_flipped_bytes else len(load.shards))


@pytest.mark.parametrize("mishap", MISHAPS)
def test_b_and_c_refuse_while_only_a_holds_a_push(
    start_cluster: StartCluster, start_load: StartLoad, mishap: Mishap
) -> None:
    cluster = start_cluster()
    load, (a, b, c) = start_load(cluster, through_outages=True), cluster.nodes
    old = b.save_disk()
    b.start()
    cluster.wait_healthy()
    c.kill()
    load.advance()

    a.pause()
    mishap(b, old)
    b.start()
    c.start()
    load.assert_refused()
    a.resume()
    load.finish()


def test_b_and_c_refuse_when_b_returns_to_its_former_folder(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster()
    load, (a, b, c) = start_load(cluster, through_outages=True), cluster.nodes
    former, b.data = b.data, b.save_disk()
    b.start()
    cluster.wait_healthy()
    c.kill()
    load.advance()

    a.pause()
    b.kill()
    b.data = former
    b.start()
    c.start()
    load.assert_refused()
    a.resume()
    load.finish()


def test_b_and_c_refuse_when_b_is_restored_with_a_mark_on_its_data_volume(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    def keep_the_mark_with_the_data(node: Node) -> None:
        node.marks = node.data / "marks"
        node.marks.mkdir(parents=True)
        if subprocess.check_output(["stat", "-fc%T", node.marks], text=True).strip() == "tmpfs":
            pytest.skip("needs a temporary folder on a disk")

    cluster = start_cluster(prepare=keep_the_mark_with_the_data)
    load, (a, b, c) = start_load(cluster, through_outages=True), cluster.nodes
    old = b.save_disk()
    b.start()
    cluster.wait_healthy()
    c.kill()
    load.advance()

    a.pause()
    b.restore_disk(old)
    b.start()
    c.start()
    load.assert_refused()
    a.resume()
    load.finish()
    assert "not in memory" in b.log.read_text()


def test_a_node_comes_back_with_damaged_checkpoints(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(serve_arguments=SMALL_LOG)
    load, node = start_load(cluster), cluster.nodes[0]
    eventually(lambda: node.status()["counters"]["checkpoints"] > 4 * len(load.shards), "checkpoints")
    node.kill()
    for file in (node.data / "checkpoints").iterdir():
        if file.stat().st_size > 100_000:
            damage(file, flips=1)
    node.start()
    load.finish()
    assert node.status()["counters"]["copies"] >= len(load.shards)


@pytest.mark.parametrize("replicas", [1, 3, 5])
def test_power_fails_on_every_node(start_cluster: StartCluster, start_load: StartLoad, replicas: int) -> None:
    cluster = start_cluster(max(3, replicas), replicas=replicas, serve_arguments=SMALL_LOG)
    load = start_load(cluster)
    for _ in range(3):
        load.advance(steps=40)
        for fault in (Node.pause, Node.power_off):
            for node in cluster.nodes:
                fault(node)
        cluster.start()
        for node in cluster.wait_healthy()["nodes"]:
            # A sole voter has nobody to ask.
            assert replicas == 1 or node["counters"]["full_recoveries"] >= node["replicas"] > 0
    load.finish()


def test_two_are_killed_and_one_restart_is_enough(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster()
    load, (_, b, c) = start_load(cluster, through_outages=True), cluster.nodes
    b.kill()
    c.kill()
    load.assert_refused()
    b.start()
    load.advance()
    assert b.status()["counters"]["full_recoveries"] == 0
    c.start()
    load.finish()


def test_the_log_stays_bounded_and_a_node_left_behind_catches_up_by_a_copy(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    limit_bytes = 2 << 20
    # Little memory, so that no cache holds what the log has dropped.
    cluster = start_cluster(serve_arguments=["--log-limit", str(limit_bytes), "--memory-limit", "64MiB"])
    load, (a, _, c) = start_load(cluster), cluster.nodes
    c.kill()
    for _ in range(10):
        load.advance(steps=100)
        assert a.status()["log_bytes"] < 2 * limit_bytes
    assert a.status()["counters"]["disk_written_bytes"] > 20 * limit_bytes
    assert sum(file.stat().st_size for file in (a.data / "log").iterdir()) < 4 * limit_bytes

    c.start()
    load.finish()
    assert c.status()["counters"]["copies"] >= len(load.shards)


def test_in_memory_mode_each_node_in_turn_may_crash(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(init_arguments=["--durability", "memory"])
    load = start_load(cluster)
    for node in cluster.nodes:
        node.kill()
        load.advance()
        node.start()
        cluster.wait_healthy()
        assert node.status()["counters"]["copies"] >= len(load.shards)
    load.finish()


def test_a_push_larger_than_every_log_is_saved(start_cluster: StartCluster) -> None:
    """Each node leads a shard, and so fills its log with a part that the others have no room for."""
    cluster = start_cluster(serve_arguments=SMALL_LOG)
    with cluster.connect() as client:
        table = client.table("wide", dim=64, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
        ids = np.arange(350_000, dtype=np.uint64)
        table.push(ids, np.full((len(ids), 64), -1, dtype=np.float32)).result(PATIENCE_S)
        assert (table.pull(ids) == 1).all()
