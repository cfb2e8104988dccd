"""From gradients on a device to one push for each client. No failure of a push goes unreported."""

import math
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, MutableMapping, Sequence
from contextlib import suppress
from copy import copy
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embedps import _callers, _ending
from embedps._arguments import as_ids, as_seconds
from embedps._connection import Connection, Late
from embedps._errors import HugeGradient, ShardUnavailable
from embedps._table import Table
from embedps._table import push as push_arrays
from embedps.torch._devices import Download, adopt, has_streams, to_device
from embedps.torch._pulling import SignedIds

# A push in the background is tried again and again, and copied each time.
LEAST_TRY_S = 1.0

_Batches = dict[Table, tuple[NDArray[Any], NDArray[Any]]]


@dataclass
class Gradient:
    """For some distinct IDs of one table. Nothing changes `values`, so they can be pushed again."""

    table: Table
    ids: SignedIds
    values: Tensor
    timeout: float
    # Whoever prefetches or has a GPU does not want to wait for the push either.
    in_background: bool
    # What `values` have yet to be multiplied by. A tensor has one element.
    factor: float | Tensor
    # What the servers multiply the table's learning rate by. Only an optimizer's step has one.
    rate_factor: float | None = None

    def times(self, factor: float | Tensor) -> "Gradient":
        if isinstance(factor, Tensor) and isinstance(self.factor, Tensor):
            factor = factor.to(self.factor.device)
        return replace(self, factor=self.factor * factor)

    def settled(self) -> "Gradient":
        """The same, with a factor of 1."""
        adopt(self.values)
        if isinstance(self.factor, Tensor):
            return replace(self, values=self.values * to_device(self.factor, self.values.device), factor=1.0)
        return self if self.factor == 1 else replace(self, values=self.values * self.factor, factor=1.0)


def overflow_of(gradients: Iterable[Gradient], device: torch.device) -> Tensor:
    """NaN if any of them is not finite, and otherwise 0. It does not wait for the device."""
    overflow = torch.zeros((), dtype=torch.float32, device=device)
    for gradient in gradients:
        if len(gradient.ids):
            adopt(gradient.values)
            ends = replace(gradient, values=torch.stack(gradient.values.aminmax())).settled().values
            overflow += to_device((ends * 0).sum(), device)
    return overflow


def merge(gradients: Iterable[Gradient]) -> list[Gradient]:
    """Sums them, so that no row comes twice."""
    merged: dict[str, Gradient] = {}
    for new in gradients:
        old = merged.setdefault(new.table.name, new)
        if old is not new:
            if isinstance(old.factor, Tensor) or isinstance(new.factor, Tensor) or old.factor != new.factor:
                old, new = old.settled(), new.settled()
            both = torch.from_numpy(np.concatenate([old.ids, new.ids])).to(new.values.device)
            ids, places = torch.unique(both, return_inverse=True)
            values = new.values.new_zeros(len(ids), new.table.dim)
            values.index_add_(0, places[: len(old.ids)], old.values.to(values.device))
            values.index_add_(0, places[len(old.ids) :], new.values)
            merged[new.table.name] = replace(new, ids=ids.cpu().numpy(), values=values)
    return list(merged.values())


# For each writer and table, the batches whose steps a scaler has skipped since the last push, each with the
# client's count of resumes.
_skipped: MutableMapping[Connection, dict[str, list[tuple[int, int]]]] = weakref.WeakKeyDictionary()


def skip(gradients: Iterable[Gradient]) -> None:
    """Notes that the current batch has no push. An earlier life may have left it on some shards."""
    for table in {gradient.table for gradient in gradients}:
        batches = table._connection.batches
        # Only a push needs a number.
        with suppress(ValueError):
            if (number := batches.number(_callers.threads(), [table.name])) is not None:
                skipped = _skipped.setdefault(table._connection, {})
                skipped.setdefault(table.name, []).append((number, batches.resumes))


def _give_up_skipped(connection: Connection, table: Table, batch: int, timeout: float) -> None:
    """Not before a later batch would pass them, since a loop may try a skipped batch again."""
    skipped = _skipped.get(connection, {}).get(table.name, [])
    for number, resumes in list(skipped):
        if number < batch and resumes == connection.batches.resumes:
            # What an earlier push has to report must not be taken for a refusal of this number.
            connection.in_order(timeout)
            # The table is past it already, or lacks an earlier batch, as the next push will say.
            with suppress(ValueError):
                table.push([], np.zeros((0, table.dim), np.float32), timeout, batch=number)
        if number <= batch or resumes != connection.batches.resumes:
            skipped.remove((number, resumes))


