"""The rows' gradients leave autograd here: to be held for a step, or to be pushed when the pass ends.

Whatever is pushed from within a pass goes out at its end, in one push for each client. So a row takes one
optimizer step however often the model looked it up, and a pass that fails half way pushes nothing.
"""

import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from threading import Thread
from typing import TYPE_CHECKING, Any, ClassVar

import torch
from torch import Tensor
from torch._dynamo import compiled_autograd

from embedps._callers import on_behalf_of
from embedps.torch._devices import adopt, has_streams, stream_of
from embedps.torch._gradient import Gradient, overflow_of
from embedps.torch._pulling import Found, Lookup
from embedps.torch._pushing import push
from embedps.torch._torchrec import refuse_namesakes

if TYPE_CHECKING:
    from embedps.torch._link import Link

# What a user's hook on a stand-in sees. Any clipping changes it, and it fits in 16 bits.
_PROBE = 2.0**14


def is_in_backward() -> bool:
    return bool(torch._C._current_graph_task_id() != -1)


class Tracker:
    """Makes a module's rows depend on its stand-in, so they get a gradient exactly when a parameter would."""

    def __init__(self, link: "Link", stand_in: Tensor) -> None:
        self._link = weakref.ref(link)
        self._last_hook: Any = None
        requires_grad = stand_in.requires_grad
        # Ours come first, since a hook of the user's may change the gradient, or step an optimizer.
        if not stand_in.is_inference():
            stand_in.requires_grad_().register_hook(partial(_before_hooks, self._link))
            stand_in.register_post_accumulate_grad_hook(partial(_deliver, self._link))
            stand_in.requires_grad_(requires_grad)

    def track(self, stand_in: Tensor, lookups: Sequence[Lookup], found: list[Found]) -> list[Found]:
        rows = _Rows.apply(stand_in, self._link(), lookups, found)
        # Registered anew, it runs after all of the user's hooks on the gradient.
        new = rows[0].grad_fn.next_functions[0][0].register_prehook(partial(_after_hooks, self._link))
        old, self._last_hook = self._last_hook, new
        if old is not None:
            old.remove()
        return [each._replace(rows=tracked) for each, tracked in zip(found, rows, strict=True)]


def note_unused(found: Found, lookup: Lookup, runs: Sequence[Tensor]) -> None:
    """For outputs that one split has made, one for each run. As in PyTorch, a table gets no gradient, and not
    one of zeros, if the loss depends on none of its outputs."""

    def note(grads: Sequence[Tensor | None]) -> None:
        reached[tables] = {nth for nth, grad in zip(positions, grads, strict=True) if grad is not None}

    if found.rows.grad_fn is not None:
        reached, tables, positions = found.rows.grad_fn.reached, lookup.tables, lookup.positions.tolist()
        runs[0].grad_fn.register_prehook(torch.compiler.disable(note))


class _Rows(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, stand_in: Tensor, link: "Link", lookups: Sequence[Lookup], found: list[Found]
    ) -> tuple[Tensor, ...]:
        context.set_materialize_grads(False)
        context.stand_in, context.link = stand_in, link
        context.was_prefetched = link.prefetched is not None
        context.callers = link.connection.batches.later_callers()
        context.reached, context.matrices = {}, []
        for lookup, each in zip(lookups, found, strict=True):
            context.matrices.append((each.layout, each.rows if link.zero_start.watches(lookup) else None))
        return tuple(each.rows.detach() for each in found)

    @staticmethod
    @torch.compiler.disable
    def backward(context: Any, *grads: Tensor | None) -> tuple[Tensor | None, ...]:
        link, backward_pass = context.link, BackwardPass.current()
        refuse_namesakes(link.configured)
        backward_pass.callers.append(context.callers)
        arrival, link.held.were_diverted = backward_pass.arrivals[link], True
        for (layout, rows), grad in zip(context.matrices, grads, strict=True):
            if grad is None:
                continue
            in_background = context.was_prefetched or has_streams(grad.device)
            gradients = [Gradient(layout, grad.detach()[: layout.rows], link.timeout, in_background)]
            reached = context.reached.get(layout.tables)
            if rows is not None:
                link.zero_start.note(gradients[0], rows, reached, link.held.steps)
            if reached is not None:
                gradients = gradients[0].only(
                    {origin for origin, nth in layout.tables.positions.items() if nth in reached}
                )
            arrival.gradients += [(it, stream_of(grad)) for it in gradients]
        # Only a module's first lookup gives the stand-in a gradient, so that any sum shows another source.
        if arrival.grad is not None:
            return None, None, None, None
        arrival.grad, arrival.stand_in = torch.zeros_like(context.stand_in), context.stand_in
        # So it is with `create_graph`.
        if torch.is_grad_enabled():
            arrival.grad = context.stand_in * 0
            arrival.grad.register_hook(partial(_refuse_derivative, link.held.names))
        return arrival.grad, None, None, None


def _refuse_derivative(names: str, _: Tensor) -> None:
    raise RuntimeError(
        f"the loss depends on the gradient of the stand_in of {names}, which is not that of the rows; take "
        "the gradient with respect to the module's output"
    )


@dataclass
class _Arrival:
    """One module's gradients in one pass."""

    # Each was computed on the stream of its lookup, and leaves autograd without being handed over.
    gradients: list[tuple[Gradient, torch.cuda.Stream | None]] = field(default_factory=list)
    stand_in: Any = None
    # What is on its way to the stand-in.
    grad: Any = None
    version: int = 0
    is_probe: bool = False


