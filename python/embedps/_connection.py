"""Ties a native client to a process, and to the end of that process.

A forked child gets a native client of its own when it first needs one, so it shares no session or socket with
its parent. A client that nobody closes is flushed when it is collected or its process ends.
"""

import math
import os
import sys
import weakref
from contextlib import suppress

# Unlike `atexit`, these also run when a `multiprocessing` worker ends, and never in another process.
from multiprocessing.util import Finalize
from typing import Any

from embedps import _native
from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._background import Background
from embedps._errors import Error, ShardUnavailable


class Connection:
    def __init__(self, addresses: list[str], timeout: float, max_unacknowledged: int) -> None:
        self._timeout = timeout
        self._closed = False
        # For `embedps.torch`: the number that its pushes get, and how often the client has resumed.
        self.batch: int | None = None
        self.resumes = 0
        self._first = _native.Client(addresses, timeout, max_unacknowledged)
        self._by_process: dict[int, tuple[_native.Client, Background]] = {}
        # The `Table` objects that are in use, for a restore to renew.
        self.tables: set[weakref.ref[Any]] = set()
        self._adopt(self._first)

    @property
    def native(self) -> _native.Client:
        return self._own()[0]

    @property
    def background(self) -> Background:
        return self._own()[1]

    def in_order(self, timeout: float) -> tuple[_native.Client, float]:
        """For a call that must not overtake a push in the background. Also returns the seconds left."""
        native, background = self._own()
        left_s = background.wait_for_push(timeout)
        if left_s is None:
            # If it is shards that hold the push up, this names them.
            native.flush(0.0)
            raise ShardUnavailable(f"an earlier push was still waiting to be sent after {timeout} s")
        return native, left_s

    def close(self, timeout: float) -> None:
        self._closed = True
        own = self._by_process.get(os.getpid())
        if own is None:
            return
        try:
            _close(*own, timeout)
        except KeyboardInterrupt:
            _close_or_warn(*own, 0.0)
            raise

    def _own(self) -> tuple[_native.Client, Background]:
        own = self._by_process.get(os.getpid())
        if own is not None:
            return own
        if self._closed:
            raise Error("the client is closed")
        return self._adopt(self._first.reconnect(self._timeout))

    def _adopt(self, native: _native.Client) -> tuple[_native.Client, Background]:
        own = native, Background()
        Finalize(self, _close_or_warn, (*own, DEFAULT_TIMEOUT_S), exitpriority=0)
        # Threads may race to connect. No lock settles that, because a child could inherit it locked.
        return self._by_process.setdefault(os.getpid(), own)


def warn(error: Exception) -> None:
    """For a failure that cannot be raised. It is printed, because a warning could be filtered out."""
    print(f"embedps: WARNING: pushes may be lost: {error}", file=sys.stderr, flush=True)


def _close(native: _native.Client, background: Background, timeout: float) -> None:
    try:
        left_s = background.wait_for_push(timeout)
    except Exception:
        native.close(timeout)
        raise
    try:
        native.close(left_s or 0.0)
    except Error:
        # The client's own report says more, so a push that it never got is only mentioned.
        if left_s is None:
            warn(Error("the last push was never sent"))
            with suppress(Exception):
                background.wait_for_push(math.inf)
        raise
    # A push that was still on its way to the client fails now.
    background.wait_for_push(math.inf)


def _close_or_warn(native: _native.Client, background: Background, timeout: float) -> None:
    try:
        _close(native, background, timeout)
    except (Error, ValueError) as error:
        warn(error)
    except KeyboardInterrupt:
        _close_or_warn(native, background, 0.0)
        raise
