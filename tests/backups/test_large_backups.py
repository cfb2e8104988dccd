"""Backups of a real model: many tables, restores in parts, and clusters without room for two copies."""

import json
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import OWN_GROUP, PATIENCE_S, PROGRAM, Cluster, StartCluster, eventually, pause
from snapshots import IDS, count, counters, counts, flip, remote, s3
from test_follow import Follow, assert_level, follow

__all__ = ["follow", "remote", "s3"]  # fixtures

DEFINITIONS: list[dict[str, Any]] = [
    {},
    {"optimizer": embedps.Adam(lr=0.1)},
    {"optimizer": embedps.RowwiseAdagrad(lr=0.1), "lifetime": embedps.Lifetime(expire_after=86_400)},
    {"lifetime": embedps.Lifetime(admit_after=2)},
]


def model(client: embedps.Client, name: str) -> list[embedps.Table]:
    return [client.table(f"{name}.{nth}", 1 + nth % 7 * 30, **DEFINITIONS[nth % 4]) for nth in range(30)]


def train(client: embedps.Client, tables: list[embedps.Table], step: int) -> None:
    """Some tables stay empty, and some have rows on one shard only."""
    random, batch = np.random.default_rng(step), {}
    for nth, table in enumerate(tables):
        ids = IDS[: [0, 1, 50, 700, len(IDS)][nth % 5] : 1 + step % 2]
        batch[table] = ids, random.random((len(ids), table.dim), np.float32)
    client.push_many(batch, timeout=PATIENCE_S).result(PATIENCE_S)


def weights(tables: list[embedps.Table]) -> list[bytes]:
    return [table.pull(IDS, PATIENCE_S).tobytes() for table in tables]


