"""On two ranks, a node that only rank 1 needs is paused for a while."""

import os
import signal
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.optim import SGD

from embedps.torch import Embedding, TrainPipeline
from torch_loops import on_two_ranks, sums


@dataclass
class Site:
    address: str
    # Of the node to pause.
    process: int
    # By rank. Only the second is on that node.
    ids: list[int]

    def pause(self) -> None:
        """Returns once every thread has stopped."""
        os.kill(self.process, signal.SIGSTOP)
        tasks = Path(f"/proc/{self.process}/task")
        eventually(lambda: all(") T " in it.read_text() for it in tasks.glob("*/stat")), "the pause")


@pytest.fixture
def site(start_cluster: StartCluster) -> Iterator[Site]:
    cluster = start_cluster(2, replicas=1)
    node = next(it for it in cluster.nodes if it is not cluster.catalog_leader())
    with cluster.connect() as client:
        shards = sums(client, "a").shard_of(np.arange(100))
    is_on_node = np.isin(shards, [it for it in range(4) if cluster.leader(it) is node])
    assert node.process is not None
    yield Site(cluster.address, node.process.pid, [int(is_on_node.argmin()), int(is_on_node.argmax())])
    node.resume()


@dataclass
class Batch:
    ids: Tensor

    def to(self, *_: Any, **__: Any) -> "Batch":
        return self


class Towers(nn.Module):
    def __init__(self, tables: list[embedps.Table]) -> None:
        super().__init__()
        self.towers = nn.ModuleList(Embedding(it, timeout=2) for it in tables)
        self.dense = nn.Parameter(torch.zeros(1))

    def forward(self, batch: Batch) -> Any:
        return sum(it(batch.ids).sum() for it in self.towers) + self.dense.sum(), None

    def ids(self, batch: Batch) -> dict[Any, Tensor]:
        return dict.fromkeys(self.towers, batch.ids)


def _optimizer(model: nn.Module) -> Any:
    return ZeroRedundancyOptimizer(model.parameters(), SGD, lr=1)


def _fail_a_step(rank: int, site: Site) -> None:
    with embedps.connect(site.address, PATIENCE_S, max_unacknowledged=1) as client:
        model, steps, failures = Towers([sums(client, it) for it in "ab"]), 0, 0
        parallel, optimizer = nn.parallel.DistributedDataParallel(model), _optimizer(model)
        pipeline = TrainPipeline(parallel, optimizer, "cpu", ids=model.ids, depth=5)
        batches = (Batch(torch.tensor([site.ids[rank]])) for _ in range(5))
        while steps < 5:
            try:
                pipeline.progress(batches)
                steps += 1
            except embedps.ShardUnavailable:
                os.kill(site.process, signal.SIGCONT)
                failures += 1
                assert model.dense.item() == -steps, "a step that has raised has moved the dense layers"
            if (rank, steps, failures) == (1, 1, 0):
                client.flush(PATIENCE_S)
                site.pause()
        client.flush(PATIENCE_S)
        assert [it.table.pull([site.ids[rank]], PATIENCE_S).item() for it in model.towers] == [-2.5, -2.5]
        assert failures >= rank
        distributed.barrier()


def test_a_step_that_raises_has_not_moved_the_dense_layers(site: Site, tmp_path: Path) -> None:
    on_two_ranks(_fail_a_step, tmp_path, site)


def _share_a_table(rank: int, site: Site) -> None:
    with embedps.connect(site.address, PATIENCE_S) as client:
        table = client.table("shared", 1, optimizer=embedps.Adagrad(1.0))
        model = Towers([table, table])
        parallel, optimizer = nn.parallel.DistributedDataParallel(model), _optimizer(model)
        parallel(Batch(torch.tensor([rank])))[0].backward()
        optimizer.step()
        client.flush(PATIENCE_S)
        distributed.barrier()
        row = table.pull([rank], PATIENCE_S).item()
        assert row == pytest.approx(-1, rel=1e-3), f"one step of Adagrad has moved the row to {row}"


def test_modules_that_share_a_table_make_one_push(site: Site, tmp_path: Path) -> None:
    on_two_ranks(_share_a_table, tmp_path, site)


def _fail_a_lookup(rank: int, site: Site) -> None:
    with embedps.connect(site.address, PATIENCE_S) as client:
        model = Towers([sums(client, "a")])
        parallel = nn.parallel.DistributedDataParallel(model)
        pipeline = TrainPipeline(parallel, SGD(model.parameters(), 1), "cpu", ids=model.ids)
        batches = (Batch(torch.tensor([site.ids[rank]])) for _ in range(3))
        if rank == 1:
            site.pause()
        with parallel.join(), suppress(StopIteration):
            while True:
                try:
                    pipeline.progress(batches)
                except embedps.ShardUnavailable:
                    os.kill(site.process, signal.SIGCONT)
        assert model.dense.item() == -3
        distributed.barrier()


def test_one_rank_can_repeat_progress_in_a_join(site: Site, tmp_path: Path) -> None:
    on_two_ranks(_fail_a_lookup, tmp_path, site)


def _fail_an_unnamed_lookup(rank: int, site: Site) -> None:
    with embedps.connect(site.address, PATIENCE_S) as client:
        model = Towers([sums(client, "a")])
        parallel = nn.parallel.DistributedDataParallel(model)
        pipeline = TrainPipeline(parallel, SGD(model.parameters(), 1), "cpu", ids=lambda _: {})
        batches = iter([Batch(torch.tensor([site.ids[1]]))])
        site.pause()
        with pytest.raises(RuntimeError, match="cannot be repeated"), parallel.join():
            with pytest.raises(embedps.ShardUnavailable):
                pipeline.progress(batches)
            pipeline.progress(batches)
        distributed.barrier()


def test_a_pass_that_a_join_has_counted_is_not_repeated(site: Site, tmp_path: Path) -> None:
    on_two_ranks(_fail_an_unnamed_lookup, tmp_path, site)
