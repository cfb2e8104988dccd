"""Work that a client does on threads of its own, so that a training thread need not.

Pushes are sent one at a time, so that they keep their order. The threads end soon after their last job,
and the interpreter waits for them before it exits.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, wait
from functools import partial
from typing import TypeVar

from embedps import _native
from embedps._ending import OwnThread
from embedps._errors import Error, ShardUnavailable
from embedps._timeouts import Timeout, countdown

T = TypeVar("T")
Left = TypeVar("Left", bound=Timeout)

# How long a thread waits for its next job. A process that ends may wait that long for it.
IDLE_S = 0.5

_this_thread = threading.local()


class _Threads:
    """Starts each job at once, on a thread that is idle if there is one.

    Starting a thread makes its caller wait until it runs, which takes milliseconds on a busy machine.
    """

    def __init__(self) -> None:
        self._jobs: deque[Callable[[], None]] = deque()
        self._idle = 0
        self._changed = threading.Condition()

    def start(self, job: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        with self._changed:
            if self._idle <= len(self._jobs):
                OwnThread(target=self._serve, name="embedps-background", daemon=False).start()
            self._jobs.append(partial(_run, job, future))
            self._changed.notify()
        return future

    def _serve(self) -> None:
        _this_thread.is_background = True
        _native.enter_background()
        while job := self._next_job():
            job()
            # It holds a step's rows or gradients, and keeps the connection open.
            del job

    def _next_job(self) -> Callable[[], None] | None:
        with self._changed:
            self._idle += 1
            self._changed.wait_for(lambda: self._jobs, IDLE_S)
            self._idle -= 1
            return self._jobs.popleft() if self._jobs else None


def _run(job: Callable[[], T], future: Future[T]) -> None:
    try:
        future.set_result(job())
    except BaseException as error:
        future.set_exception(error)


def still_unsent(timeout: Timeout) -> ShardUnavailable:
    return ShardUnavailable(f"an earlier push was still waiting to be sent after {float(timeout)} s")


class Background:
    """One client's, in one process."""

    def __init__(self, native: _native.Client) -> None:
        self._native = native
        # For how long callers have waited for these threads.
        self.pull_wait_s = self.push_wait_s = 0.0
        self._push: Future[None] | None = None
        # Whether that one was accepted while another was unsent.
        self._is_queued = False
        self._is_closed = False
        # A signal's handler may close the client on the thread that has it.
        self._lock = threading.RLock()
        self._threads = _Threads()

    def is_sending(self) -> bool:
        push = self._push
        return push is not None and not push.done()

    def push(self, job: Callable[[], None], wait_for_turn: Callable[[], object]) -> None:
        """Starts it once the last has ended. The job must see to it that a failure is reported."""

        def after(earlier: Future[None] | None) -> None:
            if earlier is not None:
                wait([earlier])
            job()

        while True:
            last = self._push
            wait_for_turn()
            with self._lock:
                if self._is_closed:
                    raise Error("the client is closed")
                if self._push is last:
                    self._is_queued = self.is_sending()
                    self._push = self._threads.start(partial(after, last))
                    return

    def refuse_pushes(self) -> None:
        """One that was accepted after a close had waited for the last would be lost."""
        with self._lock:
            self._is_closed = True

    def wait_for_push(self, timeout: Left) -> Left | None:
        """Returns what is left of the timeout, or nothing if it has run out."""
        push = self._push
        if push is None or push.done() or getattr(_this_thread, "is_background", False):
            return timeout
        began, left = time.monotonic(), countdown(timeout)
        ended = self._ends_within(push, timeout)
        with self._lock:
            self.push_wait_s += time.monotonic() - began
        return left() if ended else None

    def _ends_within(self, push: Future[None], timeout: Timeout) -> bool:
        """That push waits for the client's earlier ones, so their shards' progress is its own."""
        waiting = self._native.begin_wait(timeout)
        while not push.done() and (pause_s := waiting.pause()) is not None:
            wait([push], pause_s)
        return push.done()

    def pull(self, job: Callable[[], T], timeout: Timeout = math.inf) -> Future[T]:
        """Starts it beside the push so far, unless its rows could then lack over `max_unacknowledged` pushes.

        Waiting for a large push would put the two in series, and the rows would mostly lack it anyway.
        """
        earlier, is_queued = self._push, self._is_queued

        def in_order() -> T:
            if (
                earlier
                and (is_queued or self._native.is_at_lag_bound())
                and not self._ends_within(earlier, timeout)
            ):
                raise still_unsent(timeout)
            return job()

        return self._threads.start(in_order)

    def wait_for_pull(self, pull: Future[T]) -> T:
        began = time.monotonic()
        try:
            return pull.result()
        finally:
            with self._lock:
                self.pull_wait_s += time.monotonic() - began
