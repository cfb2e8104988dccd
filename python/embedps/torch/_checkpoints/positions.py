"""Tells from the writers' positions where a job goes on, so that each batch counts once.

A save and a resume bring every writer to one position in all tables. After that a shard has the first so many
of a writer's pushes, since it applies them in order. So a crash leaves the tables only a few batches apart,
unless the later batches had no IDs for one.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from embedps._client import Client
from embedps._errors import SnapshotError
from embedps._table import Table
from embedps.torch._checkpoints.history import Entry, Record, Writers
from embedps.torch._ranks import Ranks


class Span(NamedTuple):
    """Every shard has the batches below `start`, and none has any from `end` on."""

    start: int
    end: int


# For each writer, its span in each table. None is for a position that a restore has left unknown.
Spans = list[dict[str, Span | None]]


@dataclass(frozen=True)
class Plan:
    # Whose dense layers to load.
    entry: Entry | None
    # The batches to replay, or None if the rows must go back to that checkpoint.
    span: Span | None
    warning: str = ""


class Positions:
    """Those in the tables that a model trains. All ranks make the same calls."""

    def __init__(self, client: Client, ranks: Ranks, tables: Sequence[Table], timeout: float) -> None:
        self._client, self._ranks, self._tables, self._timeout = client, ranks, tables, timeout
        self._batches = client._connection.batches
        names = ranks.gather(self._batches.writer)
        self.writers: Writers = [it for it in names if it is not None]
        if self.writers and len(set(self.writers)) != len(names):
            raise ValueError(f"all ranks need writers' names of their own, or none; they have {names}")

    def plan(self, record: Record, replaced: set[str], find_empty: Callable[[set[str]], set[str]]) -> Plan:
        """For a job that restarts. It fences the last one's writers.

        Args:
            replaced: The tables that are not the ones of the last checkpoint.
        """
        head = record.entry(record.head)
        earlier = record.writers if head or record.has_run else self.writers
        if not earlier:
            return Plan(head, None if head else Span(0, 0), "the last job had no writers' names")
        self.fence(earlier)
        added = [name for it in record.additions for name in it.tables]
        known = [it.name for it in self._tables if head is None or it.name in [*head.tables, *added]]
        spans = self._read(earlier, known)
        if head is None:
            span = self._join(spans) or Span(0, 0)
            return Plan(None, span if earlier == self.writers else Span(span.end, span.end))
        least, saved = max(head.position, record.start), head.tables.keys() & known
        # At step 0 no position can show that the rows are gone.
        if (older := _older(spans, head, max(least, saved <= replaced))) and older == saved:
            if older == find_empty(older):
                return Plan(head, None, "the cluster lacks the rows")
            return self._after_restore(record, known)
        warning = f"the tables {sorted(older)} were taken back, and stay so" if older else ""
        return self._from(head, least, spans, earlier, warning)

    def _after_restore(self, record: Record, names: list[str]) -> Plan:
        """Somebody has taken the rows back by other means, which a resume does not undo."""
        line, jobs = record.line(), [*record.earlier_writers, record.writers]
        read = [(it, self._read(it, names)) for it in jobs]
        ends = [max((it.end for own in spans for it in own.values() if it), default=0) for _, spans in read]
        if max(ends) == 0:
            raise SnapshotError(
                f"no writer of the job has a position in {names}, so nothing tells which step those rows are "
                f"of; call roll_back() to replace them with those of step {line[0].step}, or start in an "
                "empty folder to keep them"
            )
        # The job of that time has got furthest. If others had some of its names, they seem to as well.
        found = [it for it, end in zip(read, ends, strict=True) if end == max(ends)]
        writers, spans = next((it for it in found if it[0] == self.writers), found[0])
        for entry in (it for it in line if not _older(spans, it, it.position)):
            if len({self._join(it) for _, it in found}) > 1:
                return Plan(entry, None, "they were restored, and it is unclear which writers' they are")
            warning = f"the rows were taken back, so the checkpoints after step {entry.step} are left out"
            return self._from(entry, entry.position, spans, writers, warning)
        raise SnapshotError(
            f"the rows are older than every checkpoint, of which the first is of step {line[-1].step}; call "
            "roll_back() to restore one, or start in an empty folder to keep these rows"
        )

    def _from(self, entry: Entry, least: int, spans: Spans, earlier: Writers, warning: str) -> Plan:
        """All shards have had the batches below `least`, unless one was recovered from a backup."""
        span = self._join(spans)
        if span is None or span.end - span.start > self._client._connection.replays.allowed:
            return Plan(entry, None, "the shards are too far apart for a replay")
        if any(it and it.start < min(it.end, least) for own in spans for it in own.values()):
            return Plan(entry, None, "some shards have lost batches")
        if span.start < span.end and earlier != self.writers:
            return Plan(entry, None, "other writers than these have left batches half pushed")
        return Plan(entry, Span(*(max(least, it) for it in span)), warning)

    def _join(self, spans: Spans) -> Span | None:
        # A shard that refuses one table's push lets those of the others go on for so long.
        window, starts, ends = self._client._connection.replays.allowed // 2, [], [0]
        for own in spans:
            if len(known := [it for it in own.values() if it is not None]) < len(own):
                return None
            front = max((it.start for it in known), default=0)
            # One that lags further has had no IDs since, though it may lack the last batch.
            starts += [front - 1 if it.end == it.start < front - window else it.start for it in known]
            ends += [it.end for it in known]
        return Span(min(starts, default=0), max(ends))

    def _read(self, writers: Writers, names: Collection[str]) -> Spans:
        ranks, tables = self._ranks, [it for it in self._tables if it.name in names]

        def read_starts() -> list[dict[str, int | None]]:
            starts = self._client.writers(self._timeout)
            return [starts.get(it, {}) for it in writers]

        def read_ends() -> dict[str, dict[str, int]]:
            return {it: self._ends(it, tables) for it in writers[ranks.own :: ranks.count]}

        ends = {name: it for share in ranks.gather(ranks.together(read_ends)) for name, it in share.items()}
        spans: Spans = []
        for writer, starts in zip(writers, ranks.first(read_starts), strict=True):
            pairs = ((name, starts.get(name, 0), end) for name, end in ends[writer].items())
            spans.append({name: None if start is None else Span(start, end) for name, start, end in pairs})
        return spans

    def _ends(self, writer: str, tables: Sequence[Table]) -> dict[str, int]:
        native, natives = self._client._connection.native, [it._native for it in tables]
        ends = native.furthest_positions(writer, natives, self._timeout) if tables else []
        return {table.name: end for table, end in zip(tables, ends, strict=True)}

    def fence(self, earlier: Writers) -> None:
        """A process that has one of those names may still run."""

        def take(names: Writers) -> None:
            for name in names:
                native = self._client._connection.native.reconnect(self._timeout)
                try:
                    native.take_name(name, self._timeout)
                finally:
                    native.close(0.0)

        others = sorted(set(earlier) - set(self.writers))
        self._ranks.together(lambda: take(others[self._ranks.own :: self._ranks.count]))

    def begin(self, span: Span) -> None:
        """Readies this rank's writer for a loop that begins at the span's start."""

        def begin() -> None:
            self._client.resume(*self._tables, timeout=self._timeout)
            if ahead := sorted(name for name, end in self._own_ends().items() if end > span.end):
                raise SnapshotError(
                    f"the writer {self._batches.writer!r} has later batches in {ahead} than the job, which "
                    f"is at {span.start}, so those tables would skip its own; choose another name, or call "
                    "client.forget_writer if no other job uses this one"
                )
            self._batches.note_load({it.name: span.start for it in self._tables})

        if self.writers:
            self._ranks.together(begin)
            self._ranks.together(lambda: self._level(span.start))

    def settle(self, step: int | None) -> int | None:
        """For a save. Returns the position, or None if the rows are still ahead of the dense layers."""
        ranks = self._ranks
        ranks.together(lambda: self._client.flush(self._timeout))
        if not self.writers:
            return step
        end = max(ranks.gather(ranks.together(lambda: max(self._own_ends().values()))))
        reached = max(ranks.gather(max(self._batches.reached(it.name) for it in self._tables)))
        if end > reached:
            return None
        # The loop's last batch may have raised before its push.
        position = reached if step is None else max(end, min(step, reached))
        ranks.together(lambda: self._level(position))
        return position

    def log_indexes(self, writers: Writers) -> list[list[int]]:
        """A reading for `is_recovered_since`. A job without writers has no use for one."""
        if not writers:
            return []
        native = self._client._connection.native
        found = self._ranks.first(lambda: native.log_indexes(writers[0], self._timeout))
        return [list(it) for it in found.items()]

    def is_recovered_since(self, log_indexes: list[list[int]]) -> bool:
        """Whether `embedps recover` has restarted any shard since that reading."""
        native, earlier = self._client._connection.native, {it[0]: it[1] for it in log_indexes}
        return self._ranks.first(lambda: native.is_recovered_since(earlier, self.writers[0], self._timeout))

    def _own_ends(self) -> dict[str, int]:
        return self._ends(self.writers[self._ranks.own], self._tables)

    def _level(self, position: int) -> None:
        ends = self._own_ends()
        if behind := [it for it in self._tables if ends[it.name] < position]:
            nothing: Mapping[Table, tuple[list[int], ArrayLike]] = {
                it: ([], np.zeros((0, it.dim), np.float32)) for it in behind
            }
            self._client.push_many(nothing, self._timeout, batch=position - 1)
            self._client.flush(self._timeout)


def _older(spans: Spans, entry: Entry, position: int) -> set[str]:
    """Those of its tables in which no writer has got so far."""
    names = entry.tables.keys() & spans[0].keys()
    return {name for name in names if all((it := own[name]) and it.end < position for own in spans)}
