"""Notices a loader that writes the next batch over one that `prefetch` has yet to yield."""

import dataclasses
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch import Tensor


def _tensors(value: Any) -> Iterator[Tensor]:
    if isinstance(value, Tensor):
        if value.layout == torch.strided and not value.is_nested and value.numel() > 0:
            yield value
    elif isinstance(value, Mapping):
        yield from _tensors(list(value.values()))
    elif isinstance(value, list | tuple):
        for item in value:
            yield from _tensors(item)
    elif dataclasses.is_dataclass(value):
        yield from _tensors([getattr(value, field.name, None) for field in dataclasses.fields(value)])
    elif hasattr(value, "weights_or_none"):
        # TorchRec's jagged tensors.
        yield from _tensors(value.values())


def _version(tensor: Tensor) -> int:
    return 0 if tensor.is_inference() else int(tensor._version)


class Buffers:
    """The tensors of a batch and of its IDs, as they were when it came."""

    def __init__(self, batch: Any, ids: Any) -> None:
        self._batch, self._members = batch, list(_tensors(batch))
        self._versions = [(it, _version(it)) for it in (*self._members, *_tensors(ids))]
        self._addresses = {it.data_ptr() for it, _ in self._versions}
        # No version shows a write through NumPy, or by another process. A comparison would stall a GPU.
        self._copies = [(it, it.clone()) for it in _tensors(ids) if it.is_cpu and not it.is_floating_point()]

    def refuse_reuse(self, later: "Buffers") -> None:
        # The slices of one tensor share a version, so only those are looked at that the later batch has too.
        shared = later._addresses
        if (
            any(it.data_ptr() in shared and _version(it) != then for it, then in self._versions)
            or any(not it.equal(copy) for it, copy in self._copies)
            or (later._batch is self._batch and [*map(id, later._members)] != [*map(id, self._members)])
        ):
            raise ValueError(
                "prefetch reads ahead, and the next batch has overwritten one that is yet to be used; "
                "have the loader give each batch tensors of its own, such as with clone()"
            )
