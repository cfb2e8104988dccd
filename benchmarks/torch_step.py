"""How long embedps holds up a PyTorch step that prefetches, on the CPU or on a GPU.

It starts three nodes on this machine, unless $EMBEDPS_ADDRESS names a cluster. "Blocked" is the training
thread's time in embedps, without pooling and its gradient. "Idle" compares the step with the same one on rows
that are on the GPU already. A thread that is ahead of its GPU is blocked too, so there only "idle" counts.

    .venv/bin/python benchmarks/torch_step.py [--device cuda] [--tables 26] [--wire bfloat16]
"""

import argparse
import os
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

import embedps
import embedps.torch

PROGRAM = Path(__file__).resolve().parents[1] / "target/release/embedps"
BAGS = 1024
WARM_UP_STEPS = 10


@contextmanager
def cluster(durability: str) -> Iterator[str]:
    if "EMBEDPS_ADDRESS" in os.environ:
        yield os.environ["EMBEDPS_ADDRESS"]
        return
    command = [str(PROGRAM), "up", "--nodes", "3", "--port", "0", "--durability", durability]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as up:
        try:
            assert up.stdout
            yield next(line for line in up.stdout if "EMBEDPS_ADDRESS=" in line).split("=")[1].strip()
        finally:
            up.terminate()


def new_batch(args: argparse.Namespace, random: np.random.Generator) -> dict[str, Tensor]:
    shape = BAGS, -(-args.ids // (BAGS * args.tables))
    draws = [
        random.zipf(args.zipf, shape) if args.zipf else random.integers(2**21 // args.tables, size=shape)
        for _ in range(args.tables)
    ]
    return {f"feature{nth}": torch.from_numpy(ids % 10**7) for nth, ids in enumerate(draws)}


def dense_layers(device: str, seconds: float) -> Callable[[], None]:
    if device == "cpu":
        return lambda: time.sleep(seconds)
    matrix = torch.randn(8192, 8192, dtype=torch.bfloat16, device=device)

    def multiply(times: int) -> None:
        for _ in range(times):
            matrix @ matrix

    count = round(seconds / seconds_a_step(lambda: multiply(10)) * 10)
    return lambda: multiply(count)


def seconds_a_step(step: Callable[[], None], steps: int = 30) -> float:
    for _ in range(2):
        began = time.perf_counter()
        for _ in range(steps):
            step()
        torch.cuda.synchronize()
    return (time.perf_counter() - began) / steps


def resident_step_s(args: argparse.Namespace, batch: dict[str, Tensor], compute: Callable[[], None]) -> float:
    distinct = [torch.unique(ids.to(args.device), return_inverse=True) for ids in batch.values()]
    rows = [torch.randn(len(ids), args.dim, device=args.device, requires_grad=True) for ids, _ in distinct]

    def step() -> None:
        pooled = [
            functional.embedding_bag(it[1], each, mode="sum") for it, each in zip(distinct, rows, strict=True)
        ]
        compute()
        torch.autograd.grad(torch.cat(pooled, dim=1).sum(), rows)

    return seconds_a_step(step)


class Pooling:
    """Notes how long PyTorch's own kernel takes, and when the last of its gradients is computed."""

    def __init__(self) -> None:
        self.kernel, self.cat = functional.embedding_bag, torch.cat
        self.seconds = self.done_at = 0.0

    def __call__(self, places: Tensor, rows: Tensor, *args: Any, **options: Any) -> Tensor:
        began = time.perf_counter()
        pooled = self.kernel(places, rows, *args, **options)
        pooled.grad_fn.register_hook(lambda *_: setattr(self, "done_at", time.perf_counter()))
        self.seconds += time.perf_counter() - began
        return pooled

    def join(self, tensors: list[Tensor], **options: Any) -> Tensor:
        """Laying pooled rows side by side is pooling too. Joining IDs is not."""
        began = time.perf_counter()
        joined = self.cat(tensors, **options)
        self.seconds += (time.perf_counter() - began) * joined.is_floating_point()
        return joined


def run(args: argparse.Namespace, client: embedps.Client) -> None:
    random = np.random.default_rng(0)
    batches = [new_batch(args, random) for _ in range(WARM_UP_STEPS + args.steps)]
    optimizer = embedps.RowwiseAdagrad(lr=0.05)
    tables = {key: client.table(key, args.dim, optimizer=optimizer, wire=args.wire) for key in batches[0]}
    bags = embedps.torch.EmbeddingBagCollection(tables, push_on_backward=args.push_on_backward).to(
        args.device
    )
    dense = None if args.push_on_backward else torch.optim.SGD(bags.parameters(), 1.0)
    compute = dense_layers(args.device, args.compute_ms / 1000)
    depth = {"depth": args.depth} if args.depth > 1 else {}
    pooling, parts, ends = Pooling(), [], [time.perf_counter()]
    with patch.object(functional, "embedding_bag", pooling), patch.object(torch, "cat", pooling.join):
        for batch in embedps.torch.prefetch(batches, lambda batch: {bags: batch}, **depth):
            began, pooling.seconds = time.perf_counter(), 0.0
            pooled = bags(
                {key: ids.to(args.device) for key, ids in batch.items()} if args.move_ids else batch
            )
            lookup_s = time.perf_counter() - began - pooling.seconds
            compute()
            pooled.values().sum().backward()
            if dense:
                dense.step()
                dense.zero_grad()
            ends.append(time.perf_counter())
            parts.append((began - ends[-2], lookup_s, ends[-1] - pooling.done_at))
    parts, step_s = parts[WARM_UP_STEPS:], (ends[-1] - ends[WARM_UP_STEPS]) / args.steps
    distinct = sum(len(ids.unique()) for ids in batches[0].values())
    report = f"{args.tables} tables, {distinct} distinct IDs: step {1000 * step_s:.1f} ms"
    if args.device == "cpu":
        start, lookup, push = (1000 * statistics.median(part) for part in zip(*parts, strict=True))
        blocked = sorted(1000 * sum(part) for part in parts)
        report += f", prefetch {start:.1f}, lookup {lookup:.1f}, push {push:.1f}"
        report += f", blocked {statistics.median(blocked):.1f} ms (p90 {blocked[len(blocked) * 9 // 10]:.1f})"
    else:
        resident_s = resident_step_s(args, batches[0], compute)
        report += f", resident {1000 * resident_s:.1f} ms, idle {100 * (1 - resident_s / step_s):.1f}%"
    print(report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--ids", type=int, default=600_000)
    parser.add_argument("--zipf", type=float, default=1.1, help="the IDs' skew; with 0 most are distinct")
    parser.add_argument("--tables", type=int, default=1)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--wire", default="float32")
    parser.add_argument("--durability", default="memory")
    parser.add_argument("--compute-ms", type=float, default=50)
    parser.add_argument("--steps", type=int, default=50)
    parser.add_argument("--depth", type=int, default=1)
    parser.add_argument("--push-on-backward", action="store_true", help="use no optimizer")
    parser.add_argument("--move-ids", action="store_true", help="move the IDs to the device first")
    args = parser.parse_args()
    with cluster(args.durability) as address, embedps.connect(address) as client:
        run(args, client)


if __name__ == "__main__":
    main()
