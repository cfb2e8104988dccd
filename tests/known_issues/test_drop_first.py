"""What goes wrong between the drop of `restore --drop-first` and its end."""

import time
from pathlib import Path

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, StartCluster, eventually
from snapshots import count, counts, remote, s3
from test_follow import Follow, follow
from test_large_backups import running

__all__ = ["follow", "remote", "s3"]  # fixtures


def filled(start_cluster: StartCluster, percent: int = 60, row_bytes: int = 4096, **definition):
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    ids = np.arange(cluster.nodes[0].status()["memory_limit_bytes"] * percent // 100 // row_bytes)
    with cluster.connect() as client:
        for chunk in np.array_split(ids, 40):
            count(client.table("t", 1024, **definition), chunk).result(PATIENCE_S)
    return cluster, ids


@pytest.mark.open_bug("`restore --drop-first` is unsafe beside restarts and splits", always=False)
@pytest.mark.parametrize("restarts", [False, True], ids=["control", "restarts"])
def test_a_worker_that_restarts_after_the_drop_gets_no_empty_table(
    s3: S3, remote: str, start_cluster: StartCluster, follow: Follow, restarts: bool
) -> None:
    (cluster, ids), serving, wrong = filled(start_cluster), start_cluster(1, shards=1, replicas=1), []
    follow(cluster, serving).wait_until_level()
    cluster.run("snapshot", remote)
    s3.hang_at("-00000-00000.parquet", 1)  # The check passes, and the load is slow.
    with running(cluster, "restore", remote, "--drop-first") as restore, serving.connect() as ranker:
        assert s3.hangs.wait(PATIENCE_S)
        with cluster.connect() as client:
            assert "t" not in client.tables()
        try:
            with embedps.connect(cluster.address, 5, writer="w") as worker:
                if restarts:
                    table = worker.table("t", 1024)  # as at each start of the job
                    wrong.append(
                        f"resume gave {worker.resume(table)}, and a pull {counts(table, ids=ids[:9])}"
                    )
                    time.sleep(8)
                    wrong.append(
                        f"the serving copy has {ranker.table('t').stats()['rows']} of {len(ids)} rows"
                    )
                    for batch, chunk in enumerate(np.array_split(ids, 40)):
                        table.push(chunk, np.ones((len(chunk), 1024), np.float32), batch=batch).result()
        except embedps.Error as error:
            print(error)
        s3.wake.set()
        said = restore.communicate(timeout=PATIENCE_S)[1]
        assert not wrong and restore.returncode == 0, f"{wrong}; the restore said: {said}"
    with cluster.connect() as client:
        assert counts(client.table("t"), ids=ids[::50]) == {1}


@pytest.mark.open_bug("`restore --drop-first` is unsafe beside restarts and splits", always=False)
@pytest.mark.parametrize("is_killed", [False, True], ids=["control", "killed"])
def test_an_interrupted_restore_of_a_converted_table_can_be_run_again(
    s3: S3, remote: str, start_cluster: StartCluster, is_killed: bool
) -> None:
    adam = embedps.Adam(lr=0.1)
    cluster, ids = filled(start_cluster, 88, 8192, optimizer=adam, state="bfloat16")
    with (before := start_cluster(1, shards=1, replicas=1)).connect() as client:
        for chunk in np.array_split(ids, 40):
            count(client.table("t", 1024, optimizer=adam), chunk).result(PATIENCE_S)
    before.run("snapshot", remote)
    s3.hang_at("-00000-00000.parquet", 1)
    with running(cluster, "restore", remote, "--drop-first") as restore:
        eventually(lambda: s3.hangs.is_set() or restore.poll() is not None, "the load")
        if is_killed:
            restore.kill()
        s3.wake.set()
        assert restore.wait(PATIENCE_S) == 0 or is_killed, restore.stderr.read()
    cluster.run("restore", remote, "--drop-first")
    with cluster.connect() as client:
        assert client.table("t", 1024, optimizer=adam, state="bfloat16").stats()["rows"] == len(ids)


@pytest.mark.open_bug("`restore --drop-first` is unsafe beside restarts and splits", always=False)
@pytest.mark.parametrize("splits", [False, True], ids=["control", "split"])
def test_nothing_is_dropped_for_a_snapshot_that_a_split_leaves_no_room(
    start_cluster: StartCluster, tmp_path: Path, splits: bool
) -> None:
    cluster, ids = filled(start_cluster, 92)
    cluster.run("snapshot", str(tmp_path))
    with cluster.connect() as client:
        client.table("t").delete(ids[len(ids) * 45 // 92 :])
    time.sleep(3)
    with running(cluster, *(["split", "--shards", "2"] if splits else ["status"])):
        eventually(lambda: not splits or "splitting a shard" in cluster.logs(), "the split to begin")
        said = cluster.run("restore", str(tmp_path), "--drop-first", check=False).stderr
    with cluster.connect() as client:
        assert "t" in client.tables(), said


@pytest.mark.open_bug("`restore --drop-first` is unsafe beside restarts and splits", always=False)
@pytest.mark.parametrize("percent", [10, 60], ids=["control", "dropped"])
def test_a_former_name_stays_reserved(start_cluster: StartCluster, tmp_path: Path, percent: int) -> None:
    """With 10% nothing is dropped, which is the control."""
    cluster, _ = filled(start_cluster, percent)
    with cluster.connect() as client:
        client.rename_table("t", "u")
    cluster.run("snapshot", str(tmp_path))
    cluster.run("restore", str(tmp_path), "--drop-first")
    with cluster.connect() as client, pytest.raises(Exception, match="renamed"):
        client.table("t", 1024)
