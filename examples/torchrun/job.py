"""A complete data-parallel job, with prefetch, writers and checkpoints. It learns from made-up clicks.

    export EMBEDPS_ADDRESS=...  # as `embedps up` prints it
    torchrun --standalone --nproc-per-node 2 examples/torchrun/job.py /shared/checkpoints

Kill it at any time, and run the same line again. The dense layers go back to the last checkpoint. The rows
stay, and the streams go on from the rows' position, since a replay would show the dense layers rows that have
seen the labels. With --roll-back the rows and the streams go back too, which is also how the job moves to a
new cluster.
"""

import argparse
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch import Tensor, distributed, nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

import embedps
import embedps.torch

DIM, BATCH, HISTORY, IDS = 16, 256, 10, 1000


class Batch(NamedTuple):
    step: int
    features: dict[str, Tensor]
    clicks: Tensor


def stream(rank: int, steps: range) -> Iterator[Batch]:
    """A step has the same data in every run, as an offset in a log of clicks would."""
    for step in steps:
        dice = torch.Generator().manual_seed(step * distributed.get_world_size() + rank)
        ids = torch.randint(IDS, (BATCH, 2 + HISTORY), generator=dice)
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


class Checkpoints:
    """Each has a folder of its own. The file `latest` names the newest one that all ranks have finished."""

    def __init__(self, folder: Path, client: embedps.Client, model: nn.Module, optimizer: Any) -> None:
        self._latest, self._client = folder / "latest", client
        self._model, self._optimizer = model, optimizer

    def state_dict(self) -> dict[str, Any]:
        model, optimizer = get_state_dict(self._model, self._optimizer)
        return {"model_state_dict": model, "optim_state_dict": optimizer}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        set_state_dict(self._model, self._optimizer, **state)

    def save(self, step: int) -> None:
        # Rank 0's name counts. A run that was killed may have saved this step already.
        path = self._latest.with_name(f"step-{step}-{time.time_ns()}")
        metadata = {"step": step, "workers": distributed.get_world_size()}
        embedps.torch.save({"job": self}, path, self._client, metadata=metadata).result(timeout=3600)
        distributed.barrier()
        if distributed.get_rank() == 0:
            (draft := self._latest.with_suffix(".new")).write_text(path.name)
            draft.replace(self._latest)

    def load(self, roll_back: bool) -> int:
        """Returns the step that was saved."""
        if not self._latest.exists() and not roll_back:
            return 0
        path = self._latest.with_name(self._latest.read_text())
        with embedps.torch.keep_rows():
            saved = embedps.torch.load({"job": self}, path, self._client)
        if saved.get("workers") not in (None, distributed.get_world_size()):
            raise SystemExit(f"the checkpoint's streams need {saved['workers']} workers; start that many")
        if roll_back:
            embedps.torch.load({"job": self}, path, self._client)
        return int(saved["step"])


def train(client: embedps.Client, device: torch.device, options: argparse.Namespace) -> None:
    rank, model = distributed.get_rank(), ClickModel(client).to(device)
    parallel = nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.Adam(parallel.parameters(), lr=0.01)
    checkpoints = Checkpoints(options.folder, client, parallel, optimizer)

    saved = checkpoints.load(options.roll_back)
    # The ranks step together, so all begin with the first batch that any of them has not saved.
    position = torch.tensor(client.resume(*set(model.bags.tables.values())), device=device)
    distributed.all_reduce(position, distributed.ReduceOp.MIN)
    if (start := int(position)) < saved:
        raise SystemExit("this cluster's rows are older than the checkpoint; restore them with --roll-back")
    if saved < start == options.steps:
        # The job was killed in its last save, which follows a step.
        start -= 1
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
        if done % options.save_every == 0 or done == options.steps:
            try:
                checkpoints.save(done)
            except embedps.SnapshotError as error:
                # For a few steps after a crash, some shards are ahead of the dense layers.
                if "until the replay is past" in str(error):
                    continue
                raise
            if rank == 0:
                print(f"saved step {done}, with a loss of {loss.item():.3f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="for the checkpoints; all workers must share it")
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--save-every", type=int, default=200)
    parser.add_argument("--roll-back", action="store_true", help="restore the rows of the last checkpoint")
    parser.add_argument("--cuda", action="store_true", help="use one GPU for each worker")
    options = parser.parse_args()

    if options.cuda:
        torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
    distributed.init_process_group("nccl" if options.cuda else "gloo")
    # A name stands for one stream, and the streams depend on the number of workers.
    writer = f"clicks-{distributed.get_rank()}-of-{distributed.get_world_size()}"
    with embedps.connect(writer=writer) as client:
        train(client, torch.device("cuda" if options.cuda else "cpu"), options)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
