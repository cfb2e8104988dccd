"""A job with `Checkpoints` is killed at random, and each sample counts once, whatever else happens.

The seed chooses the job, its ranks and the events, and the machine's timing where each kill falls. For more
seeds, run `EMBEDPS_JOB_SEEDS=100-130 make test-python TESTS=tests/pytorch/test_torch_random_jobs.py`.
"""

import itertools
import multiprocessing
import os
import random
from contextlib import nullcontext
from dataclasses import dataclass, replace
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, eventually
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch import distributed

from embedps.torch import Checkpoints, attach
from jobs import Model

SEEDS = range(*map(int, os.environ.get("EMBEDPS_JOB_SEEDS", "0-4").split("-")))
PARTITIONS, SAMPLES, LIVES = 4, 600, 7
# Table c gets every so many samples.
RARE = 37


@dataclass(frozen=True)
class Setup:
    folder: Path
    address: str
    # It may have the number of ranks in it. Without one, the job has no writers.
    writer: str | None
    has_offsets: bool
    merges: bool
    waits: bool
    every: int
    prefix: str = ""


def batches(setup, checkpoints, start, rank, ranks):
    """Yields each step, this rank's samples, and whether it has had all of them."""
    for step in itertools.count(start):
        if setup.has_offsets:
            arrived = range(min(SAMPLES, 4 * step + random.randrange(9)))
            available = dict.fromkeys(range(rank, PARTITIONS, ranks), arrived)
            ranges = checkpoints.offsets(step, available, most=random.randrange(2, 9))
        else:
            own = range(min(SAMPLES, 4 * step), min(SAMPLES, 4 * step + 4))
            ranges = dict.fromkeys(range(rank, PARTITIONS, ranks), own)
        ids = [partition * SAMPLES + it for partition, own in ranges.items() for it in own]
        yield step, torch.tensor(ids, dtype=torch.int64), all(it.stop == SAMPLES for it in ranges.values())


def run_rank(setup, rank, ranks, life, goes_back, environment):
    os.environ.update(environment, GLOO_SOCKET_IFNAME="lo")
    torch.set_num_threads(1)
    meeting, patience = f"file://{setup.folder}/meeting-{life}", timedelta(seconds=PATIENCE_S)
    distributed.init_process_group("gloo", meeting, patience, rank=rank, world_size=ranks)
    writer = setup.writer and setup.prefix + setup.writer.format(rank=rank, ranks=ranks)
    with embedps.connect(setup.address, PATIENCE_S, writer=writer) as client:
        model, checkpoints, optimizer = build(setup, client)
        (setup.folder / f"began-{life}").touch()
        try:
            start = checkpoints.roll_back() if goes_back and checkpoints.list() else checkpoints.resume()
        except embedps.SnapshotError as error:
            # Only an operator's change may need an operator's answer.
            if not (setup.folder / "changed").exists() or "roll_back()" not in str(error):
                raise
            start = checkpoints.roll_back()
        (setup.folder / f"trains-{life}").touch()
        for step, ids, is_done in batches(setup, checkpoints, start, rank, ranks):
            optimizer.zero_grad()
            rare = ids[ids % RARE == 0]
            (model("ab", ids, 1) + (model("c", rare, 1) if len(rare) else 0)).backward()
            distributed.all_reduce(done := torch.tensor(int(is_done)))
            with client.batch(step) if writer else nullcontext():
                optimizer.step()
            if (step + 1) % setup.every == 0:
                checkpoints.save(step + 1, wait=setup.waits)
            if done == ranks:
                break
        checkpoints.wait()
    distributed.barrier()
    os._exit(0)


def build(setup, client):
    path = setup.folder / f"{setup.prefix}job"
    model = Model(
        {
            it: client.table(setup.prefix + it, 1, optimizer=embedps.SGD(1.0), timeout=PATIENCE_S)
            for it in "abc"
        }
    )
    optimizer = attach(torch.optim.SGD(model.parameters(), 1.0), merge_ranks=setup.merges)
    return model, Checkpoints(path, client, model, optimizer, keep=4), optimizer


