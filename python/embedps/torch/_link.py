"""Joins a module to the servers: rows enter the autograd graph, and their gradients leave it.

Unless something holds them back, a backward pass makes one push for each client, when it ends. So a row takes
one optimizer step with the sum of its gradients however often the model looked it up, and a pass that fails
half way pushes nothing.
"""

import warnings
import weakref
from collections import defaultdict
from collections.abc import Iterable, MutableMapping, Sequence
from typing import Any, ClassVar, NoReturn

import torch
from torch import Tensor

from embedps._arguments import as_seconds
from embedps._callers import on_behalf_of
from embedps._table import Table
from embedps.torch import _makers
from embedps.torch._devices import Download, adopt, has_streams, stream_of
from embedps.torch._habits import Habits, refuse_grad_scaler
from embedps.torch._held import Held
from embedps.torch._pulling import Found, Lookup, Prefetched, pull
from embedps.torch._pushing import Gradient, push, raise_failed_push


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
        # Set by `prefetch`, by `accumulate` and by `attach`. The optimizer owns what is held for it.
        self.prefetched: Prefetched | None = None
        self.accumulated: list[Gradient] | None = None
        self.attached: weakref.ref[Held] | None = None
        self._watched: weakref.ref[Tensor] | None = None

    def __deepcopy__(self, memo: dict[int, Any]) -> "Link":
        return Link(self.tables, self.gradient_scale, self.timeout)

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "a module of embedps.torch cannot be pickled, because its rows are on the servers; "
            "save the model's state_dict(), and build the model anew in each process"
        )

    @property
    def held(self) -> Held | None:
        return None if self.attached is None else self.attached()

    def look_up(self, lookups: Sequence[Lookup], stand_in: Tensor | None) -> list[Found]:
        """Given the module's stand-in, the rows are pushed whenever that gets a gradient."""
        raise_failed_push(self.connection)
        found = self._find(lookups, trains=stand_in is not None)
        if stand_in is None:
            return found
        self._watch(stand_in)
        rows = _Rows.apply(stand_in, self, lookups, found)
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
            self._watched, link = weakref.ref(stand_in), weakref.ref(self)
            # Unlike the `backward` of a custom function, this does not run for `torch.autograd.grad`.
            stand_in.register_post_accumulate_grad_hook(lambda it: _BackwardPass.current().reach(link(), it))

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


class _Rows(torch.autograd.Function):
    """Makes pulled rows depend on the stand-in, so they get a gradient exactly when a parameter would."""

    @staticmethod
    def forward(
        context: Any, stand_in: Tensor, link: Link, lookups: Sequence[Lookup], found: list[Found]
    ) -> tuple[Tensor, ...]:
        context.set_materialize_grads(False)
        context.stand_in, context.link, context.scale = stand_in, link, link.scale()
        context.was_prefetched = link.prefetched is not None
        context.keys = [(lookup.table, each.ids) for lookup, each in zip(lookups, found, strict=True)]
        return tuple(each.rows.detach() for each in found)

    @staticmethod
    def backward(context: Any, *grads: Tensor | None) -> tuple[Tensor | None, ...]:
        link, backward_pass = context.link, _BackwardPass.current()
        backward_pass.node = context
        if link.held is not None:
            link.held.before_pass(context.stand_in.grad)
        for (table, ids), grad in zip(context.keys, grads, strict=True):
            if grad is not None:
                values = grad.detach() if len(ids) == grad.shape[0] else grad.detach()[: len(ids)]
                in_background = context.was_prefetched or has_streams(grad.device)
                gradient = Gradient(table, ids, values, link.timeout, in_background, context.scale)
                backward_pass.add(link, gradient)
        return torch.zeros_like(context.stand_in), None, None, None


class _BackwardPass:
    """Autograd holds the only lasting reference to one, and drops it when the pass ends or fails."""

    _running: ClassVar[MutableMapping[int, "_BackwardPass"]] = weakref.WeakValueDictionary()

    def __init__(self) -> None:
        self._computed: dict[Link, list[tuple[Gradient, torch.cuda.Stream | None]]] = defaultdict(list)
        self._reached: dict[Link, Tensor] = {}
        # Any of its graph's.
        self.node: object = None

    @classmethod
    def current(cls) -> "_BackwardPass":
        # PyTorch has no public hook for the end of a pass. Its own distributed wrappers use these two.
        new = cls()
        current = cls._running.setdefault(torch._C._current_graph_task_id(), new)
        if current is new:
            # Queued twice, it comes after DistributedDataParallel's, which writes the averaged gradients.
            queue = torch.autograd.Variable._execution_engine.queue_callback
            queue(lambda: queue(new._end))
        return current

    def add(self, link: Link, gradient: Gradient) -> None:
        self._computed[link].append((gradient, stream_of(gradient.values)))

    def _take(self, link: Link) -> list[Gradient]:
        """Each was computed on the stream of its lookup, and leaves autograd without being handed over."""
        computed = self._computed.pop(link)
        for gradient, stream in computed:
            adopt(gradient.values, stream)
        return [gradient for gradient, _ in computed]

    def reach(self, link: Link | None, stand_in: Tensor) -> None:
        """All of the module's gradients are computed."""
        if link is not None and link in self._computed:
            self._reached[link] = stand_in
            if link.held is not None:
                link.held.add(self._take(link), stand_in.grad)

    def _end(self) -> None:
        due: dict[Link, Tensor] = {}
        for link, stand_in in self._reached.items():
            if link.held is not None:
                link.held.after_pass(stand_in.grad)
            elif link.accumulated is not None:
                link.accumulated += self._take(link)
            else:
                due[link] = stand_in
        if not all(link.habits.is_checked for link in due):
            refuse_grad_scaler()
        for link, stand_in in due.items():
            link.habits.on_push(stand_in.grad)
        if due:
            with on_behalf_of(_makers.of_backward_pass(self.node)):
                push(gradient for link in due for gradient in self._take(link))
