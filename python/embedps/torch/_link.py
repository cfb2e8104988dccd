"""Joins a module to the servers: rows come in as leaves of the autograd graph, and their gradients go out.

A backward pass makes one push for each client, when it ends. So a row takes one optimizer step with the sum
of its gradients however often the model looked it up, and a pass that fails half way pushes nothing.
"""

import os
import warnings
import weakref
from collections import defaultdict
from collections.abc import Iterable, Mapping, MutableMapping
from dataclasses import dataclass
from typing import Any, ClassVar, NoReturn

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embedps import _native
from embedps._arguments import Rows, as_seconds
from embedps._client import Client
from embedps._connection import Connection
from embedps._handles import Handle
from embedps._table import Table

SignedIds = NDArray[np.int64]


@dataclass
class Gradient:
    """For some distinct IDs of one table."""

    link: "Link"
    table: Table
    ids: SignedIds
    values: Rows


@dataclass
class Prefetched:
    """A pull started for a batch. Each table's IDs are distinct and sorted."""

    ids: dict[Table, SignedIds]
    handle: Handle[dict[Table, Rows]]

    def rows(self, wanted: Mapping[Table, SignedIds]) -> dict[Table, Rows] | None:
        """Returns nothing unless every ID was prefetched."""
        places: dict[Table, slice | NDArray[np.intp]] = {}
        for table, ids in wanted.items():
            held = self.ids.get(table, ids[:0])
            if np.array_equal(held, ids):
                places[table] = slice(None)
            elif np.isin(ids, held, assume_unique=True).all():
                places[table] = np.searchsorted(held, ids)
            else:
                return None
        rows = self.handle.result()
        return {table: rows[table][place] for table, place in places.items()}


class Link:
    """What one module has under way with its tables, which are those of one client."""

    def __init__(self, tables: Iterable[Table], gradient_scale: float | None, timeout: float) -> None:
        self.tables = list(tables)
        for table in self.tables:
            if not isinstance(table, Table):
                raise TypeError(f"expected a table from Client.table(), not {table!r}")
        connections = {table._connection for table in self.tables}
        if len(connections) != 1:
            raise ValueError("a module needs at least one table, and all of its tables from one client")
        self.connection = connections.pop()
        self.gradient_scale = gradient_scale
        self.timeout = as_seconds(timeout)
        # Set by `prefetch` and by `accumulate`.
        self.prefetched: Prefetched | None = None
        self.held: list[Gradient] | None = None

    def __deepcopy__(self, memo: dict[int, Any]) -> "Link":
        return Link(self.tables, self.gradient_scale, self.timeout)

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "a module of embedps.torch cannot be pickled, because its rows are on the servers; "
            "save the model's state_dict(), and build the model anew in each process"
        )

    def pull(self, ids: Mapping[Table, Tensor], training: bool) -> dict[Table, Tensor]:
        """Returns the rows of distinct, sorted IDs, each on the device of its IDs."""
        _raise_failed_push(self.connection)
        on_host = {table: keys.cpu().numpy() for table, keys in ids.items()}
        pulled = self.prefetched.rows(on_host) if self.prefetched else None
        if pulled is None:
            pulled = Client(self.connection).pull_many(on_host, self.timeout)
        rows = {table: torch.from_numpy(pulled[table]).to(keys.device) for table, keys in ids.items()}
        if training and torch.is_grad_enabled():
            for table, leaf in rows.items():
                self._watch(table, on_host[table], leaf)
        return rows

    def _watch(self, table: Table, ids: SignedIds, leaf: Tensor) -> None:
        scale = self._scale()

        def take_gradient(leaf: Tensor) -> None:
            gradient, leaf.grad = leaf.grad, None
            if gradient is not None:
                scaled = gradient if scale == 1 else gradient * scale
                _BackwardPass.current().found.append((self, table, ids, scaled.detach()))

        # Unlike the `backward` of a custom function, this runs only where a parameter would get a `.grad`.
        leaf.requires_grad_().register_post_accumulate_grad_hook(take_gradient)

    def _scale(self) -> float:
        if self.gradient_scale is not None:
            return self.gradient_scale
        distributed = torch.distributed
        if distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1:
            warnings.warn(
                "each worker pushes its whole gradient, while DistributedDataParallel averages the dense "
                "ones; give the embedps module gradient_scale=1/world_size to match, or 1 to keep this",
                stacklevel=1,
            )
        return 1.0


class _BackwardPass:
    """Autograd holds the only lasting reference to one, and drops it when the pass ends or fails."""

    _running: ClassVar[MutableMapping[int, "_BackwardPass"]] = weakref.WeakValueDictionary()

    def __init__(self) -> None:
        self.found: list[tuple[Link, Table, SignedIds, Tensor]] = []

    @classmethod
    def current(cls) -> "_BackwardPass":
        # PyTorch has no public hook for the end of a pass. Its own distributed wrappers use these two.
        new = cls()
        current = cls._running.setdefault(torch._C._current_graph_task_id(), new)
        if current is new:
            torch.autograd.Variable._execution_engine.queue_callback(new._end)
        return current

    def _end(self) -> None:
        due: list[Gradient] = []
        for link, table, ids, values in self.found:
            (due if link.held is None else link.held).append(Gradient(link, table, ids, values.cpu().numpy()))
        push(due)


# Pushes that nobody has seen end, each with the process that made it. The client's windows bound them.
# A native handle does not keep its connection open, as a `Handle` would.
_unchecked: MutableMapping[Connection, dict[_native.Ack | _native.Pull, int]] = weakref.WeakKeyDictionary()


def push(gradients: Iterable[Gradient]) -> None:
    """Makes one push for each client, which sums the gradients of an ID that comes more than once."""
    # By name, since a table that was opened twice is still one table.
    by_client: dict[Connection, dict[str, list[Gradient]]] = defaultdict(lambda: defaultdict(list))
    for gradient in gradients:
        by_client[gradient.link.connection][gradient.table.name].append(gradient)
    for connection, by_table in by_client.items():
        batches = {parts[0].table: _join(parts) for parts in by_table.values()}
        timeout = max(part.link.timeout for parts in by_table.values() for part in parts)
        ack = Client(connection).push_many(batches, timeout)
        _unchecked.setdefault(connection, {})[ack._native] = os.getpid()


def _join(parts: list[Gradient]) -> tuple[SignedIds, Rows]:
    if len(parts) == 1:
        return parts[0].ids, parts[0].values
    return np.concatenate([part.ids for part in parts]), np.concatenate([part.values for part in parts])


def _raise_failed_push(connection: Connection) -> None:
    """A training loop may never flush, so its next lookup is what tells it of a push that has failed."""
    acks = _unchecked.get(connection, {})
    for ack, process in acks.copy().items():
        if process != os.getpid():
            acks.pop(ack, None)
        # Of two threads that see it end, one raises.
        elif ack.wait(0.0) and acks.pop(ack, None) is not None:
            ack.check()
