"""How PyTorch's tools reach a module's gradients: through the `.grad` of its stand-in.

In Python that is a tensor that sees every operation on it. Norms are taken of the rows.
Scaling, unscaling, clamping and clearing are done to the rows. Any other change is refused, and so is a
scaling after a read that the rows would have answered otherwise. Autograd and DistributedDataParallel work
below Python, on the parameter's own gradient, so their averaging is never taken for a change.
"""

import weakref
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim.optimizer import _foreach_supported_types as _types_for_optimizers
from torch.utils._foreach_utils import _foreach_supported_types as _types_for_clipping
from torch.utils._pytree import tree_leaves, tree_map_only

from embedps.torch import _norms
from embedps.torch._as_matrix import AsMatrix, Data, shape_for_caller
from embedps.torch._gradient import overflow_of
from embedps.torch._held import Held, own_grad, set_own_grad

_WAY_OUT = (
    "they can be clipped with torch.nn.utils, scaled by mul_ and div_, and cleared; for anything else leave "
    "out the parameters named stand_in, and have gradient_scale average the rows"
)
_NORMS = ("linalg_vector_norm", "norm")
_UNSCALE = "_amp_foreach_non_finite_check_and_unscale_"
_HARMLESS = (torch.isfinite, Tensor.isfinite, torch.isinf, Tensor.isinf, torch.isnan, Tensor.isnan)
_METADATA = ("__get__", "size", "stride")
_COUNTS = ("numel", "nelement")
_POWERS = ("pow", "__pow__", "square", "float_power", "_foreach_pow")
_PARTS = ("__iter__", "unbind", "select", "narrow", "chunk", "split", "split_with_sizes", "tensor_split")
_RAW_MEMORY = ("data_ptr", "untyped_storage", "__dlpack__")

# By the `id` of the stand-in.
_helds: weakref.WeakValueDictionary[int, Held] = weakref.WeakValueDictionary()


class StandIn(AsMatrix, nn.Parameter):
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

    # Unlike PyTorch's, this counts writes in the parameter's version.
    @property
    def data(self) -> Tensor:
        is_plain = torch.compiler.is_compiling() or len(shape_for_caller()) == 1
        return self.detach() if is_plain else Data.of(self.detach())

    @data.setter
    def data(self, new: Tensor) -> None:
        # ZeRO moves the parameters into one flat buffer.
        is_moved = new._is_view() and new.flatten().tolist() == self.tolist()
        Tensor.data.__set__(self, new.flatten())
        if not is_moved:
            torch.autograd.graph.increment_version(self)


class _Unstepped(StandIn):
    """A stand-in between a backward pass and the step, when a factor for its gradient may be computed."""

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with torch._C.DisableTorchFunctionSubclass():
            result = func(*args, **kwargs or {})
        if isinstance(result, Tensor | float | list | tuple) and func.__name__ not in _METADATA:
            for each in tree_leaves((args, kwargs)):
                if isinstance(each, cls) and (held := _held_of(each)) is not None:
                    held.is_value_read = True
        if func.__name__ in _COUNTS and args and (held := _held_of(args[0])) is not None:
            _note_misread(held, "numel")
        return result


def note_reads(stand_in: Tensor, is_on: bool) -> None:
    """Not at other times, since it slows every use of the parameter."""
    stand_in.__class__ = _Unstepped if is_on else StandIn


def tie(stand_in: Tensor, held: Held) -> None:
    if type(stand_in) not in (nn.Parameter, StandIn, _Unstepped):
        raise TypeError(
            f"the stand_in of {held.names} has become a {type(stand_in).__name__}; keep the modules of "
            "embedps.torch out of FSDP and whatever else replaces parameters"
        )
    if _held_of(stand_in) not in (None, held):
        raise TypeError(
            f"two modules share the stand_in of {held.names}; to tie them, build both on one table"
        )
    # The optimizer has this very object, so it cannot be replaced.
    stand_in.__class__ = StandIn
    _helds[id(stand_in)], held.stand_in = held, weakref.ref(stand_in)
    held.mark.put(stand_in)


@contextmanager
def untied(stand_in: Tensor) -> Iterator[None]:
    """For moving it to another device or dtype, which is no change to the rows' gradients."""
    held = _helds.pop(id(stand_in), None)
    try:
        yield
    finally:
        if held is not None:
            _helds[id(stand_in)] = held


