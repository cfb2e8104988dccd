"""The log that is kept for a replica whose checkpoint the disk does not read, and its checkpoint."""

import re
import shutil
import subprocess
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from small_disks import leave_no_room, mount
from test_deleting import (
    IDS,
    IN_MEMORY,
    add,
    counts,
    end_failing_reads,
    failing_reads,
    lose_the_source_of_a_copy,
    overrun_the_log,
    recover_until,
    start_all_and_recover,
    values,
)
from waiting import elapse

SMALL_LOG = ["--log-limit", "4MiB"]
DISK_MIB = 48


def fills_the_disk(cluster: Cluster, node: Node) -> bool:
    """Pushes twice the disk's size to a few rows of shard 1, or until the node's disk is full."""
    client = cluster.connect()
    bulk = client.table("bulk", dim=256, timeout=PATIENCE_S)
    ids = IDS[bulk.shard_of(IDS) == 1][:256]
    try:
        # More is under way than the node can make room for by deleting its spare checkpoint.
        pushes = (
            bulk.push(ids, np.ones((len(ids), 256), np.float32), PATIENCE_S) for _ in range(8 * DISK_MIB)
        )
        window = deque(islice(pushes, 8))
        while window:
            try:
                window[0].result(4)
                window.popleft()
                window.extend(islice(pushes, 1))
            except TimeoutError:
                if shutil.disk_usage(node.data).free < 1 << 20 and node.status()["disk_trouble"]:
                    return True
        return False
    finally:
        with suppress(embedps.Error):
            client.close(timeout=0)


@contextmanager
def full_disk(cluster: Cluster, node: Node) -> Iterator[None]:
    """Takes away whatever room the node has or makes, until pushes to shard 1 wait for its disk."""
    client = cluster.connect()
    bulk = client.table("bulk", timeout=PATIENCE_S)
    ids = IDS[bulk.shard_of(IDS) == 1]

    def is_full() -> bool:
        leave_no_room(node.data)
        with suppress(TimeoutError):
            bulk.push(ids, np.random.rand(len(ids), 256).astype(np.float32), PATIENCE_S).result(2)
            return False
        return bool(node.status()["disk_trouble"])

    try:
        eventually(is_full, "the disk to fill")
        yield
    finally:
        with suppress(embedps.Error):
            client.close(timeout=0)


@pytest.mark.isolated
@pytest.mark.parametrize("is_unreadable", [False, True], ids=["control", "unreadable"])
def test_other_shards_go_on_for_good_beside_an_unreadable_replica(
    start_cluster: StartCluster, mounts: list[Path], is_unreadable: bool
) -> None:
    cluster = start_cluster(
        1, shards=2, replicas=1, serve_arguments=SMALL_LOG, prepare=lambda it: mount(it, DISK_MIB, mounts)
    )
    (node,) = cluster.nodes
    add(cluster, 3)
    node.kill()
    node.wrapper = failing_reads(node, "1+") if is_unreadable else []
    node.start()
    assert not fills_the_disk(cluster, node), "the disk is full"


@pytest.mark.isolated
@pytest.mark.parametrize("replicas", [1, 3])
def test_recover_has_room_on_a_disk_that_an_unreadable_replica_would_have_filled(
    start_cluster: StartCluster, mounts: list[Path], replicas: int
) -> None:
    """The error lasts. With three replicas, the source is on another node."""
    cluster = start_cluster(
        replicas,
        shards=2,
        replicas=replicas,
        serve_arguments=SMALL_LOG,
        prepare=lambda it: mount(it, DISK_MIB, mounts),
    )
    node = cluster.nodes[0]
    add(cluster, 3)
    for dead in cluster.nodes[2:]:
        dead.kill()
    node.kill()
    node.wrapper = failing_reads(node, "1+")
    node.start()
    assert not fills_the_disk(cluster, node), "the disk is full"
    cluster.run("recover", "--yes", "--empty", "--timeout", "30")
    with cluster.connect() as client:
        counts(client).push(IDS, np.ones((len(IDS), 1), np.float32)).result(30)


@pytest.mark.isolated
def test_a_full_disk_keeps_an_unreadable_log_while_one_disk_holds_the_shard(
    start_cluster: StartCluster, mounts: list[Path]
) -> None:
    """The source dies during the copy. The other disk then gets room, and reads again."""

    def prepare(node: Node) -> None:
        if node.data.parent.name == "node0":
            mount(node, DISK_MIB, mounts)

    cluster = start_cluster(shards=2, serve_arguments=SMALL_LOG, prepare=prepare)
    unreadable, source, dead = cluster.nodes
    with cluster.connect() as client:
        wide, ids = client.table("wide", dim=1024), np.arange(2000)
        ids = ids[wide.shard_of(ids) == 0]
        wide.push(ids, np.ones((len(ids), 1024), np.float32)).result(PATIENCE_S)
    # So that the next pushes are in the log alone.
    checkpoint = unreadable.data / "checkpoints" / "0.checkpoint"
    eventually(lambda: checkpoint.stat().st_size > 4096 * len(ids), "a checkpoint")
    add(cluster, 3)
    cluster.verify()
    dead.wipe()
    unreadable.kill()
    unreadable.wrapper = failing_reads(unreadable, "1+")
    unreadable.start()
    fills_the_disk(cluster, unreadable)
    with full_disk(cluster, unreadable):
        lose_the_source_of_a_copy(cluster, source, unreadable)
    unreadable.kill()
    unreadable.wrapper = []
    subprocess.run(["mount", "-o", "remount,size=256m", unreadable.data], check=True)

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, f"pushes are lost. {plan}"


