"""The norm of held gradients, as it would be for a parameter in one process with the whole batch.

A row's gradient is the sum over the modules that share its table, and over the workers. So the first of those
modules answers for the whole table, and workers exchange the gradients of the rows that several of them have.
"""

import sys
import traceback
from typing import Any

import torch
from torch import Tensor, distributed
from torch.linalg import vector_norm

from embedps._table import Table
from embedps.torch._held import Held
from embedps.torch._pushing import Gradient, merge
from embedps.torch._ranks import has_other_workers


def group_of(held: Held) -> Any:
    """The process group in which DistributedDataParallel averages the module's model, if it has several."""
    parallel = None if held.parallel is None else held.parallel()
    if parallel is None or not distributed.is_initialized() or parallel.process_group.size() == 1:
        return None
    return parallel.process_group


def is_a_share(held: Held) -> bool:
    """Whether the step is meant to be one with those of other workers."""
    return group_of(held) is not None or (has_other_workers() and held.gradient_scale not in (None, 1))


def measure(held: Held, order: float) -> Tensor:
    """Notes in `held.misread` if the answer is not fit to clip by."""
    # All workers clip, while a norm for a log may be taken by one, which the others would never answer.
    group, is_clipping = group_of(held), is_called_by("clip_grad_norm_")
    # Any other caller may yet scale by what it has read before.
    if is_clipping:
        held.misread = None
    if order <= 0:
        held.misread = f"a norm of order {order} was taken; use a positive order"
    elif is_a_share(held) and (group is None or not is_clipping):
        held.misread = (
            "the norm of this worker's share was taken; wrap the model in DistributedDataParallel, and clip "
            "with torch.nn.utils.clip_grad_norm_, which takes the norm of all workers' rows"
        )
    elif group is not None and held.is_joined:
        held.misread = (
            "their norm was taken in a Join, where the workers cannot exchange it; give all workers the same "
            "number of batches, or clip with the table optimizer's max_gradient"
        )
    return norm(held, order, group if held.misread is None else None)


def norm(held: Held, order: float, group: Any = None) -> Tensor:
    """Without a `group` it is that of this worker's gradients. It is NaN if another's have overflowed."""
    flag, sharers = held.flag, held.sharers()
    assert flag is not None
    norms = [(flag.float() * 0).sum()]
    for key, table in held.tables.items():
        holders = [it for it in sharers if key in it.tables]
        if holders[0] is not held:
            continue
        parts = [part for it in holders for part in it.gradients if part.table.name == table.name]
        summed = merge(part.settled() for part in parts if part.table._connection is table._connection)
        if group is None:
            norms += (_norm(it.values, order).to(flag.device) for it in summed)
        else:
            norms.append(_norm_of_all(table, summed, order, group, flag.device))
    return vector_norm(torch.stack(norms), order)


def _norm(values: Tensor, order: float) -> Tensor:
    # Row by row first. A CPU takes a whole tensor's norm on one thread, and loses digits.
    rows = torch.cat([vector_norm(values, order, dim=1), values.new_zeros(1)])
    return vector_norm(rows, order, dtype=torch.float64 if rows.is_cpu else None).float()


def _norm_of_all(table: Table, own: list[Gradient], order: float, group: Any, device: torch.device) -> Tensor:
    def gather(tensor: Tensor) -> list[Tensor]:
        tensors = [torch.empty_like(tensor) for _ in range(group.size())]
        distributed.all_gather(tensors, tensor, group)
        return tensors

    ids = torch.from_numpy(own[0].ids).to(device) if own else torch.zeros(0, dtype=torch.int64, device=device)
    values = (
        own[0].values.to(device) if own else torch.zeros(0, table.dim, dtype=torch.float32, device=device)
    )
    counts = [int(count) for count in gather(ids.new_tensor([len(ids)]))]
    padded = gather(torch.cat([ids, ids.new_zeros(1 + max(counts) - len(ids))]))
    known = torch.cat([theirs[:count] for theirs, count in zip(padded, counts, strict=True)])
    distinct, workers = known.unique(return_counts=True)
    common = distinct[workers > 1]
    is_common = torch.isin(ids, common)
    sums = values.new_zeros(1 + len(common), table.dim)
    sums[torch.searchsorted(common, ids[is_common])] = values[is_common]
    distributed.all_reduce(sums, group=group)
    rest = gather(_norm(values[~is_common], order)[None])
    return vector_norm(torch.cat([*rest, _norm(sums, order)[None]]), order)


def is_called_by(*functions: str) -> bool:
    """Whether one of these functions of `torch.nn.utils` is on the stack."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return any(
        it.f_code.co_name in functions and it.f_globals["__name__"] == "torch.nn.utils.clip_grad"
        for it in frames
    )
