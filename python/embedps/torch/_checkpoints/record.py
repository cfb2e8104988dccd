"""What a job's folder records: its checkpoints, its runs, and what it was about to do."""

import uuid
from dataclasses import dataclass, field, replace
from datetime import datetime
from typing import Any

from embedps._errors import SnapshotError

# By rank. It is empty for a job without writers.
Writers = list[str]


@dataclass(frozen=True)
class Entry:
    """A checkpoint, by the name of its folder."""

    name: str
    # The checkpoint that the job had last saved or loaded.
    parent: str | None
    step: int
    # The batch to go on from. All writers are there, in all tables that the model trains.
    position: int
    time: float
    writers: Writers
    metadata: list[Any]
    cluster: str
    # By name, each table's "origin", "shape" and "settings". That of the offsets is not among them.
    tables: dict[str, dict[str, Any]]
    has_offsets: bool
    run: int = 0


@dataclass(frozen=True)
class LogStart:
    """The log of offsets as a resume or a roll-back has left it."""

    run: int
    step: int
    digest: int


@dataclass(frozen=True)
class Run:
    """A job from a resume or a roll-back on. Rows are known by their run and their step."""

    # Its tables have it as their mark. Runs of release 0.5.0 have 0 or less, and no mark.
    number: int
    writers: Writers
    start: int
    # The checkpoint that it began with.
    base: str | None
    cluster: str
    # Whether each of its steps has moved the positions in all of its tables.
    is_level: bool = False
    log: LogStart | None = None


@dataclass(frozen=True)
class Addition:
    """Tables and dense parameters that a job has gained or unfrozen, as they were before it trained them."""

    name: str
    # The checkpoints that it completes. It is kept for as long as any of them.
    earlier: list[str]
    # As in an `Entry`.
    tables: dict[str, dict[str, Any]]
    keys: list[str]


@dataclass(frozen=True)
class RollBack:
    """One that has begun, and may have changed some tables."""

    target: str
    # By folder, the tables to restore from it.
    tables: dict[str, list[str]]
    # Whether that has been done, so that the next resume need not.
    is_restored: bool = False


