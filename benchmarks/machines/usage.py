"""What each machine used during a run.

Each records its counters and its server's metrics. A caller names a run's times, and gets a summary
of its window and the samples since its start, without the histograms.
"""

import collections
import contextlib
import json
import re
import socket
import statistics
import sys
import threading
import time
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import processor

PORT = 7404
METRICS_ADDRESS = "127.0.0.1:7401"
TIMEOUT_S = 10
SAMPLE_PERIOD_S = 5
KEPT_SAMPLES = 720
PAGE_BYTES = 4096
TCP_COUNTERS = {"connections": "PassiveOpens", "zero_window_probes": "TCPWinProbe", "resent": "RetransSegs"}
# The metrics whose growth in a run is reported, and the samples whose peak is.
COUNTED = (
    "pulls",
    "pushes",
    "offers",
    "probes",
    "hedges",
    "pull_notices",
    "repeated_pushes",
    "elections_won",
    "copies",
)
PEAKS = ("backlog_seconds", "socket_mb")
# A histogram's buckets are named as in `pull_seconds_bucket{le="0.001"}`.
BUCKET = "_bucket{"
LEFT_OUT = "table_|peer_|client_|set_|node_info|stall_seconds_bucket|sync_seconds_bucket"
READY_POLL_S, READY_PATIENCE_S = 0.5, 300

Figures = dict[str, float]
Columns = dict[str, list[float]]


def serve(interface: str, tunnel: str) -> None:
    samples: collections.deque[Figures] = collections.deque(maxlen=KEPT_SAMPLES)

    def record() -> None:
        users = processor.Users(tunnel)
        while True:
            machine = counters(interface) | users.read() | processor.pressure()
            samples.append(machine | {"loop_us": processor.loop_us()} | metrics())
            time.sleep(SAMPLE_PERIOD_S - time.time() % SAMPLE_PERIOD_S)

    threading.Thread(target=record, daemon=True).start()
    with socket.create_server(("", PORT)) as door:
        while True:
            with contextlib.suppress(OSError, ValueError), door.accept()[0] as asker:
                asker.settimeout(TIMEOUT_S)
                since, opens, closes = map(float, asker.makefile().readline(96).split())
                wanted = [sample for sample in list(samples) if sample["time"] >= since]
                asker.sendall(zlib.compress(json.dumps(summary(wanted, opens, closes)).encode()))


def summary(samples: list[Figures], opens: float, closes: float) -> dict[str, Any]:
    names = sorted({name for sample in samples for name in sample})
    answered = [it for it in samples if opens <= it["time"] <= closes and "uptime_seconds" in it] or [{}]
    return {
        "used": within(samples, opens, closes),
        "buckets": {it: answered[-1].get(it, 0) - answered[0].get(it, 0) for it in names if BUCKET in it},
        "samples": {name: [it.get(name, 0) for it in samples] for name in names if BUCKET not in name},
    }


def rows(columns: Columns) -> list[Figures]:
    return [dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)]


def counters(interface: str) -> Figures:
    user, nice, system, idle, io, irq, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy = user + nice + system + irq + soft + stolen
    traffic = Path("/proc/net/dev").read_text().split(f"{interface}:")[1].split()
    socket_pages = int(Path("/proc/net/sockstat").read_text().split(" mem ")[1].split()[0])
    tcp: dict[str, str] = {}
    for file in "snmp", "netstat":
        lines = Path("/proc/net", file).read_text().splitlines()
        tcp.update(zip(*(line.split() for line in lines if line.startswith("Tcp")), strict=True))
    return {
        "time": round(time.time(), 2),
        "ticks": busy + idle + io,
        "busy": busy,
        "stolen": stolen,
        "user": user + nice,
        "system": system + irq + soft,
        "io_wait": io,
        "free_mib": int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) >> 10,
        "socket_mb": round(socket_pages * PAGE_BYTES / 1e6, 1),
        "bytes": int(traffic[0]) + int(traffic[8]),
        "packets": int(traffic[1]) + int(traffic[9]),
        **{name: int(tcp[field]) for name, field in TCP_COUNTERS.items()},
    }


def metrics() -> Figures:
    """Of this machine's server, without the zeros. None if it does not answer."""
    found = re.findall(rf"^embedps_(?!{LEFT_OUT})(\S+) (\S+)$", page("metrics") or "", re.M)
    return {name.removesuffix("_total"): round(float(it), 3) for name, it in found if float(it)}


def page(name: str) -> str | None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://{METRICS_ADDRESS}/{name}", timeout=3) as answer:
        return str(answer.read().decode())
    return None


def wait_until_ready() -> None:
    deadline = time.monotonic() + READY_PATIENCE_S
    while page("readyz") is None and time.monotonic() < deadline:
        time.sleep(READY_POLL_S)


def read(hosts: list[str], since: float, opens: float, closes: float) -> dict[str, dict[str, Any]]:
    """Each one's summary. Leaves out the machines that do not answer."""

    def ask(host: str) -> dict[str, Any]:
        with (
            contextlib.suppress(OSError, zlib.error),
            socket.create_connection((host, PORT), TIMEOUT_S) as link,
        ):
            link.sendall(f"{since} {opens} {closes}\n".encode())
            return dict(json.loads(zlib.decompress(link.makefile("rb").read())))
        return {}

    with ThreadPoolExecutor(128) as pool:
        return {host: it for host, it in zip(hosts, pool.map(ask, hosts), strict=True) if it}


def within(samples: list[Figures], opens: float, closes: float) -> Figures:
    """Packets and bytes count both ways. Empty if the window holds too few samples."""
    samples = [sample for sample in samples if opens <= sample["time"] <= closes]
    if len(samples) < 2:
        return {}
    answered = [sample for sample in samples if "uptime_seconds" in sample]

    def grown(name: str, among: list[Figures] = samples) -> float:
        return among[-1].get(name, 0) - among[0].get(name, 0)

    return {
        "free_mib": min(sample["free_mib"] for sample in samples),
        **{f"{it}_share": round(grown(it) / grown("ticks"), 3) for it in ("busy", "stolen")},
        **{f"{it}_per_s": round(grown(it) / grown("time")) for it in ("packets", "bytes", "resent")},
        **{it: grown(it) for it in ("connections", "zero_window_probes")},
        **{it: round(grown(it, answered)) for it in COUNTED if answered},
        **{f"most_{it}": max(sample.get(it, 0) for sample in samples) for it in PEAKS},
    }


def spread(used: dict[str, Figures], names: list[str]) -> dict[str, list[float]]:
    """The least, the median and the most of each figure, and its sum."""
    columns = collections.defaultdict(list)
    for machine in (used[name] for name in names if name in used):
        for figure, value in machine.items():
            columns[figure].append(value)
    ways = min, statistics.median, max, sum
    return {figure: [round(way(it), 3) for way in ways] for figure, it in columns.items()}


if __name__ == "__main__":
    serve(*sys.argv[1:])
