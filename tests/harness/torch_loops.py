"""What the tests of PyTorch's training loops share. A row is minus the sum of its gradients."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
import torch
from torch import Tensor, distributed

import embedps
from cluster import PATIENCE_S, Cluster
from devices import use_device
from embedps.torch import Embedding

IDS = torch.tensor([7])
REFUSALS = (RuntimeError, TypeError, ValueError)


def sums(client: embedps.Client, name: str, dim: int = 1, **definition: Any) -> embedps.Table:
    return client.table(name, dim, optimizer=embedps.SGD(1.0), **definition)


def pushing(table: embedps.Table, **options: Any) -> Embedding:
    return Embedding(table, push_on_backward=True, **options)


@pytest.fixture
def counter(client: embedps.Client, name: str) -> Embedding:
    """An optimizer's step pushes it."""
    return Embedding(sums(client, name))


@pytest.fixture
def pusher(client: embedps.Client, name: str) -> Embedding:
    """Each backward pass pushes it."""
    return pushing(sums(client, name))


@pytest.fixture
def ids(device: str) -> Tensor:
    return torch.tensor([7], device=device)


def new_scaler(**options: Any) -> Any:
    return torch.amp.GradScaler(torch.get_default_device().type, **options)


def saved(client: embedps.Client, module: Embedding, row: int = 7) -> float:
    client.flush(PATIENCE_S)
    return float(module.table.pull([row], PATIENCE_S).item())


def row(module: Embedding) -> float:
    return saved(embedps.Client(module.table._connection), module)


@contextmanager
def right_or_refused(client: embedps.Client, module: Embedding, expected: float) -> Iterator[None]:
    """The block moves row 7 by `expected`, or raises and leaves it alone."""
    before = saved(client, module)
    try:
        yield
    except REFUSALS as error:
        # These would be mistakes of the test.
        assert "given no optimizer" not in str(error) and "nothing would push" not in str(error)
        expected = 0
    moved = saved(client, module) - before
    assert moved == pytest.approx(expected, rel=1e-3), f"the row has moved by {moved}, not {expected}"


def step(optimizer: Any, module: Any, gradient: float = 1.0) -> None:
    optimizer.zero_grad()
    (gradient * module(IDS)).sum().backward()
    optimizer.step()


def on_two_ranks(work: Callable[..., None], folder: Path, *arguments: Any) -> None:
    torch.multiprocessing.spawn(_rank, (work, folder, arguments), nprocs=2)


def _rank(rank: int, work: Callable[..., None], folder: Path, arguments: tuple[Any, ...]) -> None:
    use_device()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GLOO_SOCKET_IFNAME", "lo")
        meeting, patience = f"file://{folder}/meeting", timedelta(seconds=PATIENCE_S)
        distributed.init_process_group("gloo", meeting, patience, rank=rank, world_size=2)
    work(rank, *arguments)
    distributed.destroy_process_group()


@contextmanager
def paused(cluster: Cluster) -> Iterator[None]:
    cluster.nodes[0].pause()
    try:
        yield
    finally:
        cluster.nodes[0].resume()
