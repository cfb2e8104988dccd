"""The parameter through which PyTorch's tools reach a module's rows. It has no value that can be read.

It has a list of what it can do, and anything else raises. It is a plain parameter of one element only while
it is *open*, which it is for code that is known to do the rows no harm: a cast, a load, a broadcast, and an
optimizer's plain step (`_steps.py`). Its gradient is in `_rows_grad.py`.
"""

import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NoReturn

import torch
from torch import Tensor, nn
from torch._C import DisableTorchFunctionSubclass as plainly

from embedps.torch._held import Held, own_grad, set_own_grad
from embedps.torch._norms import caller
from embedps.torch._rows_grad import RowsGrad
from embedps.torch._sealed import (
    ALIASES,
    LIKES,
    SHAPES,
    WAY_OUT,
    Sealed,
    find,
    is_fact,
    name_of,
    read_shape,
    refuse_use,
    release_memory,
)

CANNOT_RECORD = (
    "a traced, exported or captured graph would bake this batch's rows in; call the embedps module outside "
    "it, and record the layers that take its output"
)
# Tools tell parameters apart by these, and check where they lie.
_OF_MEMORY = {"data_ptr", "is_shared", "is_pinned"}


class StandIn(Sealed, nn.Parameter):
    """A matrix of the table's width, whose values are elsewhere."""

    # What it has while it is open.
    memory: Tensor

    @property
    def grad(self) -> Tensor | None:
        return _get_grad(self)

    @grad.setter
    def grad(self, new: Tensor | None) -> None:
        _set_grad(self, new)

    @grad.deleter
    def grad(self) -> None:
        _set_grad(self, None)

    _grad = grad

    def __deepcopy__(self, _: Any) -> Tensor:
        """The copy has no value either. That of a whole module raises, with a better reason."""
        return _alias(self)

    def __reduce_ex__(self, _: Any) -> NoReturn:
        raise TypeError(
            f"the module of {self.held.names} and its stand_in cannot be pickled, because the rows are on "
            "the servers; use embedps.torch.save, and build the model anew in each process"
        )

    def __repr__(self) -> str:
        return f"stand_in({self.held.names})"

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = name_of(func), kwargs or {}
        with plainly():
            if (result := _answer(name, func, args, kwargs)) is not NotImplemented:
                return result
        held = find(StandIn, (args, kwargs)).held
        if caller("from_real_tensor"):
            raise RuntimeError(CANNOT_RECORD)
        refuse_use(
            held,
            f"{name} cannot be used on the stand_in of {held.names}, since the rows' values are on the "
            "servers; leave out the parameters named stand_in. Set the rows with the table's init= or its "
            "load(), decay them with its optimizer's weight_decay, and put hooks and penalties on the "
            "module's output",
        )


# The compiler leaves code that uses one to Python, where the list holds.
torch._dynamo.config.nontraceable_tensor_subclasses.add(StandIn)


def _answer(name: str, func: Any, args: Any, kwargs: Any) -> Any:
    if name in SHAPES and not _is_being_faked():
        return read_shape(find(StandIn, (args, kwargs)).held, name, func, args, kwargs)
    if name in _OF_MEMORY:
        return func(args[0].memory)
    if is_fact(name) or name in LIKES or name == "register_post_accumulate_grad_hook":
        return func(*args, **kwargs)
    if _is_pytorchs_own_use(name):
        with opened(find(StandIn, (args, kwargs))):
            return func(*args, **kwargs)
    # Lightning's finetuning finds a parameter among an optimizer's by its values.
    if name == "equal" and caller("filter_on_optimizer", "lightning."):
        return args[0] is args[1]
    if name in ALIASES:
        return _alias(args[0])
    if name == "__format__":
        return repr(args[0])
    # It may be among the `inputs` of a pass, but no pass can start from it.
    is_input = name == "backward" and find(StandIn, args[:1]) is None
    if is_input or (name == "type" and not any([*args[1:], *kwargs.values()])):
        return func(*args, **kwargs)
    return NotImplemented


def _is_pytorchs_own_use(name: str) -> bool:
    """The compiler looks at its inputs, and runs none of the program's operations on them."""
    if torch._guards.CompileContext.try_get():
        return True
    return name == "view_as" and bool(caller("_apply_optimizer_in_backward_to_param"))


def _alias(stand_in: StandIn) -> Tensor:
    alias = Tensor._make_subclass(nn.Parameter, stand_in.memory.detach())
    alias.held = stand_in.held
    set_open(alias, False)
    return alias


def _is_being_faked() -> bool:
    """Compiled autograd makes a copy without values of each parameter."""
    is_compiling = torch._guards.CompileContext.try_get()
    return bool(is_compiling and (caller("from_real_tensor") or caller("wrap_listlike")))


def is_stand_in(key: object) -> bool:
    return str(key).rpartition(".")[2] == "stand_in"


def memory_of(stand_in: Any) -> Tensor:
    """A plain tensor that shares it."""
    return (stand_in.memory if type(stand_in) is StandIn else stand_in).detach()


def tie(stand_in: Any, held: Held) -> None:
    """Makes a parameter the module's stand-in."""
    if type(stand_in) not in (nn.Parameter, StandIn) or getattr(stand_in, "held", held) is not held:
        refuse_replaced(stand_in, held)
    stand_in.held, held.stand_in = held, weakref.ref(stand_in)
    set_open(stand_in, False)


def refuse_replaced(found: Any, held: Held) -> NoReturn:
    if getattr(found, "held", held) is not held:
        raise TypeError(
            f"two modules share the stand_in of {held.names}; to tie them, build both on one table"
        )
    raise TypeError(
        f"the stand_in of {held.names} has been replaced by another {type(found).__name__}, which has no "
        "rows; keep the modules of embedps.torch out of FSDP, functional_call and whatever else replaces "
        "parameters"
    )


def set_open(stand_in: Any, is_open: bool) -> None:
    """Optimizers have this very object, so it changes its class."""
    if is_open == (type(stand_in) is not StandIn):
        return
    # The compiler may be recording, or turning every tensor into a fake one.
    with plainly(), torch._C._DisableTorchDispatch():
        if is_open:
            stand_in.data, stand_in.__class__ = stand_in.memory, nn.Parameter
        else:
            stand_in.memory, stand_in.__class__ = stand_in.data, StandIn
            release_memory(stand_in)


@contextmanager
def opened(stand_in: Tensor) -> Iterator[None]:
    was_open = type(stand_in) is not StandIn
    set_open(stand_in, True)
    try:
        yield
    finally:
        set_open(stand_in, was_open)


@torch.compiler.disable
def _get_grad(stand_in: StandIn) -> Tensor | None:
    own = own_grad(stand_in)
    return own if own is None or _is_being_faked() else RowsGrad(stand_in.held, own)


@torch.compiler.disable
def _set_grad(stand_in: StandIn, new: Tensor | None) -> None:
    held = stand_in.held
    if not held.is_tied_to(stand_in) or (type(new) is RowsGrad and new.held is held and new.is_current):
        return
    # Nothing that was computed from the rows' gradients is a plain tensor, so plain zeros are meant to clear.
    is_refused = new is not None and (isinstance(new, Sealed) or new.any())
    if not is_refused:
        held.clear()
        held.clearings += 1
    # Without a gradient, a step would forget the refusal, and `zero_grad()` would not end it.
    if not is_refused or held.flag is None:
        set_own_grad(stand_in, None if new is None else torch.zeros_like(stand_in))
    if is_refused:
        held.refuse(f"were replaced; {WAY_OUT}")
