"""Redis as a parameter server: four primaries with two replicas each, a key for each row, and plain SGD.

A push is acknowledged when `WAIT 1` says that a replica has it too, which is a majority. Pushes have
connections of their own, so that no pull queues behind a `WAIT`. Snapshots and log rewrites are off, and
nothing fails over: Sentinel and Redis Cluster wait 30 s and 15 s by default, far longer than the pause.
"""

import contextlib
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from .job import DIM, LEARNING_RATE, PATIENCE_S, SERVERS, Floats, Ids, Peer, spawn

COPIES = 3
SETTINGS = {
    "bind": "127.0.0.1",
    "save": '""',
    "appendfsync": "always",
    "auto-aof-rewrite-percentage": "0",
    "repl-diskless-sync-delay": "0",
    # A replica that falls behind must not be cut off and copied anew.
    "client-output-buffer-limit": "replica 0 0 0",
    "repl-timeout": str(PATIENCE_S),
    # Huge pages are off by default only because they make forks dear, and nothing forks here.
    "disable-thp": "no",
    "logfile": "redis.log",
}


class Link:
    """Speaks just enough of Redis's protocol, and copies less than a general client would."""

    def __init__(self, port: int) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def send(self, *words: bytes | Ids | Floats) -> "Link":
        pieces: list[bytes | memoryview] = [b"*%d\r\n" % len(words)]
        for word in words:
            view = memoryview(word) if isinstance(word, bytes) else word.data
            pieces += [b"$%d\r\n" % view.nbytes, view, b"\r\n"]
        self.socket.sendall(b"".join(pieces))
        return self

    def receive(self) -> bytes:
        line = self.reader.readline()
        if line[:1] in (b"", b"-"):
            raise ConnectionError(f"Redis answered {line!r}")
        if line[:1] != b"$":
            return line[1:-2]
        value = self.reader.read(int(line[1:]))
        self.reader.read(2)
        return value


class Client:
    def __init__(self, ports: list[list[int]]) -> None:
        self.copies = [[Link(port) for port in copy] for copy in ports]
        self.pushes = [Link(port) for port in ports[0]]

    def pull(self, ids: list[Ids], copy: int = 0) -> list[Floats]:
        links = [link.send(b"ROWS.PULL", part) for link, part in zip(self.copies[copy], ids, strict=True)]
        return [np.frombuffer(link.receive(), np.float32).reshape(-1, DIM) for link in links]

    def push(self, ids: list[Ids], gradients: Floats) -> None:
        for link, part in zip(self.pushes, ids, strict=True):
            link.send(b"ROWS.PUSH", part, gradients[: len(part)]).send(b"WAIT", b"1", b"0")

    def await_push(self) -> None:
        for link in self.pushes:
            link.receive()
            link.receive()

    def read_copies(self, ids: list[Ids]) -> Iterator[list[Floats]]:
        await_all_copies(self.pushes)
        return (self.pull(ids, copy) for copy in range(COPIES))


def await_all_copies(primaries: list[Link]) -> None:
    # WAIT covers only what came before the connection's own last write.
    for link in primaries:
        link.send(b"SET", b"mark", b"").send(b"WAIT", b"%d" % (COPIES - 1), b"0")
    for link in primaries:
        link.receive()
        link.receive()


def await_info(port: int, wanted: bytes, times: int) -> None:
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError):
            if Link(port).send(b"INFO").receive().count(wanted) == times:
                return
        time.sleep(0.05)
    raise TimeoutError(f"Redis on port {port} never reported {wanted!r}; is redis-server 7 installed?")


def free_ports() -> list[list[int]]:
    with contextlib.ExitStack() as held:
        listeners = [
            held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(COPIES * SERVERS)
        ]
        return [[each.getsockname()[1] for each in listeners[copy::COPIES]] for copy in range(COPIES)]


def start(stack: contextlib.ExitStack, rows: int, synced: bool, cores: list[int], folder: Path) -> Peer:
    module, source = folder / "rows.so", Path(__file__).with_name("redis_rows.c")
    flags = ["-O3", "-march=native", "-shared", "-fPIC", f"-DDIM={DIM}", f"-DLEARNING_RATE={LEARNING_RATE}"]
    subprocess.run(["cc", *flags, "-o", module, source], check=True)

    ports, pids = free_ports(), []
    # jemalloc's own setting for huge pages.
    environment = os.environ | {"MALLOC_CONF": "thp:always,metadata_thp:always"}
    for copy in range(COPIES):
        for server, port in enumerate(ports[copy]):
            home = folder / str(port)
            home.mkdir()
            settings = SETTINGS | {"port": port, "dir": home, "loadmodule": module}
            settings["appendonly"] = "yes" if synced else "no"
            if copy:
                settings["replicaof"] = f"127.0.0.1 {ports[0][server]}"
            (home / "redis.conf").write_text("".join(f"{k} {v}\n" for k, v in settings.items()))
            # Each core has one primary, and replicas of two others.
            core, command = cores[(server + copy) % SERVERS], ["redis-server", str(home / "redis.conf")]
            pids.append(spawn(stack, [core], os.execvpe, command[0], command, environment))
    for port in ports[0]:
        await_info(port, b"state=online", COPIES - 1)
    for port in np.ravel(ports).tolist():
        await_info(port, b"aof_rewrite_in_progress:0\r\naof_rewrite_scheduled:0", 1)

    primaries = [Link(port).send(b"ROWS.FILL", b"%d" % (rows // SERVERS + 1)) for port in ports[0]]
    for link in primaries:
        link.receive()
    await_all_copies(primaries)
    return Peer(pids, lambda _: Client(ports), lambda ordinals: np.full_like(ordinals, LEARNING_RATE))
