"""What a snapshot costs the standard job: the workers' waits while it is written, and the nodes' memory.

It starts four nodes of one thread each, runs `embedps bench` on them, and takes one snapshot after another
all through the timed window. A second cluster runs the same job without any. It prints one line of JSON,
and needs nothing but Python and the program.

    python3 benchmarks/snapshot.py [--workers 3] [--rows 16000000] [--durability memory] [--restore]
"""

import argparse
import json
import shutil
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

PROGRAM = str(Path(__file__).resolve().parents[1] / "target/release/embedps")
NODES = 4
# In memory mode, until the nodes have filled their caches of the log.
WARMUP_S = 6


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def measure(
    options: argparse.Namespace, folder: Path, stack: ExitStack, takes_snapshots: bool
) -> dict[str, Any]:
    addresses = [free_address() for _ in range(NODES)]
    address, path = ",".join(addresses), stack.enter_context(tempfile.TemporaryDirectory(dir=options.to))

    def start(*arguments: str, **streams: Any) -> "subprocess.Popen[str]":
        process = stack.enter_context(subprocess.Popen([PROGRAM, *arguments], text=True, **streams))
        stack.callback(process.kill)
        return process

    def run(*arguments: str) -> str:
        command = [PROGRAM, *arguments, "--address", address]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def row_bytes() -> list[int]:
        return [node["row_bytes"] for node in json.loads(run("status", "--json"))["nodes"]]

    for nth, node in enumerate(addresses):
        where = ["--listen", node, "--data", str(folder / str(nth)), "--join", address]
        start("serve", *where, "--threads", "1", stderr=subprocess.DEVNULL)
    run("init", "--nodes", str(NODES), "--shards", "8", "--durability", options.durability)
    job = ["--rows", str(options.rows), "--workers", str(options.workers), "--seconds", str(options.seconds)]
    job += ["--address", address, "--json", "--warmup", f"{WARMUP_S}s"]
    bench = start("bench", *job, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert bench.stderr is not None
    next(line for line in bench.stderr if line.startswith("running"))
    before = row_bytes()

    # The timed window opens as the first snapshot begins.
    time.sleep(WARMUP_S)
    end, growth = time.monotonic() + options.seconds, 0.0
    figures: dict[str, Any] = {"cut_s": [], "write_s": [], "errors": []}
    while takes_snapshots and time.monotonic() < end:
        shutil.rmtree(path, ignore_errors=True)
        began = time.monotonic()
        snapshot = start(
            "snapshot", path, "--address", address, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        )
        assert snapshot.stderr is not None
        snapshot.stderr.readline()
        figures["cut_s"].append(round(time.monotonic() - began, 3))
        while snapshot.poll() is None:
            growth = max(growth, *(now / then - 1 for now, then in zip(row_bytes(), before, strict=True)))
            with suppress(subprocess.TimeoutExpired):
                snapshot.wait(0.5)
        figures["write_s"].append(round(time.monotonic() - began, 1))
        # The job drops its table when it ends, which may be during the last snapshot.
        if snapshot.returncode and "has been dropped" not in (error := snapshot.stderr.read()):
            figures["errors"].append(error[-100:])
    report = json.loads(bench.communicate()[0])
    speed = report["speed"]

    if takes_snapshots and options.restore and snapshot.returncode == 0:
        began = time.monotonic()
        run("restore", path)
        figures["restore_s"] = round(time.monotonic() - began, 1)
    return {
        **({**figures, "memory_percent": round(100 * growth, 1)} if takes_snapshots else {}),
        "rows_per_s": round(speed["rows_per_s"]),
        "p99_wait_ms": round(speed["step_wait_ms"]["p99"], 2),
        "p99_ack_ms": round(speed["ack_ms"]["p99"], 1),
        "worst_wait_ms": round(max(speed["worst_wait_ms_per_100_ms"]), 1),
        "correct": report["correct"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--rows", type=int, default=16_000_000)
    parser.add_argument("--seconds", type=int, default=15, help="the timed window")
    parser.add_argument("--durability", choices=["disk", "memory"], default="disk")
    parser.add_argument("--folder", help="for the nodes")
    parser.add_argument("--to", default="/dev/shm", help="for the snapshot; best not the nodes' disk")
    parser.add_argument("--restore", action="store_true")
    options = parser.parse_args()
    figures = {}
    for name in ("with", "without"):
        with tempfile.TemporaryDirectory(dir=options.folder) as folder, ExitStack() as stack:
            figures[name] = measure(options, Path(folder), stack, name == "with")
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
