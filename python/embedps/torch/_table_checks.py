"""Refuses to train a table whose definition is not what the program has in mind."""

from collections.abc import Iterable

import numpy as np
from torch import Tensor

from embedps._definitions import Definition
from embedps._table import Table
from embedps.torch._gradient import Gradient
from embedps.torch._pulling import Lookup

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
            it: None for it in tables if "init" in it._left_out and it.init == Definition.init
        }

    def watches(self, lookup: Lookup) -> bool:
        if not self._still:
            return False
        used = lookup.positions[np.diff(lookup.ends, prepend=0) > 0]
        return any(lookup.tables.members[nth] in self._still for nth in used)

    def note(self, gradient: Gradient, rows: Tensor, reached: set[int] | None, step: int) -> None:
        """`reached` has the positions of the tables that the gradient is for, if that is not all."""
        _, positions = gradient.layout.keys()
        is_moving = (rows[: len(positions)].any(1) | gradient.values.any(1)).cpu().numpy()
        moving, used = (set(np.flatnonzero(np.bincount(it))) for it in (positions[is_moving], positions))
        for nth, table in enumerate(gradient.tables.members):
            if nth in moving:
                self._still.pop(table, None)
            elif nth in used and (reached is None or nth in reached):
                self._note_still(table, step)

    def _note_still(self, table: Table, step: int) -> None:
        if (first := self._still.get(table, step)) is None:
            self._still[table] = step
        elif step - first >= MAX_STEPS_AT_ZERO:
            raise ValueError(
                f"table {table.name!r} was given no init, so its rows start at zero, and there they have had "
                f"no gradient in {step - first} steps; define it with init=embedps.Normal(...) or the like, "
                "or with init=embedps.Zeros() if that is meant"
            )
