"""Takes a job's dense layers, rows and writers to a checkpoint, all or none as far as a resume can tell.

Whatever can be refused is checked first. Then the history notes the roll-back, and keeps that note until the
job is ready to train. A resume that finds it does the roll-back again.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

from embedps import _native, _snapshots
from embedps._client import Client
from embedps._errors import Error, SnapshotError
from embedps._table import Table
from embedps.torch._checkpoints.history import Addition, Entry, RollBack, new_folder
from embedps.torch._checkpoints.job import Folder, Job
from embedps.torch._checkpoints.lost_offsets import write_start
from embedps.torch._checkpoints.positions import Span
from embedps.torch._dense import Dense
from embedps.torch._state_dict import note_load


def read_dense(job: Job, folder: Folder, entry: Entry) -> Callable[[], None]:
    """Returns a function that applies it. What the model has gained since is kept as an addition."""
    ranks, dense, additions = job.ranks, folder.dense(entry), folder.record.additions
    new_keys = ranks.together(lambda: job.state.new_keys(dense, entry.tables.keys() != set(job.names)))
    sources = [Dense(folder.store.location(f"{it.name}/dense")) for it in additions if it.keys]
    apply = job.state.read(dense, sources if any(ranks.gather(new_keys)) else (), ranks)
    keys = set(new_keys).difference(*(it.keys for it in additions))
    tables = set(job.names).difference(entry.tables, *(it.tables for it in additions))
    if any(ranks.gather(bool(keys))) or tables:
        _keep_addition(job, folder, sorted(tables), sorted(keys))
    return apply


def _keep_addition(job: Job, folder: Folder, tables: list[str], keys: list[str]) -> None:
    ranks, name = job.ranks, job.ranks.first(lambda: new_folder(None))
    all_keys = sorted(set[str]().union(*ranks.gather(keys)))
    if all_keys:
        state = ranks.together(lambda: job.state.to_save(keys))
        Dense(folder.store.location(f"{name}/dense")).save(state, {}, ranks)
    if tables:
        rows = folder.store.location(f"{name}/rows")
        ranks.together(lambda: job.client.flush(job.timeout))
        ranks.first(lambda: job.client.snapshot(rows, tables=tables, timeout=job.timeout).result())
    addition = Addition(name, [it.name for it in folder.record.entries], job.describe(tables), all_keys)
    folder.change(additions=[*folder.record.additions, addition])


def go_back(job: Job, folder: Folder, entry: Entry) -> None:
    ranks = job.ranks
    ranks.together(lambda: _settle(job.client, job.timeout))
    # An operator's process need not have the job's names.
    writers = job.positions.writers or (
        entry.writers if folder.record.has_run and folder.record.writers else []
    )
    names, log_indexes = _choose(job, folder, entry), job.positions.log_indexes(writers)
    apply = read_dense(job, folder, entry)
    record, begun = folder.record, folder.record.roll_back
    sources: dict[str, list[str]] = {}
    for name in sorted(names.union([record.offsets] * entry.has_offsets)):
        added = (f"{it.name}/rows" for it in record.additions if name in it.tables.keys() - entry.tables)
        sources.setdefault(next(added, entry.name), []).append(name)

    before = _natives(job, names)
    folder.change(roll_back=RollBack(entry.name, sources))
    try:
        if begun != RollBack(entry.name, sources, is_restored=True):
            restore(folder, job.client, job.timeout, {it.name: it for it in job.model.renamed()})
    except Exception:
        with suppress(Error):
            if begun is None and ranks.first(lambda: _are_untouched(job, before)):
                folder.change(roll_back=None)
        raise
    if not entry.has_offsets:
        job.drop(record.offsets)
    job.follow(names)
    job.positions.fence(record.writers if job.positions.writers else [])
    ranks.together(apply)
    note_load(job.model.stand_ins)
    job.positions.begin(Span(entry.position, entry.position))
    record = folder.record.with_job(writers, entry.position)
    write_start(job, folder, replace(record, roll_back=None, head=entry.name), log_indexes)


def restore(folder: Folder, client: Client, timeout: float, objects: dict[str, Table]) -> None:
    """The tables of the roll-back that has begun. Each rank loads a share.

    Args:
        objects: Those of tables that have been renamed.
    """
    ranks, begun = folder.ranks, folder.record.roll_back
    assert begun is not None
    for source, names in begun.tables.items():
        tables: list[Table | str] = [objects.get(it, it) for it in names]
        arguments = folder.store.location(source), timeout, tables, (ranks.own, ranks.count), True
        ranks.together(partial(_snapshots.restore, client._connection, *arguments))


def _settle(client: Client, timeout: float) -> None:
    native, left_s = client._connection.in_order(timeout)
    native.settle(left_s)


def _choose(job: Job, folder: Folder, entry: Entry) -> set[str]:
    """Raises if the checkpoint's tables do not fit the model."""
    model, present = job.model, job.describe(job.names)
    kept = {name: it for each in folder.record.additions for name, it in each.tables.items()} | entry.tables
    for name in kept.keys() & present.keys():
        if (saved := kept[name]["shape"]) != present[name]["shape"]:
            raise SnapshotError(
                f"nothing was restored: table {name!r} has {present[name]['shape']}, and had {saved} at step "
                f"{entry.step}; go to a later checkpoint, or build the model on a table like the saved one"
            )
    _refuse_trained_newcomers(job, folder, entry, present)
    if job.given is not None:
        return job.given
    names, frozen = set(job.names), job.ranks.first(folder.dense(entry).frozen)
    model.note(frozen, set())
    held = entry.tables.keys() & (model.trained | model.frozen)
    added = names - entry.tables.keys()
    return added | job.ranks.first(lambda: model.to_restore(held, frozen, False, job.timeout))


def _refuse_trained_newcomers(job: Job, folder: Folder, entry: Entry, present: dict[str, Any]) -> None:
    """Nothing has the rows that they had at that step, as after a rename."""
    record, cluster = folder.record, job.client._connection.cluster
    origins = {it["origin"] for it in entry.tables.values() if entry.cluster == cluster}
    new = set(job.names) - entry.tables.keys()
    unknown = new.difference(*(it.tables for it in record.additions))
    trained = {name for name in new if present.get(name, {}).get("origin") in origins}
    trained |= {name for it in record.entries for name in unknown & it.tables.keys()}
    if trained:
        raise SnapshotError(
            f"nothing was restored: the checkpoint of step {entry.step} lacks the tables {sorted(trained)}, "
            "which the job has trained. If they were renamed, give them their old names for this"
        )


def _natives(job: Job, names: set[str]) -> dict[str, _native.Table]:
    tables = job.ranks.together(lambda: job.client.tables(job.timeout) if job.ranks.own == 0 else {})
    return {name: it._native for name, it in tables.items() if name in names}


def _are_untouched(job: Job, before: dict[str, _native.Table]) -> bool:
    now = job.client.tables(job.timeout)
    return all(name in now and not now[name]._native.replaces(it) for name, it in before.items())
