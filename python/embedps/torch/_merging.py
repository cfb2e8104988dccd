"""Sums the ranks' gradients before the push, so that a row takes one step, as in TorchRec.

Each row has one rank that pushes it. A step takes two all-to-alls, however many tables it has. The first says
how much each rank sends, and whether it can step at all. So if one cannot, all raise, and nothing is pushed.
The second brings the rows. A push that fails after that is tried again by its rank alone.
"""

import weakref
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, distributed

from embedps import _callers, _native
from embedps._connection import Connection
from embedps._table import Table
from embedps._timeouts import longest
from embedps.torch import _division
from embedps.torch._devices import has_streams, host_buffer, to_device
from embedps.torch._gradient import Gradient, overflow_of
from embedps.torch._layout import Tables, lay_out_keys
from embedps.torch._ranks import Ranks, has_other_workers
from embedps.torch._schedules import rate_factor

if TYPE_CHECKING:
    from embedps.torch._steps import Member

# Those that `attach` has been told to merge for.
optimizers: weakref.WeakSet[Any] = weakref.WeakSet()
# Those whose ranks have been found to have the same tables.
_compared: weakref.WeakSet[Any] = weakref.WeakSet()

# The columns of the first exchange. Each matrix then has a count of rows, and each table a flag.
_HAS_FAILED, _OVERFLOWS, _BATCH, _ROUTING, _IS_NEW, _HEADER = range(6)
# In the second, a row's key has so many words: two of its ID, and the position of its table.
_KEY = 3
# Ranks whose maps of the shards differ, as during a split, all but surely route one of these differently.
_PROBES = np.arange(1 << 13, dtype=np.uint64)


@dataclass
class _Matrix:
    """Tables of one client, width and rate, and this rank's gradients for them."""

    first: "Member"
    tables: dict[int, Table] = field(default_factory=dict)
    gradients: list[Gradient] = field(default_factory=list)

    @property
    def dim(self) -> int:
        return next(iter(self.tables.values())).dim

    def keys(self) -> NDArray[np.int32]:
        numbers = {origin: nth for nth, origin in enumerate(self.tables)}
        keys = [np.zeros((0, _KEY), np.int32)]
        for it in self.gradients:
            ids, positions = it.layout.keys()
            tables = np.array([numbers[origin] for origin in it.tables.positions], np.int32)[positions]
            keys.append(np.column_stack([ids.view(np.int32).reshape(-1, 2), tables]))
        return np.concatenate(keys)

    def reached(self) -> list[bool]:
        origins = {origin for it in self.gradients for origin in it.tables.positions}
        return [origin in origins for origin in self.tables]


def refuse_unfit(members: Sequence["Member"]) -> None:
    for held in (it.link.held for it in members):
        if held.push_on_backward:
            raise ValueError(
                f"merge_ranks needs the optimizer's step to push, but the module of {held.names} pushes in "
                "backward(); do without push_on_backward and apply_optimizer_in_backward"
            )
        if held.is_joined:
            raise ValueError(
                "merge_ranks cannot be used in a Join, since every rank must take every step; give a rank "
                "that has run out of data empty batches"
            )


def of_all_ranks(
    optimizer: Any, members: Sequence["Member"], own: Callable[["Member"], list[Gradient]]
) -> list[Gradient]:
    """This rank's share of the step. `own` gives a module's gradients, or raises if it must not step."""
    helds = [it.link.held for it in members]
    # A module without a gradient is not told of a `zero_grad()`.
    earlier = [it.merged for it in helds if it.flag is not None] or [it.merged for it in helds]
    if earlier[0] is not None and all(it is earlier[0] for it in earlier):
        return earlier[0]
    refuse_unfit(members)
    merged = _Exchange(optimizer, members).run(own)
    for held in helds:
        held.merged = merged
    return merged


def is_due(optimizer: Any) -> bool:
    return optimizer in optimizers and has_other_workers()