@contextmanager
def running(cluster: Cluster, *arguments: str, token: str = "") -> Iterator["subprocess.Popen[str]"]:
    command, environment = (
        [PROGRAM, *arguments],
        cluster.environment | ({"EMBEDPS_TOKEN": token} if token else {}),
    )
    with subprocess.Popen(
        command, env=environment, stderr=subprocess.PIPE, text=True, **OWN_GROUP
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def test_many_tables_share_their_files_and_come_back_to_the_bit(
    client: embedps.Client, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    tables = model(client, name)
    for step in range(2):
        train(client, tables, step)
    client.snapshot(tmp_path, tables=tables).result(PATIENCE_S)
    assert len(list(tmp_path.glob("*rows-*"))) == 2 * 4, "a shard needs one file of rows, and one of counts"
    saved = weights(tables)
    # This step shows the optimizers' state and the admission counts too.
    train(client, tables, 2)
    later = weights(tables)
    with start_cluster(1, shards=7, replicas=1).connect() as other:
        other.restore(tmp_path)
        copies = model(other, name)
        assert weights(copies) == saved
        train(other, copies, 2)
        assert weights(copies) == later

    client.restore(tmp_path, tables=[tables[9], tables[14]])
    assert weights(tables) == [(saved if nth in (9, 14) else later)[nth] for nth in range(len(tables))]
    rows = pytest.importorskip("pyarrow.parquet").read_table(list(tmp_path.glob("*0.parquet")))
    assert np.bincount(rows["table"])[[0, 1, 2, 4]].tolist() == [0, 1, 50, len(IDS)]


def test_many_tables_are_followed_together_and_one_that_is_dropped_holds_up_no_other(
    start_cluster: StartCluster, follow: Follow
) -> None:
    source, destination = start_cluster(), start_cluster(1, shards=3, replicas=1)
    with source.connect() as client:
        train(client, tables := model(client, "m"), 0)
        follower = follow(source, destination)
        follower.wait_until_level(tables[-1].name)
        train(client, tables, 1)
        client.drop_table(tables.pop(3).name)
        source.nodes[0].kill()
        tables[-1].delete(IDS[::3])
        train(client, tables[:-1], 2)
    for table in tables[::-9]:
        assert_level(follower, source, destination, table.name)


def test_parts_restore_together_or_not_at_all(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    tables = counters(client, name)
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        worker.table(tables[0].name).push(IDS, np.zeros((len(IDS), 4), np.float32), batch=6)
    client.snapshot(tmp_path, {"step": 1}, tables=tables).result(PATIENCE_S)
    for table in tables:
        count(table).result(PATIENCE_S)

    def restore(index: int) -> Any:
        return client.restore(tmp_path, part=(index, 3))

    def staged_rows() -> int:
        status = cluster.status()
        return sum(it["rows"] for it in status["shards"]) - sum(it["rows"] for it in status["tables"])

    with ThreadPoolExecutor() as threads:
        early = [threads.submit(restore, index) for index in (0, 2)]
        eventually(lambda: staged_rows() > len(IDS), "two parts to load their shares")
        assert counts(*tables) == {2} and not any(part.done() for part in early)
        assert [restore(1), *(part.result() for part in early)] == [{"step": 1}] * 3
    assert counts(*tables) == {1}
    assert not [it for it in [*client.tables(), *client.writers()] if it.startswith(f"{name}-0.")]
    assert client.writers()[name] == {tables[0].name: 7}

    count(tables[0]).result(PATIENCE_S)
    with pytest.raises(embedps.SnapshotError, match="nothing was restored"):
        client.restore(tmp_path, timeout=1, part=(0, 3))
    assert counts(tables[0]) == {2}


@pytest.mark.parametrize("stuck", [0, 1])
def test_a_part_that_hangs_is_run_again_and_overwrites_nothing_when_it_wakes(
    s3: S3, remote: str, start_cluster: StartCluster, stuck: int
) -> None:
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client, ExitStack() as stack:
        count(client.table("t", 4)).result(PATIENCE_S)
        client.snapshot(remote).result(PATIENCE_S)
        s3.hang_at(f"-t-{stuck:05}-")
        parts = [stack.enter_context(running(cluster, "restore", remote, "--part", f"{i}/2")) for i in (0, 1)]
        assert s3.hangs.wait(PATIENCE_S)
        pause(parts[stuck])
        s3.let_pass(100)
        cluster.run("restore", remote, "--part", f"{stuck}/2")
        assert parts[1 - stuck].wait(PATIENCE_S) == 0
        count(table := client.table("t")).result(PATIENCE_S)
        s3.wake.set()
        parts[stuck].send_signal(signal.SIGCONT)
        assert "has taken over" in parts[stuck].communicate(timeout=PATIENCE_S)[1]
        count(table).result(PATIENCE_S)
        assert counts(table) == {3}


def test_a_part_of_a_snapshot_that_has_failed_is_run_again(
    s3: S3, remote: str, client: embedps.Client, name: str
) -> None:
    ticket = client.cut(tables=(tables := counters(client, name)))
    s3.fault = lambda it: "403 AccessDenied" if "_claim" in it["PATH_INFO"] else None
    with pytest.raises(embedps.SnapshotError, match="cannot write"):
        client.snapshot(remote, ticket=ticket, part=(0, 2)).result(PATIENCE_S)
    s3.fault = lambda _: None
    count(tables[0]).result(PATIENCE_S)
    for index in range(2):
        client.snapshot(remote, ticket=ticket, part=(index, 2)).result(PATIENCE_S)
    client.restore(remote)
    assert counts(*tables) == {1}


@pytest.mark.parametrize("parts", [1, 2])
def test_old_tables_are_dropped_for_room_only_once_the_snapshot_is_found_sound(
    start_cluster: StartCluster, tmp_path: Path, parts: int
) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    ids = np.arange(cluster.nodes[0].status()["memory_limit_bytes"] * 7 // 10 // 4096)
    good, bad = tmp_path / "good", tmp_path / "bad"
    with cluster.connect() as client, ExitStack() as stack:
        wide = client.table("wide", 1024)
        for chunk in np.array_split(ids, 40):
            count(wide, chunk).result(PATIENCE_S)
        client.snapshot(good, {"step": 1}).result(PATIENCE_S)
        count(wide, some := ids[::100]).result(PATIENCE_S)
        flip(next(shutil.copytree(good, bad).glob("*-00002-*")))
        own = "--part", f"0/{parts}"

        others = [
            stack.enter_context(running(cluster, "restore", str(good), "--drop-first", "--part", "1/2"))
            for _ in range(parts - 1)
        ]
        said = cluster.run("restore", str(bad), "--drop-first", *own, check=False).stderr
        assert "nothing was restored" in said and "checksum" in said
        assert counts(client.table("wide"), ids=some) == {2}

        assert json.loads(cluster.run("restore", str(good), "--drop-first", *own).stdout) == {"step": 1}
        assert all(other.wait(PATIENCE_S) == 0 for other in others)
        wide = client.table("wide")
        assert counts(wide, ids=some) == {1} and wide.stats()["rows"] == len(ids)


def test_a_full_cluster_goes_back_to_a_snapshot(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with pytest.raises(embedps.PushError), cluster.connect() as client:
        count(table := client.table("t", 256))
        client.snapshot(tmp_path).result(PATIENCE_S)
        for step in range(100):
            count(table, IDS + np.uint64(step * len(IDS))).result(PATIENCE_S)
    with cluster.connect() as client:
        client.restore(tmp_path, drop_first=True)
        assert counts(client.table("t")) == {1} and client.table("t").stats()["rows"] == len(IDS)


def test_nothing_is_dropped_for_a_snapshot_that_is_a_little_too_large(
    client: embedps.Client, name: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    small = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    limit_bytes = small.nodes[0].status()["memory_limit_bytes"]
    # A load may take a third of the slack too. These rows fit only with an index that is as full as it gets.
    rows = (limit_bytes + ((128 << 20) - limit_bytes) // 3) // (4 * 8 + 20)
    for ids in np.array_split(np.arange(rows), 20):
        count(client.table(name, 8), ids).result(PATIENCE_S)
    client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
    client.drop_table(name)
    with small.connect() as other:
        count(other.table(name, 8)).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*may not fit"):
            other.restore(tmp_path, drop_first=True)
        assert counts(other.table(name)) == {1}


def test_nothing_is_dropped_first_where_there_is_room(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    client.snapshot(tmp_path, tables=(tables := counters(client, name))).result(PATIENCE_S)
    count(tables[0])
    client.restore(tmp_path, drop_first=True)
    # The object of a dropped table would raise.
    assert counts(*tables) == {1}
