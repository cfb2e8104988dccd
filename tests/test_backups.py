"""A backup that has reported success can be restored, and a restore or an import that does has loaded it."""

import contextlib
import itertools
import re
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from proxies import Proxies, proxies
from test_snapshots import remote, s3, stored_rows

__all__ = ["proxies", "remote", "s3"]  # fixtures

IDS = np.arange(3000)
# A request with a cluster, an ID and no relay, for `Op::Restore(Some(RestoreStep::Finish))`.
FINISH = re.compile(rb".{8}\x01.{8}[\x80-\xff]*[\0-\x7f]\0\x14\x01\x01.{1,10}\0", re.DOTALL)


def count(table: embedps.Table, ids: Any = IDS, **more: Any) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S, **more)


@pytest.mark.parametrize("between", ["nothing", "a new table", "another order of keys"])
def test_a_snapshot_whose_parts_have_all_succeeded_can_be_restored(
    start_cluster: StartCluster, tmp_path: Path, between: str
) -> None:
    """Two parts are given the same folder, the same tables (all) and equal metadata.
    Either a part fails, or the snapshot can be restored. The case "nothing" is the control, and passes."""
    with start_cluster(1, replicas=1).connect() as client:
        count(client.table("t", 4)).result(PATIENCE_S)
        metadata = [{"clicks": 10, "views": 20}] * 2
        client.snapshot(tmp_path, metadata[0], part=(0, 2)).result(PATIENCE_S)
        if between == "a new table":
            client.table("of another job", 1)
        elif between == "another order of keys":
            metadata[1] = {"views": 20, "clicks": 10}
        assert metadata[0] == metadata[1]
        try:
            client.snapshot(tmp_path, metadata[1], part=(1, 2)).result(PATIENCE_S)
        except embedps.SnapshotError:
            return
        assert client.restore(tmp_path) == metadata[0]


