"""A complete data-parallel job, with prefetch, writers and checkpoints. It learns from made-up clicks.

    export EMBEDPS_ADDRESS=...  # as `embedps up` prints it
    torchrun --standalone --nproc-per-node 2 examples/torchrun/job.py /shared/checkpoints

Kill it at any time, and run it again, with any number of workers or on a new cluster. Each batch counts once.
With --roll-back, the rows go back to the last checkpoint too.
"""

import argparse
import os
from collections.abc import Iterator
from typing import NamedTuple

import torch
from torch import Tensor, distributed, nn

import embedps
import embedps.torch

DIM, BATCH, HISTORY, IDS = 16, 512, 10, 1000


class Batch(NamedTuple):
    step: int
    features: dict[str, Tensor]
    clicks: Tensor


def stream(rank: int, steps: range) -> Iterator[Batch]:
    """A step has the same data in every run, as an offset in a log would. The ranks share it out."""
    for step in steps:
        dice = torch.Generator().manual_seed(step)
        ids = torch.randint(IDS, (BATCH, 2 + HISTORY), generator=dice)[rank :: distributed.get_world_size()]
        user, shown, watched = ids.split([1, 1, HISTORY], dim=1)
        clicks = (user % 2 == 0) & (shown % 3 != 0)
        yield Batch(step, {"user": user, "shown": shown, "watched": watched}, clicks.float())


class ClickModel(nn.Module):  # type: ignore[misc]
    def __init__(self, client: embedps.Client) -> None:
        super().__init__()
        users, videos = (
            client.table(name, DIM, optimizer=embedps.RowwiseAdagrad(lr=0.1), init=embedps.Normal(0, 0.01))
            for name in ("users", "videos")
        )
        self.bags = embedps.torch.EmbeddingBagCollection(
            {"user": users, "shown": videos, "watched": videos}, mode="mean"
        )
        self.top = nn.Sequential(nn.Linear(3 * DIM, 32), nn.ReLU(), nn.Linear(32, 1))

    def forward(self, features: dict[str, Tensor]) -> Tensor:
        return self.top(self.bags(features).values())


def train(client: embedps.Client, device: torch.device, options: argparse.Namespace) -> None:
    embedps.torch.Checkpoints.finish_roll_back(options.folder, client)
    rank, model = distributed.get_rank(), ClickModel(client).to(device)
    parallel = nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.Adam(parallel.parameters(), lr=0.01)
    checkpoints = embedps.torch.Checkpoints(options.folder, client, parallel, optimizer, keep=3)
    start = checkpoints.roll_back() if options.roll_back else checkpoints.resume()
    saved = checkpoints.loaded.step if checkpoints.loaded else 0
    if rank == 0:
        print(f"starting at step {start}, with the dense layers of step {saved}", flush=True)

    batches = stream(rank, range(start, options.steps))
    # The IDs stay on the CPU. The rows arrive on the model's device.
    for batch in embedps.torch.prefetch(batches, lambda it: {model.bags: it.features}):
        optimizer.zero_grad()
        logits = parallel(batch.features)
        loss = nn.functional.binary_cross_entropy_with_logits(logits, batch.clicks.to(device))
        loss.backward()
        with client.batch(batch.step):
            optimizer.step()
        done = batch.step + 1
        if (done % options.save_every == 0 or done == options.steps) and checkpoints.save(done) and rank == 0:
            print(f"saved step {done}, with a loss of {loss.item():.3f}", flush=True)
    # The job was killed in its last save.
    if saved < start == options.steps:
        checkpoints.save(start)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", help="for the checkpoints: one that all workers share, or s3://...")
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--save-every", type=int, default=200)
    parser.add_argument("--roll-back", action="store_true", help="restore the rows of the last checkpoint")
    parser.add_argument("--cuda", action="store_true", help="use one GPU for each worker")
    options = parser.parse_args()

    if options.cuda:
        torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
    distributed.init_process_group("nccl" if options.cuda else "gloo")
    writer = f"clicks-{distributed.get_rank()}-of-{distributed.get_world_size()}"
    with embedps.connect(writer=writer) as client:
        train(client, torch.device("cuda" if options.cuda else "cpu"), options)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
