"""A task of a `ProcessPoolExecutor` returns only once its pushes are saved, and fails if they are not.

An executor ignores its workers' exit codes, so a task's result is the only way to report a failure. It has no
hook for the end of a task, so this wraps the function with which a worker sends each result.
"""

import functools
import sys
from collections.abc import Callable
from multiprocessing import parent_process
from typing import Any

from embedps import _exit_code
from embedps._errors import PushUnconfirmed


@functools.cache
def _cover(module: Any, flush_all: Callable[[], None]) -> None:
    send = module._sendback_result

    def flush_and_send(queue: Any, task: int, result: Any = None, exception: Any = None, **more: Any) -> None:
        flush_all()
        # That includes a client that the task has left to be collected.
        if (failures := _exit_code.take_messages()) and exception is None:
            result, exception = None, PushUnconfirmed(f"the task has ended, but {'; '.join(failures)}")
        send(queue, task, result=result, exception=exception, **more)

    module._sendback_result = flush_and_send


def after_each_task(flush_all: Callable[[], None]) -> None:
    """`flush_all` must report to `_exit_code.fail`. Outside an executor's worker it is never called."""
    if parent_process() is not None and (module := sys.modules.get("concurrent.futures.process")):
        _cover(module, flush_all)
