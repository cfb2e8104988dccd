"""For the training loop: pull a step early, and push less often than once a backward pass."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor, nn

from embedps._client import Client
from embedps._table import Table
from embedps.torch._link import Gradient, Link, Prefetched, push
from embedps.torch._modules import RemoteModule

Batch = TypeVar("Batch")


def prefetch(batches: Iterable[Batch], ids: Callable[[Batch], Mapping[Any, Any]]) -> Iterator[Batch]:
    """Yields the batches unchanged, and pulls the next one's rows while you train on this one.

    That pull starts before this batch's push, so the rows lack it: they are one step older than without
    `prefetch`. Lookups find them by ID, so a batch may be moved to another device or split up. A lookup of
    an ID that `ids` did not name pulls as usual.

    Args:
        batches: A `DataLoader`, or any iterable. Call `prefetch` anew for each epoch.
        ids: Given a batch, says what each module will look up: a tensor of IDs or a list of such tensors,
            and for a collection its input.

    Examples:
        >>> import torch, embedps.torch
        >>> users = embedps.torch.Embedding(client.table("users", dim=8))
        >>> loader = torch.utils.data.DataLoader(range(100), batch_size=10)
        >>> for batch in embedps.torch.prefetch(loader, lambda batch: {users: batch}):
        ...     users(batch).sum().backward()
    """
    ahead = None
    for batch in batches:
        current, ahead = ahead, (batch, _start_pulls(ids(batch)))
        if current is not None:
            yield from _serve(*current)
    if ahead is not None:
        yield from _serve(*ahead)


def _start_pulls(ids: Mapping[Any, Any]) -> dict[Link, Prefetched]:
    """Makes one pull for each client."""
    links: dict[Any, list[Link]] = defaultdict(list)
    parts: dict[Table, list[Tensor]] = defaultdict(list)
    for module, given in ids.items():
        if not isinstance(module, RemoteModule):
            raise TypeError(f"prefetch needs modules of embedps.torch as keys, not {type(module).__name__}")
        links[module._link.connection].append(module._link)
        for table, flat in module._ids_by_table(given).items():
            parts[table].append(flat)
    pulls = {}
    for connection, group in links.items():
        tables = dict.fromkeys(table for link in group for table in link.tables)
        distinct = {table: torch.unique(torch.cat(parts[table])).cpu().numpy() for table in tables}
        handle = Client(connection).prefetch_many(distinct, max(link.timeout for link in group))
        pulls.update(dict.fromkeys(group, Prefetched(distinct, handle)))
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

    Args:
        model: It holds back the gradients of every embedps module in here.
        scaler: The `torch.amp.GradScaler` that scales the loss, if there is one. The gradients are divided by
            its scale, and dropped if any has overflowed. Call its `update()` after the block.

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
    links = [module._link for module in model.modules() if isinstance(module, RemoteModule)]
    if not links:
        raise ValueError("the model has no module of embedps.torch")
    if any(link.held is not None for link in links):
        raise ValueError("the model is in an accumulate block already")
    held: list[Gradient] = []
    for link in links:
        link.held = held
    try:
        yield
    finally:
        for link in links:
            link.held = None
    if scaler is not None and scaler.is_enabled():
        if not all(np.isfinite(gradient.values).all() for gradient in held):
            return
        scale = scaler.get_scale()
        held = [replace(gradient, values=gradient.values / scale) for gradient in held]
    push(held)
