"""Saves and loads a model's dense parameters and its rows together, as of one step.

The dense ones come first, and go into a subfolder with a name of its own. The snapshot's manifests name it,
so the two halves of different saves are never taken for a pair, and no rows are published without their half.
"""

import json
import os
import re
import uuid
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from embedps import _native, _snapshots
from embedps._arguments import as_seconds
from embedps._client import Client
from embedps._connection import Connection
from embedps._errors import Error, SnapshotError
from embedps._handles import Handle
from embedps._snapshots import PATIENCE_S, Location
from embedps._store import Store
from embedps._table import Table
from embedps._timeouts import WhileServing
from embedps.torch._dense import Dense, unwrap
from embedps.torch._ownership import ModelTables
from embedps.torch._ranks import Ranks
from embedps.torch._state_dict import keeps_rows, note_load, refuse_late_load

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
        path: Rank 0's counts, and all ranks must be able to write there.
        tables: By default those that the embedps modules in any rank's `state_dict` train, so that `load`
            takes back no table of another job. If no rank's has any modules, this client's count. Name more
            to have frozen tables saved too. None that the model trains may be left out.
        metadata: Rank 0's is kept. It and the other arguments are as for `Client.snapshot`.
    """
    ranks, timeout = Ranks(process_group), as_seconds(timeout)
    ranks.together(lambda: client.flush(WhileServing(timeout)))
    state = ranks.together(lambda: unwrap(state_dict))
    model = ModelTables(state, client, ranks, timeout)
    given = tables if tables is None or isinstance(tables, str) else list(tables)
    names = sorted(model.trained) if given is None else _snapshots.names_of(given, timeout)
    origins = model.origins | _snapshots.origins_of(client._connection, given)
    if not names:
        raise ValueError("the state_dict has no module that trains a table; name what to save with `tables=`")

    def prepare() -> str:
        for each in model.clients():
            each.flush(WhileServing(timeout))
            _refuse_replay(each, names, timeout)
        if lacking := model.lacking(names):
            raise ValueError(f"nothing was saved, since the checkpoint would lack {lacking}")
        return _folder_to_save_in(os.fspath(path))

    plan = ranks.together(prepare), f"{DENSE_PREFIX}{uuid.uuid4().hex}", metadata
    folder, name, metadata = ranks.gather(plan)[0]
    origins = origins.union(*ranks.gather(origins))
    frozen = ranks.together(lambda: model.frozen_clusters(names, timeout) if ranks.own == 0 else {})
    dense, part = Dense(os.path.join(folder, name)), (ranks.own, ranks.count)

    def cut() -> str:
        if ranks.own != 0:
            return ""
        return _snapshots.cut(client._connection, metadata, names, timeout, name, origins)

    def write() -> Handle[None]:
        try:
            return _snapshots.write_part(client._connection, folder, ticket, part, timeout)
        except (Error, TypeError, ValueError):
            discard()
            raise

    def discard() -> None:
        """Only if rank 0's part will never be written. Otherwise the snapshot may yet be finished."""
        if ranks.own == 0:
            dense.discard()

    try:
        dense.save(state, frozen, ranks)
        ticket = ranks.gather(ranks.together(cut))[0]
    except Exception:
        discard()
        raise
    return ranks.together(write)


