"""Notices a loader that writes the next batch over one that `prefetch` has yet to yield."""

import dataclasses
import sys
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import lru_cache
from types import MemberDescriptorType
from typing import Any

import numpy as np
import torch
from torch import Tensor

# No version shows a write through NumPy or by another process, so contents are compared: this many leading
# elements, or all of them until the loader has shown that its batches share no memory.
_SAMPLE = 1024
# Of all the containers among one object's attributes.
_CONTAINED_ITEMS = 1024


def _members(value: Any) -> Iterator[Any]:
    """Its tensors and arrays."""
    if isinstance(value, Tensor):
        if value.layout == torch.strided and not value.is_nested and value.numel() > 0:
            yield value
    elif isinstance(value, np.ndarray):
        if value.size > 0 and not value.dtype.hasobject:
            yield value
    elif isinstance(value, Mapping):
        yield from _members(list(value.values()))
    elif isinstance(value, list | tuple):
        for item in value:
            yield from _members(item)
    elif dataclasses.is_dataclass(value):
        yield from _members([getattr(value, field.name, None) for field in dataclasses.fields(value)])
    elif hasattr(value, "weights_or_none"):
        # TorchRec's jagged tensors.
        yield from _members(value.values())
    else:
        yield from _members(_held_by(value))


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


def _span(member: Any) -> tuple[int, int]:
    """The addresses of its first and last element in memory."""
    if isinstance(member, Tensor):
        start, strides = member.data_ptr(), [it * member.element_size() for it in member.stride()]
    else:
        start, strides = member.ctypes.data, member.strides
    ways = [(size - 1) * stride for size, stride in zip(member.shape, strides, strict=True)]
    return start + sum(it for it in ways if it < 0), start + sum(it for it in ways if it > 0)


def _mark(member: Any, elements: int) -> tuple[int, bytes]:
    """It changes with the contents. A look at those would stall a GPU."""
    if isinstance(member, np.ndarray):
        return 0, member.flat[:elements].tobytes()
    sample = b""
    if member.is_cpu:
        # Not all dtypes and subclasses have it.
        with suppress(TypeError, RuntimeError):
            first = member.detach().take(torch.arange(min(member.numel(), elements), device="cpu"))
            sample = first.view(torch.uint8).numpy().tobytes()
    return 0 if member.is_inference() else member._version, sample


class Buffers:
    """The memory of a batch and of its IDs."""

    def __init__(self, batch: Any, ids: Any) -> None:
        self._batch, self._ids = batch, [it for it in _members(ids) if isinstance(it, Tensor)]
        self._copies = [(it, it.clone()) for it in self._ids if it.is_cpu and not it.is_floating_point()]
        self._members = list(_members(batch))
        self._marks: list[tuple[Any, tuple[int, bytes]]] = []
        self._elements = _SAMPLE

    def note(self, is_suspect: bool) -> None:
        """Just before the loader's turn. The loop itself may change a batch that comes twice."""
        self._members = list(_members(self._batch))
        self._elements = sys.maxsize if is_suspect else _SAMPLE
        self._marks = [(it, _mark(it, self._elements)) for it in (*self._members, *self._ids)]

    def refuse_reuse(self, later: "Buffers") -> bool:
        """Otherwise says whether the two share memory."""
        spans = [*map(_span, (*later._members, *later._ids))]
        starts, ends = np.array(spans, np.uint64).reshape(-1, 2).T
        is_shared = is_changed = False
        for member, (version, contents) in self._marks:
            start, end = _span(member)
            if ((starts <= end) & (ends >= start)).any():
                now = _mark(member, self._elements)
                # The slices of one tensor share a version, so it counts only for one that comes again.
                is_changed |= now[1] != contents or (now[0] != version and start in starts)
                is_shared = True
        if (
            is_changed
            or any(not it.equal(copy) for it, copy in self._copies)
            or (later._batch is self._batch and [*map(id, later._members)] != [*map(id, self._members)])
        ):
            raise ValueError(
                "prefetch reads ahead, and the next batch has overwritten one that is yet to be used; "
                "have the loader give each batch tensors of its own, such as with clone()"
            )
        return is_shared