def _held_of(stand_in: Tensor) -> Held | None:
    held = _helds.get(id(stand_in))
    return held if held is not None and held.is_tied_to(stand_in) else None


@torch.compiler.disable
def _get_grad(stand_in: Tensor) -> Tensor | None:
    held, own = _held_of(stand_in), own_grad(stand_in)
    if held is None or own is None:
        return own
    if held.watch is not None:
        held.watch.note_use()
    if held.stepping is not None and isinstance(held.stepping(), torch.optim.SparseAdam):
        return own.to_sparse()
    return RowsGrad(held, own, held.clearings)


@torch.compiler.disable
def _set_grad(stand_in: Tensor, new: Tensor | None) -> None:
    if (held := _held_of(stand_in)) is not None:
        if isinstance(new, RowsGrad) and new.held is held and new.clearings == held.clearings:
            return
        if new is None or held.stepping is None:
            may_be_computed = isinstance(new, RowsGrad) or held.were_diverted or held.were_operands
            if new is not None and (may_be_computed or new.any()):
                # Without a gradient, a step would forget the refusal, and `zero_grad()` would not end it.
                if held.flag is None:
                    set_own_grad(stand_in, torch.zeros_like(stand_in))
                held.refuse(f"were replaced; {_WAY_OUT}")
            held.clear()
            held.clearings += 1
    set_own_grad(stand_in, new[0] if new is not None and new.shape == (1, 1) else new)


class RowsGrad(Tensor):
    """Its one element reads as the 2-norm of the rows' gradients."""

    held: Held
    own: Tensor
    # Once the parameter has been given another gradient, or none, this one no longer reaches the rows.
    clearings: int
    # Whether an index has picked it, as in `grad[:100]`, which means only some of the rows.
    is_part = False

    def __new__(cls, held: Held, own: Tensor, clearings: int) -> "RowsGrad":
        new: RowsGrad = Tensor._make_subclass(cls, own)
        new.held, new.own, new.clearings = held, own, clearings
        return new

    @property
    def is_current(self) -> bool:
        return self.clearings == self.held.clearings and self.held.flag is not None

    @property
    def reaches_rows(self) -> bool:
        """What an optimizer does to it in its step is its own algorithm, and the rows have their table's."""
        return self.is_current and self.held.stepping is None

    def value(self) -> Tensor:
        return _norms.norm(self.held, 2).expand(self.shape) if self.reaches_rows else self.own

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with torch._C.DisableTorchFunctionSubclass():
            if (plain := _as_operands(args, kwargs)) is not None:
                return func(*plain, **kwargs or {})
            if func in _HARMLESS or func is Tensor.__repr__:
                return func(args[0].value(), **kwargs or {})
            if func in (
                Tensor.numpy,
                Tensor.tolist,
                Tensor.__array__,
                Tensor.__reduce_ex__,
                Tensor.__deepcopy__,
            ):
                copy = func(args[0].clone(), *args[1:], **kwargs or {})
                # In PyTorch a write to the array would change the gradient.
                if isinstance(copy, np.ndarray):
                    copy.flags.writeable = False
                return copy
            if func == Tensor.data.__set__:
                return _replace_data(*args)
            if args and isinstance(args[0], RowsGrad) and _picks_rows(func, args):
                part = _like(args[0], args[0].own)
                part.is_part, args = True, (part, *args[1:])
            return _note_call(func.__name__, (args, kwargs), func(*args, **kwargs or {}))

    @classmethod
    @torch.compiler.disable
    def __torch_dispatch__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs, name = kwargs or {}, func._schema.name.split("::")[1].removeprefix("_foreach_")
        given = dict(zip((it.name for it in func._schema.arguments), args, strict=False)) | kwargs
        if func.is_view:
            view = func(args[0].own, *args[1:], **kwargs)
            return tree_map_only(Tensor, lambda it: _like(args[0], it), view)
        # A collective's schema does not say that it writes.
        writes = (it.name for it in func._schema.arguments if it.alias_info and it.alias_info.is_write)
        written = _among(targets := [given.get(it) for it in writes] if func.namespace == "aten" else args)
        for grad in written:
            _change(grad, name, given)

        order, norms = _order_of_norm(name, given), {}
        if order is not None:
            norms = _norms.measure((it.held for it in _among(given["self"]) if it.reaches_rows), order)
            # One limit for many parameters does not come from a stand-in's value, which a log may have read.
            if len(tree_leaves(given["self"])) > 1 and _norms.is_called_by("clip_grad_norm_"):
                for held in norms:
                    held.is_value_read = False

        def plain(grad: RowsGrad) -> Tensor:
            return grad.own if any(grad is it for it in written) else _read(grad, name, norms.get(grad.held))

        grads = _among((args, kwargs))
        args, kwargs = tree_map_only(RowsGrad, plain, (args, kwargs))
        result = func(*args, **kwargs)
        # These count their writes in their kernels, which cannot do so from here.
        if func._schema.name.startswith("aten::_foreach_"):
            torch.autograd.graph.increment_version([it for it in tree_leaves(targets) if it is not None])
        if order is None and not name.endswith("_like") and not name.startswith("new_"):
            for held, times in Counter(it.held for it in grads).items():
                is_changed = not name.startswith("_fused") and any(it.held is held for it in written)
                # One that comes twice is squared.
                if held.watch is not None and times == 1 and not is_changed:
                    held.watch.note_read(name, tree_leaves(args[0] if name.endswith("_") else result))
        return result


