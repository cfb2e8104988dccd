"""Storage that speaks the protocol of S3, for exports and snapshots."""

import itertools
import re
import socket
import struct
import threading
import urllib.request
from collections.abc import Callable, Iterator
from typing import Any

import pytest

from waiting import elapse


def _fail(fault: str, request: dict[str, Any], start_response: Any) -> list[bytes]:
    request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
    if fault == "reset":
        connection = request["werkzeug.socket"]
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        socket.close(connection.detach())
        raise ConnectionResetError
    if fault == "silence":
        request["werkzeug.socket"].recv(1)  # until the client leaves
        raise ConnectionResetError
    start_response(fault, [("Content-Type", "application/xml")])
    return [b" " if fault == "200 OK" else f"<Error><Code>{fault.split()[1]}</Code></Error>".encode()]


def _copy_slowly(seconds: int, application: Any, request: Any, start_response: Any) -> Iterator[bytes]:
    start_response("200 OK", [])
    for _ in range(5 * seconds):
        yield b" "
        elapse(0.2, "the copy takes its time")
    yield from application(request, lambda *_: None)


class S3:
    """A bucket on loopback. Requests to `hanging_endpoint` can be held up from any one on."""

    def __init__(self) -> None:
        moto, serving = pytest.importorskip("moto.server"), pytest.importorskip("werkzeug.serving")
        application = moto.DomainDispatcherApplication(moto.create_backend_app)
        self.hang_after(0)
        # Longer answers of `hanging_endpoint` break off there.
        self.most_bytes: int | None = None
        # For how many seconds the answer to a copy brings only blanks, as S3's does until the copy is done.
        self.copy_s = 0
        # For each request to `hanging_endpoint`: None, "reset", "silence", or a status with S3's code.
        self.fault: Callable[[dict[str, Any]], str | None] = lambda _: None

        def hanging(*request: Any) -> Any:
            if fault := self.fault(request[0]):
                return _fail(fault, *request)
            if self._path in request[0]["PATH_INFO"] and next(self._countdown) <= 0:
                self.hung.append(request[0]["PATH_INFO"])
                self.hangs.set()
                self.wake.wait()
            if self.copy_s and "HTTP_X_AMZ_COPY_SOURCE" in request[0]:
                return _copy_slowly(self.copy_s, application, *request)
            answer = application(*request)
            return answer if self.most_bytes is None else [b"".join(answer)[: self.most_bytes]]

        self.servers = [
            serving.make_server("127.0.0.1", 0, it, threaded=True) for it in (application, hanging)
        ]
        self.endpoint, self.hanging_endpoint = (f"http://127.0.0.1:{server.port}" for server in self.servers)
        for server in self.servers:
            threading.Thread(target=server.serve_forever, daemon=True).start()
        self.call("PUT", "")

    def hang_after(self, requests: int) -> None:
        self.hang_at("", requests)

    def hang_at(self, path: str, after: int = 0) -> None:
        """Only requests whose path holds this count, and hang."""
        self._path, self._countdown = path, itertools.count(after, -1)
        self.hangs, self.wake = threading.Event(), threading.Event()
        # The paths of the requests that have been held up.
        self.hung: list[str] = []

    def let_pass(self, requests: int) -> None:
        """Those that hang already go on hanging."""
        self._countdown = itertools.count(requests, -1)

    def call(self, method: str, rest: str, body: bytes | None = None) -> str:
        headers = {"Content-Type": "application/octet-stream"}
        request = urllib.request.Request(f"{self.endpoint}/bucket{rest}", body, headers, method=method)
        with urllib.request.urlopen(request) as response:
            return str(response.read().decode())

    def digests(self, prefix: str) -> dict[str, str]:
        listing = self.call("GET", f"?list-type=2&prefix={prefix}/")
        return dict(re.findall(r"<Key>.*?/(.*?)</Key>.*?<ETag>(.*?)</ETag>", listing, re.DOTALL))

    def close(self) -> None:
        self.wake.set()
        for server in self.servers:
            server.shutdown()
