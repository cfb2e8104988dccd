"""Ties a native client to a process, and to the end of that process.

A forked child gets a native client of its own when it first needs one, so it shares no session or socket with
its parent. A client that nobody closes is flushed when it is collected or its process ends.
"""

import math
import weakref
from collections.abc import Callable, MutableMapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from threading import Thread, current_thread
from typing import Any

from embedps import _callers, _ending, _executors, _exit_code, _native, _ray_tasks
from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._background import Background, still_unsent
from embedps._batches import Batches
from embedps._errors import Error, PushError, ShardUnavailable
from embedps._replays import Replays
from embedps._timeouts import T, Timeout, at_least, countdown

# A forked child's first call may take so long to connect, or one that must not wait could never succeed.
_MIN_RECONNECT_S = 1.0

_connections: set["weakref.ref[Connection]"] = set()


@dataclass
class Late:
    """An error of a push in the background, which its caller would have got if it had waited."""

    error: BaseException
    # As `give_up` returned it, if the push was not sent. A flush reports that too...
    call: int | None = None
    # ...unless the error has been raised, and this is set.
    is_told_once: bool = False


@dataclass
class _Own:
    """What a connection has in one process."""

    native: _native.Client
    background: Background
    # A thread has at most one, since its next push raises it.
    late: MutableMapping[Thread, Late] = field(default_factory=weakref.WeakKeyDictionary)

    def raise_late(self, is_flush: bool = False) -> None:
        for thread in _callers.threads():
            if (late := self.late.pop(thread, None)) is not None:
                if late.call is not None and (is_flush or late.is_told_once):
                    with _callers.on_behalf_of([thread]):
                        self.native.dismiss(late.call)
                raise late.error

    def close(self, timeout: Timeout) -> None:
        self.background.refuse_pushes()
        left = self.background.wait_for_push(timeout)
        try:
            self.raise_late(is_flush=True)
        except Exception:
            self.native.close(left or 0.0)
            raise
        try:
            self.native.close(left or 0.0)
        except Error:
            # The client's own report says more, so a push that it never got is only mentioned.
            try:
                self._report_last_push()
            except Error as error:
                _exit_code.warn(_exit_code.lost(error))
            raise
        self._report_last_push()

    def _report_last_push(self) -> None:
        """One that was still on its way to the client fails once that is closed."""
        # The wait has a limit, since a signal's handler may have interrupted the holder of a lock it needs.
        if self.background.wait_for_push(float(DEFAULT_TIMEOUT_S)) is None:
            raise still_unsent(DEFAULT_TIMEOUT_S)
        self.late.pop(current_thread(), None)
        self.native.flush(0.0)

    def close_unattended(self, timeout: Timeout, is_expected: bool = False) -> None:
        """For when nothing can be raised. What the program has seen already is its own business."""
        try:
            self.native.dismiss_seen()
            self.close(timeout)
        except Exception as error:
            (_exit_code.warn if is_expected else _exit_code.fail)(_exit_code.lost(error))
        except BaseException:
            # A signal's handler has ended the wait, with Ctrl-C's exception or with `sys.exit`.
            self.close_unattended(0.0)
            raise


