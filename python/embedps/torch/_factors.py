"""Follows the numbers by which a declared step multiplies a gradient, until it is mixed with state.

The rows get the gradient itself. That is right only if each such number is a part of the update rule, and so
comes from the optimizer's rate or its momentum. Any other might be meant for the rows too. A momentum is one
of the optimizer's settings, or shows in the step itself, which adds the product to state that has decayed.
"""

import math
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor
from torch._C import DisableTorchFunctionSubclass as plainly
from torch._dynamo.eval_frame import skip_code
from torch.overrides import TorchFunctionMode

from embedps.torch._schedules import Group

# Settings that multiply a buffer, which may begin as a copy of the gradient.
_MOMENTA = "momentum", "beta"
_PRODUCTS = {"mul", "mul_", "multiply", "multiply_", "__mul__", "__rmul__", "__imul__"}
_PRODUCTS_OF_MANY = {"_foreach_mul", "_foreach_mul_"}


class Decays(TorchFunctionMode):
    """Notes the numbers by which a step multiplies state. Nothing marks the stand-in's own as such."""

    def __init__(self) -> None:
        super().__init__()
        # By a product's address, its source's and the number. It is kept, so that the address stays its own.
        self._found: dict[int, tuple[int, float, Tensor]] = {}

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **kwargs or {})
        if not torch.compiler.is_compiling() and len(args) == 2:
            if (name := getattr(func, "__name__", None)) in _PRODUCTS:
                self._note(*args, result)
            elif name in _PRODUCTS_OF_MANY:
                for nth, source in enumerate(args[0]):
                    number = args[1][nth] if isinstance(args[1], list | tuple) else args[1]
                    self._note(source, number, source if name.endswith("_") else result[nth])
        return result

    @torch.compiler.disable
    def _note(self, source: Any, number: Any, product: Any) -> None:
        source, number = (source, number) if isinstance(source, Tensor) else (number, source)
        with plainly():
            is_like_state = (
                type(product) is Tensor and product.layout == torch.strided and product.numel() == 1
            )
            if is_like_state and (decay := _number(number)) is not None:
                self._found[product.data_ptr()] = source.data_ptr(), decay, product

    def of(self, tensor: Any, stand_in: Tensor) -> float | None:
        """The parameter's own decay is no momentum."""
        found = self._found.get(tensor.data_ptr()) if isinstance(tensor, Tensor) else None
        return found[1] if found and found[0] != stand_in.data_ptr() else None


# A graph may take it in. But compiled by itself, it would run one operation in the place of another.
skip_code(Decays.__torch_function__.__code__)


def momenta(
    operation: str, operands: list[Any], options: dict[str, Any], stand_in: Tensor, decays: Decays
) -> list[float]:
    """The factors that a sum shows to be a momentum's. State may begin as a copy of the gradient."""
    if operation not in ("add", "addcmul"):
        return []
    first, second = [*operands, options.get("other")][:2]
    found = [1 - decay for it in (first, second) if (decay := decays.of(it, stand_in)) is not None]
    own, other = (getattr(it, "factor", None) for it in (first, second))
    if operation == "add" and own is not None and other is not None:
        other *= _number(options.get("alpha", 1)) or 0
        found += [own, other] if 1 in (own, other) or math.isclose(own + other, 1, rel_tol=1e-5) else []
    return found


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


def is_of_update_rule(factor: float, optimizer: Any, group: Group, shown: list[float]) -> bool:
    weights = [1.0, *shown]
    for key, it in _settings(vars(optimizer) | group):
        weights += [1 - it, it] if any(name in key for name in _MOMENTA) else [1 - it] * ("damp" in key)
    rates = 1, _number(group.get("lr")) or 0
    return any(math.isclose(abs(factor), abs(it * rate), rel_tol=1e-5) for it in weights for rate in rates)


def _settings(values: dict[str, Any]) -> Iterator[tuple[str, float]]:
    for key, value in values.items():
        for it in value if isinstance(value, tuple | list) else [value]:
            if (number := _number(it)) is not None:
                yield key, number
