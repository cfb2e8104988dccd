"""Saves and loads a model's dense parameters and its rows together, as of one step.

The dense ones come first, and go into a subfolder with a name of its own. The snapshot's manifests name it,
so the two halves of different saves are never taken for a pair, and no rows are published without their half.
"""

import json
import os
import re
import sys
import uuid
import warnings
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import fsspec
from torch import Tensor

from embedps import _native, _snapshots
from embedps._arguments import as_seconds
from embedps._client import Client
from embedps._errors import Error, SnapshotError
from embedps._handles import Handle
from embedps._snapshots import PATIENCE_S, Location
from embedps._table import Table, renew
from embedps.torch._dense import Dense, unwrap
from embedps.torch._optimizer import living_modules
from embedps.torch._ranks import Ranks
from embedps.torch._state_dict import is_stand_in

# That of 0.2.0 was "dense-".
DENSE_PREFIX = "dense-v3-"
# Where a save goes if an earlier one has got as far as to claim the folder, and has not finished.
_NEXT_ATTEMPT = "again"
_CLAIM, _MANIFEST = "_claim.json", re.compile(r"_manifest-\d+-of-(\d+)\.json")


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
    checkpoint is complete when every rank's handle is done. One that never was can be saved again under its
    name.

    Args:
        state_dict: As for `torch.distributed.checkpoint.save`.
        tables: By default those of the embedps modules in any rank's `state_dict`, so that `load` takes back
            no table of another job. If no rank's has any, those of this client's modules. Only the tables
            of frozen modules may be left out.
        metadata: Rank 0's is kept. It and the other arguments are as for `Client.snapshot`.
    """
    ranks, timeout = Ranks(process_group), as_seconds(timeout)
    ranks.together(lambda: client.flush(timeout))
    state_dict = ranks.together(lambda: unwrap(state_dict))
    names = _tables_of(state_dict, client, ranks) if tables is None else _snapshots.names_of(tables)
    if not names:
        raise ValueError("the state_dict has no module of embedps.torch; name what to save with `tables=`")

    def prepare() -> str:
        if lacking := _lacking(state_dict, client, names):
            raise ValueError(f"nothing was saved, since the checkpoint would lack {lacking}")
        return _folder_to_save_in(os.fspath(path))

    plan = ranks.together(prepare), f"{DENSE_PREFIX}{uuid.uuid4().hex}", metadata
    folder, name, metadata = ranks.gather(plan)[0]
    dense, part = Dense(os.path.join(folder, name)), (ranks.own, ranks.count)

    def cut() -> Handle[None]:
        try:
            return _snapshots.snapshot(client._connection, folder, metadata, names, part, timeout, name)
        except (Error, TypeError, ValueError):
            discard()
            raise

    def discard() -> None:
        """Only if rank 0's part will never be written. Otherwise the snapshot may yet be finished."""
        if ranks.own == 0:
            dense.discard()

    try:
        dense.save(state_dict, ranks)
    except Exception:
        discard()
        raise
    return ranks.together(cut)


