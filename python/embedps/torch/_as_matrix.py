"""To a program, a stand-in has two dimensions, so code that picks parameters by that finds the rows.

To PyTorch and to optimizers it is a vector of one element, so their states and checkpoints keep that shape.
"""

import sys
from traceback import walk_stack
from types import FrameType
from typing import Any

import torch
from torch import nn


class AsMatrix(nn.Parameter):
    @property
    def shape(self) -> torch.Size:
        return shape_for_caller()

    @property
    def ndim(self) -> int:
        return len(shape_for_caller())

    def dim(self) -> int:
        return len(shape_for_caller())

    ndimension = dim

    def size(self, dim: int | None = None) -> Any:
        shape = shape_for_caller()
        return shape if dim is None else shape[dim]


def shape_for_caller() -> torch.Size:
    """For the caller of the function that calls this."""
    if torch.compiler.is_compiling() or not _is_program(sys._getframe(2)):
        return torch.Size([1])
    return torch.Size([1, 1])


def _is_program(caller: FrameType) -> bool:
    if _package(caller) in ("torch", "torchrec", "embedps"):
        # These go on to write to it, and then the error tells what to do.
        return bool(caller.f_globals["__name__"] == "torch.nn.init")
    for frame, _ in walk_stack(caller):
        is_method = frame.f_code.co_varnames[:1] == ("self",)
        if is_method and isinstance(frame.f_locals.get("self"), torch.optim.Optimizer):
            # PyTorch's constructor may be running the program's generator of parameters.
            return _package(frame) != _package(caller) and frame.f_code.co_name != "step"
    return True


def _package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]
