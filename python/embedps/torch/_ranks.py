"""Steps that all ranks take together, so that none waits for one that has failed."""

from collections.abc import Callable
from typing import Any, TypeVar

from torch import distributed

from embedps._errors import SnapshotError

T = TypeVar("T")


def has_other_workers() -> bool:
    return Ranks(None).count > 1


class Ranks:
    """Those of a process group, or this process alone if there is none."""

    def __init__(self, group: Any) -> None:
        self.group = group
        is_one_of_many = distributed.is_available() and distributed.is_initialized()
        self.own = distributed.get_rank(group) if is_one_of_many else 0
        self.count = distributed.get_world_size(group) if is_one_of_many else 1

    def gather(self, value: T) -> list[T]:
        values = [value] * self.count
        if self.count > 1:
            distributed.all_gather_object(values, value, group=self.group)
        return values

    def together(self, step: Callable[[], T]) -> T:
        """Waits until every rank has taken the step. If one fails all do, so none waits for it later."""
        try:
            result = step()
        except Exception as error:
            self.gather(str(error))
            raise
        failures: list[str | None] = self.gather(None)
        for rank, failure in enumerate(failures):
            if failure is not None:
                raise SnapshotError(f"rank {rank} has failed: {failure}")
        return result

    def first(self, step: Callable[[], T]) -> T:
        """Only rank 0 takes the step, and all get its result."""
        (result,) = self.gather(self.together(lambda: [step()] if self.own == 0 else []))[0]
        return result