@dataclass(frozen=True)
class Record:
    # The name of the table that has the offsets, if the job uses any.
    offsets: str
    # The name of the mark that has the number of each run, on all of that run's tables.
    mark: str
    # Oldest first. Those that are no ancestors of `head` were left behind by a roll-back.
    entries: list[Entry] = field(default_factory=list)
    head: str | None = None
    # One whose rows were still being written.
    draft: Entry | None = None
    additions: list[Addition] = field(default_factory=list)
    roll_back: RollBack | None = None
    runs: list[Run] = field(default_factory=list)
    # Each shard's first hash and log index when the last began, which tell whether one was recovered since.
    log_indexes: list[list[int]] = field(default_factory=list)
    # By name, those of its tables and of its offsets. A restore or a swap changes them.
    table_ids: dict[str, str] = field(default_factory=dict)
    # Likewise for the tables that it saves and does not train.
    other_ids: dict[str, str] = field(default_factory=dict)
    # The tables that it has begun to push to since, each with the first batch of each writer that has.
    late: dict[str, dict[str, int]] = field(default_factory=dict)
    # Its writers that are known to have a position, if it began at 0. Having none reads as 0 too.
    pushed: list[str] = field(default_factory=list)
    # The numbers of other folders' marks on the model's tables when it began, if it has recorded them.
    other_marks: dict[str, int] | None = None
    # The folder with the dense layers of an adoption, until there is a checkpoint.
    adopted: str | None = None
    # The tables that any run has begun to push to in that way, has trained, and has looked up.
    unfrozen: list[str] = field(default_factory=list)
    trained: list[str] = field(default_factory=list)
    read: list[str] = field(default_factory=list)
    # Whether those lists cover the job's whole life. Release 0.5.0 kept none.
    knows_uses: bool = True
    # Those that a run of 0.5.0 without writers may have unfrozen and trained, though no checkpoint has them.
    doubted: list[str] = field(default_factory=list)
    # Tables that a resume has taken over from an operator, and that no checkpoint holds yet.
    unsaved: list[str] = field(default_factory=list)
    # Whether any run has had a table of offsets. A roll-back may have dropped it since.
    had_offsets: bool = False
    # That of a fork's tables.
    prefix: str = ""
    # While a fork is being made, the origin of the empty table that says whose the prefix is.
    claim: int | None = None
    has_run: bool = False
    # For a trainer that has checkpoints of its own: by each one's path, the entry that goes with it.
    files: dict[str, str] = field(default_factory=dict)

    def entry(self, name: str | None) -> Entry | None:
        return next((it for it in self.entries if it.name == name), None)

    def line(self) -> list[Entry]:
        """Newest first."""
        line, name = [], self.head
        for entry in reversed(self.entries):
            if entry.name == name:
                line.append(entry)
                name = entry.parent
        return line

    def find(self, before: datetime | None, step: int | None) -> Entry:
        """Only its step finds one that was left behind."""
        if before is not None and not isinstance(before, datetime):
            raise TypeError(f"before must be a datetime, not {before!r}")
        if before is not None and step is not None:
            raise TypeError("give before= or step=, not both")
        line = self.line()
        if step is not None:
            found = [it for it in [*line, *reversed(self.entries)] if it.step == step]
        else:
            found = [it for it in line if before is None or it.time <= before.timestamp()]
        if not found:
            wanted = f" of step {step}" if step is not None else f" from before {before}" if before else ""
            kept = [f"{it.step} at {datetime.fromtimestamp(it.time):%F %T}" for it in reversed(line)]
            raise SnapshotError(f"there is no checkpoint{wanted}; the folder has the steps {kept}")
        return found[0]

    @property
    def writers(self) -> Writers:
        return self.runs[-1].writers if self.runs else []

    def run(self, number: int) -> Run | None:
        return next((it for it in self.runs if it.number == number), None)

    def checkpoint_of(self, run: Run, position: int) -> Entry | None:
        """The newest that rows of this run and position descend from."""
        own = [it for it in self.entries if it.run == run.number and it.position <= position]
        return own[-1] if own else self.entry(run.base)

    def added_to(self, entry: Entry) -> set[str]:
        """The tables that additions have for it."""
        return {name for it in self.additions if entry.name in it.earlier for name in it.tables}

    def lacking(self, table: str) -> list[str]:
        """The checkpoints that have no rows of it, and since which the job has not trained it."""
        entries = [*self.entries, *filter(None, [self.draft])]
        if table in self.trained or not self.knows_uses:
            last = max((nth for nth, it in enumerate(entries) if table in it.tables), default=-1)
            entries = entries[last + 1 :]
        return [it.name for it in entries if table not in {*it.tables, *self.added_to(it)}]

    def folders(self) -> set[str]:
        names = {it.name for it in [*self.entries, *self.additions, self.draft] if it is not None}
        return names.union(filter(None, [self.adopted]))

    def with_note(self, note: dict[str, Any]) -> "Record":
        """See `history.write_note`. A note that comes twice counts once."""
        if "log" in note:
            return replace(self, table_ids={self.offsets: note["log"]} | self.table_ids, had_offsets=True)
        if "pushed" in note:
            is_last = bool(self.runs) and note["run"] == self.runs[-1].number
            return replace(self, pushed=sorted({*self.pushed, note["pushed"]})) if is_last else self
        if "late" in note:
            late = {it: self.late.get(it, {}) | note["batches"] for it in note["late"]}
            if not self.runs or note["run"] != self.runs[-1].number:
                late = {}
            return replace(self, late=self.late | late, unfrozen=sorted({*self.unfrozen, *note["late"]}))
        trained, read = sorted({*self.trained, *note["trained"]}), sorted({*self.read, *note["read"]})
        return replace(self, trained=trained, read=read)

    def with_head(self, new: Entry, keep: int | None) -> "Record":
        """Beyond `keep`, those that were left behind go first."""
        record = replace(
            self, entries=[*self.entries, new], head=new.name, draft=None, unsaved=[], adopted=None
        )
        line = [it.name for it in record.line()]
        others = [it.name for it in reversed(record.entries) if it.name not in line]
        return record.with_only({*(line + others)[:keep]})

    def with_only(self, names: set[str]) -> "Record":
        parents = {it.name: it.parent for it in self.entries}

        def nearest(name: str | None) -> str | None:
            while name is not None and name not in names:
                name = parents.get(name)
            return name

        entries = [replace(it, parent=nearest(it.parent)) for it in self.entries if it.name in names]
        additions = [it for it in self.additions if not names.isdisjoint(it.earlier)]
        runs, saving = [replace(it, base=nearest(it.base)) for it in self.runs], {it.run for it in entries}
        runs = [it for it in runs[:-1] if it.base or it.number in saving] + runs[-1:]
        return replace(self, entries=entries, head=nearest(self.head), additions=additions, runs=runs)


def new_folder(step: int | None) -> str:
    """For a checkpoint, or without a step for an addition."""
    return f"{'added' if step is None else f'step-{step}'}-{uuid.uuid4().hex[:12]}"
