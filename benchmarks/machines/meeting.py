"""Lets the machines of a run wait for each other, and hand their results to the observer.

Only results and times travel here, without authentication: use it on a private network.
"""

import contextlib
import json
import socket
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

# Ports. The servers skip the workers' meetings, and must not walk into one while they wait for their next.
OF_WORKERS, OF_ALL = 7402, 7403
PATIENCE_S = 900
# For each further guest once nine in ten have come. A large run goes on without a machine that is missing.
LATE_PATIENCE_S = 120
CLOCK_READINGS = 8

Report = dict[str, Any]


def host(
    guests: int, answer: Callable[[], int] = int, port: int = OF_WORKERS
) -> tuple[int, list[tuple[Report, bytes]]]:
    """Waits for the guests, and tells them one number. Returns that, and what each brought."""

    def receive(guest: socket.socket) -> tuple[Any, Report, bytes]:
        guest.settimeout(PATIENCE_S)
        with guest:
            stream = guest.makefile("rwb")
        for _ in range(CLOCK_READINGS):
            stream.readline()
            _say(stream, time.time())
        report = json.loads(stream.readline())
        return stream, report, stream.read(report.pop("file_bytes"))

    with socket.create_server(("", port), backlog=4096) as door, ThreadPoolExecutor(64) as pool:
        door.settimeout(PATIENCE_S)
        arrivals: list[Future[tuple[Any, Report, bytes]]] = []
        with contextlib.suppress(TimeoutError):
            while len(arrivals) < guests:
                arrivals.append(pool.submit(receive, door.accept()[0]))
                door.settimeout(LATE_PATIENCE_S if 10 * len(arrivals) >= 9 * guests else PATIENCE_S)
    arrived = [arrival.result() for arrival in arrivals if not arrival.exception()]
    if len(arrived) < guests:
        print(f"only {len(arrived)} of {guests} machines have come", flush=True)
    number = answer()
    for stream, _, _ in arrived:
        with contextlib.suppress(OSError), stream:
            _say(stream, number)
    return number, [(report, file) for _, report, file in arrived]


def attend(observer: str, report: Report, file: bytes = b"", port: int = OF_WORKERS) -> tuple[int, float]:
    """Hands over the report. Returns the host's number, and this clock's lead on the observer's in ms."""
    with connect(observer, port) as link, link.makefile("rwb") as stream:
        readings = []
        for _ in range(CLOCK_READINGS):
            asked = time.time()
            _say(stream, None)
            theirs, now = json.loads(stream.readline()), time.time()
            readings.append((1e3 * (now - asked), 1e3 * ((asked + now) / 2 - theirs)))
        round_trip_ms, offset_ms = min(readings)
        clock = {"round_trip_ms": round(round_trip_ms, 2), "clock_offset_ms": round(offset_ms, 2)}
        _say(stream, {**report, **clock, "file_bytes": len(file)})
        stream.write(file)
        stream.flush()
        return int(stream.readline()), offset_ms


def connect(address: str, port: int) -> socket.socket:
    """Keeps trying, as the other side may not be listening yet."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            link = socket.create_connection((address, port), timeout=PATIENCE_S)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)
        else:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return link


def _say(stream: Any, value: object) -> None:
    stream.write(json.dumps(value).encode() + b"\n")
    stream.flush()
