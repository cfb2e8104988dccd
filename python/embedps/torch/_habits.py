"""Notices a training loop that counts on `step()`, while it is `backward()` that pushes."""

import gc
import sys
import traceback
import warnings

import torch
from torch import Tensor

_WAY_OUT = "call embedps.torch.attach(optimizer) before training, so that optimizer.step() pushes"


class Habits:
    """Of the loop that trains one module."""

    def __init__(self) -> None:
        # Whether a push has looked for a GradScaler.
        self.is_checked = False
        self._pushes = 0
        self._version = 0
        self._first_lr: float | None = None

    def on_push(self, grad: Tensor) -> None:
        """`grad` is that of the module's stand-in."""
        self.is_checked, self._pushes, self._version = True, self._pushes + 1, grad._version

    def on_step(self, grad: Tensor | None, lr: object) -> None:
        pushes, self._pushes = self._pushes, 0
        if pushes > 1:
            _warn("the rows took a step at each backward(), and the dense layers one for all of them")
        if pushes and grad is not None and grad._version != self._version:
            _warn("gradients were clipped after backward() had pushed those of the rows")
        if pushes and _is_called_by_scaler():
            # It was made after the first push. The next one looks for it again, and refuses.
            self.is_checked = False
            _warn("a GradScaler unscaled the gradients after backward() had pushed those of the rows")
        # Reading a rate that is a tensor would wait for its device.
        if pushes and isinstance(lr, float):
            if self._first_lr is None:
                self._first_lr = lr
            elif lr != self._first_lr:
                _warn("the optimizer's learning rate has changed, and that of the rows has not")


def _warn(what: str) -> None:
    warnings.warn(f"{what}; {_WAY_OUT}", stacklevel=1)


def _is_called_by_scaler() -> bool:
    # Unscaling leaves no trace on a gradient that is zero, not even in its count of changes.
    frames = traceback.walk_stack(sys._getframe())
    inside = (
        frame for frame, _ in frames if frame.f_globals.get("__name__") == torch.amp.GradScaler.__module__
    )
    return any(frame.f_locals["self"].is_enabled() for frame in inside)


def refuse_grad_scaler() -> None:
    """One scaled push would ruin its rows, and nothing in a backward pass says that it is scaled.

    So this searches the heap for a scaler, which is too slow for any push but a module's first.
    """
    if _is_a_scaler_in_use():
        gc.collect()
        if _is_a_scaler_in_use():
            raise RuntimeError(
                "a GradScaler is in use, so backward() would push gradients that are still scaled; nothing "
                f"was pushed; {_WAY_OUT}, or put the passes in embedps.torch.accumulate(model, scaler)"
            )


def _is_a_scaler_in_use() -> bool:
    kinds = [torch.amp.GradScaler]
    for kind in kinds:
        kinds += kind.__subclasses__()
    scalers = (each for each in gc.get_referrers(*kinds) if type(each) in kinds)
    # A scaler has no scale until it has scaled something.
    return any(getattr(scaler, "_scale", None) is not None for scaler in scalers)
