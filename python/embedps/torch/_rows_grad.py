"""The gradient of a module's stand-in. It has a list of what it can do, and anything else raises.

A listed read is answered from the rows' gradients, and a listed change is made to them. Nothing is inferred
from any other operation, and no made-up value is handed out. Autograd and DistributedDataParallel work below
Python, on the parameter's own gradient, which only tells of an overflow.
"""

from typing import Any, NoReturn

import torch
from torch import Tensor
from torch._C import DisableTorchFunctionSubclass as plainly
from torch.utils._foreach_utils import _foreach_supported_types as _types_for_clipping

from embedps.torch import _norms
from embedps.torch._gradient import Gradient, overflow_of
from embedps.torch._held import Held
from embedps.torch._sealed import (
    ALIASES,
    LIKES,
    NO_SIZE,
    SHAPES,
    WAY_OUT,
    Sealed,
    UnknownSize,
    find,
    is_fact,
    name_of,
    read_shape,
    refuse_use,
    release_memory,
)

_NORMS = {"norm", "linalg_norm", "linalg_vector_norm"}
_TESTS = {"isfinite", "isnan", "isinf"}
_LOGIC = {"__invert__", "__or__", "__and__", "logical_not", "logical_or", "logical_and"}
# Rows that were not looked up have a gradient of 0. These three kinds leave that at 0.
_COPIES = {"abs", "square", "clone", "double"}
_VIEWS = {"flatten", "ravel", "contiguous", "float", "cpu", "to"}
_BY_NUMBER = {"pow", "__pow__", "mul", "__mul__", "__rmul__", "div", "__truediv__"}
# These do not depend on how many such rows there are.
_TOTALS = {"sum", "max", "min", "amax", "amin", "any"}

_UNSCALE = "_amp_foreach_non_finite_check_and_unscale_"
_CHANGES = {"zero_", "mul_", "div_", "clamp_", "clip_", "clamp_min_", "clamp_max_", _UNSCALE}


class _SealedGrad(Sealed, Tensor):
    @classmethod
    def _make(cls, held: Held, shape: torch.Size, like: Tensor) -> Any:
        new = Tensor._make_wrapper_subclass(cls, shape, dtype=like.dtype, device=like.device)
        release_memory(new)
        new.held = held
        return new

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = name_of(func), kwargs or {}
        with plainly():
            if is_fact(name):
                return func(*args, **kwargs)
            for attempt in _change, _read:
                if (result := attempt(name, func, args, kwargs)) is not NotImplemented:
                    return result
        _refuse(name, (args, kwargs))

    @classmethod
    @torch.compiler.disable
    def __torch_dispatch__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        _refuse(func.__name__, (args, kwargs))

    def __repr__(self) -> str:
        return f"gradients({self.held.names})"


class RowsGrad(_SealedGrad):
    own: Tensor
    # Once the parameter has been given another gradient, or none, this one no longer reaches the rows.
    clearings: int

    def __new__(cls, held: Held, own: Tensor) -> "RowsGrad":
        new: RowsGrad = cls._make(held, held.outline.shape, own)
        new.own, new.clearings = own, held.clearings
        return new

    @property
    def is_current(self) -> bool:
        return self.clearings == self.held.clearings and self.held.flag is not None


class _Values(_SealedGrad):
    """What was computed from a gradient. `flat` has that of the rows that were looked up, and one 0."""

    flat: Tensor
    # If PyTorch would give a view, which follows later changes, the gradients that `flat` was read from.
    source: list[Gradient] | None

    def __new__(cls, held: Held, flat: Tensor, source: list[Gradient] | None = None) -> "_Values":
        new: _Values = cls._make(held, flat.shape, flat)
        new.flat, new.source = flat, source
        return new


class _Mask(_SealedGrad):
    """The result of a test. `flat` has that of the rows that were looked up, and of one other."""

    flat: Tensor
    # It cannot be if it is true of the other rows, or if other workers have a share.
    is_countable: bool
    is_true_of_others: bool

    def __new__(cls, held: Held, flat: Tensor, is_true_of_others: bool) -> "_Mask":
        new: _Mask = cls._make(held, flat.shape, flat)
        new.flat, new.is_true_of_others = flat, is_true_of_others
        new.is_countable = not is_true_of_others and _norms.group_of(held) is None
        return new


_types_for_clipping.append(RowsGrad)
# The compiler leaves code that uses them to Python, where the lists hold.
torch._dynamo.config.nontraceable_tensor_subclasses.update([RowsGrad, _Values, _Mask])


