"""Snapshots and restores give way to pushes, and leave nothing behind."""

# ruff: noqa: E501

import contextlib
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from barriers import fresh_status
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, despite_failed_pushes, eventually
from intruder import AS_OWNER
from process_memory import peak_mib
from raw import REFUSED, Raw, frame, text, var
from test_backups import count
from test_follow_setbacks import make_tables
from test_memory_limit import close_quietly
from test_snapshots import remote as remote
from test_snapshots import s3 as s3
from waiting import elapse

IDS = np.arange(3000)


def fill(table: embedps.Table, rows: int) -> None:
    for ids in np.array_split(np.arange(rows), 40):
        count(table, ids).result(PATIENCE_S)


@contextlib.contextmanager
def refusals_of_a_bystander(cluster: Cluster) -> Iterator[list[BaseException]]:
    """Another worker trains rows that exist already, in a table of its own. So nothing of its grows."""
    refusals, is_over, client = [], threading.Event(), cluster.connect()
    table = client.table("bystander", 1)
    count(table).result(PATIENCE_S)

    def train() -> None:
        while not is_over.wait(0.002):
            if error := count(table).exception(PATIENCE_S):
                refusals.append(error)

    with ThreadPoolExecutor() as threads:
        training = threads.submit(train)
        try:
            yield refusals
        finally:
            is_over.set()
        training.result()
    with contextlib.suppress(embedps.PushError):
        client.close()


def test_a_snapshot_of_many_tables_leaves_the_node_taking_pushes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """A node has many small tables, and takes pushes. One snapshot is taken, while nobody trains, and ends.
    The node must be about as large as before, within its --memory-limit, and must take pushes afterwards."""
    cluster = start_cluster(1, shards=16, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    process = cluster.nodes[0].process
    assert process is not None

    def resident_mib() -> int:
        return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0]) >> 10

    with cluster.connect() as client:
        make_tables(client, 1000)
        table = client.table("t0")
        elapse(1, "a rest before the memory is measured")
        count(table).result(PATIENCE_S)
        before_mib = resident_mib()
        client.snapshot(tmp_path).result(2 * PATIENCE_S)
        elapse(10, "the time that the node has to free the snapshot's memory")
        error, after_mib = count(table).exception(PATIENCE_S), resident_mib()
        with contextlib.suppress(embedps.PushError):
            client.flush()
    assert error is None and after_mib <= min(256, before_mib + 16), (
        f"from {before_mib} to {after_mib} MiB, and then: {str(error)[-99:]}"
    )


def test_a_snapshot_of_many_tables_is_not_given_up_while_no_row_changes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """There are 2,000 empty tables on 128 shards, with ample memory and no push at all.
    No old row has to be put aside, so the node must not give the snapshot up for its old rows."""
    cluster = start_cluster(1, shards=128, replicas=1, serve_arguments=["--memory-limit", "4GiB"])
    with cluster.connect() as client:
        make_tables(client, 2000)
    command = [PROGRAM, "snapshot", str(tmp_path)]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE, text=True) as snapshot:
        assert snapshot.stderr is not None and "The cut is taken" in snapshot.stderr.readline()
        elapse(3, "a watch that the snapshot is not given up")
        snapshot.kill()
    assert "giving up a snapshot" not in cluster.nodes[0].log.read_text()


@pytest.mark.parametrize("snapshots", [0, 3], ids=["control", "snapshot"])
def test_a_snapshot_has_no_push_refused_when_one_step_touches_most_rows(
    start_cluster: StartCluster, tmp_path: Path, snapshots: int
) -> None:
    """One step could double the rows before the next tick, and the next pushes need no new row."""
    limit_mib = 512
    cluster = start_cluster(shards=4, serve_arguments=["--memory-limit", f"{limit_mib}MiB"])
    client, ids = cluster.connect(), np.arange(300_000)
    gradients = np.ones((len(ids), 64), np.float32)
    table = client.table("videos", dim=64, optimizer=embedps.Adam(lr=0.01), wire="int8")
    for some in ids.reshape(-1, 10_000):
        table.push(some, gradients[: len(some)], PATIENCE_S).result(PATIENCE_S)

    errors = []
    for attempt in range(3):
        snapshot = client.snapshot(tmp_path / str(attempt)) if attempt < snapshots else None
        acks = [table.push(ids, gradients, PATIENCE_S) for _ in range(8)]
        errors += [str(error) for ack in acks if (error := ack.exception(PATIENCE_S))]
        # It may fail, if a busy machine makes the disk slow.
        if snapshot is not None:
            snapshot.exception(PATIENCE_S)
        with suppress(embedps.PushError):
            client.flush(PATIENCE_S)
    close_quietly(client)
    assert not errors, f"{len(errors)} of 24 pushes, with peaks of {list(map(peak_mib, cluster.nodes))} MiB"


