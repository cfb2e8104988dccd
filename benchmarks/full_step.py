"""One Python worker at full size: 600,000 IDs ten times a second, fetched one step ahead, on four cores.

    make build && .venv/bin/python benchmarks/full_step.py

It starts a cluster with three replicas in memory on the other cores, and fills a table of 64 floats a row.
A step is due every 100 ms: it collects its rows, starts the next step's pull, computes for 50 ms (a sleep),
and pushes a gradient for each ID. Its wait runs from when it was due until its push returns, less the sleep.
The pace is sustained if the waits do not grow and stay under the 50 ms that the sleep leaves.

With `--tables 30 --ids 30000` it shows that a step's requests do not grow with its tables.
"""

import argparse
import contextlib
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import embedps

DIM = 64
PERIOD_S = 0.1
COMPUTE_S = 0.05
WORKER_CORES = 4
WARMUP_STEPS = 20
# Drawing IDs in NumPy would cost more than the step. So each step takes a random window of this many steps'.
DRAWN_STEPS = 32
# At 16 million rows, the top 0.01% take 40% of the IDs.
ZIPF_EXPONENT = 0.97

Ids = NDArray[np.uint64]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=int, default=30, help="the length of the timed window")
    parser.add_argument("--ids", type=int, default=600_000, help="IDs a step, over all tables")
    parser.add_argument("--rows", type=int, default=16_000_000, help="rows, over all tables")
    parser.add_argument("--tables", type=int, default=1)
    parser.add_argument("--wire", choices=["float32", "bfloat16", "int8"], default="float32")
    parser.add_argument("--nodes", type=int, default=8, help="each has three shards")
    return parser.parse_args()


@contextlib.contextmanager
def cluster(nodes: int) -> Iterator[str]:
    """Yields the addresses of a new cluster, on this process's present cores."""
    shape = f"--nodes {nodes} --shards {3 * nodes} --durability memory --port 0"
    command = [str(Path(sys.executable).with_name("embedps")), "up", *shape.split()]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, text=True, env={"EMBEDPS_LOG": "warn", **os.environ}
    ) as up:
        try:
            for line in up.stdout or []:
                if found := re.search(r"EMBEDPS_ADDRESS=(\S+)", line):
                    yield found[1]
                    return
            sys.exit("the cluster did not start")
        finally:
            up.terminate()


def scramble(ranks: NDArray[np.integer]) -> Ids:
    return ranks.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)


def draw(random: np.random.Generator, rows: int, count: int) -> Ids:
    weights = np.arange(1, rows + 1) ** -ZIPF_EXPONENT
    return scramble(np.repeat(np.arange(rows), random.multinomial(count, weights / weights.sum())))


def main() -> None:
    options, random = parse(), np.random.default_rng()
    cores = sorted(os.sched_getaffinity(0))
    rows, count = options.rows // options.tables, options.ids // options.tables
    stream = random.permutation(draw(random, rows, DRAWN_STEPS * options.ids))
    gradients = random.random((options.tables, count, DIM), dtype=np.float32) - np.float32(0.5)

    os.sched_setaffinity(0, cores[WORKER_CORES:] or cores)
    with cluster(options.nodes) as address:
        os.sched_setaffinity(0, cores[:WORKER_CORES])
        with embedps.connect(address) as client:
            optimizer, init = embedps.RowwiseAdagrad(lr=0.05), embedps.Uniform(-0.01, 0.01)
            tables = [
                client.table(f"table-{nth}", dim=DIM, optimizer=optimizer, init=init, wire=options.wire)
                for nth in range(options.tables)
            ]
            every_id = scramble(random.permutation(rows))
            for first in range(0, rows, count):
                ids = every_id[first : first + count]
                client.push_many({t: (ids, gradients[0, : len(ids)]) for t in tables}).result()
            train(client, tables, stream, gradients, options.seconds)


def train(
    client: embedps.Client,
    tables: list[embedps.Table],
    stream: Ids,
    gradients: NDArray[np.float32],
    seconds: int,
) -> None:
    random, count = np.random.default_rng(), gradients.shape[1]

    def next_ids() -> dict[embedps.Table, Ids]:
        return {table: stream[random.integers(len(stream) - count) :][:count] for table in tables}

    def counters() -> dict[str, float]:
        stats = client.stats()
        counts = {name: stats[name] for name in ["pulls", "hedges", "pushes", "bytes_sent", "bytes_received"]}
        return {**counts, "cpu_s": time.process_time(), "wall_s": time.monotonic()}

    ids, before = next_ids(), counters()
    distinct = sum(len(np.unique(keys)) for keys in ids.values())
    pull, due = client.prefetch_many(ids), time.monotonic()
    times: list[tuple[float, ...]] = []
    for step in range(-WARMUP_STEPS, round(seconds / PERIOD_S)):
        if step == 0:
            before, times, due = counters(), [], time.monotonic() + PERIOD_S
        time.sleep(max(0.0, due - time.monotonic()))
        began = time.monotonic()
        pull.result()
        in_hand = time.monotonic()
        following = next_ids()
        pull = client.prefetch_many(following)
        asked = time.monotonic()
        time.sleep(COMPUTE_S)
        computed = time.monotonic()
        client.push_many({table: (ids[table], gradients[nth]) for nth, table in enumerate(tables)})
        pushed = time.monotonic()
        times.append((in_hand - began, asked - in_hand, pushed - computed, asked - due + pushed - computed))
        ids, due = following, due + PERIOD_S
        if pushed > before["wall_s"] + 2 * seconds and step > 0:
            break
    time.sleep(max(0.0, due - time.monotonic()))
    used = {name: value - before[name] for name, value in counters().items()}
    client.flush()

    steps, requests = len(times), used["pulls"] + used["hedges"] + used["pushes"]
    print(f"{len(tables) * count} IDs a step, {distinct} distinct, in {len(tables)} table(s)")
    print(f"steps a second  {steps / (used['wall_s'] - PERIOD_S):.2f}")
    print(
        f"cores used      {used['cpu_s'] / used['wall_s']:.2f} ({used['cpu_s'] / steps * 1e3:.1f} ms a step)"
    )
    print(f"requests a step {requests / steps:.1f} ({used['hedges'] / steps:.1f} hedges)")
    print(f"MB a step       {(used['bytes_sent'] + used['bytes_received']) / steps / 1e6:.2f}")
    for name, column in zip(
        ["result()", "prefetch()", "push()", "step wait"], 1e3 * np.array(times).T, strict=True
    ):
        p50, p99, longest = np.percentile(column, [50, 99, 100])
        print(f"{name:<15} p50 {p50:.1f}  p99 {p99:.1f}  longest {longest:.1f} ms")


if __name__ == "__main__":
    main()
