"""Moves tensors between the host and a device, without holding up the stream that computes.

CUDA copies go through pinned memory on a side stream, one for each direction. PyTorch's allocator of pinned
memory reuses the buffers, and keeps each until the copies that use it have ended. A tensor that crosses
streams is recorded with the other one, so that its memory is not reused too early. Other devices get plain
copies.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import cache
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor


def has_streams(device: torch.device) -> bool:
    return bool(device.type == "cuda")


@cache
def _side_stream(device: torch.device, direction: str) -> torch.cuda.Stream:
    # What little it computes should not queue behind the model's kernels.
    return torch.cuda.Stream(device, priority=-1)


def to_device(tensor: Tensor, device: torch.device) -> Tensor:
    """On the current stream. A copy from memory that is not pinned would wait for all the work on it."""
    if tensor.device.type == "cpu" and has_streams(device) and not tensor.requires_grad:
        staged = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu", pin_memory=True).copy_(tensor)
        return staged.to(device, non_blocking=True)
    return tensor.to(device)


@contextmanager
def uploading(device: torch.device) -> Iterator[None]:
    """What the block makes on the device is complete when it ends. Call `adopt` on it before use."""
    if not has_streams(device):
        yield
        return
    with torch.cuda.stream(_side_stream(device, "up")):
        yield
        arrived = torch.cuda.Event(blocking=True)
        arrived.record()
    arrived.synchronize()


def stream_of(tensor: Tensor) -> torch.cuda.Stream | None:
    """The current one on its device."""
    return torch.cuda.current_stream(tensor.device) if tensor.is_cuda else None


def adopt(tensor: Tensor, computed_on: torch.cuda.Stream | None = None) -> None:
    """Makes it safe to use on the current stream."""
    stream = stream_of(tensor)
    if stream is not None and (computed_on is None or stream != computed_on):
        if computed_on is not None:
            stream.wait_stream(computed_on)
        tensor.record_stream(stream)


class Download:
    """Starts copying tensors to the host, as they will be when their current streams get this far."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._copies = [it if it.is_cpu or has_streams(it.device) else it.cpu() for it in tensors]
        self._events = []
        for device in {copy.device for copy in self._copies if not copy.is_cpu}:
            stream = _side_stream(device, "down")
            stream.wait_stream(torch.cuda.current_stream(device))
            with torch.cuda.stream(stream):
                for nth, tensor in enumerate(tensors):
                    if tensor.device == device:
                        pinned = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu", pin_memory=True)
                        self._copies[nth] = pinned.copy_(tensor, non_blocking=True)
                        tensor.record_stream(stream)
            self._events.append(torch.cuda.Event(blocking=True))
            self._events[-1].record(stream)

    def wait(self) -> list[NDArray[Any]]:
        """Any thread may call it."""
        for event in self._events:
            event.synchronize()
        return [copy.numpy() for copy in self._copies]
