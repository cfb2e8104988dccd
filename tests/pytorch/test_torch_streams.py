"""One CUDA stream at a time lags far behind the others, and rows and gradients still arrive as they were.

Each test fails if a copy does not wait for its data, or if memory is reused while a stream still needs it.
"""

from contextlib import nullcontext
from typing import Any

import numpy as np
import pytest

import embedps

pytest.importorskip("torch")

import torch
from torch import Tensor

from embedps.torch import Embedding, accumulate, prefetch
from embedps.torch._devices import _side_stream
from test_torch import device as device
from torch_loops import sums

STEPS, SIZE, DIM = 8, 20_000, 16
# Some tens of milliseconds, in which the host runs a whole step.
LAG_CYCLES = 60_000_000


def lag(device: str, stream: str = "compute") -> None:
    if device == "cuda":
        side = None if stream == "compute" else _side_stream(torch.device("cuda", 0), stream)
        with torch.cuda.stream(side):
            torch.cuda._sleep(LAG_CYCLES)


def own_stream(device: str) -> Any:
    return torch.cuda.Stream() if device == "cuda" else None


def spoil_free_memory(device: str) -> None:
    [torch.full((SIZE, DIM), torch.nan, device=device) for _ in range(6)]


def all_rows(table: embedps.Table) -> Tensor:
    return torch.from_numpy(table.pull(np.arange(STEPS * SIZE)))


@pytest.mark.parametrize("lagging", ["compute", "up", "down"])
def test_rows_outlast_their_batch(client: embedps.Client, name: str, device: str, lagging: str) -> None:
    """With no push to wait for, the thread gets many steps ahead of its device."""
    module = Embedding(sums(client, name, DIM, init=embedps.Normal())).to(device).requires_grad_(False)
    order, outputs = torch.randperm(STEPS * SIZE), []
    for batch in prefetch(order.split(SIZE), lambda batch: {module: batch}):
        lag(device, lagging)
        outputs.append(module(batch))
    for batch in order.split(SIZE):
        lag(device, lagging)
        outputs.append(module(batch))
    assert torch.equal(torch.cat(outputs).cpu(), all_rows(module.table)[order.repeat(2)])


@pytest.mark.parametrize("lagging", ["compute", "up", "down"])
@pytest.mark.parametrize("pushed_by", ["backward", "step", "accumulate"])
def test_gradients_outlast_their_step(
    client: embedps.Client, name: str, device: str, lagging: str, pushed_by: str
) -> None:
    module = Embedding(
        sums(client, name, DIM, init=embedps.Normal()),
        push_on_backward=pushed_by != "step",
        gradient_scale=0.5,
    ).to(device)
    optimizer = torch.optim.SGD(module.parameters(), 1.0) if pushed_by == "step" else None
    before = all_rows(module.table)
    for batch in prefetch(torch.randperm(STEPS * SIZE).split(SIZE), lambda batch: {module: batch}, depth=2):
        with accumulate(module) if pushed_by == "accumulate" else nullcontext():
            rows = module(batch)
            rows.register_hook(lambda _: lag(device, lagging))
            (rows.square().sum() / 2).backward()
        if optimizer:
            optimizer.step()
            optimizer.zero_grad()
        del rows
        spoil_free_memory(device)
    client.flush()
    assert torch.equal(all_rows(module.table), before / 2)


@pytest.mark.parametrize("is_moved", [True, False])
@pytest.mark.parametrize("pushed_by", ["backward", "step", "accumulate"])
def test_a_lookup_on_a_stream_of_its_own(
    client: embedps.Client, name: str, device: str, is_moved: bool, pushed_by: str
) -> None:
    """A gradient is computed on the stream of its forward pass, which need not be the one that pushes."""
    module = Embedding(
        sums(client, name, DIM, init=embedps.Normal()),
        push_on_backward=pushed_by != "step",
        gradient_scale=0.5,
    )
    module.to(device if is_moved else "cpu")
    optimizer = torch.optim.SGD(module.parameters(), 1.0) if pushed_by == "step" else None
    before, stream = all_rows(module.table), own_stream(device)
    for batch in torch.randperm(STEPS * SIZE).split(SIZE):
        with accumulate(module) if pushed_by == "accumulate" else nullcontext():
            with torch.cuda.stream(stream):
                rows = module(batch.to(device))
                rows.register_hook(lambda _: lag(device))
                loss = rows.square().sum() / 2
            if stream:
                torch.cuda.current_stream().wait_stream(stream)
            loss.backward()
        if optimizer:
            optimizer.step()
            optimizer.zero_grad()
        del rows, loss
        with torch.cuda.stream(stream):
            spoil_free_memory(device)
    client.flush()
    assert torch.equal(all_rows(module.table), before / 2)


def test_ids_that_are_still_being_computed(client: embedps.Client, name: str, device: str) -> None:
    module = Embedding(sums(client, name, DIM, init=embedps.Normal())).to(device).requires_grad_(False)
    order, outputs = torch.randperm(STEPS * SIZE), []

    def late(ids: Tensor) -> Tensor:
        lag(device)
        return ids - 1

    for batch in prefetch(map(late, (order + 1).to(device).split(SIZE)), lambda batch: {module: batch}):
        outputs.append(module(batch))
    assert torch.equal(torch.cat(outputs).cpu(), all_rows(module.table)[order])
