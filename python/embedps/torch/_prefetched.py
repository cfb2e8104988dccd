"""A batch's rows, pulled ahead of its lookups. A lookup gets them only if they are those of its own IDs."""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from itertools import islice
from threading import current_thread
from typing import NamedTuple

import numpy as np
import torch
from torch.nn import functional

from embedps import _native
from embedps._connection import Connection
from embedps._errors import PushesLost
from embedps._timeouts import Timeout, countdown
from embedps.torch._devices import Download, adopt, to_device
from embedps.torch._layout import SignedIds, Tables, unite
from embedps.torch._pulling import Found, Lookup, join, plan, pull
from embedps.torch._pushing import pushes_of

# How often a step may look its batch up in prefetched rows, as for a second loss or a recomputation.
_MAX_TRAINING_PASSES = 4


def download_ids(lookups: Sequence[Lookup]) -> Callable[[], list[list[SignedIds]]]:
    """Returns a function that waits until each lookup's IDs are on the host."""
    download = Download([ids for lookup in lookups for ids in lookup.ids])

    def wait() -> list[list[SignedIds]]:
        arrays = iter(download.wait())
        return [list(islice(arrays, len(lookup.ids))) for lookup in lookups]

    return wait


class _Answer(NamedTuple):
    lookup: Lookup
    # A copy, so that IDs that are changed in place later are not taken for these.
    ids: SignedIds
    found: Found


class Prefetched:
    """One client's rows for a batch. Another thread brings them all the way to their devices."""

    def __init__(self, connection: Connection, lookups: Sequence[Lookup], timeout: Timeout) -> None:
        left = countdown(timeout)
        connection.within(timeout)
        self._background, self._process = connection.background, _native.this_process()
        wait_for_ids = download_ids(lookups)
        self._is_serving = any(lookup.is_serving for lookup in lookups)
        self._cluster, self._pushes = connection.cluster, pushes_of(current_thread())
        self._pushes_at_pull = self._pushes_at_turn = self._pushes.copy()
        self._depth = 0
        self._present = connection.native.present
        self._pulled = {
            it.tables: [self._present(each) or each for each in it.tables.natives] for it in lookups
        }
        # Of lost pushes, if a filter has made that warning an error. No other call would repeat it.
        self._has_told = False
        # Of IDs.
        self._named, self._served = Counter[Tables](), Counter[Tables]()
        for lookup in lookups:
            self._named[lookup.tables] += lookup.ends[-1]

        def job() -> dict[Tables, list[_Answer]]:
            ids, answers = [join(it) for it in wait_for_ids()], defaultdict(list)
            for answer in map(_Answer, lookups, ids, pull(connection, lookups, ids, left())):
                answers[answer.lookup.tables].append(answer)
            return answers

        self._pull = self._background.pull(job, left())

    def begin(self, depth: int) -> None:
        """It is the batch's turn."""
        self._depth, self._pushes_at_turn = depth, self._pushes.copy()

    def _is_too_old(self, tables: Tables, trains: bool) -> bool:
        """The rows may lack `depth` of this thread's pushes, but for an evaluation none of their batch's."""
        return any(
            self._pushes[key] > self._pushes_at_pull[key] + self._depth
            or (not trains and self._pushes[key] > self._pushes_at_turn[key])
            for key in ((self._cluster, origin) for origin in tables.positions)
        )

    def is_of_use(self, lookups: Sequence[Lookup], trains: bool) -> bool:
        """The rows are for one batch, and not for whatever is looked up while its loop stands still."""
        if self._has_failed():
            return False
        for lookup in lookups:
            # After a restore a module has other `Tables`.
            if (named := self._named.get(lookup.tables)) is None or lookup.is_serving != self._is_serving:
                return False
            if self._is_too_old(lookup.tables, trains) or self._is_restored(lookup.tables):
                return False
            if self._served[lookup.tables] >= max(named * (_MAX_TRAINING_PASSES if trains else 1), 1):
                return False
        return True

    def is_lost(self) -> bool:
        """Whether a lookup of the batch would have to pull again."""
        return self._has_failed() or any(
            self._is_too_old(it, trains=True)
            or self._is_restored(it)
            or it.natives != [table._native for table in it.members]
            for it in self._named
        )

    def _is_restored(self, tables: Tables) -> bool:
        """By any client, as far as this one has heard."""
        return any((self._present(it) or it).replaces(it) for it in self._pulled[tables])

    def _has_failed(self) -> bool:
        error = self._pull.exception() if self._pull.done() else None
        if isinstance(error, PushesLost) and not self._has_told:
            self.wait()
        # A forked child lacks the thread that pulls.
        return error is not None or self._process != _native.this_process()

    def wait(self) -> dict[Tables, list[_Answer]]:
        try:
            return self._background.wait_for_pull(self._pull)
        except PushesLost:
            self._has_told = True
            raise

    def find(self, lookups: Sequence[Lookup], ids: Sequence[list[SignedIds]]) -> list[Found] | None:
        """Gives nothing unless all the IDs were prefetched."""
        answers, found = self.wait(), []
        for lookup, own in zip(lookups, ids, strict=True):
            each = _find(answers[lookup.tables], lookup, own) or _select(answers, lookup, join(own))
            if each is None:
                return None
            found.append(each)
        for lookup in lookups:
            self._served[lookup.tables] += lookup.ends[-1]
        return found


def _find(answers: list[_Answer], lookup: Lookup, ids: list[SignedIds]) -> Found | None:
    for asked, joined, found in answers:
        is_alike = (asked.ends, asked.padding) == (lookup.ends, lookup.padding)
        if is_alike and _native.are_same_ids(joined, [it.ravel() for it in ids]):
            adopt(found.rows)
            adopt(found.places)
            if asked.device == lookup.device:
                return found
            return Found(found.layout, found.rows.to(lookup.device), found.places.to(lookup.device))
    return None


def _select(answers: dict[Tables, list[_Answer]], lookup: Lookup, ids: SignedIds) -> Found | None:
    """For a batch that was split or joined. It leaves other rows out, or they would get gradients of zero."""
    held = [it.found for tables, some in answers.items() if tables.overlap(lookup.tables) for it in some]
    layout, places = plan(lookup, ids)
    everything, (wanted, *known) = unite([layout, *(it.layout for it in held)])
    sources = np.full(everything.rows, -1)
    sources[np.concatenate(known)] = np.arange(sum(map(len, known)))
    sources = sources[wanted]
    if (sources < 0).any():
        return None
    for it in held:
        adopt(it.rows)
    parts = [it.rows[: it.layout.rows].to(lookup.device) for it in held]
    rows = parts[0] if len(parts) == 1 else torch.cat(parts)
    rows = rows[to_device(torch.from_numpy(sources), lookup.device)]
    rows = rows if lookup.padding is None else functional.pad(rows, (0, 0, 0, 1))
    return Found(layout, rows, to_device(places, lookup.device))
