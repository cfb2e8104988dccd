"""A backup fits the disks that it came from, and a restore has no push refused for their room."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from small_disks import mount
from test_disk_room import close_quietly
from test_log_pace import add_one, counts

pytestmark = [pytest.mark.isolated, pytest.mark.parametrize("shards", [1, 12])]


def test_a_snapshot_replaces_its_table_on_disks_of_five_times_the_rows_or_seven_for_one_shard(
    start_cluster: StartCluster, mounts: list[Path], tmp_path: Path, shards: int
) -> None:
    disk_mib = 256 if shards == 1 else 200
    cluster = start_cluster(shards=shards, prepare=lambda node: mount(node, disk_mib, mounts))
    rows = np.arange(36_000)
    with cluster.connect() as client:
        for ids in rows.reshape(-1, 1000):
            add_one(counts(client), ids).result(PATIENCE_S)
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        add_one(counts(client), rows[:1000]).result(PATIENCE_S)
        cluster.run("restore", str(tmp_path / "snapshot"))
        # The checkpoints still hold both tables.
        add_one(counts(client), rows[:100] + len(rows)).result(PATIENCE_S)
        assert (counts(client).pull(rows) == 1).all()


def test_the_backups_of_disks_that_refuse_new_rows_fit_back_in(
    start_cluster: StartCluster, mounts: list[Path], tmp_path: Path, shards: int
) -> None:
    cluster = start_cluster(shards=shards, prepare=lambda node: mount(node, 200, mounts))
    client, saved = cluster.connect(), 0
    while not (error := add_one(counts(client), np.arange(10_000) + saved).exception(PATIENCE_S)):
        saved += 10_000
    assert "disks are too small" in str(error)
    close_quietly(client)
    with cluster.connect() as client:
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        cluster.run("export", "counts", str(tmp_path / "export"))
        for command, folder in ("restore", "snapshot"), ("import", "export"):
            client.drop_table("counts", PATIENCE_S)
            cluster.run(command, str(tmp_path / folder))
            assert (counts(client).pull(np.arange(saved), PATIENCE_S) == 1).all()


def test_a_restore_that_is_too_large_for_the_disks_fails_and_training_goes_on(
    start_cluster: StartCluster, mounts: list[Path], tmp_path: Path, shards: int
) -> None:
    with start_cluster(1, replicas=1).connect() as client:
        counts(client).load(np.ones((200_000, 256), np.float32))
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
    cluster = start_cluster(shards=shards, prepare=lambda node: mount(node, 256, mounts))
    with cluster.connect() as client, ThreadPoolExecutor(1) as pool:
        table, step = client.table("trained", 1), 0
        restore = pool.submit(cluster.run, "restore", str(tmp_path / "snapshot"), check=False)
        while not restore.done():
            table.push(np.arange(20) + 20 * step, np.ones((20, 1), np.float32)).result(PATIENCE_S)
            step += 1
        assert "disks have no room for the snapshot's rows" in restore.result().stderr
        for ids in np.arange(40_000).reshape(-1, 1000):
            add_one(counts(client), ids).result(PATIENCE_S)


def test_nothing_is_dropped_or_reserved_for_rows_that_the_disks_would_refuse(
    start_cluster: StartCluster, mounts: list[Path], tmp_path: Path, shards: int
) -> None:
    with start_cluster(1, replicas=1).connect() as client:
        counts(client).load(np.ones((80_000, 256), np.float32))
        client.table("bounded", 256, lifetime=embedps.Lifetime(max_rows=80_000))
        client.snapshot(tmp_path / "large").result(PATIENCE_S)
    cluster = start_cluster(shards=shards, prepare=lambda node: mount(node, 128, mounts))
    with cluster.connect() as client:
        add_one(counts(client), np.arange(1000)).result(PATIENCE_S)
        with pytest.raises(embedps.Error, match=r"nothing was restored.* may not fit the disk"):
            client.restore(tmp_path / "large", tables=["counts"], drop_first=True)
        assert counts(client).stats()["rows"] == 1000

        with pytest.raises(embedps.Error, match="no room for the snapshot's `max_rows`"):
            client.restore(tmp_path / "large", tables=["bounded"])
        client.table("fits once", 256, lifetime=embedps.Lifetime(max_rows=18_000))
        with pytest.raises(embedps.Error, match="no room for the clone's `max_rows`"):
            client.clone_table("fits once", "twice")
        client.snapshot(tmp_path / "own").result(PATIENCE_S)
        client.restore(tmp_path / "own")
