"""A failure that cannot be raised is printed, and keeps its process from exiting with 0."""

import functools
import os
import sys

from embedps import _native


def warn(message: str) -> None:
    """It is printed, because a warning could be filtered out."""
    print(f"embedps: WARNING: {message}", file=sys.stderr, flush=True)


def fail(message: str, failure: _native.Failure | None = None) -> None:
    """The exit code is left alone if `failure` is marked as known by then."""
    (failure or _native.Failure()).occur()
    _cover_os_exit()
    warn(message)


@functools.cache
def _cover_os_exit() -> None:
    """A forked `multiprocessing` child leaves that way, with a code chosen before its threads ended."""
    leave = os._exit
    os._exit = lambda status: leave(_native.exit_code(status))
