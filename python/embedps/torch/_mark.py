"""Notices writes to a stand-in, such as `nn.init`, a clamp, a moving average, or an update by hand.

They are meant for the rows, and cannot reach them, so any write outside a step counts. Only a broadcast among
workers is harmless. It is told from the others by leaving a known value as it is, the stand-in's *mark*.
"""

from torch import Tensor

# Exact in 16 bits, and too small to matter in a norm of the parameters. It is not 0, so that a penalty on the
# parameters has a gradient.
_VALUE = 2.0**-16


class Mark:
    def __init__(self) -> None:
        # Whether a step has put it, and not the building, moving, loading or wrapping of the module.
        self.is_after_step = False
        # The stand-in's, or nothing while a step is under way.
        self._version: int | None = None

    def put(self, stand_in: Tensor, *, after_step: bool = False) -> None:
        self.is_after_step = after_step
        self.lift()
        if not stand_in.is_meta and not stand_in.is_inference():
            self._version = stand_in.detach().fill_(_VALUE)._version

    def lift(self) -> None:
        """An optimizer may write to the stand-in, until the next `put`."""
        self._version = None

    def is_overwritten(self, stand_in: Tensor, *, may_be_broadcast: bool = False) -> bool:
        version = self._version
        # Another thread may have begun a step meanwhile.
        if version is None or stand_in._version == version or self._version != version:
            return False
        self._version = stand_in._version
        return not (may_be_broadcast and stand_in.item() == _VALUE)
