"""Old disks at and beyond the edge of the fault model: what is noticed, and what the operator is told."""

import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from load import StartLoad

IDS = np.arange(64)


def add(cluster: Cluster, pushes: int) -> None:
    """Adds 1 to every row that many times, in a log entry each."""
    with cluster.connect() as client:
        table = client.table("counts", dim=1, timeout=PATIENCE_S)
        for _ in range(pushes):
            table.push(IDS, -np.ones((len(IDS), 1), np.float32)).result(PATIENCE_S)


def counts(cluster: Cluster) -> set[float]:
    with cluster.connect() as client:
        return set(client.table("counts", timeout=PATIENCE_S).pull(IDS, PATIENCE_S).ravel().tolist())


def wait_for_problem(cluster: Cluster, *words: str) -> None:
    """Until `status` says this about shard 0, and does not advise waiting for it."""

    def is_told() -> bool:
        problems = [problem for problem in cluster.status()["problems"] if "shard 0" in problem]
        return any(all(word in p for word in words) and "Wait while" not in p for p in problems)

    eventually(is_told, f"status to say {words}")


def move_to_another_machine(node: Node) -> tuple[Path, Path]:
    """Returns the disk and the marks that stay behind on the first, which does not reboot."""
    left = node.save_disk(), node.marks
    node.marks = node.marks.with_name("other-marks")
    node.marks.mkdir()
    node.start()
    node.cluster.wait_healthy()
    return left


def save_with_memory(node: Node) -> tuple[Path, Path]:
    """Returns the disk and the marks, as a snapshot of the whole machine holds them."""
    disk, memory = node.save_disk(), node.save_memory()
    node.start()
    node.cluster.wait_healthy()
    return disk, memory()


def move_back(node: Node, left: tuple[Path, Path]) -> None:
    disk, node.marks = left
    node.restore_disk(disk)
    node.start()


