"""A call that raises keeps its batch, and a loop that repeats it trains on each batch once."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from typing import Any

import pytest

import embedps

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.optim import SGD

from embedps.torch import Embedding, TrainPipeline
from embedps.torch._pushing import _Push
from torch_loops import IDS, saved, sums


@dataclass
class Batch:
    ids: Tensor

    def to(self, *_: Any, **__: Any) -> "Batch":
        return self


def failing(call: Callable[..., Any], *turns: int) -> Callable[..., Any]:
    counter = count()

    def fail_or_call(*arguments: Any) -> Any:
        if next(counter) in turns:
            raise embedps.ShardUnavailable("an outage")
        return call(*arguments)

    return fail_or_call


@pytest.mark.parametrize("place", ["loader", "ids", "forward", "step", "step and zero_grad", "backward"])
def test_progress_keeps_its_batch(
    client: embedps.Client, name: str, monkeypatch: pytest.MonkeyPatch, place: str
) -> None:
    rows, dense = (
        Embedding(sums(client, name), push_on_backward=place == "backward"),
        nn.Parameter(torch.zeros(())),
    )
    calls: dict[str, Callable[..., Any]] = {
        "loader": lambda it: Batch(torch.tensor([it])),
        "ids": lambda it: {rows: it.ids},
        "forward": lambda it: (rows(it.ids).sum() + dense, it.ids.item()),
    }
    if place in calls:
        calls[place] = failing(calls[place], 2, 3)
    else:
        monkeypatch.setattr(_Push, "start", failing(_Push.start, 2, 3))
    optimizer = SGD([rows.stand_in, dense], 1.0)
    pipeline = TrainPipeline(rows, optimizer, "cpu", ids=calls["ids"], custom_model_fwd=calls["forward"])
    batches, outputs = map(calls["loader"], range(8)), []
    with pytest.raises(StopIteration):
        for _ in range(20):
            try:
                outputs.append(pipeline.progress(batches))
            except embedps.ShardUnavailable:
                if "zero_grad" in place:
                    optimizer.zero_grad()
    assert outputs == [it for it in range(8) if place != "loader" or it not in (2, 3)]
    assert [-saved(client, rows, it) for it in range(8)] == [it in outputs for it in range(8)]
    assert dense.item() == -len(outputs)


def test_a_combined_step_can_be_repeated(
    client: embedps.Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    keyed = pytest.importorskip("torchrec.optim.keyed")
    dense = nn.Embedding.from_pretrained(torch.zeros(8, 1), freeze=False)
    towers = [Embedding(sums(client, f"{name}-{it}")) for it in range(2)]
    parts = [dense, *towers]
    optimizer = keyed.CombinedOptimizer(
        [
            (str(nth), keyed.KeyedOptimizerWrapper(dict(it.named_parameters()), lambda own: SGD(own, 1.0)))
            for nth, it in enumerate(parts)
        ]
    )
    monkeypatch.setattr(_Push, "start", failing(_Push.start, 1))
    torch.cat([it(IDS) for it in parts]).sum().backward()
    with pytest.raises(embedps.ShardUnavailable):
        optimizer.step()
    assert dense(IDS).item() == 0
    for steps in 1, 2:
        optimizer.step()
        assert [dense(IDS).item(), *(saved(client, it) for it in towers)] == [-steps] * 3
