"""What a stored row costs in a machine's memory, with the kernel holding each node to a cap. It needs root.

    python3 benchmarks/memory_cap.py --cap-gib 8 --bytes-per-row 1300

Three nodes choose their own limits inside control groups, and are loaded with as many rows as that price
allows. They are then overloaded, while a snapshot is taken and a node is rebuilt from an empty disk. It fails
on a kill or a refused push.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

PROGRAM = os.environ.get(
    "EMBEDPS_PROGRAM", str(Path(__file__).resolve().parent.parent / "target/release/embedps")
)
ADDRESSES = [f"127.0.0.1:{port}" for port in (7601, 7602, 7603)]


def make_group(name: str, cap_bytes: int) -> Path:
    """Inside this process's own group, in either version of the kernel's interface."""
    own = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    controller = "memory" if "memory" in own else ""
    group = Path(f"/sys/fs/cgroup/{controller}{own[controller]}/{name}")
    group.mkdir()
    (group / ("memory.limit_in_bytes" if controller else "memory.max")).write_text(str(cap_bytes))
    return group


class Node:
    def __init__(self, address: str, folder: Path, cap_bytes: int) -> None:
        self.address, self.data, self.cap_bytes = address, folder / address, cap_bytes
        self.log, self.group = folder / f"{address}.log", make_group(f"{folder.name}-{address}", cap_bytes)
        self.start()

    def start(self) -> None:
        enter = ["sh", "-ec", f'echo $$ > {self.group}/cgroup.procs; exec "$@"', "sh"]
        serve = ["serve", "--listen", self.address, "--join", ",".join(ADDRESSES), "--data", str(self.data)]
        limits = ["--threads", "4", "--log-limit", str(self.cap_bytes)]
        with self.log.open("ab") as log:
            self.process = subprocess.Popen([*enter, PROGRAM, *serve, *limits], stdout=log, stderr=log)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def close(self) -> None:
        self.kill()
        self.group.rmdir()


def run(*arguments: str, check: bool = True) -> str:
    return subprocess.run([PROGRAM, *arguments], stdout=subprocess.PIPE, text=True, check=check).stdout


def status() -> dict[str, Any]:
    found: dict[str, Any] = json.loads(run("status", "--json", check=False) or "{}")
    return found


def measure(options: argparse.Namespace, folder: Path, stack: ExitStack) -> bool:
    cap_bytes, nodes = int(options.cap_gib * 2**30), []
    for address in ADDRESSES:
        nodes.append(Node(address, folder, cap_bytes))
        stack.callback(nodes[-1].close)
    run("init", "--nodes", "3", "--shards", "12", "--durability", options.durability)
    job = ["--address", ",".join(ADDRESSES), "--rows", str(3 * cap_bytes // options.bytes_per_row)]
    run("bench", "preload", *job)
    job += ["--workers", str(options.workers), "--drop-overdue", "--seconds", str(options.seconds), "--json"]
    with subprocess.Popen([PROGRAM, "bench", *job], stdout=subprocess.PIPE, text=True) as load:
        time.sleep(8)
        began = time.monotonic()
        run("snapshot", str(folder / "snapshot"))
        print(f"the snapshot took {time.monotonic() - began:.0f} s")
        shutil.rmtree(folder / "snapshot")
        nodes[0].kill()
        shutil.rmtree(nodes[0].data)
        nodes[0].start()
        began, was_loaded = time.monotonic(), load.poll() is None
        report = json.loads(load.communicate()[0] or "{}")
    while not (end := status()).get("healthy") and time.monotonic() < began + 300:
        time.sleep(1)
    print(f"healthy after {time.monotonic() - began:.0f} s: {end.get('healthy')}; under load: {was_loaded}")
    print({key: report.get(key) for key in ("correct", "errors", "skipped_steps", "error_messages")})
    for node in end["nodes"]:
        share, peak_bytes = (
            node["row_bytes"] / node["memory_limit_bytes"],
            node["counters"]["peak_resident_bytes"],
        )
        print(f"{node['address']}: {share:.0%} of its room; peak {peak_bytes / cap_bytes:.0%} of the cap")
    kills = sum(node.process.poll() is not None for node in nodes)
    refusals = sum(node.log.read_text().count("refusing new rows") for node in nodes)
    print(f"{kills} kills, and {refusals} times a node refused new rows")
    return bool(end.get("healthy") and report.get("correct")) and report["errors"] + kills + refusals == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cap-gib", type=float, default=8)
    parser.add_argument("--bytes-per-row", type=int, default=1300)
    parser.add_argument("--durability", default="disk")
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=90)
    os.environ["EMBEDPS_ADDRESS"] = ",".join(ADDRESSES)
    with tempfile.TemporaryDirectory(prefix="embedps-cap-") as folder, ExitStack() as stack:
        has_held = measure(parser.parse_args(), Path(folder), stack)
    sys.exit(not has_held)


if __name__ == "__main__":
    main()