class _Exchange:
    def __init__(self, optimizer: Any, members: Sequence["Member"]) -> None:
        parallels = (it.link.held.parallel and it.link.held.parallel() for it in members)
        groups = {it.process_group if it else distributed.group.WORLD for it in parallels}
        if len(groups) > 1:
            raise ValueError("merge_ranks needs one process group for all modules of an optimizer")
        self._optimizer, self._members, self._ranks = optimizer, members, Ranks(groups.pop())
        self._device = _device_for(self._ranks.group, members[0].stand_in.device)
        self._matrices: dict[Any, _Matrix] = {}
        for member in members:
            for (_, origin), table in member.link.held.tables.items():
                self._matrices.setdefault(_key(member, table.dim), _Matrix(member)).tables[origin] = table
        if optimizer not in _compared:
            tables = [list(it.tables) for it in self._matrices.values()]
            if any(it != tables for it in self._ranks.gather(tables)):
                raise ValueError("merge_ranks needs the same tables, in the same order, on every rank")
            _compared.add(optimizer)

    def run(self, own: Callable[["Member"], list[Gradient]]) -> list[Gradient]:
        matrices, count = list(self._matrices.values()), self._ranks.count
        failure: Exception | None = None
        try:
            batch = self._collect(own)
        except Exception as error:
            failure, batch = error, None
        keys, tables = [it.keys() for it in matrices], self._tables_by_client()
        is_new = batch is not None and any(_division.is_new_to_group(*it) for it in tables.items())
        # A numbered push goes to all shards anyway, and its replay must have the same rows after a split.
        for by_shard in (batch is None, False):
            routed = [_owners(it, each, count, by_shard) for it, each in zip(matrices, keys, strict=True)]
            sent = np.column_stack([np.bincount(owners, minlength=count) for owners, _ in routed])
            header = [failure is not None, 0, -1 if batch is None else batch, sum(it for _, it in routed)]
            told = self._tell([*header, is_new], sent)
            _refuse(told, failure)
            if len(set(told[:, _ROUTING])) == 1:
                break
        if batch is not None:
            for connection, natives in tables.items():
                if told[:, _IS_NEW].any():
                    _division.confirm_group(
                        self._ranks, connection, natives, batch, self._members[0].link.timeout
                    )
                _division.of(connection).merged = batch
        received, reached = np.split(told[:, _HEADER:], [len(matrices)], axis=1)
        parts = self._swap(keys, [owners for owners, _ in routed], sent, received)
        flags = np.split(reached.any(0), np.cumsum([len(it.tables) for it in matrices]))
        return [self._sum(*it) for it in zip(matrices, parts, flags, strict=False) if it[2].any()]

    def _tables_by_client(self) -> dict[Connection, list[_native.Table]]:
        tables: dict[Connection, dict[int, _native.Table]] = {}
        for matrix in self._matrices.values():
            own = tables.setdefault(matrix.first.link.connection, {})
            own.update({origin: it._native for origin, it in matrix.tables.items()})
        return {connection: list(it.values()) for connection, it in tables.items()}

    def _collect(self, own: Callable[["Member"], list[Gradient]]) -> int | None:
        """Returns the step's number, if it has one."""
        for member in self._members:
            for gradient in own(member):
                self._matrices[_key(member, gradient.tables.dim)].gradients.append(gradient.settled())
        connections = dict.fromkeys(it.link.connection for it in self._members)
        numbers = (it.batches.number(_callers.threads(), []) for it in connections)
        return next((it for it in numbers if it is not None), None)

    def _tell(self, header: list[int], sent: NDArray[np.int64]) -> NDArray[np.int64]:
        """Returns a row from each rank."""
        matrices, count = self._matrices.values(), self._ranks.count
        flags = [flag for it in matrices for flag in it.reached()]
        columns = [np.tile(header, (count, 1)), sent, np.tile(flags, (count, 1))]
        ours = to_device(torch.from_numpy(np.hstack(columns).astype(np.int64)), self._device)
        gradients = (each for it in matrices for each in it.gradients)
        ours[:, _OVERFLOWS] = overflow_of(gradients, self._device).isnan()
        distributed.all_to_all_single(theirs := torch.empty_like(ours), ours, group=self._ranks.group)
        return np.asarray(theirs.cpu().numpy())

    def _swap(
        self,
        keys: list[NDArray[np.int32]],
        owners: list[NDArray[np.int64]],
        sent: NDArray[np.int64],
        received: NDArray[np.int64],
    ) -> list[Sequence[Tensor]]:
        """The counts are `[ranks, matrices]`. Returns each matrix's block from each rank."""
        device, widths = self._device, np.array([_KEY + it.dim for it in self._matrices.values()])
        ours, theirs = (_words(int((it @ widths).sum()), device) for it in (sent, received))
        blocks = ours.split((sent * widths).ravel().tolist())
        for nth, (matrix, own, owner) in enumerate(zip(self._matrices.values(), keys, owners, strict=True)):
            if not len(own):
                continue
            values = _joined([to_device(it.values, device).float() for it in matrix.gradients])
            order = np.argsort(owner.astype(np.uint16) if len(sent) <= 1 << 16 else owner, kind="stable")
            ordered = (to_device(torch.from_numpy(it), device) for it in (own[order], order))
            shares = (it.split(sent[:, nth].tolist()) for it in ordered)
            for block, share, rows in zip(blocks[nth :: len(widths)], *shares, strict=True):
                for_keys, for_values = _halves(block, matrix.dim)
                for_keys.copy_(share)
                torch.index_select(values, 0, rows, out=for_values)
        sizes = (received @ widths).tolist(), (sent @ widths).tolist()
        distributed.all_to_all_single(theirs, ours, *sizes, group=self._ranks.group)
        parts = theirs.split((received * widths).ravel().tolist())
        return [parts[nth :: len(widths)] for nth in range(len(widths))]

    def _sum(self, matrix: _Matrix, blocks: Sequence[Tensor], is_reached: NDArray[np.bool_]) -> Gradient:
        """A table that no rank has a gradient for gets no push, as in one process."""
        shares, parts = zip(*(_halves(it, matrix.dim) for it in blocks), strict=True)
        keys, link = torch.cat(shares).cpu().numpy(), matrix.first.link
        pairs = zip(matrix.tables.items(), is_reached, strict=True)
        tables = Tables(dict(item for item, flag in pairs if flag))
        positions = (np.cumsum(is_reached) - 1)[keys[:, 2]]
        # A layout takes runs of one table, and is the faster the longer they are.
        order = np.argsort(positions.astype(np.uint16), kind="stable")
        ids = keys[:, :2].copy().view(np.int64).ravel()
        layout, ordered = lay_out_keys(tables, ids[order], positions[order])
        places = np.empty(len(order), np.int64)
        places[order] = ordered
        sums = (
            _words(layout.rows * matrix.dim, self._device)
            .view(torch.float32)
            .view(layout.rows, matrix.dim)
            .zero_()
        )
        by_rank = to_device(torch.from_numpy(places), self._device).split([len(it) for it in parts])
        for rows, part in zip(by_rank, parts, strict=True):
            sums.index_add_(0, rows, part)
        in_background = has_streams(matrix.first.stand_in.device) or link.prefetched is not None
        in_background |= any(it.in_background for it in matrix.gradients)
        timeout = longest([link.timeout, *(it.timeout for it in matrix.gradients)])
        rate = rate_factor(self._optimizer, matrix.first.group)
        return Gradient(layout, sums, timeout, in_background, rate_factor=rate)


