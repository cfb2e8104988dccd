"""Dense layers train on only a few batches that the rows have had already.

Such rows have seen the batch's labels. Dense layers learn to trust that leak, and then do badly on new data.
A short replay cannot be avoided, since a crash leaves the shards, and the ranks, at different positions.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager

# journal/decisions/4380-restarts-go-on-from-the-rows.md has the damage for each length.
LEAST_ALLOWED = 32


class Replays:
    """It counts batches, since their numbers may be offsets that rise by any amount."""

    def __init__(self, max_unacknowledged: int) -> None:
        # One shard may lack that many of a worker's steps, and its rank may be behind the others.
        self.allowed = max(LEAST_ALLOWED, 2 * max_unacknowledged)
        self._replayed: set[int] = set()
        self._asked_for: list[int] = []
        self._needed_below = 0
        # The client's count of pulls at the last replay by hand.
        self._pulls = 0
        # By the tables' names, what `resume` has last returned.
        self._resumed: dict[str, int] = {}
        # Whether the last batch was new to the rows.
        self._is_past = False

    def begin_again(self, positions: dict[str, int]) -> None:
        """For a new reading of the positions. A replay that is under way goes on counting."""
        self._needed_below = 0
        self._resumed |= positions
        if self._is_past:
            self._replayed.clear()

    def allow_below(self, end: int) -> None:
        """For a replay without which some rank's batches would be missing, however long it is."""
        self._needed_below = end

    def is_asked_for(self, number: int) -> bool:
        return number in self._asked_for

    @contextmanager
    def allow(self, number: int) -> Iterator[None]:
        self._asked_for.append(number)
        try:
            yield
        finally:
            self._asked_for.remove(number)

    def admit_by_hand(
        self, number: int, tables: Iterable[str], is_replay: bool, stats: Callable[[], dict[str, int]]
    ) -> None:
        """A batch counts if rows were pulled for it, unless `resume` has said that some shard lacks it."""
        if is_replay:
            if any(self._resumed.get(it, number + 1) <= number for it in tables):
                return
            pulls, self._pulls = self._pulls, stats()["pulls"]
            if pulls == self._pulls:
                return
        self.admit(number, is_replay)

    def admit(self, number: int, is_replay: bool) -> None:
        self._is_past = not is_replay
        if (
            not is_replay
            or number < self._needed_below
            or number in self._asked_for
            or number in self._replayed
        ):
            return
        if len(self._replayed) >= self.allowed:
            raise ValueError(
                f"nothing was pushed, because the rows have had batch {number} and the {self.allowed} "
                "before it. They have seen its labels, so a longer replay would damage the dense layers. Go "
                "on from client.resume(), or take the rows back too, with embedps.torch.load outside "
                "keep_rows(). If you need this replay, use `with client.batch(n, replay=True):`"
            )
        self._replayed.add(number)
