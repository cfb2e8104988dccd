"""Tells whether a step that has raised can be repeated, without any part of the model having it twice.

A wrapper may step several optimizers in turn, and need not be an `Optimizer` itself. So every optimizer
reports the end of its step, whether or not it holds a module.
"""

import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from embedps.torch import _combined
from embedps.torch._held import Held
from embedps.torch._steps import is_in_unfinished_step

_thread = threading.local()


class StepLog:
    def __init__(self, helds: Iterable[Held]) -> None:
        self._steps_before = {it: it.steps for it in helds}
        self._stepped: list[Any] = []

    @contextmanager
    def recording(self) -> Iterator[None]:
        _listen()
        outer, _thread.stepped = getattr(_thread, "stepped", None), self._stepped
        try:
            yield
        finally:
            _thread.stepped = outer

    def can_repeat(self) -> bool:
        if any(map(is_in_unfinished_step, self._steps_before)):
            return False
        moved = _parameters(self._stepped) | {
            id(held.stand_in and held.stand_in())
            for held, before in self._steps_before.items()
            if held.steps != before
        }
        return moved <= _parameters(_combined.finished_parts())


def _parameters(optimizers: Iterable[Any]) -> set[int]:
    return {id(it) for each in optimizers for group in each.param_groups for it in group["params"]}


@cache
def _listen() -> None:
    register_optimizer_step_post_hook(_note_step)


@torch.compiler.disable
def _note_step(optimizer: Any, *_: Any) -> None:
    if (stepped := getattr(_thread, "stepped", None)) is not None:
        stepped.append(optimizer)