def push(
    gradients: Iterable[Gradient],
    on_accepted: Callable[[Connection], None] = lambda _: None,
) -> None:
    """Makes one push for each client."""
    for connection, group, rates, number in check(gradients):
        _push(connection, group, rates, number, on_accepted)


def check(
    gradients: Iterable[Gradient],
) -> list[tuple[Connection, list[Gradient], dict[str, float], int | None]]:
    """Returns each client's gradients, rate factors and batch number, or raises if one has none."""
    by_client: dict[Connection, list[Gradient]] = defaultdict(list)
    for gradient in gradients:
        by_client[gradient.table._connection].append(gradient)
    # By the time that another thread sends, the training thread may be in its next batch.
    threads = _callers.threads()
    return [
        (it, group, _rate_factors(group), it.batches.number(threads, [each.table.name for each in group]))
        for it, group in by_client.items()
    ]


def _rate_factors(gradients: Iterable[Gradient]) -> dict[str, float]:
    """By the table's name. A row takes one step, at one rate."""
    factors: dict[str, float] = {}
    for each in gradients:
        if each.rate_factor is not None and not math.isclose(
            factors.setdefault(each.table.name, each.rate_factor), each.rate_factor, rel_tol=1e-6
        ):
            raise ValueError(
                f"the modules of table {each.table.name!r} have different schedules for their rates; "
                "put them in one group of parameters"
            )
    return factors


def _push(
    connection: Connection,
    gradients: Sequence[Gradient],
    rates: Mapping[str, float],
    batch: int | None,
    on_accepted: Callable[[Connection], None],
) -> None:
    # Whichever is not the training thread multiplies: the GPU, or else the thread that sends.
    gradients = [it.settled() if has_streams(it.values.device) else it for it in gradients]
    factors = [float(gradient.factor) for gradient in gradients]
    download = Download([gradient.values for gradient in gradients])
    timeout = max(gradient.timeout for gradient in gradients)
    # These are not renewed, so a push that is still unsent at a restore never reaches the restored table.
    tables = {gradient.table: copy(gradient.table) for gradient in gradients}

    def gather() -> _Batches:
        # By name, since a table that was opened twice is still one table.
        parts: dict[str, list[tuple[Gradient, NDArray[Any]]]] = defaultdict(list)
        for gradient, values, factor in zip(gradients, download.wait(), factors, strict=True):
            if factor != 1:
                with np.errstate(all="ignore"):
                    values = values * factor
            parts[gradient.table.name].append((gradient, values))
        return {
            tables[same[0][0].table]: (_join([it.ids for it, _ in same]), _join([it for _, it in same]))
            for same in parts.values()
        }

    def send(batches: _Batches, timeout: float) -> None:
        if batch is not None:
            for table in batches:
                _give_up_skipped(connection, table, batch, timeout)
        push_arrays(connection, batches, as_seconds(timeout), rate_factors=rates, batch=batch)

    def send_late() -> Late | None:
        try:
            _insist(partial(send, gather(), max(timeout, LEAST_TRY_S)))
        except HugeGradient as warning:
            # A filter has made it an error, and the push was sent.
            return Late(_bare(warning))
        except BaseException as error:
            keys = [(tables[gradient.table]._native, as_ids(gradient.ids)) for gradient in gradients]
            call = connection.native.give_up(keys, batch, str(error))
            if isinstance(error, ShardUnavailable):
                # That would say "try again". A flush tells what has happened.
                return None
            # Bad input is raised once, as by a call. But a batch is owed, and holds up the next.
            return Late(_bare(error), call, is_told_once=isinstance(error, ValueError) and batch is None)
        return None

    if any(gradient.in_background for gradient in gradients):
        connection.push_in_background(send_late, timeout)
    else:
        # After this, a warning that a filter has made an error is of this push, which was then sent.
        _, left_s = connection.in_order(timeout)
        try:
            send(gather(), left_s)
        except HugeGradient:
            on_accepted(connection)
            raise
    on_accepted(connection)


def _insist(send: Callable[[], None]) -> None:
    """Its caller has gone on and cannot try again, so only the client's end or the process's stops it."""
    while True:
        try:
            return send()
        except ShardUnavailable:
            if _ending.has_begun():
                raise


def _bare(error: BaseException) -> BaseException:
    """Its frames would hold on to the connection, which would then not be closed by a collection."""
    error.__context__ = error.__cause__ = None
    return error.with_traceback(None)


def _join(parts: list[NDArray[Any]]) -> NDArray[Any]:
    return parts[0] if len(parts) == 1 else np.concatenate(parts)
