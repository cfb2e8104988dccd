"""Whose push it is. Each thread is a caller, and is told of its own failures whoever else has been."""

import threading
import weakref
from collections import Counter
from collections.abc import Collection, Iterator, MutableMapping
from contextlib import contextmanager
from threading import Thread

from embedps import _native

_callers: MutableMapping[Thread, _native.Caller] = weakref.WeakKeyDictionary()
# By the threads' identifiers, which the system uses again.
_uses = Counter[int | None]()
_this_thread = threading.local()


def threads() -> Collection[Thread]:
    """Those for which this thread now works. That is itself, unless it is in `on_behalf_of`."""
    return getattr(_this_thread, "works_for", None) or [threading.current_thread()]


def current() -> list[_native.Caller]:
    """The native module asks this at each push and flush."""
    _uses[threading.get_ident()] += 1
    return [_callers.setdefault(thread, _native.Caller()) for thread in threads()]


def uses(thread: Thread) -> int:
    """How often it has asked for its failures, as each push, pull and flush does."""
    return _uses[thread.ident]


@contextmanager
def on_behalf_of(others: Collection[Thread]) -> Iterator[None]:
    outer, _this_thread.works_for = getattr(_this_thread, "works_for", None), others
    try:
        yield
    finally:
        _this_thread.works_for = outer
