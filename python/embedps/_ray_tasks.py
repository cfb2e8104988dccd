"""A task of Ray's, or a call of an actor, returns only once its process's pushes are saved.

The driver may stop the cluster or end the job as soon as it has the result, and nobody reads a worker's exit
code. Ray has no hook for the end of a task, so this wraps what a worker calls just before it sends a result.
"""

import functools
import sys
import threading
from collections.abc import Callable
from typing import Any

from embedps import _callers, _exit_code
from embedps._errors import PushUnconfirmed

# An async actor's methods run on these threads, while their calls end on another.
_LOOP_THREADS = "AsyncIO Thread"

_EndCall = Callable[[bool], list[str]]


def _end_actors_call(end_call: _EndCall) -> list[str]:
    living, current = _callers.living(), threading.current_thread()
    loops = {thread for thread in living if thread.name.startswith(_LOOP_THREADS)}
    # The main thread runs the constructor, and Ray starts the threads of a threaded actor outside Python.
    rays = loops | {threading.main_thread(), current}
    may_go_on = any(not isinstance(thread, threading._DummyThread) for thread in living - rays)
    with _callers.on_behalf_of(loops | {current}):
        return end_call(may_go_on)


@functools.cache
def _cover(worker: Any, end_task: Callable[[], None], end_call: _EndCall) -> None:
    record = worker.record_task_log_end

    def wait_and_record(*arguments: Any, **options: Any) -> None:
        # Ray calls this in a `finally`, and the task's own exception says more.
        has_failed = sys.exc_info()[1] is not None
        failures = []
        try:
            if worker.actor_id.is_nil():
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
