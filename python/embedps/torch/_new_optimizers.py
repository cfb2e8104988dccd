"""PyTorch loads only the keys that it is given, and an optimizer has none before its first step."""

from typing import Any

import torch
from torch import Tensor

from embedps.torch._stand_in import is_stand_in


def expect_saved_state(optimizer: torch.optim.Optimizer, key: str, own: Any, metadata: Any) -> None:
    """Adds the checkpoint's entries to the optimizer's `own` state_dict, or raises if it cannot."""
    listed = (it for group in optimizer.param_groups for it in group["params"])
    numbered = {str(number): it for number, it in enumerate(listed)}
    # TorchRec's optimizers go by name, and take only entries that they have made themselves.
    named = {it for it in getattr(optimizer, "params", ()) if not is_stand_in(it)}
    stateless = {*numbered, *named} - {str(it) for it in own.get("state", ())}
    for flat_key, path in (metadata.planner_data or {}).items():
        if len(path) < 4 or path[:2] != (key, "state") or path[2] not in stateless:
            continue
        saved, parameter = metadata.state_dict_metadata[flat_key], numbered.get(path[2])
        if parameter is None or len(path) > 4 or not _fits(saved, parameter):
            raise ValueError(
                f"{key!r} has no place for the saved {flat_key!r}; if it has the same parameters, give it "
                "its state first, with get_optimizer_state_dict() or TorchRec's init_state()"
            )
        own["state"].setdefault(int(path[2]), {})[path[3]] = _place_for(saved, parameter)


def _fits(saved: Any, parameter: Tensor) -> bool:
    """A factored moment has a single row or column."""
    sizes = zip(reversed(getattr(saved, "size", ())), [*reversed(parameter.shape), 1], strict=False)
    return all(size in (1, full) for size, full in sizes)


def _place_for(saved: Any, parameter: Tensor) -> Tensor | None:
    if not hasattr(saved, "size"):
        return None
    # The parameter may be sharded.
    if saved.size == (plain := parameter.detach()).shape:
        return torch.zeros_like(plain, dtype=saved.properties.dtype)
    return torch.zeros(saved.size, dtype=saved.properties.dtype)
