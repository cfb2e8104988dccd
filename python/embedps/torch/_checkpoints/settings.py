"""Decides which settings an optimizer has after a load: its program's, or those of its saved schedule.

A scheduler computes each rate from the last one, so the two are loaded together or not at all. If they cannot
be, the load is refused. Without a saved scheduler no setting changes.
"""

import gc
from collections.abc import Callable, Collection, Mapping
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch.optim.lr_scheduler import LRScheduler

from embedps.torch._checkpoints.wrappers import held_by
from embedps.torch._schedules import FULL_RATE, SAVED_RATE, Group, as_added, peak_of, schedulers_of

_NO_SETTINGS = "params", "param_names", FULL_RATE, SAVED_RATE
# What PyTorch's schedulers put into a group when they are made, and what else they write to.
_BOUNDS = "initial_lr", "max_lr", "min_lr", "max_momentum", "base_momentum", "swa_lr"
_SCHEDULED = "lr", "momentum", "betas", *_BOUNDS


class Settings:
    """Those of one optimizer's groups.

    Args:
        chain: The optimizer's wrappers, and then itself.
        extra: By their keys in a checkpoint. Any that holds the optimizer counts as its scheduler.
        names: For each group, those of its parameters.
    """

    def __init__(
        self, chain: list[Any], extra: Mapping[str, Any], names: Callable[[], list[list[str]]]
    ) -> None:
        self._optimizer, self._names, self._extra = chain[-1], names, list(extra.values())
        self._first = [_settings(it) for it in self._groups]
        own = {*map(id, [*chain, *self._groups])}
        held = {key: held_by(it) for key, it in extra.items()}
        self._schedulers = {
            key: [it for it in objects if isinstance(it, LRScheduler)]
            for key, objects in held.items()
            if not own.isdisjoint(map(id, objects))
        }

    @property
    def _groups(self) -> list[Group]:
        return list(getattr(self._optimizer, "param_groups", ()))

    def _with_first(self) -> list[tuple[Group, Group]]:
        late = range(len(self._first), len(self._groups))
        self._first += [_settings(as_added(self._optimizer, nth)) for nth in late]
        return list(zip(self._groups, self._first, strict=False))

    def _kinds(self) -> dict[str, list[str]]:
        return {key: [type(it).__name__ for it in found] for key, found in self._schedulers.items()}

    def _unsaved(self) -> list[str]:
        """The classes of the schedulers that set the optimizer's rate, and that `extra` does not hold."""
        saved = {id(it) for each in self._extra for it in held_by(each)}
        living = {id(it): type(it).__name__ for group in self._groups for it, _ in schedulers_of(group)}
        return [name for key, name in living.items() if key not in saved]

    def to_save(self) -> dict[str, Any]:
        groups = [
            _describe(group, first, names) | {"bounds": _bounds(group, first)}
            for (group, first), names in zip(self._with_first(), self._names(), strict=True)
        ]
        return {"/groups": groups, "/schedulers": self._kinds()}

    def of_state_dict(self, groups: list[Group]) -> dict[str, Any]:
        """As `to_save`, from the `param_groups` that 0.5.0 saved of a wrapper."""
        if len(groups) != len(self._groups):
            raise ValueError(f"nothing was loaded: the saved optimizer has {len(groups)} groups, unlike this")
        triples = zip(groups, self._with_first(), self._names(), strict=True)
        return {"/groups": [_describe(it, first, names) for it, (_, first), names in triples]}

    def refuse_misfit(self, saved: dict[str, Any], keys: Collection[str]) -> None:
        """`keys` are all that the checkpoint has."""
        if not (loaded := [it for it in self._schedulers if it in keys]):
            return

        def refuse(difference: str) -> NoReturn:
            names = [it.removeprefix("extra.") for it in self._schedulers]
            raise ValueError(
                f"nothing was loaded: the optimizer has {difference}, so its saved schedule cannot go on. "
                f"Build both as before or, to begin a new schedule, give each of {names} a new key in extra="
            )

        # One that the program has dropped may not have been collected yet.
        if self._unsaved():
            gc.collect()
        if unsaved := self._unsaved():
            raise ValueError(
                f"nothing was loaded: the optimizer's rate would go back with {loaded}, but its schedulers "
                f"{unsaved} would not. Put them into extra= too, and give those others new keys there"
            )
        kinds = self._kinds()
        if len(loaded) < len(kinds) or saved.get("/schedulers", kinds) != kinds:
            refuse("other schedulers than the saved one")
        if "/groups" not in saved:
            return
        groups, names = saved["/groups"], self._names()
        # A scheduler knows the groups by their places.
        if len(groups) != len(names) or any(
            _find(groups, own) not in (None, it) and {*own}.isdisjoint(it["names"])
            for it, own in zip(groups, names, strict=True)
        ):
            refuse("other groups of parameters than the saved one")
        for (group, first), it in zip(self._with_first(), groups, strict=True):
            # Neither 0.5.0 nor `ReduceLROnPlateau` notes any bounds.
            key, own = ("bounds", _bounds) if it.get("bounds") else ("rate", _full_rate)
            if it[key] != own(group, first):
                refuse("another rate than the saved one")

    def after_load(self, saved: dict[str, Any], keys: Collection[str]) -> Callable[[], None]:
        """Call it before the load. It returns a function that gives the groups their settings afterwards."""
        groups, settings = saved.get("/groups", []), [_settings(it) for it in self._groups]
        is_scheduled = any(it in keys for it in self._schedulers)
        if is_scheduled and groups:
            settings = [
                first | it["changed"] for (_, first), it in zip(self._with_first(), groups, strict=True)
            ]
        elif not _is_pytorchs(self._optimizer):
            # Others keep state in their groups, such as a count of steps.
            for own, (_, first), names in zip(settings, self._with_first(), self._names(), strict=True):
                if (theirs := _find(groups, names)) is not None:
                    own |= {
                        key: it for key, it in (first | theirs["changed"]).items() if key not in _SCHEDULED
                    }
        write = self._writer(settings)

        def apply() -> None:
            write()
            # Of TorchRec's wrappers, 0.5.0 saved no groups.
            if is_scheduled and not groups:
                for it, *_ in filter(None, self._schedulers.values()):
                    for group, rate in zip(it.optimizer.param_groups, it.get_last_lr(), strict=True):
                        group["lr"] = rate

        return apply

    def keep(self) -> Callable[[], None]:
        """Returns a function that puts the present settings back."""
        return self._writer([_settings(it) for it in self._groups])

    def _writer(self, settings: list[Group]) -> Callable[[], None]:
        full_rates = [{FULL_RATE: it[FULL_RATE]} if FULL_RATE in it else {} for it in self._groups]

        def write() -> None:
            for group, own, full_rate in zip(self._groups, settings, full_rates, strict=False):
                for key in group.keys() & {*_BOUNDS} - own.keys():
                    del group[key]
                for key, it in (own | full_rate).items():
                    # A captured or compiled step has this very tensor.
                    if isinstance(group.get(key), Tensor) and isinstance(it, Tensor) and key in _SCHEDULED:
                        group[key].copy_(it)
                    else:
                        group[key] = it.clone() if isinstance(it, Tensor) else it

        return torch.no_grad()(write)  # type: ignore[no-any-return]


