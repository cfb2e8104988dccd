"""Snapshots, restores, writers and following: each test asserts what the documents promise, and fails today."""

# ruff: noqa: E501

import contextlib
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, Cluster, StartCluster
from intruder import AS_OWNER
from raw import REFUSED, Raw, frame, text, var
from test_follow import follow as follow
from test_snapshots import remote as remote
from test_snapshots import s3 as s3

IDS = np.arange(3000)


def count(table: embedps.Table, ids: Any = IDS, **more: Any) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S, **more)


def fill(table: embedps.Table, rows: int) -> None:
    for ids in np.array_split(np.arange(rows), 40):
        count(table, ids).result(PATIENCE_S)


def is_full(cluster: Cluster) -> bool:
    return bool(cluster.nodes[0].status()["out_of_memory"])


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


def make_tables(client: embedps.Client, tables: int) -> None:
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(lambda nth: client.table(f"t{nth}", 4), range(tables)))


# What a cut costs.


@pytest.mark.open_bug("A snapshot of many tables takes memory that is not counted, for good")
def test_a_snapshot_of_many_tables_leaves_the_node_taking_pushes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """A node is 60% full of small tables, and takes pushes. One snapshot is taken, while nobody trains, and ends.
    The node must stay within its --memory-limit, and must take pushes afterwards."""
    cluster = start_cluster(1, shards=64, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    process = cluster.nodes[0].process
    assert process is not None

    def resident_mib() -> int:
        return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0]) >> 10

    with cluster.connect() as client:
        make_tables(client, 1500)
        table = client.table("t0")
        time.sleep(1)
        count(table).result(PATIENCE_S)
        before_mib = resident_mib()
        client.snapshot(tmp_path).exception(2 * PATIENCE_S)
        time.sleep(10)
        error, after_mib = count(table).exception(PATIENCE_S), resident_mib()
        with contextlib.suppress(embedps.PushError):
            client.flush()
    assert error is None and after_mib <= 256, (
        f"from {before_mib} to {after_mib} MiB, and then: {str(error)[-99:]}"
    )


@pytest.mark.open_bug("A snapshot of many tables takes memory that is not counted, for good")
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
        time.sleep(3)
        snapshot.kill()
    assert "giving up a snapshot" not in cluster.nodes[0].log.read_text()


# Snapshots that are not finished.


@pytest.mark.open_bug(
    "Parts of two steps pass for one snapshot if their metadata are the same", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "same"])
def test_a_retry_that_is_noticed_late_does_not_mix_two_steps(
    start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Rank 1 misses a snapshot. A step later both try again, and rank 1 is done before rank 0 begins.
    A restore must fail, or give the rows of one step."""
    with start_cluster(1, shards=2, replicas=1).connect() as client:
        count(table := client.table("t", 1))
        client.snapshot(tmp_path, "first", part=(0, 2)).result(PATIENCE_S)
        count(table)
        for rank in 1, 0:
            with contextlib.suppress(embedps.SnapshotError):
                metadata = "second" if way == "control" else "first"
                client.snapshot(tmp_path, metadata, part=(rank, 2)).result(PATIENCE_S)
        with contextlib.suppress(embedps.SnapshotError):
            client.restore(tmp_path)
        assert len(np.unique(table.pull(IDS, PATIENCE_S))) == 1


@pytest.mark.open_bug(
    "One of several parts that dies just before its manifest keeps the folder", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "claimed"])
def test_the_folder_of_a_part_that_died_before_its_manifest_can_be_used_again(
    s3: S3, remote: str, start_cluster: StartCluster, way: str
) -> None:
    """Part 0/2 is killed when it has made the claim. No part is finished, so a later step must succeed."""
    cluster = start_cluster(1, shards=2, replicas=1)
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
        s3.hang_at("/_claim.json", after=0 if way == "control" else 1)
        command = [PROGRAM, "snapshot", remote, "--metadata", "1", "--part", "0/2"]
        with subprocess.Popen(command, env=cluster.environment) as killed:
            assert s3.hangs.wait(PATIENCE_S)
            killed.kill()
        s3.let_pass(sys.maxsize)
        for rank in range(2):
            client.snapshot(remote, 2, part=(rank, 2)).result(PATIENCE_S)
        assert client.restore(remote) == 2


# A restore's check for room.


@pytest.mark.open_bug("A restore is refused if it would take a shard past 64 MiB of writers", but=["control"])
@pytest.mark.parametrize("way", ["control", "full"])
def test_a_restore_is_not_refused_for_the_writers_of_earlier_ones(
    start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Earlier restores have brought 86,000 long names. One more must work, whatever its writers are."""
    cluster, name = start_cluster(1, shards=1, replicas=1), "w" * 200
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        count(worker.table("t", 1), batch=0)
        worker.snapshot(tmp_path).result(PATIENCE_S)
    with cluster.connect() as client, Raw(cluster.nodes[0], "", AS_OWNER) as raw:
        client.forget_writer(name)
        for request in range(1 if way == "control" else 172):
            # `WriterOp::Raise`, as a restore sends it.
            names = b"".join(text(f"{request:0100}{nth:0100}") + var(0, 0) for nth in range(500))
            if raw.ask(frame(var(25, 0, 4, 500) + names)).kind == REFUSED:
                break
        client.restore(tmp_path)


@pytest.mark.open_bug(
    "A restore's check for room fills nodes, and refuses what fits", but=["admission"], always=False
)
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
            fill(client.table("t", 4, lifetime=embedps.Lifetime(admit_after=2)), 3000)
            fill(client.table("t"), 3000)
        else:
            fill(client.table("t", 64), 205_000)
        client.snapshot(tmp_path).result(PATIENCE_S)
        with refusals_of_a_bystander(cluster) as refusals:
            with contextlib.suppress(embedps.SnapshotError):
                client.restore(tmp_path)
            time.sleep(1)
        assert not refusals, f"{len(refusals)} pushes of another worker were refused: {refusals[0]}"
    assert "at the memory limit" not in cluster.nodes[0].log.read_text()


@pytest.mark.open_bug("A restore's check for room fills nodes, and refuses what fits")
def test_a_snapshot_fits_the_emptied_cluster_that_it_was_taken_of(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The table takes 60% of the node, within the 70% of docs/sizing.md. It is dropped, as the first error advises.
    The restore must then succeed, since the very same rows have just been there."""
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as client:
        fill(client.table("t", 1), 1_560_000)
        time.sleep(0.5)
        status = cluster.nodes[0].status()
        assert status["row_bytes"] < 0.7 * status["memory_limit_bytes"]
        client.snapshot(tmp_path).result(PATIENCE_S)
        with pytest.raises(embedps.SnapshotError, match="drop the old tables first"):
            client.restore(tmp_path)
        client.drop_table("t")
        client.restore(tmp_path)


# Writers.


@pytest.mark.open_bug("A restore that fails leaves the names of the snapshot's writers behind")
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
