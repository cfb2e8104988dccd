"""In a daemonic process, a push returns only once it is saved.

The parent ends such a process without notice, as `with multiprocessing.Pool()` does after the last result. No
code runs then, so nothing could flush, and nobody would hear of a failure.
"""

import sys
from collections.abc import Callable

from embedps._errors import Error, PushesLost, PushUnconfirmed

# The others are copies of the first, which Hugging Face and Celery use. Each knows only its own workers.
_PACKAGES = "multiprocessing", "multiprocess", "billiard"


def _is_daemonic() -> bool:
    return any(sys.modules[name].current_process().daemon for name in _PACKAGES if name in sys.modules)


def confirm(wait: Callable[[], object]) -> None:
    """Calls `wait` in such a process alone. An `Error` would tell the caller that nothing was sent."""
    if _is_daemonic():
        try:
            wait()
        except (Error, PushesLost) as error:
            raise PushUnconfirmed(
                f"a push of this daemonic process was sent, but is not known to be saved: {error}"
            ) from error
