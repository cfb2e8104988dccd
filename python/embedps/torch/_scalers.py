"""Watches every `GradScaler`, since nothing in a backward pass says that its gradients are scaled.

A scaler is *open* from a call of `scale` to the next of `update`. Any pass meanwhile is taken to be scaled.
"""

import gc
import weakref
from collections.abc import Callable
from functools import wraps
from typing import Any

import torch

from embedps.torch._held import members_of

_open: weakref.WeakSet[Any] = weakref.WeakSet()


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


def refuse_scaled_pass() -> None:
    """One scaled push would ruin its rows."""

    def is_scaled() -> bool:
        # One that is not enabled has no scale.
        return any(getattr(it, "_scale", None) is not None for it in members_of(_open))

    if is_scaled():
        gc.collect()
        if is_scaled():
            raise RuntimeError(
                "a GradScaler is in use, so backward() would push gradients that are still scaled; nothing "
                "was pushed; do without push_on_backward and apply_optimizer_in_backward, and give the "
                "module to the scaler's optimizer"
            )
