"""Moves tensors between the host and a device, without holding up the stream that computes.

CUDA copies go through pinned memory on a side stream, one for each direction. PyTorch's allocator of pinned
memory reuses the buffers, and keeps each until the copies that use it have ended. A tensor that crosses
streams is recorded with the other one, so that its memory is not reused too early. Other devices get plain
copies.
"""

import weakref
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import cache
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.utils.weak import WeakIdKeyDictionary

# The system's allocator gives larger blocks back, and their pages would be faulted in anew at each step.
_LEAST_REUSED_BYTES = 128 << 10
_SPARES_OF_A_SIZE = 2

_spares: dict[int, deque[NDArray[np.uint8]]] = defaultdict(lambda: deque(maxlen=_SPARES_OF_A_SIZE))
_originals = WeakIdKeyDictionary()


def has_streams(device: torch.device) -> bool:
    return bool(device.type == "cuda")


@cache
def _side_stream(device: torch.device, direction: str) -> torch.cuda.Stream:
    # What little it computes should not queue behind the model's kernels.
    return torch.cuda.Stream(device, priority=-1)


def host_buffer(size: int, device: torch.device) -> Tensor:
    """So many bytes of reused memory, to be filled and then given to `upload`."""
    if has_streams(device) or size < _LEAST_REUSED_BYTES:
        return torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=has_streams(device))
    room = 1 << (size - 1).bit_length()
    try:
        block = _spares[room].pop()
    except IndexError:
        block = np.empty(room, np.uint8)
    weakref.finalize(part := block[:size], _spares[room].append, block).atexit = False
    return torch.from_numpy(part)


def upload(buffer: Tensor, device: torch.device) -> Tensor:
    return buffer.to(device, non_blocking=has_streams(device))


def note_copy(copy: Tensor, original: Tensor) -> None:
    """So that IDs that were moved to a device need not come back, which would wait for all its work."""
    if copy is not original and not copy.is_inference():
        _originals[copy] = original, copy._version


def original_of(tensor: Tensor) -> Tensor:
    original, version = _originals.get(tensor, (tensor, None))
    return original if version is not None and version == tensor._version else tensor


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
        self._copies = [it if it.is_cpu or it.is_cuda else it.cpu() for it in tensors]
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