@torch.compiler.disable
def _before_hooks(link: "weakref.ref[Link]", grad: Tensor | None) -> Tensor | None:
    if grad is None or (own := link()) is None:
        return None
    arrival = BackwardPass.current().arrivals.get(own)
    # A term like `0 * parameter.sum()` is harmless, even if the loss has overflowed.
    if (arrival is None or grad is not arrival.grad) and grad.nan_to_num(0, 0, 0).any():
        raise RuntimeError(
            f"the loss depends on the stand_in of {own.held.names}, as a penalty on all parameters does, and "
            "that cannot reach the rows; leave out the parameters named stand_in, and penalize the module's "
            "output or use the table optimizer's weight_decay"
        )
    if arrival is None:
        if own.held.were_diverted:
            raise RuntimeError(
                f"the stand_in of {own.held.names} was given a gradient after torch.autograd.grad, whose "
                "result lacks the rows' gradients; call backward() on the loss"
            )
        return None
    arrival.is_probe = len(arrival.stand_in._backward_hooks) > 1
    arrival.grad = new = torch.full_like(grad, _PROBE) if arrival.is_probe else grad
    arrival.version = new._version
    return new


@torch.compiler.disable
def _after_hooks(link: "weakref.ref[Link]", grads: tuple[Tensor | None]) -> tuple[Tensor] | None:
    backward_pass, own = BackwardPass.current(), link()
    grad: Any = grads[0]
    if own is None or (arrival := backward_pass.arrivals.get(own)) is None:
        return None
    if (
        grad is not arrival.grad
        or grad._version != arrival.version
        or (arrival.is_probe and grad.item() != _PROBE)
    ):
        raise RuntimeError(
            f"a hook has changed the gradient of the stand_in of {own.held.names}, and that cannot reach the "
            "rows; leave that parameter out of register_hook, and clip with torch.nn.utils, or put the hook "
            "on the module's output"
        )
    for gradient, stream in arrival.gradients:
        adopt(gradient.values, stream)
    flag = torch.zeros_like(grad)
    # Every worker's scaler must skip the step, and DistributedDataParallel carries this to them.
    if own.held.parallel is not None:
        flag += overflow_of((gradient for gradient, _ in arrival.gradients), flag.device)
    arrival.grad, arrival.version, arrival.is_probe = flag, flag._version, False
    own.held.were_diverted = False
    return (flag,)


@torch.compiler.disable
def _deliver(link: "weakref.ref[Link]", stand_in: Tensor) -> None:
    """Unlike the `backward` of a custom function, this does not run for `torch.autograd.grad`."""
    backward_pass, own = BackwardPass.current(), link()
    if own is not None and (arrival := backward_pass.arrivals.pop(own, None)) is not None:
        own.receive(stand_in, [gradient for gradient, _ in arrival.gradients], backward_pass)


class BackwardPass:
    """Autograd holds the only lasting reference to one, and drops it when the pass ends or fails."""

    _running: ClassVar[dict[int, weakref.ref["BackwardPass"]]] = {}

    def __init__(self) -> None:
        self.arrivals: dict[Link, _Arrival] = defaultdict(_Arrival)
        # From each lookup, which threads may have called `backward()`.
        self.callers: list[Callable[[], set[Thread]]] = []
        self._due: list[Gradient] = []
        self._accumulated: list[tuple[list[Gradient], Iterable[Gradient]]] = []

    @classmethod
    def current(cls) -> "BackwardPass":
        # PyTorch has no public hook for the end of a pass. Its own distributed wrappers use these two.
        new, task, running = cls(), torch._C._current_graph_task_id(), cls._running
        # Each device has a thread in the pass. A `WeakValueDictionary` would let two of them both be first.
        current = running.setdefault(task, weakref.ref(new, lambda _: running.pop(task, None)))()
        assert current is not None
        if current is new:
            # Queued twice, it comes after DistributedDataParallel's, which may yet fail.
            queue = torch.autograd.Variable._execution_engine.queue_callback
            queue(lambda: queue(new._end))
        return current

    def push_at_end(self, gradients: Iterable[Gradient], block: list[Gradient] | None = None) -> None:
        """Or adds them to a block of `accumulate` then."""
        if compiled_autograd.in_compiled_autograd_region:
            raise RuntimeError(
                "nothing was pushed, because compiled autograd does not report the end of a pass; turn it "
                "off, or have an optimizer's step() push after backward()"
            )
        if block is None:
            self._due += gradients
        else:
            self._accumulated.append((block, gradients))

    @torch.compiler.disable
    def _end(self) -> None:
        for block, gradients in self._accumulated:
            block += gradients
        if not self._due:
            return
        if torch._C._current_autograd_node() is not None:
            raise RuntimeError(
                "nothing was pushed, because a pass within another has reached rows that were looked "
                "up before both; give them to the checkpoint as an argument, or set use_reentrant=False"
            )
        callers = {threading.current_thread()}
        # With a GPU, a pass ends on a thread of autograd's. Python has no other word for such a thread.
        if isinstance(threading.current_thread(), threading._DummyThread):
            callers = {thread for each in self.callers for thread in each()} or callers
        with on_behalf_of(callers):
            push(self._due)
