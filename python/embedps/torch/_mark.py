"""Notices writes to a stand-in, such as `nn.init`, a clamp, a moving average, or an update by hand.

They are meant for the rows, and cannot reach them, so any write outside a step counts, even one that changes
nothing. After a step, and after PyTorch's own writes, the stand-in gets a known value again: its *mark*.
"""

from torch import Tensor

# Exact in 16 bits, and too small to matter in a norm of the parameters. It is not 0, so that a penalty on the
# parameters has a gradient.
VALUE = 2.0**-16


class Mark:
    def __init__(self) -> None:
        # The stand-in's, or nothing while a step is under way.
        self._version: int | None = None

    def put(self, stand_in: Tensor) -> None:
        self.lift()
        if not stand_in.is_meta and not stand_in.is_inference():
            self._version = stand_in.detach().fill_(VALUE)._version

    def lift(self) -> None:
        """An optimizer may write to the stand-in, until the next `put`."""
        self._version = None

    def is_overwritten(self, stand_in: Tensor) -> bool:
        version = self._version
        # Another thread may have begun a step meanwhile.
        if version is None or stand_in._version == version or self._version != version:
            return False
        self._version = stand_in._version
        return True
