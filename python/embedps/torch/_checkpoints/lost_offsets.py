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
    present = _present_ids(job, record)
    had_offsets = record.had_offsets or record.offsets in _earlier_ids(job, folder) | present
    folder.write(replace(record, table_ids=present, log_indexes=log_indexes, had_offsets=had_offsets))
    job.ranks.first(lambda: folder.store.delete(_NOTE))


def note_log(store: Store, log: Table) -> None:
    """Any rank may call it, before it saves its first range."""
    store.write(_NOTE, _id_of(log).encode())


def why_in_doubt(job: Job, folder: Folder, entry: Entry, span: Span) -> str | None:
    """For a resume that would keep the rows, and load `entry`."""
    if span.end == 0:
        return None
    record, log = folder.record, folder.record.offsets
    earlier, present = _earlier_ids(job, folder), _present_ids(job, record)
    if log not in present and (log in earlier or entry.has_offsets):
        return f"the table of offsets, {log!r}, is gone"
    if log not in present and not record.had_offsets:
        return None
    if job.positions.is_recovered_since(record.log_indexes):
        return "`recover` may have lost offsets"
    names = earlier.keys() & present.keys()
    changed = {it for it in names if earlier[it] != present[it]}
    # A restore keeps a table's origin, and a swap does not.
    is_any_restored = any(earlier[it].rpartition("/")[0] == present[it].rpartition("/")[0] for it in changed)
    # Shards are cut at different moments, so even one snapshot may have a batch without its ranges.
    if is_any_restored or log in changed or (changed and changed == names - {log}):
        return "restored rows and offsets may be of different steps"
    return None


def _earlier_ids(job: Job, folder: Folder) -> dict[str, str]:
    record, store = folder.record, folder.store
    noted = job.ranks.first(lambda: store.read(_NOTE).decode() if _NOTE in store.list()[0] else None)
    return ({} if noted is None else {record.offsets: noted}) | record.table_ids


def _present_ids(job: Job, record: Record) -> dict[str, str]:
    names, client = {*job.model.trained, record.offsets}, job.client
    return job.ranks.first(
        lambda: {name: _id_of(it) for name, it in client.tables(job.timeout).items() if name in names}
    )


def _id_of(table: Table) -> str:
    return f"{table._connection.cluster}/{table._native.origin}/{table._native.id}"
