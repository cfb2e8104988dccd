"""Proxies between clients and nodes, which delay requests or stage a fault at one of them."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest

from cluster import Node, StartCluster, reserve_port
from intruder import AS_OWNER, AS_READER, AS_TRAINER, OPENING_BYTES, answer, call, hear_hello, sign
from waiting import elapse

# See crates/net/src/handshake.rs: the last of so many bytes from a caller says what the connection is for.
GREETING_BYTES = OPENING_BYTES + 1
CLIENTS = AS_OWNER, AS_TRAINER, AS_READER
TOKENS = {AS_TRAINER: "embedps-train-", AS_READER: "embedps-read-"}


def secret_behind(hello: bytes, secret: str) -> str:
    """The cluster's secret, or the token that this caller claims to have."""
    label, terms = TOKENS.get(hello[OPENING_BYTES]), hello[OPENING_BYTES + 3 :]
    return label + sign(secret, label.encode(), terms).hex() + terms.decode() if label else secret


class Proxies:
    """One at each node's address. They leave the connections between nodes alone.

    They use the cluster's secret to pass for the node. A client would encrypt what is merely forwarded.
    """

    def __init__(self) -> None:
        self.closing = contextlib.ExitStack()
        self.nodes: dict[tuple[str, int], Node] = {}
        # Each way.
        self.delay_s = 0.0
        # New connections of clients to these nodes are closed.
        self.closed_to_clients: list[Node] = []
        # Sees what a client sends, before the node does. What it returns is called ahead of the answer.
        self.on_request: Callable[[bytes], Callable[[], None] | None] = lambda _: None

    def attach(self, node: Node) -> None:
        behind = self.closing.enter_context(reserve_port()).getsockname()
        node.listen = f"127.0.0.1:{behind[1]}"
        self.nodes[behind] = node
        node.reservation.listen()
        self.closing.callback(node.reservation.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._accept, args=(node.reservation, behind), daemon=True).start()

    def _accept(self, server: socket.socket, behind: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._carry, args=(server.accept()[0], behind), daemon=True).start()

    def _carry(self, caller: socket.socket, behind: tuple[str, int]) -> None:
        with contextlib.suppress(OSError, IndexError), caller, socket.create_connection(behind) as node:
            for end in (caller, node):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            hello = hear_hello(caller)
            is_client, hooks = hello[OPENING_BYTES] in CLIENTS, list[Any]()
            if is_client and self.nodes[behind] in self.closed_to_clients:
                return
            if is_client:
                # The round trips of TCP, the greetings and the proofs. The node's name makes the last way.
                elapse(5 * self.delay_s, "the link's delay")
                if not call(node, hello, secret := secret_behind(hello, self.nodes[behind].cluster.secret)):
                    return
                answer(caller, hello, secret)
            else:
                node.sendall(hello)

            def pass_on(source: socket.socket, sink: socket.socket) -> None:
                with contextlib.suppress(OSError):
                    while data := source.recv(1 << 16):
                        if is_client and source is caller:
                            hooks.extend(filter(None, [self.on_request(data)]))
                        elif hooks:
                            hooks.pop()()
                        time.sleep(self.delay_s * is_client)
                        sink.sendall(data)
                with contextlib.suppress(OSError):
                    sink.shutdown(socket.SHUT_RDWR)

            threading.Thread(target=pass_on, args=(caller, node), daemon=True).start()
            pass_on(node, caller)


@pytest.fixture
def proxies(start_cluster: StartCluster) -> Iterator[Proxies]:
    proxies = Proxies()
    with proxies.closing:
        yield proxies
