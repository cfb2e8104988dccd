"""A step that `attach` has declared plain cannot clip or skip: it raises before the rows have moved."""

from collections.abc import Callable
from typing import Any

import pytest

pytest.importorskip("torch")

import torch
from torch import nn

from embedps.torch import Embedding, attach
from test_torch_optimizers import Custom, train
from torch_loops import counter as counter
from torch_loops import row

CLIPS: dict[str, Callable[[Any], Any]] = {
    "by norm": lambda p: (nn.utils.clip_grad_norm_([p], 1.0), p.sub_(p.grad)),
    "by value": lambda p: (nn.utils.clip_grad_value_([p], 1.0), p.sub_(p.grad)),
    "a clamp": lambda p: p.sub_(p.grad.clamp(-1, 1)),
    "a clamp after the decay": lambda p: p.sub_(p.grad.data.add(p, alpha=0.1).clamp_(-1, 1)),
    "a norm by hand": lambda p: p.sub_(p.grad / p.grad.pow(2).sum().sqrt().clamp(min=1)),
    "a factor from before the step": lambda p: p.sub_(p.grad.data.mul_(0.2)),
    "many at once": lambda p: torch._foreach_clamp_max_([p.grad], 1.0),
    "a skip": lambda p: p.grad.abs().max() > 1 or p.sub_(p.grad),
}


@pytest.mark.parametrize("way", CLIPS)
@pytest.mark.parametrize("warm_up", [0, 2])
def test_a_declared_step_that_clips_pushes_nothing(counter: Embedding, way: str, warm_up: int) -> None:
    algorithms = [lambda p: p.sub_(p.grad)] * warm_up + [CLIPS[way]]
    optimizer = attach(Custom(counter.parameters(), lambda p, *_: algorithms.pop(0)(p)), plain=True)
    train(optimizer, counter, warm_up)
    with pytest.raises(RuntimeError, match="before the step"):
        train(optimizer, counter, 1)
    with pytest.raises(RuntimeError, match="until zero_grad"):
        optimizer.step()
    assert row(counter) == -5 * warm_up


def lion(parameter: Any, state: Any, _: Any) -> None:
    state["mean"] = 0.9 * state.get("mean", torch.zeros_like(parameter.grad)) + 0.1 * parameter.grad
    parameter.add_(state["mean"].sign(), alpha=-0.1)


def lamb(parameter: Any, state: Any, _: Any) -> None:
    mean, square = (state.setdefault(it, torch.zeros_like(parameter.grad)) for it in ("mean", "square"))
    mean.lerp_(parameter.grad, 0.1)
    square.mul_(0.99).addcmul_(parameter.grad, parameter.grad, value=0.01)
    update = mean / (square.sqrt() + 1e-6)
    parameter.sub_(update * parameter.norm().clamp(0, 10) / (update.norm() + 1e-6))


@pytest.mark.parametrize("algorithm", [lion, lamb])
def test_a_declared_algorithm_trains_after_the_loops_clipping(counter: Embedding, algorithm: Any) -> None:
    optimizer = attach(Custom(counter.parameters(), algorithm), plain=True)
    optimizer.register_step_pre_hook(
        lambda *_: [nn.utils.clip_grad_norm_(counter.parameters(), 1.0), None][1]
    )
    train(optimizer, counter)
    assert row(counter) == pytest.approx(-3)
    assert {type(it) for it in optimizer.state[counter.stand_in].values()} == {torch.Tensor}
