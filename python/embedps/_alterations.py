"""Which settings a call of `Table.alter` changes. It changes none that its caller has not named.

An `Optimizer` or a `Lifetime` has a value for every setting, and the caller may mean a default or an outdated
value, or may only have left it in. Where that would make a difference to the table, the call is refused.
"""

from dataclasses import fields, replace
from typing import Any

import numpy as np

from embedps._definitions import Definition, Lifetime, Optimizer, given_parts


def plan_alteration(
    seen: Definition, present: Definition, parts: dict[str, Any], settings: dict[str, Any]
) -> tuple[Definition, list[str]]:
    """Returns the altered definition, and the names of the settings to take from it.

    Args:
        seen: What the caller's `Table` object shows.
        present: What the table has now, with its present learning rate.
        parts: The arguments `optimizer`, `lifetime` and `wire`.
        settings: The single settings among the arguments.
    """
    given = given_parts(**parts)
    if not given and not settings:
        raise TypeError("alter() needs at least one setting, such as max_gradient= or expire_after=")
    if not isinstance(given.get("optimizer", present.optimizer), type(present.optimizer)):
        raise ValueError("the optimizer must keep its kind; a clone of the table can have another")
    if unknown := settings.keys() - vars(present.optimizer).keys() - vars(present.lifetime).keys():
        known = [*vars(present.optimizer), *vars(present.lifetime), "wire"]
        raise TypeError(f"alter() cannot change {sorted(unknown)}; this table's settings are {known}")

    names = ["wire"] if "wire" in given else []
    for part in "optimizer", "lifetime":
        now = getattr(present, part)
        changes = {name: value for name, value in settings.items() if name in vars(now)}
        if part in given:
            changes = _changes(given[part], getattr(seen, part), now, set(changes)) | changes
        if "max_rows" in changes and changes["max_rows"] is None:
            changes.setdefault("evict", Lifetime.evict)
        given[part] = replace(now, **changes)
        names += changes
    return replace(present, **given), names


def _changes(
    given: Optimizer | Lifetime, seen: Optimizer | Lifetime, now: Optimizer | Lifetime, overridden: set[str]
) -> dict[str, Any]:
    values = {name: value for name, value in vars(given).items() if name not in overridden}
    defaults = {it.name: it.default for it in fields(given)}
    named = {name for name in values if name in given._named or values[name] != defaults[name]}
    if not named and isinstance(given, Lifetime):
        return values  # `Lifetime()` can only mean none at all.
    changing = {name for name in values if _differ(values[name], getattr(now, name))}
    # These two have no effect once the setting that they belong to is turned off.
    changing -= {"evict"} if values.get("max_rows", 0) is None else set()
    changing -= {"candidates"} - named if values.get("admit_after") == 1 else set()
    # A value that the caller's object shows too may only have been copied from there, unless the call can
    # mean nothing else.
    meant = {name for name in named if _differ(values[name], getattr(seen, name))}
    if not meant and (named <= changing or named.isdisjoint(changing)):
        meant = named
    if implied := sorted(changing - meant):
        effects = ", ".join(f"{name} from {getattr(now, name)!r} to {values[name]!r}" for name in implied)
        singly = ", ".join(f"{name}={values[name]!r}" for name in sorted(meant or implied))
        raise ValueError(
            f"nothing was altered, since {given!r} would also change {effects}. "
            f"Name each setting that is to change, as in alter({singly})"
        )
    return {name: values[name] for name in meant}


def _differ(one: Any, other: Any) -> bool:
    """The servers keep floats as float32."""
    if isinstance(one, float) and isinstance(other, float):
        with np.errstate(over="ignore"):
            return bool(np.float32(one) != np.float32(other))
    return bool(one != other)
