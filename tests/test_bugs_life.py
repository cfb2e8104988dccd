"""Snapshots, restores, writers and following: each test asserts what the documents promise, and fails today."""

# ruff: noqa: E501

import contextlib
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, PROGRAM, StartCluster
from intruder import AS_OWNER
from raw import REFUSED, Raw, frame, text, var
from test_follow import follow as follow
from test_snapshots import remote as remote
from test_snapshots import s3 as s3

IDS = np.arange(3000)


def count(table: embedps.Table, ids: Any = IDS, **more: Any) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S, **more)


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


# Writers.


@pytest.mark.open_bug(
    "A restore is refused if a shard would have over 64 MiB of writers that are in use", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "full"])
def test_a_restore_is_not_refused_for_the_writers_of_other_tables(
    start_cluster: StartCluster, tmp_path: Path, way: str
) -> None:
    """Earlier restores have brought 86,000 long names, with positions in a table that stays. One more must work, whatever its writers are."""
    cluster, name = start_cluster(1, shards=1, replicas=1), "w" * 200
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker:
        count(worker.table("t", 1), batch=0)
        worker.snapshot(tmp_path).result(PATIENCE_S)
    with cluster.connect() as client, Raw(cluster.nodes[0], "", AS_OWNER) as raw:
        client.forget_writer(name)
        client.table("other", 1)
        other = raw.table_id("other")
        for request in range(1 if way == "control" else 172):
            # `WriterOp::Raise`, as a restore sends it.
            names = b"".join(text(f"{request:0100}{nth:0100}") + var(0, 1, other, 1) for nth in range(500))
            if raw.ask(frame(var(25, 0, 4, 500) + names)).kind == REFUSED:
                break
        client.restore(tmp_path)
