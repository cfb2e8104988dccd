"""Suspicions about bounds on memory, disk and time that proved true. Each test asserts the right behaviour.

Cases named "control" lack the trigger, and pass. The others fail today.
"""

import contextlib
import re
import secrets
import struct
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster
from intruder import AS_TRAINER, prove, token
from network import shell
from test_follow import follow as follow

IDS = np.arange(3000)
MIB = 1 << 20


def count(table: embedps.Table, ids: Any = IDS) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S)


def fill(table: embedps.Table, mib: float) -> None:
    """With rows that do not compress, in pushes of 2 MiB."""
    rows, random = int(mib * MIB) // (4 * table.dim), np.random.default_rng(0)
    for ids in np.array_split(np.arange(rows), 1 + int(mib) // 2):
        table.push(ids, random.random((len(ids), table.dim), np.float32), PATIENCE_S).result(PATIENCE_S)


def make_tables(client: embedps.Client, tables: int, name: str = "t") -> list[embedps.Table]:
    def make(nth: int) -> embedps.Table:
        return client.table(f"{name}{nth}", 1, timeout=PATIENCE_S)

    with ThreadPoolExecutor(16) as threads:
        return list(threads.map(make, range(tables)))


def peak_mib(process: subprocess.Popen[bytes] | None) -> int:
    """The most that was resident, less the program's own pages, which a node does not count either."""
    assert process is not None
    fields = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{process.pid}/status").read_text()))
    return (int(fields["VmHWM"]) - int(fields["RssFile"])) >> 10


def give_up(client: embedps.Client) -> None:
    with contextlib.suppress(embedps.Error):
        client.close(0)


@pytest.fixture
def mounts(start_cluster: StartCluster) -> Iterator[list[Path]]:
    """They are unmounted before the cluster's folder is deleted."""
    mounts: list[Path] = []
    yield mounts
    for folder in mounts:
        subprocess.run(["umount", "--lazy", folder], check=True)


def mount(node: Node, size_mib: int, mounts: list[Path]) -> None:
    shell(f"mkdir {node.data}; mount -t tmpfs -o size={size_mib}m tmpfs {node.data}")
    mounts.append(node.data)


@pytest.mark.open_bug("A train token can stop a shard's expiry", but=["control"])
@pytest.mark.parametrize("offers", [False, True], ids=["control", "offers"])
def test_made_up_offers_do_not_stop_expiry(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, offers: bool
) -> None:
    """A train token offers a push every 5 s, for a session that does not exist, and never sends one.
    No push waits, so rows with `expire_after=2` must be gone long before 25 s have passed."""
    cluster = start_cluster(1, shards=1, replicas=1, token=secrets.token_hex(32))
    monkeypatch.setenv("EMBEDPS_TOKEN", trainer := token(cluster, "train"))
    # No cluster, an ID and no relay. Then `Op::Offer` for shard 0, with a session, a sequence and a size.
    head = bytes([0, 1, 0, 23, 0, 99, *b"made up!", 0, 0, 100, 0])
    with cluster.connect() as client, cluster.nodes[0].dial() as connection:
        assert prove(connection, trainer, AS_TRAINER)
        table = client.table("t", 1, lifetime=embedps.Lifetime(expire_after=2))
        count(table).result(PATIENCE_S)
        time.sleep(0.5)
        for _ in range(5):
            if offers:
                connection.sendall(struct.pack("<II", 4 + len(head), len(head)) + head)
                assert connection.recv(1 << 16)
            time.sleep(5)
        assert not table.pull(IDS).any()