class Story:
    def __init__(self, seed, cluster, folder):
        self.rng = rng = random.Random(seed)
        writer = [None, "w{rank}", "w{rank}-of-{ranks}", "w{rank}"][seed % 4]
        flags = seed % 3 != 2, rng.random() < 0.4, rng.random() < 0.5
        self.setup = Setup(folder, cluster.address, writer, *flags, every=rng.choice([7, 20]))
        self.cluster, self.ranks, self.lives = cluster, rng.choice([1, 2, 3]), itertools.count()
        self.backups, self.clones, self.forks, self.backed_up = [], [], [], set()
        self.context = multiprocessing.get_context("forkserver")
        self.context.set_forkserver_preload([__name__, "torch._dynamo", "torch.distributed.checkpoint"])

    def live(self, setup, is_last=False):
        rng, life, folder = self.rng, next(self.lives), setup.folder
        self.ranks = rng.choice([self.ranks, self.ranks, 1, 2, 3])
        goes_back, sign, seconds = rng.random() < 0.15, rng.choice(["began", *["trains"] * 3]), rng.random()
        copies, others = rng.random() < 0.6, {k: it for k, it in os.environ.items() if k.startswith("XDG")}
        print(f"life {life} of {setup}: {self.ranks} ranks, {goes_back=}", flush=True)
        arguments = [(setup, it, self.ranks, life, goes_back, others) for it in range(self.ranks)]
        processes = [self.context.Process(target=run_rank, args=it) for it in arguments]

        def codes():
            return [it.exitcode for it in processes]

        try:
            for it in processes:
                it.start()
            if is_last:
                eventually(lambda: any(codes()) or None not in codes(), "the job's end", 3 * PATIENCE_S)
            else:
                eventually(lambda: any(codes()) or (folder / f"{sign}-{life}").exists(), "the job's start")
                elapse(seconds / 2, "so that the kill falls anywhere")
                if copies and sign == "trains":
                    self.copy(life)
            assert not any(codes()), f"life {life} has failed"
        finally:
            for it in processes:
                it.kill()
            for it in processes:
                it.join()
        if (folder / f"trains-{life}").exists() and not is_last:
            (folder / "changed").unlink(missing_ok=True)

    def copy(self, life):
        """While the job trains."""
        with self.cluster.connect() as client:
            self.backups.append(self.setup.folder / f"backup-{life}")
            names = [it for it in client.tables() if not it.startswith(("fork", "clone"))]
            client.snapshot(self.backups[-1], tables=names).result(PATIENCE_S)
            self.backed_up = set(names)
            self.clones.append(client.clone_table("a", f"clone-{life}").name)

    def disturb(self):
        event = self.rng.choice(["nothing", "nothing", "restore", "restore one", "swap", "recover", "fork"])
        print(event, flush=True)
        with self.cluster.connect() as client:
            if event.startswith("restore") and self.backups:
                client.restore(
                    self.rng.choice(self.backups), tables=["b"] if event == "restore one" else None
                )
            elif event == "swap" and self.clones:
                client.rename_table(self.clones.pop(), "a", swap=True)
            elif event == "recover":
                # `recover` asks about tables that were restored or swapped since the backup.
                same = [f"--same-table={it}" for it in self.backed_up.intersection(client.tables())]
                lost = next(it for it in self.cluster.nodes if it is not self.cluster.catalog_leader())
                lost.wipe()
                lost.start()
                source = ["--from", str(self.backups[-1]), *same] if self.backups else []
                self.cluster.run("recover", "--yes", "--empty", *source)
            elif event == "fork" and (checkpoints := build(self.setup, client)[1]).list():
                prefix = f"fork{len(self.forks)}."
                checkpoints.fork(prefix, self.setup.folder / f"{prefix}job")
                self.forks.append(replace(self.setup, prefix=prefix))
                return
            else:
                return
        (self.setup.folder / "changed").touch()

    def assert_each_once(self, setup):
        with self.cluster.connect() as client:
            for key in "abc":
                rows = client.table(setup.prefix + key).changes()
                wanted = np.arange(0, PARTITIONS * SAMPLES, RARE if key == "c" else 1)
                assert not rows.more and set(rows.rows.ravel()) == {1}, f"samples count twice in {key}"
                assert sorted(rows.ids) == list(wanted), f"samples are missing in {key}"


@pytest.mark.heavy
@pytest.mark.parametrize("seed", SEEDS)
def test_each_sample_counts_once(start_cluster, tmp_path, seed):
    story = Story(seed, start_cluster(2, replicas=1), tmp_path)
    for _ in range(LIVES):
        story.live(story.setup)
        story.disturb()
    for setup in story.setup, *story.forks[-1:]:
        story.live(setup, is_last=True)
        story.assert_each_once(setup)
