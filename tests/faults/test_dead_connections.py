"""A worker is served while any way to the leader is left."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable

import numpy as np
import pytest

from cluster import PATIENCE_S, Node, StartCluster, reserve_port
from intruder import AS_TRAINER, token
from proxies import GREETING_BYTES, Proxies, proxies  # noqa: F401
from tallies import connected, count, error_of, repeating
from test_security import SECRET

CONTROL_LANE, LOG_LANE = 1, 2


class Lanes:
    """A proxy at each node's address, which can silence one direction of one kind of connection."""

    def __init__(self) -> None:
        self.nodes: list[Node] = []
        self.closing = contextlib.ExitStack()
        # Given the sender and the receiver, which are `None` for a client, and the claim.
        self.is_silenced: Callable[[Node | None, Node | None, int], bool] = lambda *_: False

    def attach(self, node: Node) -> None:
        self.nodes.append(node)
        node.listen = f"127.0.0.1:{self.closing.enter_context(reserve_port()).getsockname()[1]}"
        node.reservation.listen()
        self.closing.callback(node.reservation.shutdown, socket.SHUT_RDWR)

        def accept() -> None:
            with contextlib.suppress(OSError):
                while True:
                    caller = node.reservation.accept()[0]
                    threading.Thread(target=self._carry, args=(caller, node), daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()

    def _carry(self, caller: socket.socket, node: Node) -> None:
        with contextlib.suppress(OSError, IndexError), caller, node.dial() as callee:
            sockets, ends = (caller, callee), [None, node]
            callee.sendall(greeting := caller.recv(GREETING_BYTES, socket.MSG_WAITALL))
            claim = greeting[GREETING_BYTES - 1]

            def pass_on(source: int, sink: int) -> None:
                is_dead = False
                with contextlib.suppress(OSError):
                    sockets[sink].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    while data := sockets[source].recv(1 << 16):
                        if source == 0 and ends[0] is None and claim in (CONTROL_LANE, LOG_LANE):
                            ends[0] = next((it for it in self.nodes if it.address.encode() in data), None)
                        is_dead = is_dead or self.is_silenced(ends[source], ends[sink], claim)
                        if not is_dead:
                            sockets[sink].sendall(data)
                with contextlib.suppress(OSError):
                    sockets[sink].shutdown(socket.SHUT_RDWR)

            threading.Thread(target=pass_on, args=(0, 1), daemon=True).start()
            pass_on(1, 0)


def test_a_worker_is_served_though_one_relay_cannot_send_and_the_other_loses_answers(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The leader misses the worker and one follower's entries, and the other misses its notes."""
    lanes = Lanes()
    with lanes.closing:
        cluster = start_cluster(shards=1, token=SECRET, prepare=lanes.attach)
        monkeypatch.setenv("EMBEDPS_TOKEN", SECRET)
        others = lanes.closing.enter_context(connected(cluster)).table("t", 1)
        monkeypatch.setenv("EMBEDPS_TOKEN", token(cluster, "train"))
        count(table := lanes.closing.enter_context(connected(cluster)).table("t")).result(PATIENCE_S)
        cluster.wait_settled()
        leader = cluster.leader(0)
        mute, deaf = (node for node in cluster.nodes if node is not leader)

        def is_silenced(sender: Node | None, receiver: Node | None, claim: int) -> bool:
            if (sender, receiver, claim) == (leader, deaf, CONTROL_LANE):
                return True
            if claim == AS_TRAINER:
                return leader in (sender, receiver)
            return (sender, receiver, claim) == (mute, leader, LOG_LANE)

        # The worker first finds its detour, which is slow through a proxy that confirms every packet.
        lanes.is_silenced = lambda sender, receiver, claim: (
            claim == AS_TRAINER and leader in (sender, receiver)
        )
        count(table).result(PATIENCE_S)
        lanes.is_silenced, times = is_silenced, [began := time.monotonic()]
        with repeating(lambda: count(others).result(PATIENCE_S), 0.1):
            while times[-1] < began + 25:
                error_of(lambda: count(table).result(40))
                times.append(time.monotonic())
                time.sleep(0.1)
    longest = max(np.diff(times))
    assert longest < 6, f"{len(times) - 1} pushes were made in 25 s, and one waited for {longest:.0f} s"
