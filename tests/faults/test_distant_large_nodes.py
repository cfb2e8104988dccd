"""A node with eight threads spreads its entries over four connections, and reaches as far as any."""

import contextlib
import queue
import socket
import threading
import time

import numpy as np

from cluster import Node, StartCluster
from proxies import CLIENTS, GREETING_BYTES, Proxies
from waiting import elapse

IDS, GRADIENTS = np.arange(100), np.ones((100, 8), np.float32)


class Distance(Proxies):
    """Delays the connections between nodes, and leaves those of clients alone."""

    def _carry(self, caller: socket.socket, behind: tuple[str, int]) -> None:
        with contextlib.suppress(OSError, IndexError), caller, socket.create_connection(behind) as node:
            greeting = caller.recv(GREETING_BYTES, socket.MSG_WAITALL)
            delay_s = 0 if greeting[GREETING_BYTES - 1] in CLIENTS else self.delay_s
            # The round trip in which TCP connects, and the greeting's own way.
            elapse(3 * delay_s, "the link's delay")
            node.sendall(greeting)
            threading.Thread(target=pass_on, args=(caller, node, delay_s), daemon=True).start()
            pass_on(node, caller, delay_s)


def pass_on(source: socket.socket, sink: socket.socket, delay_s: float) -> None:
    under_way = queue.SimpleQueue[tuple[float, bytes]]()

    def read() -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                under_way.put((time.monotonic() + delay_s, data))
        under_way.put((0, b""))

    threading.Thread(target=read, daemon=True).start()
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while (item := under_way.get())[1]:
            time.sleep(max(0, item[0] - time.monotonic()))
            sink.sendall(item[1])
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def test_pushes_are_saved_over_round_trips_of_700_ms(start_cluster: StartCluster) -> None:
    """`docs/limits.md` puts the limit at about 1.6 s."""
    distance = Distance()

    def prepare(node: Node) -> None:
        node.threads = 8
        distance.attach(node)

    with distance.closing:
        cluster = start_cluster(shards=1, prepare=prepare, init_arguments=["--grace", "10m"])
        table = cluster.connect().table("t", 8)
        table.push(IDS, GRADIENTS).result()
        for node in cluster.nodes:
            node.kill()
        distance.delay_s = 0.35
        cluster.start()

        handle = table.push(IDS, GRADIENTS)
        with contextlib.suppress(TimeoutError):
            handle.result(60)
        assert handle.done(), "no push was saved for 60 s, with all nodes up and connected"