def load(
    state_dict: dict[str, Any],
    path: Location,
    client: Client,
    *,
    tables: Iterable[Table | str] | None = None,
    weights_only: bool = True,
    drop_first: bool = False,
    process_group: Any = None,
    timeout: float = PATIENCE_S,
) -> Any:
    """Loads `state_dict` in place and restores the rows. Returns the metadata. Every rank must call it.

    Rank 0 restores, and needs the cluster's secret or a team's token. If either half is damaged, or does not
    fit, `state_dict` and the tables stay as they were. Inside `keep_rows` it loads only the dense half.

    Args:
        state_dict: As for `torch.distributed.checkpoint.load`.
        tables: Those to restore, which must include all that the model trains. By default those that were
            saved. But a table that this model lacks or has frozen may be another job's, so its rows are
            replaced only if it is named here, or was named in `save` by a model that did not train it either.
        weights_only: As for `torch.load`. If it is false, whoever can write to the folder can run code here.
        drop_first: As for `Client.restore`. A cluster that is over half full needs it.
    """
    ranks, timeout = Ranks(process_group), as_seconds(timeout)
    given = tables if tables is None or isinstance(tables, str) else list(tables)
    notes: dict[Connection, tuple[str, str | None, dict[str, _native.SavedTable]]] = {}

    def prepare() -> tuple[str, str, Dense, dict[str, _native.SavedTable]]:
        refuse_late_load()
        for each in model.clients():
            each._connection.settle(WhileServing(timeout))
            notes[each._connection] = _native.snapshot_notes(folder, each._connection.batches.writer)
        metadata, name, held = notes[client._connection]
        if name is None:
            raise SnapshotError(f"the snapshot at {folder} has no dense parameters; use client.restore")
        dense = Dense(os.path.join(folder, name))
        dense.check(ranks)
        if not keeps_rows():
            model.note(dense.frozen(), dense.model_keys())
            if lacking := model.lacking(held):
                raise SnapshotError(f"nothing was restored, since the checkpoint lacks {lacking}")
        return metadata, name, dense, held

    def choose() -> set[str]:
        """Rank 0's choice of tables counts."""
        if keeps_rows():
            return set()
        if given is not None:
            named = set(_snapshots.names_of(given, timeout))
            if lacking := model.lacking(named):
                raise ValueError(f"nothing was restored, since that would leave out {lacking}")
            return named
        if ranks.own != 0:
            return set()
        return model.to_restore(set(held), dense.frozen(), not name.startswith("dense-v"), timeout)

    def restore() -> None:
        if ranks.own == 0 and restored:
            # A model that was built on a name means whichever table the checkpoint has under that.
            objects = {it.name: it for it in [*model.renamed(), *(given or ())] if isinstance(it, Table)}
            chosen = [objects.get(it, it) for it in sorted(restored)]
            _snapshots.restore(client._connection, folder, timeout, chosen, (0, 1), drop_first, model.origins)

    state = ranks.together(lambda: unwrap(state_dict))
    folder = ranks.gather(ranks.together(lambda: _folder_to_load(os.fspath(path))))[0]
    model = ModelTables(state, client, ranks, timeout)
    metadata, name, dense, held = ranks.together(prepare)
    # The rows cannot be brought back, so they come last.
    with dense.loaded(state_dict, ranks, weights_only):
        restored = ranks.gather(ranks.together(choose))[0]
        ranks.together(lambda: model.refuse_misfits({it: held[it] for it in restored & held.keys()}))
        ranks.together(restore)
    client._connection.batches.loaded_from = folder
    for connection, (*_, saved) in notes.items():
        connection.batches.note_load({table: it.position for table, it in saved.items()})
    ranks.together(lambda: model.follow(restored, timeout))
    note_load(model.stand_ins)
    return json.loads(metadata)


def _refuse_replay(client: Client, names: list[str], timeout: float) -> None:
    """A writer that has died may have left later batches on some shards than `resume` tells."""
    native, batches = client._connection.native, client._connection.batches
    if batches.writer is None:
        return
    tables = [it for it in native.tables(timeout) if it.name in names]
    for table, end in zip(tables, native.furthest_positions(batches.writer, tables, timeout), strict=True):
        if batches.reached(table.name, names) < end:
            raise SnapshotError(
                f"nothing was saved: table {table.name!r} has this writer's batches up to {end - 1}, so its "
                "rows are of a later step than the dense layers. Leave out saves until the replay is past "
                "that batch. If it is, push the last batch's number to that table with no IDs"
            )


def _attempts(folder: str) -> Iterator[tuple[str, bool]]:
    """Those that have claimed a folder, oldest first, and whether each has finished.

    None is ever cleared away, since no folder can tell a run that is dead from one that is slow.
    """
    while True:
        files, subfolders = Store(folder).list()
        names = [*files, *subfolders]
        parts = Counter(int(match[1]) for match in map(_MANIFEST.fullmatch, names) if match)
        # Somebody may have removed the files of a failed one.
        if not parts and {_CLAIM, _NEXT_ATTEMPT}.isdisjoint(names):
            return
        yield folder, any(found == count for count, found in parts.items())
        folder = os.path.join(folder, _NEXT_ATTEMPT)


def _folder_to_save_in(path: str) -> str:
    _native.check_location(path)
    for folder, is_finished in _attempts(path):
        if is_finished:
            raise SnapshotError(f"{folder} already holds a finished snapshot; name an empty folder")
        path = os.path.join(folder, _NEXT_ATTEMPT)
    return path


def _folder_to_load(path: str) -> str:
    return [path, *(folder for folder, is_finished in _attempts(path) if is_finished)][-1]