def load(
    state_dict: dict[str, Any],
    path: Location,
    client: Client,
    *,
    weights_only: bool = True,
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
        weights_only: As for `torch.load`. If it is false, whoever can write to the folder can run code here.
    """
    ranks, timeout = Ranks(process_group), as_seconds(timeout)

    def prepare() -> tuple[str, str, list[str]]:
        native, left_s = client._connection.in_order(timeout)
        native.settle(left_s)
        metadata, dense, tables = _native.snapshot_notes(folder)
        if dense is None:
            raise SnapshotError(f"the snapshot at {folder} has no dense parameters; use client.restore")
        if lacking := _lacking(state, client, tables):
            raise SnapshotError(f"nothing was restored, since the checkpoint lacks {lacking}")
        Dense(os.path.join(folder, dense)).check(ranks)
        return metadata, dense, tables

    def restore(doubtful: set[str]) -> None:
        spared = sorted(doubtful.intersection(client.tables(timeout)))
        if len(spared) < len(tables):
            _snapshots.restore(client._connection, folder, timeout, {*tables} - {*spared})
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

    state = ranks.together(lambda: unwrap(state_dict))
    folder = ranks.gather(ranks.together(lambda: _folder_to_load(os.fspath(path))))[0]
    metadata, name, tables = ranks.together(prepare)
    meant = tables if name.startswith("dense-v") else _tables_of(state, client, ranks)
    # Neither half can be undone. The dense one can be tried out, and so comes last.
    dense = Dense(os.path.join(folder, name))
    dense.load(state_dict, ranks, weights_only, is_trial=True)
    ranks.together(lambda: restore({*tables} - {*meant}) if ranks.own == 0 else None)
    dense.load(state_dict, ranks, weights_only, is_trial=False)
    ranks.together(renew_all)
    return json.loads(metadata)


def _attempts(folder: str) -> Iterator[tuple[str, bool]]:
    """Those that have claimed a folder, oldest first, and whether each has finished.

    None is ever cleared away, since no folder can tell a run that is dead from one that is slow.
    """
    while True:
        files, place = fsspec.url_to_fs(folder)
        files.invalidate_cache(place)
        try:
            names = [os.path.basename(it.rstrip("/")) for it in files.ls(place, detail=False)]
        except FileNotFoundError:
            return
        parts = Counter(int(match[1]) for match in map(_MANIFEST.fullmatch, names) if match)
        # Somebody may have removed the files of a failed one.
        if not parts and {_CLAIM, _NEXT_ATTEMPT}.isdisjoint(names):
            return
        yield folder, any(found == count for count, found in parts.items())
        folder = os.path.join(folder, _NEXT_ATTEMPT)


def _folder_to_save_in(path: str) -> str:
    for folder, is_finished in _attempts(path):
        if is_finished:
            raise SnapshotError(f"{folder} already holds a finished snapshot; name an empty folder")
        path = os.path.join(folder, _NEXT_ATTEMPT)
    return path


def _folder_to_load(path: str) -> str:
    return [path, *(folder for folder, is_finished in _attempts(path) if is_finished)][-1]


def _stand_ins(state: Any) -> Iterator[Tensor]:
    if isinstance(state, Mapping | list | tuple):
        for key, value in state.items() if isinstance(state, Mapping) else enumerate(state):
            if is_stand_in(key) and isinstance(value, Tensor):
                yield value
            else:
                yield from _stand_ins(value)


def _tables_of(state_dict: dict[str, Any], client: Client, ranks: Ranks) -> list[str]:
    """A module is known by the memory of its stand-in. A copy of that could be any module's."""
    modules = living_modules()
    places = {it.data_ptr() for it in _stand_ins(state_dict)}
    chosen = [it for it in modules if it.stand_in.data_ptr() in places]
    if not any(ranks.gather(bool(places))) or places != {it.stand_in.data_ptr() for it in chosen}:
        chosen += [it for it in modules if it._link.connection is client._connection]
    return sorted(set().union(*ranks.gather({table.name for it in chosen for table in it._link.tables})))


def _lacking(state_dict: dict[str, Any], client: Client, held: list[str]) -> str | None:
    """Says which tables the model trains that would not go back with it. Of a doubtful one it only warns."""

    def of(modules: Iterable[Any]) -> list[str]:
        tables = [table for it in modules if it.stand_in.requires_grad for table in it._link.tables]
        cluster = client._connection.cluster
        return sorted({it.name for it in tables if it.name not in held or it._connection.cluster != cluster})

    modules, places = living_modules(), {it.data_ptr() for it in _stand_ins(state_dict)}
    if names := of(it for it in modules if it.stand_in.data_ptr() in places):
        return (
            f"the tables {names}, which the model trains. Name them in `tables=`; give a module of another "
            "cluster a checkpoint of its own; or, if the model only reads them, call requires_grad_(False) "
            "on their modules"
        )
    has_copies = not places <= {it.stand_in.data_ptr() for it in modules}
    if has_copies and (names := of(it for it in modules if it._link.connection is client._connection)):
        warnings.warn(f"the checkpoint lacks the tables {names}, which may be this model's", stacklevel=1)
    return None
