"""Rows in the forms in which they travel, made and read on a device. `wire.rs` defines the forms."""

import torch
from torch import Tensor
from torch.nn import functional

from embedps._definitions import Wire


def row_bytes(dim: int, wire: Wire) -> int:
    return 4 * {"float32": dim, "bfloat16": (dim + 1) // 2, "int8": 1 + (dim + 3) // 4}[wire]


def unpack(packed: Tensor, dim: int, wire: Wire) -> Tensor:
    """From bytes `[rows, row_bytes]`. Zero bytes are zeros in every form."""
    if wire == "int8":
        return packed.view(torch.int8)[:, 4 : 4 + dim] * packed.view(torch.float32)[:, :1]
    values = packed.view(getattr(torch, wire))
    return values if wire == "float32" else values[:, :dim].float()


def pack(values: Tensor, wire: Wire) -> tuple[Tensor, Tensor]:
    """Returns the bytes, and the largest magnitude. They are right only if that is far from infinite."""
    if len(values) == 0:
        return values.new_empty(0, dtype=torch.uint8), values.new_zeros(())
    dim, largest = values.shape[1], torch.stack(values.aminmax()).abs().max()
    if wire == "int8":
        step = (values.abs().amax(1, keepdim=True) / 127).clamp_min(torch.finfo(torch.float32).tiny)
        steps = (values * step.reciprocal()).round_().to(torch.int8)
        values = torch.cat([step.view(torch.int8), functional.pad(steps, (0, -dim % 4))], dim=1)
    elif wire == "bfloat16":
        values = functional.pad(values.bfloat16(), (0, dim % 2))
    return values.contiguous().view(torch.uint8), largest
