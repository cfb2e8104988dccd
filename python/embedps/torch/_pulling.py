"""From a lookup's IDs to its distinct rows on a device, and each ID's place among them.

The client finds the distinct IDs anyway, to ask for each once, so nothing here looks for them again. Rows
stay in the form in which they crossed the network until they are on the device.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from embedps import _native
from embedps._arguments import as_ids
from embedps._connection import Connection
from embedps._table import Table
from embedps.torch._devices import Download, adopt, has_streams, to_device, uploading

SignedIds = NDArray[np.int64]
# How often a step may look its batch up in prefetched rows, as for a second loss or a recomputation.
_MAX_TRAINING_PASSES = 4


class Lookup(NamedTuple):
    table: Table
    # int64, of any shape and on any device.
    ids: Tensor
    # The ID that reads as zeros, as an int64.
    padding: int | None
    # Where the rows are wanted.
    device: torch.device


@dataclass
class Found:
    """The answer to a lookup. If that has padding, its place is a last row of zeros, which has no ID."""

    ids: SignedIds
    rows: Tensor
    # In the shape of the lookup's IDs.
    places: Tensor


def pull(
    connection: Connection, lookups: Sequence[Lookup], ids: Sequence[SignedIds], timeout: float
) -> list[Found]:
    """`ids` are those of the lookups, on the host."""
    real = [_without(given, lookup.padding) for lookup, given in zip(lookups, ids, strict=True)]
    batches = [(lookup.table._native, as_ids(keys)) for lookup, keys in zip(lookups, real, strict=True)]
    native = connection.native.pull(batches, False, True, timeout)
    found = {}
    for device in {lookup.device for lookup in lookups}:
        with uploading(device):
            for nth, lookup in enumerate(lookups):
                if lookup.device == device:
                    places, count = native.places(nth)
                    distinct = np.empty(count, np.int64)
                    distinct[places] = real[nth]
                    rows = _rows(native, nth, lookup, count)
                    found[nth] = Found(distinct, rows, _places(lookup, ids[nth], places, count))
    return [found[nth] for nth in range(len(lookups))]


def _without(ids: SignedIds, padding: int | None) -> SignedIds:
    return ids.ravel() if padding is None else ids.ravel()[ids.ravel() != padding]


def _places(lookup: Lookup, ids: SignedIds, real_places: NDArray[np.int64], count: int) -> Tensor:
    places = real_places
    if lookup.padding is not None:
        places = np.full(ids.size, count)
        places[ids.ravel() != lookup.padding] = real_places
    return to_device(torch.from_numpy(places.reshape(ids.shape)), lookup.device)


def _rows(native: _native.Pull, nth: int, lookup: Lookup, count: int) -> Tensor:
    dim, wire = lookup.table.dim, lookup.table.wire
    row_bytes = 4 * {"float32": dim, "bfloat16": (dim + 1) // 2, "int8": 1 + (dim + 3) // 4}[wire]
    # Zero bytes are zeros in every form.
    zero_rows = int(lookup.padding is not None)
    if count + zero_rows == 0:
        native.check()
        return torch.empty((0, dim), dtype=torch.float32, device=lookup.device)
    if has_streams(lookup.device):
        packed = torch.empty(
            (count + zero_rows) * row_bytes, dtype=torch.uint8, device="cpu", pin_memory=True
        )
        native.write_packed(nth, packed.numpy())
    else:
        packed = torch.from_numpy(native.packed(nth, zero_rows * row_bytes))
    packed = packed.to(lookup.device, non_blocking=has_streams(lookup.device)).view(-1, row_bytes)
    if wire == "int8":
        return packed.view(torch.int8)[:, 4 : 4 + dim] * packed.view(torch.float32)[:, :1]
    return packed.view(getattr(torch, wire))[:, :dim].float()


# A lookup, its IDs on the host, and what it found.
_Answer = tuple[Lookup, SignedIds, Found]


class Prefetched:
    """One client's rows for a batch. Another thread brings them all the way to their devices."""

    def __init__(self, connection: Connection, lookups: Sequence[Lookup], timeout: float) -> None:
        _, timeout = connection.within(timeout)
        self._background, self._process = connection.background, _native.this_process()
        download = Download([lookup.ids for lookup in lookups])
        self._natives = {lookup.table: lookup.table._native for lookup in lookups}
        # Of IDs, by table.
        self._named, self._served = Counter[Table](), Counter[Table]()
        for lookup in lookups:
            self._named[lookup.table] += lookup.ids.numel()

        def job() -> dict[Table, list[_Answer]]:
            # Copies, so that IDs that are changed in place later are not taken for these.
            ids, answers = [given.copy() for given in download.wait()], defaultdict(list)
            for answer in zip(lookups, ids, pull(connection, lookups, ids, timeout), strict=True):
                answers[answer[0].table].append(answer)
            return answers

        self._pull = self._background.pull(job, timeout)

    def is_of_use(self, lookups: Sequence[Lookup], trains: bool) -> bool:
        """The rows are for one batch, and not for whatever is looked up while its loop stands still."""
        for table in self._named.keys() & {lookup.table for lookup in lookups}:
            most = self._named[table] * (_MAX_TRAINING_PASSES if trains else 1)
            if self._served[table] >= max(most, 1) or table._native.replaces(self._natives[table]):
                return False
        # A forked child lacks the thread that pulls, and a lookup may succeed where that has failed.
        return self._process == _native.this_process() and not (self._pull.done() and self._pull.exception())

    def find(self, lookups: Sequence[Lookup], ids: Sequence[SignedIds]) -> list[Found | None]:
        """Gives nothing for a lookup unless all its IDs were prefetched."""
        answers = self._background.wait_for_pull(self._pull)
        found = [_find(answers[it.table], it, given) for it, given in zip(lookups, ids, strict=True)]
        if all(each is not None for each in found):
            for lookup in lookups:
                self._served[lookup.table] += lookup.ids.numel()
        return found


def _find(answers: list[_Answer], lookup: Lookup, ids: SignedIds) -> Found | None:
    for asked, given, found in answers:
        adopt(found.rows)
        adopt(found.places)
        if asked.padding == lookup.padding and _native.are_same_ids(given.ravel(), ids.ravel()):
            if asked.device == lookup.device and given.shape == ids.shape:
                return found
            places = found.places.view(ids.shape)
            return Found(found.ids, found.rows.to(lookup.device), places.to(lookup.device))
    return _select([found for _, _, found in answers], lookup, ids) if answers else None


def _select(held: list[Found], lookup: Lookup, ids: SignedIds) -> Found | None:
    """For a batch that was split or joined. It leaves other rows out, or they would get gradients of zero."""
    distinct, places = np.unique(_without(ids, lookup.padding), return_inverse=True)
    held_ids = np.concatenate([found.ids for found in held])
    common, _, at = np.intersect1d(distinct, held_ids, return_indices=True)
    if len(common) < len(distinct):
        return None
    rows = torch.cat([found.rows[: len(found.ids)].to(lookup.device) for found in held])
    rows = rows[torch.from_numpy(at).to(lookup.device)]
    rows = rows if lookup.padding is None else functional.pad(rows, (0, 0, 0, 1))
    return Found(distinct, rows, _places(lookup, ids, places, len(distinct)))
