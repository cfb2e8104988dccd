"""What the tests of snapshots share. Storage that hangs keeps one half done for as long as a test needs."""

import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, Cluster, eventually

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


def flip(file: Path) -> None:
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
