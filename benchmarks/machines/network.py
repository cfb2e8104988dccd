"""Measures what the network allows a machine that does nothing else.

All machines measure at once, and each sends as much as it receives, as servers and workers do.
"""

import selectors
import socket
import time

from meeting import connect

SECONDS = 4
BULK_BYTES = 1 << 20
BULK_PEERS = 2
MESSAGE_BYTES = 4096
MESSAGE_PEERS = 16


class Ring:
    """Connections to the next few machines of a list, and from the previous few."""

    def __init__(self, machines: list[str], index: int, port: int) -> None:
        peers = min(MESSAGE_PEERS, len(machines) - 1)
        with socket.create_server(("", port), backlog=peers) as door:
            following = (machines[(index + 1 + hop) % len(machines)] for hop in range(peers))
            self.onward = [connect(machine, port) for machine in following]
            self.inward = [door.accept()[0] for _ in range(peers)]
        for link in self.onward + self.inward:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def messages_per_s(self, start: float) -> float:
        """Small messages received, each of which is answered with another. Call this first."""
        ready, message = selectors.DefaultSelector(), bytes(MESSAGE_BYTES)
        for link in self.onward + self.inward:
            ready.register(link, selectors.EVENT_READ)
        time.sleep(max(0, start - time.time()))
        for link in self.onward:
            link.sendall(message)
        received = 0
        while time.time() < start + SECONDS:
            for key, _ in ready.select(0.1):
                assert isinstance(key.fileobj, socket.socket)
                data = key.fileobj.recv(MESSAGE_BYTES)
                key.fileobj.sendall(data)
                received += len(data)
        return received / MESSAGE_BYTES / SECONDS

    def bytes_per_s(self, start: float) -> float:
        """Bytes received in large writes, while sending likewise."""
        ready, buffer = selectors.DefaultSelector(), bytearray(BULK_BYTES)
        for link in self.inward:
            ready.register(link, selectors.EVENT_READ)
        for link in self.onward[:BULK_PEERS]:
            link.setblocking(False)
            ready.register(link, selectors.EVENT_WRITE)
        time.sleep(max(0, start - time.time()))
        received = 0
        while time.time() < start + SECONDS:
            for key, events in ready.select(0.1):
                assert isinstance(key.fileobj, socket.socket)
                if events == selectors.EVENT_WRITE:
                    key.fileobj.send(buffer)
                else:
                    received += key.fileobj.recv_into(buffer)
        return received / SECONDS
