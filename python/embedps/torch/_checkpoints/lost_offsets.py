"""Tells whether the log of offsets may no longer be that of the rows, after a `recover`, a restore or a drop.

The log cannot show that itself, since a partition whose ranges are all gone leaves no gap. So a job records
its tables, oldest first, and the shards' log indexes when it starts, and the next resume compares them.
If the log's table is created after that, an empty file in the folder says so.
"""

from dataclasses import replace

from embedps._store import Store
from embedps.torch._checkpoints.history import Entry, Record
from embedps.torch._checkpoints.job import Folder, Job
from embedps.torch._checkpoints.positions import Span

_NOTE = "has-offsets"


def write_start(job: Job, folder: Folder, record: Record, log_indexes: list[list[int]]) -> None:
    """Writes the record of a job that is about to train."""
    folder.write(replace(record, tables_by_age=_by_age(job, record), log_indexes=log_indexes))
    job.ranks.first(lambda: folder.store.delete(_NOTE))


def note_log(store: Store) -> None:
    """Any rank may call it, once the log's table exists and before its first range is saved."""
    store.write(_NOTE, b"")


def why_in_doubt(job: Job, folder: Folder, entry: Entry, span: Span) -> str | None:
    """For a resume that would keep the rows, and load `entry`."""
    if span.end == 0:
        return None
    record, log = folder.record, folder.record.offsets
    earlier, present = record.tables_by_age, _by_age(job, record)
    if log not in earlier and job.ranks.first(lambda: _NOTE in folder.store.list()[0]):
        earlier = [*earlier, log]
    if log not in present:
        return f"the table of offsets, {log!r}, is gone" if log in earlier or entry.has_offsets else None
    if job.positions.is_recovered_since(record.log_indexes):
        return "`recover` may have lost offsets"
    # A restored table is younger than all that the snapshot lacks.
    before, now = ([it for it in own if it in earlier and it in present] for own in (earlier, present))
    if log in before and now[0] == log != before[0]:
        return "they were restored without the table of offsets"
    return None


def _by_age(job: Job, record: Record) -> list[str]:
    names = {*job.model.trained, record.offsets}
    return job.ranks.first(lambda: [it for it in job.client.tables(job.timeout) if it in names])
