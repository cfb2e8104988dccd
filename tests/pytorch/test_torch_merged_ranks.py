"""With `merge_ranks`, the ranks take the Adagrad steps of one process that has the whole batch."""

import os
import signal
from contextlib import nullcontext

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S
from load import STALENESS_S
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch import distributed, nn
from torch.optim import SGD

from embedps.torch import Embedding, EmbeddingCollection, TrainPipeline, attach
from test_torch_rank_outages import Batch, Towers, _optimizer, site  # noqa: F401
from torch_loops import new_scaler, on_two_ranks, pushing, saved, step, sums

ROWS, DIMS = 50, {"a": 2, "b": 2, "wide": 3, "rare": 2}
ADAGRAD = {"optimizer": embedps.Adagrad(0.1, eps=1e-10), "init": embedps.Normal()}
# Row n has this ID.
WIDE = 2**62 + 2**33


def settle(client):
    client.flush(PATIENCE_S)
    distributed.barrier()
    elapse(1.1 * STALENESS_S, "until every rank reads the others' pushes")


class Model(nn.Module):
    def __init__(self, lookups):
        super().__init__()
        self.lookups, self.top = lookups, nn.Parameter(torch.ones(()))

    def forward(self, features):
        return sum((self.top * self.lookups[key](ids)).sin().sum() for key, ids in features.items())


class Ours(nn.ModuleDict):
    """Table "a" has two modules."""

    def __init__(self, tables):
        both = EmbeddingCollection({key: tables[key] for key in ("a", "b", "wide")})
        super().__init__({"both": both, "again": Embedding(tables["a"]), "rare": Embedding(tables["rare"])})

    def __getitem__(self, key):
        if key in self:
            return lambda ids: self._modules[key](ids + WIDE)
        return lambda ids: self.both(dict.fromkeys(("a", "b", "wide"), ids + WIDE))[key]


class Declared(torch.optim.Optimizer):
    @torch.no_grad()
    def step(self, closure=None):
        for it in self.param_groups[0]["params"]:
            if it.grad is not None:
                it.sub_(0.1 * it.grad)


def features(number, rank):
    """The ranks' batches differ in size, one is empty, and only one has the rare feature."""
    dice, size = torch.Generator().manual_seed(2 * number + rank), [30, 20 * (number != 1)][rank]
    keys = ["a", "b", "wide", "again"] + ["rare"] * ((number, rank) == (2, 1))
    return {key: torch.randint(ROWS, (size,), generator=dice) for key in keys}


def train_as_one(rank, address, name):
    for way in "separate", "merged", "writers", "scaled", "declared", "two maps":
        with embedps.connect(address, writer=f"{name}-{rank}" if way == "writers" else None) as client:
            tables = {
                key: client.table(f"{name}{way[:4].strip()}{key}", dim, **ADAGRAD)
                for key, dim in DIMS.items()
            }

            def rows(tables=tables):
                return {key: torch.from_numpy(it.pull(np.arange(ROWS) + WIDE)) for key, it in tables.items()}

            layers = {key: nn.Embedding.from_pretrained(it, freeze=False) for key, it in rows().items()}
            plain, ours = Model(nn.ModuleDict({**layers, "again": layers["a"]})), Model(Ours(tables))
            theirs = [torch.optim.Adagrad(plain.lookups.parameters(), 0.1), SGD([plain.top], 0.1)]
            parallel = nn.parallel.DistributedDataParallel(ours, find_unused_parameters=True)
            optimizer = SGD(ours.parameters(), 0.1)
            if way == "declared":
                optimizer = Declared(ours.parameters(), {"lr": 0.1})
            attach(optimizer, plain=way == "declared", merge_ranks=way != "separate")
            scaler, pushes = new_scaler(enabled=way == "scaled"), client.stats()["pushes"]
            with pytest.MonkeyPatch.context() as patch:
                if (way, rank) == ("two maps", 1):
                    shard_of = type(client._connection.native).shard_of
                    patch.setattr(
                        type(client._connection.native), "shard_of", lambda *it, of=shard_of: of(*it) // 2
                    )
                for number in range(4):
                    overflows = (way, number) == ("scaled", 1)
                    ours.zero_grad()
                    scaler.scale(parallel(features(number, rank)) * (np.inf if overflows else 1)).backward()
                    scaler.unscale_(optimizer)
                    nn.utils.clip_grad_norm_(ours.parameters(), 2.0 * (number + 1))
                    with client.batch(number) if way == "writers" else nullcontext():
                        scaler.step(optimizer)
                    scaler.update()
                    if not overflows:
                        plain.zero_grad()
                        sum(plain(features(number, it)) / 2 for it in range(2)).backward()
                        nn.utils.clip_grad_norm_(plain.parameters(), 2.0 * (number + 1))
                        for each in theirs:
                            each.step()
                    settle(client)
            gap = max((layers[key].weight - it).abs().max() for key, it in rows().items())
            assert (gap < 1e-4) == (way != "separate"), (way, gap)
            if way in ("separate", "merged"):
                distributed.all_reduce(requests := torch.tensor(client.stats()["pushes"] - pushes))
                shards = len(set(tables["a"].shard_of(np.arange(1000))))
                assert requests == shards * (4 if way == "merged" else 7)
            distributed.barrier()


