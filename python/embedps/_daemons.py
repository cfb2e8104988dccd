"""In a daemonic process, a push returns only once it is saved.

The parent ends such a process without notice, as `with multiprocessing.Pool()` does after the last result. No
code runs then, so nothing could flush, and nobody would hear of a failure.
"""

from collections.abc import Callable
from multiprocessing import current_process

from embedps._errors import Error, PushUnconfirmed


def confirm(wait: Callable[[], object]) -> None:
    """Calls `wait` in such a process alone. An `Error` would tell the caller that nothing was sent."""
    if current_process().daemon:
        try:
            wait()
        except (Error, TimeoutError) as error:
            raise PushUnconfirmed(
                f"a push of this daemonic process was sent, but is not known to be saved: {error}"
            ) from error
