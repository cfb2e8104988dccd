"""ps-lite with one copy and SGD, over ZeroMQ and TCP.

It has no package. `$PS_LITE` names a checkout of https://github.com/dmlc/ps-lite, which is compiled here with
`$CXXFLAGS`. That needs Debian's libzmq3-dev, libprotobuf-dev and protobuf-compiler.
"""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from .job import DIM, IDS_PER_STEP, LEARNING_RATE, SERVERS, Floats, Ids, Peer, fork, spawn

LIBRARY = Path(__file__).resolve().parents[2] / "target/ps-lite/rows.so"
# ps-lite gives each server an equal range of keys.
FIRST_KEYS = [np.uint64((2**64 - 1) // SERVERS * server) for server in range(SERVERS)]


def build() -> None:
    source, folder, ours = Path(os.environ["PS_LITE"]), LIBRARY.parent, Path(__file__).with_suffix(".cc")
    if LIBRARY.exists() and LIBRARY.stat().st_mtime > ours.stat().st_mtime:
        return
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["protoc", f"--cpp_out={folder}", "meta.proto"], cwd=source / "src", check=True)
    flags = ["-O3", "-march=native", "-shared", "-fPIC", f"-DDIM={DIM}", f"-DLEARNING_RATE={LEARNING_RATE}"]
    flags += ["-w", f"-I{source}/include", f"-I{folder}", *os.environ.get("CXXFLAGS", "").split()]
    files = [ours, folder / "meta.pb.cc", *source.glob("src/*.cc")]
    subprocess.run(["c++", *flags, "-o", LIBRARY, *files, "-lzmq", "-lprotobuf-lite"], check=True)


class Client:
    def __init__(self, library: ctypes.CDLL) -> None:
        self.library, self.rows = library, np.empty((IDS_PER_STEP, DIM), np.float32)

    def request(self, function: Any, ids: list[Ids], values: Floats) -> tuple[int, object]:
        """Its number, and the keys, which must live until it has been awaited."""
        keys = np.concatenate(
            [some.view(np.uint64) + first for some, first in zip(ids, FIRST_KEYS, strict=True)]
        )
        keys.sort()
        return function(keys.ctypes, ctypes.c_size_t(len(keys)), values.ctypes), keys

    def pull(self, ids: list[Ids]) -> list[Floats]:
        """ps-lite needs sorted keys, and the rows come in that order."""
        request = self.request(self.library.pull, ids, self.rows)
        self.library.await_request(request[0])
        return np.split(self.rows, np.cumsum([len(some) for some in ids]))[:SERVERS]

    def push(self, ids: list[Ids], gradients: Floats) -> None:
        self.pushed = self.request(self.library.push, ids, gradients)

    def await_push(self) -> None:
        self.library.await_request(self.pushed[0])

    def read_copies(self, ids: list[Ids]) -> Iterator[list[Floats]]:
        yield [rows[some.argsort().argsort()] for rows, some in zip(self.pull(ids), ids, strict=True)]


def start(stack: contextlib.ExitStack, rows: int, workers: int, cores: list[int]) -> Peer:
    build()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    settings = {"NUM_SERVER": SERVERS, "NUM_WORKER": workers, "PS_ROOT_PORT": port}
    settings |= {"PS_ROOT_URI": "127.0.0.1", "NODE_HOST": "127.0.0.1"}
    filled = fork.Barrier(SERVERS + workers)

    def join(role: str) -> ctypes.CDLL:
        os.environ.update({f"DMLC_{name}": str(value) for name, value in settings.items()}, DMLC_ROLE=role)
        library = ctypes.CDLL(str(LIBRARY))
        library.join()
        if role == "server":
            library.serve(ctypes.c_size_t(rows // SERVERS + 1))
        if role != "scheduler":
            filled.wait()
        while role != "worker":
            signal.pause()
        return library

    spawn(stack, cores, join, "scheduler")
    pids = [spawn(stack, [core], join, "server") for core in cores]
    return Peer(
        pids, lambda _: Client(join("worker")), lambda ordinals: np.full_like(ordinals, LEARNING_RATE)
    )
