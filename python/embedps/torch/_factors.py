"""Follows the numbers by which a declared step multiplies a gradient, until it is mixed with state.

The rows get the gradient itself. That is right only if each such number is a part of the update rule, and so
comes from the optimizer's rate or its momentum. Any other might be meant for the rows too.
"""

import math
from collections.abc import Iterator
from typing import Any

from torch import Tensor

from embedps.torch._schedules import Group

# Settings that multiply a buffer, which may begin as a copy of the gradient.
_MOMENTA = "momentum", "beta"


def follow(
    operation: str, operands: list[Any], options: dict[str, Any], stand_in: Tensor
) -> tuple[list[float], float | None]:
    """Returns the factors that a call gives the gradient, and its result's, if that is a multiple of it.

    An operand that is such a multiple has its `factor`.
    """
    first, second = [*operands, options.get("other")][:2]
    own, other = (getattr(it, "factor", None) for it in (first, second))
    if operation == "mul" and own is None:
        own, second = other, first
    if operation in ("mul", "div", "truediv"):
        if own is None or (number := _number(second)) is None:
            return [], None
        own *= number if operation == "mul" else 1 / number if number else math.inf
        return [own], own
    if operation in ("add", "sub"):
        alpha = _number(options.get("alpha", 1))
        is_decay = isinstance(second, Tensor) and second.data_ptr() == stand_in.data_ptr()
        return [] if other is None or alpha is None else [other * alpha], own if is_decay else None
    return [], None


def _number(value: Any) -> float | None:
    """State has the stand-in's shape, so a tensor without dimensions is none."""
    return float(value) if isinstance(value, int | float) or getattr(value, "ndim", None) == 0 else None


def is_of_update_rule(factor: float, optimizer: Any, group: Group) -> bool:
    weights = [1.0]
    for key, it in _settings(vars(optimizer) | group):
        weights += [1 - it, it] if any(name in key for name in _MOMENTA) else [1 - it] * ("damp" in key)
    rates = 1, _number(group.get("lr")) or 0
    return any(math.isclose(abs(factor), abs(it * rate), rel_tol=1e-5) for it in weights for rate in rates)


def _settings(values: dict[str, Any]) -> Iterator[tuple[str, float]]:
    for key, value in values.items():
        for it in value if isinstance(value, tuple | list) else [value]:
            if (number := _number(it)) is not None:
                yield key, number
