"""A pipeline's model raises once, after a layer that sets its buffers up in its first pass."""

from collections.abc import Callable
from copy import deepcopy

import pytest

import embedps

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.ao.quantization import PerChannelMinMaxObserver

from embedps.torch import Embedding, TrainPipeline
from torch_loops import saved, sums


class Calibrated(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.scale, self.is_ready = nn.Buffer(torch.zeros(())), False

    def forward(self, rows: Tensor) -> Tensor:
        if not self.is_ready:
            self.scale.fill_(1)
            self.is_ready = True
        return rows * self.scale


class FailsOnce(nn.Module):
    def __init__(self, table: embedps.Table, layer: nn.Module) -> None:
        super().__init__()
        self.rows, self.layer = Embedding(table), layer
        self.state_at_error: dict[str, Tensor] = {}

    def forward(self, ids: Tensor) -> tuple[Tensor, None]:
        output = self.layer(self.rows(ids))
        if not self.state_at_error:
            self.state_at_error = deepcopy(self.layer.state_dict())
            raise MemoryError
        return output.flatten(), None


@pytest.mark.parametrize(
    ("layer", "expected"), [(Calibrated, -3), (PerChannelMinMaxObserver, -3), (nn.LazyBatchNorm1d, 0)]
)
def test_a_pass_is_refused_rather_than_half_undone(
    client: embedps.Client, name: str, layer: Callable[[], nn.Module], expected: int
) -> None:
    model = FailsOnce(sums(client, name), layer())
    optimizer = torch.optim.SGD(model.rows.parameters(), 1.0)
    pipeline = TrainPipeline(model, optimizer, "cpu", ids=lambda batch: {model.rows: batch})
    data = [torch.tensor([7, 8]) for _ in range(3)]
    batches = iter(data)
    with pytest.raises(MemoryError):
        pipeline.progress(batches)
    with pytest.raises(RuntimeError, match="cannot be repeated"):
        pipeline.progress(batches)
    torch.testing.assert_close(model.layer.state_dict(), model.state_at_error)
    pipeline.reset()
    batches = iter(data)
    for _ in data:
        pipeline.progress(batches)
    assert saved(client, model.rows) == expected


class Counter(nn.Module):
    count: Tensor | None

    def __init__(self, count: Tensor | None) -> None:
        super().__init__()
        self.register_buffer("count", count)

    def forward(self, rows: Tensor) -> Tensor:
        if self.count is None:
            self.count = torch.zeros(())
        self.count.data.add_(1)
        return rows


def assert_not_repeated(model: FailsOnce) -> None:
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    pipeline = TrainPipeline(model, optimizer, "cpu", ids=lambda batch: {model.rows: batch})
    with pytest.raises(MemoryError):
        pipeline.progress(batches := iter([torch.tensor([7, 8])]))
    try:
        pipeline.progress(batches)
    except RuntimeError as error:
        assert "cannot be repeated" in str(error)
    torch.testing.assert_close(model.layer.state_dict(), model.state_at_error)


def test_a_batch_counts_once_in_a_buffer_that_was_none(client: embedps.Client, name: str) -> None:
    assert_not_repeated(FailsOnce(sums(client, name), Counter(None)))


def test_a_batch_counts_once_in_a_large_buffer(client: embedps.Client, name: str) -> None:
    assert_not_repeated(FailsOnce(sums(client, name), Counter(torch.zeros(100_000))))


def test_a_pass_is_undone_if_its_backward_raises(client: embedps.Client, name: str) -> None:
    def fail_once(_: Tensor) -> None:
        hook.remove()
        raise MemoryError

    model = nn.Sequential(rows := Embedding(sums(client, name)), norm := nn.BatchNorm1d(1))
    hook, optimizer = norm.weight.register_hook(fail_once), torch.optim.SGD(model.parameters(), 1.0)
    pipeline = TrainPipeline(
        model, optimizer, "cpu", ids=lambda it: {rows: it}, custom_model_fwd=lambda it: (model(it), None)
    )
    with pytest.raises(MemoryError):
        pipeline.progress(batches := iter([torch.tensor([7, 8])]))
    pipeline.progress(batches)
    assert norm.num_batches_tracked.item() == 1