class _Squares(Tensor):
    """A `RowsGrad` squared. Only its whole sum is that of the rows."""

    helds: list[Held]

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_whole_sum = func.__name__ == "sum" and len(args) == 1 and (kwargs or {}).keys() <= {"dtype"}
        with torch._C.DisableTorchFunctionSubclass():
            is_kept = func in (Tensor.__reduce_ex__, Tensor.__deepcopy__)
            result = func(*((args[0].clone(), *args[1:]) if is_kept else args), **kwargs or {})
        if not is_whole_sum:
            for each in tree_leaves((args, kwargs)):
                for held in each.helds if isinstance(each, cls) else ():
                    _note_misread(held, f"{func.__name__} of a square")
        return result


def _note_call(name: str, arguments: Any, result: Any) -> Any:
    """For the uses of a `RowsGrad` that the dispatcher does not see whole."""
    if name not in (*_COUNTS, *_POWERS, *_RAW_MEMORY):
        return result
    helds = [it.held for it in _among(arguments) if it.reaches_rows]
    for held in helds:
        if name in _COUNTS:
            _note_misread(held, name)
        elif name in _RAW_MEMORY and held.watch is not None:
            held.watch.note_read(name, [])

    def mark(plain: Tensor) -> Tensor:
        squares = plain.as_subclass(_Squares)
        squares.helds = helds
        return squares

    return tree_map_only(Tensor, mark, result) if name in _POWERS else result


def _note_misread(held: Held, name: str) -> None:
    held.misread = f"{name} had read their stand-in, which has only their norm; {_WAY_OUT}"


# Or one stand-in would keep all of a model's parameters from the kernels that take many tensors at once.
_types_for_optimizers.extend([StandIn, _Unstepped])
_types_for_clipping.append(RowsGrad)


def _as_operands(args: Any, kwargs: Any) -> list[Any] | None:
    """Plain arguments, if a step only reads the gradients that it has pushed. That skips the dispatch."""
    plain: list[Any] = []
    for each in args:
        items = each if isinstance(each, list) else [each]
        if RowsGrad in map(type, items):
            if (
                not plain
                or "out" in (kwargs or ())
                or any(type(it) is RowsGrad and it.held.stepping is None for it in items)
            ):
                return None
            items = [it.own if type(it) is RowsGrad else it for it in items]
        plain.append(items if isinstance(each, list) else items[0])
    return plain


def _like(grad: RowsGrad, view: Tensor) -> Tensor:
    if view.numel() > 1:
        return view
    new = RowsGrad(grad.held, view, grad.clearings)
    new.is_part = grad.is_part
    return new


def _picks_rows(func: Any, args: Any) -> bool:
    if func not in (Tensor.__getitem__, Tensor.__setitem__):
        return func.__name__ in _PARTS
    index = args[1]
    return not (index is ... or index is None or (isinstance(index, slice) and index == slice(None)))


def _among(arguments: Any) -> list[RowsGrad]:
    return [it for it in tree_leaves(arguments) if isinstance(it, RowsGrad)]


def _replace_data(target: Tensor, new: Tensor) -> None:
    if not isinstance(target, RowsGrad):
        target.data = new.clone()
    elif target.reaches_rows and not (isinstance(new, RowsGrad) and new.held is target.held):
        target.held.refuse(f"were replaced; {_WAY_OUT}")


