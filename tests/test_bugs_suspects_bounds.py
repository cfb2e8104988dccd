"""Suspicions about bounds on memory, disk and time that proved true. Each test asserts the right behaviour.

Cases named "control" lack the trigger, and pass. The others fail today.
"""

# ruff: noqa: E501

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
from bucket import S3
from cluster import PATIENCE_S, Node, StartCluster
from intruder import AS_TRAINER, prove, token
from network import shell
from test_follow import follow as follow
from test_snapshots import remote as remote
from test_snapshots import s3 as s3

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


def disk_mib(folder: Path, pattern: str = "**/*") -> float:
    total = 0
    for file in folder.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total / MIB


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


@pytest.mark.open_bug(
    "The log passes `--log-limit` if the map is larger than one of its files", but=["control"]
)
@pytest.mark.parametrize("tables", [100, 3000], ids=["control", "a map larger than a file"])
def test_the_log_stays_within_its_limit_whatever_the_size_of_the_map(
    start_cluster: StartCluster, tables: int
) -> None:
    """The map is larger than an eighth of --log-limit, which is the size of a file. A worker makes small pushes.
    The log must stay within the limit, with some room for spare files."""
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--log-limit", "2MiB"])
    with cluster.connect() as client:
        table, most_mib = make_tables(client, tables, "x" * 80)[0], 0.0
        for _ in range(30):
            for _ in range(20):
                count(table, IDS[:1]).result(PATIENCE_S)
            most_mib = max(most_mib, disk_mib(cluster.nodes[0].data, "log/*"))
    assert 0 < most_mib < 8


@pytest.mark.open_bug("A snapshot to S3 fails on a link of 100 Mbit/s", but=["control"])
@pytest.mark.isolated
@pytest.mark.parametrize("way", ["control", "the default"])
def test_a_snapshot_gets_over_a_narrow_link_to_s3(
    s3: S3, remote: str, start_cluster: StartCluster, way: str
) -> None:
    """Eight files of 64 MiB share a link of 100 Mbit/s, on which they take 45 s. Their bytes move all the time.
    So the snapshot must succeed, as it does in the control, which lifts the timeout of the library for S3."""
    cluster = start_cluster(1, shards=4, replicas=1, init_arguments=["--durability", "memory"])
    with cluster.connect() as client:
        fill(client.table("t", 256), 8 * 62)
    if way == "control":
        cluster.environment["AWS_TIMEOUT"] = "600s"
    port = s3.hanging_endpoint.rpartition(":")[2]
    shell(
        "ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb;"
        "tc class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 60000;"
        "tc qdisc add dev lo parent 1:1 tbf rate 100mbit burst 64k latency 100ms;"
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"
    )
    cluster.run("snapshot", remote)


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
