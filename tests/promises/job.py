"""A PyTorch job with `Checkpoints`, whose ranks are killed again and again. It is started as workers.py is.

Each sample of each partition adds 1 to a row of its own, and to its partition's total. So the rows say how
often it has counted. This process only forks, so that no restart has to import PyTorch.
"""

import itertools
import json
import os
import random
import signal
import sys
import time
import traceback
from collections import deque
from collections.abc import Callable
from pathlib import Path

import numpy as np
import torch
from torch import distributed, nn

import embedps
import embedps.torch
from record import Writer, now

PARTITIONS, MOST, SAVE_EVERY = 6, 16, 7
SAMPLES_PER_S = 40  # that arrive in each partition
PATIENCE_S = 120


def ids_of(partition: int, offsets) -> np.ndarray:
    return (partition << 32) + np.array(offsets, np.int64)


class Model(nn.Module):
    def __init__(self, client: embedps.Client, prefix: str):
        super().__init__()
        self.samples, self.totals = (
            embedps.torch.Embedding(
                client.table(prefix + name, 1, optimizer=embedps.SGD(lr=1.0), timeout=PATIENCE_S),
                gradient_scale=1,
                timeout=PATIENCE_S,
            )
            for name in ("samples", "totals")
        )
        self.saved_step = nn.Parameter(torch.zeros(1))

    def forward(self, ids: np.ndarray) -> torch.Tensor:
        keys = torch.from_numpy(ids)
        return -self.samples(keys).sum() - self.totals(keys >> 32).sum()