def _order_of_norm(name: str, given: dict[str, Any]) -> float | None:
    if name in _NORMS and not given.get("dim"):
        return next((given[it] for it in ("ord", "p") if given.get(it) is not None), 2)
    exponent = given.get("exponent")
    return 2 if name == "pow" and isinstance(exponent, int | float) and exponent == 2 else None


def _read(grad: RowsGrad, name: str, norm: Tensor | None) -> Tensor:
    """A tensor for which the operation answers as for the rows, if there is one."""
    if name.endswith("_like") or name.startswith("new_"):
        return grad.own
    if not grad.is_current:
        grad.held.were_operands = True
        grad.held.misread = f"{name} had read a gradient from before zero_grad(), which is gone; {_WAY_OUT}"
    if not grad.reaches_rows:
        return grad.own
    if norm is None:
        grad.held.were_operands |= bool(grad.held.gradients) and not grad.held.is_pushed
        _norms.refuse_share(grad.held, is_norm=False)
        norm = grad.value()
        _note_misread(grad.held, name)
    if grad.held.watch is not None:
        grad.held.watch.shown = norm
    return norm.to(grad.dtype).expand(grad.shape)


def _change(grad: RowsGrad, name: str, given: dict[str, Any]) -> None:
    def operand(*names: str) -> Any:
        """An operation on many tensors may have one for each."""
        found = next((given[it] for it in names if it in given), None)
        if isinstance(found, list | tuple):
            return found[next(nth for nth, it in enumerate(given["self"]) if it is grad)]
        return found

    held, number = grad.held, operand("other", "scalar", "scalars", "value")
    if grad.is_part and grad.reaches_rows:
        held.refuse(
            "were changed by index, but the stand_in has no rows to pick; to spare some rows, detach their "
            "part of the module's output"
        )
    elif name == "zero_" or (name == "fill_" and number == 0):
        if grad.is_current:
            held.clear()
    elif not grad.reaches_rows or _is_algorithm(held, name, given):
        return
    elif name == _UNSCALE:
        for gradient in held.gradients:
            found = given["found_inf"]
            found.masked_fill_(overflow_of([gradient], found.device).isnan(), 1)
        held.unscale(given["inv_scale"].clone())
    elif held.push_on_backward:
        raise RuntimeError(
            f"the gradients of {held.names} cannot be clipped or changed, as backward() has pushed them; "
            "do without push_on_backward and apply_optimizer_in_backward"
        )
    elif name in ("mul_", "div_") and not isinstance(number, RowsGrad) and not given.get("rounding_mode"):
        held.scale(number, divides=name == "div_")
        if held.watch is not None and not _norms.is_called_by("clip_grad_norm_", "_clip_grads_with_norm_"):
            held.watch.has_scaled_by_hand = True
    elif name in _BOUNDS:
        _clamp(held, *_BOUNDS[name](operand))
    else:
        held.refuse(f"were changed by {name}; {_WAY_OUT}")


def _is_algorithm(held: Held, name: str, given: dict[str, Any]) -> bool:
    """Some optimizers add their weight decay or momentum to the gradient. The rows have their table's."""
    if (watch := held.watch) is None or name in ("mul_", "div_", *_BOUNDS):
        return False
    # Nesterov's first step adds a copy of the gradient, which is not yet in the state.
    if name == "add_" and held.misread is not None:
        return True
    return any(watch.is_own(it) for it in tree_leaves(given) if not isinstance(it, RowsGrad))


_BOUNDS: dict[str, Callable[[Callable[..., Any]], tuple[Any, Any]]] = {
    "clamp_": lambda operand: (operand("min"), operand("max")),
    "clamp_min_": lambda operand: (operand("min", "other", "scalar", "scalars"), None),
    "clamp_max_": lambda operand: (None, operand("max", "other", "scalar", "scalars")),
}


def _clamp(held: Held, least: Any, most: Any) -> None:
    least, most = (None if it is None else float(it) for it in (least, most))
    if _norms.is_a_share(held) or len(held.sharers()) > 1:
        held.refuse(
            "were clipped by value, but other workers or modules have a share of them; use clip_grad_norm_, "
            "or the table optimizer's max_gradient"
        )
    # That would give a gradient to every row that was not looked up.
    if (least or 0) > 0 or (most or 0) < 0:
        held.refuse(f"were clamped to a range without 0; {_WAY_OUT}")
    held.clamp(least, most)
