"""Closes what nobody has closed: when it is collected, or else after the last thread that could use it.

`atexit` does not run in a `multiprocessing` worker, so this rests on that module's finalizers, which run in
any process. But a worker forgets those that it has when it begins, and runs them before it waits for its
threads.
"""

import atexit
import os
import threading
import weakref
from collections.abc import Callable
from contextlib import ExitStack
from multiprocessing import parent_process, util

from embedps import _native


class OwnThread(threading.Thread):
    """One of the package's. The interpreter waits for it, but it keeps no client open."""


class Errand(threading.Thread):
    """One that finishes a call of the program's. A successful exit waits for it, with the clients open."""


# With each, the process that may call it, and the reference that calls it at a collection.
_open: dict[Callable[[], None], tuple[tuple[int, int], weakref.ref[object]]] = {}
_finalizer: util.Finalize | None = None


def close_with(owner: object, close: Callable[[], None]) -> None:
    """Calls `close` in this process alone. It must not hold on to `owner`.

    An exit that begins while `close` runs, on another thread or in a signal's handler, calls it again, so
    that the process does not end first.
    """
    _open[close] = _native.this_process(), weakref.ref(owner, lambda _: _close(close))
    _arm()
    # The finalizers may be over. In the main process the threads then are too.
    if util.is_exiting() and _users():
        _close_all_later()


def has_begun() -> bool:
    """Whether the process waits only for the package before it ends."""
    return not _users()


def _users() -> list[threading.Thread]:
    """The threads that keep the process alive, apart from the package's."""
    main = threading.main_thread()
    # In a child of a daemon thread, the main one is a daemon too. It stays listed when it has ended.
    users = [main] if main.is_alive() else []
    others = (
        it for it in threading.enumerate() if not (it is main or it.daemon or isinstance(it, OwnThread))
    )
    # One that was made before a fork never counts as alive after it.
    return users + [it for it in others if it.ident is not None]


def _arm(_: object = None) -> None:
    """The last one may have been forgotten, or be of the parent and so do nothing."""
    global _finalizer
    last, _finalizer = _finalizer, util.Finalize(None, _at_exit, exitpriority=0)
    if last is not None:
        last.cancel()


def _at_exit() -> None:
    if not any(process == _native.this_process() for process, _ in _open.copy().values()):
        return
    # The main process has waited for its threads. If any are left, a signal has ended that wait for good.
    if parent_process() is None or set(_users()) <= {threading.current_thread()}:
        close_all()
    else:
        # To wait here would be for ever, since a pool's threads are told to end only after the finalizers.
        _close_all_later()


def _close_all_later() -> None:
    def wait_and_close() -> None:
        while users := _users():
            users[0].join()
        close_all()

    try:
        OwnThread(target=wait_and_close, name="embedps-closing", daemon=False).start()
    except RuntimeError:
        close_all()


def close_early() -> None:
    """For an exit that waits for none of the program's threads."""
    if (this := threading.current_thread()) is not threading.main_thread():
        # The main thread may now fail on a closed client, and must not end the process with its own code.
        atexit.register(this.join)
    try:
        for thread in threading.enumerate():
            if isinstance(thread, Errand) and thread is not this and thread.is_alive():
                thread.join()
    finally:
        close_all()


def close_all() -> None:
    # Ctrl-C in one does not leave the others' failures untold.
    with ExitStack() as closing:
        for close in _open.copy():
            closing.callback(_close, close)


def _close(close: Callable[[], None]) -> None:
    try:
        if (entry := _open.get(close)) and entry[0] == _native.this_process():
            close()
    finally:
        _open.pop(close, None)


os.register_at_fork(after_in_child=_native.note_fork)
util.register_after_fork(OwnThread, _arm)
