"""Tells whether the job has gone to another step since a loader read a batch ahead."""

from collections.abc import Iterable

from embedps._table import Table


class Place:
    """Where a job was with some tables."""

    def __init__(self, tables: Iterable[Table]) -> None:
        self._tables = [(it, it._native, it._connection.batches.resumes) for it in tables]

    def is_left(self) -> bool:
        """Whether one was restored since, or its client has resumed."""
        return any(
            it._connection.batches.resumes != resumes or (it._native is not old and it._native.replaces(old))
            for it, old, resumes in self._tables
        )


def count_given(iterator: object) -> int:
    """With persistent workers, a `DataLoader`'s new iterator is the old object, with this count at 0."""
    return int(getattr(iterator, "_num_yielded", 0))
