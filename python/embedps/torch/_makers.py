"""Which thread has called `backward()`. PyTorch does not say, and with a GPU the pass ends on another."""

import gc
import sys
import threading
import traceback
from contextlib import AbstractContextManager, nullcontext
from threading import Thread
from types import FrameType
from typing import Any

import torch

from embedps._callers import on_behalf_of

_BACKWARD = torch.autograd.backward.__code__


def of_a_step() -> AbstractContextManager[None]:
    """A hook may step an optimizer in the middle of a pass, which is then for whoever has called that."""
    if torch._C._current_graph_task_id() == -1:
        return nullcontext()
    return on_behalf_of(of_backward_pass(torch._C._current_autograd_node()))


def of_backward_pass(node: object) -> set[Thread]:
    """Given a node of the pass's graph. It returns several only if it cannot tell them apart."""
    own = threading.current_thread()
    # Python has no other word for a thread that it did not start.
    if not isinstance(own, threading._DummyThread):
        return {own}
    waiting = {ident: calls for ident, top in _tops().items() if (calls := _calls_of_backward(top))}
    if len(waiting) > 1:
        # None has the node if it was made during the pass, as by a reentrant checkpoint.
        waiting = {ident: calls for ident, calls in waiting.items() if _reaches(calls, node)} or waiting
    threads = {it.ident: it for it in threading.enumerate()}
    return {threads.get(ident, own) for ident in waiting} or {own}


def is_within_another(node: object) -> bool:
    """For the end of a pass whose graph has this node. That need not come on the thread that began it."""
    if torch._C._current_autograd_node() is not None:
        return True
    if not isinstance(threading.current_thread(), threading._DummyThread):
        return False
    for top in _tops().values():
        calls = [frame for frame, _ in traceback.walk_stack(top) if frame.f_code is _BACKWARD]
        # All of a thread of autograd's are inner ones.
        if calls and _reaches(calls[:-1] if _calls_of_backward(top) else calls, node):
            return True
    return False


def _tops() -> dict[int, FrameType]:
    # Before Python 3.11.9, a collection in this call can hang the process.
    could_collect = gc.isenabled()
    gc.disable()
    try:
        return sys._current_frames()
    finally:
        if could_collect:
            gc.enable()


def _calls_of_backward(top: FrameType) -> list[FrameType]:
    """A thread of autograd's own has none that count, since it makes them for another's pass."""
    stack = [frame for frame, _ in traceback.walk_stack(top)]
    if stack[-1].f_globals.get("__name__") == torch.autograd.function.__name__:
        return []
    return [frame for frame in stack if frame.f_code is _BACKWARD]


def _reaches(calls: list[FrameType], node: object) -> bool:
    # A call that has yet to make a tuple of them has not begun its pass.
    roots = [it for call in calls if type(given := call.f_locals.get("tensors")) is tuple for it in given]
    ahead: list[Any] = [getattr(root, "grad_fn", None) or getattr(root, "node", None) for root in roots]
    seen = {None}
    while ahead:
        if (reached := ahead.pop()) is node:
            return True
        if reached not in seen:
            seen.add(reached)
            ahead += (following for following, _ in reached.next_functions)
    return False
