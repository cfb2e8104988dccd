"""From a matrix of distinct rows to a module's output, by PyTorch's own kernels.

On a CPU their gradients sort the IDs and fault a new matrix in at each step. So there the native module sums
the gradients of a large lookup, into memory that is reused.
"""

from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from embedps import _native
from embedps.torch._devices import host_buffer, to_device

# For fewer, a backward function in Python costs more than it saves.
LEAST_SUMMED_IDS = 1024


def expand(places: Tensor, rows: Tensor) -> Tensor:
    """A row for each place."""
    if _is_large_on_cpu(places, rows):
        return _Summed.apply(rows, places, None, None, None)
    return functional.embedding(places, rows)


def pool(
    places: Tensor,
    rows: Tensor,
    offsets: Tensor | None,
    weights: Tensor | None,
    mode: str,
    padding: int | None = None,
) -> Tensor:
    # Under autocast a layer that computes the weights returns 16-bit floats, which the kernel refuses.
    weights = None if weights is None else to_device(weights.float(), rows.device)
    offsets = None if offsets is None else to_device(offsets, rows.device)
    is_linear = mode == "sum" or (mode == "mean" and padding is None)
    if is_linear and _is_large_on_cpu(places, rows) and (weights is None or not weights.requires_grad):
        # The padding's row is zeros, but its weight may be NaN or infinite. The kernel refuses other shapes.
        if padding is not None and weights is not None and weights.shape == places.shape:
            weights = weights.masked_fill(places == padding, 0)
        return _Summed.apply(rows, places, offsets, weights, mode)
    return functional.embedding_bag(
        places, rows, offsets, mode=mode, per_sample_weights=weights, padding_idx=padding
    )


def _is_large_on_cpu(places: Tensor, rows: Tensor) -> bool:
    return bool(rows.is_cpu and rows.requires_grad and places.numel() >= LEAST_SUMMED_IDS)


class _Summed(torch.autograd.Function):
    """Its gradient leaves autograd, so it needs no derivative of its own."""

    @staticmethod
    def forward(
        context: Any,
        rows: Tensor,
        places: Tensor,
        offsets: Tensor | None,
        weights: Tensor | None,
        mode: str | None,
    ) -> Tensor:
        context.save_for_backward(places, offsets, weights)
        context.shape, context.mode = rows.shape, mode
        if mode is None:
            # Autograd would not let a view be changed in place.
            return functional.embedding(places, rows).detach()
        return functional.embedding_bag(places, rows.detach(), offsets, mode=mode, per_sample_weights=weights)

    @staticmethod
    @torch.compiler.disable
    def backward(context: Any, grad: Tensor) -> tuple[Tensor | None, ...]:
        places, offsets, weights = (None if it is None else it.numpy() for it in context.saved_tensors)
        assert places is not None
        if offsets is None:
            offsets = np.arange(0, places.size, 1 if context.mode is None else places.shape[1])
        lengths = np.diff(offsets, append=places.size)
        bags = np.arange(len(lengths)).repeat(lengths)
        if weights is None:
            weights = 1 / lengths[bags] if context.mode == "mean" else np.ones(len(bags), np.float32)
        sums = host_buffer(4 * context.shape.numel(), grad.device).view(torch.float32).view(context.shape)
        weights = weights.astype(np.float32, copy=False).ravel()
        values = grad.detach().flatten(0, -2).contiguous().numpy()
        _native.sum_rows(values, bags, weights, places.ravel(), sums.numpy())
        return sums, None, None, None, None
