"""From gradients on a device to one push for each client. No failure of a push goes unreported."""

import math
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, MutableMapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embedps import _callers, _ending, _native
from embedps._arguments import as_ids, as_seconds
from embedps._connection import Connection, Late
from embedps._errors import HugeGradient, ShardUnavailable
from embedps._table import Table
from embedps._table import push as push_arrays
from embedps.torch._devices import Download, has_streams, to_device
from embedps.torch._pulling import SignedIds

# A push in the background is tried again and again, and copied each time.
LEAST_TRY_S = 1.0

_Batches = dict[Table, tuple[NDArray[Any], NDArray[Any]]]


@dataclass
class Gradient:
    """For some distinct IDs of one table. Nothing else uses `values`."""

    table: Table
    ids: SignedIds
    values: Tensor
    timeout: float
    # Whoever prefetches or has a GPU does not want to wait for the push either.
    in_background: bool
    # What `values` have yet to be multiplied by. A tensor has one element.
    factor: float | Tensor
    # What the servers multiply the table's learning rate by.
    rate_factor: float = 1.0

    def times(self, factor: float | Tensor) -> "Gradient":
        return replace(self, factor=self.factor * factor)


def merge(gradients: Iterable[Gradient]) -> list[Gradient]:
    """Sums them, so that no row comes twice. They must have the same factor."""
    merged: dict[str, Gradient] = {}
    for new in gradients:
        old = merged.setdefault(new.table.name, new)
        if old is not new:
            both = torch.from_numpy(np.concatenate([old.ids, new.ids])).to(new.values.device)
            ids, places = torch.unique(both, return_inverse=True)
            values = new.values.new_zeros(len(ids), new.table.dim)
            values.index_add_(0, places[: len(old.ids)], old.values.to(values.device))
            values.index_add_(0, places[len(old.ids) :], new.values)
            merged[new.table.name] = replace(new, ids=ids.cpu().numpy(), values=values)
    return list(merged.values())


# Pushes that nobody has seen end. The client's windows bound them. Each comes with the process that made it,
# and a batch also with the client's count of resumes: after one more it is pushed again if need be.
# A native handle does not keep its connection open, as a `Handle` would.
_unchecked: MutableMapping[
    Connection, dict[_native.Ack | _native.Pull | _native.Transfer, tuple[tuple[int, int], int | None]]
] = weakref.WeakKeyDictionary()


def push(gradients: Iterable[Gradient]) -> None:
    """Makes one push for each client."""
    by_client: dict[Connection, list[Gradient]] = defaultdict(list)
    for gradient in gradients:
        by_client[gradient.table._connection].append(gradient)
    rates = {connection: _rate_factors(group) for connection, group in by_client.items()}
    # By the time that another thread sends, the training thread may be in its next batch.
    numbers = {
        connection: connection.batches.number(_callers.threads(), [each.table.name for each in group])
        for connection, group in by_client.items()
    }
    for connection, group in by_client.items():
        _push(connection, group, rates[connection], numbers[connection])


def _rate_factors(gradients: Iterable[Gradient]) -> dict[str, float]:
    """By the table's name. A row takes one step, at one rate."""
    factors: dict[str, float] = {}
    for each in gradients:
        if not math.isclose(
            factors.setdefault(each.table.name, each.rate_factor), each.rate_factor, rel_tol=1e-6
        ):
            raise ValueError(
                f"the modules of table {each.table.name!r} have different schedules for their rates; "
                "put them in one group of parameters"
            )
    return factors


def _push(
    connection: Connection, gradients: Sequence[Gradient], rates: Mapping[str, float], batch: int | None
) -> None:
    # Whichever is not the training thread multiplies: the GPU, or else the thread that sends.
    factors = []
    for gradient in gradients:
        factor, device = gradient.factor, gradient.values.device
        if not has_streams(device):
            factors.append(float(factor))
            continue
        factors.append(1.0)
        if isinstance(factor, Tensor):
            gradient.values.mul_(to_device(factor, device))
        elif factor != 1:
            gradient.values.mul_(factor)
    download = Download([gradient.values for gradient in gradients])
    timeout = max(gradient.timeout for gradient in gradients)
    resumes = None if batch is None else connection.batches.resumes

    def gather() -> _Batches:
        # By name, since a table that was opened twice is still one table.
        parts: dict[str, list[tuple[Gradient, NDArray[Any]]]] = defaultdict(list)
        for gradient, values, factor in zip(gradients, download.wait(), factors, strict=True):
            if factor != 1:
                with np.errstate(all="ignore"):
                    values *= factor
            parts[gradient.table.name].append((gradient, values))
        return {
            same[0][0].table: (_join([part.ids for part, _ in same]), _join([values for _, values in same]))
            for same in parts.values()
        }

    def send(batches: _Batches, timeout: float) -> None:
        ack, _ = push_arrays(connection, batches, as_seconds(timeout), rate_factors=rates, batch=batch)
        _unchecked.setdefault(connection, {})[ack._native] = _native.this_process(), resumes

    def send_late() -> Late | None:
        try:
            _insist(partial(send, gather(), max(timeout, LEAST_TRY_S)))
        except HugeGradient as warning:
            # A filter has made it an error, and the push was sent.
            return Late(_bare(warning))
        except BaseException as error:
            keys = [(gradient.table._native, as_ids(gradient.ids)) for gradient in gradients]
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
        send(gather(), timeout)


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


def raise_failed_push(connection: Connection) -> None:
    """A training loop may never flush, so its next lookup is what tells it of a push that has failed."""
    connection.raise_late()
    acks = _unchecked.get(connection, {})
    for ack, (process, resumes) in acks.copy().items():
        if process != _native.this_process() or resumes not in (None, connection.batches.resumes):
            acks.pop(ack, None)
        # Of two threads that see it end, one raises.
        elif ack.wait(0.0) and acks.pop(ack, None) is not None:
            ack.check()
