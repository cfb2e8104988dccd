"""Numbers that are kept with a table's rows, each as the position of a writer that pushes nothing else.

A position is on every shard, and goes wherever its rows go: into snapshots, clones and recovered shards.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress

import numpy as np

from embedps import _native
from embedps._connection import Connection
from embedps._errors import Error
from embedps._timeouts import Timeout


@contextmanager
def holding(connection: Connection, writer: str, timeout: Timeout) -> Iterator[_native.Client]:
    """A second client under that name. It fences the process that has had the name."""
    native = connection.native.reconnect(timeout)
    try:
        native.take_name(writer, timeout)
        yield native
    finally:
        native.close(0.0)


def put(
    connection: Connection, mark: str, tables: list[_native.Table], number: int, timeout: Timeout
) -> None:
    """The number must be higher than the one that the tables have."""
    with holding(connection, mark, timeout) as native:
        unblock(native, mark, tables, number, timeout)
        advance(native, tables, number, timeout)


def unblock(
    native: _native.Client, writer: str, tables: list[_native.Table], position: int, timeout: Timeout
) -> None:
    """For a caller who knows that the tables have none of the writer's batches from `position` on.

    A restore that could not list all writers stops every one that has no position of its own.
    """
    try:
        native.resume(tables, timeout)
    except Error as error:
        if type(error) is not Error:
            raise
        # Without the right to restore, the next `resume` says what to do.
        with suppress(Error):
            native.raise_position(writer, tables, position, timeout)


def advance(native: _native.Client, tables: list[_native.Table], position: int, timeout: Timeout) -> None:
    """Moves the client's writer on to `position`, and gives up earlier batches that only some shards have."""

    def push(some: list[_native.Table], number: int) -> bool:
        """The client refuses a number that would pass such a batch."""
        nothing = [(it, np.zeros(0, np.uint64), np.zeros((0, it.dim), np.float32)) for it in some]
        with suppress(ValueError):
            native.push(nothing, [], False, number, timeout)
            return True
        return False

    if native.resume(tables, timeout) < position and not push(tables, position - 1):
        for table in tables:
            reached = native.resume([table], timeout)
            while reached < position:
                number = position - 1
                while not push([table], number):
                    if number == reached:
                        raise Error(f"table {table.name!r} refuses this writer's batch {number}")
                    number = (reached + number) // 2
                reached = number + 1
    native.flush(timeout)
