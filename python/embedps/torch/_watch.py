"""Tells whether an optimizer that is not PyTorch's own has taken its step, by what it did to a stand-in."""

import weakref
from typing import Any

import torch
from torch import Tensor

from embedps.torch._gradient import Gradient
from embedps.torch._ranks import has_other_workers

_SUMS = ("add", "add_", "sub", "sub_", "lerp", "lerp_")
# No step can be made of their results.
_TESTS = ("abs", "isnan", "eq", "ne")
# A step by a smaller gradient may round to 0.
_NEGLIGIBLE = 1e-18


class Watch:
    """One step, for one module."""

    def __init__(self, optimizer: Any, stand_in: Tensor, flag: Tensor | None, group: dict[str, Any]) -> None:
        self._optimizer, self._stand_in, self._group = weakref.ref(optimizer), stand_in, group
        # From 0, and with a gradient of 1, even the smallest step shows. A flag of NaN stays.
        stand_in.detach().zero_()
        if flag is not None:
            flag.detach().mul_(0).add_(1)
        self._version, self._state = stand_in._version, self._state_now()
        # As it was when the optimizer last took the gradient. A step may change its own rate.
        self.group = dict(group)
        # Unless an inner optimizer steps after that, it may be this one's algorithm as well as clipping.
        self.has_scaled_by_hand = False
        # Whether it has taken a norm that is of this worker's rows only, and so must not skip the step by it.
        self.has_read_share = False
        # The gradients, if the step has cleared them after it had used them.
        self.cleared: list[Gradient] | None = None
        # Whether it has read more of the gradient than its size, and the tensors that it has added it to.
        self._has_read = False
        self._sums: list[Tensor] = []
        # What the gradient last read as. That is 0 if an earlier module answers for the table.
        self.shown: Tensor | None = None

    def note_read(self, operation: str, results: list[Tensor]) -> None:
        self._has_read |= operation not in _TESTS
        if operation in _SUMS:
            self._sums += results
        # An operation on many tensors leaves their versions as they are, if it has a subclass among them.
        if any(isinstance(it, Tensor) and it.data_ptr() == self._stand_in.data_ptr() for it in results):
            torch.autograd.graph.increment_version(self._stand_in)

    def note_use(self) -> None:
        if self._stand_in._version == self._version:
            self.group = dict(self._group)

    def note_clearing(self, gradients: list[Gradient]) -> None:
        if self.cleared is None and self.has_moved():
            self.cleared = gradients

    def is_taken(self, gradients: list[Gradient]) -> bool | None:
        """Whether the step has used these gradients, or None if that is unclear."""
        state = {it.data_ptr() for it in self._values() if isinstance(it, Tensor)}
        # Some optimizers only gather gradients in some of their steps.
        if any(it.data_ptr() in state for it in self._sums):
            return True
        if not self.has_moved():
            # A state that has changed without the gradient only counts steps, or follows the norm.
            if not self._has_read or self._state_now() == self._state:
                return False
        elif not self._has_read:
            # A kernel in raw memory reads unseen. In ZeRO another rank takes the step, and sends its result.
            is_unseen = self._stand_in._version == self._version or (
                # Weight decay alone leaves it at 0.
                has_other_workers() and (self._stand_in.item() != 0 or not self._can_move())
            )
            return True if is_unseen or not any(it.values.any() for it in gradients) else None
        # A step that is multiplied by 0, or taken back, leaves the stand-in where it was.
        return None if self._stand_in.item() == 0 and self._would_show() else True

    def _can_move(self) -> bool:
        return bool(self.group.get("lr") != 0 and self._stand_in.dtype != torch.float16)

    def _would_show(self) -> bool:
        return self._can_move() and self.shown is not None and bool(self.shown.item() > _NEGLIGIBLE)

    def is_own(self, operand: Any) -> bool:
        """Whether it is the stand-in or the optimizer's state for it, as in weight decay and momentum."""
        own = [it for it in (self._stand_in, *self._values()) if isinstance(it, Tensor)]
        return isinstance(operand, Tensor) and operand.data_ptr() in {it.data_ptr() for it in own}

    def has_moved(self) -> bool:
        # Only a kernel that writes to raw memory leaves the version as it is. Reading waits for the device.
        return bool(self._stand_in._version != self._version or self._stand_in.item() != 0)

    def _values(self) -> list[Any]:
        return list(getattr(self._optimizer(), "state", {}).get(self._stand_in, {}).values())

    def _state_now(self) -> list[tuple[int, int]]:
        return [(id(it), it._version) for it in self._values() if isinstance(it, Tensor)]
