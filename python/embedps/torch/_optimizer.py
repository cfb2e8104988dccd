"""Lets an optimizer's `step()` push, by way of PyTorch's hook for the steps of all optimizers."""

import warnings
import weakref
from collections.abc import Iterator, MutableMapping
from dataclasses import replace
from functools import cache
from typing import Any, TypeVar

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook

from embedps.torch._held import Held
from embedps.torch._link import Link
from embedps.torch._pushing import Gradient, push
from embedps.torch._schedules import rate_factor, undo_old_schedule, watch_new_optimizers

Optimizer = TypeVar("Optimizer", bound=torch.optim.Optimizer)

_modules: weakref.WeakSet[Any] = weakref.WeakSet()
_attached: MutableMapping[Any, dict[Link, Held]] = weakref.WeakKeyDictionary()


def register(module: Any) -> None:
    _install_hook()
    _modules.add(module)


def living_modules() -> list[Any]:
    return list(_modules)


def attach(optimizer: Optimizer, *, schedule: bool = True) -> Optimizer:
    """Makes `optimizer.step()` push, instead of `backward()`, and returns the optimizer.

    The rows then go along with the dense layers through gradient accumulation, `zero_grad()`,
    `clip_grad_norm_`, a `GradScaler` and a scheduler. Their optimizer is still the table's, on the servers.
    Each push multiplies its table's learning rate by the dense rate of that step, over the rate that
    `optimizer` was made with.

    Args:
        optimizer: Any optimizer that was given the modules' parameters, as by `model.parameters()`.
        schedule: Has no effect any more. With 0.2.0, all workers but one had to turn it off.

    Raises:
        ValueError: It has no module, or was made with a learning rate of 0 for one.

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
    for module, group in members:
        rate_factor(optimizer, module._link, group)
    if not schedule:
        warnings.warn(
            "schedule=False has no effect: the rows follow every worker's own learning rate; to keep theirs "
            "constant, give the modules an optimizer that no scheduler changes",
            FutureWarning,
            stacklevel=2,
        )
    attached = {}
    for module, _ in members:
        attached[module._link] = Held()
        module._link.attached = weakref.ref(attached[module._link])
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
    watch_new_optimizers(_members)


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
    for module, group in _members(optimizer):
        link, grad = module._link, module.stand_in.grad
        if link not in attached:
            link.habits.on_step(grad, group.get("lr"))
            continue
        factor = rate_factor(optimizer, link, group)
        taken = [replace(each, rate_factor=factor) for each in attached[link].take(grad)]
        if not taken or overflow:
            continue
        gradients += taken if scale is None else [each.times(1 / scale.to(grad.device)) for each in taken]
    for each in gradients:
        undo_old_schedule(each.table, each.rate_factor, each.timeout)
    push(gradients)
