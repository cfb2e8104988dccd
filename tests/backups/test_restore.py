"""What a restore puts back, and what clients see of it."""

import contextlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually
from snapshots import (
    GRADIENTS,
    IDS,
    LATER_IDS,
    count,
    counters,
    counts,
    remote,
    s3,
    stored_rows,
    tear,
)
from waiting import elapse

__all__ = ["remote", "s3"]  # fixtures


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
            if name == "narrow":
                # An update of float16 is rounded at random, to one of two neighbours.
                before = np.nextafter(before.astype(np.float16), after.astype(np.float16))
            assert np.array_equal(before, after)
    files = pytest.importorskip("pyarrow.parquet").read_table(list(tmp_path.glob("*-adam-*.parquet")))
    assert sorted(files["id"].to_pylist()) == sorted(IDS.tolist())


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
                elapse(8, "longer than the rows' lifetime")
                assert stored_rows(cluster) == len(IDS), "rows have expired before anybody could push to them"
            finally:
                s3.wake.set()
        assert restore.returncode == 0
        eventually(lambda: stored_rows(cluster) == 0, "the restored rows to expire")
