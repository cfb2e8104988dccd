"""Ties a native client to a process, and to the end of that process.

A forked child gets a native client of its own when it first needs one, so it shares no session or socket with
its parent. A client that nobody closes is flushed when it is collected or its process ends.
"""

import os
import sys

# Unlike `atexit`, these also run when a `multiprocessing` worker ends, and never in another process.
from multiprocessing.util import Finalize

from embedps import _native
from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._errors import Error


class Connection:
    def __init__(self, addresses: list[str], timeout: float, max_unacknowledged: int) -> None:
        self._timeout = timeout
        self._closed = False
        self._first = _native.Client(addresses, timeout, max_unacknowledged)
        self._by_process: dict[int, _native.Client] = {}
        self._adopt(self._first)

    @property
    def native(self) -> _native.Client:
        native = self._by_process.get(os.getpid())
        if native is not None:
            return native
        if self._closed:
            raise Error("the client is closed")
        return self._adopt(self._first.reconnect(self._timeout))

    def close(self, timeout: float) -> None:
        self._closed = True
        native = self._by_process.get(os.getpid())
        if native is None:
            return
        try:
            native.close(timeout)
        except KeyboardInterrupt:
            _close_or_warn(native, 0.0)
            raise

    def _adopt(self, native: _native.Client) -> _native.Client:
        Finalize(self, _close_or_warn, (native, DEFAULT_TIMEOUT_S), exitpriority=0)
        # Threads may race to connect. No lock settles that, because a child could inherit it locked.
        return self._by_process.setdefault(os.getpid(), native)


def warn(error: Error) -> None:
    """For a failure that cannot be raised. It is printed, because a warning could be filtered out."""
    print(f"embedps: WARNING: pushes may be lost: {error}", file=sys.stderr, flush=True)


def _close_or_warn(native: _native.Client, timeout: float) -> None:
    try:
        native.close(timeout)
    except Error as error:
        warn(error)
    except KeyboardInterrupt:
        _close_or_warn(native, 0.0)
        raise
