"""What holds between the drop of `restore --drop-first` and its end."""

import signal
from pathlib import Path

import numpy as np
import pytest

import embedps
from barriers import sizes_heard
from bucket import S3
from cluster import PATIENCE_S, StartCluster, eventually
from failpoints import Failpoint
from snapshots import count, counts, remote, s3
from test_follow import Follow, follow
from test_large_backups import running
from test_teams import Team
from waiting import elapse

__all__ = ["follow", "remote", "s3"]  # fixtures


def filled(start_cluster: StartCluster, percent: int = 60, row_bytes: int = 4096, name="t", **definition):
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    ids = np.arange(cluster.nodes[0].status()["memory_limit_bytes"] * percent // 100 // row_bytes)
    with cluster.connect() as client:
        for chunk in np.array_split(ids, 40):
            count(client.table(name, 1024, **definition), chunk).result(PATIENCE_S)
    return cluster, ids


def test_a_worker_that_restarts_after_the_drop_gets_no_empty_table(
    s3: S3, remote: str, start_cluster: StartCluster, follow: Follow
) -> None:
    (cluster, ids), serving = filled(start_cluster), start_cluster(1, shards=1, replicas=1)
    follow(cluster, serving).wait_until_level()
    cluster.run("snapshot", remote)
    s3.hang_at("-00000-00000.parquet", 1)  # The check passes, and the load is slow.
    with running(cluster, "restore", remote, "--drop-first") as restore, cluster.connect() as worker:
        assert s3.hangs.wait(PATIENCE_S)
        assert "t" not in worker.tables()
        with pytest.raises(embedps.ShardUnavailable):
            worker.table("t", 1024, timeout=1)
        elapse(8, "a watch that the follower deletes nothing")
        with serving.connect() as ranker:
            assert ranker.table("t").stats(PATIENCE_S)["rows"] == len(ids), "the serving copy has lost rows"
        s3.wake.set()
        assert counts(worker.table("t", 1024, timeout=PATIENCE_S), ids=ids[:9]) == {1}
        assert restore.wait(PATIENCE_S) == 0, restore.stderr.read()
    with cluster.connect() as client:
        assert counts(client.table("t"), ids=ids[::50]) == {1}


@pytest.mark.parametrize("then", ["restore", "drop"])
def test_the_names_stay_reserved_after_a_restore_is_killed(
    s3: S3, remote: str, start_cluster: StartCluster, then: str
) -> None:
    cluster, ids = filled(start_cluster)
    cluster.run("tables", "rename", "t", "u")
    cluster.run("snapshot", remote)
    s3.hang_at("-00000-00000.parquet", 1)
    with running(cluster, "restore", remote, "--drop-first") as restore:
        assert s3.hangs.wait(PATIENCE_S)
        restore.kill()
        s3.wake.set()
    # The catalog gives the restore up sooner.
    cluster.run("repairs", "--grace", "10s")
    with cluster.connect() as worker:
        for name in "ut":
            with pytest.raises(embedps.Error, match="run the restore again"):
                worker.table(name, 1024, timeout=150)
        if then == "restore":
            cluster.run("restore", remote)
            assert counts(worker.table("u", 1024), ids=ids[::50]) == {1}
            with pytest.raises(embedps.Error, match="renamed"):
                worker.table("t", 1024)
        worker.drop_table("u")
        with pytest.raises(embedps.TableNotFound):
            worker.drop_table("u")
        assert [worker.table(name, 1024, timeout=PATIENCE_S).stats()["rows"] for name in "ut"] == [0, 0]


def test_an_interrupted_restore_of_a_converted_table_can_be_run_again(
    s3: S3, remote: str, start_cluster: StartCluster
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
        restore.kill()
        s3.wake.set()
        restore.wait(PATIENCE_S)
    cluster.run("restore", remote, "--drop-first")
    with cluster.connect() as client:
        assert client.table("t", 1024, optimizer=adam, state="bfloat16").stats()["rows"] == len(ids)


def test_nothing_is_dropped_for_a_snapshot_that_a_split_leaves_no_room(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, ids = filled(start_cluster, 92)
    cluster.run("snapshot", str(tmp_path))
    with cluster.connect() as client:
        client.table("t").delete(ids[len(ids) * 45 // 92 :])
    elapse(3, "the pace at which deleted rows are freed")
    sizes_heard(cluster)
    with running(cluster, "split", "--shards", "2"):
        eventually(lambda: "splitting a shard" in cluster.logs(), "the split to begin")
        said = cluster.run("restore", str(tmp_path), "--drop-first", check=False).stderr
    with cluster.connect() as client:
        assert "t" in client.tables(), said


def test_a_former_name_stays_reserved_and_an_undone_alter_is_reported(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, _ = filled(start_cluster)
    with cluster.connect() as client:
        client.rename_table("t", "u")
    cluster.run("snapshot", str(tmp_path))
    cluster.run("tables", "alter", "u", "--expire-after=1h")
    assert "was altered" in cluster.run("restore", str(tmp_path), "--drop-first").stderr
    with cluster.connect() as client, pytest.raises(Exception, match="renamed"):
        client.table("t", 1024)


@pytest.mark.parametrize("tables", [[], ["t", "other"]], ids=["all", "named"])
def test_no_backup_without_the_dropped_table_takes_the_place_of_its_snapshot(
    start_cluster: StartCluster, tmp_path: Path, tables: list[str]
) -> None:
    cluster, ids = filled(start_cluster)
    loaded = Failpoint(cluster, "load: only the last step is left").arm()
    take, restore = (
        ("snapshot", str(tmp_path), *tables, "--keep=1"),
        ("restore", str(tmp_path), "--drop-first"),
    )
    with cluster.connect() as client:
        client.table("other", 1)
        cluster.run(*take)
        with running(cluster, *restore):
            loaded.wait()
        assert "has yet to put it back" in cluster.run(*take, check=False).stderr
        cluster.run(*restore)
        assert counts(client.table("t"), ids=ids[:9]) == {1}


def test_a_table_that_a_team_has_dropped_for_room_stops_no_backup(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, _ = filled(start_cluster, name="ads.t")
    loaded = Failpoint(cluster, "load: only the last step is left").arm()
    with cluster.connect() as client:
        client.table("other", 1)
    cluster.run("snapshot", str(tmp_path / "own"), "ads.t")
    with running(
        cluster, "restore", str(tmp_path / "own"), "--drop-first", token=Team(cluster, "ads.").token
    ):
        loaded.wait()
        assert '"ads.t"' in cluster.run("snapshot", str(tmp_path / "all")).stderr


def test_a_table_that_is_dropped_while_the_room_is_measured_counts_as_empty(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, ids = filled(start_cluster)
    measuring = Failpoint(cluster, "restore: the old tables are to be measured").arm()
    with cluster.connect() as client:
        client.table("other", 1)
        cluster.run("snapshot", str(tmp_path))
        with running(cluster, "restore", str(tmp_path), "--drop-first") as restore:
            measuring.wait()
            client.drop_table("other")
            restore.send_signal(signal.SIGCONT)
            assert restore.wait(PATIENCE_S) == 0, restore.stderr.read()
        assert counts(client.table("t"), ids=ids[:9]) == {1} and "other" in client.tables()
