"""Only retention deletes a finished snapshot, and it spares those that are needed, read or still written."""

import os
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

from bucket import S3
from cluster import PATIENCE_S, StartCluster, eventually, pause
from failpoints import Failpoint
from series import written
from snapshots import IDS, count, counters, counts, remote, s3
from test_large_backups import running
from test_snapshot_series import take

__all__ = ["remote", "s3"]  # fixtures


def test_a_run_that_fails_at_its_end_leaves_the_snapshot_that_another_builds_on(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=2, replicas=1)
    command = "snapshot", str(tmp_path), "--incremental", "--keep=2", "--every=1h", "--part"
    with cluster.connect() as client:
        table, _ = counters(client)
        with running(cluster, *command, "0/2") as stalled:
            eventually(lambda: any(tmp_path.glob("*/_manifest-0-*")), "part 0")
            pause(stalled)
            with running(cluster, *command, "1/2"):
                eventually(lambda: any(tmp_path.glob("*/_manifest-1-*")), "part 1")
                count(table, IDS[:1]).result(PATIENCE_S)
                with running(cluster, *command, "0/2") as successor:
                    assert successor.stderr is not None
                    said = next(line for line in successor.stderr if "It is incremental" in line)
                stalled.send_signal(signal.SIGCONT)
                assert "taken over" in stalled.communicate(timeout=PATIENCE_S)[1]
        count(table).result(PATIENCE_S)
        client.restore(written(said))
        assert counts(table) == {1, 2}


def test_a_snapshot_stays_while_a_restore_reads_it(s3: S3, remote: str, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    loading = Failpoint(cluster, "restore: a group of files is saved").arm()
    with cluster.connect() as client:
        counters(client)
        take(cluster, remote, "--keep=1")
        with running(cluster, "restore", remote, "--prefix=old.") as restore:
            loading.wait()
            assert "Deleted 0" in cluster.run("snapshot", remote, "--keep=1").stdout
            restore.send_signal(signal.SIGCONT)
            assert restore.wait(PATIENCE_S) == 0
        assert counts(client.table("old.t-1")) == {1}
        assert "Deleted 2" in cluster.run("snapshot", remote, "--keep=1").stdout

        s3.fault = lambda it: None if it["REQUEST_METHOD"] in ("GET", "HEAD") else "403 AccessDenied"
        client.restore(remote)


def test_the_hold_of_a_killed_restore_runs_out(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    loading = Failpoint(cluster, "restore: a group of files is saved").arm()
    with cluster.connect() as client:
        counters(client)
    held = Path(take(cluster, tmp_path, "--keep=1"))
    with running(cluster, "restore", str(held)):
        loading.wait()
    for hours in 23, 25:
        assert held.exists()
        os.utime(next(tmp_path.glob("_reading-*")), (time.time() - hours * 3600,) * 2)
        newest = Path(take(cluster, tmp_path, "--keep=1"))
    assert all(it.name.endswith(newest.name) for it in tmp_path.iterdir())


@pytest.mark.isolated
@pytest.mark.parametrize("step", ["its files are in place", "it has been read back"])
def test_what_a_killed_run_has_left_makes_room_for_the_next(
    start_cluster: StartCluster, tmp_path: Path, mounts: list[Path], step: str
) -> None:
    """The disk has room for two and a half snapshots."""
    cluster = start_cluster(1, shards=1, replicas=1)
    killing = Failpoint(cluster, f"snapshot: {step}")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=5m", "tmpfs", tmp_path], check=True)
    mounts.append(tmp_path)
    with cluster.connect() as client:
        count(client.table("t", 64), np.arange(7500)).result(PATIENCE_S)
    take(cluster, tmp_path, "--keep=1")
    killing.arm()
    with running(cluster, "snapshot", str(tmp_path), "--keep=1"):
        killing.wait()
    newest = Path(take(cluster, tmp_path, "--keep=1"))
    assert all(it.name.endswith(newest.name) for it in tmp_path.iterdir())


def test_a_run_that_fails_spares_the_files_of_one_that_still_writes(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        counters(client)
    s3.hang_at("_manifest", 1)
    with running(cluster, "snapshot", remote, "--keep=1") as slow:
        assert s3.hangs.wait(PATIENCE_S)
        s3.fault = lambda it: "403 AccessDenied" if "_draft" in it["PATH_INFO"] else None
        assert "AccessDenied" in cluster.run("snapshot", remote, "--keep=1", check=False).stderr
        s3.wake.set()
        assert slow.wait(PATIENCE_S) == 0
