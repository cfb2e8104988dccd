"""Joins a module to the servers: rows enter the autograd graph, and their gradients leave it.

Unless something holds them back, a backward pass makes one push for each client, when it ends. So a row takes
one optimizer step with the sum of its gradients however often the model looked it up, and a pass that fails
half way pushes nothing.
"""

import sys
import traceback
import warnings
import weakref
from collections import defaultdict
from collections.abc import Iterable, MutableMapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, ClassVar, NoReturn

import torch
from torch import Tensor
from torch.autograd.function import BackwardCFunction
from torch.utils.checkpoint import CheckpointFunction

from embedps._arguments import as_seconds
from embedps._callers import on_behalf_of
from embedps._table import Table
from embedps.torch import _hooks, _makers
from embedps.torch._devices import Download, adopt, has_streams, stream_of
from embedps.torch._habits import Habits
from embedps.torch._held import Held, own_grad
from embedps.torch._pulling import Found, Lookup, Prefetched, pull
from embedps.torch._pushing import Gradient, overflow_of, push, raise_failed_push
from embedps.torch._scalers import refuse_scaled_pass
from embedps.torch._stand_in import tie


@dataclass
class Accumulated:
    """A block of `accumulate`."""

    scaler: Any
    gradients: list[Gradient] = field(default_factory=list)


class Link:
    """What one module has under way with its tables, which are those of one client."""

    def __init__(self, tables: Iterable[Table], gradient_scale: float | None, timeout: float) -> None:
        self.tables = list(tables)
        for table in self.tables:
            if not isinstance(table, Table):
                raise TypeError(f"expected a table from Client.table(), not {table!r}")
        connections = {table._connection for table in self.tables}
        if len(connections) != 1:
            raise ValueError("a module needs at least one table, and all of its tables from one client")
        self.connection = connections.pop()
        self.gradient_scale = gradient_scale
        self.timeout = as_seconds(timeout)
        self.habits = Habits()
        self.held = Held(self.tables, gradient_scale)
        # Set by `prefetch` and by `accumulate`.
        self.prefetched: Prefetched | None = None
        self.accumulated: Accumulated | None = None
        self._watched: weakref.ref[Tensor] | None = None

    def __deepcopy__(self, memo: dict[int, Any]) -> "Link":
        return Link(self.tables, self.gradient_scale, self.timeout)

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "a module of embedps.torch cannot be pickled, because its rows are on the servers; "
            "save the model's state_dict(), and build the model anew in each process"
        )

    def look_up(self, lookups: Sequence[Lookup], stand_in: Tensor | None) -> list[Found]:
        """Given the module's stand-in, the rows are pushed whenever that gets a gradient."""
        raise_failed_push(self.connection)
        found = self._find(lookups, trains=stand_in is not None)
        outer = _BackwardPass.around_lookup()
        if stand_in is None:
            return found
        self._watch(stand_in)
        rows = _Rows.apply(stand_in, self, lookups, found, outer)
        return [Found(each.ids, tracked, each.places) for each, tracked in zip(found, rows, strict=True)]

    def _find(self, lookups: Sequence[Lookup], trains: bool) -> list[Found]:
        ids = Download([lookup.ids for lookup in lookups]).wait()
        if self.prefetched is not None and self.prefetched.is_of_use(lookups, trains):
            early = self.prefetched.find(lookups, ids)
            missed = [lookup.table.name for lookup, each in zip(lookups, early, strict=True) if each is None]
            if not missed:
                return [each for each in early if each is not None]
            warnings.warn(
                f"a lookup in {missed[0]!r} has IDs that were not prefetched, so it waits for a pull of its "
                "own; have the function that you give to prefetch name all that the module looks up",
                stacklevel=1,
            )
        # Otherwise the rows could lack one push more than `max_unacknowledged` allows.
        _, left_s = self.connection.in_order(self.timeout)
        found = pull(self.connection, lookups, ids, left_s)
        for each in found:
            adopt(each.rows)
            adopt(each.places)
        return found

    def _watch(self, stand_in: Tensor) -> None:
        # Copying a module, or moving it to some devices, makes a new parameter that has no hooks.
        if self._watched is None or self._watched() is not stand_in:
            if self.held.is_attached:
                tie(stand_in, self.held)
            self._watched, link = weakref.ref(stand_in), weakref.ref(self)
            # Unlike the `backward` of a custom function, this does not run for `torch.autograd.grad`.
            own = stand_in.register_post_accumulate_grad_hook(partial(_on_gradient, link))
            # It goes first, since another hook may be the step of an optimizer.
            hooks = stand_in._post_accumulate_grad_hooks
            for key in [key for key in hooks if key != own.id]:
                hooks[key] = hooks.pop(key)

    def scale(self) -> float:
        if self.gradient_scale is not None:
            return self.gradient_scale
        distributed = torch.distributed
        if distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1:
            warnings.warn(
                "each worker pushes its whole gradient, while DistributedDataParallel averages the dense "
                "ones; give the embedps module gradient_scale=1/world_size to match, or 1 to keep this",
                stacklevel=1,
            )
        return 1.0


@torch.compiler.disable
def _on_gradient(link: "weakref.ref[Link]", stand_in: Tensor) -> None:
    _BackwardPass.current().reach(link(), stand_in)


