"""Which thread has called `backward()`. PyTorch does not say, and with a GPU the pass ends on another."""

import sys
import threading
import traceback
from threading import Thread

import torch

_BACKWARD = torch.autograd.backward.__code__


def of_backward_pass(looked_up: set[Thread]) -> set[Thread]:
    """Given the threads that made its lookups. It returns several only if it cannot tell them apart."""
    own = threading.current_thread()
    # Python has no other word for a thread that it did not start.
    if not isinstance(own, threading._DummyThread):
        return {own}
    frames = sys._current_frames()
    stacks = {
        it: traceback.walk_stack(frames[it.ident]) for it in threading.enumerate() if it.ident in frames
    }
    waiting = {it for it, stack in stacks.items() if any(frame.f_code is _BACKWARD for frame, _ in stack)}
    # They include this one, which would keep a step's tensors alive until the next collection.
    del frames, stacks
    return waiting & looked_up or waiting or looked_up
