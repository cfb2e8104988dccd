"""For the training loop: pull a step early, and push less often than once a backward pass."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, TypeVar

import torch
from torch import Tensor, nn

from embedps._connection import Connection
from embedps.torch._buffers import Buffers
from embedps.torch._link import Accumulated, Link
from embedps.torch._modules import RemoteModule
from embedps.torch._pulling import Lookup, Prefetched
from embedps.torch._pushing import overflow_of, push, skip
from embedps.torch._scalers import report_overflow

Batch = TypeVar("Batch")


def prefetch(
    batches: Iterable[Batch], ids: Callable[[Batch], Mapping[Any, Any]], *, depth: int = 1
) -> Iterator[Batch]:
    """Yields the batches unchanged, and pulls the next one's rows while you train on this one.

    That pull starts before this batch's push, so the rows lack it: they are one step older than without
    `prefetch`. Another thread brings them to the module's device, and their gradients are pushed from another
    thread too. Lookups find them by ID, so a batch may be moved to another device or, more slowly, split up.
    A lookup of an ID that `ids` did not name warns, and pulls as usual. So do, with no warning,
    an evaluation that follows the batch's step, and any lookup after a restore.

    Args:
        batches: A `DataLoader`, or any iterable. Call `prefetch` anew for each epoch. It reads ahead, so
            each batch needs memory of its own, or `ValueError` is raised.
        ids: Given a batch, says what each module will look up: its IDs, or for a collection its input.
            For a module that is called several times, give a list with one of those for each call.
        depth: How many batches ahead to pull. Raise it if a pull takes longer than a step.

    Examples:
        >>> import torch, embedps.torch
        >>> users = embedps.torch.Embedding(client.table("users", dim=8))
        >>> loader = torch.utils.data.DataLoader(range(100), batch_size=10)
        >>> for batch in embedps.torch.prefetch(loader, lambda batch: {users: batch}):
        ...     users(batch).sum().backward()
    """
    if depth < 1:
        raise ValueError(f"depth must be at least 1, not {depth}")
    ahead: deque[tuple[Batch, dict[Link, Prefetched]]] = deque()
    earlier: deque[Buffers] = deque(maxlen=depth)
    for batch in batches:
        given = ids(batch)
        last = Buffers(batch, given)
        sharing = [buffers.refuse_reuse(last) for buffers in earlier]
        earlier.append(last)
        ahead.append((batch, _start_pulls(given)))
        if len(ahead) > depth:
            yield from _serve(*ahead.popleft())
        for buffers in earlier:
            buffers.note(is_suspect=len(sharing) < depth or any(sharing))
    while ahead:
        yield from _serve(*ahead.popleft())


def _start_pulls(ids: Mapping[Any, Any]) -> dict[Link, Prefetched]:
    """Makes one pull for each client."""
    links: dict[Connection, list[Link]] = defaultdict(list)
    lookups: dict[Connection, list[Lookup]] = defaultdict(list)
    for module, given in ids.items():
        if not isinstance(module, RemoteModule):
            raise TypeError(f"prefetch needs modules of embedps.torch as keys, not {type(module).__name__}")
        links[module._link.connection].append(module._link)
        for call in given if isinstance(given, list | tuple) else [given]:
            lookups[module._link.connection] += module._lookups(call)
    pulls = {}
    for connection, group in links.items():
        prefetched = Prefetched(connection, lookups[connection], max(link.timeout for link in group))
        pulls.update(dict.fromkeys(group, prefetched))
    return pulls


def _serve(batch: Batch, pulls: Mapping[Link, Prefetched]) -> Iterator[Batch]:
    for link, prefetched in pulls.items():
        link.prefetched = prefetched
    try:
        yield batch
    finally:
        for link, prefetched in pulls.items():
            # An abandoned loop may be collected in the middle of a later one.
            if link.prefetched is prefetched:
                link.prefetched = None


@contextmanager
def accumulate(model: nn.Module, scaler: Any = None) -> Iterator[None]:
    """Holds back the gradients of the `backward()` calls in the block, and pushes their sum when it ends.

    Without it each `backward()` is an optimizer step on the servers. If the block raises, nothing is pushed.
    It is for a loop without `attach`, and leaves attached modules to their optimizer.

    Args:
        model: It holds back the gradients of every embedps module in here.
        scaler: The `torch.amp.GradScaler` that scales the loss, if there is one. The gradients are divided by
            its scale. If any of the model's has overflowed they are dropped, and the scaler backs off. Call
            its `update()` after the block.

    Examples:
        >>> import torch, embedps.torch
        >>> table = client.table("users", dim=1, optimizer=embedps.RowwiseAdagrad(lr=0.5))
        >>> users = embedps.torch.Embedding(table)
        >>> with embedps.torch.accumulate(users):
        ...     for _ in range(4):
        ...         users(torch.tensor([7])).sum().backward()
        >>> client.flush()
        >>> table.pull([7]).item()
        -0.5
    """
    modules = [module for module in model.modules() if isinstance(module, RemoteModule)]
    links = [module._link for module in modules]
    if not links:
        raise ValueError("the model has no module of embedps.torch")
    if any(link.accumulated is not None for link in links):
        raise ValueError("the model is in an accumulate block already")
    block = Accumulated(scaler if scaler is not None and scaler.is_enabled() else None)
    if block.scaler is not None:
        scale = scaler.get_scale()
        for module in modules:
            # An optimizer of the dense layers alone has not cleared the last block's overflow.
            if not module._link.held.is_attached and module.stand_in.grad is not None:
                module.stand_in.grad.zero_()
        # One that nothing clears must not stop the rows for good.
        sound = [it for it in model.parameters() if _is_finite(it.grad)]
    for link in links:
        link.accumulated = block
    try:
        yield
    finally:
        for link in links:
            link.accumulated = None
    for link in links:
        if any(gradient.table in link.tables for gradient in block.gradients):
            link.habits.on_block()
    if block.scaler is None or not block.gradients:
        return push(block.gradients)
    if scaler.get_scale() != scale:
        raise RuntimeError("nothing was pushed, because the scale has changed; call update() after the block")
    device = modules[0].stand_in.device
    if overflow_of(block.gradients, device).isnan() or not all(_is_finite(it.grad) for it in sound):
        report_overflow(scaler, device)
        return skip(block.gradients)
    return push(gradient.times(1 / scale) for gradient in block.gradients)


def _is_finite(grad: Tensor | None) -> bool:
    return grad is None or bool(torch.isfinite(grad._values() if grad.is_sparse else grad).all())
