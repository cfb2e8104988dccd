"""A trainer that resumes inside `keep_rows` goes back to its checkpoint's place in the data.

The rows must be of that step too, or else a writer must skip what they have had. Otherwise its first step
raises, since those batches would count twice, and the dense layers would learn from leaked labels. A
trainer's checkpoint does not name its rows, but it has the same dense parameters as their folder.
"""

import weakref
import zlib
from collections.abc import Iterable, Iterator, MutableMapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from threading import Thread, current_thread
from typing import Any

import torch
from torch import nn

from embedps import _callers
from embedps.torch._stand_in import StandIn


@dataclass
class Block:
    """One of `keep_rows`."""

    # How many pushes its thread had made before.
    pushes: int
    has_new_batches: bool
    has_loaded: bool = False


class _Restore:
    """A `load` that has taken the rows back."""

    def __init__(self, pushes: int, models: list[nn.Module]) -> None:
        self.pushes = pushes
        self.checksums = weakref.WeakKeyDictionary({it: _checksums(it) for it in models})
        # The models that have since loaded other dense parameters.
        self.replaced = weakref.WeakSet[nn.Module]()


block = ContextVar[Block | None]("keeps_rows", default=None)
# On a GPU, a thread of autograd's pushes for the one that is in the block.
_blocks: MutableMapping[Thread, Block | None] = weakref.WeakKeyDictionary()
_restores: MutableMapping[Thread, _Restore] = weakref.WeakKeyDictionary()


@contextmanager
def within(new: Block) -> Iterator[None]:
    before, _blocks[current_thread()] = block.set(new), new
    try:
        yield
    finally:
        block.reset(before)
        _blocks[current_thread()] = block.get()


def note_restore(pushes: int, loaded: Iterable[Any]) -> None:
    # A trainer may load the model without a wrapper that `load` was given.
    modules = (it for each in loaded if isinstance(each, nn.Module) for it in each.modules())
    models = [it for it in modules if any(isinstance(each, StandIn) for each in it.parameters())]
    for model in models:
        if _compare_with_restore not in model._load_state_dict_post_hooks.values():
            model.register_load_state_dict_post_hook(_compare_with_restore)
    _restores[current_thread()] = _Restore(pushes, models)


def note_dense_load() -> None:
    if (own := block.get()) is not None:
        own.has_loaded = True


def refuse_replay() -> None:
    """For a push without a number."""
    for thread in _callers.threads():
        own, restore = _blocks.get(thread), _restores.get(thread)
        if own is None or own.has_new_batches or not own.has_loaded:
            continue
        if restore is None or restore.pushes != own.pushes:
            raise RuntimeError(
                "nothing was pushed, because only the dense layers have gone back to a checkpoint in this "
                "block of keep_rows(), and a trainer would now repeat batches that the rows have had. Call "
                "embedps.torch.load on that step's folder before the block. If the data go on with new "
                "batches, train after the block, or use keep_rows(new_batches=True)"
            )
        if restore.replaced:
            raise RuntimeError(
                "nothing was pushed, because the dense layers that were loaded in this block of keep_rows() "
                "are not those of the folder that embedps.torch.load took the rows from. Give it and the "
                "trainer checkpoints of the same step. If they may differ, use keep_rows(new_batches=True)"
            )


def _checksums(model: nn.Module) -> dict[tuple[str, torch.dtype], int]:
    """Leaves out stand-ins, and parameters that are sharded or have no values yet."""
    return {
        (name, it.dtype): zlib.crc32(it.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy())
        for name, it in model.named_parameters()
        if type(it) is nn.Parameter and it.layout == torch.strided and it.numel() and not it.is_meta
    }


def _compare_with_restore(model: nn.Module, _: Any) -> None:
    if (restore := _restores.get(current_thread())) is None or model not in restore.checksums:
        return
    restored = restore.checksums[model]
    if all(restored.get(key, it) == it for key, it in _checksums(model).items()):
        restore.replaced.discard(model)
    else:
        restore.replaced.add(model)