class Job:
    def __init__(self, folder: Path, name: str, address: str, **_):
        self.folder, self.name, self.address = folder, name, address
        self.record, self.began, self.lives = Writer(folder, name), now(), itertools.count()

    def arrived(self) -> int:
        return int((now() - self.began) * SAMPLES_PER_S)

    def path(self, prefix: str) -> Path:
        return self.folder / "disks" / f"{prefix}checkpoints"

    def sign(self, life: int) -> Path:
        """It is there once that life trains."""
        return self.folder / "disks" / f"trains-{life}"

    def judge(self, model: Model, after: str, ends: list[int] | None) -> None:
        """Each partition's samples have counted once up to its end, and the later ones not at all."""
        time.sleep(0.25)
        offsets = np.arange(self.arrived() + 1)
        totals = model.totals.table.pull(np.arange(PARTITIONS), PATIENCE_S)[:, 0]
        for partition, total in enumerate(totals):
            counts = model.samples.table.pull(ids_of(partition, offsets), PATIENCE_S)[:, 0]
            end = total if ends is None else ends[partition]
            wrong = np.flatnonzero(counts != (offsets < end))
            self.record.fact(
                [86],
                total == end and not len(wrong),
                f"after {after}, partition {partition} has a total of {total} for {end} samples, and "
                f"{len(wrong)} of them are wrong: {wrong[:5]} have counted {counts[wrong[:5]]} times",
            )

    def rank(self, rank: int, world: int, life: int, prefix: str, goes_back: bool, end: int | None) -> None:
        """Without an `end`, it trains until it is killed."""
        store = f"file://{self.folder}/disks/ranks-{life}"
        distributed.init_process_group("gloo", store, rank=rank, world_size=world)
        client = embedps.connect(self.address, writer=f"{prefix}job-{rank}-of-{world}", timeout=PATIENCE_S)
        model = Model(client, prefix)
        optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
        checkpoints = embedps.torch.Checkpoints(self.path(prefix), client, model, optimizer, keep=4)
        start = checkpoints.resume()
        if goes_back:
            wanted = random.Random(life).choice(checkpoints.list()[-3:]).step
            start = checkpoints.roll_back(step=wanted)
            self.record.fact([86], start == wanted, f"roll_back(step={wanted}) goes on from {start}")
            self.judge(model, f"a roll-back to step {wanted}", ends_in(checkpoints.loaded))
            distributed.barrier()
        dense, loaded = model.saved_step.item(), checkpoints.loaded
        is_right = loaded is None or dense == loaded.step
        self.record.fact([86], is_right, f"the dense layers are of step {dense}, and not of {loaded}")
        self.record.note("life", who=self.name, life=life, world=world, start=start, went_back=goes_back)
        self.sign(life).touch()

        def load(step: int) -> dict[int, range]:
            """Its size is left to chance, so that only `offsets` can make a batch the same again."""
            available = dict.fromkeys(range(rank, PARTITIONS, world), range(end or self.arrived()))
            return checkpoints.offsets(step, available, most=random.randint(1, MOST * (50 if end else 1)))

        loaded_ahead = deque(map(load, range(start, start + random.choice([0, 0, 3]))))
        for step in itertools.count(start):
            loaded_ahead.append(load(step + len(loaded_ahead)))
            ranges = loaded_ahead.popleft()
            optimizer.zero_grad()
            model(np.concatenate([ids_of(*it) for it in ranges.items()])).backward()
            with client.batch(step):
                optimizer.step()
            ends = {partition: it.stop for partition, it in ranges.items()}
            left = torch.tensor(int(any(it != end for it in ends.values())))
            distributed.all_reduce(left)
            if (step + 1) % SAVE_EVERY == 0 or not left:
                model.saved_step.data.fill_(step + 1)
                is_saved = checkpoints.save(step + 1, ends, wait=not left or step % 2 == 0)
                if is_saved and not left:
                    return self.judge(model, f"the last step of {prefix}samples", [end] * PARTITIONS)
            time.sleep(0.01)

    def fork(self, prefix: str) -> None:
        with embedps.connect(self.address, timeout=PATIENCE_S) as client:
            model = Model(client, "")
            optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
            checkpoints = embedps.torch.Checkpoints(self.path(""), client, model, optimizer)
            last, step = checkpoints.list()[-1], checkpoints.fork(prefix, self.path(prefix))
            self.record.fact([86], step == last.step, f"a fork of step {last.step} goes on from {step}")
            self.judge(Model(client, prefix), f"a fork of step {step}", ends_in(last))

    def start(self, function: Callable, *arguments) -> int:
        if child := os.fork():
            return child
        try:
            function(*arguments)
        except BaseException:
            self.record.note("raised", who=self.name, text=traceback.format_exc()[-1200:])
            os._exit(1)
        os._exit(0)

    def outlive(self, children: list[int], seconds: float, what: str, must_end: bool = True) -> None:
        """Kills those that have not ended in that time. None may have failed before."""
        deadline, codes = now() + seconds, []
        while children and now() < deadline and not any(codes):
            time.sleep(0.01)
            for child in list(children):
                if (ended := os.waitpid(child, os.WNOHANG))[0]:
                    children.remove(child)
                    codes.append(os.waitstatus_to_exitcode(ended[1]))
        is_sound = not any(codes) and not (must_end and children)
        self.record.fact([86], is_sound, f"{what} ended with {codes}, and {len(children)} still ran")
        for child in random.sample(children, len(children)):
            os.kill(child, signal.SIGKILL)
            time.sleep(random.choice([0, 0.2]))
        for child in children:
            os.waitpid(child, 0)

    def live(self, prefix: str, world: int, goes_back: bool = False, end: int | None = None) -> None:
        life = next(self.lives)
        self.record.note("fault", text=f"life {life} of {prefix}job: {world} ranks, {goes_back=}")
        ranks = [self.start(self.rank, it, world, life, prefix, goes_back, end) for it in range(world)]
        deadline = now() + random.choice([0, 20, 20, 20])  # the others may die in `resume` or `roll_back`
        while not self.sign(life).exists() and now() < deadline:
            time.sleep(0.05)
        seconds = PATIENCE_S if end else random.uniform(0.2, 3)
        self.outlive(ranks, seconds, f"life {life}", must_end=bool(end))

    def run(self) -> None:
        world, forks = 2, []
        self.live("", world, end=1)
        for number in itertools.takewhile(
            lambda _: not (self.folder / "job-ends").exists(), itertools.count()
        ):
            world = random.choice([world] * 4 + [1, 2, 3])
            self.live("", world, goes_back=number % 3 == 2)
            if number % 6 == 4:
                forks.append(prefix := f"fork{number}.")
                self.outlive([self.start(self.fork, prefix)], PATIENCE_S, "a fork")
                self.live(prefix, world)
        for prefix in *forks[-2:], "":
            self.live(prefix, world, end=self.arrived())


def ends_in(checkpoint: embedps.torch.Checkpoint) -> list[int] | None:
    """One that `resume` has saved has no metadata."""
    if not any(checkpoint.metadata):
        return None
    ends = {int(partition): end for of_rank in checkpoint.metadata for partition, end in of_rank.items()}
    return [ends[partition] for partition in range(PARTITIONS)]


if __name__ == "__main__":
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.set_num_threads(1)
    torch.optim.SGD([nn.Parameter(torch.zeros(1))]).zero_grad()  # its first use imports much more
    Job(Path(sys.argv[1]), **json.loads(sys.argv[2])).run()
