"""A module's gradients between `backward()` and an attached optimizer's `step()`.

PyTorch's tools see only `.grad`. So the module has a parameter of one element, its *stand-in*, whose gradient
is the norm of the rows' gradients. `clip_grad_norm_` counts that towards the total and scales it, a scaler
unscales it and sees it overflow, and `zero_grad()` clears it. The factor by which it has changed before
the step is then applied to the rows. DistributedDataParallel averages it, so all workers clip alike.
"""

from dataclasses import replace

import torch
from torch import Tensor

from embedps.torch._pushing import Gradient, merge


class Held:
    def __init__(self) -> None:
        self._gradients: list[Gradient] = []
        # The stand-in's gradient as the last pass left it.
        self._left: Tensor | None = None

    def before_pass(self, grad: Tensor | None) -> None:
        """Catches up with what was done to the stand-in since the last pass."""
        if grad is None or not self._gradients:
            self._gradients = []
            return
        # This waits for the device. Not every way of clearing a tensor shows in its count of changes.
        factor = 0.0 if grad.item() == 0 else self._factor(grad).item()
        if factor != 1:
            kept = self._gradients if factor else []
            self._gradients = [replace(gradient, values=gradient.values * factor) for gradient in kept]
            self.after_pass(grad)

    def add(self, gradients: list[Gradient], grad: Tensor) -> None:
        self._gradients = merge([*self._gradients, *gradients])
        # Row by row first. A CPU takes a whole tensor's norm on one thread, and loses digits.
        norms = [torch.linalg.vector_norm(each.values, dim=1).to(grad.device) for each in self._gradients]
        grad.copy_(torch.cat(norms).square().sum().sqrt())
        self.after_pass(grad)

    def after_pass(self, grad: Tensor) -> None:
        self._left = grad.clone()

    def take(self, grad: Tensor | None) -> list[Gradient]:
        if grad is None or not self._gradients:
            self._gradients = []
            return []
        factor = self._factor(grad)
        gradients, self._gradients = self._gradients, []
        return [gradient.times(factor) for gradient in gradients]

    def _factor(self, grad: Tensor) -> Tensor:
        assert self._left is not None
        # The norm may be zero, or too large for a float.
        return torch.where(grad == self._left, 1.0, grad.float() / self._left.float()).squeeze()
