"""Finds the innermost step of an optimizer. The steps around it may yet clip, or not call it at all."""

import inspect
import sys
import traceback
from collections.abc import Iterator
from typing import Any

import torch


def inside(optimizer: Any) -> list[Any]:
    """The optimizers that it wraps, as TorchRec's do."""

    def among(values: Any, depth: int) -> Iterator[Any]:
        for value in values:
            if isinstance(value, torch.optim.Optimizer):
                yield value
            elif depth and type(value) in (list, tuple, dict):
                yield from among(value.values() if isinstance(value, dict) else value, depth - 1)

    def kept_by(owner: Any) -> list[Any]:
        return list(among((it for key, it in vars(owner).items() if key not in ("state", "param_groups")), 2))

    return [it for it in kept_by(optimizer) if optimizer not in kept_by(it)]


def _calls_its_parent(step: Any) -> bool:
    code = getattr(inspect.unwrap(step), "__code__", None)
    return code is not None and {"super", "step"} <= set(code.co_names)


def _parent_of(optimizer: Any, step: Any) -> Any:
    """The class whose `step` this one calls, if there is one."""
    kinds: list[Any] = [
        it for it in type(optimizer).__mro__ if "step" in vars(it) and it is not torch.optim.Optimizer
    ]
    own = [nth for nth, it in enumerate(kinds) if inspect.unwrap(it.step) is inspect.unwrap(step)]
    return next(iter(kinds[own[-1] + 1 :]), None) if own and _calls_its_parent(step) else None


def defer_to_parent(optimizer: Any) -> bool:
    """For a hook of a step. If that step goes on to a parent class's, the hook is called again there."""
    if not _calls_its_parent(type(optimizer).step):
        return False
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    calls = (it.f_locals for it in frames if it.f_globals.get("__name__") == torch.optim.Optimizer.__module__)
    step = next((call["func"] for call in calls if "func" in call), None)
    if step is None or (parent := _parent_of(optimizer, step)) is None:
        return False
    # PyTorch does the same to a class when it makes the first optimizer of it.
    if not getattr(parent.step, "hooked", False):
        parent.step = torch.optim.Optimizer.profile_hook_step(parent.step)
        parent.step.hooked = True
    return True
