"""Starts snapshots, restores and clones, which the native module carries out on threads of their own."""

import atexit
import json
import operator
import os
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from datetime import datetime, timezone
from typing import Any

from embedps import _ending, _exit_code, _native
from embedps._connection import Connection
from embedps._errors import Error, TableNotFound
from embedps._handles import Handle
from embedps._table import Table, follow_renames, renew
from embedps._timeouts import WhileServing

# As for the commands: time enough for a shard to be rebuilt.
PATIENCE_S = 120.0

Location = str | os.PathLike[str]
# The names of the tables, the metadata as JSON, and the subfolder of dense parameters.
Contents = tuple[list[str] | None, str, str | None]
# Names, each with the origin of the table that the caller means by it.
Origins = set[tuple[str, int]]


def names_of(tables: Iterable[Table | str], timeout: float = PATIENCE_S) -> list[str]:
    """As they are now. After a rename, the name that an object was opened by may be another table's."""
    if isinstance(tables, str):
        raise TypeError(f"tables must be a list of tables or names, such as [{tables!r}]")
    given = list(tables)
    objects = [it for it in given if isinstance(it, Table) and not it._connection._closed]
    for connection in {it._connection for it in objects}:
        taken = {it.name for it in connection.native.tables(timeout)}
        follow_renames(connection)
        own = [it for it in objects if it._connection is connection]
        living = {it.name for it in own if connection.native.present(it._native)}
        if lost := taken & ({it.name for it in own} - living):
            raise TableNotFound(
                f"table {min(lost)!r} has been dropped, and another has its name; open that if you mean it"
            )
    return [it.name if isinstance(it, Table) else it for it in given]


def origins_of(connection: Connection, tables: Iterable[Table | str] | None) -> Origins:
    """Of the objects among them that are open in this cluster, by the names that `names_of` has left."""
    objects = (it for it in tables or () if isinstance(it, Table) and not it._connection._closed)
    return {(it.name, it._native.origin) for it in objects if it._connection.cluster == connection.cluster}


def cut(
    connection: Connection,
    metadata: Any,
    tables: Iterable[Table | str] | None,
    timeout: float,
    dense: str | None = None,
    meant: Iterable[tuple[str, int]] = (),
) -> str:
    contents, origins = _contents(connection, metadata, tables, dense, timeout)
    connection.flush(WhileServing(timeout))
    with _interruptible(connection.native.cut(contents, sorted(origins.union(meant)), timeout)) as transfer:
        return transfer.ticket()


def snapshot(
    connection: Connection,
    path: Location,
    metadata: Any,
    tables: Iterable[Table | str] | None,
    timeout: float,
) -> Handle[None]:
    contents, origins = _contents(connection, metadata, tables, None, timeout)
    connection.flush(WhileServing(timeout))
    return write_part(connection, path, (contents, sorted(origins)), (0, 1), timeout)


def _contents(
    connection: Connection,
    metadata: Any,
    tables: Iterable[Table | str] | None,
    dense: str | None,
    timeout: float,
) -> tuple[Contents, Origins]:
    text = json.dumps({} if metadata is None else metadata, allow_nan=False)
    if tables is None:
        return (None, text, dense), set()
    given = tables if isinstance(tables, str) else list(tables)
    names = names_of(given, timeout)
    for table in given:
        if isinstance(table, Table) and not table._connection._closed:
            # The name of a dropped table may be another's.
            table._known()
    return (names, text, dense), origins_of(connection, given)


@contextmanager
def _interruptible(transfer: _native.Transfer) -> Iterator[_native.Transfer]:
    try:
        yield transfer
    except BaseException:
        transfer.cancel()
        raise


