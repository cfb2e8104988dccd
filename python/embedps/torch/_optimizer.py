"""Lets an optimizer's `step()` push, by way of PyTorch's hook for the steps of all optimizers."""

import time
import weakref
from collections.abc import Iterator, MutableMapping
from functools import cache
from typing import Any, TypeVar

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

from embedps._table import Table
from embedps.torch._held import Held
from embedps.torch._link import Link
from embedps.torch._pushing import Gradient, push

Optimizer = TypeVar("Optimizer", bound=torch.optim.Optimizer)

# A table's learning rate is set in the catalog, so a schedule is followed in steps: at once when it has moved
# by this part of itself, and otherwise after this long.
RATE_TOLERANCE = 0.1
RATE_PERIOD_S = 10.0


class Schedule:
    """Says when to tell the servers by what factor a learning rate has changed since the start."""

    def __init__(self, first_lr: float, now_s: float) -> None:
        self._first_lr = first_lr
        self._told, self._told_at_s = 1.0, now_s

    def due(self, lr: float, now_s: float) -> float | None:
        factor = lr / self._first_lr
        tolerance = 0.0 if now_s - self._told_at_s >= RATE_PERIOD_S else RATE_TOLERANCE
        if abs(factor - self._told) <= tolerance * self._told:
            return None
        self._told, self._told_at_s = factor, now_s
        return factor


_modules: weakref.WeakSet[Any] = weakref.WeakSet()
_attached: MutableMapping[Any, dict[Link, tuple[Held, Schedule | None]]] = weakref.WeakKeyDictionary()


def register(module: Any) -> None:
    _install_hook()
    _modules.add(module)


def living_modules() -> list[Any]:
    return list(_modules)


def attach(optimizer: Optimizer, *, schedule: bool = True) -> Optimizer:
    """Makes `optimizer.step()` push, instead of `backward()`, and returns the optimizer.

    The rows then go along with the dense layers through gradient accumulation, `zero_grad()`,
    `clip_grad_norm_`, a `GradScaler` and a scheduler. Their optimizer is still the table's, on the servers.
    Call it before making a scheduler or loading a checkpoint.

    Args:
        optimizer: Any optimizer that was given the modules' parameters, as by `model.parameters()`.
        schedule: When its learning rate changes, change the tables' by the same factor: at once if that is
            over 10%, and otherwise within ten seconds. Their rates are shared, so one worker is enough.

    Examples:
        >>> import torch, embedps.torch
        >>> users = embedps.torch.Embedding(client.table("users", dim=1, optimizer=embedps.SGD(lr=1.0)))
        >>> optimizer = embedps.torch.attach(torch.optim.Adam(users.parameters()))
        >>> (8 * users(torch.tensor([7]))).backward()
        >>> torch.nn.utils.clip_grad_norm_(users.parameters(), max_norm=2.0)
        tensor(8.)
        >>> optimizer.step()
        >>> client.flush()
        >>> round(users.table.pull([7]).item(), 3)
        -2.0
    """
    members = list(_members(optimizer))
    if not members:
        raise ValueError("the optimizer has no module of embedps.torch; build it from model.parameters()")
    attached = {}
    for module, group in members:
        first_lr = float(group.get("initial_lr", group.get("lr")) or 0)
        rates = Schedule(first_lr, time.monotonic()) if schedule and first_lr else None
        attached[module._link] = Held(), rates
        module._link.attached = weakref.ref(attached[module._link][0])
    _attached[optimizer] = attached
    return optimizer


def _members(optimizer: Any) -> Iterator[tuple[Any, dict[str, Any]]]:
    """The modules whose stand-ins it has, each with its group of parameters."""
    modules = {id(module.stand_in): module for module in list(_modules)}
    for group in optimizer.param_groups:
        for parameter in group["params"]:
            if id(parameter) in modules:
                yield modules[id(parameter)], group


@cache
def _install_hook() -> None:
    register_optimizer_step_pre_hook(_before_step)


@torch.compiler.disable
def _before_step(optimizer: Any, args: tuple[Any, ...], options: dict[str, Any]) -> Any:
    """It must come before the step, because some optimizers change gradients in place."""
    closure = options.get("closure", args[1] if len(args) > 1 else None)
    if not callable(closure) or not any(_members(optimizer)):
        _step(optimizer)
        return None

    def compute_and_push() -> Any:
        loss = closure()
        _step(optimizer)
        return loss

    if "closure" in options:
        return args, {**options, "closure": compute_and_push}
    return (args[0], compute_and_push, *args[2:]), options


def _step(optimizer: Any) -> None:
    # A GradScaler leaves it to a fused optimizer to unscale, and to skip the step after an overflow.
    scale, overflow = getattr(optimizer, "grad_scale", None), getattr(optimizer, "found_inf", None)
    attached = _attached.get(optimizer, {})
    gradients: list[Gradient] = []
    rates: dict[Table, float] = {}
    for module, group in _members(optimizer):
        link, grad = module._link, module.stand_in.grad
        if link not in attached:
            link.habits.on_step(grad, group.get("lr"))
            continue
        held, schedule = attached[link]
        taken = held.take(grad)
        if not taken or overflow:
            continue
        gradients += taken if scale is None else [each.times(1 / scale.to(grad.device)) for each in taken]
        if schedule and (factor := schedule.due(float(group["lr"]), time.monotonic())) is not None:
            rates |= {table: table.optimizer.lr * factor for table in link.tables}
    push(gradients, rates)