def _is_pytorchs(optimizer: Any) -> bool:
    return type(optimizer).__module__.startswith("torch.")


def _find(groups: list[dict[str, Any]], names: list[str]) -> dict[str, Any] | None:
    return next((it for it in groups if not {*names}.isdisjoint(it["names"])), None)


def _settings(group: Group) -> Group:
    """A copy. A rate may be a tensor, which a scheduler changes in place."""
    own = {key: it for key, it in group.items() if key not in _NO_SETTINGS}
    return {key: it.clone() if isinstance(it, Tensor) else it for key, it in own.items()}


def _describe(group: Group, first: Group, names: list[str]) -> dict[str, Any]:
    """The rates always count as changed, since `first` may be younger than their last change."""
    rates, settings = ("lr", "initial_lr"), _settings(group).items()
    changed = {key: it for key, it in settings if key in rates or repr(it) != repr(first.get(key))}
    return {"names": names, "rate": _full_rate(group, first), "changed": changed}


def _bounds(group: Group, first: Group) -> dict[str, float]:
    known: Group = {"max_lr": peak_of(group)} | first
    return {key: float(known[key]) for key in _BOUNDS if known.get(key) is not None}


def _full_rate(group: Group, first: Group) -> float:
    return float(group.get(FULL_RATE) or first.get("initial_lr") or first.get("lr") or 0)
