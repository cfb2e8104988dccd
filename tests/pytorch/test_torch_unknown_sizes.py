"""A stand-in's size can be counted and recorded, and a limit by hand that follows a count raises."""

import json
import logging
import math
import sqlite3
from collections.abc import Callable
from contextlib import closing
from typing import Any

import numpy as np
import pytest

import embedps

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding
from test_torch_right_or_refused import LR, compare
from torch_loops import IDS, row
from torch_loops import counter as counter


def weight(model: Any) -> Any:
    return next(model.rows.parameters())


def total(model: Any) -> Any:
    return sum(it.numel() for it in model.parameters())


# Python evaluates these without asking the size.
FROM_COUNTS: dict[str, Callable[[Any], float]] = {
    "a share": lambda model: 0.01 * weight(model).numel(),
    "a sum": lambda model: 0.2 * total(model) ** 0.5,
    "a share of a sum": lambda model: 0.01 * total(model),
    "a root of a sum": lambda model: 0.2 * math.sqrt(total(model)),
    "a root by numpy": lambda model: 0.2 * np.sqrt(total(model)),
    "a root by torch": lambda model: 0.2 * torch.tensor(total(model)).sqrt(),
    "the length": lambda model: 0.04 * len(weight(model)),
    "an int": lambda model: 0.01 * int(total(model)),
    "rounded": lambda model: 1 + round(0.01 * total(model)),
    "at least": lambda model: max(1.0, 0.01 * total(model)),
    "a choice": lambda model: 4.0 if weight(model).numel() > 100 else 1.0,
}
FROM_TESTS: dict[str, Callable[[Any], float]] = {
    "finite values": lambda model: 0.01 * weight(model).grad.isfinite().sum(),
    "values that are numbers": lambda model: 0.01 * (~weight(model).grad.isnan()).sum(),
    "the values of a test": lambda model: 0.01 * weight(model).grad.isnan().numel(),
}
LIMITS = {"control": lambda model: 0.01 * 400, **FROM_COUNTS, **FROM_TESTS}
CLIPS = nn.utils.clip_grad_norm_, nn.utils.clip_grad_value_
BY_HAND: dict[str, Callable[[Any, Any], Any]] = {
    "a clamp": lambda parameters, limit: [it.grad.clamp_(-limit, limit) for it in parameters],
    "each by norm": lambda parameters, limit: [nn.utils.clip_grad_norm_(it, limit) for it in parameters],
    "a factor": lambda parameters, limit: [it.grad.div_(limit) for it in parameters],
}


def clipped_step(model: Any, limit_of: Any, clip: Any, is_limit_early: bool) -> None:
    optimizer = SGD(model.parameters(), LR)
    # Only a few rows have a gradient.
    (10 * model(torch.arange(3))).backward()
    limit = limit_of(model)
    if is_limit_early:
        (10 * model(torch.arange(3))).backward()
    clip(model.parameters(), limit)
    optimizer.step()


@pytest.mark.parametrize("way", LIMITS)
@pytest.mark.parametrize("clip", BY_HAND)
def test_a_limit_by_hand_after_a_count_is_right_or_refused(
    client: embedps.Client, name: str, way: str, clip: str
) -> None:
    compare(client, name, way, lambda model: clipped_step(model, LIMITS[way], BY_HAND[clip], False))


@pytest.mark.parametrize("way", ["control", *FROM_TESTS])
@pytest.mark.parametrize("clip", CLIPS)
def test_a_limit_from_the_finite_values_is_right_or_refused(
    client: embedps.Client, name: str, way: str, clip: Any
) -> None:
    compare(client, name, way, lambda model: clipped_step(model, LIMITS[way], clip, True))


@pytest.mark.parametrize(
    ("clip", "is_count_early"), [*((it, False) for it in CLIPS), *((it, True) for it in BY_HAND.values())]
)
def test_a_log_of_the_count_does_not_hinder_clipping(
    client: embedps.Client, name: str, clip: Any, is_count_early: bool
) -> None:
    def limit_after_log(model: Any) -> float:
        logging.getLogger(__name__).info("%.1fM parameters", total(model) / 1e6)
        return 4.0

    compare(client, name, "control", lambda model: clipped_step(model, limit_after_log, clip, is_count_early))


def test_a_count_is_an_int_that_any_library_takes(counter: Embedding) -> None:
    default = json.JSONEncoder.default
    for count, shown in (total(nn.ModuleList([counter, nn.Linear(1, 1)])), 3), (counter.stand_in.numel(), 1):
        assert isinstance(count, int) and count < 5_000_000 and json.dumps(count, default=str) == str(shown)
        assert torch.tensor(count).dtype == torch.int64 and np.array([count]).dtype == np.int64
        with closing(sqlite3.connect(":memory:")) as database:
            assert database.execute("select ?", (count,)).fetchone() == (shown,)
    assert type(counter.stand_in.shape) is torch.Size and json.JSONEncoder.default is default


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
    counter.stand_in.grad /= 2
    assert counter.stand_in.numel() > 0 and counter.stand_in.grad.shape == counter.stand_in.shape
    nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    assert row(counter) == pytest.approx(-1)


def test_the_values_that_are_not_finite_can_be_counted(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    counter(torch.arange(3)).backward(torch.tensor([[torch.nan], [torch.inf], [torch.inf]]))
    grad = counter.stand_in.grad
    assert (~grad.isfinite()).sum() == (grad.isnan() | grad.isinf()).float().sum() == 3
    assert not torch.all(torch.isfinite(grad)) and torch.any(grad.isnan()) and not grad.isnan().all()
    assert grad.isnan().cpu().max() and not grad.isfinite().detach().view(-1).min()
    optimizer.zero_grad()