def test_of_five_an_unreadable_log_outlives_the_first_copy(start_cluster: StartCluster) -> None:
    """`recover` starts from a replica that lags. Its disk dies after one copy, with nothing saved."""
    cluster = start_cluster(5, shards=1, replicas=5)
    source, unreadable, *dead = cluster.nodes
    add(cluster, 1)
    cluster.verify()
    source.kill()
    add(cluster, 2)
    # The next push then needs the node that will fail to read.
    dead[0].wipe()
    add(cluster, 1)
    for node in dead:
        node.wipe()
    unreadable.kill()
    unreadable.wrapper = failing_reads(unreadable, "1+")
    unreadable.start()
    source.start()
    recover_until(cluster, unreadable, "copying the shard")
    # The copy takes a few milliseconds, and must not end.
    elapse(2, "far longer than the copy takes")
    source.wipe()
    unreadable.kill()
    unreadable.wrapper = []

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {4}, f"pushes are lost. {plan}"


def leave_only_an_unreadable_replica(cluster: Cluster, when: str) -> tuple[Node, list[Node]]:
    """It is on the first node that `recover` would choose. Returns that, and the others."""
    add(cluster, 3)
    cluster.verify()
    unreadable, *others = cluster.replicas(0)
    for node in others:
        node.wipe()
    unreadable.kill()
    unreadable.wrapper = failing_reads(unreadable, when)
    unreadable.start()
    return unreadable, others


@pytest.mark.parametrize("is_forced", [False, True], ids=["refused", "forced"])
@pytest.mark.parametrize("when", ["1+", "2+"], ids=["head", "piece"])
def test_only_force_starts_a_shard_anew_over_what_its_node_cannot_read(
    start_cluster: StartCluster, when: str, is_forced: bool
) -> None:
    cluster = start_cluster(shards=1, serve_arguments=SMALL_LOG)
    # So that the checkpoint has pieces.
    overrun_the_log(cluster, 0)
    unreadable, _ = leave_only_an_unreadable_replica(cluster, when)
    done = cluster.run("recover", "--yes", "--empty", *["--force", "0"] * is_forced, check=False)
    unreadable.kill()
    unreadable.wrapper = []

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {0 if is_forced else 3}, f"pushes are lost. {plan}"
    assert done.returncode == 0 if is_forced else "`--force` erases it" in done.stderr, done


def test_an_empty_shard_starts_beside_the_node_that_cannot_read_it(start_cluster: StartCluster) -> None:
    """Its disk dies before a majority of five holds the shard, and the other disk reads again."""
    cluster = start_cluster(5, shards=1, replicas=5)
    unreadable, others = leave_only_an_unreadable_replica(cluster, "1+")
    others[-1].start()
    eventually(lambda: sum(it["up"] for it in cluster.status().get("nodes", [])) == 2, "the empty node")
    plan = cluster.run("recover", "--yes", "--empty").stdout
    assert f"start anew on {others[-1].address}, EMPTY" in plan, plan
    others[-1].wipe()
    unreadable.kill()
    unreadable.wrapper = []

    plan = start_all_and_recover(cluster)
    assert values(cluster) == {3}, f"pushes are lost. {plan}"


def test_a_node_that_cannot_read_whose_checkpoints_it_has_joins_no_cluster(
    start_cluster: StartCluster,
) -> None:
    """It has lost its log, and is started for another cluster, whose copy would overwrite its checkpoint."""
    old = start_cluster(1, shards=1, replicas=1, init_arguments=IN_MEMORY)
    add(old, 3)
    assert old.nodes[0].stop() == 0
    cluster = start_cluster(shards=1)
    stranger = cluster.nodes[2]
    stranger.wipe()
    checkpoint = stranger.data / "checkpoints" / "0.checkpoint"
    checkpoint.parent.mkdir(parents=True)
    shutil.copy(old.nodes[0].data / "checkpoints" / "0.checkpoint", checkpoint)
    saved = checkpoint.read_bytes()
    stranger.log.write_text("")
    stranger.wrapper = failing_reads(stranger, "1+")
    stranger.start()
    eventually(
        lambda: re.search("(joined the|does not join) cluster", stranger.log.read_text()), "its verdict"
    )
    assert "joined the" not in stranger.log.read_text(), "it joins another cluster"

    end_failing_reads(stranger)
    eventually(lambda: "holds checkpoints of cluster" in stranger.log.read_text(), "the read to work")
    assert checkpoint.read_bytes() == saved
