"""Loops on two ranks do to the rows what they do in PyTorch, or raise before any wrong push."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.distributed.algorithms.join import Join
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel
from torch.optim import SGD

from embedps.torch import Embedding
from torch_loops import IDS, on_two_ranks, right_or_refused, saved, step, sums

READS: list[Callable[[list[Any]], Any]] = [
    lambda grads: nn.utils.get_total_norm(grads),
    lambda grads: sum(it.norm().item() ** 2 for it in grads),
    lambda grads: max(it.abs().max() for it in grads),
    lambda grads: torch.cat([it.flatten() for it in grads]).norm(),
]


class Sum(nn.Module):
    def __init__(self, rows: Embedding) -> None:
        super().__init__()
        self.rows, self.dense = rows, nn.Parameter(torch.zeros(1))

    def forward(self, gradient: float) -> Tensor:
        return gradient * self.rows(IDS).sum() + self.dense.sum()


def row_of_all(client: embedps.Client, model: Sum) -> float:
    """A pull has this client's last push, and so the other rank's that came before."""
    client.flush(PATIENCE_S)
    distributed.barrier()
    model.rows.table.push([7], torch.zeros(1, 1, device="cpu").numpy())
    row = saved(client, model.rows)
    distributed.barrier()
    return row


def _skip_spikes(rank: int, address: str, name: str) -> None:
    with embedps.connect(address, PATIENCE_S) as client:
        model = Sum(Embedding(sums(client, name)))
        parallel, optimizer = DistributedDataParallel(model), SGD(model.parameters(), 1.0)
        for read in READS:
            optimizer.zero_grad()
            parallel(16).backward()
            with pytest.raises(RuntimeError, match="clip_grad_norm_"):
                read([it.grad for it in model.parameters()])
        for gradient in 1, 100 if rank else 1, 16:
            optimizer.zero_grad()
            parallel(gradient).backward()
            assert all(it.grad.isfinite().all() for it in model.parameters())
            if nn.utils.clip_grad_norm_(model.parameters(), math.inf) < 10:
                optimizer.step()
        assert (row_of_all(client, model), model.dense.item()) == (-1, -1)


def test_no_worker_decides_by_its_share_of_the_gradient(cluster: Cluster, name: str, tmp_path: Path) -> None:
    on_two_ranks(_skip_spikes, tmp_path, cluster.address, name)


def _run_out(rank: int, address: str, name: str) -> None:
    with embedps.connect(address, PATIENCE_S) as client:
        model = Sum(Embedding(sums(client, name)))
        parallel = DistributedDataParallel(model)
        optimizer = ZeroRedundancyOptimizer(model.parameters(), SGD, lr=1.0)
        for early in 0, 1:
            with Join([parallel, optimizer]):
                for _ in range(1 if rank == early else 5):
                    optimizer.zero_grad()
                    parallel(200 if rank == early else 2).backward()
                    optimizer.step()
            assert row_of_all(client, model) == -105 * (early + 1)
        optimizer.zero_grad()
        parallel(1).backward()
        assert nn.utils.clip_grad_norm_(model.parameters(), 1.0).item() == pytest.approx(2**0.5)
        with (
            pytest.raises(ValueError, match="gradient_scale"),
            parallel.join(divide_by_initial_world_size=False),
        ):
            parallel(1).backward()


def test_a_rank_that_has_run_out_of_batches_pushes_no_more(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    on_two_ranks(_run_out, tmp_path, cluster.address, name)


class OnlyDecays(torch.optim.Optimizer):
    """As one that leaves out the gradient of a spike, but not its weight decay."""

    @torch.no_grad()
    def step(self) -> None:
        for parameter in self.param_groups[0]["params"]:
            parameter.mul_(0.9)


def _skip_the_gradient(rank: int, address: str, name: str) -> None:
    with embedps.connect(address, PATIENCE_S) as client:
        module = Embedding(sums(client, name))
        parallel = nn.parallel.DistributedDataParallel(module)
        with right_or_refused(client, module, 0):
            step(OnlyDecays(module.parameters(), {"lr": 1.0}), parallel)


def test_a_step_that_skips_the_gradient_pushes_on_no_rank(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    on_two_ranks(_skip_the_gradient, tmp_path, cluster.address, name)
