"""The log has room for twice the rows, or else pushes keep to the pace of the checkpoints."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually
from small_disks import mount
from test_disk_room import close_quietly, disk_mib
from waiting import elapse

# A row then takes about a KiB.
DIM = 256


def counts(client: embedps.Client) -> embedps.Table:
    return client.table("counts", dim=DIM, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())


def add_one(table: embedps.Table, ids: np.ndarray):
    return table.push(ids, np.full((len(ids), DIM), -1, np.float32), timeout=PATIENCE_S)


def resize(node: Node, size_mib: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size_mib}m", node.data], check=True)


@pytest.mark.heavy
def test_pushes_beyond_the_pace_of_a_small_log_cause_no_endless_copies(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(shards=6, serve_arguments=["--log-limit", "8MiB", "--memory-limit", "128MiB"])
    rows, workers = 45_000, 6
    steps = np.random.default_rng(0).integers(rows, size=(workers, 100, 2000))

    def train(own_steps: np.ndarray) -> None:
        with cluster.connect() as client:
            table = counts(client)
            for ids in own_steps:
                add_one(table, ids)
            client.flush(PATIENCE_S)

    with ThreadPoolExecutor(workers) as pool:
        trained = pool.map(train, steps)
        elapse(3, "the workers' head start")
        cluster.nodes[0].pause()
        elapse(4, "the length of the pause")
        cluster.nodes[0].resume()
        list(trained)
    assert cluster.logs(100_000).count("copying the shard") < 2 * 6, (
        "the pause explains one copy of each shard"
    )
    cluster.wait_healthy()
    cluster.verify()
    with cluster.connect() as client:
        np.testing.assert_array_equal(
            counts(client).pull(np.arange(rows))[:, 0], np.bincount(steps.ravel(), minlength=rows)
        )


@pytest.mark.isolated
def test_the_default_log_grows_with_the_rows(start_cluster: StartCluster, mounts: list[Path]) -> None:
    """Its share of the free space at the start is 16 MiB, and the rows come to take 60."""
    cluster = start_cluster(1, replicas=1, prepare=lambda node: mount(node, 32, mounts))
    resize(cluster.nodes[0], 512)
    with cluster.connect() as client:
        table, most_mib = counts(client), 0.0
        gradients = np.random.default_rng(0).standard_normal((1000, DIM), dtype=np.float32)
        for step in range(300):
            table.push(np.arange(1000) + step % 60 * 1000, gradients).result(PATIENCE_S)
            most_mib = max(most_mib, disk_mib(cluster.nodes[0].data, "log/*"))
    assert 60 < most_mib < 150


@pytest.mark.isolated
def test_disks_that_are_too_small_refuse_new_rows_and_take_updates(
    start_cluster: StartCluster, mounts: list[Path]
) -> None:
    cluster = start_cluster(prepare=lambda node: mount(node, 200, mounts))
    client, saved = cluster.connect(), 0
    table = counts(client)
    with pytest.raises(embedps.Error, match="disks are too small for new rows"):
        while saved < 200_000:
            add_one(table, np.arange(1000) + saved).result(PATIENCE_S)
            saved += 1000
    close_quietly(client)
    assert 45_000 < saved < 100_000, "a quarter of the disk is for rows"
    eventually(lambda: "too small for more rows" in cluster.run("status", check=False).stdout, "the reason")

    with cluster.connect() as client:
        table = counts(client)
        for _ in range(3):
            for ids in np.arange(saved).reshape(-1, 1000):
                add_one(table, ids).result(PATIENCE_S)
        assert (table.pull(np.arange(saved)) == 4).all()

    for node in cluster.nodes:
        resize(node, 512)
    cluster.wait_healthy()
    table = counts(client := cluster.connect())
    eventually(lambda: add_one(table, np.arange(1000) + 200_000).exception(PATIENCE_S) is None, "new rows")
    close_quietly(client)


@pytest.mark.isolated
def test_one_small_disk_of_three_has_no_row_refused(start_cluster: StartCluster, mounts: list[Path]) -> None:
    cluster = start_cluster(prepare=lambda node: mount(node, 512, mounts))
    resize(cluster.nodes[0], 160)
    with cluster.connect() as client:
        table = counts(client)
        for ids in np.arange(60_000).reshape(-1, 1000):
            add_one(table, ids).result(PATIENCE_S)
    eventually(lambda: "too small for more rows" in cluster.run("status", check=False).stdout, "the reason")


@pytest.mark.isolated
def test_nodes_that_share_a_disk_refuse_new_rows_while_their_checkpoints_fit(
    start_cluster: StartCluster, mounts: list[Path], tmp_path: Path
) -> None:
    (disk := tmp_path / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", disk], check=True)
    mounts.append(disk)
    cluster = start_cluster(prepare=lambda node: setattr(node, "data", disk / node.address))
    table = counts(client := cluster.connect())
    try:
        with pytest.raises(embedps.Error, match="disks are too small for new rows"):
            for ids in np.arange(80_000).reshape(-1, 1000):
                add_one(table, ids).result(PATIENCE_S)
    finally:
        close_quietly(client)
