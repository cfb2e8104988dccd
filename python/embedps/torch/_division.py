"""Refuses a replay in which the ranks divide a batch's rows in another way than when it was first pushed.

Without `merge_ranks` a writer pushes its own gradients, and with it a share of all ranks' that depends on who
they are. Shards skip what a writer has pushed before, so a change would lose or double some gradients.
So a rank that merges keeps a mark on its tables that identifies its group. One that never has keeps none.
"""

import json
import re
import weakref
import zlib
from collections.abc import MutableMapping
from contextlib import suppress
from dataclasses import dataclass, field

from embedps import _native
from embedps._connection import Connection
from embedps._errors import Error
from embedps._timeouts import Timeout
from embedps.torch import _marks
from embedps.torch._ranks import Ranks

# A mark is the group's number, or 0 for no group, plus this for each time that it has changed.
_CHANGE = 1 << 32
# So long may the making of a module wait for a shard that is down.
_EARLY_S = 2.0


@dataclass
class Division:
    """What one client's writer has found out, by the IDs of its tables."""

    marks: dict[int, int] = field(default_factory=dict)
    # The groups that it has confirmed.
    groups: dict[int, int] = field(default_factory=dict)
    # The last batch that was merged.
    merged: int | None = None
    # The count of the client's resumes at which its caller has seen to it that the division may change.
    free_at: int | None = None


_divisions: MutableMapping[Connection, Division] = weakref.WeakKeyDictionary()


def of(connection: Connection) -> Division:
    return _divisions.get(connection) or _divisions.setdefault(connection, Division())


def allow_change(connection: Connection) -> None:
    """Until the client resumes again."""
    of(connection).free_at = connection.batches.resumes


def is_free(connection: Connection, batch: int) -> bool:
    return of(connection).free_at == connection.batches.resumes or connection.replays.is_asked_for(batch)


def unconfirmed(connection: Connection, tables: list[_native.Table], batch: int) -> list[_native.Table]:
    """Those of a push that need `confirm_alone`."""
    own = of(connection)
    return [
        it for it in tables if (group := own.groups.get(it.id)) is None or (group and own.merged != batch)
    ]


def confirm_alone(
    connection: Connection, tables: list[_native.Table], batch: int, is_free: bool, timeout: Timeout
) -> None:
    """Before a push of the writer's own gradients."""
    marks = _check(connection, tables, 0, None if is_free else batch, timeout)
    _record(connection, tables, marks, 0, timeout)


def confirm_group(
    ranks: Ranks, connection: Connection, tables: list[_native.Table], batch: int, timeout: Timeout
) -> None:
    """Before the first merged step. No rank changes its mark until all have checked."""
    names = ranks.gather(connection.batches.writer)
    group, checked = zlib.crc32(json.dumps(names).encode()) | 1, None if is_free(connection, batch) else batch
    marks = ranks.together(lambda: _check(connection, tables, group, checked, timeout))
    ranks.together(lambda: _record(connection, tables, marks, group, timeout))


def is_new_to_group(connection: Connection, tables: list[_native.Table]) -> bool:
    """Whether a merged step needs `confirm_group`."""
    return not all(of(connection).groups.get(it.id) for it in tables)


def read_marks(connection: Connection, tables: list[_native.Table], timeout: Timeout) -> list[int]:
    """It asks every shard, so it reads those of all open tables at once. No later push then needs to wait."""
    marks, writer = of(connection).marks, str(connection.batches.writer)
    if any(it.id not in marks for it in tables):
        others = [table._native for it in connection.tables.copy() if (table := it()) is not None]
        found = connection.native.furthest_positions(_mark_of(writer), [*tables, *others], timeout)
        marks |= {table.id: it for table, it in zip([*tables, *others], found, strict=True)}
    return [marks[it.id] for it in tables]


def read_early(connection: Connection, tables: list[_native.Table]) -> None:
    """For a new module, so that its first push need not wait in an outage. If this fails, that push asks."""
    if connection.batches.writer is not None:
        with suppress(Error):
            read_marks(connection, tables, _EARLY_S)


def is_mark(writer: str) -> bool:
    return re.search(r"\.merges-[0-9a-f]{8}$", writer) is not None


def _mark_of(writer: str) -> str:
    short = writer.encode()[:200].decode(errors="ignore")
    return f"{short}.merges-{zlib.crc32(writer.encode()):08x}"


def _check(
    connection: Connection, tables: list[_native.Table], group: int, batch: int | None, timeout: Timeout
) -> list[int]:
    """Returns the writer's marks."""
    if connection.batches.writer is None:
        return [group] * len(tables)
    marks = read_marks(connection, tables, timeout)
    changed = [
        (table, it % _CHANGE) for table, it in zip(tables, marks, strict=True) if it % _CHANGE != group
    ]
    if batch is not None and changed:
        is_replay = connection.native.is_replay([table for table, _ in changed], batch)
        merged = [it for it in changed if it[1]]
        if is_replay or (merged and not _have_ended(connection, merged, batch, timeout)):
            raise ValueError(
                f"nothing was pushed, because the last run has left batches around {batch} half pushed, and "
                "merge_ranks or the ranks have changed since. Run the job as it was until it is past them, "
                "and stop it cleanly; or take the rows back to a checkpoint"
            )
    return marks


def _have_ended(
    connection: Connection, groups: list[tuple[_native.Table, int]], batch: int, timeout: Timeout
) -> bool:
    """Whether, in each table, that group's writers have all stopped at one position, up to `batch`."""
    native, tables = connection.native, [table for table, _ in groups]
    starts = native.writers(timeout)
    positions: list[set[int | None]] = [set() for _ in groups]
    for writer in (it for it in starts if _mark_of(it) in starts):
        # In this order, since a writer that has checked changes its mark, and then pushes.
        ends, marks = (native.furthest_positions(it, tables, timeout) for it in (writer, _mark_of(writer)))
        for found, (table, group), end, mark in zip(positions, groups, ends, marks, strict=True):
            if mark % _CHANGE == group:
                found |= {starts[writer].get(table.name, 0), end}
    return all(len(found) <= 1 and all(it is not None and it <= batch for it in found) for found in positions)


def _record(
    connection: Connection, tables: list[_native.Table], marks: list[int], group: int, timeout: Timeout
) -> None:
    if changed := [table for table, it in zip(tables, marks, strict=True) if it % _CHANGE != group]:
        mark, number = _mark_of(str(connection.batches.writer)), (max(marks) // _CHANGE + 1) * _CHANGE + group
        _marks.put(connection, mark, changed, number, timeout)
        of(connection).marks |= dict.fromkeys((it.id for it in changed), number)
    of(connection).groups.update(dict.fromkeys((it.id for it in tables), group))