@pytest.mark.parametrize("table", ["admission", "plain"])
def test_a_restore_that_does_not_fit_has_no_push_refused(
    start_cluster: StartCluster, tmp_path: Path, table: str
) -> None:
    """The node is just over half full, and nothing else grows. The restore may succeed or say that it does not fit.
    But it must not fill the node, which then refuses the pushes of all other workers."""
    shards = 16 if table == "admission" else 4
    cluster = start_cluster(1, shards=shards, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        if table == "admission":
            fill(client.table("t", 4, lifetime=embedps.Lifetime(admit_after=2, candidates=2**19)), 3000)
            fill(client.table("t"), 3000)
        else:
            fill(client.table("t", 64), 205_000)
        client.snapshot(tmp_path).result(PATIENCE_S)
        with refusals_of_a_bystander(cluster) as refusals:
            with contextlib.suppress(embedps.SnapshotError):
                client.restore(tmp_path)
            elapse(1, "a watch that no push is refused afterwards")
        assert not refusals, f"{len(refusals)} pushes of another worker were refused: {refusals[0]}"
    assert "at the memory limit" not in cluster.nodes[0].log.read_text()


def test_a_snapshot_fits_the_emptied_cluster_that_it_was_taken_of(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The table takes 60% of the node, within the 70% of docs/sizing.md. It is dropped, as the first error advises.
    The restore must then succeed, since the very same rows have just been there."""
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as client:
        fill(client.table("t", 1), 1_560_000)
        (status,) = fresh_status(cluster)["nodes"]
        assert status["row_bytes"] < 0.7 * status["memory_limit_bytes"]
        client.snapshot(tmp_path).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="drop the old tables first"):
            client.restore(tmp_path)
        client.drop_table("t")
        client.restore(tmp_path)


def test_a_restore_that_fails_leaves_no_writers_behind(start_cluster: StartCluster, tmp_path: Path) -> None:
    """A snapshot with a damaged file is restored, and that fails with "nothing was restored".
    The name of its writer, which has since been forgotten, must not be back and take room."""
    cluster = start_cluster(1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as worker:
        count(worker.table("t", 1), batch=0)
        worker.snapshot(tmp_path).result(PATIENCE_S)
    file = next(tmp_path.glob("*.parquet"))
    file.write_bytes(bytes(file.stat().st_size))
    with cluster.connect() as client:
        client.forget_writer("w")
        with pytest.raises(embedps.SnapshotError, match="nothing was restored"):
            client.restore(tmp_path)
        assert client.writers() == {}


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_restore_that_outgrows_its_estimate_fails_and_others_go_on_adding_rows(
    start_cluster: StartCluster, tmp_path: Path, nodes: int
) -> None:
    """The index has just doubled, so these rows take far more than the least, which fits beside them."""
    cluster = start_cluster(nodes, shards=2, replicas=nodes, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as client:
        fill(client.table("t", 1), 900_000)
        client.snapshot(tmp_path).result(PATIENCE_S)
        other, first = cluster.connect(), 0
        with other, ThreadPoolExecutor() as threads:
            table, restoring = other.table("other", 1), threads.submit(client.restore, tmp_path)
            while not restoring.done():
                count(table, np.arange(first, first := first + 20)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*drop the old tables first"):
            restoring.result()
        count(client.table("t")).result(PATIENCE_S)
    eventually(lambda: "giving up a restore" in cluster.logs(10**9), "the reason")
    assert "at the memory limit" not in cluster.logs(10**9)


def test_a_snapshot_of_a_nearly_full_cluster_fits_it_once_it_is_emptied(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(shards=4, serve_arguments=["--memory-limit", "128MiB"])
    node, ids = cluster.nodes[0], np.arange(0)
    with cluster.connect() as client:
        table = client.table("t", 8)
        while (status := node.status())["row_bytes"] < 0.93 * status["memory_limit_bytes"]:
            ids = np.arange(len(ids) + 4000)
            count(table, ids[-4000:]).result(PATIENCE_S)
            if status["row_bytes"] > 0.6 * status["memory_limit_bytes"]:
                time.sleep(0.06)  # For the node to measure them.
        client.snapshot(tmp_path).result(PATIENCE_S)
        client.drop_table("t")
        client.restore(tmp_path)
        assert (client.table("t").pull(ids[::50], PATIENCE_S) == 1).all()


@pytest.mark.parametrize("steps", [1, 40])
def test_a_restore_that_has_stopped_gives_its_memory_to_pushes(
    s3: S3, remote: str, start_cluster: StartCluster, steps: int
) -> None:
    """It has loaded over half of what the node holds, and its lease is long. As much again is then pushed."""
    cluster = start_cluster(
        1,
        shards=1,
        replicas=1,
        serve_arguments=["--memory-limit", "256MiB"],
        init_arguments=["--grace", "1h"],
    )
    node, adam = cluster.nodes[0], embedps.Adam(lr=0.01)
    with cluster.connect() as client:
        fill(client.table("first", 1024), 20_000)
        count(client.table("second", 1)).result(PATIENCE_S)
        client.snapshot(remote).result(PATIENCE_S)
        client.drop_table("first")
        eventually(lambda: node.status()["row_bytes"] < 1 << 20, "the drop")
        s3.hang_at("-second-", after=0)
        with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment) as restore:
            try:
                assert s3.hangs.wait(PATIENCE_S)
                eventually(lambda: node.status()["row_bytes"] > 75 << 20, "the node to measure the rows")
            finally:
                restore.kill()
        table = client.table("other", 64, optimizer=adam, wire="int8")
        for ids in np.array_split(np.arange(80_000 if steps == 1 else 140_000), steps):
            count(table, ids).result(PATIENCE_S)
        eventually(lambda: "no memory for a restore" in node.log.read_text(), "the catalog to drop it")
    assert "at the memory limit" not in node.log.read_text()


def test_a_restore_that_cannot_be_dropped_does_not_hold_up_push_after_push(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    """It has stopped, and so has the catalog. Pushes that need its memory are refused, and the others go on."""
    cluster = start_cluster(
        2,
        shards=1,
        replicas=1,
        serve_arguments=["--memory-limit", "256MiB"],
        init_arguments=["--grace", "1h"],
    )
    cluster.wait_settled()
    node, catalog, client = cluster.leader(0), cluster.catalog_leader(), cluster.connect()
    assert node is not catalog
    fill(client.table("first", 1024), 20_000)
    count(second := client.table("second", 1)).result(PATIENCE_S)
    client.snapshot(remote).result(PATIENCE_S)
    client.drop_table("first")
    table = client.table("other", 64, optimizer=embedps.Adam(lr=0.01), wire="int8")
    eventually(lambda: node.status()["row_bytes"] < 1 << 20, "the drop")
    s3.hang_at("-second-", after=0)
    with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment) as restore:
        try:
            assert s3.hangs.wait(PATIENCE_S)
        finally:
            restore.kill()
    catalog.kill()
    ids = np.arange(4000)
    while count(table, ids).exception(PATIENCE_S) is None:
        ids += len(ids)
    for _ in range(30):
        despite_failed_pushes(count, table, ids)
    despite_failed_pushes(count, second).result(PATIENCE_S)

    catalog.start()
    eventually(lambda: "no memory for a restore" in catalog.log.read_text(), "the catalog to drop it")
    eventually(
        lambda: despite_failed_pushes(count, table, ids).exception(PATIENCE_S) is None,
        "its memory to be free",
    )
    close_quietly(client)


def test_the_writers_of_a_restore_go_when_another_replaces_their_tables(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        for name in "abc":
            with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
                count(worker.table("t", 1), batch=0)
                worker.snapshot(tmp_path / name).result(PATIENCE_S)
            client.forget_writer(name)
        client.restore(tmp_path / "a")
        with embedps.connect(cluster.address, PATIENCE_S, writer="a") as worker:
            count(worker.table("t"), batch=1).result(PATIENCE_S)
        for name in "bc":
            client.restore(tmp_path / name)
        assert client.writers() == {"a": {}, "c": {"t": 1}}


@pytest.mark.parametrize("way", ["control", "full"])
def test_a_restore_is_not_refused_for_the_writers_of_earlier_ones(
    start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Earlier restores have brought 86,000 long names. One more must work, whatever its writers are."""
    cluster, name = start_cluster(1, shards=1, replicas=1), "w" * 200
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        count(worker.table("t", 1), batch=0)
        worker.snapshot(tmp_path).result(PATIENCE_S)
    with cluster.connect() as client, Raw(cluster.nodes[0], cluster.secret, AS_OWNER) as raw:
        client.forget_writer(name)
        for request in range(1 if way == "control" else 172):
            # `WriterOp::Raise`, as a restore sends it.
            names = b"".join(text(f"{request:0100}{nth:0100}") + var(0, 0) for nth in range(500))
            if raw.ask(frame(var(25, 0, 4, 500) + names)).kind == REFUSED:
                break
        client.restore(tmp_path)


@pytest.mark.parametrize("way", ["control", "full"])
def test_a_restore_is_not_refused_for_the_writers_of_other_tables(
    start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Earlier restores have brought 86,000 long names, with positions in a table that stays.
    One more must work, whatever its writers are."""
    cluster, name = start_cluster(1, shards=1, replicas=1), "w" * 200
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        count(worker.table("t", 1), batch=0)
        worker.snapshot(tmp_path).result(PATIENCE_S)
    with cluster.connect() as client, Raw(cluster.nodes[0], cluster.secret, AS_OWNER) as raw:
        client.forget_writer(name)
        client.table("other", 1)
        other = raw.table_id("other")
        for request in range(1 if way == "control" else 172):
            # `WriterOp::Raise`, as a restore sends it.
            names = b"".join(text(f"{request:0100}{nth:0100}") + var(0, 1, other, 1) for nth in range(500))
            if raw.ask(frame(var(25, 0, 4, 500) + names)).kind == REFUSED:
                break
        client.restore(tmp_path)


@pytest.mark.parametrize("lack", ["room", "memory"])
def test_the_writers_that_a_restore_has_no_room_for_are_stopped_until_they_are_forgotten(
    start_cluster: StartCluster, tmp_path: Path, capfd: pytest.CaptureFixture[str], lack: str
) -> None:
    def add_writers(cluster: Cluster, table: str, requests: int) -> None:
        with cluster.connect() as client, Raw(cluster.nodes[0], cluster.secret, AS_OWNER) as raw:
            client.table(table, 1)
            at = var(0, 1, raw.table_id(table), 1)
            for request in range(requests):
                names = b"".join(text(f"{table}{request:0100}{nth:0100}") + at for nth in range(500))
                raw.ask(frame(var(25, 0, 4, 500) + names))

    def assert_stopped(worker: embedps.Client) -> None:
        assert "no room for the positions of some writers" in capfd.readouterr().err
        table = worker.table("t")
        with pytest.raises(embedps.Error, match=r'writer "w" cannot go on in table "t".*\(unlisted\)'):
            worker.resume(table)
        with pytest.raises(embedps.Error, match="cannot go on"):
            count(table, batch=0)
        assert (table.pull(IDS) == 1).all()

    old = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(old.address, PATIENCE_S, writer="w") as worker:
        count(worker.table("t", 1), batch=0)
        add_writers(old, "t", 10)
        worker.snapshot(tmp_path / "first").result(PATIENCE_S)
    limit = ["--memory-limit", "64MiB"] if lack == "memory" else []
    new = start_cluster(1, shards=16 if lack == "memory" else 1, replicas=1, serve_arguments=limit)
    with embedps.connect(new.address, PATIENCE_S, writer="w") as worker:
        if lack == "room":
            add_writers(new, "other", 172)
        worker.restore(tmp_path / "first")
        assert_stopped(worker)
    new.nodes[0].restart()
    with new.connect() as client:
        client.snapshot(tmp_path / "second", tables=["t"]).result(PATIENCE_S)
    with embedps.connect(old.address, PATIENCE_S, writer="w") as worker:
        worker.restore(tmp_path / "second")
        assert_stopped(worker)
        worker.forget_writer("(unlisted)")
        assert worker.resume(worker.table("t")) == 0
        count(worker.table("t"), batch=1).result(PATIENCE_S)
        assert (worker.table("t").pull(IDS) == 2).all()
