"""Whose push it is. Each thread is a caller, and is told of its own failures whoever else has been."""

import threading
import weakref
from collections.abc import Collection, Iterator, MutableMapping
from contextlib import contextmanager
from threading import Thread

from embedps import _native

_callers: MutableMapping[Thread, _native.Caller] = weakref.WeakKeyDictionary()
_this_thread = threading.local()


def threads() -> Collection[Thread]:
    """Those for which this thread now works. That is itself, unless it is in `on_behalf_of`."""
    return getattr(_this_thread, "works_for", None) or [threading.current_thread()]


def current() -> list[_native.Caller]:
    """The native module asks this at each push and flush."""
    return [_callers.setdefault(thread, _native.Caller()) for thread in threads()]


def living() -> set[Thread]:
    """The threads that have used a client, and still run."""
    return {thread for thread in list(_callers) if thread.is_alive()}


@contextmanager
def on_behalf_of(others: Collection[Thread]) -> Iterator[None]:
    outer, _this_thread.works_for = getattr(_this_thread, "works_for", None), others
    try:
        yield
    finally:
        _this_thread.works_for = outer
