"""For the training loop: pull a step early, and push less often than once a backward pass."""

from collections import defaultdict, deque
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from contextlib import closing, contextmanager
from typing import Any, TypeVar

from torch import nn

from embedps._connection import Connection
from embedps._readings import stay_failed
from embedps._timeouts import longest
from embedps.torch._buffers import Buffers
from embedps.torch._gradient import Gradient
from embedps.torch._link import Link
from embedps.torch._modules import RemoteModule
from embedps.torch._prefetched import Prefetched
from embedps.torch._pulling import Lookup
from embedps.torch._pushing import push
from embedps.torch._read_ahead import Place

Batch = TypeVar("Batch")
Pulls = dict[Link, Prefetched]


def prefetch(
    batches: Iterable[Batch], ids: Callable[[Batch], Mapping[Any, Any]], *, depth: int = 1
) -> Iterator[Batch]:
    """Yields the batches unchanged, and pulls the next one's rows while you train on this one.

    That pull starts before this batch's push, so the rows lack it: they are one step older than without
    `prefetch`. Another thread brings them to the module's device, and their gradients are pushed from another
    thread too. Lookups find them by ID, so a batch may be moved to another device or, more slowly, split up.
    A lookup of an ID that `ids` did not name warns, and pulls as usual. So do, with no warning,
    an evaluation that follows the batch's step, a lookup whose rows would lack more than `depth` steps, and
    any lookup once the client has made a restore, or has heard of one. After a roll-back, call it anew:
    a step raises for a batch that was read before then, unless its number is past the discarded ones.

    Args:
        batches: A `DataLoader`, or any iterable. Call `prefetch` anew for each epoch. It reads ahead, so
            each batch needs memory of its own, or `ValueError` is raised.
        ids: Given a batch, says what each module will look up: its IDs, or for a collection its input.
            For a module that is called several times, give a list with one of those for each call.
        depth: How many batches ahead to pull. Raise it if a pull takes longer than a step.

    Examples:
        >>> import torch, embedps.torch
        >>> table = client.table("users", dim=8, optimizer=embedps.SGD(lr=0.1))
        >>> users = embedps.torch.Embedding(table, push_on_backward=True)
        >>> loader = torch.utils.data.DataLoader(range(100), batch_size=10)
        >>> for batch in embedps.torch.prefetch(loader, lambda batch: {users: batch}):
        ...     users(batch).sum().backward()
    """

    def read() -> Generator[Batch, None, None]:
        with closing(with_pulls(batches, ids, depth)) as turns:
            for batch, _ in turns:
                yield batch

    return stay_failed(read(), "this prefetch has dropped the batches that it had read; call prefetch again")


def with_pulls(
    batches: Iterable[Batch], ids: Callable[[Batch], Mapping[Any, Any]], depth: int
) -> Generator[tuple[Batch, Pulls], None, None]:
    if depth < 1:
        raise ValueError(f"depth must be at least 1, not {depth}")
    ahead: deque[tuple[Batch, Pulls, Place]] = deque()
    earlier: deque[Buffers] = deque(maxlen=depth)
    for batch in batches:
        given = ids(batch)
        last = Buffers(batch, given)
        for buffers in earlier:
            buffers.refuse_reuse(last)
        earlier.append(last)
        pulls = _start_pulls(given)
        ahead.append((batch, pulls, Place(it for link in pulls for it in link.tables)))
        if len(ahead) > depth:
            yield from _serve(*ahead.popleft(), depth)
        for buffers in earlier:
            buffers.note()
    while ahead:
        yield from _serve(*ahead.popleft(), depth)


def wait_for_rows(pulls: Pulls, ids: Callable[[], Mapping[Any, Any]], depth: int) -> None:
    """For the batch whose turn it is. It raises what the batch's lookups would."""
    for link in pulls:
        link.connection.raise_late()
    # Each is asked, since it may have lost pushes to report.
    if [it for it in set(pulls.values()) if it.is_lost()]:
        pulls.update(_start_pulls(ids()))
        _hand_over(pulls, depth)
    for prefetched in pulls.values():
        prefetched.wait()


def _start_pulls(ids: Mapping[Any, Any]) -> Pulls:
    """Makes one pull for each client, and another for its modules with `lookup`."""
    links: dict[tuple[Connection, bool], list[Link]] = defaultdict(list)
    lookups: dict[tuple[Connection, bool], list[Lookup]] = defaultdict(list)
    for module, given in ids.items():
        if not isinstance(module, RemoteModule):
            raise TypeError(f"prefetch needs modules of embedps.torch as keys, not {type(module).__name__}")
        links[key := (module._link.connection, module.lookup)].append(module._link)
        for call in given if isinstance(given, list | tuple) else [given]:
            lookups[key] += module._lookups(call)
    pulls = {}
    for key, group in links.items():
        prefetched = Prefetched(key[0], lookups[key], longest(link.timeout for link in group))
        pulls.update(dict.fromkeys(group, prefetched))
    return pulls


def _hand_over(pulls: Pulls, depth: int) -> None:
    for link, prefetched in pulls.items():
        link.prefetched = prefetched
        prefetched.begin(depth)


def _serve(batch: Batch, pulls: Pulls, place: Place, depth: int) -> Iterator[tuple[Batch, Pulls]]:
    _hand_over(pulls, depth)
    is_stale = place.is_left()
    for link in pulls:
        link.has_stale_batch = is_stale
    try:
        yield batch, pulls
    finally:
        for link, prefetched in pulls.items():
            # An abandoned loop may be collected in the middle of a later one.
            if link.prefetched is prefetched:
                link.prefetched, link.has_stale_batch = None, False
        # Their rows are freed before the next pull starts.
        pulls.clear()


@contextmanager
def accumulate(model: nn.Module) -> Iterator[None]:
    """Holds back the gradients of the `backward()` calls in the block, and pushes their sum when it ends.

    Without it each `backward()` is an optimizer step on the servers. If the block raises, nothing is pushed.
    It is for modules with `push_on_backward`. The others accumulate until their optimizer's step in any case.

    Args:
        model: It holds back the gradients of every such module in here.

    Examples:
        >>> import torch, embedps.torch
        >>> table = client.table("users", dim=1, optimizer=embedps.RowwiseAdagrad(lr=0.5))
        >>> users = embedps.torch.Embedding(table, push_on_backward=True)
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
    if any(link.accumulated is not None for link in links):
        raise ValueError("the model is in an accumulate block already")
    with holding_back(links) as block:
        yield
    push(block)


@contextmanager
def holding_back(links: list[Link]) -> Iterator[list[Gradient]]:
    """Collects what the backward passes in the block would have pushed."""
    block: list[Gradient] = []
    for link in links:
        link.accumulated = block
    try:
        yield block
    finally:
        for link in links:
            link.accumulated = None
