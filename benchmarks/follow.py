"""How soon a push shows in a cluster that follows, and what following costs the cluster that is trained.

    make build && .venv/bin/python benchmarks/follow.py

The source is the default configuration of `embedps bench`: four nodes with a core each, eight shards, and
three replicas on disk. It runs the workload `drift`, at about 0.16 million rows a second. The destination is
three more nodes with a core each, also on disk. It takes at least nine cores, and with all 16
million rows some 60 GB of disk.

First the follower is stopped and continued in turn, and the source's CPU time for a pushed row is compared.
Then a new row is pushed every 10 ms, and is timed from its acknowledgement until a pull at the destination
shows it. Further arguments, such as `--wire int8`, go to `embedps follow`.
"""

import argparse
import os
import re
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np

import embedps

PROGRAM = str(Path(sys.executable).with_name("embedps"))
# Whole rounds of the follower.
WINDOW_S = 3.0
PROBE_PERIOD_S = 0.01
PATIENCE_S = 600


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


def start(stack: ExitStack, cores: list[int], *arguments: str, **options: Any) -> subprocess.Popen[str]:
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), PROGRAM, *arguments]
    process = stack.enter_context(subprocess.Popen(command, text=True, **options))
    stack.callback(process.kill)
    return process


class Cluster:
    def __init__(self, stack: ExitStack, cores: list[int], shards: int) -> None:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="embedps-follow-"))
        os.environ["EMBEDPS_MARK_DIR"] = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        addresses, self.http = [free_address() for _ in cores], [free_address() for _ in cores]
        self.address = ",".join(addresses)
        for core, address, http in zip(cores, addresses, self.http, strict=True):
            place = ["--listen", address, "--data", f"{folder}/{core}", "--http", http]
            start(stack, [core], "serve", *place, "--join", self.address, "--threads", "1")
        init = ["init", "--address", self.address, "--nodes", str(len(cores)), "--shards", str(shards)]
        subprocess.run([PROGRAM, *init], check=True, capture_output=True)

    def work(self) -> np.ndarray:
        """The CPU seconds of all nodes so far, and the rows pushed."""
        names = "embedps_cpu_seconds_total", "embedps_pushed_rows_total"
        return np.sum([metrics(http, *names) for http in self.http], axis=0) / (1, 3)  # type: ignore[no-any-return]


def metrics(http: str, *names: str) -> list[float]:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{http}/metrics"
        ) as page:
            text = page.read().decode()
    except OSError:
        text = ""
    found = [re.search(rf"^{name}\S* (\S+)", text, re.MULTILINE) for name in names]
    return [float(value[1]) if value else np.nan for value in found]


def wait_until_level(http: str) -> None:
    began = time.monotonic()
    while True:
        time.sleep(0.1)
        if metrics(http, "embedps_follow_lag_seconds")[0] < min(0.7, time.monotonic() - began):
            return
        assert time.monotonic() - began < PATIENCE_S, "the follower does not catch up"


def cost(source: Cluster) -> tuple[float, float]:
    """CPU ns a row, and rows a second."""
    before, began = source.work(), time.monotonic()
    time.sleep(WINDOW_S)
    cpu_s, rows = source.work() - before
    return 1e9 * cpu_s / rows, rows / (time.monotonic() - began)


def delays(trained: embedps.Table, served: embedps.Table, seconds: float) -> list[float]:
    ids = np.random.default_rng().integers(0, 2**63, int(seconds / PROBE_PERIOD_S)).astype(np.uint64)
    initial, gradient = served.pull(ids), np.ones((1, trained.dim), np.float32)
    acknowledged, shown, began = np.full(len(ids), np.nan), np.full(len(ids), np.nan), time.monotonic()

    def probe(nth: int) -> None:
        time.sleep(max(0, began + nth * PROBE_PERIOD_S - time.monotonic()))
        trained.push(ids[nth : nth + 1], gradient).result()
        acknowledged[nth] = time.monotonic()

    with ThreadPoolExecutor(32) as pool:
        probes = pool.map(probe, range(len(ids)))
        while np.isnan(shown).any():
            assert time.monotonic() - began < seconds + PATIENCE_S, "some pushes never show"
            (awaited,) = np.nonzero(~np.isnan(acknowledged) & np.isnan(shown))
            is_new = (served.pull(ids[awaited]) != initial[awaited]).any(axis=1)
            shown[awaited[is_new]] = time.monotonic()
            time.sleep(PROBE_PERIOD_S)
        list(probes)
    return list(shown - acknowledged)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=16_000_000)
    parser.add_argument(
        "--period", default="134ms", help="of a worker's steps; fewer rows need a shorter one"
    )
    parser.add_argument("--pairs", type=int, default=6, help="windows of 3 s with and without the follower")
    parser.add_argument("--seconds", type=int, default=30, help="for how long pushes are timed")
    options, for_follower = parser.parse_known_args()
    cores, name = sorted(os.sched_getaffinity(0)), f"bench-{options.rows}"
    os.environ.setdefault("EMBEDPS_LOG", "warn")
    os.sched_setaffinity(0, cores[8:])
    with ExitStack() as stack:
        source, destination = Cluster(stack, cores[:4], 8), Cluster(stack, cores[4:7], 6)
        job = ["--address", source.address, "--rows", str(options.rows), "--workload", "drift"]
        subprocess.run([PROGRAM, "bench", "preload", *job], check=True, capture_output=True)
        job += ["--workers", "2", "--period", options.period, "--seconds", "3600"]
        training, http, began = start(stack, cores[8:], "bench", *job), free_address(), time.monotonic()
        ends = ["--from", source.address, "--to", destination.address, "--http", http]
        follower = start(stack, cores[7:8], "follow", *ends, name, *for_follower)
        wait_until_level(http)
        print(f"first copy of {options.rows} rows, under training: {time.monotonic() - began:.1f} s")

        alone, followed = [], []
        for _ in range(options.pairs):
            follower.send_signal(signal.SIGSTOP)
            alone.append(cost(source))
            follower.send_signal(signal.SIGCONT)
            wait_until_level(http)
            followed.append(cost(source))
        for label, windows in ("alone", alone), ("followed", followed):
            costs, rate = " ".join(f"{ns:.0f}" for ns, _ in windows), statistics.mean(it for _, it in windows)
            print(f"{label}: {rate:.0f} rows/s, source's CPU ns a row: {costs}")
        more = statistics.median(
            with_it[0] / without[0] for without, with_it in zip(alone, followed, strict=True)
        )
        print(f"following costs the source {100 * (more - 1):.1f}% more CPU (median of the pairs)")

        with embedps.connect(source.address) as trainer, embedps.connect(destination.address) as server:
            sent = "embedps_follow_read_bytes_total"
            before = metrics(http, sent)[0], source.work()[1]
            times = delays(trainer.table(name), server.table(name), options.seconds)
            row_bytes = (metrics(http, sent)[0] - before[0]) / (source.work()[1] - before[1])
        assert training.poll() is None, "training has ended early"
        print(f"bytes read for each pushed row: {row_bytes:.0f}")
        p50, p99, longest = 1000 * np.percentile(times, [50, 99, 100])
        print(
            f"{len(times)} pushes visible after: p50 {p50:.0f} ms, p99 {p99:.0f} ms, longest {longest:.0f} ms"
        )


if __name__ == "__main__":
    main()
