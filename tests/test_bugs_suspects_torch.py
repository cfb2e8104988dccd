"""Suspicions about `embedps.torch` that proved true. Each test asserts the right behaviour, and fails today.

Cases named "control" lack the trigger, and pass. The tables have SGD with a rate of 1, so a row is minus the
sum of its gradients. Where refusing is as good as getting it right, a test accepts an error.
"""

# ruff: noqa: E501

import time
from collections.abc import Iterator
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster
from load import STALENESS_S

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.optim import SGD

from embedps.torch import Embedding, attach

IDS = torch.tensor([7])
REFUSALS = (RuntimeError, TypeError, ValueError)


def row(module: Embedding) -> float:
    embedps.Client(module.table._connection).flush(PATIENCE_S)
    return float(module.table.pull([7], PATIENCE_S).item())


@pytest.mark.open_bug(
    "A `client.batch` block in a suspended generator numbers pushes that have no block", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "suspended"])
def test_a_push_without_a_block_takes_no_number_from_a_generator(
    cluster: Cluster, name: str, way: str
) -> None:
    """A loop over a generator is left early. A later push lacks a block, and must be refused.
    If it passes for batch 9, a restart skips the batches before that."""
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        module = Embedding(client.table(name, 1))

        def stream() -> Iterator[None]:
            with client.batch(9):
                yield

        next(batches := stream())
        if way == "control":
            list(batches)
        with suppress(ValueError):
            module(IDS).backward()
        assert client.resume(module.table) == 0


class Branch(nn.Module):
    """Not every batch has the feature."""

    def __init__(self, rows: Embedding) -> None:
        super().__init__()
        self.rows, self.bias = rows, nn.Parameter(torch.zeros(1))

    def forward(self, ids: Tensor | None) -> Tensor:
        return self.bias.sum() + (0 if ids is None else self.rows(ids).sum())


def _skip_a_step(rank: int, address: str, name: str, folder: Path, way: str) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GLOO_SOCKET_IFNAME", "lo")
        meeting, patience = f"file://{folder}/meeting", timedelta(seconds=PATIENCE_S)
        distributed.init_process_group("gloo", meeting, patience, rank=rank, world_size=2)
    with embedps.connect(address) as client:
        model = Branch(Embedding(client.table(name), gradient_scale=1))
        parallel = nn.parallel.DistributedDataParallel(model, find_unused_parameters=True)
        optimizer = attach(SGD(model.parameters(), 1.0))
        scaler = torch.amp.GradScaler("cpu", enabled=way == "overflow")
        scaler.scale(
            (float("inf") if way == "overflow" else 1000) * parallel(torch.tensor([rank]))
        ).backward()
        if way == "overflow":
            scaler.step(optimizer)
            scaler.update()
        optimizer.zero_grad()
        scaler.scale(parallel(torch.tensor([2 + rank]) if rank or way == "control" else None)).backward()
        scaler.step(optimizer)
    distributed.destroy_process_group()


@pytest.mark.open_bug(
    "Gradients that `zero_grad()` has cleared can be pushed, or end the job", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "a bad batch", "overflow"])
def test_gradients_that_were_cleared_are_never_pushed_under_ddp(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, way: str
) -> None:
    """Two workers skip a step for rows 0 and 1, and call `zero_grad()`. In the next only one uses the module.
    Rows 0 and 1 must not move, and the step must not raise."""
    table = client.table(name, 1)
    torch.multiprocessing.spawn(_skip_a_step, (cluster.address, name, tmp_path, way), nprocs=2)
    time.sleep(1.5 * STALENESS_S)
    assert table.pull([0, 1, 3]).ravel().tolist() == [0, 0, -1]


@pytest.mark.open_bug(
    "Gradients that `zero_grad()` has cleared can be pushed, or end the job", but=["control"]
)
@pytest.mark.parametrize("set_to_none", [True, False], ids=["control", "zeroed"])
def test_gradients_that_were_cleared_are_never_pushed_in_one_process(
    client: embedps.Client, name: str, set_to_none: bool
) -> None:
    """A scaler skips a step that has overflowed, and the next batch does not use the module.
    That step has nothing to push, and must not raise."""
    model = Branch(Embedding(client.table(name, 1)))
    optimizer, scaler = attach(SGD(model.parameters(), 1.0)), torch.amp.GradScaler("cpu")
    for ids, weight in (IDS, 1e36), (None, 1):
        optimizer.zero_grad(set_to_none)
        scaler.scale(weight * model(ids)).backward()
        scaler.step(optimizer)
        scaler.update()
    assert row(model.rows) == 0


@pytest.mark.open_bug(
    "In a model in `.half()`, rows are pushed with their loss scale still on", but=["control"]
)
@pytest.mark.parametrize("rows", [1000, 10_000], ids=["control", "a norm over 65,504"])
def test_a_model_in_half_is_unscaled_whatever_its_norm(client: embedps.Client, name: str, rows: int) -> None:
    """A model in `.half()` has a fixed loss scale of 1,024, since a `GradScaler` refuses it. No gradient overflows.
    The rows must be unscaled with the dense layers, and move by 1."""
    module = Embedding(client.table(name, 1)).half()
    optimizer = attach(SGD(module.parameters(), 1.0))
    (1024 * module(torch.arange(rows)).float().sum()).backward()
    for parameter in module.parameters():
        parameter.grad.div_(1024)
    with suppress(*REFUSALS):
        optimizer.step()
    assert row(module) in (pytest.approx(-1, rel=1e-2), 0)
