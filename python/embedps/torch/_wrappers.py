"""Finds the innermost step of an optimizer. The steps around it may yet clip, or not call it at all."""

import inspect
import sys
import traceback
from collections.abc import Iterator
from contextlib import suppress
from types import CodeType, FunctionType, MethodType
from typing import Any

from torch.optim import Optimizer


def inside(optimizer: Any) -> list[Any]:
    """The optimizers that it wraps, as TorchRec's do."""

    def among(values: Any, depth: int) -> Iterator[Any]:
        for value in values:
            if isinstance(value, Optimizer):
                yield value
            elif depth and type(value) in (list, tuple, dict):
                yield from among(value.values() if isinstance(value, dict) else value, depth - 1)

    def kept_by(owner: Any) -> list[Any]:
        return list(among((it for key, it in vars(owner).items() if key not in ("state", "param_groups")), 2))

    return [it for it in kept_by(optimizer) if optimizer not in kept_by(it)]


def _may_call_a_step(optimizer: Any, step: Any) -> bool:
    """Whether it names a `step`, by itself or through its helpers. PyTorch's own never call another."""
    functions = [inspect.unwrap(step)]
    for function in functions:
        if not isinstance(function, FunctionType) or str(function.__module__).startswith("torch."):
            continue
        codes, reached = [function.__code__], list[Any]()
        for code in codes:
            if "step" in code.co_names:
                return True
            codes += (it for it in code.co_consts if isinstance(it, CodeType))
            for name in code.co_names:
                reached += inspect.getattr_static(optimizer, name, None), function.__globals__.get(name)
        for cell in function.__closure__ or ():
            # A cell may be empty.
            with suppress(ValueError):
                reached.append(cell.cell_contents)
        for each in reached:
            if isinstance(each, MethodType) and each.__name__ == "step":
                return True
            if isinstance(each, FunctionType) and (each := inspect.unwrap(each)) not in functions:
                functions.append(each)
    return False


def may_go_on(optimizer: Any) -> bool:
    """For a hook of a step. If that step goes on to another, such as a parent class's, it is called again."""
    if not _may_call_a_step(optimizer, type(optimizer).step):
        return False
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    calls = (it.f_locals for it in frames if it.f_globals.get("__name__") == Optimizer.__module__)
    step = next((call["func"] for call in calls if "func" in call), None)
    if step is None or not _may_call_a_step(optimizer, step):
        return False
    # PyTorch does the same to a class when it makes the first optimizer of it.
    for parent in type(optimizer).__mro__:
        is_optimizer = issubclass(parent, Optimizer) and parent is not Optimizer
        if is_optimizer and "step" in vars(parent) and not getattr(vars(parent)["step"], "hooked", False):
            hooked: Any = Optimizer.profile_hook_step(vars(parent)["step"])
            hooked.hooked, parent.step = True, hooked  # type: ignore[attr-defined]
    return True
