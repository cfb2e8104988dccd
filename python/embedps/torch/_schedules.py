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

# Among an optimizer's own hooks. PyTorch's keys count up from 0.
_LOAD_HOOK = -1

_first_rates: MutableMapping[Any, MutableMapping[Link, float]] = weakref.WeakKeyDictionary()
# The first rates of other optimizers, whose states were loaded into these.
_loaded_rates: MutableMapping[Any, MutableMapping[Link, float]] = weakref.WeakKeyDictionary()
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
        if hasattr(self, "_optimizer_load_state_dict_pre_hooks") and any(members(self)):
            self._optimizer_load_state_dict_pre_hooks[_LOAD_HOOK] = note_load

    def note_load(self: Any, state: dict[str, Any]) -> None:
        saved = dict(zip(map(id, self.param_groups), state["param_groups"], strict=False))
        for module, group in members(self):
            if group.get("lr") is not None and (theirs := saved.get(id(group), {})).get("lr") is not None:
                _compare_first_rates(self, module._link, group, theirs)

    torch.optim.Optimizer.add_param_group = add_and_note


def _first_rate(optimizer: Any, link: Link, otherwise: Any) -> float:
    rates = _first_rates.setdefault(optimizer, weakref.WeakKeyDictionary())
    if link not in rates:
        rates[link] = float(otherwise)
    return rates[link]


def _base(group: Group) -> float:
    """Most schedulers note the rate that they found."""
    return float(group["initial_lr" if "initial_lr" in group else "lr"])


def _compare_first_rates(optimizer: Any, link: Link, ours: Group, theirs: Group) -> None:
    first, loaded = _first_rate(optimizer, link, _base(ours)), _base(theirs)
    # A rate may have been lowered by hand or on a plateau, and OneCycleLR notes one of its own.
    is_explained = ("initial_lr" not in theirs and loaded < first) or "max_lr" in theirs
    if not is_explained and not any(math.isclose(loaded, it, rel_tol=1e-6) for it in (first, _base(ours))):
        _loaded_rates.setdefault(optimizer, weakref.WeakKeyDictionary())[link] = loaded


def rate_factor(optimizer: Any, link: Link, group: Group) -> float:
    """Raises `ValueError` if there is none. An optimizer without a rate leaves the table's as it is."""
    if group.get("lr") is None:
        return 1.0
    # Nobody has seen the making of a copy or a wrapper.
    first, now = _first_rate(optimizer, link, _base(group)), float(group["lr"])
    if (loaded := _loaded_rates.get(optimizer, {}).get(link)) == _base(group):
        raise ValueError(
            f"the optimizer was made with a learning rate of {first:g}, and has loaded the state of one that "
            f"had {loaded:g}, so the rows' rate would jump; make it with the same full rate as that one, and "
            "make its scheduler before you load"
        )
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


def has_old_rates(connection: Connection) -> bool:
    return bool(_rates_of_old_checkpoints.get(connection))


def may_hold_old_schedule(client: Client, names: Iterable[str], timeout: float) -> bool:
    """Whether any of the tables has a rate from an old checkpoint that no step has judged yet."""
    rates = _rates_of_old_checkpoints.get(client._connection, {})
    tables = (client.table(name, timeout=timeout) for name in names if name in rates)
    return any(table.optimizer.lr != table.lr == rates[table.name] for table in tables)


def undo_old_schedule(link: Link, factor: float) -> None:
    """0.2.0 wrote its schedule into the table's rate, where it would now count a second time.

    It did so whenever the factor was not 1. Otherwise the rate in its checkpoint is the user's own, unless
    the schedule has just come back to 1.
    """
    rates = _rates_of_old_checkpoints.get(link.connection, {})
    for table in link.tables:
        first = table.optimizer.lr
        restored = rates.get(table.name, first)
        news = None
        if restored != first and factor == 1:
            news = f"is kept at {restored:g}; if a schedule had left it there, call set_lr({first:g})"
        # Any worker may have set a rate since.
        elif restored != first and Client(link.connection).table(table.name, timeout=link.timeout).lr in (
            restored,
            first,
        ):
            table.set_lr(first, link.timeout)
            news = f"had the schedule in it, which each push now brings; it is set back to {first:g}"
        rates.pop(table.name, None)
        if news is not None:
            warnings.warn(
                f"the learning rate of {table.name!r} in a checkpoint of 0.2.0 {news}", stacklevel=1
            )
