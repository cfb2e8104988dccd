"""How long a call waits. A timeout that the caller gave is a number of seconds, and ends the call on time.

A default one is a `WhileServing`, and ends it once a shard that it waits for has stopped making progress. The
native client alone judges that.
"""

import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import TypeAlias, TypeVar, cast


@dataclass(frozen=True)
class WhileServing:
    """It is no number, so that no sum can turn it into a deadline unnoticed."""

    stall_s: float

    def __float__(self) -> float:
        """For a step that can show no progress, such as a request to the catalog."""
        return self.stall_s


Timeout: TypeAlias = float | WhileServing
T = TypeVar("T", bound=Timeout)


def countdown(timeout: T) -> Callable[[], T]:
    """Tells what is left for each step of a call that begins now. That a step has ended is progress."""
    if isinstance(timeout, WhileServing):
        return lambda: timeout
    deadline = time.monotonic() + float(timeout)
    return lambda: cast(T, max(0.0, deadline - time.monotonic()))


def longest(timeouts: Iterable[Timeout]) -> Timeout:
    """For one call that is made for several callers. Of two that are equally long, it is the default."""
    return max(timeouts, key=lambda it: (float(it), isinstance(it, WhileServing)))


def at_least(timeout: Timeout, seconds: float) -> Timeout:
    return timeout if float(timeout) >= seconds else seconds
