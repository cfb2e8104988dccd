"""A table has no number of rows. So a size that depends on it can be counted and shown, but nothing else.

Such a size is no `int`, since Python multiplies a float by an `int` without asking it. Whatever is computed
from it is unknown too, and raises when it meets a tensor, becomes a float or decides a choice.
"""

import dis
import json
import math
import numbers
import operator
import sys
from collections.abc import Callable
from functools import cache, wraps
from types import FrameType
from typing import Any, NoReturn

import torch

from embedps.torch._held import Held
from embedps.torch._sealed import COUNTS, find, name_of, refuse_use

NO_SIZE = (
    "a table has no number of rows; leave out the parameters named stand_in where you count or compute "
    "with sizes"
)
# These read sizes for their buffers and summaries, and get plain numbers.
_FRAMEWORKS = ("torch.", "torchrec.", "lightning.", "pytorch_lightning.", "transformers.", "accelerate.")
# These only record a number that they are given.
_LOGGERS = (
    "torch.utils.tensorboard.",
    "tensorboardX.",
    "wandb.",
    "mlflow.",
    "lightning.pytorch.core.module.",
    "pytorch_lightning.core.module.",
)
# These hand a size on to their caller.
_BETWEEN = (
    "embedps.",
    "torch._tensor.",
    "torch.overrides.",
    "torch._dynamo.eval_frame.",
    "transformers.modeling_utils.",
)
# A log line compares a count with these to choose its unit.
_UNITS = {base**power for base in (1000, 1024) for power in range(1, 6)}
_TAKE_SHAPES = {"zeros", "ones", "empty", "rand", "randn", "new_zeros", "new_ones", "new_empty"}


def read_shape(held: Held, name: str, func: Any, args: Any, kwargs: Any) -> Any:
    """Answers one of `SHAPES`. Programs count their parameters, so a size that is not known cannot raise."""
    answer = func(held.outline, *args[1:], **kwargs)
    if name not in ("shape", "size", *COUNTS) or _is_in(_reader(), _FRAMEWORKS):
        return answer
    _let_json_show_sizes()
    if name in COUNTS:
        return UnknownSize(answer, held)
    sizes = _Shape([UnknownSize(1, held), held.width or UnknownSize(1, held)])
    return sizes if isinstance(answer, torch.Size) else sizes[(*args[1:], *kwargs.values())[0]]


def _is_in(frame: FrameType, packages: tuple[str, ...]) -> bool:
    return f"{frame.f_globals.get('__name__')}.".startswith(packages)


def _reader() -> FrameType:
    frame = sys._getframe()
    while frame.f_back and _is_in(frame, _BETWEEN):
        frame = frame.f_back
    return frame


def _is_for_show() -> bool:
    """Of Python's operators, only a string's `%` converts its operand."""
    frame = _reader()
    is_operator = dis.opname[frame.f_code.co_code[frame.f_lasti]].endswith(("BINARY_OP", "_MODULO"))
    return is_operator or _is_in(frame, _LOGGERS)


def _shown(value: Any) -> Any:
    if type(value) is dict:
        return {key: _shown(it) for key, it in value.items()}
    if type(value) in (list, tuple, _Shape):
        return (list if type(value) is list else tuple)(_shown(it) for it in value)
    return value.shown if isinstance(value, UnknownSize) else value


def _arithmetic(operation: Callable[..., Any], is_reflected: bool = False) -> Any:
    def method(self: "UnknownSize", *others: Any) -> Any:
        if not all(isinstance(it, numbers.Real) for it in others):
            self.refuse()
        operands = [self, *others][:: -1 if is_reflected else 1]
        is_total = operation is operator.add or any(getattr(it, "is_total", False) for it in operands)
        return UnknownSize(operation(*_shown(operands)), self.held, is_total)

    return method