class Connection:
    def __init__(self, addresses: list[str], timeout: Timeout, max_unacknowledged: int) -> None:
        self._timeout = timeout
        self._closed = False
        self.batches = Batches()
        self.replays = Replays(max_unacknowledged)
        self._latest = _native.Client(addresses, timeout, max_unacknowledged)
        self.cluster = self._latest.cluster
        self._by_process: dict[tuple[int, int], _Own] = {}
        # The `Table` objects that are in use, for a restore to renew.
        self.tables: set[weakref.ref[Any]] = set()
        # Likewise the `Changes`, for `shard_of` to keep in step.
        self.changes: set[weakref.ref[Any]] = set()
        self._adopt(self._latest)

    @property
    def native(self) -> _native.Client:
        return self._own().native

    @property
    def background(self) -> Background:
        return self._own().background

    def within(self, timeout: T) -> tuple[_native.Client, T]:
        """Also returns the time left, since a forked child may have to connect first."""
        own, left = self._own_within(timeout)
        return own.native, left

    def in_order(self, timeout: T, is_flush: bool = False) -> tuple[_native.Client, T]:
        """For a call that must not overtake a push in the background. Also returns the time left."""
        own, connected = self._own_within(timeout)
        left = own.background.wait_for_push(connected)
        if left is None:
            # If it is shards that hold the push up, this names them.
            own.native.settle(0.0)
            raise still_unsent(timeout)
        own.raise_late(is_flush)
        return own.native, left

    def settle(self, timeout: T) -> tuple[_native.Client, T]:
        """As `in_order`, and waits for the pushes so far. It leaves their failures to be reported later."""
        left = countdown(timeout)
        native, _ = self.in_order(timeout)
        native.settle(left())
        return native, left()

    def push_in_background(self, send: Callable[[], Late | None], timeout: Timeout | None) -> None:
        """If this raises, the push is not accepted. Otherwise it stays its caller's.

        Without a timeout, it is queued behind the last push, and the caller does not wait for that one.
        """
        (own, left), makers = self._own_within(timeout or 0.0), _callers.threads()

        def job() -> None:
            # An earlier push's error is for the caller, and must not stop this one.
            earlier = {thread: it for thread in makers if (it := own.late.pop(thread, None))}
            with _callers.on_behalf_of(makers):
                if (late := send()) is not None:
                    own.late.update(dict.fromkeys(makers, late))
            own.late.update(earlier)

        own.native.check_pushes(False)
        own.background.push(job, lambda: timeout is None or self.in_order(left))

    def raise_late(self) -> None:
        """Raises, once, for a push of this thread that has failed since it was accepted."""
        if own := self._by_process.get(_native.this_process()):
            own.raise_late()
            own.native.check_pushes(False)

    @_exit_code.even_in_exit_handlers()
    def flush(self, timeout: Timeout) -> None:
        native, left = self.in_order(timeout, is_flush=True)
        native.flush(left)

    @_exit_code.even_in_exit_handlers()
    def close(self, timeout: Timeout) -> None:
        self._closed = True
        own = self._by_process.get(_native.this_process())
        if own is None:
            return
        try:
            own.close(timeout)
        except KeyboardInterrupt:
            own.close_unattended(0.0)
            raise

    def close_after(self, exception: BaseException, timeout: Timeout) -> None:
        """The caller must see that exception and no other. A `PushError` has told it that pushes fail."""
        self._closed = True
        if own := self._by_process.get(_native.this_process()):
            own.close_unattended(timeout, is_expected=isinstance(exception, PushError))

    def _own(self) -> _Own:
        return self._own_within(math.inf)[0]

    def _own_within(self, timeout: T) -> tuple[_Own, T]:
        own = self._by_process.get(_native.this_process())
        if own is not None:
            return own, timeout
        if self._closed:
            raise Error("the client is closed")
        left = countdown(timeout)
        connecting = min(self._timeout, at_least(timeout, _MIN_RECONNECT_S), key=float)
        own = self._adopt(self._latest.reconnect(connecting))
        # Only this one follows the cluster's nodes from here on, for this process's own children.
        self._latest = own.native
        return own, left()

    def _adopt(self, native: _native.Client) -> _Own:
        own = _Own(native, Background(native))
        _ending.close_with(self, partial(_close_unattended, weakref.ref(self), own))
        _exit_code.cover_os_exit()
        _connections.add(weakref.ref(self, _connections.discard))
        _executors.after_each_task(_flush_all_unattended)
        _ray_tasks.after_each(_flush_all_unattended, _settle_call)
        # Threads may race to connect. No lock settles that, because a child could inherit it locked.
        return self._by_process.setdefault(_native.this_process(), own)


def _close_unattended(reference: weakref.ref[Connection], own: _Own) -> None:
    """As `Client.close`, it first ends the last step. The close reports a push that fails."""
    try:
        if (connection := reference()) is not None and not connection._closed:
            with suppress(Error):
                connection.batches.end_step(close_within=DEFAULT_TIMEOUT_S)
    finally:
        own.close_unattended(DEFAULT_TIMEOUT_S)


def _open_here() -> list[Connection]:
    living = (it for reference in _connections.copy() if (it := reference()) is not None)
    return [it for it in living if not it._closed and _native.this_process() in it._by_process]


def _flush_all_unattended() -> None:
    """For when nothing can be raised. What the program has seen already is its own business."""
    for connection in _open_here():
        try:
            connection.native.dismiss_seen()
            connection.flush(DEFAULT_TIMEOUT_S)
        except Exception as error:
            _exit_code.fail(_exit_code.lost(error))


def _settle_call() -> tuple[list[str], list[str]]:
    """Returns the failures that nobody has seen, and the outages. The process keeps the unanswered pushes."""
    failures, outages = [], []
    for connection in _open_here():
        try:
            connection.native.dismiss_seen()
            connection.flush(DEFAULT_TIMEOUT_S)
        except Exception as error:
            if isinstance(error, ShardUnavailable) and not isinstance(error, PushError):
                outages.append(f"pushes are still unsaved, and are lost if this process ends: {error}")
            else:
                failures.append(_exit_code.lost(error))
    return failures, outages


def settle_all() -> None:
    """Waits for the pushes of this process's clients. Those that fail are reported as usual."""
    for connection in _open_here():
        left = connection.background.wait_for_push(DEFAULT_TIMEOUT_S)
        with suppress(ShardUnavailable):
            connection.native.settle(left or 0.0)