def _key(member: "Member", dim: int) -> Any:
    return id(member.group), member.link.connection, dim


def _words(count: int, device: torch.device) -> Tensor:
    if device.type == "cpu" and count:
        return host_buffer(4 * count, device).view(torch.int32)
    return torch.empty(count, dtype=torch.int32, device=device)


def _halves(block: Tensor, dim: int) -> tuple[Tensor, Tensor]:
    """The keys of all its rows come first, so that their values are contiguous."""
    rows = len(block) // (_KEY + dim)
    keys, values = block.split([rows * _KEY, rows * dim])
    return keys.view(rows, _KEY), values.view(torch.float32).view(rows, dim)


def _joined(parts: Sequence[Tensor]) -> Tensor:
    return parts[0] if len(parts) == 1 else torch.cat(list(parts))


def _device_for(group: Any, of_model: torch.device) -> torch.device:
    """NCCL sends only from a GPU. Gloo would copy to the host itself."""
    backend = str(distributed.get_backend_config(group))
    if of_model.type != "cpu" and f"{of_model.type}:" in backend and f"{of_model.type}:gloo" not in backend:
        return of_model
    return torch.device("cpu") if "cpu:" in backend else torch.device("cuda", torch.cuda.current_device())


def _owners(
    matrix: _Matrix, keys: NDArray[np.int32], count: int, by_shard: bool
) -> tuple[NDArray[np.int64], int]:
    """Also returns a checksum of the rule. By shard, each shard gets its rows in one request."""
    ids = keys[:, :2].copy().view(np.uint64).ravel()
    if not by_shard:
        return ((ids * np.uint64(0x9E3779B97F4A7C15)) >> np.uint64(33)).astype(np.int64) % count, 0
    shards = matrix.first.link.connection.native.shard_of(np.concatenate([_PROBES, ids]))
    return shards[len(_PROBES) :] % count, zlib.crc32(shards[: len(_PROBES)].astype(np.uint32).tobytes())


def _refuse(told: NDArray[np.int64], failure: Exception | None) -> None:
    if failure is not None:
        raise failure
    if failed := np.flatnonzero(told[:, _HAS_FAILED]).tolist():
        raise RuntimeError(f"nothing was pushed, because the step has raised on the ranks {failed}")
    if failed := np.flatnonzero(told[:, _OVERFLOWS]).tolist():
        raise ValueError(f"nothing was pushed, because gradients of the ranks {failed} are NaN or infinite")
    if len(set(numbers := told[:, _BATCH].tolist())) > 1:
        raise ValueError(
            f"nothing was pushed, because the ranks number this step {numbers}, and a replay would merge "
            "other batches. Give all the same number, and go on from the least of their positions, as "
            "Checkpoints.resume() does"
        )
