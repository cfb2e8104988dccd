"""A stand-in's size can be counted and shown. Nothing that trains is computed from it in silence."""

import json
import logging
import math
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest

import embedps

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding
from test_torch_right_or_refused import LR, compare, step
from torch_loops import IDS, row
from torch_loops import counter as counter


def weight(model: Any) -> Any:
    return next(model.rows.parameters())


def total(model: Any) -> Any:
    return sum(it.numel() for it in model.parameters())


LIMITS: dict[str, Callable[[Any], float]] = {
    "control": lambda model: 0.01 * 400,
    "a share": lambda model: 0.01 * weight(model).numel(),
    "a sum": lambda model: 0.2 * total(model) ** 0.5,
    "a share of a sum": lambda model: 0.01 * total(model),
    "a root of a sum": lambda model: 0.2 * math.sqrt(total(model)),
    "a root by numpy": lambda model: 0.2 * np.sqrt(total(model)),
    "a root by torch": lambda model: 0.2 * torch.tensor(total(model)).sqrt(),
    "the rows": lambda model: 0.04 * weight(model).shape[0],
    "the length": lambda model: 0.04 * len(weight(model)),
    "the shape's product": lambda model: 0.01 * np.prod(weight(model).size()),
    "the shape's count": lambda model: 0.01 * weight(model).shape.numel(),
    "an int": lambda model: 0.01 * int(total(model)),
    "rounded": lambda model: 1 + round(0.01 * total(model)),
    "at least": lambda model: max(1.0, 0.01 * total(model)),
    "a choice": lambda model: 4.0 if weight(model).numel() > 100 else 1.0,
    "finite values": lambda model: 0.01 * weight(model).grad.isfinite().sum(),
    "values that are numbers": lambda model: 0.01 * (~weight(model).grad.isnan()).sum(),
    "the values of a test": lambda model: 0.01 * weight(model).grad.isnan().numel(),
}


@pytest.mark.parametrize("way", LIMITS)
@pytest.mark.parametrize("clip", [nn.utils.clip_grad_norm_, nn.utils.clip_grad_value_])
def test_a_limit_from_the_size_is_right_or_refused(
    client: embedps.Client, name: str, way: str, clip: Any
) -> None:
    def loop(model: Any) -> None:
        optimizer = SGD(model.parameters(), LR)
        # Only a few rows have a gradient, and a pass comes between the limit and its use.
        (10 * model(torch.arange(3))).backward()
        limit = LIMITS[way](model)
        (10 * model(torch.arange(3))).backward()
        clip(model.parameters(), limit)
        optimizer.step()

    compare(client, name, way, loop)


@pytest.mark.parametrize("root", [lambda it: it**0.5, math.sqrt])
def test_a_rate_from_the_size_is_right_or_refused(client: embedps.Client, name: str, root: Any) -> None:
    def loop(model: Any) -> Any:
        optimizer = SGD(
            [{"params": [weight(model)]}, {"params": [model.bias], "lr": 1 / root(total(model))}], LR
        )
        model().backward()
        optimizer.step()
        return model.bias.data

    compare(client, name, "a rate", loop)


@pytest.mark.parametrize("formula", [lambda loss, size: loss / size, lambda loss, size: 0.01 * size * loss])
def test_a_loss_from_the_size_is_right_or_refused(client: embedps.Client, name: str, formula: Any) -> None:
    compare(client, name, "a loss", lambda model: step(Scaled(model, formula)))


class Scaled(nn.Module):
    def __init__(self, model: nn.Module, formula: Any) -> None:
        super().__init__()
        self.model, self.formula = model, formula

    def forward(self) -> Any:
        return self.formula(self.model(), total(self.model))


def in_words(count: Any) -> str:
    for unit in "", "K", "M":
        if abs(count) < 1000:
            return f"{count:.1f}{unit}"
        count /= 1000.0
    return f"{count:.1f}G"


def test_a_program_that_logs_its_size_trains_and_clips(
    counter: Embedding, caplog: pytest.LogCaptureFixture
) -> None:
    model = nn.ModuleList([counter, nn.Linear(1, 1000)])
    count, trainable = total(model), sum(np.prod(it.size()) for it in model.parameters() if it.requires_grad)
    assert f"{count} {count:,} {count / 1e3:.1f}K {100.0 * trainable / count:.0f}%" == "2001 2,001 2.0K 100%"
    assert json.dumps({"all": count, "K": round(count * 1e-3, 1)}) == '{"all": 2001, "K": 2.0}'
    assert (in_words(count), str(4 * count // 1024), str(counter.stand_in.shape)) == (
        "2.0K",
        "7",
        "torch.Size([1, 1])",
    )
    logging.getLogger(__name__).warning("%d, %s, %.1fK", count, count, count / 1e3)
    assert caplog.messages == ["2001, 2001, 2.0K"]
    optimizer = SGD(model.parameters(), 1.0)
    (8 * counter(IDS)).backward()
    assert counter.stand_in.numel() > 0 and counter.stand_in.grad.shape == counter.stand_in.shape
    counter.stand_in.grad /= 2
    nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    assert row(counter) == pytest.approx(-1)


def test_the_values_that_are_not_finite_can_be_counted(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    counter(torch.arange(3)).backward(torch.tensor([[torch.nan], [torch.inf], [torch.inf]]))
    grad = counter.stand_in.grad
    assert (~grad.isfinite()).sum() == (grad.isnan() | grad.isinf()).float().sum() == 3
    assert not torch.all(torch.isfinite(grad)) and torch.any(grad.isnan()) and not grad.isnan().all()
    optimizer.zero_grad()
