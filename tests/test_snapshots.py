"""`snapshot` and `restore`. Storage that hangs keeps either half done for as long as a test needs."""

import contextlib
import itertools
import json
import multiprocessing
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from intruder import token
from load import StartLoad

IDS = np.arange(-500, 2500).view(np.uint64)
LATER_IDS = IDS + np.uint64(10_000)
GRADIENTS = np.random.default_rng(0).standard_normal((len(IDS), 5), dtype=np.float32)
# The shortest lease is 10 s, and a longer grace period would lengthen it.
SHORT_LEASE = ["--grace", "10s"]


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[S3]:
    """For this process, and for the commands of clusters that start later."""
    s3 = S3()
    s3.hang_after(sys.maxsize)
    settings = {"ENDPOINT_URL": s3.hanging_endpoint, "ACCESS_KEY_ID": "a", "SECRET_ACCESS_KEY": "b"}
    for key, value in settings.items():
        monkeypatch.setenv(f"AWS_{key}", value)
    yield s3
    s3.close()


@pytest.fixture
def remote(name: str) -> str:
    return f"s3://bucket/{name}"


def count(table: embedps.Table, ids: Any = IDS) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S)


def counts(*tables: embedps.Table, ids: Any = IDS) -> set[float]:
    return {value for table in tables for value in np.unique(table.pull(ids, PATIENCE_S)).tolist()}


def counters(client: embedps.Client, name: str = "t") -> list[embedps.Table]:
    """Two tables whose rows are 1. A snapshot writes the first one's files before it reads the second."""
    tables = [client.table(f"{name}-{nth}", 4) for nth in range(2)]
    for table in tables:
        count(table).result(PATIENCE_S)
    return tables


def hanging_snapshot(client: embedps.Client, s3: S3, location: str) -> embedps.Handle[None]:
    s3.hang_after(1)
    snapshot = client.snapshot(location)
    assert s3.hangs.wait(PATIENCE_S)
    return snapshot


def ticket_option(cluster: Cluster, folder: Path, *arguments: str) -> list[str]:
    """Cuts the shards, and returns what `embedps snapshot` needs to read that cut."""
    (file := folder / "ticket").write_text(cluster.run("cut", *arguments).stdout)
    return ["--ticket", str(file)]


def tear(cluster: Cluster, writer: str, ids: Any = IDS) -> None:
    """The writer dies with batch 0 of table "t" on both of two shards, and batch 1 on the first alone."""
    spared, lost = cluster.leader(0), cluster.leader(1)
    assert spared is not lost
    client = embedps.connect(cluster.address, PATIENCE_S, writer=writer)
    table, ones = client.table("t", 1), -np.ones((len(ids), 1), np.float32)
    table.push(ids, ones, batch=0).result(PATIENCE_S)
    before = table.pull(half := ids[table.shard_of(ids) == 0])
    lost.kill()
    table.push(ids, ones, batch=1)
    eventually(lambda: (table.pull(half) == before + 1).all(), "half of the batch")
    with pytest.raises(embedps.PushError):
        client.close(0)
    lost.start()
    cluster.wait_healthy()


def stored_rows(cluster: Cluster) -> int:
    return sum(shard["rows"] for shard in cluster.status()["shards"])


