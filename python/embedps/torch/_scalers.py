"""Watches every `GradScaler`, since nothing in a backward pass says that its gradients are scaled.

A scaler is *open* from a call of `scale` to the next of `update`. Any pass meanwhile is taken to be scaled.
"""

import gc
import weakref
from collections.abc import Callable
from contextlib import suppress
from functools import wraps
from types import SimpleNamespace
from typing import Any

import torch

from embedps.torch._habits import WAY_OUT
from embedps.torch._held import members_of

_open: weakref.WeakSet[Any] = weakref.WeakSet()
# A scaler knows its optimizers by their addresses, so this one is kept.
_witness = SimpleNamespace()


def watch(on_skip: Callable[[Any], None]) -> None:
    """`on_skip` is given each optimizer whose step a scaler may have skipped."""
    actions: dict[str, Callable[..., None]] = {
        "scale": lambda scaler, *_, **__: _open.add(scaler) if torch.is_grad_enabled() else None,
        "update": lambda scaler, *_, **__: _open.discard(scaler),
        "step": lambda _, optimizer, *__, **___: on_skip(optimizer),
    }

    def wrap(kind: type) -> None:
        for name in actions.keys() & vars(kind).keys():
            setattr(kind, name, _followed_by(vars(kind)[name], torch.compiler.disable(actions[name])))

    # FSDP's has methods of its own, and may be imported before this or after.
    kinds = [torch.amp.GradScaler]
    for kind in kinds:
        kinds += kind.__subclasses__()
        wrap(kind)
    torch.amp.GradScaler.__init_subclass__ = classmethod(wrap)


def _followed_by(method: Callable[..., Any], action: Callable[..., None]) -> Callable[..., Any]:
    @wraps(method)
    def both(*args: Any, **options: Any) -> Any:
        result = method(*args, **options)
        action(*args, **options)
        return result

    return both


def refuse_scaled_pass(undone_by: Any = None) -> None:
    """One scaled push would ruin its rows. `undone_by` is the scaler that `accumulate` was given."""

    def is_scaled() -> bool:
        # One that is not enabled has no scale.
        return any(getattr(it, "_scale", None) is not None for it in members_of(_open))

    if undone_by not in _open and is_scaled():
        gc.collect()
        if is_scaled():
            raise RuntimeError(
                "a GradScaler is in use, so backward() would push gradients that are still scaled; nothing "
                f"was pushed; {WAY_OUT}, or put the passes in embedps.torch.accumulate(model, scaler)"
            )


def report_overflow(scaler: Any, device: torch.device) -> None:
    """Makes its next `update` lower the scale, whether or not any optimizer has a stand-in."""
    parameter = torch.zeros(1, dtype=torch.float32, device=device)
    parameter.grad = torch.full_like(parameter, torch.inf)
    _witness.param_groups = [{"params": [parameter]}]
    # It has been told already since its last update.
    with suppress(RuntimeError):
        scaler.unscale_(_witness)
