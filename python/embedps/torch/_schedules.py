"""Finds the factor by which a push multiplies its table's learning rate.

It is the dense rate of the step over the rate that the optimizer was made with. That is the one rate which no
scheduler and no checkpoint changes, so neither their order nor what an earlier job did makes a difference.
"""

import math
import warnings
import weakref
from collections.abc import Callable, Iterable, MutableMapping
from functools import wraps
from typing import Any

import torch

from embedps._client import Client
from embedps._connection import Connection
from embedps._table import Table
from embedps.torch._link import Link

Group = dict[str, Any]

_first_rates: MutableMapping[Any, MutableMapping[Link, float]] = weakref.WeakKeyDictionary()
# By their tables' names, until those take a step.
_rates_of_old_checkpoints: MutableMapping[Connection, dict[str, float]] = weakref.WeakKeyDictionary()


def watch_new_optimizers(members: Callable[[Any], Iterable[tuple[Any, Group]]]) -> None:
    """PyTorch keeps no record of a group's first rate, and has no hook for a new group."""
    add_param_group = torch.optim.Optimizer.add_param_group

    @wraps(add_param_group)
    def add_and_note(self: Any, param_group: Group) -> None:
        add_param_group(self, param_group)
        for module, group in members(self):
            if group.get("lr") is not None:
                _first_rate(self, module._link, group["lr"])

    torch.optim.Optimizer.add_param_group = add_and_note


def _first_rate(optimizer: Any, link: Link, otherwise: Any) -> float:
    rates = _first_rates.setdefault(optimizer, weakref.WeakKeyDictionary())
    if link not in rates:
        rates[link] = float(otherwise)
    return rates[link]


def rate_factor(optimizer: Any, link: Link, group: Group) -> float:
    """Raises `ValueError` if there is none. An optimizer without a rate leaves the table's as it is."""
    if group.get("lr") is None:
        return 1.0
    # Nobody has seen the making of a copy or a wrapper.
    first, now = _first_rate(optimizer, link, group.get("initial_lr", group["lr"])), float(group["lr"])
    if not 0 < first < math.inf:
        raise ValueError(
            f"the optimizer was made with a learning rate of {first} for a module of embedps.torch, so "
            "the rows cannot follow its changes; make it with the full rate, and lower that afterwards"
        )
    if not 0 <= now / first <= torch.finfo(torch.float32).max:
        raise ValueError(f"the rows cannot follow a learning rate that has gone from {first} to {now}")
    return now / first


def note_old_checkpoint(connection: Connection, tables: Iterable[Table]) -> None:
    _rates_of_old_checkpoints[connection] = {table.name: table.lr for table in tables}


def undo_old_schedule(table: Table, factor: float, timeout: float) -> None:
    """0.2.0 wrote its schedule into the table's rate, where it would now count a second time.

    It did so whenever the factor was not 1. Otherwise the rate in its checkpoint is the user's own.
    """
    rates = _rates_of_old_checkpoints.get(table._connection, {})
    restored = rates.get(table.name)
    if restored is None:
        return
    is_scheduled = factor != 1 and restored != table.optimizer.lr
    # Any worker may have set a rate since.
    if is_scheduled and Client(table._connection).table(table.name, timeout=timeout).lr in (
        restored,
        table.optimizer.lr,
    ):
        table.set_lr(table.optimizer.lr, timeout)
        warnings.warn(
            f"the learning rate of {table.name!r} in a checkpoint of 0.2.0 had the schedule in it; it is "
            f"set back from {restored:g} to {table.lr:g}, and each push now brings the schedule's factor",
            stacklevel=1,
        )
    rates.pop(table.name, None)
