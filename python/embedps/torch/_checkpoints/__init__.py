"""`Checkpoints`, which treats a model's dense layers, rows and place in its streams as one."""

from embedps.torch._checkpoints.checkpoints import Checkpoints
from embedps.torch._checkpoints.history import Checkpoint

__all__ = ["Checkpoint", "Checkpoints"]
