"""Trains the click model twice for each seed, from the same initial weights and on the same batches.

Once it runs in this process with `nn.EmbeddingBag`. Once it runs under torchrun, with four workers on a local
cluster of three servers, one of which is killed on the way. It plots both, and fails if their AUCs differ.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import torch
from matplotlib.figure import Figure

import embedps
import model as click
from data import MovieLens

WORKERS = 4
KILL_AT_STEP = 4 * click.STEPS_BETWEEN_TESTS
AUC_TOLERANCE = 0.005
EMBEDPS = [sys.executable, "-m", "embedps"]

# The test AUC by step.
Curve = dict[int, float]


@contextmanager
def running(command: list[str], **environment: str) -> Iterator[Iterator[str]]:
    """Yields the command's lines of output. The command is stopped when the block ends."""
    process = subprocess.Popen(command, env={**os.environ, **environment}, stdout=subprocess.PIPE, text=True)

    def lines() -> Iterator[str]:
        yield from process.stdout or ()
        if process.wait():
            raise subprocess.CalledProcessError(process.returncode, command)

    with process:
        try:
            yield lines()
        finally:
            process.terminate()


@contextmanager
def local_cluster() -> Iterator[dict[str, int]]:
    """Yields each server's address and process ID."""
    with running([*EMBEDPS, "up", "--nodes", "3", "--port", "0"], EMBEDPS_LOG="error") as lines:
        servers = {}
        while "EMBEDPS_ADDRESS" not in (line := next(lines)):
            if match := re.search(r"(\S+) +pid (\d+)", line):
                servers[match[1]] = int(match[2])
        yield servers


def busiest_server(address: str) -> str:
    """The one that leads the most shards."""
    status = json.loads(subprocess.check_output([*EMBEDPS, "status", "--json", "--address", address]))
    leaders: list[str] = [shard["leader"] for shard in status["shards"] if shard["leader"]]
    return max(leaders, key=leaders.count)


def train_plain(data: MovieLens, seed: int, address: str) -> Curve:
    with embedps.connect(address) as client:
        rows = click.pull_rows(click.embedps_embeddings(client, seed), data.sizes)
    embeddings = click.PlainEmbeddings(rows)
    model = click.ClickModel(embeddings, seed)
    optimizer = torch.optim.Adam(model.deep.parameters(), click.DENSE_LR)
    curve = {}
    for step, batch in enumerate(data.batches(seed, click.EPOCHS, click.BATCH_SIZE), 1):
        optimizer.zero_grad()
        click.loss(model, batch).backward()
        optimizer.step()
        embeddings.step()
        if step % click.STEPS_BETWEEN_TESTS == 0:
            curve[step] = click.auc(model, data.test)
    return curve


def train_on_cluster(seed: int, servers: dict[str, int], is_separate: bool) -> Curve:
    address = ",".join(servers)
    victim = busiest_server(address)
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr", "127.0.0.1"]
    train = ["--nproc-per-node", str(WORKERS), str(Path(__file__).with_name("train.py")), "--seed", str(seed)]
    train += ["--separate"] * is_separate
    curve = {}
    with running(
        torchrun + train, EMBEDPS_ADDRESS=address, OMP_NUM_THREADS="1", GLOO_SOCKET_IFNAME="lo"
    ) as lines:
        for report in (json.loads(line) for line in lines if line.startswith("{")):
            curve[report["step"]] = report["auc"]
            if report["step"] == KILL_AT_STEP:
                os.kill(servers[victim], signal.SIGKILL)
                print(f"seed {seed}: killed the server {victim} at step {KILL_AT_STEP}", flush=True)
    return curve


def plot(runs: list[tuple[Curve, Curve]], path: Path) -> None:
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    labels = "nn.EmbeddingBag, one process", f"embedps, {WORKERS} workers"
    for curves, label, colour in zip(zip(*runs, strict=True), labels, ("tab:gray", "tab:blue"), strict=True):
        lines = [
            axes.plot(list(curve), list(curve.values()), color=colour, linewidth=1)[0] for curve in curves
        ]
        lines[0].set_label(label)
    axes.axvline(KILL_AT_STEP, color="tab:red", linestyle=":", label="one server of three is killed")
    axes.set(xlabel=f"steps of {click.BATCH_SIZE:,} ratings", ylabel="test AUC")
    axes.set_title("MovieLens-100k, one line for each seed")
    axes.legend(loc="lower right")
    axes.grid(alpha=0.3)
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--plot", type=Path, default=Path("movielens.png"))
    parser.add_argument("--separate", action="store_true", help="train without merge_ranks")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    data, runs, gaps = MovieLens(), [], []
    for seed in range(arguments.seeds):
        with local_cluster() as servers:
            plain = train_plain(data, seed, ",".join(servers))
            ours = train_on_cluster(seed, servers, arguments.separate)
        runs.append((plain, ours))
        last = max(plain)
        gaps.append(ours[last] - plain[last])
        print(f"seed {seed}: test AUC {plain[last]:.4f} plain, {ours[last]:.4f} embedps ({gaps[-1]:+.4f})")
    plot(runs, arguments.plot)
    print(f"The plot is in {arguments.plot}.")
    if not all(abs(gap) <= AUC_TOLERANCE for gap in gaps):
        sys.exit(f"The AUCs differ by more than {AUC_TOLERANCE}.")


if __name__ == "__main__":
    main()
