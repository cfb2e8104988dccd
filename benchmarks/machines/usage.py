"""What each machine used during a run. Each tells its counters to whoever connects, and reads nothing."""

import contextlib
import json
import socket
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PORT = 7404
TIMEOUT_S = 5

Figures = dict[str, float]


def serve(interface: str) -> None:
    with socket.create_server(("", PORT)) as door:
        while True:
            with contextlib.suppress(ConnectionError), door.accept()[0] as asker:
                asker.sendall(json.dumps(counters(interface)).encode())


def counters(interface: str) -> Figures:
    user, nice, system, idle, io, irq, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    busy = user + nice + system + irq + soft + stolen
    traffic = Path("/sys/class/net", interface, "statistics")
    return {
        "time": time.time(),
        "ticks": busy + idle + io,
        "busy": busy,
        "stolen": stolen,
        "free_mib": int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) >> 10,
        "resent": int(Path("/proc/net/snmp").read_text().split("Tcp:")[2].split()[11]),
        **{
            unit: sum(int((traffic / f"{way}_{unit}").read_text()) for way in ("rx", "tx"))
            for unit in ("packets", "bytes")
        },
    }


def read(hosts: list[str], at: float) -> dict[str, Figures]:
    """Leaves out the machines that do not answer."""

    def ask(host: str) -> Figures | None:
        with (
            contextlib.suppress(OSError, ValueError),
            socket.create_connection((host, PORT), TIMEOUT_S) as link,
        ):
            return dict(json.load(link.makefile()))
        return None

    time.sleep(max(0, at - time.time()))
    with ThreadPoolExecutor(128) as pool:
        return {host: it for host, it in zip(hosts, pool.map(ask, hosts), strict=True) if it}


def measure(hosts: list[str], opens: float, closes: float) -> dict[str, Figures]:
    """Packets and bytes count both ways."""
    first, used = read(hosts, opens), {}
    for host, last in read(list(first), closes).items():
        grown = {name: last[name] - first[host][name] for name in last}
        used[host] = {
            "free_mib": last["free_mib"],
            **{f"{it}_share": round(grown[it] / grown["ticks"], 3) for it in ("busy", "stolen")},
            **{f"{it}_per_s": round(grown[it] / grown["time"]) for it in ("packets", "bytes", "resent")},
        }
    return used


def spread(used: dict[str, Figures], hosts: list[str]) -> dict[str, list[float]]:
    """The least, the median and the most of each figure."""
    known = [used[host] for host in hosts if host in used]
    columns = {name: [machine[name] for machine in known] for name in known[0]} if known else {}
    return {name: [round(f(it), 3) for f in (min, statistics.median, max)] for name, it in columns.items()}


if __name__ == "__main__":
    serve(sys.argv[1])