def write_part(
    connection: Connection,
    path: Location,
    of: str | tuple[Contents, list[tuple[str, int]]],
    part: tuple[int, int],
    timeout: float,
) -> Handle[None]:
    """`of` is a ticket, or what to cut now."""
    location, (index, count) = os.fspath(path), map(operator.index, part)
    transfer = connection.native.snapshot(location, f"{index}/{count}", of, timeout)
    with _interruptible(transfer):
        transfer.wait_for_cut()
    failure, untold = _native.Failure(), threading.Lock()

    def tell() -> None:
        """Waits for the end. Whoever gets there first says what the snapshot lacks."""
        if (warning := transfer.written()) and untold.acquire(blocking=False):
            _exit_code.warn(warning)

    if _ending.has_begun():
        # As in an `atexit` handler, where the interpreter has waited for its threads already.
        _see_through(tell, location, failure)
    else:
        # The interpreter waits for this thread before it exits.
        _ending.Errand(
            target=_see_through, args=(tell, location, failure), name="embedps-snapshot", daemon=False
        ).start()
    return Handle(connection, transfer, tell, failure)


def _see_through(wait: Callable[[], None], location: str, failure: _native.Failure) -> None:
    process = _native.this_process()

    def cut_short() -> None:
        """A signal has ended the interpreter's wait for this thread."""
        if process == _native.this_process():
            _exit_code.fail(f"the snapshot to {location} has failed: the process was ended first", failure)

    atexit.register(cut_short)
    try:
        wait()
    except Error as error:
        # Nobody may be waiting for the handle, and a backup that is missing must not go unnoticed.
        _exit_code.fail(f"the snapshot to {location} has failed: {error}", failure)
    finally:
        atexit.unregister(cut_short)


def restore(
    connection: Connection,
    path: Location,
    timeout: float,
    tables: Iterable[Table | str] | None,
    part: tuple[int, int],
    drop_first: bool,
    meant: Iterable[tuple[str, int]] = (),
    prefix: str = "",
    at: datetime | None = None,
    replace: bool = False,
) -> Any:
    """Without a prefix, it fails if a name in `meant`, or a table object's, has gone to another table."""
    if at is not None and not isinstance(at, datetime):
        raise TypeError(f"at must be a datetime, not {type(at).__name__}")
    options = drop_first, prefix, replace, at and at.astimezone(timezone.utc)
    index, count = map(operator.index, part)
    given = tables if tables is None or isinstance(tables, str) else list(tables)
    location, names = os.fspath(path), None if given is None else names_of(given, timeout)
    objects = {it.name: it._was_renamed for it in given or () if isinstance(it, Table)}
    origins = origins_of(connection, given).union(it for it in meant if names is None or it[0] in names)
    if prefix:
        objects, origins = {}, set()
    # Pushes that are still under way would be refused.
    native, _ = connection.settle(WhileServing(timeout))
    arguments = location, f"{index}/{count}", (names, objects, sorted(origins)), options, timeout
    with _interruptible(native.restore(*arguments)) as transfer:
        metadata, placed, warnings, chosen = transfer.restored()
    if chosen != location:
        print(f"embedps: restored the snapshot in {chosen}", file=sys.stderr, flush=True)
    for warning in warnings:
        _exit_code.warn(warning)
    # To refuse a push under a name that has gone to another table, the map must have the restored one.
    opened = [it._native for reference in connection.tables.copy() if (it := reference()) is not None]
    present_names = {it.origin: it.name for it in placed}
    if any(present_names.get(it.origin, it.name) != it.name for it in opened):
        native.tables(timeout)
    for table in placed:
        renew(connection, table)
    return json.loads(metadata)


def clone(connection: Connection, source: Table, name: str, given: dict[str, Any], timeout: float) -> Table:
    """`given` are the parts of its definition that are not the source's."""
    definition = source._definition().with_parts(given)
    connection.flush(WhileServing(timeout))
    arguments = source._native, name, definition, list(given), timeout
    with _interruptible(connection.native.clone_table(*arguments)) as transfer:
        _, (table,), warnings, _ = transfer.restored()
    for warning in warnings:
        _exit_code.warn(warning)
    return Table(connection, table)
