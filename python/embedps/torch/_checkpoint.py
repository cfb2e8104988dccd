"""Saves and loads a model's dense parameters and its rows together, as of one step.

The dense ones go through `torch.distributed.checkpoint`, into a subfolder with a name of its own. The
snapshot's manifests name it, so the two halves of different saves are never taken for a pair.
"""

import dataclasses
import hashlib
import json
import os
import sys
import uuid
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, TypeVar

import fsspec
from fsspec.implementations.local import LocalFileSystem
from torch import Tensor, distributed

from embedps import _native, _snapshots
from embedps._arguments import as_seconds
from embedps._client import Client
from embedps._errors import SnapshotError
from embedps._handles import Handle
from embedps._snapshots import PATIENCE_S, Location
from embedps._table import Table, renew
from embedps.torch._optimizer import living_modules

T = TypeVar("T")

# Written last, so it also says that the dense half is complete.
CHECKSUMS = "_sha256.json"
# That of 0.2.0 was "dense-".
DENSE_PREFIX = "dense-v2-"


def save(
    state_dict: dict[str, Any],
    path: Location,
    client: Client,
    *,
    metadata: Any = None,
    tables: Iterable[Table | str] | None = None,
    process_group: Any = None,
    timeout: float = PATIENCE_S,
) -> Handle[None]:
    """Saves `state_dict` and takes a snapshot, between two steps. Every rank must call it.

    It returns once the dense parameters are written. Each rank goes on writing its share of the rows, and the
    checkpoint is complete when every rank's handle is done.

    Args:
        state_dict: As for `torch.distributed.checkpoint.save`.
        tables: By default those of the embedps modules in any rank's `state_dict`, so that `load` takes back
            no table of another job. If no rank's has any, those of this client's modules.
        metadata: Rank 0's is kept. It and the other arguments are as for `Client.snapshot`.
    """
    # It takes a second to import.
    from torch.distributed.checkpoint.state_dict_saver import save as save_dense

    ranks, timeout = _Ranks(process_group), as_seconds(timeout)
    ranks.together(lambda: client.flush(timeout))
    state_dict = ranks.together(lambda: _unwrap(state_dict))
    if tables is None:
        tables = _tables_of(state_dict, client, ranks)
        if not tables:
            raise ValueError(
                "the state_dict has no module of embedps.torch; name what to save with `tables=`"
            )
    dense, metadata = ranks.gather((f"{DENSE_PREFIX}{uuid.uuid4().hex}", metadata))[0]
    part = ranks.own, ranks.count
    handle = ranks.together(
        lambda: _snapshots.snapshot(client._connection, path, metadata, tables, part, timeout, dense)
    )
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is disabled")
        save_dense(state_dict, checkpoint_id=os.path.join(path, dense), process_group=process_group)
    _Dense(path, dense).seal(ranks)
    return handle


def load(
    state_dict: dict[str, Any],
    path: Location,
    client: Client,
    *,
    process_group: Any = None,
    timeout: float = PATIENCE_S,
) -> Any:
    """Loads `state_dict` in place and restores the rows. Returns the metadata. Every rank must call it.

    Rank 0 restores, and needs the cluster's secret. If either half is damaged, or does not fit, both
    `state_dict` and the tables stay as they were.

    A checkpoint of 0.2.0 may hold other jobs' tables. So of those that exist, only the ones that `save` would
    now choose are restored, and a warning names the rest.

    Args:
        state_dict: As for `torch.distributed.checkpoint.load`.
    """
    ranks, timeout = _Ranks(process_group), as_seconds(timeout)

    def prepare() -> tuple[str, str, list[str]]:
        native, left_s = client._connection.in_order(timeout)
        native.settle(left_s)
        metadata, dense, tables = _native.snapshot_notes(os.fspath(path))
        if dense is None:
            raise SnapshotError(f"the snapshot at {path} has no dense parameters; use client.restore")
        _Dense(path, dense).check(ranks)
        return metadata, dense, tables

    def restore(doubtful: set[str]) -> None:
        spared = sorted(doubtful.intersection(client.tables(timeout)))
        if len(spared) < len(tables):
            _snapshots.restore(client._connection, path, timeout, spared)
        if spared:
            print(
                f"embedps: WARNING: the tables {spared} were not restored. A checkpoint of 0.2.0 holds other "
                "jobs' tables too, and your model lacks these. If all are yours, call client.restore(path)",
                file=sys.stderr,
                flush=True,
            )

    def renew_all() -> None:
        for table in client.tables(timeout).values():
            renew(client._connection, table._native)

    metadata, dense, tables = ranks.together(prepare)
    meant = tables
    if not dense.startswith(DENSE_PREFIX):
        meant = _tables_of(ranks.together(lambda: _unwrap(state_dict)), client, ranks)
    # Neither half can be undone. The dense one can be tried out, and so comes last.
    _load_dense(state_dict, os.path.join(path, dense), process_group, is_trial=True)
    ranks.together(lambda: restore({*tables} - {*meant}) if ranks.own == 0 else None)
    _load_dense(state_dict, os.path.join(path, dense), process_group, is_trial=False)
    ranks.together(renew_all)
    return json.loads(metadata)


def _unwrap(state_dict: dict[str, Any]) -> dict[str, Any]:
    """Asks each module or other object for its state. That may be collective, so all ranks keep one order."""
    from torch.distributed.checkpoint.stateful import Stateful

    return {
        key: it.state_dict() if isinstance(it, Stateful) else it for key, it in sorted(state_dict.items())
    }