def test_a_part_that_does_not_belong_fails_and_the_right_one_still_finishes_the_snapshot(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    count(table := client.table(name, 1))
    client.snapshot(tmp_path, {"a": 1, "b": 2**70}, tables=[name], part=(0, 2)).result(PATIENCE_S)
    with pytest.raises(embedps.SnapshotError, match=r"does not belong.*different metadata"):
        client.snapshot(tmp_path, {"a": 1, "b": 2**70 + 1}, tables=[name], part=(1, 2)).result(PATIENCE_S)
    with pytest.raises(embedps.SnapshotError, match=r"does not belong.*other tables"):
        more = [table, client.table(f"{name}-more", 1)]
        client.snapshot(tmp_path, {"a": 1, "b": 2**70}, tables=more, part=(1, 2)).result(PATIENCE_S)
    assert cluster.run("export", name, str(tmp_path), "--part", "1/2", check=False).returncode == 1
    assert "name its step" in cluster.run("snapshot", str(tmp_path), "--part", "1/2", check=False).stderr
    client.snapshot(tmp_path, {"b": 2**70, "a": 1}, tables=[name], part=(1, 2)).result(PATIENCE_S)
    count(table)
    assert client.restore(tmp_path) == {"a": 1, "b": 2**70} and (table.pull(IDS) == 1).all()
    assert all(file.name.startswith(("rows-", "_manifest-")) for file in tmp_path.iterdir())


def test_of_parts_that_race_for_a_folder_only_those_of_one_snapshot_succeed(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    count(client.table(name, 1))
    for folder in (tmp_path / str(nth) for nth in range(5)):
        handles = {}
        for part in (0, 2), (1, 2), (0, 3), (1, 3), (2, 3):
            for step in 1, 2:
                with contextlib.suppress(embedps.SnapshotError):
                    handles[part, step] = client.snapshot(folder, step, tables=[name], part=part)
        succeeded = {(part[1], step) for (part, step), it in handles.items() if not it.exception(PATIENCE_S)}
        assert len(succeeded) == 1


def test_the_folder_of_parts_that_failed_takes_those_of_a_later_step(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        for name in "ab":
            count(client.table(name, 1))
        s3.hang_after(1)  # the listing
        failing = client.snapshot(remote, 1, part=(0, 2))
        assert s3.hangs.wait(PATIENCE_S)
        client.drop_table("b")
        eventually(lambda: stored_rows(cluster) == len(IDS), "the dropped rows to be freed")
        s3.wake.set()
        assert failing.exception(PATIENCE_S)
        for rank in range(2):
            client.snapshot(remote, 2, part=(rank, 2)).result(PATIENCE_S)
        assert client.restore(remote) == 2


@pytest.mark.parametrize("command", ["snapshot", "export"])
def test_a_run_that_wakes_late_with_another_number_of_parts_spoils_nothing_that_is_finished(
    s3: S3,
    remote: str,
    start_cluster: StartCluster,
    command: str,
) -> None:
    """Part 0/2 hangs before its first file, and the job is run again as one part, which finishes.
    When the first run wakes, the finished snapshot or export must stay as it is."""
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 4)).result(PATIENCE_S)
    write = ["snapshot", remote, "--metadata", "1"] if command == "snapshot" else ["export", "t", remote]
    read = ["restore" if command == "snapshot" else "import", remote]
    s3.hang_after(1)  # the listing
    with subprocess.Popen([PROGRAM, *write, "--part", "0/2"], env=cluster.environment):
        try:
            assert s3.hangs.wait(PATIENCE_S)
            time.sleep(1)  # for its other file, which hangs too
            s3.let_pass(sys.maxsize)
            cluster.run(*write)
            cluster.run(*read)
        finally:
            s3.wake.set()
    cluster.run(*read)


def test_the_folder_of_a_snapshot_that_failed_can_be_used_again(
    s3: S3,
    remote: str,
    start_cluster: StartCluster,
) -> None:
    """A snapshot is killed while it renames its files, so the folder holds no finished one.
    The next call must either write its own there, or fail and leave no finished part."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 4)).result(PATIENCE_S)
        s3.hang_after(6)  # the listing, the draft, three for the claim, and the offer
        command = [PROGRAM, "snapshot", remote, "--metadata", '"first"']
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        s3.let_pass(sys.maxsize)
        with pytest.raises(embedps.SnapshotError, match="no finished snapshot"):
            client.restore(remote)
        try:
            client.snapshot(remote, "second").result(PATIENCE_S)
        except embedps.SnapshotError as error:
            with contextlib.suppress(embedps.SnapshotError):
                pytest.fail(f"it failed ({error}), and left the finished snapshot {client.restore(remote)!r}")
        else:
            assert client.restore(remote) == "second"


def test_a_snapshot_may_hang_at_any_request_and_its_folder_takes_a_later_one(
    s3: S3, name: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        table = client.table("t", 1)
        for requests in itertools.count():
            prefix = f"{name}-{requests}"
            location, first = f"s3://bucket/{prefix}", ["--metadata", "1"]
            table.assign(IDS, np.ones((len(IDS), 1), np.float32)).result(PATIENCE_S)
            s3.hang_after(requests)
            with subprocess.Popen([PROGRAM, "snapshot", location, *first], env=cluster.environment) as hung:
                try:
                    eventually(lambda: s3.hangs.is_set() or hung.poll() is not None, "the snapshot to hang")
                    if "_manifest-0-of-1.json" in s3.digests(prefix):
                        break
                    count(table).result(PATIENCE_S)
                    s3.let_pass(sys.maxsize)
                    client.snapshot(location, 2).result(PATIENCE_S)
                    finished = s3.digests(prefix)
                finally:
                    s3.wake.set()
            assert s3.digests(prefix) == finished, f"it hung after {requests} requests"
            assert len(finished) == 2, "a file, and the manifest"
            assert client.restore(location) == 2 and (table.pull(IDS) == 2).all()
            assert hung.returncode == 1
    assert requests > 8


def test_parts_of_two_steps_do_not_pass_for_one_snapshot(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Rank 1 dies before it writes its part. A step later both try the same folder again, and rank 0 raises.
    A restore of it must fail or give one step's rows, unless parts without metadata are refused."""
    with start_cluster(1, replicas=1).connect() as client, contextlib.suppress(ValueError):
        count(table := client.table("t", 1))
        client.snapshot(tmp_path, part=(0, 2)).result(PATIENCE_S)
        count(table)
        for rank in range(2):
            with contextlib.suppress(embedps.SnapshotError):
                client.snapshot(tmp_path, part=(rank, 2)).result(PATIENCE_S)
        with contextlib.suppress(embedps.SnapshotError):
            client.restore(tmp_path)
            assert np.unique(table.pull(IDS)).tolist() in ([1], [2])


def test_a_snapshot_at_a_barrier_fits_any_cluster_though_a_writer_was_once_killed(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """A writer died with its last batch on one shard, and was never started again. All living writers flush.
    The snapshot must be of use in a new cluster, or say at once that it is not."""
    cluster = start_cluster(3, shards=2, replicas=1)
    spared, lost = cluster.leader(0), cluster.leader(1)
    assert spared is not lost
    retired = embedps.connect(cluster.address, PATIENCE_S, writer="retired")
    table = retired.table("t", 1)
    count(table, batch=0).result(PATIENCE_S)
    lost.kill()
    count(table, batch=1)
    eventually(lambda: (table.pull(IDS[table.shard_of(IDS) == 0]) == 2).all(), "half of the batch")
    with pytest.raises(embedps.PushError):
        retired.close(0)
    lost.start()
    cluster.wait_healthy()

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
    old, new = start_cluster(1, shards=2, replicas=1), start_cluster(1, shards=3, replicas=1)
    with embedps.connect(old.address, PATIENCE_S, writer="sound") as sound:
        count(sound.table("t", 1), batch=6)
    with embedps.connect(old.address, PATIENCE_S, writer="torn") as torn:
        for batch in range(2):
            count(torn.table("t"), batch=batch)
            torn.snapshot(tmp_path / "first", "torn", part=(batch, 2)).result(PATIENCE_S)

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


@pytest.mark.parametrize("shard", ["control", "gets no more rows", "gets more rows"])
def test_an_import_does_not_report_success_after_a_recover_has_lost_its_rows(
    s3: S3, remote: str, start_cluster: StartCluster, shard: str
) -> None:
    """An import of two files has loaded one, when a shard loses its disk and is recovered.
    It must end with all rows in the table, or with an error, as a restore does."""
    cluster = start_cluster(3, shards=2, replicas=1)
    # In another cluster each file has rows for both shards.
    source = start_cluster(1, shards=2, replicas=1) if shard == "gets more rows" else cluster
    with source.connect() as client:
        count(client.table("t", 4)).result(PATIENCE_S)
        source.run("export", "t", remote)
        client.drop_table("t")
    eventually(lambda: stored_rows(cluster) == 0, "the dropped rows to be freed")

    # Whether it is a file, the listing, the manifest, the check of both files, and the loading of one.
    s3.hang_after(3 + 2 + 1)
    pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([PROGRAM, "import", remote], env=cluster.environment, **pipes) as importing:
        try:
            eventually(lambda: stored_rows(cluster) > 0, "the first file to be loaded")
            time.sleep(1)  # for the acknowledgements
            if shard != "control":
                lost = cluster.leader(0 if cluster.status()["shards"][0]["rows"] else 1)
                lost.wipe()
                lost.start()
                cluster.run("recover", "--yes")
        finally:
            s3.wake.set()
        said, _ = importing.communicate(timeout=PATIENCE_S)
    with cluster.connect() as client:
        missing = int((client.table("t").pull(IDS, PATIENCE_S)[:, 0] != 1).sum())
    assert importing.returncode != 0 or not missing, f"{missing} rows are missing, and it said {said!r}"


@pytest.mark.parametrize("fault", ["control", "the catalog is lost", "it is lost later"])
def test_a_restore_that_reports_success_has_put_its_tables_in_place(
    start_cluster: StartCluster, proxies: Proxies, tmp_path: Path, fault: str
) -> None:
    """Two of the catalog's nodes confirm the last step and are destroyed. It is recovered from the third.
    The restore must then fail, or the restored rows must be served."""
    cluster = start_cluster(3, shards=1, replicas=1, prepare=proxies.attach)
    cluster.wait_settled()
    survivor = cluster.leader(0)
    others, is_confirmed = [node for node in cluster.nodes if node is not survivor], threading.Event()
    with cluster.connect() as client:
        count(client.table("t", 4))
        client.snapshot(tmp_path).result(PATIENCE_S)
        count(client.table("t"))

    def after_the_last_step() -> None:
        for node in others if fault == "the catalog is lost" else []:
            node.wipe()
        is_confirmed.set()

    def on_request(request: bytes) -> Callable[[], None] | None:
        if is_confirmed.is_set() or not FINISH.fullmatch(request):
            return None
        survivor.kill()
        return after_the_last_step

    assert cluster.catalog_leader() is not survivor
    proxies.on_request = on_request
    pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([PROGRAM, "restore", str(tmp_path)], env=cluster.environment, **pipes) as restore:
        assert is_confirmed.wait(20)
        if fault == "it is lost later":
            time.sleep(2)  # for the restore to see its tables in place, and wait for the shard
            for node in others:
                node.wipe()
        for node in cluster.nodes:
            if not node.is_running():
                node.start()
        if fault != "control":
            cluster.run("recover", "--yes")
        said, _ = restore.communicate(timeout=PATIENCE_S)
    with cluster.connect() as client:
        rows = np.unique(client.table("t").pull(IDS, PATIENCE_S)).tolist()
    assert restore.returncode != 0 or rows == [1], f"the rows are {rows}, and it said {said!r}"
    assert restore.returncode == 0 or fault != "control"
