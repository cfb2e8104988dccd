"""A trainer that resumes inside `keep_rows` goes back to its checkpoint's place in the data.

The rows must be of that step too, or else a writer must skip what they have had. Otherwise its first step
raises, since those batches would count twice, and the dense layers would learn from leaked labels. A
trainer's checkpoint does not name its rows, but it has the same dense parameters as their folder. A model in
which none can be compared is refused too.
"""

import sys
import traceback
import weakref
import zlib
from collections.abc import Iterable, Iterator, MutableMapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from threading import Thread, current_thread
from typing import Any

import torch
from torch import Tensor, nn

from embedps import _callers
from embedps.torch._stand_in import is_stand_in
from embedps.torch._undo import local_parts

# A parameter's name in its layer, the shapes of this rank's parts of it, and a dtype.
_Key = tuple[str, tuple[torch.Size, ...], torch.dtype]
# A trainer may cast the model between the two loads.
_CASTS = torch.float32, torch.bfloat16, torch.float16


@dataclass
class Block:
    """One of `keep_rows`."""

    # How many pushes its thread had made before.
    pushes: int
    has_new_batches: bool
    # The models that it has loaded, and whether each has the dense parameters of the thread's last restore.
    # That is None until they have been compared.
    loaded: dict[nn.Module | None, bool | None] = field(default_factory=dict)


class _Restore:
    """A `load` that has taken the rows back."""

    def __init__(self, pushes: int, models: Iterable[nn.Module]) -> None:
        self.pushes = pushes
        self._checksums = weakref.WeakKeyDictionary[nn.Module, dict[_Key, int]]()
        for layer, name, parameter in (it for model in models for it in _dense_parameters(model)):
            dtypes = {parameter.dtype, *_CASTS} if parameter.is_floating_point() else {parameter.dtype}
            own = self._checksums.setdefault(layer, {})
            own.update({_key(name, parameter, it): _checksum(parameter, it) for it in dtypes})

    def is_in(self, model: nn.Module | None) -> bool:
        """A frozen parameter is the same at every step, so it proves nothing."""
        is_proved = False
        for layer, name, parameter in () if model is None else _dense_parameters(model):
            checksums = self._checksums.get(layer, {})
            restored = checksums.get(_key(name, parameter, parameter.dtype))
            # It was sharded or cast since, and may be the only one that differs between the two steps.
            if restored is None and parameter.requires_grad and any(it[0] == name for it in checksums):
                return False
            if restored is not None:
                if restored != _checksum(parameter, parameter.dtype):
                    return False
                is_proved |= parameter.requires_grad
        return is_proved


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


def outermost(method: str) -> nn.Module | None:
    """The module whose method of this name has led here. PyTorch tells a layer nothing of its model."""
    frames = (it for it, _ in traceback.walk_stack(sys._getframe(1)) if it.f_code.co_name == method)
    modules = [it for frame in frames if isinstance(it := frame.f_locals.get("self"), nn.Module)]
    return modules[-1] if modules else None


def note_restore(pushes: int, models: Iterable[nn.Module]) -> None:
    _restores[current_thread()] = _Restore(pushes, models)


def note_dense_load(model: nn.Module | None) -> None:
    """The load may still be under way. One that writes in place has no end, and is compared at the push."""
    if (own := block.get()) is not None:
        own.loaded[model] = None
        if model is not None and _compare not in model._load_state_dict_post_hooks.values():
            model.register_load_state_dict_post_hook(_compare)


def _compare(model: nn.Module, _: Any) -> None:
    own, restore = block.get(), _restores.get(current_thread())
    if own is not None and restore is not None and model in own.loaded:
        own.loaded[model] = restore.is_in(model)


def refuse_replay() -> None:
    """For a push without a number."""
    for thread in _callers.threads():
        own, restore = _blocks.get(thread), _restores.get(thread)
        if own is None or own.has_new_batches or not own.loaded:
            continue
        if restore is None or restore.pushes != own.pushes:
            raise RuntimeError(
                "nothing was pushed, because only the dense layers have gone back to a checkpoint in this "
                "block of keep_rows(), and a trainer would now repeat batches that the rows have had. Call "
                "embedps.torch.load on that step's folder before the block. If the data go on with new "
                "batches, train after the block, or use keep_rows(new_batches=True)"
            )
        own.loaded.update({it: restore.is_in(it) for it, is_same in own.loaded.items() if is_same is None})
        if not all(own.loaded.values()):
            raise RuntimeError(
                "nothing was pushed, because the dense layers that were loaded in this block of keep_rows() "
                "differ from those that embedps.torch.load took back with the rows, or they cannot be "
                "compared. Give it and the trainer the same model, and checkpoints of the same step. If "
                "they may differ, use keep_rows(new_batches=True)"
            )


def _dense_parameters(model: nn.Module) -> Iterator[tuple[nn.Module, str, Tensor]]:
    """Each with its layer and its name there. Those without values are left out."""
    for layer in model.modules():
        for name, it in layer.named_parameters(recurse=False):
            if not (is_stand_in(name) or nn.parameter.is_lazy(it) or it.is_meta):
                yield layer, name, it


def _key(name: str, parameter: Tensor, dtype: torch.dtype) -> _Key:
    return name, tuple(it.shape for it in local_parts(parameter)), dtype


def _checksum(parameter: Tensor, dtype: torch.dtype) -> int:
    checksum = 0
    for part in local_parts(parameter):
        flat = part.detach().to_dense().to("cpu", dtype).contiguous().view(-1)
        checksum = zlib.crc32(flat.view(torch.uint8).numpy(), checksum) if len(flat) else checksum
    return checksum
