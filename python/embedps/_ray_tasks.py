"""A task of Ray's, or a call of an actor, returns only once its process's pushes are saved.

The driver may stop the cluster or end the job as soon as it has the result, and nobody reads a worker's exit
code. Ray has no hook for the end of a task, so this wraps what a worker calls just before it sends a result.
"""

import functools
import sys
from collections.abc import Callable
from typing import Any

from embedps import _exit_code
from embedps._errors import PushUnconfirmed


@functools.cache
def _cover(worker: Any, end_task: Callable[[], None], end_call: Callable[[], None]) -> None:
    record = worker.record_task_log_end

    def wait_and_record(*arguments: Any, **options: Any) -> None:
        # Ray calls this in a `finally`, and the task's own exception says more.
        has_failed = sys.exc_info()[1] is not None
        try:
            (end_task if worker.actor_id.is_nil() else end_call)()
        finally:
            record(*arguments, **options)
        if (failures := _exit_code.take_messages()) and not has_failed:
            raise PushUnconfirmed(f"the task has ended, but {'; '.join(failures)}")

    worker.record_task_log_end = wait_and_record


def after_each(end_task: Callable[[], None], end_call: Callable[[], None]) -> None:
    """Both must report to `_exit_code.fail`. Outside a worker of Ray's, neither is ever called."""
    module = sys.modules.get("ray._private.worker")
    if module is not None and module.global_worker.mode == module.WORKER_MODE:
        _cover(module.global_worker, end_task, end_call)
