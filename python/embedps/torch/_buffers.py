"""Notices a loader that writes the next batch over one that `prefetch` has yet to yield."""

import dataclasses
from bisect import bisect_left
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate
from types import MemberDescriptorType
from typing import Any

import numpy as np
import torch
from torch import Tensor

from embedps import _native

# No version shows a write through NumPy or by another process, so contents are compared. A tensor with more
# elements than this is a whole data set, and only its start is.
_MAX_ELEMENTS = 1 << 26
_ARRAYS = Tensor, np.ndarray
_JAGGED_PARTS = "values", "lengths_or_none", "offsets_or_none", "weights_or_none", "inverse_indices_or_none"
# Of all the containers among one object's attributes.
_CONTAINED_ITEMS = 1024


def leaves(value: Any) -> list[Any]:
    """Its tensors, arrays and TorchRec's jagged tensors, each once."""
    found, waiting, seen = [], [value], {}
    # It grows meanwhile.
    for it in waiting:
        if (key := id(it)) in seen:
            continue
        seen[key] = it
        if isinstance(it, (list, tuple)):
            waiting += it
        elif isinstance(it, _ARRAYS) or hasattr(type(it), "weights_or_none"):
            found.append(it)
        elif isinstance(it, Mapping):
            waiting += it.values()
        elif dataclasses.is_dataclass(it):
            waiting += (getattr(it, field.name, None) for field in dataclasses.fields(it))
        else:
            waiting += _held_by(it)
    return found


def _held_by(value: Any) -> list[Any]:
    """The tensors among an object's attributes, and in those that are plain containers.

    Other objects, and containers with very many items, may be the whole data set.
    """
    held = [*getattr(value, "__dict__", {}).values()]
    kind: type = type(value)
    for slot in _slots(kind):
        with suppress(AttributeError):
            held.append(slot.__get__(value))
    room, seen = _CONTAINED_ITEMS, set()
    # It grows meanwhile.
    for it in held:
        if isinstance(it, dict | list | tuple) and len(it) <= room and id(it) not in seen:
            seen.add(id(it))
            room -= len(it)
            held += it.values() if isinstance(it, dict) else it
    return [it for it in held if isinstance(it, Tensor | np.ndarray) or hasattr(type(it), "weights_or_none")]


@lru_cache
def _slots(kind: type) -> list[MemberDescriptorType]:
    bases = [vars(base) for base in kind.__mro__ if "__slots__" in vars(base)]
    return [it for base in bases for it in base.values() if isinstance(it, MemberDescriptorType)]


def _arrays_of(leaf: Any) -> list[Any]:
    if isinstance(leaf, _ARRAYS):
        return [leaf]
    return leaves([getattr(leaf, name)() for name in _JAGGED_PARTS if hasattr(leaf, name)])


class OverwrittenError(ValueError):
    """A batch that was read ahead is gone."""


class _Memory:
    """That of a tensor or an array."""

    def __init__(self, member: Any) -> None:
        self.member, self.start, self.end, self._is_plain = member, 0, 0, False
        if isinstance(member, np.ndarray):
            if member.size and not member.dtype.hasobject:
                self._span(member.ctypes.data, member.strides)
                self._is_plain = member.flags.c_contiguous
        elif member.layout is torch.strided and not member.is_nested and (start := member.data_ptr()):
            if member.is_contiguous():
                self.start, self.end, self._is_plain = start, start + member.nbytes, member.is_cpu
            else:
                self._span(start, [it * member.itemsize for it in member.stride()])

    def _span(self, first: int, strides: Iterable[int]) -> None:
        ways = [(size - 1) * stride for size, stride in zip(self.member.shape, strides, strict=True)]
        self.start = first + sum(it for it in ways if it < 0)
        self.end = first + sum(it for it in ways if it > 0) + self.member.itemsize

    def mark(self) -> tuple[int, int | bytes]:
        """It changes with the contents. A look at those would stall a GPU."""
        member = self.member
        contents: int | bytes = b""
        if self._is_plain:
            start = member.ctypes.data if isinstance(member, np.ndarray) else member.data_ptr()
            contents = _native.checksum_at(start, min(member.nbytes, _MAX_ELEMENTS * member.itemsize))
        elif isinstance(member, np.ndarray):
            contents = member.flat[:_MAX_ELEMENTS].tobytes()
        elif member.is_cpu:
            # Not all dtypes and subclasses have it.
            with suppress(TypeError, RuntimeError):
                first = member.detach().take(torch.arange(min(member.numel(), _MAX_ELEMENTS), device="cpu"))
                contents = first.view(torch.uint8).numpy().tobytes()
        return 0 if isinstance(member, np.ndarray) or member.is_inference() else member._version, contents


class Buffers:
    """The memory of a batch and of its IDs."""

    def __init__(self, batch: Any, ids: Any) -> None:
        self._batch, self._ids = batch, ids
        self._look()
        # With an earlier batch, through which the loop can reach it.
        self._is_shared = False
        self._marks: list[tuple[int, int | bytes]] = []

    def _look(self) -> None:
        self._parts = leaves(self._batch)
        members = {id(it): it for it in (*self._parts, *leaves(self._ids))}
        memories = (_Memory(array) for it in members.values() for array in _arrays_of(it))
        self._memories = [it for it in memories if it.start < it.end]

    def note(self) -> None:
        """Just before the loader's turn. The loop itself may change a batch that comes twice."""
        if self._is_shared:
            self._look()
        self._marks = [it.mark() for it in self._memories]

    def refuse_reuse(self, later: "Buffers") -> None:
        spans = sorted((it.start, it.end) for it in later._memories)
        starts, ends = [start for start, _ in spans], [0, *accumulate((end for _, end in spans), max)]
        again = {id(it.member) for it in later._memories}
        is_changed = later._batch is self._batch and [*map(id, self._parts)] != [*map(id, later._parts)]
        for memory, (version, contents) in zip(self._memories, self._marks, strict=True):
            if ends[bisect_left(starts, memory.end)] > memory.start or id(memory.member) in again:
                # The loader may have given it other memory since.
                now = _Memory(memory.member).mark()
                # The slices of one tensor share a version, so it counts only for one that comes again.
                is_changed |= now[1] != contents or (now[0] != version and memory.start in starts)
                later._is_shared = True
        if is_changed:
            raise OverwrittenError(
                "prefetch reads ahead, and the next batch has overwritten one that is yet to be used; "
                "have the loader give each batch tensors of its own, such as with clone()"
            )
