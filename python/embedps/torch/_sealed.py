"""What a stand-in and its gradient have in common. Each has a list of operations, and any other raises.

Neither has any memory, so code below Python, which no list is asked about, raises too. Both show the shape
`[1, dim]`, of which only the width is true: a table has no number of rows. Only TorchRec's configs declare
one, which `numel()` then counts.
"""

from collections.abc import Callable
from typing import Any, NoReturn

import torch
from torch import Tensor

from embedps.torch._held import Held
from embedps.torch._norms import caller

WAY_OUT = (
    "they can be clipped with torch.nn.utils, scaled by mul_ and div_, and cleared; for anything else leave "
    "out the parameters named stand_in, and work on the module's output"
)
NO_SIZE = (
    "a table has no number of rows; leave out the parameters named stand_in where you compute with sizes"
)
_NO_MEMORY = (
    "a stand_in and its gradient have no memory, since the rows are on the servers; leave out the parameters "
    "named stand_in"
)

# These depend on no value. Nor does any of PyTorch's `is_...` but `is_nonzero`.
_FACTS = {"dtype", "device", "layout", "get_device", "element_size", "itemsize", "grad_fn", "retains_grad"}
_FACTS |= {"requires_grad", "requires_grad=", "requires_grad_", "_version", "__dir__"}
_COUNTS = {"numel", "nelement", "__len__"}
SHAPES = {"shape", "size", "ndim", "dim", "ndimension", *_COUNTS}
LIKES = {f"{it}_like" for it in ("zeros", "ones", "full", "empty")} | {"new_zeros", "new_ones", "new_full"}
ALIASES = {"data", "detach"}


class Unlisted(RuntimeError):
    """An operation that the rows cannot answer or follow."""


class Sealed:
    held: Held


def refuse_use(held: Held, message: str) -> NoReturn:
    """The use may have been meant to change the gradients, so a loop that goes on cannot push them."""
    if held.gradients and not torch._guards.CompileContext.try_get():
        held.hold_back(f"were waiting for their step when this was refused: {message}")
    raise Unlisted(message)


def is_unlisted(error: BaseException | None) -> bool:
    return isinstance(error, Unlisted) or (isinstance(error, RuntimeError) and _NO_MEMORY in str(error))


def release_memory(tensor: Tensor) -> None:
    """Whatever reaches for it then raises, as do `torch.tensor`, `set_` and an extension's kernel."""
    torch._C._set_storage_access_error_msg(tensor, _NO_MEMORY)


def name_of(func: Any) -> str:
    """That of an attribute which is set ends with `=`."""
    if (name := func.__name__) in ("__get__", "__set__"):
        name = getattr(func.__self__, "__name__", name) + "=" * (name == "__set__")
    return str(name)


def is_fact(name: str) -> bool:
    return name in _FACTS or (name.startswith("is_") and name != "is_nonzero")


def find(kind: Any, values: Any) -> Any:
    """The first of that kind among the arguments of a call, or `None`."""
    for each in values.values() if isinstance(values, dict) else values:
        found = find(kind, each) if isinstance(each, list | tuple | dict) else each
        if isinstance(found, kind):
            return found
    return None


def read_shape(held: Held, name: str, func: Any, args: Any, kwargs: Any) -> Any:
    """Answers one of `SHAPES`. Programs count their parameters, so a size that is not known cannot raise."""
    answer = func(held.outline, *args[1:], **kwargs)
    if name not in ("shape", "size", *_COUNTS):
        return answer
    sizes = UnknownSize(1, held), held.width or UnknownSize(1, held)
    if name in _COUNTS or held.width is None:
        held.misread = f"{name} had read their stand-in, which lacks the rows' size; {WAY_OUT}"
        held.is_size_read = True
    if name in _COUNTS:
        # ZeRO shares the parameters out by their sizes, and no rank holds the rows.
        is_declared = held.elements is not None and name != "__len__" and not caller("_partition_parameters")
        return UnknownSize(held.elements if is_declared else answer, held)  # type: ignore[arg-type]
    return torch.Size(sizes) if isinstance(answer, torch.Size) else sizes[(*args[1:], *kwargs.values())[0]]


class UnknownSize(int):
    """A number of rows or of elements. It may be shown, compared, added up and multiplied by whole numbers.

    It cannot be a divisor, the base of a power or a tensor's factor. It may become a float, as for a count in
    millions, but then the module's gradients cannot be scaled by a factor of their own, however much later
    that is. Python does not ask it if a float stands to its left.
    """

    _held: Held

    def __new__(cls, shown: int, held: Held) -> "UnknownSize":
        (new := super().__new__(cls, shown))._held = held
        return new

    def __reduce_ex__(self, _: Any) -> Any:
        return int, (int(self),)

    def note_use(self) -> None:
        self._held.is_size_used = True

    def _refuse(self, *_: Any) -> NoReturn:
        refuse_use(
            self._held, f"the size of the stand_in of {self._held.names} is in a formula, but {NO_SIZE}"
        )

    __pow__ = __rtruediv__ = _refuse

    def __float__(self) -> float:
        self.note_use()
        return float(int(self))

    def __mul__(self, other: Any) -> Any:
        if isinstance(other, float):
            self.note_use()
        return super().__mul__(other)

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_formula = any(it in name_of(func) for it in ("mul", "div", "pow"))
        args, kwargs = _replace_sizes((args, kwargs or {}), cls._refuse if is_formula else int)
        return func(*args, **kwargs)


def _replace_sizes(value: Any, plain: Callable[[UnknownSize], int]) -> Any:
    if type(value) is dict:
        return {key: _replace_sizes(it, plain) for key, it in value.items()}
    if type(value) in (list, tuple, torch.Size):
        return type(value)([_replace_sizes(it, plain) for it in value])
    return plain(value) if isinstance(value, UnknownSize) else value
