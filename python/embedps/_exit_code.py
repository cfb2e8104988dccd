"""A failure that cannot be raised is printed, and keeps its process from exiting with 0."""

import functools
import operator
import os
import sys
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from types import ModuleType
from typing import NoReturn

from embedps import _ending, _native
from embedps._errors import PushError

# Of the failures that the program has no way to learn of, each with its process.
_messages: deque[tuple[tuple[int, int], str]] = deque(maxlen=16)


def warn(message: str) -> None:
    """It is printed, because a warning could be filtered out."""
    print(f"embedps: WARNING: {message}", file=sys.stderr, flush=True)


def fail(message: str, failure: _native.Failure | None = None) -> None:
    """The exit code is left alone if `failure` is marked as known by then."""
    (failure or _native.Failure()).occur()
    if failure is None:
        _messages.append((_native.this_process(), message))
    warn(message)


def take_messages() -> list[str]:
    """Of this process's failures since the last call, for a caller that has another way to report them."""
    taken = [_messages.popleft() for _ in range(len(_messages))]
    return [message for process, message in taken if process == _native.this_process()]


@contextmanager
def even_in_exit_handlers() -> Iterator[None]:
    """Python only prints what such a handler raises, as with `atexit.register(client.close)`."""
    try:
        yield
    except PushError as error:
        if _ending.has_begun():
            fail(lost(error))
        raise


def lost(error: Exception) -> str:
    return f"pushes may be lost: {error}"


@functools.cache
def cover_os_exit() -> None:
    """`os._exit(0)` claims success, so it closes the clients as a normal exit does.

    Any other code waits for nothing, as a watchdog needs. A forked `multiprocessing` child leaves this way
    too, with a code chosen before its threads ended.
    """
    leave = os._exit

    def close_and_leave(status: int) -> NoReturn:
        is_success = operator.index(status) % 256 == 0
        try:
            if is_success:
                _ending.close_early()
        except BaseException as error:
            fail(f"pushes or a snapshot may be lost, because the exit was cut short by {error!r}")
        finally:
            leave(_native.exit_code(status))

    # So that it is pickled as the function that it replaces.
    close_and_leave.__module__, close_and_leave.__qualname__ = "os", "_exit"
    # Also where it has been imported already, as by `from os import _exit`. Looking must load no lazy module.
    for module in [it for it in list(sys.modules.values()) if issubclass(type(it), ModuleType)]:
        names = object.__getattribute__(module, "__dict__")
        names.update({name: close_and_leave for name, it in names.copy().items() if it is leave})
    os._exit = close_and_leave
