"""A copy of a `state_dict`, from which a load in place can be taken back."""

from collections.abc import Mapping, MutableMapping
from typing import Any

import torch
from torch import Tensor

from embedps.torch._stand_in import is_stand_in


class Undo:
    """Keeps this rank's tensors on the host, since a device may have no room for a second copy."""

    def __init__(self, state: Any) -> None:
        self._containers: list[tuple[Any, Any]] = []
        self._tensors: list[tuple[Tensor, Tensor]] = []
        self._note(state)

    def _note(self, value: Any) -> None:
        if isinstance(value, Tensor):
            self._tensors += [
                (it, it.detach().to("cpu", copy=True)) for it in local_parts(value) if not it.is_meta
            ]
        elif isinstance(value, Mapping):
            if isinstance(value, MutableMapping):
                self._containers.append((value, dict(value)))
            for key, it in value.items():
                if not is_stand_in(key):
                    self._note(it)
        elif isinstance(value, list | tuple):
            if isinstance(value, list):
                self._containers.append((value, list(value)))
            for it in value:
                self._note(it)

    def apply(self) -> None:
        for container, items in self._containers:
            container.clear()
            (container.extend if isinstance(container, list) else container.update)(items)
        with torch.no_grad():
            for tensor, copy in self._tensors:
                tensor.copy_(copy)


def local_parts(tensor: Any) -> list[Tensor]:
    """This rank's parts of a `ShardedTensor` or a `DTensor`."""
    if hasattr(tensor, "local_shards"):
        return [getattr(it, "tensor", it) for it in tensor.local_shards()]
    return local_parts(tensor.detach().to_local()) if hasattr(tensor, "to_local") else [tensor]
