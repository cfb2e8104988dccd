"""What a worker's own lag costs in accuracy: the MovieLens model's test AUC by `max_unacknowledged`.

It runs no server. One worker takes steps of 10 ms, and its pulls lack its unacknowledged pushes. In a stall
nothing is acknowledged for 1.5 s, and the worker goes on until it meets the bound. In an overload it is at
the bound all the time.

    .venv/bin/python benchmarks/lag.py [--seeds 3]
"""

import argparse
import statistics
import sys
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import torch
from torch import Tensor

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "examples/movielens"))

import model as click
from data import MovieLens

STEP_S = 0.01
STALL_STEPS = 150
BOUNDS = [1, 4, 8, 16, 32, 64, 128]
# The step at which each stall begins. An overload has none.
TROUBLES = {"a stall at step 10": 10, "a stall at step 200": 200, "lasting overload": None}


def train(bound: int, stall_at: int | None, seed: int) -> float:
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    data = MovieLens()
    low, high = click.INIT.low, click.INIT.high
    stored = {key: torch.empty(size, click.DIM).uniform_(low, high) for key, size in data.sizes.items()}
    pulled = click.PlainEmbeddings(stored)
    model = click.ClickModel(pulled, seed)
    optimizer = torch.optim.Adam(model.deep.parameters(), click.DENSE_LR)
    unacknowledged: deque[dict[str, Tensor]] = deque()

    def acknowledge(leave: int) -> None:
        while len(unacknowledged) > leave:
            for key, gradients in unacknowledged.popleft().items():
                click.adagrad_step(pulled.bags[key].weight.data, pulled.squares[key], gradients)

    for step, batch in enumerate(data.batches(seed, click.EPOCHS, click.BATCH_SIZE, 0, 1)):
        model.zero_grad()
        click.loss(model, batch).backward()
        optimizer.step()
        if stall_at is None:
            acknowledge(bound - 1)
        elif not stall_at <= step < stall_at + min(bound, STALL_STEPS):
            acknowledge(0)
        unacknowledged.append({key: bag.weight.grad for key, bag in pulled.bags.items()})
    acknowledge(0)
    return click.auc(model, data.test)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=3)
    seeds = range(parser.parse_args().seeds)
    MovieLens()
    print(f"| bound | {' | '.join(TROUBLES)} | waits in a stall, at 10 ms a step | at 100 ms |")
    print("|---" * (len(TROUBLES) + 3) + "|")
    with ProcessPoolExecutor(4, get_context("spawn")) as pool:
        for bound in BOUNDS:
            runs = [[pool.submit(train, bound, at, seed) for seed in seeds] for at in TROUBLES.values()]
            scores = [f"{statistics.mean(run.result() for run in started):.4f}" for started in runs]
            waits = [f"{max(0, STALL_STEPS - bound * steps) * STEP_S:.2f} s" for steps in (1, 10)]
            print(f"| {bound} | {' | '.join(scores + waits)} |", flush=True)


if __name__ == "__main__":
    main()
