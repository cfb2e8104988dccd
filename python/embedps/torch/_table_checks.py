"""Refuses to train a table whose definition is not what the program has in mind."""

from collections.abc import Iterable

from torch import Tensor

from embedps._definitions import Definition
from embedps._table import Table

# A layer that starts at zero, or a warm-up from a rate of 0, holds the rows still for a few steps only.
MAX_STEPS_AT_ZERO = 10


def check_optimizers(tables: Iterable[Table]) -> None:
    for table in tables:
        if "optimizer" in table._left_out and table.optimizer == Definition.optimizer:
            raise ValueError(
                f"table {table.name!r} was given no optimizer, and PyTorch's does not update its rows; "
                "define it with one, as in client.table(..., optimizer=embedps.RowwiseAdagrad(lr=0.05))"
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
