"""`apply_optimizer_in_backward`, which is how TorchRec's users give the rows their optimizer.

As in a sharded TorchRec model, that optimizer only says how the rows are to be updated. It must be the
table's, and each backward pass then pushes, whether or not anything calls its `step()`.
"""

import math
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor, nn

from embedps._table import Table
from embedps._timeouts import Timeout
from embedps.torch._schedules import Group, rate_factor, refuse_old_rates

# Options of an optimizer that do not change what it computes.
_KERNEL_OPTIONS = ("foreach", "fused", "capturable")
# The libraries' defaults for `eps` differ by less than this.
_EPS = 1e-8


def rate_factors(tables: Sequence[Table], stand_in: Tensor, timeout: Timeout) -> list[float]:
    """One for each such optimizer of the module. Raises if it is not that of the tables."""
    optimizers = _optimizers(stand_in)
    for optimizer in optimizers:
        asks = f"apply_optimizer_in_backward asks for {type(optimizer).__name__}"
        if not hasattr(optimizer, "defaults"):
            raise TypeError(
                f"{asks} of TorchRec, which works only in its sharded models; name the class of torch.optim, "
                "or leave that call out and build the module with push_on_backward=True"
            )
        for table in tables:
            if not _fits(table, optimizer):
                raise ValueError(
                    f"{asks}({optimizer.defaults}), but table {table.name!r} has {table.optimizer}; give the "
                    "table that optimizer"
                )
        refuse_old_rates(tables, timeout)
    return [rate_factor(it, it.param_groups[0]) for it in optimizers]


def spare_rowwise(optimizer: Any, group: Group, stand_in: Tensor) -> None:
    """TorchRec's `RowWiseAdagrad` takes only matrices, so it gets one that never has a gradient."""
    if type(optimizer).__module__ != "torchrec.optim.rowwise_adagrad":
        return
    from torch.distributed.optim.apply_optimizer_in_backward import param_to_acc_grad_map

    if stand_in not in param_to_acc_grad_map:
        raise TypeError(
            "RowWiseAdagrad can hold a module of embedps.torch only by apply_optimizer_in_backward; give the "
            "table optimizer=embedps.RowwiseAdagrad(...), and the module to the dense layers' optimizer"
        )
    group["params"] = [nn.Parameter(torch.zeros(1, 1))]


def keep_out(parallel: Any, model: nn.Module, stand_in: Tensor) -> None:
    """If any of its parameters has such an optimizer, DistributedDataParallel drops the gradients of all."""
    if _optimizers(stand_in):
        named = model.named_parameters(remove_duplicate=False)
        parallel.parameters_to_ignore.update(name for name, it in named if it is stand_in)
        parallel._module_parameters = [it for it in parallel._module_parameters if it is not stand_in]
        if not parallel._module_parameters:
            raise ValueError(
                "the model has no dense layers, so it needs no DistributedDataParallel; leave that out, and "
                "give the modules gradient_scale=1/world_size"
            )


def _optimizers(stand_in: Tensor) -> list[Any]:
    return getattr(stand_in, "_in_backward_optimizers", [])


def _fits(table: Table, theirs: Any) -> bool:
    """As in `Client.table`, a setting is no longer compared once it has been altered."""
    ours = table.optimizer
    if type(theirs).__name__.replace("AdamW", "Adam").lower() != type(ours).__name__.lower():
        return False
    given = {key: value for key, value in theirs.defaults.items() if key not in _KERNEL_OPTIONS}
    if "betas" in given:
        given["beta1"], given["beta2"] = given.pop("betas")
    # In torch.optim it is a flag, which says how `weight_decay` is meant.
    is_decoupled = given.get("decoupled_weight_decay") or isinstance(theirs, torch.optim.AdamW)
    decay = given.get("weight_decay", 0)
    given["weight_decay"], given["decoupled_weight_decay"] = (0, decay) if is_decoupled else (decay, 0)
    return all(
        math.isclose(getattr(ours, key, 0), value, rel_tol=1e-6, abs_tol=_EPS if key == "eps" else 0)
        for key, value in given.items()
        if key not in table._native.altered
    )
