"""Tells whether the log of offsets may no longer be that of the rows, after a `recover`, a restore or a drop.

The log cannot show that itself, since a partition whose ranges are all gone leaves no gap. So a job records
its tables' IDs and the shards' log indexes when it starts, and the next resume compares them.
If the log's table is created after that, a file in the folder has its ID.
"""

from dataclasses import replace

from embedps._store import Store
from embedps._table import Table
from embedps.torch._checkpoints.history import Entry, Record
from embedps.torch._checkpoints.job import Folder, Job
from embedps.torch._checkpoints.positions import Span

_NOTE = "offsets-id"


def write_start(job: Job, folder: Folder, record: Record, log_indexes: list[list[int]]) -> None:
    """Writes the record of a job that is about to train."""
    folder.write(replace(record, table_ids=_present_ids(job, record), log_indexes=log_indexes))
    job.ranks.first(lambda: folder.store.delete(_NOTE))


def note_log(store: Store, log: Table) -> None:
    """Any rank may call it, before it saves its first range."""
    store.write(_NOTE, _id_of(log).encode())


def why_in_doubt(job: Job, folder: Folder, entry: Entry, span: Span) -> str | None:
    """For a resume that would keep the rows, and load `entry`."""
    if span.end == 0:
        return None
    record, store, log = folder.record, folder.store, folder.record.offsets
    noted = job.ranks.first(lambda: {log: store.read(_NOTE).decode()} if _NOTE in store.list()[0] else {})
    earlier, present = noted | record.table_ids, _present_ids(job, record)
    if log not in present:
        return f"the table of offsets, {log!r}, is gone" if log in earlier or entry.has_offsets else None
    if job.positions.is_recovered_since(record.log_indexes):
        return "`recover` may have lost offsets"
    is_kept = {name: it == present[name] for name, it in earlier.items() if name in present}
    # Shards are cut at different moments, so even one snapshot may have a batch without its ranges.
    if not is_kept.pop(log, True) or (is_kept and not any(is_kept.values())):
        return "restored rows and offsets may be of different steps"
    return None


def _present_ids(job: Job, record: Record) -> dict[str, str]:
    names, client = {*job.model.trained, record.offsets}, job.client
    return job.ranks.first(
        lambda: {name: _id_of(it) for name, it in client.tables(job.timeout).items() if name in names}
    )


def _id_of(table: Table) -> str:
    return f"{table._connection.cluster}/{table._native.id}"
