"""Lets an optimizer's `step()` push, by way of PyTorch's hook for the steps of all optimizers."""

import warnings
import weakref
from collections.abc import Iterable, Iterator, MutableMapping
from dataclasses import replace
from functools import cache, wraps
from typing import Any, TypeVar

import torch
from torch import nn
from torch.nn.modules.module import register_module_module_registration_hook
from torch.optim.optimizer import (
    _global_optimizer_pre_hooks,
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)

from embedps._connection import Connection
from embedps.torch import _makers, _scalers, _wrappers
from embedps.torch._held import Held, members_of
from embedps.torch._pushing import Gradient, push, skip
from embedps.torch._schedules import (
    FULL_RATE,
    note_full_rate,
    rate_factor,
    refuse_old_rates,
    watch_new_optimizers,
)
from embedps.torch._stand_in import tie

Optimizer = TypeVar("Optimizer", bound=torch.optim.Optimizer)

# Among an optimizer's own hooks. PyTorch's keys count up from 0.
_LAST_HOOK = -1
# In what a copy of an optimizer is made from.
_IS_ATTACHED = "_embedps_is_attached"


class _Left:
    """A module whose push a step has left to an inner one, which may never come."""

    def __init__(self, module: Any, group: dict[str, Any]) -> None:
        self.module, self.group, held = module, dict(group), module._link.held
        self._steps, self._had_gradients = held.steps, bool(held.gradients)
        self._version, self._value = module.stand_in._version, module.stand_in.detach().clone()

    def is_missed(self) -> bool:
        """Whether the step has moved the stand-in by itself. If it was skipped, so are the rows."""
        held, stand_in = self.module._link.held, self.module.stand_in
        if held.steps != self._steps:
            return False
        if stand_in._version == self._version and stand_in.allclose(self._value, 0, 0, equal_nan=True):
            return False
        if self._had_gradients and not held.gradients:
            raise RuntimeError(
                "the rows were not pushed, because the optimizer's step has cleared their gradients before "
                "it was known to call no other; call zero_grad() after step()"
            )
        return True


_modules: weakref.WeakSet[Any] = weakref.WeakSet()
_attached_copies: weakref.WeakSet[Any] = weakref.WeakSet()
# By the optimizer, for as long as its step runs.
_left: MutableMapping[Any, list[_Left]] = weakref.WeakKeyDictionary()


def register(module: Any) -> None:
    _install_hooks()
    _modules.add(module)
    # A deep copy may come to the optimizer first.
    for optimizer in members_of(_attached_copies):
        if any(it is module for it, _ in _members(optimizer)):
            _join(optimizer)


def living_modules() -> list[Any]:
    return members_of(_modules)


