"""Notices a training loop that counts on `step()`, while it is `backward()` that pushes."""

import warnings
import weakref

from torch import Tensor

WAY_OUT = "call embedps.torch.attach(optimizer) before training, so that optimizer.step() pushes"


class Habits:
    """Of the loop that trains one module."""

    def __init__(self) -> None:
        self._pushes = 0
        # The stand-in's gradient and its count of changes, from the last pass to the next step.
        self._left: tuple[weakref.ref[Tensor], int] | None = None
        self._first_lr: float | None = None

    def on_pass(self, grad: Tensor | None) -> None:
        """`grad` is that of the module's stand-in. An optimizer in the backward pass may have cleared it."""
        self._left = None if grad is None else (weakref.ref(grad), grad._version)

    def on_push(self) -> None:
        self._pushes += 1

    def on_block(self) -> None:
        """Whoever writes `accumulate` has chosen when the rows step, so several blocks draw no warning."""
        self._pushes = max(self._pushes, 1)

    def on_any_step(self) -> None:
        """Of any optimizer, since one for the dense layers alone may follow a clipping of the whole model."""
        left, self._left = self._left, None
        if left is not None and (grad := left[0]()) is not None and grad._version != left[1]:
            _warn("gradients were clipped, but not those of the rows, which backward() had taken")

    def on_step(self, lr: object) -> None:
        """Of an optimizer that has the stand-in."""
        pushes, self._pushes = self._pushes, 0
        if pushes > 1:
            _warn("the rows took a step at each backward(), and the dense layers one for all of them")
        # Reading a rate that is a tensor would wait for its device.
        if pushes and isinstance(lr, float):
            if self._first_lr is None:
                self._first_lr = lr
            elif lr != self._first_lr:
                _warn("the optimizer's learning rate has changed, and that of the rows has not")


def _warn(what: str) -> None:
    warnings.warn(f"{what}; {WAY_OUT}", stacklevel=1)