def test_b_and_c_refuse_when_b_returns_to_a_stale_mark(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster()
    load, (a, b, c) = start_load(cluster, through_outages=True), cluster.nodes
    left = move_to_another_machine(b)
    c.kill()
    load.advance()

    a.pause()
    move_back(b, left)
    c.start()
    load.assert_refused()
    assert "the mark is a stale one" in b.log.read_text()
    a.resume()
    load.finish()


def save_with_a_copy_of_the_mark(node: Node) -> tuple[Path, Path]:
    saved = node.save_disk(), shutil.copytree(node.marks, node.marks.with_name("saved-marks"))
    node.start()
    node.cluster.wait_healthy()
    return saved


@pytest.mark.open_bug(
    "A machine that is restored with its memory can give wrong answers", but=["save_with_a_copy_of_the_mark"]
)
@pytest.mark.parametrize("save", [save_with_a_copy_of_the_mark, save_with_memory])
def test_b_and_c_give_no_old_rows_when_b_goes_back_with_its_mark(
    start_cluster: StartCluster, save: Callable[[Node], tuple[Path, Path]]
) -> None:
    cluster = start_cluster(shards=1)
    a, b, c = cluster.nodes
    add(cluster, 1)
    cluster.verify()
    saved = save(b)
    c.kill()
    add(cluster, 1)
    a.kill()
    move_back(b, saved)
    c.start()
    with suppress(embedps.ShardUnavailable), cluster.connect() as client:
        assert set(client.table("counts", timeout=10).pull(IDS, timeout=10).flat) == {2}


def test_a_disk_from_just_after_recover_does_not_serve_by_itself(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    a, *others = cluster.nodes
    add(cluster, 10)
    cluster.verify()
    for node in others:
        node.wipe()
    cluster.run("recover", "--yes")

    def reboot_alone() -> None:
        a.power_off()
        a.start()
        wait_for_problem(cluster, f"the only replica, on {a}", "embedps recover")
        with pytest.raises((embedps.ShardUnavailable, TimeoutError)):
            table.pull(IDS, timeout=3)

    with cluster.connect() as client:
        table = client.table("counts", timeout=PATIENCE_S)
        reboot_alone()
    assert "otherwise nothing" in cluster.run("recover", "--yes").stdout
    assert counts(cluster) == {10}

    # The same to the node, but now its group has gone on.
    old = a.save_disk()
    cluster.start()
    cluster.wait_settled()
    add(cluster, 10)
    with cluster.connect() as client:
        table = client.table("counts", timeout=PATIENCE_S)
        for node in others:
            node.kill()
        a.restore_disk(old)
        reboot_alone()
    for node in others:
        node.start()
    cluster.wait_healthy()
    assert counts(cluster) == {20}


@pytest.mark.parametrize("leave", [move_to_another_machine, save_with_memory])
def test_a_leader_exposes_an_old_disk_that_a_stale_mark_vouches_for(
    start_cluster: StartCluster, start_load: StartLoad, leave: Callable[[Node], tuple[Path, Path]]
) -> None:
    cluster = start_cluster(shards=1)
    load, leader = start_load(cluster), cluster.leader(0)
    node = next(node for node in cluster.nodes if node is not leader)
    left = leave(node)
    load.advance()
    cluster.verify()
    move_back(node, left)
    # The leader never sends again what was confirmed, so unless the node recovers it stays behind.
    load.finish()


def test_two_histories_are_reported_and_the_operator_chooses(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    a, b, c = cluster.nodes
    left = save_with_memory(b)
    add(cluster, 10)
    cluster.verify()
    c.kill()
    add(cluster, 10)
    a.pause()
    move_back(b, left)
    c.start()
    add(cluster, 1)

    a.resume()
    wait_for_problem(cluster, "histories", a.address, "embedps recover")
    eventually(lambda: "MAY BE LOST" in cluster.logs(), "the warning")

    asked = cluster.run("recover", "--yes", check=False)
    assert asked.returncode == 1 and f"{a.address}: a replica with 20 pushes" in asked.stdout, asked
    cluster.run("recover", "--yes", "--keep", f"0={a.address}")
    assert counts(cluster) == {20}


def test_status_does_not_wait_for_a_majority_of_old_disks(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    a, b, c = cluster.nodes
    add(cluster, 1)
    old = {node: node.save_disk() for node in (a, b)}
    a.start()
    b.start()
    cluster.wait_healthy()
    add(cluster, 10)
    cluster.verify()
    for node, disk in old.items():
        node.restore_disk(disk)
    a.start()
    b.start()

    wait_for_problem(cluster, a.address, b.address, "Only `embedps recover` helps")
    plan = cluster.run("recover", "--yes").stdout
    assert f"shard 0: start anew from the replica on {c}" in plan and "its disk has forgotten" not in plan
    assert counts(cluster) == {11}


def test_five_replicas_need_recover_when_one_is_gone_and_two_reboot(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5, shards=1, replicas=5)
    gone, *rebooted = cluster.nodes[:3]
    add(cluster, 10)
    gone.kill()
    for node in rebooted:
        node.power_off()
    for node in rebooted:
        node.start()

    wait_for_problem(cluster, f"Bring back {gone}", "embedps recover")
    assert "shard 0: start anew" in cluster.run("recover", "--yes").stdout
    assert counts(cluster) == {10}


def test_a_lone_replica_refuses_when_its_log_has_lost_its_tail(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    (node,) = cluster.nodes
    add(cluster, 50)
    node.kill()
    file = max((node.data / "log").iterdir())
    written = file.read_bytes().rstrip(b"\0")
    file.write_bytes(written[: len(written) * 3 // 4])
    node.start()

    wait_for_problem(cluster, node.address, "Only `embedps recover` helps")
    assert "its disk has forgotten" in cluster.run("recover", "--yes").stdout
    assert 0 < max(counts(cluster)) < 50


def test_a_lone_node_whose_log_is_damaged_does_not_pass_for_a_new_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    (node,) = cluster.nodes
    node.kill()
    max((node.data / "log").iterdir()).write_text("rubbish")
    # Without a checkpoint of the catalog it cannot know its cluster.
    checkpoint = node.data / "checkpoints" / "catalog.checkpoint"
    aside = checkpoint.rename(node.data / "aside")
    node.start()
    assert "its disk is empty or damaged" in cluster.run("status", check=False).stderr

    node.kill()
    aside.rename(checkpoint)
    node.start()
    status = cluster.status()
    assert not status["healthy"] and "`embedps recover`" in str(status["problems"])
    assert "will be rebuilt" not in node.log.read_text()


def test_a_mark_that_is_deleted_comes_back(start_cluster: StartCluster) -> None:
    """With its default of RemoveIPC=yes, systemd deletes a user's files in /dev/shm when they log out."""
    cluster = start_cluster()
    dead, restarted, _ = cluster.nodes
    for file in restarted.marks.iterdir():
        file.unlink(missing_ok=True)
    add(cluster, 5)
    eventually(lambda: "was deleted, and is put back" in restarted.log.read_text(), "a warning")
    dead.kill()
    assert restarted.stop() == 0
    restarted.start()
    with cluster.connect() as client:
        assert set(client.table("counts", timeout=40).pull(IDS, 40).ravel().tolist()) == {5}