def _ordering(operation: Callable[[Any, Any], bool]) -> Any:
    def method(self: "UnknownSize", other: Any) -> bool:
        if not isinstance(other, int | float):
            self.refuse()
        # The true count is no smaller than the one that is shown.
        is_sure = other == 0 or (isinstance(self.shown, int) and other < self.shown)
        if not (is_sure or (self.is_total and other in _UNITS)):
            self.refuse()
        return operation(self.shown, other)

    return method


@numbers.Real.register
class UnknownSize:
    """A number of rows or of elements, or the result of a formula with one. It shows a table as one row."""

    def __init__(self, shown: float, held: Held, is_total: bool = False) -> None:
        self.shown, self.held, self.is_total = shown, held, is_total

    def refuse(self, *_: Any) -> NoReturn:
        refuse_use(self.held, f"the size of the stand_in of {self.held.names} is in a formula, but {NO_SIZE}")

    __add__, __radd__ = _arithmetic(operator.add), _arithmetic(operator.add, True)
    __sub__, __rsub__ = _arithmetic(operator.sub), _arithmetic(operator.sub, True)
    __mul__, __rmul__ = _arithmetic(operator.mul), _arithmetic(operator.mul, True)
    __truediv__, __floordiv__ = _arithmetic(operator.truediv), _arithmetic(operator.floordiv)
    __mod__, __neg__, __abs__ = _arithmetic(operator.mod), _arithmetic(operator.neg), _arithmetic(abs)
    __round__, __floor__, __ceil__ = _arithmetic(round), _arithmetic(math.floor), _arithmetic(math.ceil)
    __lt__, __le__ = _ordering(operator.lt), _ordering(operator.le)
    __gt__, __ge__ = _ordering(operator.gt), _ordering(operator.ge)
    # NumPy looks for its functions among an object's methods.
    __pow__ = __rpow__ = __rfloordiv__ = sqrt = log = log2 = log10 = refuse

    def __rtruediv__(self, other: Any) -> Any:
        """A log line may give the dense layers' share of all parameters."""
        return _arithmetic(operator.truediv, True)(self, other) if self.is_total else self.refuse()

    def __float__(self) -> float:
        return float(self.shown) if _is_for_show() else self.refuse()

    def __int__(self) -> int:
        """Logs convert a count too, so this cannot raise. But the result can no longer be followed."""
        if not _is_for_show():
            self.held.is_size_used = True
        return int(self.shown)

    __index__ = __int__

    def __eq__(self, other: object) -> Any:
        return self.shown == _shown(other)

    def __hash__(self) -> int:
        return hash(self.shown)

    def __bool__(self) -> bool:
        return bool(self.shown)

    def __format__(self, specification: str) -> str:
        return format(self.shown, specification)

    def __repr__(self) -> str:
        return str(self.shown)

    def __deepcopy__(self, _: Any) -> "UnknownSize":
        return self

    def __reduce_ex__(self, _: Any) -> Any:
        return type(self.shown), (self.shown,)

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if name_of(func) not in _TAKE_SHAPES and not _is_in(_reader(), _LOGGERS):
            find(cls, (args, kwargs)).refuse()
        return func(*_shown(args), **_shown(kwargs or {}))


# Code that takes only Python's own numbers, as `torch.tensor` does, names the class in its error.
UnknownSize.__name__ = "UnknownSize (leave the parameters named stand_in out of this count)"


class _Shape(tuple[Any, ...]):
    """A `torch.Size` would turn its members into plain numbers."""

    def numel(self) -> Any:
        return math.prod(self)

    def __repr__(self) -> str:
        return repr(torch.Size(_shown(self)))


@cache
def _let_json_show_sizes() -> None:
    """`json` has no protocol by which a class could say how it is written."""
    default = json.JSONEncoder.default

    @wraps(default)
    def with_sizes(self: json.JSONEncoder, o: Any) -> Any:
        return o.shown if isinstance(o, UnknownSize) else default(self, o)

    json.JSONEncoder.default = with_sizes  # type: ignore[method-assign]
