"""The handle of a call that goes on in the background."""

import math
from collections.abc import Callable
from typing import Generic, TypeVar

from embedps import _native
from embedps._connection import Connection
from embedps._errors import Error

T = TypeVar("T")


class Handle(Generic[T]):
    """A push, a prefetch or a snapshot under way. It is used like a `concurrent.futures.Future`.

    A `TimeoutError` from it means "not yet": the client keeps trying, and you may wait again.
    """

    def __init__(
        self,
        connection: Connection,
        native: _native.Ack | _native.Pull | _native.Transfer,
        collect: Callable[[], T],
        failure: _native.Failure | None = None,
    ) -> None:
        # A connection that nothing holds on to is closed.
        self._connection = connection
        self._native = native
        self._collect = collect
        self._failure = failure
        self._results: list[T] = []

    def done(self) -> bool:
        """Whether the call has ended, well or not."""
        return self._native.wait(0.0)

    def result(self, timeout: float | None = None) -> T:
        """Waits for the rows of a prefetch, or until a push is saved on every shard that it touched.

        Raises:
            TimeoutError: The call is still under way after `timeout` seconds.
            PushError: The push was refused or left in doubt on some shard.
        """
        self._wait(timeout)
        self._check()
        if not self._results:
            self._results.append(self._collect())
        return self._results[0]

    def exception(self, timeout: float | None = None) -> Error | None:
        """Waits like `result`, and returns what that would raise once the call has ended."""
        self._wait(timeout)
        try:
            self._check()
        except Error as error:
            return error
        return None

    def _check(self) -> None:
        if self._failure:
            self._failure.mark_known()
        self._native.check()

    def _wait(self, timeout: float | None) -> None:
        if not self._native.wait(math.inf if timeout is None else timeout):
            why = self._connection.native.unanswered() if isinstance(self._native, _native.Ack) else ""
            raise TimeoutError(f"not done after {timeout} s; the client keeps trying{why and ': '}{why}")
