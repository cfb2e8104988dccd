"""Which number a push of `embedps.torch` gets. Once a client numbers them, none goes without."""

import os
import threading
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from threading import Thread


class Batches:
    """The blocks of `Client.batch`. Each thread has its own."""

    def __init__(self) -> None:
        # How often the client has resumed, and which tables.
        self.resumes = 0
        self._resumed: set[str] = set()
        self._has_had_block = False
        # Those that are open, the outermost first.
        self._blocks: dict[object, tuple[Thread, int | None]] = {}
        # A forked child is no writer.
        self._process = os.getpid()

    def note_resume(self, tables: Iterable[str]) -> None:
        self.resumes += 1
        self._resumed.update(tables)

    @contextmanager
    def block(self, number: int | None) -> Iterator[None]:
        self._has_had_block = True
        self._blocks[key := object()] = threading.current_thread(), number
        try:
            yield
        finally:
            del self._blocks[key]

    def number(self, threads: Collection[Thread], tables: Iterable[str]) -> int | None:
        """For a push to these tables, which one of these threads makes."""
        innermost = dict(self._blocks.copy().values())
        numbers = {innermost.get(thread) for thread in threads}
        if len(numbers) > 1:
            raise ValueError(
                "nothing was pushed, because several threads are in backward() and the batch could be any "
                "one's; have each thread run the backward() of its own lookups"
            )
        number = numbers.pop()
        is_due = self._has_had_block or not self._resumed.isdisjoint(tables)
        if number is None and is_due and self._process == os.getpid():
            raise ValueError(
                "nothing was pushed, because a push without a number would count again after a restart; "
                "put `with client.batch(n):` around what pushes, in the thread that calls it: backward(), "
                "an attached optimizer's step(), or the whole block of accumulate"
            )
        return number
