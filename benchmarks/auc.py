"""What fewer bytes would cost in accuracy: the MovieLens model's test AUC with rounded or merged pushes.

It runs no server. One process plays four workers, with float32 rows and row-wise Adagrad in the middle. As
with `prefetch`, a step's rows lack the pushes of the step before. Each worker sums its own gradients by row
before they are rounded, and the dense gradients are averaged. All variants of a seed share their initial rows
and batches, so the differences are paired.

    .venv/bin/python benchmarks/auc.py [--seeds 5]
"""

import argparse
import statistics
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import torch
from torch import Tensor

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "examples/movielens"))

import model as click
from data import MovieLens

WORKERS = 4


def exact(rows: Tensor) -> Tensor:
    return rows


def bfloat16(rows: Tensor) -> Tensor:
    return rows.bfloat16().float()


def float16(rows: Tensor) -> Tensor:
    return rows.half().float()


def scaled(rows: Tensor, bits: int) -> Tensor:
    """Each value to the nearest of `2**bits - 1` levels, which span plus and minus the row's largest."""
    step = rows.abs().amax(1, keepdim=True).clamp(min=1e-30) / (2 ** (bits - 1) - 1)
    return (rows / step).round() * step


class Variant(NamedTuple):
    wire: Callable[[Tensor], Tensor] = exact
    # How many workers' pushes are summed before one optimizer step.
    window: int = 1
    # The gradients of a mean loss shrink as the batch grows. Only float16 minds: it runs out of exponent.
    shrink: int = 1

    def send(self, gradients: Tensor) -> Tensor:
        return self.wire(gradients / self.shrink) * self.shrink


VARIANTS = {
    "float32, each push its own step": Variant(),
    "bfloat16": Variant(bfloat16),
    "float16": Variant(float16),
    "8 bits, a scale per row": Variant(partial(scaled, bits=8)),
    "2 pushes merged": Variant(window=2),
    "4 pushes merged": Variant(window=4),
    "4 pushes merged, bfloat16": Variant(bfloat16, window=4),
    "float16, gradients 256 times smaller": Variant(float16, shrink=256),
    "float16, gradients 4,096 times smaller": Variant(float16, shrink=4096),
    "2 bits, to show that harm is seen": Variant(partial(scaled, bits=2)),
}


def train(variant: Variant, seed: int) -> tuple[float, float]:
    """Returns the test AUC after the first epoch and after the last."""
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    data = MovieLens()
    low, high = click.INIT.low, click.INIT.high
    stored = {key: torch.empty(size, click.DIM).uniform_(low, high) for key, size in data.sizes.items()}
    pulled = click.PlainEmbeddings({key: rows.clone() for key, rows in stored.items()})
    model = click.ClickModel(pulled, seed)
    optimizer = torch.optim.Adam(model.deep.parameters(), click.DENSE_LR)

    def pull() -> dict[str, Tensor]:
        return {key: variant.wire(rows).clone() for key, rows in stored.items()}

    def use(rows: dict[str, Tensor]) -> None:
        for key, bag in pulled.bags.items():
            bag.weight.data = rows[key]

    shares = [data.batches(seed, click.EPOCHS, click.BATCH_SIZE, rank, WORKERS) for rank in range(WORKERS)]
    steps = list(zip(*shares, strict=True))
    ahead, scores = pull(), []
    for step, batches in enumerate(steps, 1):
        use(ahead)
        ahead, pushes = pull(), []
        optimizer.zero_grad()
        for batch in batches:
            (click.loss(model, batch) / WORKERS).backward()
            pushes.append({key: variant.send(bag.weight.grad) for key, bag in pulled.bags.items()})
            pulled.zero_grad()
        optimizer.step()
        for start in range(0, WORKERS, variant.window):
            for key, rows in stored.items():
                merged = torch.stack([push[key] for push in pushes[start : start + variant.window]]).sum(0)
                # A sum is rounded again on its way into the log. A row that nobody pushed does not move.
                click.adagrad_step(rows, pulled.squares[key], variant.send(merged))
        if step in (len(steps) // click.EPOCHS, len(steps)):
            use(pull())
            scores.append(click.auc(model, data.test))
    return scores[0], scores[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=5)
    seeds = range(parser.parse_args().seeds)
    with ProcessPoolExecutor(8, get_context("spawn")) as pool:
        started = {name: [pool.submit(train, way, seed) for seed in seeds] for name, way in VARIANTS.items()}
        results = {name: [run.result() for run in runs] for name, runs in started.items()}
    baseline = next(iter(results.values()))
    print("| variant | AUC after 1 epoch | at the end | change at the end: mean | least | most |")
    print("|---|---|---|---|---|---|")
    for name, runs in results.items():
        early, final = (statistics.mean(scores) for scores in zip(*runs, strict=True))
        changes = [run[1] - base[1] for run, base in zip(runs, baseline, strict=True)]
        spread = " | ".join(f"{pick(changes):+.5f}" for pick in (statistics.mean, min, max))
        print(f"| {name} | {early:.4f} | {final:.4f} | {spread} |")


if __name__ == "__main__":
    main()
