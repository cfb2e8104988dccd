"""What a stand-in and its gradient have in common. Each has a list of operations, and any other raises.

Neither has any memory, so code below Python, which no list is asked about, raises too. Both show the shape
`[1, dim]`, of which only the width is true: a table has no number of rows (`_sizes.py`).
"""

from typing import Any, NoReturn

import torch
from torch import Tensor

from embedps.torch._held import Held

WAY_OUT = (
    "they can be clipped with torch.nn.utils, scaled by mul_ and div_, and cleared; for anything else leave "
    "out the parameters named stand_in, and work on the module's output"
)
_NO_MEMORY = (
    "a stand_in and its gradient have no memory, since the rows are on the servers; leave out the parameters "
    "named stand_in"
)

# These depend on no value. Nor does any of PyTorch's `is_...` but `is_nonzero`.
_FACTS = {"dtype", "device", "layout", "get_device", "element_size", "itemsize", "grad_fn", "retains_grad"}
_FACTS |= {"requires_grad", "requires_grad=", "requires_grad_", "_version", "__dir__"}
COUNTS = {"numel", "nelement", "__len__"}
SHAPES = {"shape", "size", "ndim", "dim", "ndimension", *COUNTS}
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
