"""A task of Ray's, or a call of an actor, returns only once its process's pushes are saved.

The driver may stop the cluster or end the job as soon as it has the result, and nobody reads a worker's exit
code. Ray has no hook for the end of a task, so this wraps what a worker calls just before it sends a result.
"""

import functools
import sys
import threading
import time
import traceback
from collections.abc import Callable
from threading import Thread
from typing import Any

from embedps import _callers, _exit_code
from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._errors import PushUnconfirmed

# An async actor's methods run on these threads, while their calls end on another.
_LOOP_THREADS = "AsyncIO Thread"
# A thread that is in one of these waits for the cluster, and hears of an outage by itself.
_WAITING = {
    f"embedps.{it}" for it in ("_connection", "_handles", "_table", "torch._pulling", "torch._pushing")
}
_POLL_S = 0.01

# It returns the pushes' failures, and the outages that hold up others.
_EndCall = Callable[[], tuple[list[str], list[str]]]

# In a worker of Ray's, the threads that have pushed since the end of a call last found all pushes answered.
_pushers: set[Thread] | None = None


def note_push() -> None:
    """Call it once the client has the push."""
    if _pushers is not None:
        _pushers.update(_callers.threads())


def _end_actors_call(end_call: _EndCall) -> list[str]:
    """A thread may train beside calls that only poll it, as in Ray Train. Its failures are then its own."""
    assert _pushers is not None
    current = threading.current_thread()
    own = {current, *(it for it in threading.enumerate() if it.name.startswith(_LOOP_THREADS))}

    def answered_for() -> set[Thread]:
        """Ray starts the threads of a threaded actor outside Python, and their calls end by themselves."""
        return {it for it in _pushers.copy() if it in own or not isinstance(it, threading._DummyThread)}

    _pushers.difference_update(pushers := answered_for())
    with _callers.on_behalf_of(own):
        failures, outages = end_call()
    if outages:
        _pushers.update(pushers)
    pushers |= answered_for()
    # The main thread runs the constructor.
    is_of_others = bool(pushers) and pushers.isdisjoint({*own, threading.main_thread()})
    if (failures or outages) and is_of_others and _go_on(pushers, is_outage=not failures):
        for outage in outages:
            _exit_code.warn(outage)
        return []
    return failures + outages


def _go_on(threads: set[Thread], is_outage: bool) -> bool:
    """Whether each comes back to the client, which then tells it. Any other may have done its last work."""
    before, deadline = {it: _callers.uses(it) for it in threads}, time.monotonic() + float(DEFAULT_TIMEOUT_S)
    while True:
        for thread, uses in list(before.items()):
            frame = sys._current_frames().get(thread.ident or 0) if thread.is_alive() else None
            modules = [it.f_globals.get("__name__") for it, _ in traceback.walk_stack(frame)] if frame else []
            if _callers.uses(thread) > uses or (is_outage and not _WAITING.isdisjoint(modules)):
                del before[thread]
            # It has ended, or is an idle one of a pool.
            elif modules[:1] in ([], ["concurrent.futures.thread"]):
                return False
        if not before or time.monotonic() > deadline:
            return not before
        time.sleep(_POLL_S)


@functools.cache
def _cover(worker: Any, end_task: Callable[[], None], end_call: _EndCall) -> None:
    global _pushers
    record, _pushers = worker.record_task_log_end, set()

    def wait_and_record(*arguments: Any, **options: Any) -> None:
        # Ray calls this in a `finally`, and the task's own exception says more.
        has_failed = sys.exc_info()[1] is not None
        failures = []
        try:
            if worker.actor_id.is_nil():
                _pushers.clear()
                end_task()
            else:
                failures = _end_actors_call(end_call)
        finally:
            record(*arguments, **options)
        for failure in failures:
            _exit_code.warn(failure)
        if (failures := failures + _exit_code.take_messages()) and not has_failed:
            raise PushUnconfirmed(f"the task has ended, but {'; '.join(failures)}")

    worker.record_task_log_end = wait_and_record


def after_each(end_task: Callable[[], None], end_call: _EndCall) -> None:
    """The first reports to `_exit_code.fail`. Outside a worker of Ray's, neither is ever called."""
    module = sys.modules.get("ray._private.worker")
    if module is not None and module.global_worker.mode == module.WORKER_MODE:
        _cover(module.global_worker, end_task, end_call)
