"""Lets the `step()` of TorchRec's `CombinedOptimizer` be repeated after one of its parts has raised."""

import sys
import weakref
from collections.abc import Callable, MutableMapping
from functools import cache, wraps
from typing import Any

from embedps.torch._held import Held
from embedps.torch._retries import HalfStep

# For a step that has raised, its modules' counts of backward passes, and the parts that had stepped.
_unfinished: MutableMapping[Any, tuple[list[int], list[Any], HalfStep]] = weakref.WeakKeyDictionary()


def watch(helds_of: Callable[[Any], list[Held]]) -> None:
    """It does nothing until the program has imported TorchRec."""
    if kind := getattr(sys.modules.get("torchrec.optim.keyed"), "CombinedOptimizer", None):
        _wrap(kind, helds_of)


def finished_parts() -> list[Any]:
    """Those that a repeated step will leave out."""
    return [part for _, done, _ in _unfinished.values() for part in done]


@cache
def _wrap(kind: Any, helds_of: Callable[[Any], list[Held]]) -> None:
    plain = kind.step

    @wraps(plain)
    def step(self: Any, closure: Any = None) -> None:
        if not (helds := helds_of(self)):
            plain(self, closure)
            return
        passes, done, half = _unfinished.pop(self, ([], [], HalfStep([])))
        half.refuse_new_pass()
        if passes != [it.passes for it in helds]:
            done = []
        # Those that push come first, so that an outage leaves the others' dense layers as they were.
        parts = sorted((it for _, it in self.optimizers if it not in done), key=lambda it: not helds_of(it))
        try:
            for part in parts:
                part.step(closure=closure)
                done.append(part)
        except BaseException:
            half = HalfStep(it for part in done for it in helds_of(part))
            _unfinished[self] = [it.passes for it in helds], done, half
            raise

    kind.step = step
