"""Proxies that get stuck or pass bytes on slowly, and workers whose pushes may hang."""

import contextlib
import select
import socket
import threading
import time
from collections.abc import Container, Iterator

import pytest

import embedps
from barriers import steady_leader
from cluster import Cluster, Node, StartCluster, reserve_port

# Several times what any of these pushes needs.
BOUND_S = 50

# The last byte of a caller's greeting says what the connection is for: see `crates/net/src/handshake.rs`.
GREETING_BYTES = 55
CLIENTS, NODES, CONTROL_LANE, LOG_LANE = (0, 4, 5), (1, 2, 3), (1,), (2,)


class Wire:
    """One connection through a proxy."""

    def __init__(self, kind: int) -> None:
        self.kind = kind
        # It confirms what it is sent, and passes nothing on.
        self.is_stuck = False
        # Of what its caller sends.
        self.bytes_per_s: float | None = None
        self.sent_bytes = 0


class Proxies:
    """One at each node's address, like that of `test_silences.py`. New connections always work."""

    def __init__(self) -> None:
        self.closing = contextlib.ExitStack()
        self.wires: list[Wire] = []
        # Of what each client sends to each node.
        self.bytes_per_s: float | None = None
        # Of what each node sends on each connection of a client.
        self.answer_bytes_per_s: float | None = None

    def attach(self, node: Node) -> None:
        behind = self.closing.enter_context(reserve_port()).getsockname()
        node.listen = f"127.0.0.1:{behind[1]}"
        node.reservation.listen()
        self.closing.callback(node.reservation.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, args=(node.reservation, behind), daemon=True).start()

    def get_stuck(self, kinds: Container[int]) -> None:
        for wire in self.wires:
            wire.is_stuck |= wire.kind in kinds

    def slow_down(self, bytes_per_s: float | None) -> None:
        """Only the connections that there are now."""
        for wire in self.wires:
            wire.bytes_per_s = bytes_per_s

    def _accept(self, server: socket.socket, behind: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._carry, args=(server.accept()[0], behind), daemon=True).start()

    def _carry(self, caller: socket.socket, behind: tuple[str, int]) -> None:
        with contextlib.suppress(OSError, IndexError), caller, socket.create_connection(behind) as node:
            for end in (caller, node):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            greeting = caller.recv(GREETING_BYTES, socket.MSG_WAITALL)
            self.wires.append(wire := Wire(greeting[GREETING_BYTES - 1]))
            node.sendall(greeting)
            while True:
                for source in select.select([caller, node], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if wire.is_stuck:
                        continue
                    (node if source is caller else caller).sendall(data)
                    bytes_per_s = self.answer_bytes_per_s
                    if source is caller:
                        wire.sent_bytes += len(data)
                        bytes_per_s = wire.bytes_per_s or self.bytes_per_s
                    if bytes_per_s and wire.kind in CLIENTS:
                        time.sleep(len(data) / bytes_per_s)


@pytest.fixture
def proxies(start_cluster: StartCluster) -> Iterator[Proxies]:
    proxies = Proxies()
    with proxies.closing:
        yield proxies


def give_up(client: embedps.Client) -> None:
    with contextlib.suppress(embedps.Error):
        client.close(0)


@contextlib.contextmanager
def worker(cluster: Cluster) -> Iterator[embedps.Client]:
    """A client that does not wait at the end for pushes that hang."""
    client = cluster.connect()
    try:
        yield client
    finally:
        give_up(client)


def settled_leader(cluster: Cluster) -> Node:
    """Of shard 0, once the handovers after a start are over."""
    return steady_leader(cluster, 0)
