"""Takes the place of TorchRec's train pipelines, whose own prefetching knows only its sharded modules."""

from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import nn

from embedps._connection import Connection
from embedps.torch._buffers import OverwrittenError, leaves
from embedps.torch._collection import Collection
from embedps.torch._devices import note_copy
from embedps.torch._gradient import Gradient
from embedps.torch._held import Held
from embedps.torch._loop import holding_back, prefetch
from embedps.torch._modules import RemoteModule
from embedps.torch._pushing import push


@dataclass
class _Pass:
    """A batch's forward and backward pass, whose step is yet to come."""

    output: Any
    # Those that it has left gradients in.
    helds: list[Held]
    # What `backward()` would have pushed by itself.
    unpushed: list[Gradient]
    has_pushed: bool = False

    def note_push(self, connection: Connection) -> None:
        self.unpushed = [it for it in self.unpushed if it.tables.connection is not connection]
        self.has_pushed = True


class TrainPipeline:
    """Like TorchRec's `TrainPipelineSparseDist`: each `progress` takes a step, and prefetches for the next.

    The model takes a batch, and returns `(losses, output)`. A batch has a method `to(device, non_blocking)`.

    Args:
        ids: As for `prefetch`. By default each collection looks up the one `KeyedJaggedTensor` of the batch
            that has all of its features.
        depth: As for `prefetch`.
        custom_model_fwd: Is called in place of the model.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        device: torch.device | str,
        *,
        ids: Callable[[Any], Mapping[Any, Any]] | None = None,
        depth: int = 1,
        custom_model_fwd: Callable[[Any], tuple[Any, Any]] | None = None,
    ) -> None:
        self._model, self._optimizer, self._device = model, optimizer, torch.device(device)
        self._forward = model if custom_model_fwd is None else custom_model_fwd
        self._ids, self._depth = ids or self._find_ids, depth
        self._modules = [it for it in model.modules() if isinstance(it, RemoteModule)]
        self._batches: Iterator[Any] | None = None
        # Every batch that has been read and has not had its step, and whether `_batches` has given the first.
        self._unfinished: deque[Any] = deque()
        self._has_begun = False
        self._pass: _Pass | None = None

    def progress(self, dataloader_iter: Iterator[Any]) -> Any:
        """Returns the output for the next batch, and trains on it unless the model is in `eval()` mode.

        If it raises, the next call goes on with the same batch, and pushes nothing twice. `reset` drops it.

        Raises:
            StopIteration: Every batch has had its step. The pipeline can then take another iterator.
        """
        self._source = dataloader_iter
        if not self._has_begun:
            self._begin()
        if self._pass is not None or self._model.training:
            output = self._train()
        else:
            _, output = self._forward(_move(self._unfinished[0], self._device))
        self._unfinished.popleft()
        self._has_begun, self._pass = False, None
        return output

    def reset(self) -> None:
        """Drops the batches that it has read. Otherwise they come before those of a new iterator."""
        self._batches, self._has_begun, self._pass = None, False, None
        self._unfinished.clear()

    def _begin(self) -> None:
        if self._batches is None:
            self._batches = self._prefetch()
        try:
            next(self._batches)
        except OverwrittenError:
            self.reset()
            raise
        except BaseException:
            self._batches = None
            raise
        self._has_begun = True

    def _train(self) -> Any:
        links = [it._link for it in self._modules]
        # The loop may have called `zero_grad()` since the step raised.
        if self._pass is not None and not all(it.gradients for it in self._pass.helds):
            if self._pass.has_pushed or any(it.is_pushed for it in self._pass.helds):
                raise RuntimeError(
                    "the gradients were cleared in the middle of a step; call reset() to do without its "
                    "rest, and next time call progress again without zero_grad()"
                )
            self._pass = None
        if self._pass is None:
            moved = _move(self._unfinished[0], self._device)
            self._optimizer.zero_grad()
            losses, output = self._forward(moved)
            with holding_back([it for it in links if it.accumulated is None]) as unpushed:
                torch.sum(losses, dim=0).backward()
            self._pass = _Pass(output, [it.held for it in links if it.held.gradients], unpushed)
        push(self._pass.unpushed, self._pass.note_push)
        self._optimizer.step()
        return self._pass.output

    def _prefetch(self) -> Iterator[Any]:
        """An iterator ends some steps before its last batch, and the loop may have given another by then."""
        ended = None

        def read() -> Iterator[Any]:
            nonlocal ended
            yield from list(self._unfinished)
            while (batch := next(self._source, None)) is not None:
                self._unfinished.append(batch)
                yield batch
            ended = self._source

        while self._source is not ended:
            yield from prefetch(read(), self._ids, depth=self._depth)

    def _find_ids(self, batch: Any) -> dict[Any, Any]:
        ids, candidates = {}, [(it, set(it.keys())) for it in _jagged(batch)]
        for module in self._modules:
            names = module._features.values() if isinstance(module, Collection) else None
            fitting = [it for it, keys in candidates if names and keys.issuperset(names)]
            if len(fitting) != 1:
                raise ValueError(
                    f"the pipeline cannot tell what the module of {module._link.held.names} looks up, since "
                    f"the batch has {len(fitting)} KeyedJaggedTensors for it; give it ids=, as for prefetch"
                )
            ids[module] = fitting[0]
        return ids


def _move(batch: Any, device: torch.device) -> Any:
    """A batch's `to` may do anything, so only that of a `KeyedJaggedTensor` is known to copy its IDs."""

    def move_and_note(jagged: Any, *args: Any, **options: Any) -> Any:
        moved = type(jagged).to(jagged, *args, **options)
        note_copy(moved.values(), jagged.values())
        return moved

    with ExitStack() as undoing:
        for jagged in _jagged(batch):
            # The copy takes these along. On a device, computing them would wait for all its work.
            jagged.offset_per_key()
            jagged.to = partial(move_and_note, jagged)
            undoing.callback(delattr, jagged, "to")
        return batch.to(device, non_blocking=True)


def _jagged(batch: Any) -> list[Any]:
    return [it for it in leaves(batch) if hasattr(it, "length_per_key")]
