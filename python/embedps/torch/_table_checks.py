"""Refuses to train a table whose definition is not what the program has in mind."""

import math
from collections.abc import Iterable
from typing import Any

from torch import Tensor

from embedps._definitions import Definition
from embedps._table import Table

# Options of an optimizer that do not change what it computes.
_KERNEL_OPTIONS = ("foreach", "fused", "capturable")
# The libraries' defaults for `eps` differ by less than this.
_EPS = 1e-8
# A layer that starts at zero, or a warm-up from a rate of 0, holds the rows still for a few steps only.
MAX_STEPS_AT_ZERO = 10


def check_optimizers(tables: Iterable[Table], stand_in: Tensor) -> None:
    for table in tables:
        if "optimizer" in table._left_out and table.optimizer == Definition.optimizer:
            raise ValueError(
                f"table {table.name!r} was given no optimizer, and PyTorch's does not update its rows; "
                "define it with one, as in client.table(..., optimizer=embedps.RowwiseAdagrad(lr=0.05))"
            )
        # In TorchRec, `apply_optimizer_in_backward` is how the rows are given their optimizer.
        for optimizer in getattr(stand_in, "_in_backward_optimizers", ()):
            if not _is_same(table.optimizer, optimizer):
                raise ValueError(
                    f"apply_optimizer_in_backward asks for {type(optimizer).__name__}({optimizer.defaults}), "
                    f"but table {table.name!r} has {table.optimizer}; give the table that optimizer"
                )


def _is_same(ours: object, theirs: Any) -> bool:
    given = {key: value for key, value in theirs.defaults.items() if key not in _KERNEL_OPTIONS}
    if "betas" in given:
        given["beta1"], given["beta2"] = given.pop("betas")
    return type(theirs).__name__.lower() == type(ours).__name__.lower() and all(
        math.isclose(getattr(ours, key, 0), value, rel_tol=1e-6, abs_tol=_EPS if key == "eps" else 0)
        for key, value in given.items()
    )


class ZeroStart:
    """Watches the tables that start at zero only by default. Rows that multiply each other never leave it."""

    def __init__(self, tables: Iterable[Table]) -> None:
        # Each with the step of its first gradient.
        self._still: dict[Table, int | None] = {
            table: None for table in tables if "init" in table._left_out and table.init == Definition.init
        }

    def watches(self, table: Table) -> bool:
        return table in self._still

    def note(self, table: Table, rows: Tensor, gradients: Tensor, step: int) -> None:
        if rows.any() or gradients.any():
            self._still.pop(table, None)
        elif (first := self._still.get(table, step)) is None:
            self._still[table] = step
        elif step - first >= MAX_STEPS_AT_ZERO:
            raise ValueError(
                f"table {table.name!r} was given no init, so its rows start at zero, and there they have had "
                f"no gradient in {step - first} steps; define it with init=embedps.Normal(...) or the like, "
                "or with init=embedps.Zeros() if that is meant"
            )