def test_training_goes_on_bit_for_bit_after_a_restore_into_other_shards(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    definitions: dict[str, dict[str, Any]] = {
        "adam": {
            "optimizer": embedps.Adam(lr=0.1),
            "lifetime": embedps.Lifetime(admit_after=2, expire_after=86_400),
        },
        "row wise/é": {"optimizer": embedps.RowwiseAdagrad(lr=0.1), "wire": "bfloat16"},
        "narrow": {"optimizer": embedps.Adagrad(lr=0.1), "storage": "float16"},
    }
    metadata = {"offset": 2**70, "files": ["é", 0.1, None]}
    with start_cluster().connect() as old, start_cluster(1, shards=7, replicas=1).connect() as new:
        for name, definition in definitions.items():
            table = old.table(name, 5, init=embedps.Normal(), **definition)
            table.set_lr(0.03)
            for factor in 1, 2, 3:
                table.push(IDS, factor * GRADIENTS)
        old.table("empty", 1)
        old.snapshot(tmp_path, metadata).result(PATIENCE_S)
        assert new.restore(tmp_path) == metadata

        assert list(new.tables()) == [*definitions, "empty"]
        for name, definition in definitions.items():
            pair = old.table(name), new.table(name, 5, init=embedps.Normal(), **definition)
            assert pair[1].lr == 0.03
            before, after = (table.pull(np.concatenate([IDS, LATER_IDS])) for table in pair)
            assert np.array_equal(before, after)
            for table in pair:
                table.push(IDS, GRADIENTS).result(PATIENCE_S)
            before, after = (table.pull(IDS) for table in pair)
            # Updates of float16 are rounded at random.
            assert np.allclose(before, after, rtol=2e-3 * (name == "narrow"), atol=0)
    files = pytest.importorskip("pyarrow.parquet").read_table(list(tmp_path.glob("*-adam-*.parquet")))
    assert sorted(files["id"].to_pylist()) == sorted(IDS.tolist())


def _train(rank: int, address: str, name: str, folder: Path, barrier: Any) -> None:
    with embedps.connect(address) as client:
        tables, snapshots = [client.table(f"{name}-{nth}", 16) for nth in range(2)], []
        for step in range(1, 41):
            for table in tables:
                count(table, np.arange(20_000 + 100 * step))
            if step % 10 == 0 and step < 40:
                client.flush(PATIENCE_S)
                barrier.wait()
                if rank == 0:
                    (folder / f"{step}.ticket").write_text(client.cut(step, tables=tables))
                barrier.wait()
                ticket = (folder / f"{step}.ticket").read_text()
                snapshots.append(client.snapshot(folder / str(step), ticket=ticket, part=(rank, 3)))
        for snapshot in snapshots:
            snapshot.result(PATIENCE_S)


def test_workers_that_meet_at_a_barrier_share_the_writing_of_exactly_that_step(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(3, timeout=PATIENCE_S)
    workers = [
        context.Process(target=_train, args=(rank, cluster.address, name, tmp_path, barrier))
        for rank in range(3)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0, 0, 0]

    ids = np.arange(25_000)
    for step in 20, 10, 30:
        assert client.restore(tmp_path / str(step)) == step
        expected = 3 * sum(ids < 20_000 + 100 * earlier for earlier in range(1, step + 1))
        for nth in range(2):
            assert np.all(expected == client.table(f"{name}-{nth}").pull(ids).T), "it holds another step"


@pytest.mark.parametrize("fault", ["kill", "restart", "pause"])
def test_a_snapshot_rides_out_the_loss_of_a_node(
    s3: S3, remote: str, start_cluster: StartCluster, start_load: StartLoad, fault: str
) -> None:
    cluster = start_cluster(shards=6, init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        tables = counters(client)
        s3.hang_after(1)
        snapshot, load = client.snapshot(remote, tables=tables), start_load(cluster)
        getattr(cluster.nodes[0], fault)()
        for table in tables:
            count(table, np.concatenate([IDS, LATER_IDS]))
            table.delete(IDS[::3]).result(PATIENCE_S)
        load.advance()
        assert s3.hangs.is_set() and not snapshot.done()
        s3.wake.set()
        snapshot.result(2 * PATIENCE_S)

        client.restore(remote)
        assert counts(*tables) == {1} and counts(*tables, ids=LATER_IDS) == {0}
    cluster.nodes[0].restart()
    load.finish()


def test_a_writer_replays_exactly_from_snapshots_taken_under_its_pushes_and_restarts(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, ids, is_over = start_cluster(), np.arange(40_000), threading.Event()
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as worker, cluster.connect() as client:
        tables = [worker.table(name, 8) for name in "ab"]
        step = dict.fromkeys(tables, (ids, -np.ones((len(ids), 8), np.float32)))

        def train() -> None:
            for batch in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
                worker.push_many(step, PATIENCE_S, batch=batch).result(PATIENCE_S)

        with ThreadPoolExecutor() as threads:
            training = threads.submit(train)
            try:
                for nth, node in enumerate(cluster.nodes):
                    snapshot = client.snapshot(tmp_path / str(nth))
                    node.restart()
                    snapshot.result(PATIENCE_S)
                    cluster.wait_healthy()
            finally:
                is_over.set()
            training.result()

        for nth in range(3):
            worker.restore(tmp_path / str(nth))
            first, found = worker.resume(*tables), counts(*tables, ids=ids)
            assert first == min(found)
            for batch in range(first, last := int(max(found)) + 1):
                worker.push_many(step, PATIENCE_S, batch=batch).result(PATIENCE_S)
            assert counts(*tables, ids=ids) == {last}
    cluster.verify()


def test_a_snapshot_whose_cut_is_lost_fails_cleanly(s3: S3, remote: str, start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    with cluster.connect() as client:
        tables = counters(client)
        snapshot = hanging_snapshot(client, s3, remote)
        count(tables[1]).result(PATIENCE_S)
        for node in cluster.nodes:
            node.kill()
        cluster.start()
        s3.wake.set()
        error = snapshot.exception(2 * PATIENCE_S)
        assert isinstance(error, embedps.SnapshotError) and "has restarted" in str(error)
        with pytest.raises(embedps.SnapshotError, match="no finished snapshot"):
            client.restore(remote)

        client.snapshot(remote).result(PATIENCE_S)
        client.restore(remote)
        assert [counts(table) for table in tables] == [{1}, {2}]


@pytest.mark.parametrize(("limit", "rows"), [("4GiB", 20_000), ("256MiB", 0)], ids=["its bound", "the limit"])
def test_a_snapshot_that_outgrows_its_memory_fails_and_no_push_is_refused(
    s3: S3, remote: str, start_cluster: StartCluster, limit: str, rows: int
) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", limit])
    node = cluster.nodes[0]
    with cluster.connect() as client:
        counters(client)
        # A row takes 4 KiB. These are over 64 MiB, or three quarters of what the node allows.
        chunks = np.array_split(np.arange(rows or node.status()["memory_limit_bytes"] * 3 // 4 // 4096), 40)
        wide = client.table("wide", 1024)
        for ids in chunks:
            count(wide, ids).result(PATIENCE_S)
        snapshot = hanging_snapshot(client, s3, remote)
        for ids in chunks[: 40 if rows else 20]:
            count(wide, ids).result(PATIENCE_S)
        eventually(lambda: "giving up a snapshot" in node.log.read_text(), "the node to give it up")
        s3.wake.set()
        assert "more memory" in str(snapshot.exception(PATIENCE_S))
        assert "at the memory limit" not in node.log.read_text()


def test_a_killed_writer_leaves_nothing_behind_and_a_slow_one_goes_on(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, replicas=1, shards=1, init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        tables = counters(client)
        slow = hanging_snapshot(client, s3, f"{remote}-slow")
        s3.hangs.clear()
        command = [PROGRAM, "snapshot", remote]
        s3.let_pass(1)
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        count(tables[1]).result(PATIENCE_S)
        eventually(lambda: "writer is silent" in cluster.nodes[0].log.read_text(), "the lease to end")
        s3.wake.set()
        slow.result(PATIENCE_S)
        client.restore(f"{remote}-slow")
        assert counts(*tables) == {1}


def test_readers_see_whole_tables_and_no_earlier_push_lands_after_a_restore(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    tables, other = counters(client, name), client.table(name, 4)
    client.snapshot(tmp_path, tables=tables).result(PATIENCE_S)
    count(other).result(PATIENCE_S)
    seen, errors, is_over = [], [], threading.Event()

    def read(reader: embedps.Client, theirs: list[embedps.Table]) -> None:
        while not is_over.is_set():
            rows = reader.pull_many(dict.fromkeys(theirs, IDS), PATIENCE_S)
            seen.append(
                {"restored" if it == 1 else "old" if it > 1 else "lost" for it in np.unique([*rows.values()])}
            )

    def push(table: embedps.Table) -> None:
        try:
            while True:
                count(table, np.concatenate([IDS, LATER_IDS]))
        except embedps.Error as error:
            errors.append(error)

    with cluster.connect() as reader, cluster.connect() as worker, cluster.connect() as idle:
        for table in tables:
            count(reader.table(table.name)).result(PATIENCE_S)
        busy, sleepy = worker.table(tables[0].name), idle.table(tables[1].name)
        threads = [
            threading.Thread(target=read, args=(reader, [reader.table(it.name) for it in tables])),
            threading.Thread(target=push, args=(busy,)),
        ]
        for thread in threads:
            thread.start()
        try:
            eventually(lambda: seen, "a read")
            assert client.restore(tmp_path) == {}
            reads = len(seen)
            eventually(lambda: len(seen) > reads + 1, "reads after the restore")
        finally:
            is_over.set()
        for thread in threads:
            thread.join()
        assert all(it in ({"old"}, {"restored"}) for it in seen)
        assert seen == sorted(seen, key=min) and seen[0] == {"old"} and seen[reads + 1] == {"restored"}
        assert [type(error) for error in errors] == [embedps.TableRestored]

        # It has not heard of the restore.
        with pytest.raises(embedps.PushError, match="replaced by a restore") as refusal:
            count(sleepy).result(PATIENCE_S)
        assert refusal.value.saved == refusal.value.in_doubt == []
        assert counts(*tables, busy, sleepy, other) == {1} and counts(*tables, ids=LATER_IDS) == {0}

        for theirs, table in (worker, busy), (idle, sleepy):
            with contextlib.suppress(embedps.PushError):
                theirs.flush(PATIENCE_S)
            theirs.table(table.name)
            count(table).result(PATIENCE_S)
        count(tables[0]).result(PATIENCE_S)
        eventually(lambda: [counts(table) for table in tables] == [{3}, {2}], "the pushes after the restore")
    cluster.verify()


def test_a_writer_goes_back_with_its_table_into_any_shards(
    cluster: Cluster, client: embedps.Client, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    def train(table: embedps.Table, batches: range) -> None:
        for batch in batches:
            table.push([batch], -np.ones((1, 1), np.float32), batch=batch).result(PATIENCE_S)

    # Enough for several pages of positions.
    others = [f"{name}-{nth}".ljust(255, ".") for nth in range(260)]
    client.table(name, 1)

    def push_once(other: str) -> None:
        with embedps.connect(cluster.address, PATIENCE_S, writer=other) as brief:
            train(brief.table(name), range(100, 101))

    with ThreadPoolExecutor(16) as threads:
        list(threads.map(push_once, others))
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        table = worker.table(name)
        train(table, range(10))
        snapshot = worker.snapshot(tmp_path, tables=[table])
        train(table, range(10, 15))
        snapshot.result(PATIENCE_S)

        client.restore(tmp_path)
        with pytest.raises(embedps.Error, match="restore"):
            train(table, range(15, 16))
        assert worker.resume(table) == 10
        train(table, range(5, 12))
        assert table.pull(np.arange(16)).ravel().tolist() == [1] * 12 + [0] * 4

    elsewhere = start_cluster(1, shards=7, replicas=1)
    elsewhere.run("restore", str(tmp_path))
    with embedps.connect(elsewhere.address, PATIENCE_S, writer=name) as worker:
        assert worker.writers() == {name: {name: 10}, **{other: {name: 101} for other in others}}
        train(worker.table(name), range(16))
        assert counts(worker.table(name), ids=np.arange(16)) == {1}


def test_positions_that_differ_fit_only_their_own_cluster(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    tear(cluster := start_cluster(shards=2, replicas=1), "w")
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as worker:
        table, ones = worker.table("t", 1), -np.ones((len(IDS), 1), np.float32)
        worker.snapshot(tmp_path).result(PATIENCE_S)
        for batch in 1, 2:
            table.push(IDS, ones, batch=batch)
        worker.restore(tmp_path)
        assert counts(table) == {1, 2} and worker.resume(table) == 1
        table.push(IDS, ones, batch=1).result(PATIENCE_S)
        assert counts(table) == {2}
    with embedps.connect(start_cluster(1, shards=2, replicas=1).address, PATIENCE_S, writer="w") as other:
        other.restore(tmp_path)
        table = other.table("t")
        with pytest.raises(embedps.Error, match='writer "w" cannot go on'):
            other.resume(table)
        with pytest.raises(embedps.Error, match='writer "w" cannot go on'):
            table.push(IDS, ones, batch=1)
        assert counts(table) == {1, 2}


def test_a_restore_takes_back_only_the_named_tables_and_their_writers(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        a, b, c = tables = [client.table(f"{name}-{it}", 4) for it in "abc"]
        step = dict.fromkeys(tables, (IDS, -np.ones((len(IDS), 4), np.float32)))
        client.push_many(step, batch=0)
        client.snapshot(tmp_path, 7, tables=tables).result(PATIENCE_S)
        client.push_many(step, batch=1).result(PATIENCE_S)

        for wrong, complaint in ([a.name, "typo"], f'no table "typo".*{c.name}'), ([], "is empty"):
            with pytest.raises(embedps.SnapshotError, match=f"nothing was restored.*{complaint}"):
                client.restore(tmp_path, tables=wrong)
        assert counts(*tables) == {2}

        assert client.restore(tmp_path, tables=[b]) == 7
        assert [counts(table) for table in tables] == [{2}, {1}, {2}]
        assert client.writers()[name] == {a.name: 2, b.name: 1, c.name: 2}

        count(b).result(PATIENCE_S)
        cluster.run("restore", str(tmp_path), "--table", a.name, "--table", c.name)
        assert [counts(table) for table in tables] == [{1}, {2}, {1}]


def flip(file: Path) -> None:
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


def test_an_unfinished_or_damaged_snapshot_changes_nothing(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    tables, good, bad = counters(client, name), tmp_path / "good", tmp_path / "bad"
    names, last, manifest = (
        [table.name for table in tables],
        "rows-1-of-2.*-1-*-00003-*",
        "_manifest-1-of-2.json",
    )
    ticket = ticket_option(cluster, tmp_path, *names, "--metadata", '{"step": 1}')
    for part in "0/2", "1/2":
        cluster.run("snapshot", str(good), *ticket, "--part", part)
    client.snapshot(tmp_path / "later", ticket=client.cut({"step": 1}, tables=names), part=(1, 2)).result(
        PATIENCE_S
    )
    for table in tables:
        count(table).result(PATIENCE_S)
    eventually(lambda: counts(*tables) == {2}, "the rows")

    def take_later_part() -> None:
        shutil.copytree(tmp_path / "later", bad, dirs_exist_ok=True)

    harms: dict[str, Callable[[], object]] = {
        "does not match its checksum": lambda: flip(next(bad.glob(last))),
        "is missing or has the wrong size": lambda: next(bad.glob(last)).unlink(),
        "part 1/2 is missing": (bad / manifest).unlink,
        "cannot be used": lambda: flip(bad / manifest),
        "has been changed": lambda: (bad / manifest).write_text(
            (good / manifest).read_text().replace('"admission"', '"admisrion"')
        ),
        "different snapshots": take_later_part,
        "no finished snapshot": lambda: shutil.rmtree(bad),
    }
    for complaint, harm in harms.items():
        shutil.rmtree(bad, ignore_errors=True)
        shutil.copytree(good, bad)
        harm()
        with pytest.raises(embedps.SnapshotError, match=f"nothing was restored.*{complaint}"):
            client.restore(bad)
        assert counts(*tables) == {2}
    eventually(
        lambda: stored_rows(cluster) == sum(it["rows"] for it in cluster.status()["tables"]), "no staged row"
    )

    with pytest.raises(embedps.SnapshotError, match="already holds"):
        client.snapshot(good, ticket=client.cut(tables=names), part=(0, 2))
    with pytest.raises(embedps.TableNotFound):
        client.snapshot(bad, tables=["no such table"])
    assert json.loads(cluster.run("restore", str(good)).stdout) == {"step": 1}
    assert counts(*tables) == {1}


def test_an_export_and_a_snapshot_name_the_command_that_loads_them(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    count(client.table(name, dim=1)).result(PATIENCE_S)
    export, snapshot = str(tmp_path / "export"), str(tmp_path / "snapshot")
    cluster.run("export", name, export)
    cluster.run("snapshot", snapshot, name)

    for wrong, folder, right in ("restore", export, "import"), ("import", snapshot, "restore"):
        refusal = cluster.run(wrong, folder, check=False)
        assert refusal.returncode == 1
        assert f"`embedps {right}`" in refusal.stderr and "damaged" not in refusal.stderr


def test_an_interrupted_restore_changes_nothing_and_its_rows_are_freed(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        tables = counters(client)
        client.snapshot(remote).result(PATIENCE_S)
        count(tables[0]).result(PATIENCE_S)
        client.drop_table(tables[1].name)
        eventually(lambda: stored_rows(cluster) == len(IDS), "the dropped rows to be freed")

        # The listing, the manifest, and the first table's files.
        s3.hang_after(2 + 4)
        with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment) as stopped:
            try:
                eventually(lambda: stored_rows(cluster) == 2 * len(IDS), "the first table to be loaded")
                assert list(client.tables()) == [it["name"] for it in cluster.status()["tables"]] == ["t-0"]
                stopped.send_signal(signal.SIGSTOP)
                eventually(lambda: stored_rows(cluster) == len(IDS), "the loaded rows to be freed")
            finally:
                s3.wake.set()
                stopped.send_signal(signal.SIGCONT)
        assert stopped.returncode == 1 and list(client.tables()) == ["t-0"]
        count(tables[0]).result(PATIENCE_S)
        assert counts(tables[0]) == {3}

        s3.hang_after(2 + 4)
        with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment) as restore:
            try:
                assert s3.hangs.wait(PATIENCE_S)
                (victim := cluster.catalog_leader()).kill()
            finally:
                s3.wake.set()
        assert restore.returncode == 0 and counts(tables[0], client.table("t-1")) == {1}
    victim.start()
    cluster.verify()


@pytest.mark.parametrize("in_last_step", [False, True])
def test_a_restore_fails_if_a_shard_is_recovered_after_its_last_rows(
    s3: S3, remote: str, start_cluster: StartCluster, in_last_step: bool
) -> None:
    cluster = start_cluster(5 if in_last_step else 3, shards=2, replicas=1)
    lost, spared = cluster.leader(0), cluster.leader(1)
    assert len({lost, cluster.catalog_leader(), spared}) == 3
    # Without these the catalog has no majority, which keeps the restore in its last step.
    voters = map(cluster.node, cluster.status()["catalog"]["replicas"])
    catalog = [node for node in voters if in_last_step and node not in (lost, spared)]
    assert len(catalog) >= 2 or not in_last_step
    with cluster.connect() as client:
        first, second = client.table("a", 4), client.table("b", 4)
        elsewhere = IDS[second.shard_of(IDS) == 1]
        count(first)
        count(second, elsewhere)
        client.snapshot(remote).result(PATIENCE_S)
        for name in "ab":
            client.drop_table(name)
    eventually(lambda: stored_rows(cluster) == 0, "the dropped rows to be freed")

    # The listing, the manifest, and the first table's files.
    s3.hang_after(2 + 2)
    command = [PROGRAM, "restore", remote]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE, text=True) as restore:
        try:
            eventually(lambda: stored_rows(cluster) == len(IDS), "the first table to be loaded")
            time.sleep(1)  # for the acknowledgements
            if in_last_step:
                for node in catalog:
                    node.pause()
                s3.wake.set()
                time.sleep(3)
            lost.wipe()
            lost.start()
            for node in catalog:
                node.resume()
            cluster.run("recover", "--yes", "--empty")
        finally:
            s3.wake.set()
        _, said = restore.communicate(timeout=PATIENCE_S)
    assert restore.returncode == 1, "a half-loaded table passes for restored"
    assert "shard 0 has been through" in said
    # On a loaded machine, the restore may not have got as far as its last step.
    is_in_place = in_last_step and "the tables are in place" in said
    assert ("nothing was restored" in said) != is_in_place, "a half-loaded table was put in place"
    with cluster.connect() as client:
        assert list(client.tables()) == (["a", "b"] if is_in_place else [])
        client.restore(remote)
        assert counts(client.table("a")) == {1}


def test_a_restore_that_would_fill_a_node_is_not_begun(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    node = cluster.nodes[0]
    with cluster.connect() as client:
        wide, ids = (
            client.table("wide", 1024),
            np.arange(node.status()["memory_limit_bytes"] * 3 // 5 // 4096),
        )
        for chunk in np.array_split(ids, 40):
            count(wide, chunk).result(PATIENCE_S)
        client.snapshot(tmp_path).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*drop the old tables first"):
            client.restore(tmp_path)
        client.drop_table("wide")
        client.restore(tmp_path)
        assert counts(client.table("wide"), ids=ids[::100]) == {1}
    assert "at the memory limit" not in node.log.read_text()


def test_a_train_token_may_take_a_snapshot_and_only_the_secret_restore(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1, token="a secret of sufficient length, 0123456789")
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    with cluster.connect() as client:
        tables = counters(client)
        client.snapshot(tmp_path / "train").result(PATIENCE_S)
        count(tables[0])
        with pytest.raises(embedps.SnapshotError, match="needs the cluster's secret"):
            client.restore(tmp_path / "train")
        assert counts(tables[0]) == {2}
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "read"))
    with cluster.connect() as client, pytest.raises(embedps.SnapshotError, match="needs a train token"):
        client.snapshot(tmp_path / "read")
    cluster.run("restore", str(tmp_path / "train"))


def test_a_process_finishes_its_snapshot_before_it_exits(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    names = [table.name for table in counters(client, name)]
    script = (
        f"import embedps\nwith embedps.connect() as it: it.snapshot({str(tmp_path)!r}, 7, tables={names})"
    )
    subprocess.run([sys.executable, "-c", script], env=cluster.environment, check=True)
    assert client.restore(tmp_path) == 7


def test_no_row_expires_while_its_table_is_being_restored(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster, lifetime = start_cluster(1, replicas=1), embedps.Lifetime(expire_after=5)
    with cluster.connect() as client:
        tables = [client.table(name, 4, lifetime=lifetime) for name in "ab"]
        for table in tables:
            count(table)
        client.snapshot(remote).result(PATIENCE_S)
        for table in tables:
            client.drop_table(table.name)
        eventually(lambda: stored_rows(cluster) == 0, "the dropped rows to be freed")

        # The listing, the manifest, and the first table's files.
        s3.hang_after(2 + 4)
        with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment) as restore:
            try:
                eventually(lambda: stored_rows(cluster) == len(IDS), "the first table to be loaded")
                time.sleep(8)
                assert stored_rows(cluster) == len(IDS), "rows have expired before anybody could push to them"
            finally:
                s3.wake.set()
        assert restore.returncode == 0
        eventually(lambda: stored_rows(cluster) == 0, "the restored rows to expire")


def test_what_a_killed_restore_has_left_lets_no_other_fill_a_node(
    s3: S3, remote: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    node = cluster.nodes[0]
    with cluster.connect() as client:
        client.snapshot(remote, tables=counters(client)).result(PATIENCE_S)
        wide = client.table("wide", 1024)
        for chunk in np.array_split(np.arange(node.status()["memory_limit_bytes"] * 3 // 5 // 4096), 40):
            count(wide, chunk).result(PATIENCE_S)
        client.snapshot(tmp_path).result(PATIENCE_S)
        s3.hang_after(2)
        with subprocess.Popen([PROGRAM, "restore", remote], env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*drop the old tables first"):
            client.restore(tmp_path)
    assert "at the memory limit" not in node.log.read_text()


def test_a_restore_waits_for_the_catalog_by_its_own_timeout(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster()
    with cluster.connect() as client:
        client.snapshot(tmp_path, tables=counters(client)).result(PATIENCE_S)
    for node in cluster.nodes[1:]:
        node.kill()
    began = time.monotonic()
    assert (
        "nothing was restored" in cluster.run("restore", str(tmp_path), "--timeout", "1", check=False).stderr
    )
    assert time.monotonic() - began < 20, "it has waited as long as the commands that have no timeout"


def test_a_restore_that_reaches_no_node_says_so_by_its_own_timeout(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, words = start_cluster(1, replicas=1), "nothing was restored: cannot connect"
    with cluster.connect() as client:
        cluster.nodes[0].pause()
        began = time.monotonic()
        failed = cluster.run("restore", str(tmp_path), "--timeout", "1", check=False)
        assert time.monotonic() - began < 10, "it has waited as long as with the default timeout"
        assert words in failed.stderr
        with pytest.raises(embedps.SnapshotError, match=words):
            client.restore(tmp_path, timeout=1)


@pytest.mark.parametrize("call", ["snapshot", "restore"])
def test_a_shard_whose_nodes_hang_is_waited_for_by_the_calls_own_timeout(
    start_cluster: StartCluster, tmp_path: Path, call: str
) -> None:
    cluster = start_cluster(5, shards=10, init_arguments=SHORT_LEASE)
    with cluster.connect() as client:
        tables = counters(client)
        client.snapshot(tmp_path / "restore").result(PATIENCE_S)
        status = cluster.wait_settled()
        pairs = (pair for shard in status["shards"] for pair in itertools.combinations(shard["replicas"], 2))
        # The catalog keeps its majority and its leader.
        others, leader = set(status["catalog"]["replicas"]), cluster.catalog_leader().address
        hung = [cluster.node(it) for it in next(it for it in pairs if leader not in it and set(it) - others)]
        for node in hung:
            node.pause()
        began = time.monotonic()
        with pytest.raises(embedps.SnapshotError, match="gave up waiting"):
            getattr(client, call)(tmp_path / call, timeout=1)
        assert time.monotonic() - began < 8, "it has waited for each node by a patience of its own"
        for node in hung:
            node.resume()
        assert counts(*tables) == {1}
        client.snapshot(tmp_path / "later").result(PATIENCE_S)
        client.restore(tmp_path / "later")
        eventually(lambda: stored_rows(cluster) == 2 * len(IDS), "the replaced rows to be freed")
