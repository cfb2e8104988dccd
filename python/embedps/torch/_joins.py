"""Watches every `Join`, since PyTorch tells neither that one has ended nor that a rank has left its loop."""

import weakref
from contextvars import ContextVar
from functools import wraps
from typing import Any

from torch.distributed.algorithms.join import Join

_joined: weakref.WeakSet[Any] = weakref.WeakSet()
_has_run_out = ContextVar("has_run_out", default=False)


def watch() -> None:
    enter, leave = Join.__enter__, Join.__exit__

    @wraps(enter)
    def note_and_enter(join: Any) -> Any:
        if join._enable:
            _joined.update(join._joinables)
        return enter(join)

    @wraps(leave)
    def note_and_leave(join: Any, *error: Any) -> Any:
        before = _has_run_out.set(True)
        try:
            return leave(join, *error)
        finally:
            _has_run_out.reset(before)
            _joined.difference_update(join._joinables)

    Join.__enter__, Join.__exit__ = note_and_enter, note_and_leave


def is_joined(parallel: Any) -> bool:
    return parallel in _joined


def has_run_out() -> bool:
    """Whether this rank only shadows the others. It may then step, as ZeRO does, but has no batch."""
    return _has_run_out.get()