class _Rows(torch.autograd.Function):
    """Makes pulled rows depend on the stand-in, so they get a gradient exactly when a parameter would."""

    @staticmethod
    def forward(
        context: Any, stand_in: Tensor, link: Link, lookups: Sequence[Lookup], found: list[Found], outer: Any
    ) -> tuple[Tensor, ...]:
        context.set_materialize_grads(False)
        context.stand_in, context.link, context.scale = stand_in, link, link.scale()
        context.outer, context.node_hooks = outer, _hooks.hooks_before(context.next_functions[0][0])
        context.was_prefetched = link.prefetched is not None
        context.keys = [(lookup.table, each.ids) for lookup, each in zip(lookups, found, strict=True)]
        return tuple(each.rows.detach() for each in found)

    @staticmethod
    @torch.compiler.disable
    def backward(context: Any, *grads: Tensor | None) -> tuple[Tensor | None, ...]:
        link, backward_pass = context.link, _BackwardPass.current()
        backward_pass.node = context
        _hooks.watch(context.stand_in._backward_hooks or {})
        _hooks.watch(context.node_hooks)
        if context.outer is not None and context.outer() is not backward_pass:
            backward_pass.outer = context.outer()
        gradients = []
        for (table, ids), grad in zip(context.keys, grads, strict=True):
            if grad is not None:
                values = grad.detach() if len(ids) == grad.shape[0] else grad.detach()[: len(ids)]
                in_background = context.was_prefetched or has_streams(grad.device)
                gradients.append(Gradient(table, ids, values, link.timeout, in_background, context.scale))
                backward_pass.add(link, gradients[-1])
        flag = torch.zeros_like(context.stand_in)
        # Every worker's scaler must skip the step, and DistributedDataParallel carries this to them.
        if link.held.is_attached:
            link.held.were_diverted = True
            if link.held.parallel is not None:
                flag += overflow_of(gradients, flag.device)
        elif link.accumulated is not None and link.accumulated.scaler is not None:
            flag += overflow_of(gradients, flag.device)
        return flag, None, None, None, None


class _BackwardPass:
    """Autograd holds the only lasting reference to one, and drops it when the pass ends or fails."""

    _running: ClassVar[dict[int, weakref.ref["_BackwardPass"]]] = {}

    # The nodes of checkpoints within checkpoints, each with the pass in which it was made.
    _made_in: ClassVar[MutableMapping[Any, weakref.ref["_BackwardPass"]]] = weakref.WeakKeyDictionary()

    def __init__(self) -> None:
        self._computed: dict[Link, list[tuple[Gradient, torch.cuda.Stream | None]]] = defaultdict(list)
        self._reached: dict[Link, Tensor] = {}
        # Any of its graph's.
        self.node: object = None
        # The pass that this one is a part of, and that pushes for it.
        self.outer: _BackwardPass | None = None

    @classmethod
    def current(cls) -> "_BackwardPass":
        # PyTorch has no public hook for the end of a pass. Its own distributed wrappers use these two.
        new, task, running = cls(), torch._C._current_graph_task_id(), cls._running
        # Each device has a thread in the pass. A `WeakValueDictionary` would let two of them both be first.
        current = running.setdefault(task, weakref.ref(new, lambda _: running.pop(task, None)))()
        assert current is not None
        if current is new:
            # Queued twice, it comes after DistributedDataParallel's, which writes the averaged gradients.
            queue = torch.autograd.Variable._execution_engine.queue_callback
            queue(lambda: queue(new._end))
        return current

    @classmethod
    def around_lookup(cls) -> "weakref.ref[_BackwardPass] | None":
        """A reentrant checkpoint looks up in the middle of a pass, and then runs a pass of its own."""
        if torch._C._current_graph_task_id() == -1:
            return None
        current, node = cls.current(), torch._C._current_autograd_node()
        if isinstance(node, BackwardCFunction) and node in cls._made_in:
            current.outer = cls._made_in[node]()
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if frame.f_code is CheckpointFunction.forward.__code__:
                cls._made_in[frame.f_locals["ctx"]] = weakref.ref(current)
        return weakref.ref(current)

    def add(self, link: Link, gradient: Gradient) -> None:
        self._computed[link].append((gradient, stream_of(gradient.values)))

    def _take(self, link: Link) -> list[Gradient]:
        """Each was computed on the stream of its lookup, and leaves autograd without being handed over."""
        computed = self._computed.pop(link, [])
        for gradient, stream in computed:
            adopt(gradient.values, stream)
        return [gradient for gradient, _ in computed]

    def reach(self, link: Link | None, stand_in: Tensor) -> None:
        """All of the module's gradients are computed."""
        if link is None or link not in self._computed:
            return
        if link.held.is_attached:
            link.held.add(self._take(link))
        else:
            link.held.clear()
            self._reached[link] = stand_in

    @torch.compiler.disable
    def _end(self) -> None:
        if self.outer is not None:
            self.outer.node = self.outer.node or self.node
            self.outer._reached |= self._reached
            for link in self._reached:
                self.outer._computed[link] += self._computed.pop(link)
            return
        for link in self._reached:
            refuse_scaled_pass(None if link.accumulated is None else link.accumulated.scaler)
        due = [link for link in self._reached if link.accumulated is None]
        for link, stand_in in self._reached.items():
            if link.accumulated is None:
                link.habits.on_push()
            else:
                link.accumulated.gradients += self._take(link)
            link.habits.on_pass(own_grad(stand_in))
        if due and _makers.is_within_another(self.node):
            raise RuntimeError(
                "nothing was pushed, because a pass within another has reached rows that were looked "
                "up before both; give them to the checkpoint as an argument, or set use_reentrant=False"
            )
        if due:
            with on_behalf_of(_makers.of_backward_pass(self.node)):
                push(gradient for link in due for gradient in self._take(link))
