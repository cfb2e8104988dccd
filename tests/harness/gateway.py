"""Runs `embedps gateway`, and calls it from Go, through a client that is generated from its `.proto`."""

import fcntl
import functools
import json
import os
import shutil
import socket
import struct
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from cluster import PATIENCE_S, PROGRAM, ROOT, eventually
from embedps._arguments import Mask, Rows, as_ids
from raw import text, var
from web import free_address, get, needs

GENERATORS = [
    "github.com/jhump/goprotoc/cmd/goprotoc",
    "google.golang.org/grpc/cmd/protoc-gen-go-grpc",
    "google.golang.org/protobuf/cmd/protoc-gen-go",
]


@functools.cache
def ranker_program() -> Path:
    go, folder = needs("go"), ROOT / "target/ranker"
    folder.mkdir(parents=True, exist_ok=True)
    folder.chmod(0o755)
    environment = {
        **os.environ,
        "CGO_ENABLED": "0",
        "GOFLAGS": "-buildvcs=false",
        "PATH": f"{folder}:{os.environ['PATH']}",
    }
    generate = [
        folder / "goprotoc",
        f"--proto_path={ROOT}/crates/gateway/proto",
        "embedps/v1/embeddings.proto",
    ]
    generate += ["--go_out=module=embedps:.", "--go-grpc_out=module=embedps:."]
    # Several processes of pytest may get here at once. Go's cache leaves nothing to do for the later ones.
    with (folder / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        shutil.copytree(ROOT / "tests/ranker", folder, dirs_exist_ok=True)
        for command in [go, "build", "-o", ".", *GENERATORS], generate, [go, "build", "-o", "ranker"]:
            subprocess.run(command, cwd=folder, env=environment, check=True, umask=0o022)
    return folder / "ranker"


class Failure(Exception):
    """Its text is the call's status code, a colon and its message."""


class Ranker:
    """One channel to a gateway."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process, self.token = process, ""
        # Of the last call, as Go has measured it.
        self.seconds = 0.0

    def call(self, method: str, request: Any, timeout: float = PATIENCE_S, quiet: bool = False) -> Any:
        assert self.process.stdin and self.process.stdout
        call = {"method": method, "request": request, "token": self.token, "timeout": timeout, "quiet": quiet}
        print(json.dumps(call), file=self.process.stdin, flush=True)
        outcome = json.loads(self.process.stdout.readline())
        self.seconds = outcome["seconds"]
        if outcome["code"] != "OK":
            raise Failure(f"{outcome['code']}: {outcome['message']}")
        return outcome["response"]

    def lookup(
        self, ids: Mapping[str, ArrayLike], skip: bool = False, timeout: float = PATIENCE_S
    ) -> list[tuple[Rows, Mask, Mask]]:
        """As `Table.lookup_available`, for each table."""
        keys = [{"table": table, "ids": as_ids(each).tolist()} for table, each in ids.items()]
        return [
            (
                np.array(it["values"], np.float32).reshape(-1, it["dim"]),
                np.array(it["found"], bool),
                np.array(it["available"], bool),
            )
            for it in self.call("Lookup", {"keys": keys, "skip_unavailable": skip}, timeout)["rows"]
        ]


class Gateway:
    def __init__(self, process: subprocess.Popen[bytes], address: str, http: str) -> None:
        self.process, self.address, self.http = process, address, http

    def is_listening(self) -> bool:
        assert self.process.poll() is None, "the gateway has exited"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(self.address.rpartition(":")[2]))) == 0

    def metrics(self) -> str:
        return get(f"http://{self.http}/metrics")[1]

    @contextmanager
    def unread_lookup(self, table: str, ids: int) -> Iterator[None]:
        """A call in bare HTTP/2, whose caller takes no more of the answer than the first 64 KiB."""

        def frame(kind: int, flags: int, stream: int, body: bytes) -> bytes:
            return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body

        fields = {":method": "POST", ":scheme": "http", ":path": "/embedps.v1.Embeddings/Lookup"}
        headers = b"".join(var(0) + text(field) + text(value) for field, value in fields.items())
        keys = b"\x0a" + text(table) + b"\x12" + var(8 * ids) + bytes(8 * ids)
        message = b"\x0a" + var(len(keys)) + keys
        with socket.create_connection(("127.0.0.1", int(self.address.rpartition(":")[2]))) as caller:
            caller.sendall(
                b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(1, 4, 1, headers)
            )
            caller.sendall(frame(0, 1, 1, struct.pack(">xI", len(message)) + message))
            yield

    @contextmanager
    def ranker(self, *arguments: str, user: int | None = None) -> Iterator[Ranker]:
        # Another user may have no way into the checkout, and starts from inside it.
        command, pipe = ["./ranker", *arguments, self.address], subprocess.PIPE
        with subprocess.Popen(
            command, cwd=ranker_program().parent, user=user, stdin=pipe, stdout=pipe, text=True
        ) as process:
            yield Ranker(process)


@contextmanager
def start_gateway(environment: Mapping[str, str], *arguments: str) -> Iterator[Gateway]:
    with free_address() as address, free_address() as http:
        command = [PROGRAM, "gateway", "--listen", address, "--http", http, f"--timeout={PATIENCE_S}"]
        with subprocess.Popen([*command, *arguments], env=environment) as process:
            try:
                gateway = Gateway(process, address, http)
                eventually(gateway.is_listening, "the gateway to listen")
                yield gateway
            finally:
                process.kill()
