"""What a step costs one worker: by default 600,000 IDs, 79% of them distinct, on 512 shards.

    .venv/bin/python benchmarks/real_step.py face=sockets "face=prefetch,matrices tables=1,26,200"

Each argument gives the product of its lists; `Case` has the keys. Every case is a process of its own, and
they take turns of a few steps, so that a noisy machine treats them alike. A line gives medians over the
turns, in ms a step: the worker's CPU, that as a share of the first case's, the training thread's CPU, the
step, and the servers' CPU.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import asdict
from pathlib import Path

import numpy as np

from real_step_worker import Case

WARMUP_TURNS = 2
# Makes the system's allocator keep large blocks, as PyTorch's pool of pinned memory does beside a real GPU.
POOLED = {"MALLOC_MMAP_MAX_": "0", "MALLOC_ARENA_MAX": "1", "MALLOC_TRIM_THRESHOLD_": str(8 << 30)}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--turns", type=int, default=9)
    parser.add_argument("--steps", type=int, default=10, help="in a turn")
    parser.add_argument("--cores", type=int, default=4, help="of the worker")
    parser.add_argument("--server-cores", type=int, default=6)
    return parser.parse_args()


def cases_of(text: str) -> Iterator[Case]:
    pairs = (pair.split("=") for pair in text.split())
    lists = {key: map(type(getattr(Case, key)), values.split(",")) for key, values in pairs}
    return (Case(**dict(zip(lists, values, strict=True))) for values in itertools.product(*lists.values()))


def certificates(folder: str) -> dict[str, str]:
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    for rest in (
        "-subj /CN=ca -addext keyUsage=critical,keyCertSign -keyout ca.key -out ca.pem",
        "-subj /CN=node -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE "
        "-addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out cert.pem",
    ):
        subprocess.run(f"{new} {rest}".split(), cwd=folder, check=True, capture_output=True)
    return {f"EMBEDPS_TLS_{name.upper()}": f"{folder}/{name}.pem" for name in ("ca", "cert", "key")}


@contextmanager
def started(command: list[str], cores: list[int], settings: dict[str, str]) -> Iterator[subprocess.Popen]:
    command = ["taskset", "-c", ",".join(map(str, cores)), *command]
    # Between its turns a process would give back the memory that steady steps keep.
    environment = os.environ | {"EMBEDPS_LOG": "error", "MIMALLOC_PURGE_DELAY": "-1"} | settings
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


def server_command(case: Case, threads: int) -> list[str]:
    program = Path(case.build or Path(__file__).parents[1] / "target/release") / "embedps"
    shape = f"--nodes {case.nodes} --shards {case.shards}"
    ways = {
        "stub": f"bench stub {shape} --threads {threads}",
        "real": f"up {shape} --durability memory --port 0",
    }
    return [str(program), *ways[case.servers].split()]


def cpu_s(pid: int) -> float:
    """Of a process and its children."""
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True).stdout.split()
    # This is how Linux numbers the clock of another process.
    return sum(time.clock_gettime(~int(each) << 3 | 2) for each in [pid, *children])


def take_turn(worker: subprocess.Popen, server: subprocess.Popen, steps: int) -> list[float]:
    before_s = cpu_s(server.pid)
    print(steps, file=worker.stdin, flush=True)
    return [
        *json.loads(worker.stdout.readline() or sys.exit("a worker has failed")),
        cpu_s(server.pid) - before_s,
    ]


def main() -> None:
    options, cores = parse(), sorted(os.sched_getaffinity(0), reverse=True)
    cases = [case for text in options.cases for case in cases_of(text)]
    ours, theirs = cores[: options.cores], cores[options.cores :][: options.server_cores] or cores
    used_ms = np.zeros((WARMUP_TURNS + options.turns, len(cases), 4))
    with ExitStack() as stack:
        servers, running, folder = {}, [], stack.enter_context(tempfile.TemporaryDirectory())
        tls = certificates(folder) if any(case.tls for case in cases) else {}
        for case in cases:
            command = server_command(case, len(theirs))
            if (key := (*command, case.tls)) not in servers:
                server = stack.enter_context(started(command, theirs, tls if case.tls else {}))
                line = next(line for line in server.stdout if "EMBEDPS_ADDRESS=" in line)
                servers[key] = server, line.split("=")[1].strip()
            settings = {"EMBEDPS_ADDRESS": servers[key][1]} | (POOLED if case.device == "clock" else {})
            settings |= {"EMBEDPS_TLS_CA": tls["EMBEDPS_TLS_CA"]} if case.tls else {}
            settings |= {"PYTHONPATH": f"{case.build}/python"} if case.build else {}
            command = [
                sys.executable,
                str(Path(__file__).with_name("real_step_worker.py")),
                json.dumps(asdict(case)),
            ]
            running.append((stack.enter_context(started(command, ours, settings)), servers[key][0]))
        for turn in used_ms:
            for nth in np.random.default_rng().permutation(len(cases)):
                turn[nth] = np.multiply(take_turn(*running[nth], options.steps), 1000 / options.steps)
    report(cases, used_ms[WARMUP_TURNS:])


def report(cases: list[Case], used_ms: np.ndarray) -> None:
    varied = [key for key in asdict(cases[0]) if len({getattr(case, key) for case in cases}) > 1]
    print("    CPU  share  thread    step servers ", *varied)
    for nth, case in enumerate(cases):
        cpu, thread, step, servers = np.median(used_ms[:, nth], axis=0)
        share = np.median(used_ms[:, nth, 0] / used_ms[:, 0, 0])
        print(
            f"{cpu:7.2f} {share:6.2f} {thread:7.2f} {step:7.2f} {servers:7.1f} ",
            *(getattr(case, key) for key in varied),
        )


if __name__ == "__main__":
    main()
