"""Finds the optimizers within the wrappers of Accelerate and TorchRec, and the schedulers that hold them."""

from collections.abc import Iterator
from itertools import islice
from types import ModuleType
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

# By a wrapper's class, its attribute that has the optimizer. Neither package need be installed.
_WRAPPERS = {
    "AcceleratedOptimizer": "optimizer",
    "KeyedOptimizerWrapper": "_optimizer",
    "OptimizerWrapper": "_optimizer",
}
# These bound the search through an object that may hold a whole data set.
_MAX_DEPTH, _MAX_ITEMS = 5, 64


def _is_a(value: Any, name: str, *packages: str) -> bool:
    return any(it.__name__ == name and it.__module__.startswith(packages) for it in type(value).__mro__)


def is_keyed(optimizer: Any) -> bool:
    """Whether it is TorchRec's, which names its parameters in `params`."""
    return _is_a(optimizer, "KeyedOptimizer", "torchrec.")


def unwrap(optimizer: Any) -> list[list[Any]]:
    """For each optimizer within, its wrappers from the outermost on, and then itself."""
    if not hasattr(optimizer, "state_dict"):
        raise TypeError(f"expected an optimizer, a list of them or None, not {type(optimizer).__name__}")
    if _is_a(optimizer, "CombinedOptimizer", "torchrec."):
        within = [it for _, it in optimizer.optimizers]
    else:
        names = [it for kind, it in _WRAPPERS.items() if _is_a(optimizer, kind, "accelerate.", "torchrec.")]
        within = [getattr(optimizer, it) for it in names]
    return [[optimizer, *chain] for it in within for chain in unwrap(it)] or [[optimizer]]


def holder_of_state(optimizer: Any) -> Any:
    """Each rank of ZeRO has a share of it."""
    return optimizer.optim if _is_a(optimizer, "ZeroRedundancyOptimizer", "torch.") else optimizer


def held_by(value: Any) -> list[Any]:
    """The object and those that it refers to, such as the schedulers of a chain and their optimizer."""
    found, level = {id(value): value}, [value]
    for _ in range(_MAX_DEPTH):
        new = {id(it): it for each in level for it in _references(each) if id(it) not in found}
        found |= new
        level = list(new.values())
    return list(found.values())


def _references(value: Any) -> Iterator[Any]:
    if isinstance(value, Optimizer | Tensor | nn.Module | type | ModuleType):
        return iter(())
    if isinstance(value, dict | list | tuple):
        return islice(value.values() if isinstance(value, dict) else value, _MAX_ITEMS)
    return iter(getattr(value, "__dict__", {}).values())