def _refuse(name: str, arguments: Any) -> NoReturn:
    held = find(_SealedGrad, arguments).held
    refuse_use(held, f"the gradients of {held.names} cannot be given to {name} in this way; {WAY_OUT}")


def _readable(grad: RowsGrad) -> Held:
    held = grad.held
    if not grad.is_current:
        refuse_use(held, f"the gradients of {held.names} from before zero_grad() are gone")
    if held.has_graph and torch.is_grad_enabled():
        refuse_use(held, f"the gradients of {held.names} have no derivative; {WAY_OUT}")
    return held


def _flat(tensor: Any) -> Any:
    if isinstance(tensor, RowsGrad):
        return _norms.values(_readable(tensor))
    if not isinstance(tensor, _Values):
        return tensor
    if tensor.source is not None and tensor.source is not tensor.held.gradients:
        refuse_use(tensor.held, f"the gradients of {tensor.held.names} have changed; read them again")
    return tensor.flat


def _view(of: Any, flat: Tensor) -> "_Values":
    return _Values(of.held, flat, of.held.gradients if isinstance(of, RowsGrad) else of.source)


def _test(name: str, func: Any, grad: RowsGrad) -> _Mask:
    """Under DistributedDataParallel all workers get one answer, so that they can skip a step together."""
    is_alone = _norms.group_of(held := _readable(grad)) is None
    values = _norms.own_values(held) if is_alone else _norms.norm(held, torch.inf)
    return _Mask(held, func(values), name == "isfinite")


def _read_mask(name: str, func: Any, mask: _Mask, rest: list[Any], kwargs: Any) -> Any:
    if name in _LOGIC and not kwargs and all(type(it) is _Mask and it.held is mask.held for it in rest):
        masks = mask, *rest
        others = func(*(torch.tensor(it.is_true_of_others, device="cpu") for it in masks))
        return _Mask(mask.held, func(*(it.flat for it in masks)), bool(others))
    is_flattening = name in ("view", "reshape") and rest in ([-1], [(-1,)])
    if is_flattening or (name in ALIASES | {"flatten", "cpu", "bool"} and not rest and not kwargs):
        return _Mask(mask.held, func(mask.flat, *rest), mask.is_true_of_others)
    if rest or kwargs.keys() - {"dtype"}:
        return NotImplemented
    if name in ("any", "all", "max", "min") or (name in ("sum", "count_nonzero") and mask.is_countable):
        return func(mask.flat, **kwargs)
    if name in ("float", "int", "long") and mask.is_countable:
        return _Values(mask.held, func(mask.flat))
    return NotImplemented


def _read(name: str, func: Any, args: Any, kwargs: Any) -> Any:
    if not args or kwargs.get("out") is not None:
        return NotImplemented
    first, *rest = args
    if isinstance(first, _Mask):
        return _read_mask(name, func, first, rest, kwargs)
    if name == "_foreach_norm" or name in _NORMS:
        return _norm(name, func, first, rest, kwargs)
    if name == "cat" and all(isinstance(it, _Values) or it.ndim == 1 for it in first):
        return _Values(find(_Values, first).held, torch.cat([_flat(it) for it in first]))
    if not isinstance(first, _SealedGrad):
        return NotImplemented
    if isinstance(first, RowsGrad):
        if name in SHAPES:
            return read_shape(first.held, name, func, args, kwargs)
        if name in LIKES:
            return func(first.own, *rest, **kwargs)
        if name in _TESTS:
            return _test(name, func, first)
    if name in ALIASES or (name == "__getitem__" and _is_all(rest[0])):
        return first
    if name in _TOTALS and not rest and kwargs.keys() <= {"dtype"}:
        return func(_flat(first), **kwargs)
    if name in ("view", "reshape") and rest in ([-1], [(-1,)]):
        return _view(first, _flat(first))
    if name in _BY_NUMBER and len(rest) == 1 and not kwargs:
        if "mul" in name and (rest[0] is first or _are_one(first, rest[0])):
            return _Values(first.held, _flat(first).square())
        if isinstance(rest[0], int | float) and rest[0] > 0:
            return _Values(first.held, func(_flat(first), *rest))
    if name in _COPIES | _VIEWS and find(Tensor, (rest, kwargs)) is None:
        flat = func(_flat(first), *rest, **kwargs)
        return _view(first, flat) if name in _VIEWS else _Values(first.held, flat)
    return NotImplemented


def _is_all(index: Any) -> bool:
    return index is ... or (isinstance(index, slice) and index == slice(None))


def _are_one(first: Any, second: Any) -> bool:
    return type(first) is type(second) is RowsGrad and _readable(first) is _readable(second)


