"""Times a PyTorch step on the cluster at $EMBEDPS_ADDRESS, and prints JSON.

python benchmarks/torch_steps.py --tables 26                     # a module for each table
torchrun --standalone --nproc-per-node 4 benchmarks/torch_steps.py --collection --merge-ranks
"""

import argparse
import json
import os
import time
import uuid
from collections.abc import Callable
from contextlib import nullcontext

import numpy as np
import torch
from torch import Tensor, distributed, nn

import embedps
import embedps.torch

WARM_UP = 20


class Model(nn.Module):
    def __init__(self, tables: dict[str, embedps.Table], is_collection: bool, dim: int) -> None:
        super().__init__()
        self.bags = (
            embedps.torch.EmbeddingBagCollection(tables)
            if is_collection
            else nn.ModuleList(embedps.torch.EmbeddingBag(it, "sum") for it in tables.values())
        )
        self.names, self.top = list(tables), nn.Linear(len(tables) * dim, 1)

    def forward(self, ids: Tensor) -> Tensor:
        if isinstance(self.bags, nn.ModuleList):
            return self.top(torch.cat([bag(own) for bag, own in zip(self.bags, ids, strict=True)], 1))
        return self.top(self.bags(dict(zip(self.names, ids, strict=True))).values())

    def wanted(self, ids: Tensor) -> dict[nn.Module, object]:
        if isinstance(self.bags, nn.ModuleList):
            return dict(zip(self.bags, ids, strict=True))
        return {self.bags: dict(zip(self.names, ids, strict=True))}


def seconds(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return round(time.perf_counter() - began, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {"tables": 26, "dim": 16, "batch": 64, "bag": 1, "steps": 200}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name in "collection", "merge-ranks", "prefetch":
        parser.add_argument(f"--{name}", action="store_true")
    parser.add_argument("--checkpoints", metavar="FOLDER", help="number the steps, and time resume and save")
    options, prefix, rank = parser.parse_args(), [uuid.uuid4().hex], int(os.environ.get("RANK", 0))
    if is_one_of_many := "RANK" in os.environ:
        distributed.init_process_group("gloo")
        distributed.broadcast_object_list(prefix)
    torch.set_num_threads(1)

    with embedps.connect(writer=f"{prefix[0]}-{rank}" if options.checkpoints else None) as client:
        definition = {"dim": options.dim, "optimizer": embedps.RowwiseAdagrad(0.05), "init": embedps.Normal()}
        tables = client.open_tables({f"{prefix[0]}-{it}": definition for it in range(options.tables)})
        model = Model(tables, options.collection, options.dim)
        parallel = nn.parallel.DistributedDataParallel(model) if is_one_of_many else model
        optimizer = torch.optim.Adam(model.parameters())
        if options.merge_ranks:
            embedps.torch.attach(optimizer, merge_ranks=True)
        shape = options.steps + WARM_UP, options.tables, options.batch, options.bag
        batches = list(torch.from_numpy(np.random.default_rng(rank).zipf(1.1, shape) % 1_000_000))
        ends, cpu, calls = [], [], {}
        if options.checkpoints:
            checkpoints = embedps.torch.Checkpoints(
                f"{options.checkpoints}/{prefix[0]}", client, model, optimizer
            )
            calls["first_resume_s"] = seconds(checkpoints.resume)
        for step, ids in enumerate(
            embedps.torch.prefetch(batches, model.wanted) if options.prefetch else batches
        ):
            optimizer.zero_grad()
            parallel(ids).square().mean().backward()
            with client.batch(step) if options.checkpoints else nullcontext():
                optimizer.step()
            ends.append(time.perf_counter())
            cpu.append(time.thread_time())
        client.flush()
        totals = torch.tensor([client.stats()[it] for it in ("pushes", "bytes_sent")])
        if is_one_of_many:
            distributed.all_reduce(totals)
        if options.checkpoints:
            calls["save_s"] = seconds(lambda: checkpoints.save(len(batches)))
            calls["resume_s"] = seconds(checkpoints.resume)
        if rank == 0:
            median, p99 = np.percentile(np.diff(ends[WARM_UP:]) * 1000, [50, 99]).round(2)
            pushes, sent = (totals // len(batches)).tolist()
            thread = round(np.median(np.diff(cpu[WARM_UP:])) * 1000, 2)
            times = {"median_ms": median, "p99_ms": p99, "thread_cpu_ms": thread, **calls}
            print(json.dumps({**times, "pushes": pushes, "bytes_sent": sent}))
            for name in tables:
                client.drop_table(name)
    if is_one_of_many:
        distributed.destroy_process_group()


if __name__ == "__main__":
    main()