def _is_stand_in(key: object) -> bool:
    return str(key).rpartition(".")[2] == "stand_in"


def _stand_ins(state: Any) -> Iterator[Tensor]:
    if isinstance(state, Mapping | list | tuple):
        for key, value in state.items() if isinstance(state, Mapping) else enumerate(state):
            if _is_stand_in(key) and isinstance(value, Tensor):
                yield value
            else:
                yield from _stand_ins(value)


def _tables_of(state_dict: dict[str, Any], client: Client, ranks: "_Ranks") -> list[str]:
    """A module is known by the memory of its stand-in. A copy of that could be any module's."""
    modules = living_modules()
    places = {it.data_ptr() for it in _stand_ins(state_dict)}
    chosen = [it for it in modules if it.stand_in.data_ptr() in places]
    if not any(ranks.gather(bool(places))) or places != {it.stand_in.data_ptr() for it in chosen}:
        chosen += [it for it in modules if it._link.connection is client._connection]
    return sorted(set().union(*ranks.gather({table.name for it in chosen for table in it._link.tables})))


def _load_dense(state_dict: dict[str, Any], folder: str, process_group: Any, is_trial: bool) -> None:
    """A trial compares the names and shapes, and changes nothing."""
    from torch.distributed.checkpoint.api import CheckpointException
    from torch.distributed.checkpoint.default_planner import DefaultLoadPlanner
    from torch.distributed.checkpoint.planner import LoadPlan
    from torch.distributed.checkpoint.state_dict_loader import load as load_dense

    class Planner(DefaultLoadPlanner):
        def create_local_plan(self) -> LoadPlan:
            # Checkpoints of 0.2.0 have no stand-ins.
            for key in self.state_dict.keys() - self.metadata.state_dict_metadata.keys():
                if _is_stand_in(key):
                    del self.state_dict[key]
            return super().create_local_plan()

        def finish_plan(self, new_plan: LoadPlan) -> LoadPlan:
            return dataclasses.replace(new_plan, items=[]) if is_trial else new_plan

    failure = "the rows are restored, but the dense half could not be loaded; call load again"
    if is_trial:
        state_dict, failure = _unwrap(state_dict), "nothing was restored: the dense half does not fit"
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is disabled|load_state_dict restores no rows")
        try:
            load_dense(state_dict, checkpoint_id=folder, planner=Planner(), process_group=process_group)
        except (CheckpointException, Exception) as error:
            raise SnapshotError(f"{failure}: {error}") from error


class _Dense:
    """The folder of the dense half. PyTorch would load a damaged file without a word."""

    def __init__(self, path: Location, name: str) -> None:
        self._files, self._folder = fsspec.url_to_fs(os.path.join(path, name))

    def seal(self, ranks: "_Ranks") -> None:
        def sum_share() -> dict[str, str]:
            names = sorted(os.path.basename(file) for file in self._files.ls(self._folder, detail=False))
            return {name: self._sha256(name) for name in names[ranks.own :: ranks.count]}

        sums = {name: it for share in ranks.gather(ranks.together(sum_share)) for name, it in share.items()}
        text = json.dumps(sums, indent=1).encode()
        ranks.together(lambda: self._write_seal(text) if ranks.own == 0 else None)

    def _write_seal(self, text: bytes) -> None:
        self._files.pipe_file(f"{self._folder}/{CHECKSUMS}", text)
        if isinstance(self._files, LocalFileSystem):
            # PyTorch syncs its files, but not their names, nor those of the folders that it may have made.
            seal = Path(self._folder, CHECKSUMS)
            for path in seal, *(it for it in seal.parents if os.access(it, os.R_OK | os.W_OK)):
                descriptor = os.open(path, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)

    def check(self, ranks: "_Ranks") -> None:
        """This rank's share of the files."""
        try:
            sums = json.loads(self._files.cat_file(f"{self._folder}/{CHECKSUMS}"))
            for name in sorted(sums)[ranks.own :: ranks.count]:
                if self._sha256(name) != sums[name]:
                    raise ValueError(f"{name} does not match its checksum")
        except (OSError, ValueError) as error:
            raise SnapshotError(
                f"nothing was restored: the dense half is unfinished or damaged: {error}"
            ) from error

    def _sha256(self, name: str) -> str:
        digest = hashlib.sha256()
        with self._files.open(f"{self._folder}/{name}", "rb") as file:
            while block := file.read(1 << 20):
                digest.update(block)
        return digest.hexdigest()


class _Ranks:
    """Those of a process group, or this process alone if there is none."""

    def __init__(self, group: Any) -> None:
        self._group = group
        is_one_of_many = distributed.is_available() and distributed.is_initialized()
        self.own = distributed.get_rank(group) if is_one_of_many else 0
        self.count = distributed.get_world_size(group) if is_one_of_many else 1

    def gather(self, value: T) -> list[T]:
        values = [value] * self.count
        if self.count > 1:
            distributed.all_gather_object(values, value, group=self._group)
        return values

    def together(self, step: Callable[[], T]) -> T:
        """Waits until every rank has taken the step. If one fails all do, so none waits for it later."""
        try:
            result = step()
        except Exception as error:
            self.gather(str(error))
            raise
        failures: list[str | None] = self.gather(None)
        for rank, failure in enumerate(failures):
            if failure is not None:
                raise SnapshotError(f"rank {rank} has failed: {failure}")
        return result
