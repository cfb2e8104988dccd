"""Bugs in expiry, and in how a node keeps to its memory and its disk.

Each test asserts the right behaviour, and fails today. The cases named "control" lack the trigger, and pass.
"""

import re
import secrets
import socket
import struct
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from numpy.typing import NDArray

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from intruder import AS_READER, AS_TRAINER, prove, token

MIB = 1 << 20
SECRET = secrets.token_hex(32)


def peak_mib(node: Node) -> int:
    """The most that was resident, less the program's own pages, which the node does not count either."""
    assert node.process is not None
    fields = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{node.process.pid}/status").read_text()))
    return (int(fields["VmHWM"]) - int(fields["RssFile"])) >> 10


def close_quietly(client: embedps.Client) -> None:
    with suppress(embedps.Error):
        client.close(timeout=0)


# The wire by hand. See crates/protocol/src/request.rs and codec.rs.


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def take_varint(rest: bytes) -> tuple[int, bytes]:
    count = next(at for at, byte in enumerate(rest) if byte < 128) + 1
    return sum((byte & 127) << 7 * at for at, byte in enumerate(rest[:count])), rest[count:]


def send(connection: socket.socket, op: bytes, *payloads: bytes) -> None:
    """A request with no cluster, the ID 0 and no relay."""
    head = b"\0\0\0" + op + varint(len(payloads)) + b"".join(varint(len(it)) for it in payloads)
    connection.sendall(struct.pack("<II", 4 + len(head) + sum(map(len, payloads)), len(head)) + head)
    for payload in payloads:
        connection.sendall(payload)


def receive(connection: socket.socket) -> bytes:
    [length] = struct.unpack("<I", connection.recv(4, socket.MSG_WAITALL))
    message = b""
    while len(message) < length:
        message += connection.recv(length - len(message)) or pytest.fail("the node has hung up")
    return message


def encoded_map(node: Node, secret: str, claim: int) -> bytes:
    with node.dial() as connection:
        assert prove(connection, secret, claim)
        send(connection, b"\5\0\0")
        return receive(connection)


def id_of_only_table(encoded: bytes, name: str) -> int:
    [found] = re.findall(
        rb"\x01([\x80-\xff]*[\0-\x7f])" + re.escape(varint(len(name)) + name.encode()), encoded
    )
    return take_varint(found)[0]


