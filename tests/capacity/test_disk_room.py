"""The log stays within its limit and its disk, and the checkpoints within the node's descriptors."""

import contextlib
import subprocess
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from small_disks import mount
from test_timeouts import make_tables
from web import needs

MIB = 1 << 20


def close_quietly(client: embedps.Client) -> None:
    with contextlib.suppress(embedps.Error):
        client.close(timeout=0)


@pytest.mark.isolated
@pytest.mark.parametrize("is_away", [False, True], ids=["control", "one away"])
def test_the_log_that_is_kept_for_an_absent_node_does_not_fill_the_other_disks_for_good(
    start_cluster: StartCluster, mounts: list[Path], is_away: bool
) -> None:
    """The others would keep ten times their rows in log for it, and their disks have less room."""
    cluster = start_cluster(prepare=lambda node: mount(node, 4096, mounts))
    for node in cluster.nodes:
        # As if other files took the rest. That leaves 8.4 times the rows, and docs/operations.md asks for 7.
        subprocess.run(["mount", "-o", "remount,size=1024m", node.data], check=True)
    client, rows = cluster.connect(), 416_000
    table = client.table("videos", dim=64)
    table.load(np.ones((rows, 64), np.float32))
    gradients = np.random.default_rng(0).standard_normal((16_000, 64), dtype=np.float32)
    try:
        if is_away:
            cluster.nodes[0].kill()
        stopped_at = None
        for step in range(400):
            try:
                table.push((np.arange(16_000) + step * 16_000) % rows, gradients).result(10)
            except TimeoutError:
                stopped_at = step
                break
        if is_away:
            cluster.nodes[0].start()
        client.flush(30)
        assert stopped_at is None
    finally:
        close_quietly(client)


@pytest.mark.isolated
@pytest.mark.parametrize("arguments", [["--log-limit", "64MiB"], []], ids=["control", "default"])
def test_a_small_disk_with_room_for_twice_the_rows_and_the_default_log_never_fills_for_good(
    start_cluster: StartCluster, mounts: list[Path], arguments: list[str]
) -> None:
    """Files of the usual 64 MiB would take the room of the checkpoints that free them."""
    client = start_cluster(serve_arguments=arguments, prepare=lambda it: mount(it, 128, mounts)).connect()
    table = client.table("videos", dim=64)
    gradients = np.random.default_rng(0).standard_normal((4000, 64), dtype=np.float32)
    try:
        # The rows take 23 MiB.
        for step in range(400):
            table.push(np.arange(4000) + step % 21 * 4000, gradients).result(30)
    finally:
        close_quietly(client)


@pytest.mark.heavy
def test_a_node_with_more_replicas_than_descriptors_does_not_exit(start_cluster: StartCluster) -> None:
    """Every replica that is founded begins its first checkpoint, all at the same time."""
    cluster = start_cluster(
        init_arguments=None,
        prepare=lambda node: setattr(node, "wrapper", [needs("prlimit"), "--nofile=1024"]),
    )
    cluster.run("init", "--nodes", "3", "--shards", "1024", "--timeout", "30", check=False)
    cluster.assert_none_has_exited()
    with cluster.connect() as client:
        client.table("t", 1, timeout=PATIENCE_S).push([7], np.ones((1, 1), np.float32)).result(PATIENCE_S)


def disk_mib(folder: Path, pattern: str = "**/*") -> float:
    total = 0
    for file in folder.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total / MIB


@pytest.mark.parametrize("tables", [100, 3000], ids=["control", "a map larger than a file"])
def test_the_log_stays_within_its_limit_whatever_the_size_of_the_map(
    start_cluster: StartCluster, tables: int
) -> None:
    """The map is larger than an eighth of --log-limit, the size of a file. A worker makes small pushes.
    The log must stay within the limit, with some room for spare files."""
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--log-limit", "2MiB"])
    with cluster.connect() as client:
        table, most_mib = make_tables(client, tables, "x" * 80)[0], 0.0
        for _ in range(30):
            for _ in range(20):
                table.push([0], np.full((1, 1), -1, np.float32), PATIENCE_S).result(PATIENCE_S)
            most_mib = max(most_mib, disk_mib(cluster.nodes[0].data, "log/*"))
    assert 0 < most_mib < 8
