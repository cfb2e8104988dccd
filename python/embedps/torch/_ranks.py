"""Steps that all ranks take together, so that none waits for one that has failed, or gives up a slow one."""

import weakref
from collections.abc import Callable, MutableMapping
from contextlib import AbstractContextManager, nullcontext
from typing import Any, TypeVar

import torch
from torch import distributed

from embedps._errors import SnapshotError
from embedps.torch._arrivals import Arrivals

T = TypeVar("T")

# By process group.
_arrivals: MutableMapping[Any, Arrivals] = weakref.WeakKeyDictionary()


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
            with _own_gpu():
                distributed.all_gather_object(values, value, group=self.group)
        return values

    def patiently(self, step: Callable[[], T]) -> T:
        """Waits until every rank has ended the step, however long that takes. It makes no collective."""
        if self.count <= 1:
            return step()
        arrivals = self._arrivals()
        try:
            with arrivals.working(), _own_gpu():
                result = step()
        except Exception:
            arrivals.wait()
            raise
        arrivals.wait()
        return result

    def together(self, step: Callable[[], T]) -> T:
        """Waits until every rank has taken the step. If one fails all do, so none waits for it later."""
        try:
            result = self.patiently(step)
        except Exception as error:
            self._tell(str(error))
            raise
        for rank, failure in enumerate(self._tell(None)):
            if failure is not None:
                raise SnapshotError(f"rank {rank} has failed: {failure}")
        return result

    def first(self, step: Callable[[], T]) -> T:
        """Only rank 0 takes the step, and all get its result."""
        (result,) = self.gather(self.together(lambda: [step()] if self.own == 0 else []))[0]
        return result

    def _tell(self, failure: str | None) -> list[str | None]:
        """It also corrects the count of arrivals, in case a rank has failed before a wait in the step."""
        if self.count <= 1:
            return [failure]
        arrivals = self._arrivals()
        failures, places = zip(*self.gather((failure, arrivals.place)), strict=True)
        arrivals.count = max(places)
        return list(failures)

    def _arrivals(self) -> Arrivals:
        """The first use is a collective, which ensures that none arrives before all have read the count."""
        group = distributed.group.WORLD if self.group is None else self.group
        if group not in _arrivals:
            self.gather((arrivals := Arrivals(group.get_group_store(), self.count)).count)
            _arrivals[group] = arrivals
        return _arrivals[group]


def _own_gpu() -> AbstractContextManager[Any]:
    """NCCL sends objects through the current GPU, which is the first unless the program has set it.

    A rank that has only moved its model is on the one GPU that has its tensors.
    """
    devices = range(torch.cuda.device_count() if torch.cuda.is_initialized() else 0)
    used = [it for it in devices if torch.cuda.memory_allocated(it)]
    return torch.cuda.device(used[0]) if len(used) == 1 else nullcontext()
