"""Writers' positions in a restore: those on which shards disagree, and those that lack room."""

import contextlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, StartCluster, eventually
from intruder import AS_OWNER
from raw import REFUSED, Raw, frame, text, var
from snapshots import flip, remote, s3, tear
from test_backups import IDS, count

__all__ = ["remote", "s3"]  # fixtures


def test_a_snapshot_at_a_barrier_fits_any_cluster_though_a_writer_was_once_killed(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """A writer died with its last batch on one shard, and was never started again. All living writers flush.
    The snapshot must be of use in a new cluster, or say at once that it is not."""
    cluster = start_cluster(3, shards=2, replicas=1)
    tear(cluster, "retired", IDS)
    with embedps.connect(cluster.address, PATIENCE_S, writer="living") as worker:
        count(worker.table("t"), batch=0)
        worker.flush(PATIENCE_S)
        try:
            worker.snapshot(tmp_path).result(PATIENCE_S)
        except embedps.SnapshotError:
            return
        rows = worker.table("t").pull(IDS)
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        client.restore(tmp_path)
        assert (client.table("t").pull(IDS) == rows).all()


def test_a_writer_on_which_the_shards_disagree_is_named_and_stopped_until_it_is_forgotten(
    start_cluster: StartCluster, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    old, new = start_cluster(3, shards=2, replicas=1), start_cluster(1, shards=3, replicas=1)
    with embedps.connect(old.address, PATIENCE_S, writer="sound") as sound:
        count(sound.table("t", 1), batch=6)
    tear(old, "torn", IDS)
    old.run("snapshot", str(tmp_path / "first"))

    def assert_stopped(worker: embedps.Client) -> None:
        table = worker.table("t")
        rows = table.pull(IDS)
        assert np.unique(rows).tolist() == [2, 3]
        for batch in 0, 1, 2:
            with pytest.raises(embedps.Error, match=r"disagreed on this writer's position.*forget_writer"):
                count(table, batch=batch).result(PATIENCE_S)
        with pytest.raises(embedps.Error, match='writer "torn" cannot go on in table "t"'):
            worker.resume(table)
        assert worker.writers() == {"sound": {"t": 7}, "torn": {"t": None}}
        assert (table.pull(IDS) == rows).all()

    # It has taken its name before the restore, so only the shards can stop it.
    with pytest.raises(embedps.PushError), embedps.connect(new.address, PATIENCE_S, writer="torn") as early:
        said = new.run("restore", str(tmp_path / "first")).stderr
        assert 'writer "torn" is unknown' in said and "from 1 to 2" in said and "sound" not in said
        assert_stopped(early)
    new.nodes[0].restart()
    with embedps.connect(new.address, PATIENCE_S, writer="torn") as worker:
        assert_stopped(worker)
        worker.snapshot(tmp_path / "second").result(PATIENCE_S)
    for cluster in new, old:
        with cluster.connect() as client:
            client.restore(tmp_path / "second")
        assert 'WARNING: the position of writer "torn" is unknown' in capfd.readouterr().err
        with embedps.connect(cluster.address, PATIENCE_S, writer="torn") as worker:
            assert_stopped(worker)

    with embedps.connect(new.address, PATIENCE_S, writer="sound") as sound:
        assert sound.resume(sound.table("t")) == 7
        sound.forget_writer("torn")
    with embedps.connect(new.address, PATIENCE_S, writer="torn") as worker:
        table = worker.table("t")
        assert worker.resume(table) == 0
        count(table, batch=2).result(PATIENCE_S)
        assert np.unique(table.pull(IDS)).tolist() == [3, 4]


def test_writers_that_had_room_in_a_cluster_have_room_in_one_like_it(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    old, new = (
        start_cluster(1, shards=32, replicas=1, serve_arguments=["--memory-limit", "64MiB"]) for _ in "ab"
    )
    names: list[str] = []
    with pytest.raises(embedps.Error, match="no room for more writers"):
        while True:
            embedps.connect(old.address, PATIENCE_S, writer=(name := f"{len(names):0200}")).close()
            names.append(name)
    for name in names:
        with embedps.connect(old.address, PATIENCE_S, writer=name) as worker:
            count(worker.table("t", 1), [7], batch=0)
    old.run("snapshot", str(tmp_path))
    with new.connect() as client:
        client.restore(tmp_path)
        assert client.writers() == {name: {"t": 1} for name in names}


def test_a_snapshot_of_many_writers_can_be_restored_over_its_tables(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The writers' positions take 60% of their room, and the rows next to nothing of the node.
    A restore brings no new position, so it must not fail for want of room for writers."""
    cluster = start_cluster(1, shards=32, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    nothing = IDS[:0], np.zeros((0, 1), np.float32)
    for nth in range(50):
        with embedps.connect(cluster.address, PATIENCE_S, writer=f"w{nth}") as worker:
            worker.push_many({worker.table(f"t{it}", 1): nothing for it in range(20)}, batch=0)
    with cluster.connect() as client:
        client.snapshot(tmp_path).result(PATIENCE_S)
        client.restore(tmp_path)


def test_the_writers_of_a_snapshot_need_no_room_that_others_have_taken(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The new cluster has a quarter of the room on each shard, and a writer of its own."""
    old, new = (
        start_cluster(1, shards=shards, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
        for shards in (8, 32)
    )
    names = [f"{nth:0200}" for nth in range(150)]
    for name in names:
        with embedps.connect(old.address, PATIENCE_S, writer=name) as worker:
            count(worker.table("t", 1), [7], batch=0)
    old.run("snapshot", str(good := tmp_path / "good"))
    flip(next(shutil.copytree(good, bad := tmp_path / "bad").glob("rows-*")))
    assert "checksum" in new.run("restore", str(bad), check=False).stderr
    # The names that the failed restore has left take no room from it.
    with embedps.connect(new.address, PATIENCE_S, writer="own") as client:
        count(client.table("other", 1), batch=0).result(PATIENCE_S)
        client.restore(good)
        assert client.writers() == {"own": {"other": 1}} | {name: {"t": 1} for name in names}
        with pytest.raises(embedps.Error, match="no room for more writers"):
            embedps.connect(new.address, PATIENCE_S, writer="one more")
    with embedps.connect(new.address, PATIENCE_S, writer=names[-1]) as worker:
        table = worker.table("t")
        assert worker.resume(table) == 1
        count(table, [7], batch=1).result(PATIENCE_S)
        assert table.pull([7]).item() == len(names) + 1


def test_the_positions_that_a_restore_loads_keep_no_writer_out(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    """They take 60% of the room, and as much again while the restore hangs at its rows."""
    cluster = start_cluster(1, shards=32, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    nothing = IDS[:0], np.zeros((0, 1), np.float32)
    for nth in range(50):
        with embedps.connect(cluster.address, PATIENCE_S, writer=f"w{nth}") as worker:
            worker.push_many({worker.table(f"t{it}", 1): nothing for it in range(20)}, batch=0)
    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        count(client.table("t0"), [7])
        client.snapshot(remote).result(PATIENCE_S)
        s3.hang_at("/rows-")
        restoring = pool.submit(client.restore, remote)
        try:
            eventually(lambda: s3.hangs.is_set() or restoring.done(), "the restore to hang")
            with embedps.connect(cluster.address, PATIENCE_S, writer="new") as worker:
                count(worker.table("other", 1), batch=0).result(PATIENCE_S)
        finally:
            s3.wake.set()
        restoring.result()


def test_a_writer_that_only_some_shards_have_forgotten_stays_stopped(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    old, new = (start_cluster(nodes, shards=2, replicas=1) for nodes in (3, 1))
    tear(old, "torn", IDS)
    old.run("snapshot", str(tmp_path / "first"))
    new.run("restore", str(tmp_path / "first"))
    with Raw(new.nodes[0], new.secret, AS_OWNER) as raw:
        # `WriterOp::Forget`, for shard 0 alone.
        assert raw.ask(frame(var(25, 0, 3) + text("torn") + var(2**60), shards=2)).kind != REFUSED
    new.run("snapshot", str(tmp_path / "second"))
    (manifest,) = (tmp_path / "second").glob("_manifest-*")
    assert len(json.loads(manifest.read_text())["writers"]) == 2, "the shards differ"
    old.run("restore", str(tmp_path / "second"))
    for cluster in new, old:
        with embedps.connect(cluster.address, PATIENCE_S, writer="torn") as worker:
            table = worker.table("t")
            with pytest.raises(embedps.Error, match="cannot go on"):
                count(table, batch=1)
            with pytest.raises(embedps.Error, match="cannot go on"):
                worker.resume(table)
            assert np.unique(table.pull(IDS)).tolist() == [1, 2]


def test_resume_does_not_answer_0_for_a_table_that_was_dropped_and_restored(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The old table is dropped before the restore, as the documents advise when memory is short.
    `resume` with the old object must give the restored position or raise `TableNotFound`."""
    cluster = start_cluster(1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as worker, cluster.connect() as operator:
        table = worker.table("t", 1)
        count(table, batch=199).result(PATIENCE_S)
        operator.snapshot(tmp_path).result(PATIENCE_S)
        operator.drop_table("t")
        operator.restore(tmp_path)
        assert worker.writers() == {"w": {"t": 200}}
        with contextlib.suppress(embedps.TableNotFound):
            assert worker.resume(table) == 200