def test_the_ranks_step_as_one_process(cluster, name, tmp_path):
    on_two_ranks(train_as_one, tmp_path, cluster.address, name)


def refuse(rank, address, name):
    with embedps.connect(address, writer=f"{name}-{rank}") as client:
        module = Embedding(sums(client, name))
        parallel = nn.parallel.DistributedDataParallel(module)
        optimizer = attach(SGD(module.parameters(), 1.0), merge_ranks=True)
        with pytest.raises(ValueError, match=r"ranks \[1\] are NaN"), client.batch(0):
            step(optimizer, parallel, [1.0, np.nan][rank])
        with pytest.raises(ValueError, match=r"number this step \[0, 1\]"), client.batch(rank):
            step(optimizer, parallel)
        refusal = pytest.raises(
            *[(RuntimeError,), (ValueError,)][rank], match=r"ranks \[1\]|without a number"
        )
        with refusal, nullcontext() if rank else client.batch(0):
            step(optimizer, parallel)
        with pytest.raises(ValueError, match="Join"), client.batch(0), parallel.join():
            step(optimizer, parallel)
        settle(client)
        assert saved(client, module) == 0
        distributed.barrier()

        with client.batch(0):
            optimizer.step()
        settle(client)
        assert saved(client, module) == -1
        other = Embedding(sums(client, f"{name}-{rank}"), gradient_scale=1)
        with pytest.raises(ValueError, match="same tables"):
            step(attach(SGD(other.parameters(), 1.0), merge_ranks=True), other)


def test_a_step_that_one_rank_cannot_take_raises_on_all(cluster, name, tmp_path):
    on_two_ranks(refuse, tmp_path, cluster.address, name)


def test_one_process_needs_no_group_and_a_push_in_backward_is_refused(client, name):
    module = Embedding(sums(client, name))
    step(attach(SGD(module.parameters(), 1.0), merge_ranks=True), module)
    assert saved(client, module) == -1
    module = pushing(module.table)
    with pytest.raises(ValueError, match="push_on_backward"):
        attach(SGD(module.parameters(), 1.0), merge_ranks=True)


def replay(rank, address, name):
    """In the first life, only rank 0's share of batch 2 arrives."""
    for life in range(2):
        with (
            embedps.connect(address, writer=f"{name}-{rank}") as client,
            pytest.MonkeyPatch.context() as patch,
        ):
            module = Embedding(sums(client, name), gradient_scale=1)
            optimizer = attach(SGD(module.parameters(), 1.0), merge_ranks=True)
            distributed.all_reduce(
                start := torch.tensor(client.resume(module.table)), distributed.ReduceOp.MIN
            )
            assert start == 2 * life
            for number in range(start, 3 + life):
                if (life, rank, number) == (0, 1, 2):
                    patch.setattr("embedps.torch._steps.push", lambda *_: None)
                optimizer.zero_grad()
                ((rank + 1) * 10**number * module(torch.arange(ROWS))).sum().backward()
                with client.batch(number):
                    optimizer.step()
            settle(client)
            assert set(module.table.pull(range(ROWS)).ravel()) == ({-3333} if life else {-33, -333})
            distributed.barrier()


def test_a_replay_completes_a_step_that_one_rank_has_not_pushed(cluster, name, tmp_path):
    on_two_ranks(replay, tmp_path, cluster.address, name)


def fail_a_step(rank, site, new_optimizer):  # noqa: F811
    """Both ranks have both rows, and only the one that pushes to the paused node can raise."""
    with embedps.connect(site.address, PATIENCE_S, max_unacknowledged=1) as client:
        model, steps, failures = Towers([sums(client, it) for it in "ab"]), 0, torch.tensor(0)
        parallel = nn.parallel.DistributedDataParallel(model)
        optimizer = attach(new_optimizer(model), merge_ranks=True)
        pipeline = TrainPipeline(parallel, optimizer, "cpu", ids=model.ids, depth=5)
        batches = (Batch(torch.tensor(site.ids)) for _ in range(5))
        while steps < 5:
            try:
                pipeline.progress(batches)
            except embedps.ShardUnavailable:
                os.kill(site.process, signal.SIGCONT)
                failures += 1
                assert model.dense.item() == -steps
                continue
            if (steps := steps + 1) == 1:
                settle(client)
                if rank == 0:
                    site.pause()
                distributed.barrier()
        settle(client)
        distributed.all_reduce(failures)
        assert failures >= 1
        assert [it.table.pull(site.ids).ravel().tolist() for it in model.towers] == [[-5, -5]] * 2


def plain_sgd(model):
    return SGD(model.parameters(), 1.0)


@pytest.mark.parametrize("new_optimizer", [plain_sgd, _optimizer])
def test_a_rank_repeats_its_step_alone_in_an_outage(site, tmp_path, new_optimizer):  # noqa: F811
    on_two_ranks(fail_a_step, tmp_path, site, new_optimizer)
