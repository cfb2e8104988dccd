"""A backup that has reported success can be restored, and a restore or an import that does has loaded it."""

import contextlib
import itertools
import json
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from intruder import AS_OWNER
from proxies import Proxies, proxies
from raw import REFUSED, Raw, frame, text, var
from test_snapshots import SHORT_LEASE, flip, remote, s3, stored_rows, tear, ticket_option

__all__ = ["proxies", "remote", "s3"]  # fixtures

IDS = np.arange(3000)
# A request with a cluster, an ID and no relay, for `Op::Restore(Some(RestoreStep::Finish))`.
FINISH = re.compile(rb".{8}\x01.{8}[\x80-\xff]*[\0-\x7f]\0\x14\x01\x01.{1,10}\0", re.DOTALL)


def count(table: embedps.Table, ids: Any = IDS, **more: Any) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S, **more)


def hang_a_part(s3: S3, client: embedps.Client, location: str, ticket: str, part: tuple[int, int]) -> Any:
    """Starts one of a single file, which hangs at that file until `s3.wake`."""
    s3.hang_at("/_draft-")
    handle = client.snapshot(location, ticket=ticket, part=part)
    assert s3.hangs.wait(PATIENCE_S)
    s3.let_pass(sys.maxsize)
    return handle


def snapshot_in_two_parts(client: embedps.Client, location: str, metadata: Any) -> None:
    ticket = client.cut(metadata)
    for rank in range(2):
        client.snapshot(location, ticket=ticket, part=(rank, 2)).result(PATIENCE_S)


