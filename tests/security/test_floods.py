"""Strangers and holders of tokens try to use up a node's descriptors and memory while workers train."""

import secrets
import socket
import struct
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

from cluster import PATIENCE_S, Node, StartCluster, eventually
from intruder import AS_OWNER, AS_READER, AS_TRAINER, Authority, is_closed, prove, token
from load import StartLoad
from process_memory import status_kib
from waiting import elapse
from web import free_address, needs

SECRET = secrets.token_hex(32)
DESCRIPTORS = 256
MIB = 1 << 20


def limit_descriptors(node: Node) -> None:
    node.wrapper = [needs("prlimit"), f"--nofile={DESCRIPTORS}"]
    node.restart()


@contextmanager
def flood(address: str, openings: list[bytes]) -> Iterator[list[bytes]]:
    """Keeps opening connections from another host, each with an opening and no more. Yields those sent."""
    port, said, done = int(address.rsplit(":", 1)[1]), list[bytes](), threading.Event()
    held: deque[socket.socket] = deque()

    def run() -> None:
        while not done.wait(0.001):
            with suppress(OSError):
                held.append(socket.create_connection(("127.0.0.1", port), 1, ("127.0.0.2", 0)))
                said.append(openings[len(said) % len(openings)])
                held[-1].sendall(said[-1])
            if len(held) > DESCRIPTORS:
                held.popleft().close()

    flooding = threading.Thread(target=run)
    flooding.start()
    try:
        yield said
    finally:
        done.set()
        flooding.join()
        for connection in held:
            connection.close()


@pytest.mark.parametrize("tls", [False, True])
def test_strangers_on_both_ports_use_up_nothing_and_lock_nobody_out(
    start_cluster: StartCluster,
    start_load: StartLoad,
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
    tls: bool,
) -> None:
    if tls:
        Authority(tmp_path / "authority").issue(tmp_path / "node", monkeypatch)
    cluster = start_cluster(1, replicas=1, token=SECRET)
    monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
    node = cluster.nodes[0]
    with free_address() as http:
        node.arguments += ["--http", http]
        limit_descriptors(node)

    endless_hello = b"\x16\x03\x01\x3f\x00\x01\x00\xff\x00" + bytes(8000)
    openings = [b"", b"embedps\0", b"GET /metrics HTTP/1.1\r\nX: " + b"x" * 8000, endless_hello]
    with flood(node.address, openings) as data, flood(http, openings) as web:
        eventually(lambda: min(len(data), len(web)) > 4 * DESCRIPTORS, "the flood")
        load = start_load(cluster)
        with socket.create_connection(("127.0.0.1", int(http.rsplit(":", 1)[1])), PATIENCE_S) as slow:
            before = len(web)
            eventually(lambda: len(web) > before + DESCRIPTORS, "more of the flood")
            slow.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
            assert slow.recv(12) == (b"HTTP/1.0 400" if tls else b"HTTP/1.0 200")
        load.finish()
    assert "cannot accept" not in node.log.read_text()


def test_more_callers_than_there_are_seats_wait_their_turn(start_cluster: StartCluster) -> None:
    node = start_cluster(1, init_arguments=None, token=SECRET).nodes[0]
    limit_descriptors(node)
    with ExitStack() as closing:
        callers = [closing.enter_context(node.dial()) for _ in range(DESCRIPTORS // 8 + 16)]
        elapse(0.1, "the time for which the callers stay silent")
        assert all(prove(caller, SECRET, AS_OWNER) for caller in callers)


def test_a_silent_stranger_is_dropped(start_cluster: StartCluster) -> None:
    with start_cluster(1, init_arguments=None, token=SECRET).nodes[0].dial() as silent:
        assert silent.recv(1) == b""


def test_a_read_token_cannot_use_up_descriptors_or_memory(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(1, replicas=1, token=SECRET, serve_arguments=["--memory-limit", "512MiB"])
    node, read, train = cluster.nodes[0], token(cluster, "read"), token(cluster, "train")
    limit_descriptors(node)
    monkeypatch.setenv("EMBEDPS_TOKEN", train)
    before_kib = status_kib(node)["VmHWM"]

    with ExitStack() as closing:

        def enter(secret: str, claim: int) -> socket.socket:
            connection = closing.enter_context(node.dial())
            assert prove(connection, secret, claim)
            return connection

        (huge := enter(read, AS_READER)).sendall(struct.pack("<I", 200 * MIB))
        assert huge.recv(1) == b""
        eventually(lambda: "over the limit" in node.log.read_text(), "the reason")

        readers = [enter(read, AS_READER) for _ in range(DESCRIPTORS + 50)]
        eventually(lambda: sum(not is_closed(it) for it in readers) <= DESCRIPTORS // 8, "most to be dropped")
        # Each sends all but the end of a large request. Together that is more than the node's memory.
        unfinished = struct.pack("<I", 30 * MIB) + bytes(30 * MIB - 1)
        for reader in readers:
            reader.settimeout(0.2)
            with suppress(OSError):
                reader.sendall(unfinished)
        assert status_kib(node)["VmHWM"] - before_kib < 200 << 10

        with cluster.connect() as client:
            table, ids = client.table("t", dim=64), np.arange(20_000)
            table.push(ids, np.ones((len(ids), 64), dtype=np.float32)).result(PATIENCE_S)
            assert table.pull(ids).any()
        assert not is_closed(enter(train, AS_TRAINER)) and not is_closed(enter(SECRET, AS_OWNER))


def test_a_token_cannot_send_a_head_that_swells(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1, token=SECRET)
    node = cluster.nodes[0]
    with node.dial() as connection:
        assert prove(connection, token(cluster, "train"), AS_TRAINER)
        connection.sendall(struct.pack("<II", 7 * MIB + 4, 7 * MIB) + bytes(7 * MIB))
        assert connection.recv(1) == b""
    eventually(lambda: "over the limit of 65536" in node.log.read_text(), "a refusal before decoding")
