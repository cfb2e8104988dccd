"""Notices a loader that writes the next batch over one that `prefetch` has yet to yield."""

import dataclasses
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from torch import Tensor

# So many leading elements are compared, since no version shows a write through NumPy or by another process.
_SAMPLE = 1024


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


def _address(member: Any) -> int:
    return int(member.data_ptr() if isinstance(member, Tensor) else member.ctypes.data)


def _mark(member: Any) -> tuple[int, bytes]:
    """It changes with the contents. A look at those would stall a GPU."""
    if isinstance(member, np.ndarray):
        return 0, member.flat[:_SAMPLE].tobytes()
    sample = b""
    if member.is_cpu:
        # Not all dtypes and subclasses have it.
        with suppress(TypeError, RuntimeError):
            first = member.detach().take(torch.arange(min(member.numel(), _SAMPLE), device="cpu"))
            sample = first.view(torch.uint8).numpy().tobytes()
    return 0 if member.is_inference() else member._version, sample


class Buffers:
    """The memory of a batch and of its IDs."""

    def __init__(self, batch: Any, ids: Any) -> None:
        self._batch, self._ids = batch, [it for it in _members(ids) if isinstance(it, Tensor)]
        self._copies = [(it, it.clone()) for it in self._ids if it.is_cpu and not it.is_floating_point()]
        self._members = list(_members(batch))
        self._marks: list[tuple[Any, tuple[int, bytes]]] = []

    def note(self) -> None:
        """Just before the loader's turn. The loop itself may change a batch that comes twice."""
        self._members = list(_members(self._batch))
        self._marks = [(it, _mark(it)) for it in (*self._members, *self._ids)]

    def refuse_reuse(self, later: "Buffers") -> None:
        # The slices of one tensor share a version, so only those are looked at that the later batch has too.
        shared = {*map(_address, (*later._members, *later._ids))}
        if (
            any(_address(it) in shared and _mark(it) != then for it, then in self._marks)
            or any(not it.equal(copy) for it, copy in self._copies)
            or (later._batch is self._batch and [*map(id, later._members)] != [*map(id, self._members)])
        ):
            raise ValueError(
                "prefetch reads ahead, and the next batch has overwritten one that is yet to be used; "
                "have the loader give each batch tensors of its own, such as with clone()"
            )