def _norm(name: str, func: Any, given: Any, rest: list[Any], kwargs: Any) -> Any:
    order: Any = next((it for it in (*rest[:1], kwargs.get("ord"), kwargs.get("p")) if it is not None), "fro")
    # Those would be norms of each row, or of the matrix as an operator.
    has_dims = rest[1:] or kwargs.get("dim") is not None or kwargs.get("keepdim")
    if has_dims or (name == "linalg_norm" and order != "fro"):
        return NotImplemented
    if order == "nuc" or (order := 2.0 if order == "fro" else float(order)) <= 0:
        return NotImplemented
    if isinstance(given, _Values):
        return torch.linalg.vector_norm(_flat(given), order)
    tensors = given if name == "_foreach_norm" else [given]
    norms = _norms.measure((_readable(it) for it in tensors if isinstance(it, RowsGrad)), order)
    shown = [norms[it.held].to(it.dtype) if isinstance(it, RowsGrad) else _flat(it) for it in tensors]
    return func(shown, *rest, **kwargs) if name == "_foreach_norm" else shown[0].to(kwargs.get("dtype"))


def _change(name: str, func: Any, args: Any, kwargs: Any) -> Any:
    """The parameter's own gradient takes the place of ours in the call, and so passes an overflow on."""
    name = name.removeprefix("_foreach_")
    # The second half of `grad.data /= 2`.
    if name == "data=" and args[0] is args[1]:
        return None
    is_fill = name == "fill_" or (name == "__setitem__" and _is_all(args[1]))
    if is_fill and isinstance(args[-1], int | float) and args[-1] == 0:
        name, func, args = "zero_", Tensor.zero_, args[:1]
    if name not in _CHANGES or find(Sealed, (args[1:], kwargs)) is not None:
        return NotImplemented
    given, *rest = args
    tensors = given if (are_many := isinstance(given, list | tuple)) else [given]
    if any(isinstance(it, Sealed) and not isinstance(it, RowsGrad) for it in tensors) or kwargs.keys() - {
        "min",
        "max",
    }:
        return NotImplemented
    for nth, grad in enumerate(tensors):
        # A step that has pushed them and then raised will not push them again.
        if isinstance(grad, RowsGrad) and grad.is_current and (name == "zero_" or not grad.held.stepping):
            operands = (it[nth] if isinstance(it, list | tuple) else it for it in rest)
            _change_rows(grad.held, name, *operands, **kwargs)
    own = [it.own if isinstance(it, RowsGrad) else it for it in tensors]
    func(own if are_many else own[0], *rest, **kwargs)
    return given


def _change_rows(held: Held, name: str, *operands: Any, **bounds: Any) -> None:
    if name == "zero_":
        held.clear()
    elif name == _UNSCALE:
        found, factor = operands
        found.masked_fill_(overflow_of(held.gradients, found.device).isnan(), 1)
        held.unscale(factor.clone())
    elif held.push_on_backward:
        raise RuntimeError(
            f"the gradients of {held.names} cannot be clipped or changed, as backward() has pushed them; "
            "do without push_on_backward and apply_optimizer_in_backward"
        )
    elif name in ("mul_", "div_"):
        _scale(held, operands[0], divides=name == "div_")
    else:
        bounds |= zip(["max"] if name == "clamp_max_" else ["min", "max"], operands, strict=False)
        _clamp(held, bounds.get("min"), bounds.get("max"))


def _refuse_after_size(held: Held) -> None:
    """A count before the pass may be a log's. Frameworks also count just before they have PyTorch clip."""
    is_suspect = held.is_size_used or (held.is_size_read and held.gradients)
    if is_suspect and not (_norms.is_clipping_all() or _norms.caller("clip_grad_value_")):
        held.refuse(f"were changed by a number that may come from the size of their stand_in, but {NO_SIZE}")


def _scale(held: Held, factor: float | Tensor, divides: bool) -> None:
    if isinstance(factor, UnknownSize):
        factor.note_use()
    _refuse_after_size(held)
    held.scale(factor, divides)


def _clamp(held: Held, least: Any, most: Any) -> None:
    least, most = (None if it is None else float(it) for it in (least, most))
    _refuse_after_size(held)
    if _norms.is_a_share(held) or len(held.sharers()) > 1:
        held.refuse(
            "were clipped by value, but other workers or modules have a share of them; use clip_grad_norm_, "
            "or the table optimizer's max_gradient"
        )
    # That would give a gradient to every row that was not looked up.
    if (least or 0) > 0 or (most or 0) < 0:
        held.refuse(f"were clamped to a range without 0; {WAY_OUT}")
    held.clamp(least, most)
