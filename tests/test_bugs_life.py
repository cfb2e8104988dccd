"""Snapshots, restores, writers and following: each test asserts what the documents promise, and fails today."""

# ruff: noqa: E501

import contextlib
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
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