@pytest.mark.open_bug("Tiny sections in pulls and pushes take a node past its memory limit", but=["control"])
@pytest.mark.parametrize("threads", [1, 2], ids=["control", "stripes"])
def test_a_read_tokens_pulls_of_empty_sections_stay_within_the_memory_limit(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, threads: int
) -> None:
    """A pull is counted by its bytes, but each section header of 16 bytes becomes a `Part` of 288.
    So a read token takes a node far past its limit with pulls that ask for no row at all."""
    limit_mib, shards = 1024, 8
    cluster = start_cluster(
        1,
        shards=shards,
        replicas=1,
        token=SECRET,
        serve_arguments=["--memory-limit", f"{limit_mib}MiB"],
        prepare=lambda node: setattr(node, "threads", threads),
    )
    node, read = cluster.nodes[0], token(cluster, "read")
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    with cluster.connect() as client:
        # A quarter of the limit, and large enough to be divided into stripes on every shard.
        client.table("videos", dim=64).load(np.ones((800_000, 64), np.float32))
    table = id_of_only_table(encoded_map(node, read, AS_READER), "videos")
    keys = struct.pack("<QHHI", table, 0, 0, 0) * (15 * MIB // 16)

    def pull(shard: int) -> None:
        with suppress(OSError), node.dial() as connection:
            assert prove(connection, read, AS_READER)
            for _ in range(10):
                send(connection, b"\0" + varint(shard) + b"\0\0\0", keys)
                receive(connection)

    with ThreadPoolExecutor(shards) as pool:
        list(pool.map(pull, range(shards)))
    assert peak_mib(node) < limit_mib


def answer_of(response: bytes) -> bytes:
    """What follows the fields that every response has. An answer starts with 0, and a decline with 1."""
    _, rest = take_varint(response[4:])
    if rest[0]:
        _, rest = take_varint(rest[1:])
        length, rest = take_varint(rest)
        rest = rest[length - 1 :]
    _, rest = take_varint(rest[1:])
    assert rest[0] == 0, "it has a claim for a map"
    return take_varint(rest[1:])[1]


@pytest.mark.open_bug("Tiny sections in pulls and pushes take a node past its memory limit", but=["control"])
@pytest.mark.parametrize("threads", [1, 2], ids=["control", "stripes"])
def test_a_push_of_empty_sections_takes_no_replica_past_its_memory_limit_then_or_at_a_restart(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, threads: int
) -> None:
    """The same headers in one push with a train token pass the screening, and so enter the log.
    Every replica then swells to 18 times the push, and does so again each time it replays its log."""
    limit_mib = 1024
    cluster = start_cluster(
        shards=1,
        token=SECRET,
        serve_arguments=["--memory-limit", f"{limit_mib}MiB"],
        prepare=lambda node: setattr(node, "threads", threads),
    )
    leader, train = cluster.leader(0), token(cluster, "train")
    monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
    with cluster.connect() as client:
        client.table("videos", dim=64).load(np.ones((800_000, 64), np.float32))
    table = id_of_only_table(encoded_map(leader, train, AS_TRAINER), "videos")
    batch = struct.pack("<QHHI", table, 64, 0, 0) * (60 * MIB // 16)

    def is_answered() -> bool:
        with cluster.leader(0).dial() as connection:
            assert prove(connection, train, AS_TRAINER)
            send(connection, b"\2\0\7")
            if not (opened := answer_of(receive(connection))).startswith(b"\0\6"):
                return False
            session = opened[2:-1]
            send(connection, b"\1\0" + session + b"\0\0" + b"\0\0\0", batch)
            # To be saved and to be refused are both right.
            return answer_of(receive(connection))[0] == 0

    eventually(is_answered, "an answer to the push")
    cluster.verify()
    peaks = [peak_mib(node) for node in cluster.nodes]
    leader.restart()
    cluster.wait_healthy()
    cluster.verify()
    assert max(peaks) < limit_mib and peak_mib(leader) < limit_mib, (peaks, peak_mib(leader))


def mix(x: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """As in crates/table/src/hash.rs."""
    x = (x ^ x >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ x >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return x ^ x >> np.uint64(31)


def unmix(x: NDArray[np.uint64]) -> NDArray[np.uint64]:
    x = (x ^ x >> np.uint64(31) ^ x >> np.uint64(62)) * np.uint64(0x319642B2D24D8EC3)
    x = (x ^ x >> np.uint64(27) ^ x >> np.uint64(54)) * np.uint64(0x96DE1B173F119089)
    return np.asarray(x ^ x >> np.uint64(30) ^ x >> np.uint64(60))


def seed_of(cluster: Cluster, encoded: bytes) -> int:
    """It follows the cluster's ID, the map's version and its lineage."""
    _, rest = take_varint(encoded.rpartition(struct.pack("<Q", int(cluster.status()["cluster"], 16)))[2])
    ends, rest = take_varint(rest)
    for _ in range(ends):
        rest = take_varint(take_varint(rest)[1])[1][4:]
    return take_varint(take_varint(rest)[1])[0]


@pytest.mark.open_bug("A train token can choose IDs that make a shard impossible to rebuild", but=["control"])
@pytest.mark.parametrize("collide", [False, True], ids=["control", "colliding"])
def test_a_shard_is_rebuilt_whatever_ids_a_train_token_has_pushed(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, collide: bool
) -> None:
    """Rows whose hashes share 32 bits always go in one piece, and every token is told the hash's seed.
    With 28,000 wide rows that piece is larger than any message, so the shard is never rebuilt."""
    cluster = start_cluster(shards=1, token=SECRET, serve_arguments=["--memory-limit", "2GiB"])
    node, train = cluster.nodes[0], token(cluster, "train")
    seed = seed_of(cluster, encoded_map(node, train, AS_TRAINER))
    key = mix(np.array([(seed + 0x9E3779B97F4A7C15) % 2**64], np.uint64))
    ids = np.arange(28_000, dtype=np.uint64)
    ids = unmix(np.uint64(5 << 32) | mix(ids) >> np.uint64(32)) ^ key if collide else ids
    monkeypatch.setenv("EMBEDPS_TOKEN", train)
    client = cluster.connect()
    table = client.table("wide", dim=1024, optimizer=embedps.Adam(lr=0.01), wire="int8")
    for some in ids.reshape(-1, 1000):
        # To be saved and to be refused are both right.
        table.push(some, np.ones((len(some), 1024), np.float32), PATIENCE_S).exception(PATIENCE_S)
    close_quietly(client)
    node.wipe()
    node.start()
    eventually(lambda: cluster.status().get("healthy"), "the replica to be rebuilt", timeout=40)


@pytest.mark.open_bug("A snapshot can have pushes refused", but=["control"], always=False)
@pytest.mark.parametrize("snapshots", [0, 3], ids=["control", "snapshot"])
def test_a_snapshot_has_no_push_refused_when_one_step_touches_most_rows(
    start_cluster: StartCluster, tmp_path: Path, snapshots: int
) -> None:
    """Old rows are put aside without bound until the next tick, and one step can double the rows by then.
    The process is then full, so the next pushes are refused for good, though they need no new row."""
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
        # It may fail for memory.
        if snapshot is not None:
            snapshot.exception(PATIENCE_S)
        with suppress(embedps.PushError):
            client.flush(PATIENCE_S)
    close_quietly(client)
    assert not errors, f"{len(errors)} of 24 pushes, with peaks of {list(map(peak_mib, cluster.nodes))} MiB"


@pytest.fixture
def mounts(start_cluster: StartCluster) -> Iterator[list[Path]]:
    """They are unmounted before the cluster's folder is deleted."""
    mounts: list[Path] = []
    yield mounts
    for folder in mounts:
        subprocess.run(["umount", "--lazy", folder], check=True)


def mount(node: Node, size_mib: int, mounts: list[Path]) -> None:
    node.data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", node.data], check=True)
    mounts.append(node.data)
