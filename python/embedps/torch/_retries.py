"""What a step that has raised leaves behind, so that its batch counts once however the loop goes on."""

import traceback
from collections.abc import Callable, Iterable
from typing import Any

from torch import nn

from embedps._table import Table
from embedps.torch._held import Held, own_grad, set_own_grad


class HalfStep:
    """A step that has pushed for these modules, and then raised."""

    def __init__(self, pushed: Iterable[Held]) -> None:
        self._pushed = [
            (held, held.passes, table, table._native, _restarts(held, table))
            for held in pushed
            if held.gradients
            for table in held.tables.values()
        ]

    def refuse_new_pass(self) -> None:
        """It may be of the same batch. That is right only after a restore, a `resume` or a `reset`."""
        for held, passes, table, native, restarts in self._pushed:
            has_gone_back = table._native.replaces(native) or _restarts(held, table) != restarts
            if held.passes != passes and not has_gone_back:
                held.refuse(
                    "may be of a batch that they have had already: the last step raised after it had pushed "
                    "them, and before the rest of the model. When step() raises, call only step() again"
                )


def _restarts(held: Held, table: Table) -> int:
    return held.resets + table._connection.batches.resumes


def keep_gradients(optimizer: Any, helds: Iterable[Held]) -> Callable[[], None]:
    """Returns a function that puts them back as they are now, as after a `zero_grad()`."""
    parameters = (it for group in optimizer.param_groups for it in group["params"])
    dense = [(it, grad.detach().clone()) for it in parameters if (grad := own_grad(it)) is not None]
    rows = [held.keep() for held in helds]

    def put_back() -> None:
        for parameter, grad in dense:
            set_own_grad(parameter, grad)
        for each in rows:
            each()

    return put_back


def skip_next_broadcast(error: BaseException) -> None:
    """A model that raises within DDP has had its buffers, and the other ranks have gone on.

    That can happen in a lookup whose IDs were not prefetched.
    """
    for frame, _ in traceback.walk_tb(error.__traceback__):
        if frame.f_code is nn.parallel.DistributedDataParallel._run_ddp_forward.__code__:
            frame.f_locals["self"].require_forward_param_sync = False