def attach(optimizer: Optimizer, *, schedule: bool = True) -> Optimizer:
    """Makes `optimizer.step()` push, instead of `backward()`, and returns the optimizer.

    The rows then go along with the dense layers through gradient accumulation, `zero_grad()`,
    `clip_grad_norm_`, a `GradScaler` and a scheduler. Their optimizer is still the table's, on the servers.
    Each push multiplies its table's learning rate by the dense rate of that step, over the rate that
    `optimizer` was made with.

    Args:
        optimizer: Any optimizer that was given the modules' parameters, as by `model.parameters()`. From then
            on the step of any other that has them pushes too.
        schedule: Has no effect any more. With 0.2.0, all workers but one had to turn it off.

    Raises:
        ValueError: It has no module, or was made with a learning rate of 0 for one.
        TypeError: PyTorch does not report its steps.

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
    if not any(_members(optimizer)):
        raise ValueError("the optimizer has no module of embedps.torch; build it from model.parameters()")
    optimizers = [optimizer]
    for each in optimizers:
        optimizers += (inner := [it for it in _wrappers.inside(each) if any(_members(it))])
        if not inner and not getattr(type(each).step, "hooked", False):
            raise TypeError(
                f"PyTorch does not report the steps of a {type(each).__name__}; derive it from "
                "torch.optim.Optimizer, and call that class's __init__"
            )
        for _, group in [] if inner else _members(each):
            # One that is not known may yet be given.
            if group.get(FULL_RATE, 0) is not None:
                rate_factor(each, group)
    if not schedule:
        warnings.warn(
            "schedule=False has no effect: the rows follow every worker's own learning rate; to keep theirs "
            "constant, give the modules an optimizer that no scheduler changes",
            FutureWarning,
            stacklevel=2,
        )
    for each in optimizers:
        _join(each)
    return optimizer


def _join(optimizer: Any) -> None:
    members = list(_members(optimizer))
    for module, group in members:
        note_full_rate(optimizer, group)
        tie(module.stand_in, module._link.held)
        module._link.held.optimizers.add(optimizer)
    _tie_tables([module._link.held for module, _ in members])


def _tie_tables(helds: list[Held]) -> None:
    """Modules of one optimizer that have a table in common are as layers that share a parameter."""
    known = [it for held in helds for each in held.tied if (it := each()) is not None]
    helds = list(dict.fromkeys([*known, *helds]))
    for held in helds:
        held.tied = [weakref.ref(it) for it in helds if it.tables.keys() & held.tables.keys()]


def _members(optimizer: Any) -> Iterator[tuple[Any, dict[str, Any]]]:
    """The modules whose stand-ins it has, each with its group of parameters."""
    modules = {id(module.stand_in): module for module in living_modules()}
    for group in getattr(optimizer, "param_groups", ()):
        for parameter in group["params"]:
            if id(parameter) in modules:
                yield modules[id(parameter)], group


@cache
def _install_hooks() -> None:
    register_optimizer_step_pre_hook(_before_step)
    register_optimizer_step_post_hook(_after_step)
    register_module_module_registration_hook(_note_parallel)
    _scalers.watch(_note_skip)
    watch_new_optimizers(_members)
    _watch_copies()
    add_param_group = torch.optim.Optimizer.add_param_group

    @wraps(add_param_group)
    def add_and_attach(self: Any, param_group: dict[str, Any]) -> None:
        add_param_group(self, param_group)
        if any(it is self for module in living_modules() for it in members_of(module._link.held.optimizers)):
            _join(self)
        # It may replace the one that was attached, and the next pass comes before its first step.
        for module, _ in _members(self):
            if module._link.held.optimizers:
                module._link.held.optimizers.add(self)

    torch.optim.Optimizer.add_param_group = add_and_attach


def _watch_copies() -> None:
    """A copy of an attached optimizer is attached to the modules that were copied with it."""
    get_state, set_state = torch.optim.Optimizer.__getstate__, torch.optim.Optimizer.__setstate__

    @wraps(get_state)
    def get_and_mark(self: Any) -> Any:
        is_attached = any(module._link.held.optimizers for module, _ in _members(self))
        return {**get_state(self), _IS_ATTACHED: True} if is_attached else get_state(self)

    @wraps(set_state)
    def set_and_attach(self: Any, state: dict[str, Any]) -> None:
        set_state(self, state)
        # A copy has none of the optimizer's hooks.
        for group in state.get("param_groups", ()):
            if FULL_RATE in group:
                note_full_rate(self, group)
        if vars(self).pop(_IS_ATTACHED, False):
            _attached_copies.add(self)
            _join(self)

    torch.optim.Optimizer.__getstate__, torch.optim.Optimizer.__setstate__ = get_and_mark, set_and_attach


def _note_parallel(outer: nn.Module, _: str, inner: nn.Module | None) -> None:
    if isinstance(outer, nn.parallel.DistributedDataParallel) and inner is not None:
        parameters = {id(it) for it in inner.parameters()}
        for module in living_modules():
            if id(module.stand_in) in parameters:
                module._link.held.parallel = weakref.ref(outer)


def _note_skip(optimizer: Any) -> None:
    helds = (module._link.held for module, _ in _members(optimizer))
    with _makers.of_a_step():
        skip(gradient for held in helds if not held.is_pushed for gradient in held.gradients)


@torch.compiler.disable
def _before_step(optimizer: Any, args: tuple[Any, ...], options: dict[str, Any]) -> Any:
    """Any hook that comes after this one may yet clip, or raise. So if there is one, the push waits."""
    own = optimizer._optimizer_step_pre_hooks
    own.pop(_LAST_HOOK, None)
    is_last = not own and next(reversed(_global_optimizer_pre_hooks.values())) is _before_step
    if is_last or not any(_members(optimizer)):
        return _begin_step(optimizer, args, options)
    own[_LAST_HOOK] = _begin_step
    return None


@torch.compiler.disable
def _begin_step(optimizer: Any, args: tuple[Any, ...], options: dict[str, Any]) -> Any:
    """The rows go first, so that a step which raises has changed nothing, and can be tried again."""
    members = everyone = list(_members(optimizer))
    if members:
        deferred = {module for inner in _wrappers.inside(optimizer) for module, _ in _members(inner)}
        members = [(module, group) for module, group in members if module not in deferred]
    if members and _wrappers.may_go_on(optimizer):
        members = []
    if everyone:
        own = {module for module, _ in members}
        _left[optimizer] = [
            _Left(*it) for it in everyone if it[0] not in own and it[0]._link.held.is_attached
        ]
        if not members:
            return None
    closure = options.get("closure", args[1] if len(args) > 1 else None)
    if not callable(closure) or not members:
        try:
            _step(optimizer, members)
        except BaseException:
            # A GradScaler leaves these behind if the step raises, and would then divide by its scale twice.
            for lent in "grad_scale", "found_inf":
                vars(optimizer).pop(lent, None)
            raise
        return None
    has_pushed = False

    def compute_and_push() -> Any:
        nonlocal has_pushed
        loss = closure()
        # A line search calls it again and again, and that is still one step.
        if has_pushed:
            _mark_pushed(optimizer, (module._link.held for module, _ in members))
        else:
            _step(optimizer, members)
        has_pushed = True
        return loss

    if "closure" in options:
        return args, {**options, "closure": compute_and_push}
    return (args[0], compute_and_push, *args[2:]), options


@torch.compiler.disable
def _after_step(optimizer: Any, *_: Any) -> None:
    if any(_members(optimizer)) and (missed := [it for it in _left.pop(optimizer, []) if it.is_missed()]):
        _step(optimizer, [(it.module, it.group) for it in missed])
    for module in living_modules():
        held = module._link.held
        if held.stepping is not None and held.stepping() is optimizer:
            held.stepping = None


def _mark_pushed(optimizer: Any, helds: Iterable[Held]) -> None:
    for held in helds:
        held.stepping, held.is_pushed = weakref.ref(optimizer), True


def _step(optimizer: Any, members: list[tuple[Any, dict[str, Any]]]) -> None:
    for module in living_modules():
        module._link.habits.on_any_step()
    # A GradScaler leaves it to a fused optimizer to unscale, and to skip the step after an overflow.
    scale, overflow = getattr(optimizer, "grad_scale", None), getattr(optimizer, "found_inf", None)
    gradients: list[Gradient] = []
    links = []
    for module, group in members:
        link, held = module._link, module._link.held
        held.steps += 1
        if not held.is_attached and not held.gradients:
            link.habits.on_step(group.get("lr"))
            continue
        held.optimizers.add(optimizer)
        # A step around this one has pushed them, or a try of it that raised later.
        if held.stepping is not None:
            continue
        links.append(link)
        due = held.due()
        if not due or overflow:
            continue
        factor = (-1 if group.get("maximize") else 1) / (1 if scale is None else scale)
        rate = rate_factor(optimizer, group)
        refuse_old_rates(link)
        gradients += (replace(gradient.times(factor), rate_factor=rate) for gradient in due)

    def on_accepted(connection: Connection) -> None:
        _mark_pushed(optimizer, (link.held for link in links if link.connection is connection))

    if gradients:
        with _makers.of_a_step():
            push(gradients, on_accepted)
    for link in links:
        link.held.stepping = weakref.ref(optimizer)
