"""An iterator that has raised never ends as if it were complete, as a bare generator would."""

from collections.abc import Generator, Iterator
from itertools import chain
from typing import Any, TypeVar

from embedps._errors import Error

T = TypeVar("T")


class _Reading(chain):  # type: ignore[type-arg]
    """Its `__next__` is not Python code, in which Ctrl-C could lose an item without ending the generator."""

    close: Any


def stay_failed(items: Generator[T, None, None], advice: str) -> Iterator[T]:
    """Once `items` has raised, each later read raises an `Error` that begins with `advice`."""
    # Only text, since an exception's frames would keep the reading's rows alive.
    failure: str | None = "an interrupt"

    def read() -> Generator[T, None, None]:
        nonlocal failure
        try:
            yield from items
            failure = None
        except Exception as error:
            failure = repr(error)
            raise

    def refuse_if_failed() -> None:
        if failure is not None:
            raise Error(f"{advice}. It was ended by {failure}")

    def close() -> None:
        nonlocal failure
        first.close()
        failure = None

    reading = _Reading(first := read(), iter(refuse_if_failed, None))
    reading.close = close
    return reading
