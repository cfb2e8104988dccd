"""A disk has room for the log, whose files are reused, but not for the checkpoint that would free it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster
from network import shell


@contextmanager
def own_disks() -> Iterator[Callable[[Node], None]]:
    """Yields a `prepare` that gives each node a file system of its own. For `isolated` tests."""
    nodes: list[Node] = []

    def mount(node: Node) -> None:
        node.data.mkdir()
        shell(f"mount -t tmpfs -o size=512m tmpfs {node.data}")
        nodes.append(node)

    try:
        yield mount
    finally:
        for node in nodes:
            node.kill()
            shell(f"umount {node.data}")


def outgrow_the_disk(cluster: Cluster, node: Node) -> tuple[str | None, str]:
    """Leaves the node a disk of 48 MiB, and pushes 40 MiB of rows. Its log fits, but not two checkpoints.
    Returns why a push was not saved within 30 s, if one was not, and what `status` then said."""
    shell(f"mount -o remount,size=48m {node.data}")
    client, ids = cluster.connect(), np.arange(40_000).reshape(-1, 200)
    table = client.table(
        "counts", dim=256, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), timeout=PATIENCE_S
    )
    ones = np.ones((ids.shape[1], 256), np.float32)
    try:
        for some in ids:
            table.push(some, ones).result(30)
        return None, ""
    except TimeoutError as error:
        return str(error), cluster.run("status").stdout
    finally:
        with suppress(embedps.Error):
            client.close(timeout=0)


@pytest.mark.isolated
def test_a_leader_whose_disk_has_no_room_for_a_checkpoint_gives_way(start_cluster: StartCluster) -> None:
    """One node of four has room for its log, but not for a checkpoint. So its log reaches its limit.
    The other replicas are sound and a majority, so the shard must go on taking pushes."""
    with own_disks() as prepare:
        cluster = start_cluster(
            4,
            shards=1,
            serve_arguments=["--log-limit", "4MiB"],
            init_arguments=["--grace", "2s"],
            prepare=prepare,
        )
        status = cluster.wait_settled()
        error, said = outgrow_the_disk(cluster, cluster.node(status["shards"][0]["target"][0]))
        assert not error, f"{error}\n{said}"


@pytest.mark.isolated
def test_status_says_when_a_full_log_holds_all_pushes_up(start_cluster: StartCluster) -> None:
    """A lone node has room for its log, but not for a checkpoint, so all pushes wait until there is room.
    The first line of `status` must not say "healthy" then."""
    with own_disks() as prepare:
        cluster = start_cluster(
            1, shards=1, replicas=1, serve_arguments=["--log-limit", "4MiB"], prepare=prepare
        )
        error, said = outgrow_the_disk(cluster, cluster.nodes[0])
        assert not error or "is healthy" not in said.splitlines()[0], said
