"""Notices writes to a stand-in, such as `nn.init`, a moving average, or an update by hand.

They are meant for the rows, and cannot reach them. So between steps the stand-in holds a known value, its
*mark*, and a lookup raises if it finds another. A write that changes nothing, such as a broadcast among
workers, passes.
"""

import math

from torch import Tensor

# Marks are exact in 16 bits, and too small to matter in a norm of the parameters. They are not 0, so that a
# penalty on the parameters has a gradient. Each step has the next, so that an older copy is noticed.
_UNIT, _COUNT = 2.0**-16, 127


class Mark:
    def __init__(self) -> None:
        self._steps = 0
        # Nothing while a step is under way.
        self._value: float | None = None
        self._version: int | None = None

    def put(self, stand_in: Tensor, *, after_step: bool = False) -> None:
        self._steps = self._steps + 1 if after_step else 0
        self._value = None
        if not stand_in.is_meta and not stand_in.is_inference():
            value = _UNIT * (1 + self._steps % _COUNT)
            stand_in.detach().fill_(value)
            self._value, self._version = value, stand_in._version

    def lift(self) -> None:
        """An optimizer may write to the stand-in, until the next `put`."""
        self._value = None

    def is_overwritten(self, stand_in: Tensor, *, even_unchanged: bool = False) -> bool:
        value = self._value
        # Reading it would wait for its device.
        if value is None or stand_in._version == self._version:
            return False
        self._version = stand_in._version
        counts = even_unchanged or not math.isclose(stand_in.item(), value, rel_tol=1e-6)
        # Another thread may have begun a step meanwhile.
        return counts and self._value is value