@pytest.mark.parametrize("between", ["nothing", "a new table", "a push", "a new rate"])
def test_a_snapshot_whose_parts_have_all_succeeded_can_be_restored(
    start_cluster: StartCluster, tmp_path: Path, between: str
) -> None:
    """Whatever happens between two parts, both are of their ticket's moment."""
    with start_cluster(1, replicas=1).connect() as client:
        count(table := client.table("t", 4))
        ticket = client.cut(metadata := {"clicks": 10, "views": 20})
        client.snapshot(tmp_path, ticket=ticket, part=(1, 2)).result(PATIENCE_S)
        if between == "a new table":
            client.table("of another job", 1)
        elif between == "a push":
            count(table).result(PATIENCE_S)
        elif between == "a new rate":
            table.set_lr(0.5)
        client.snapshot(tmp_path, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        assert client.restore(tmp_path) == metadata
        assert (table.pull(IDS) == 1).all() and client.table("t").lr == 1


def test_a_part_that_does_not_belong_fails_and_the_right_one_still_finishes_the_snapshot(
    cluster: Cluster, client: embedps.Client, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    count(table := client.table(name, 1))
    ticket = client.cut(metadata := {"a": 1, "b": 2**70}, tables=[name])
    client.snapshot(tmp_path, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
    with pytest.raises(embedps.SnapshotError, match=r"does not belong.*another ticket"):
        client.snapshot(tmp_path, ticket=client.cut(metadata, tables=[name]), part=(1, 2))
    with (
        start_cluster(1, replicas=1).connect() as far,
        pytest.raises(embedps.SnapshotError, match="another cluster"),
    ):
        far.snapshot(tmp_path, ticket=ticket, part=(1, 2))
    for wrong in {"metadata": metadata}, {"ticket": ticket[:-1]}, {"ticket": ticket, "metadata": 2}:
        with pytest.raises(ValueError, match="ticket"):
            client.snapshot(tmp_path, part=(1, 2), **wrong)
    assert cluster.run("export", name, str(tmp_path), "--part", "1/2", check=False).returncode == 1
    assert "--ticket" in cluster.run("snapshot", str(tmp_path), "--part", "1/2", check=False).stderr
    client.snapshot(tmp_path, ticket=ticket, part=(1, 2)).result(PATIENCE_S)
    count(table)
    assert client.restore(tmp_path) == metadata and (table.pull(IDS) == 1).all()
    assert all(file.name.startswith(("rows-", "_manifest-")) for file in tmp_path.iterdir())


@pytest.mark.parametrize("fate", ["read", "expired"])
def test_a_part_whose_cut_is_gone_fails_and_takes_no_later_rows(
    start_cluster: StartCluster, tmp_path: Path, fate: str
) -> None:
    cluster = start_cluster(1, shards=2, replicas=1, init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        count(table := client.table("t", 1))
        ticket, folder = client.cut(), tmp_path / "snapshot"
        client.snapshot(folder, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        if fate == "read":
            client.snapshot(tmp_path / "elsewhere", ticket=ticket, part=(1, 2)).result(PATIENCE_S)
        else:
            eventually(lambda: "writer is silent" in cluster.nodes[0].log.read_text(), "the lease to end")
        count(table).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="has given the snapshot up"):
            client.snapshot(folder, ticket=ticket, part=(1, 2)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="part 1/2 is missing"):
            client.restore(folder)


@pytest.mark.parametrize("pushes", [0, 1])
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_ticket_gives_no_later_rows_after_all_nodes_have_restarted(
    start_cluster: StartCluster, tmp_path: Path, nodes: int, pushes: int
) -> None:
    """A replica that replays the cut's entry may hold the cut again. Otherwise the snapshot fails."""
    cluster = start_cluster(nodes, replicas=nodes)
    with cluster.connect() as client:
        count(table := client.table("t", 1))
        ticket = client.cut()
        for _ in range(pushes):
            count(table).result(PATIENCE_S)
        for node in cluster.nodes:
            node.kill()
        cluster.start()
        count(table).result(PATIENCE_S)
        if error := client.snapshot(tmp_path, ticket=ticket).exception(PATIENCE_S):
            assert "has given the snapshot up" in str(error) and not list(tmp_path.glob("_manifest*"))
        else:
            client.restore(tmp_path)
            assert (table.pull(IDS) == 1).all()


def test_of_parts_that_race_for_a_folder_only_those_of_one_snapshot_succeed(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    count(client.table(name, 1))
    for folder in (tmp_path / str(nth) for nth in range(5)):
        handles, tickets = (
            {},
            {(parts, step): client.cut(step, tables=[name]) for parts in (2, 3) for step in (1, 2)},
        )
        for part in (0, 2), (1, 2), (0, 3), (1, 3), (2, 3):
            for step in 1, 2:
                with contextlib.suppress(embedps.SnapshotError):
                    handles[part, step] = client.snapshot(folder, ticket=tickets[part[1], step], part=part)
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
        failing = client.snapshot(remote, ticket=client.cut(1), part=(0, 2))
        assert s3.hangs.wait(PATIENCE_S)
        client.drop_table("b")
        eventually(lambda: stored_rows(cluster) == len(IDS), "the dropped rows to be freed")
        s3.wake.set()
        assert failing.exception(PATIENCE_S)
        snapshot_in_two_parts(client, remote, 2)
        assert client.restore(remote) == 2


@pytest.mark.parametrize("command", ["snapshot", "export"])
def test_a_run_that_wakes_late_with_another_number_of_parts_spoils_nothing_that_is_finished(
    s3: S3,
    remote: str,
    start_cluster: StartCluster,
    tmp_path: Path,
    command: str,
) -> None:
    """Part 0/2 hangs before its first file, and the job is run again as one part, which finishes.
    When the first run wakes, the finished snapshot or export must stay as it is."""
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 4)).result(PATIENCE_S)
    write = ["snapshot", remote] if command == "snapshot" else ["export", "t", remote]
    ticket = ticket_option(cluster, tmp_path) if command == "snapshot" else []
    read = ["restore" if command == "snapshot" else "import", remote]
    s3.hang_after(1)  # the listing
    with subprocess.Popen([PROGRAM, *write, *ticket, "--part", "0/2"], env=cluster.environment):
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
        s3.hang_after(3)  # the listing, the draft, and the look for a manifest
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


def test_a_part_that_is_killed_while_it_renames_its_files_leaves_the_folder_to_a_later_step(
    s3: S3, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    """Once it has made the claim, the other parts of a later step must wait for that step's run of it."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        for requests in itertools.count():
            prefix = f"{name}-{requests}"
            location, first = (
                f"s3://bucket/{prefix}",
                [*ticket_option(cluster, tmp_path, "--metadata", "1"), "--part", "0/2"],
            )
            s3.hang_after(requests)
            with subprocess.Popen([PROGRAM, "snapshot", location, *first], env=cluster.environment) as killed:
                assert s3.hangs.wait(PATIENCE_S)
                killed.kill()
            s3.let_pass(sys.maxsize)
            if {file.split("-")[0] for file in s3.digests(prefix)} >= {"rows", "_claim.json"}:
                break
            snapshot_in_two_parts(client, location, 2)
            assert client.restore(location) == 2 and len(s3.digests(prefix)) == 4
        assert len(s3.digests(prefix)) == 2, "a file, and the claim"
        with pytest.raises(embedps.SnapshotError, match=r"another ticket.*or part 0/2 before this one"):
            client.snapshot(location, ticket=client.cut(2), part=(1, 2), timeout=3).result(PATIENCE_S)
        assert len(s3.digests(prefix)) == 2
        early = client.snapshot(location, ticket=(ticket := client.cut(2)), part=(1, 2))
        eventually(lambda: any(it.startswith("rows-1") for it in s3.digests(prefix)), "part 1 to wait")
        client.snapshot(location, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        early.result(PATIENCE_S)
        assert client.restore(location) == 2 and len(s3.digests(prefix)) == 4


@pytest.mark.parametrize("way", ["control", "claimed"])
def test_the_folder_of_a_part_that_died_before_its_manifest_can_be_used_again(
    s3: S3, remote: str, start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Part 0/2 is killed when it has made the claim. No part is finished, so a later step must succeed."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        s3.hang_at("/_claim.json", after=0 if way == "control" else 1)
        command = [
            PROGRAM,
            "snapshot",
            remote,
            *ticket_option(cluster, tmp_path, "--metadata", "1"),
            "--part",
            "0/2",
        ]
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        s3.let_pass(sys.maxsize)
        snapshot_in_two_parts(client, remote, 2)
        assert client.restore(remote) == 2


def test_a_second_attempt_does_not_finish_a_part_that_died_after_its_claim(
    s3: S3, name: str, remote: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    """No part of the first was finished. The second has the same metadata, and its part 0 is the slower."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        s3.hang_at("/_claim.json", after=1)
        command = [
            PROGRAM,
            "snapshot",
            remote,
            *ticket_option(cluster, tmp_path, "--metadata", "1"),
            "--part",
            "0/2",
        ]
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        s3.let_pass(sys.maxsize)
        count(table).result(PATIENCE_S)
        error = client.snapshot(remote, ticket=client.cut(1), part=(1, 2), timeout=3).exception(PATIENCE_S)
        if error is None:
            client.restore(remote)
            pytest.fail(f"the dead part is finished, and rows are of steps {np.unique(table.pull(IDS))}")
        assert "part 0/2 before this one" in str(error)
        early = client.snapshot(remote, ticket=(ticket := client.cut(1)), part=(1, 2))
        eventually(lambda: any(it.startswith("rows-1") for it in s3.digests(name)), "part 1 to wait")
        client.snapshot(remote, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        early.result(PATIENCE_S)
        count(table).result(PATIENCE_S)
        assert client.restore(remote) == 1 and (table.pull(IDS, PATIENCE_S) == 2).all()


def test_of_three_snapshots_that_race_for_a_folder_one_succeeds_and_is_restored(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    count(client.table(name, 1)).result(PATIENCE_S)

    def succeeds(folder: Path, step: int) -> bool:
        with contextlib.suppress(embedps.SnapshotError):
            client.snapshot(folder, step, tables=[name]).result(PATIENCE_S)
            return True
        return False

    with ThreadPoolExecutor(3) as pool:
        for folder in (tmp_path / str(nth) for nth in range(5)):
            outcomes = list(pool.map(succeeds, [folder] * 3, range(3)))
            assert sum(outcomes) == 1 and client.restore(folder) == outcomes.index(True)


@pytest.mark.parametrize("first", [0, 1])
def test_a_second_attempt_with_the_same_metadata_does_not_finish_the_first(
    s3: S3, remote: str, start_cluster: StartCluster, first: int
) -> None:
    """Rank 1 misses a snapshot. A step later both try again, in either order."""
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        count(table := client.table("t", 1))
        client.snapshot(remote, ticket=client.cut({"job": "ads"}), part=(0, 2)).result(PATIENCE_S)
        count(table)
        ticket = client.cut({"job": "ads"})
        for rank in first, 1 - first:
            with pytest.raises(embedps.SnapshotError, match=["already holds", "another ticket"][rank]):
                client.snapshot(remote, ticket=ticket, part=(rank, 2)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="part 1/2 is missing"):
            client.restore(remote)


def test_a_part_that_is_run_twice_does_not_stop_one_that_began_with_it(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        count(client.table("t", 1))
        slow = hang_a_part(s3, client, remote, ticket := client.cut(1), (1, 2))
        client.snapshot(remote, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="already holds"):
            client.snapshot(remote, ticket=ticket, part=(0, 2))
        s3.wake.set()
        slow.result(PATIENCE_S)
        assert client.restore(remote) == 1


def test_a_process_finishes_a_snapshot_that_it_takes_on_its_way_out(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """A last snapshot is taken in an `atexit` handler, and nobody waits for its handle.
    The process must wait for the files."""
    cluster = start_cluster(1, replicas=1)
    script = "import atexit, embedps\nclient = embedps.connect()\n"
    script += f"atexit.register(lambda: client.snapshot({str(tmp_path)!r}, 7))"
    with cluster.connect() as client:
        table = client.table("t", 64)
        for ids in np.array_split(np.arange(400_000), 40):
            count(table, ids).result(PATIENCE_S)
        done = subprocess.run([sys.executable, "-c", script], env=cluster.environment, capture_output=True)
        assert not done.stderr and client.restore(tmp_path) == 7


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
        assert raw.ask(frame(var(25, 0, 3) + text("torn") + var(2**60))).kind != REFUSED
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
                cluster.run("recover", "--yes", "--empty")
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


@pytest.mark.parametrize("metadata", [("first", "second"), ("first", "first"), (None, None)], ids=str)
def test_parts_of_two_steps_do_not_pass_for_one_snapshot(
    start_cluster: StartCluster, tmp_path: Path, metadata: tuple[Any, Any]
) -> None:
    """Rank 1 misses a snapshot. A step later both try again, and rank 1 is done before rank 0 begins.
    Only the first ticket can finish the snapshot, and it then holds the first step."""
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        count(table := client.table("t", 1))
        client.snapshot(tmp_path, ticket=(first := client.cut(metadata[0])), part=(0, 2)).result(PATIENCE_S)
        count(table)
        second = client.cut(metadata[1])
        for rank in 1, 0:
            with pytest.raises(embedps.SnapshotError):
                client.snapshot(tmp_path, ticket=second, part=(rank, 2)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="part 1/2 is missing"):
            client.restore(tmp_path)
        client.snapshot(tmp_path, ticket=first, part=(1, 2)).result(PATIENCE_S)
        client.restore(tmp_path)
        assert (table.pull(IDS, PATIENCE_S) == 1).all()
