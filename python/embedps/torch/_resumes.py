"""A trainer that resumes inside `keep_rows` goes back to its checkpoint's place in the data.

The rows must be of that step too, or else a writer must skip what they have had. Otherwise its first step
raises, since those batches would count twice, and the dense layers would learn from leaked labels.
"""

import weakref
from collections.abc import MutableMapping
from contextvars import ContextVar
from dataclasses import dataclass
from threading import Thread, current_thread


@dataclass
class Block:
    """One of `keep_rows`."""

    # How many pushes its thread had made before.
    pushes: int
    has_new_batches: bool
    is_behind_rows: bool = False


block = ContextVar[Block | None]("keeps_rows", default=None)
# How many pushes each thread had made when it last took the rows back.
_restored: MutableMapping[Thread, int] = weakref.WeakKeyDictionary()


def note_restore(pushes: int) -> None:
    _restored[current_thread()] = pushes


def note_dense_load() -> None:
    if (own := block.get()) is not None and not own.has_new_batches:
        own.is_behind_rows = _restored.get(current_thread()) != own.pushes


def refuse_replay() -> None:
    """For a push without a number."""
    if (own := block.get()) is not None and own.is_behind_rows:
        raise RuntimeError(
            "nothing was pushed, because only the dense layers have gone back to a checkpoint in this block "
            "of keep_rows(), and a trainer would now repeat batches that the rows have had. Call "
            "embedps.torch.load on that step's folder before the block. If the data go on with new batches, "
            "train after the block, or use keep_rows(new_batches=True)"
        )
