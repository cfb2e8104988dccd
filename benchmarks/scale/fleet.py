"""Many real nodes on loopback, and what the kernel says that each process has used.

The figures are counts and CPU time, which mean something even where the processes far outnumber the cores.
"""

import json
import os
import random
import re
import resource
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("EMBEDPS_PROGRAM", str(ROOT / "target/release/embedps"))
SOCKET_COUNTERS = {"segs_out": "packets", "data_segs_out": "data_packets", "bytes_sent": "bytes"}

Usage = dict[str, float]


@dataclass
class Fleet:
    """A healthy cluster."""

    seeds: str
    pids: list[int]
    healthy_after_s: float

    def bench(self, *arguments: object) -> subprocess.Popen[str]:
        """Starts `embedps bench` at a low priority, or its many threads would starve the nodes."""
        command = ["nice", PROGRAM, "bench", "--address", self.seeds, "--json", *map(str, arguments)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


@contextmanager
def fleet(nodes: int, shards: int) -> Iterator[Fleet]:
    """Each node has one thread, and a loopback address of its own."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    network = random.randrange(16, 255)
    addresses = [f"127.{network}.{node // 250}.{node % 250 + 1}:7400" for node in range(nodes)]
    seeds = ",".join(addresses[:3])
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="embedps-scale-")))
        marks = stack.enter_context(tempfile.TemporaryDirectory(prefix="embedps-scale-", dir="/dev/shm"))
        environment = {**os.environ, "EMBEDPS_MARK_DIR": marks, "EMBEDPS_LOG": "error"}
        pids = []
        for address in addresses:
            serve = ["serve", "--listen", address, "--join", seeds, "--data", str(folder / address)]
            command = [PROGRAM, *serve, "--threads", "1", "--log-limit", "1GiB", "--exit-with-stdin"]
            node = stack.enter_context(subprocess.Popen(command, env=environment, stdin=subprocess.PIPE))
            stack.callback(node.kill)
            pids.append(node.pid)
        began = time.monotonic()
        init = [PROGRAM, "init", "--address", seeds, "--nodes", str(nodes), "--shards", str(shards)]
        subprocess.run(init, check=True, capture_output=True)
        yield Fleet(seeds, pids, time.monotonic() - began)


def await_steps(bench: subprocess.Popen[str]) -> None:
    """Returns once all of its workers are connected, and about to step."""
    assert bench.stderr is not None
    said = ""
    for line in bench.stderr:
        if line.startswith("running"):
            return
        said += line
    raise RuntimeError(f"the workers did not start:\n{said}")


def verdict(bench: subprocess.Popen[str]) -> dict[str, Any]:
    """Waits for its report, and requires that the promises held."""
    output, said = bench.communicate()
    if bench.returncode != 0:
        raise RuntimeError(f"the run failed:\n{said}{output}")
    report: dict[str, Any] = json.loads(output)
    return report


def watch(pids: Sequence[int], seconds: float) -> list[Usage]:
    """For each process: what it used a second, and the connections and memory that it had in the end."""
    before = _totals(pids)
    time.sleep(seconds)
    usages = []
    for old, new in zip(before, _totals(pids), strict=True):
        usage = {name: new[name] for name in ["connections", "resident_mib"]}
        for name in ["cpu_ms", "wakeups"]:
            usage[name] = (new[name] - old[name]) / (new["at"] - old["at"])
        # A connection that has closed takes its counts with it, so each is compared with itself.
        for name in SOCKET_COUNTERS.values():
            grown = sum(count - old.get(key, 0) for key, count in new.items() if key.startswith(f"{name} "))
            usage[name] = grown / (new["sockets_at"] - old["sockets_at"])
        usages.append(usage)
    return usages


def _totals(pids: Sequence[int]) -> list[Usage]:
    listing = subprocess.run(["ss", "-tinpHO"], check=True, capture_output=True, text=True).stdout
    sockets_at = time.monotonic()
    sockets: defaultdict[int, Counter[str]] = defaultdict(Counter)
    for line in listing.splitlines():
        if owner := re.search(r"pid=(\d+)", line):
            counts, ends = sockets[int(owner[1])], line.split()[3:5]
            counts["connections"] += 1
            for name, count in re.findall(rf" ({'|'.join(SOCKET_COUNTERS)}):(\d+)", line):
                counts[f"{SOCKET_COUNTERS[name]} {ends}"] = int(count)
    return [{"connections": 0, **sockets[pid], "sockets_at": sockets_at, **_process(pid)} for pid in pids]


def _process(pid: int) -> Usage:
    wakeups = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread has ended.
            wakeups += int((task / "schedstat").read_text().split()[2])
    resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    # Linux's name for the clock of another process's CPU time.
    cpu_clock = ~pid << 3 | 2
    return {
        "at": time.monotonic(),
        "cpu_ms": time.clock_gettime(cpu_clock) * 1e3,
        "wakeups": wakeups,
        "resident_mib": resident_pages * resource.getpagesize() / 2**20,
    }
