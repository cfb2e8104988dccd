"""What the algorithm of a declared step may do with a stand-in's gradient: arithmetic, element by element.

The rows get their gradients as they are, and the algorithm sees a zero in their place. A clamp of that zero
would miss the rows, and its norm would leave them out of the dense layers' clipping, or of a decision to
skip. So anything but listed arithmetic raises, also on its results. The optimizer's state is its own.
Of the arithmetic, a factor raises unless it is the update rule's (`_factors.py`).
"""

import threading
import weakref
from collections.abc import Iterator, MutableMapping
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch._C import DisableTorchFunctionSubclass as plainly

from embedps.torch import _factors
from embedps.torch._factors import Decays
from embedps.torch._held import PLAIN_STEP, Held
from embedps.torch._schedules import Group
from embedps.torch._sealed import ALIASES, LIKES, SHAPES, find, is_fact, name_of

_ARITHMETIC = {"add", "sub", "mul", "div", "truediv", "neg", "pow", "addcmul", "addcdiv", "lerp"}
_ARITHMETIC |= {"square", "sqrt", "rsqrt", "reciprocal", "abs", "sign", "sgn", "copy", "zero", "clone"}
_SYNONYMS = {"multiply": "mul", "divide": "div", "true_divide": "div", "subtract": "sub", "negative": "neg"}
_VIEWS = {"to", "float", "double", "half", "bfloat16", "type_as", "contiguous", "view", "view_as", "reshape"}
_VIEWS |= {"flatten", "to_dense", "T", "t", "permute", "squeeze", "unsqueeze", "conj", *ALIASES}
_VIEWS |= {"cpu", "cuda", "type", "transpose", "ravel", "reshape_as"}
# An extension's kernel takes the memory by these.
_OF_MEMORY = {"data_ptr", "untyped_storage", "stride"}
_WITHOUT_VALUES = SHAPES | LIKES | _OF_MEMORY | {"randn_like", "new", "new_empty", "grad", "grad=", "data="}

_thread = threading.local()
# Whether an optimizer has given a gradient any factor that is not among its settings.
_has_constants: MutableMapping[Any, bool] = weakref.WeakKeyDictionary()


def note_decays(stack: ExitStack, optimizer: Any) -> Decays:
    """It takes all of a step's operations through Python, so most optimizers have it only in their first."""
    return stack.enter_context(Decays()) if _has_constants.get(optimizer, True) else Decays()


@contextmanager
def unwatched() -> Iterator[None]:
    """For a step of `torch.optim` that the algorithm calls. That is plain, whatever operations it uses."""
    before, _thread.is_unwatched = getattr(_thread, "is_unwatched", False), True
    try:
        yield
    finally:
        _thread.is_unwatched = before


class Watch:
    """The tensors that have come from one stand-in's gradient in one step."""

    def __init__(
        self, held: Held, stand_in: Tensor, gradient: Tensor, optimizer: Any, group: Group, decays: Decays
    ) -> None:
        _has_constants.setdefault(optimizer, False)
        # The momenta that the step has shown, and the calls whose factors wait for that.
        self._decays, self._momenta, self._doubts = decays, list[float](), list[tuple[str, float]]()
        self.held, self.memory = held, gradient.data_ptr()
        self._stand_in, self._optimizer, self._group = stand_in, optimizer, group
        self._tensors: list[Any] = []
        self.refusal: RuntimeError | None = None
        self.add(gradient, 1.0)

    def add(self, tensor: Any, factor: float | None) -> None:
        """The algorithm has this very object, so it changes its class."""
        if type(tensor) is Tensor:
            tensor.watch, tensor.__class__ = self, _Watched
            self._tensors.append(tensor)
        if type(tensor) is _Watched:
            tensor.factor = factor

    def follow(self, name: str, operands: list[Any], options: dict[str, Any]) -> float | None:
        """Returns the result's factor."""
        if (operation := _parse(name)[0]) in _VIEWS | {"clone", "neg"}:
            return getattr(operands[0], "factor", None)
        if name in ("__rtruediv__", "__rdiv__"):
            return None
        factors, result = _factors.follow(operation, operands, options, self._stand_in)
        self._doubts += [(name, it) for it in factors if not self._is_of_update_rule(it)]
        if self._doubts:
            _has_constants[self._optimizer] = True
            self._momenta += _factors.momenta(operation, operands, options, self._stand_in, self._decays)
            self._doubts = [it for it in self._doubts if not self._is_of_update_rule(it[1])]
        if _parse(name)[1] and operands[0].data_ptr() == self._stand_in.data_ptr():
            self._refuse_doubts()
        return result

    def _is_of_update_rule(self, factor: float) -> bool:
        return _factors.is_of_update_rule(factor, self._optimizer, self._group, self._momenta)

    def _refuse_doubts(self) -> None:
        for name, factor in self._doubts:
            self.refuse(
                f"{name} for a factor of {factor:g}, which is not the optimizer's lr or momentum (if it "
                "comes from a momentum, keep that in the group as 'momentum' or 'betas'),"
            )

    def refuse(self, name: str) -> NoReturn:
        try:
            self.held.refuse(
                f"were given to {name} in a step with plain=True, where nothing can clip, measure or scale "
                f"them. Clip and skip before the step, and turn the optimizer's own off; or {PLAIN_STEP}"
            )
        except RuntimeError as error:
            self.refusal = error
            raise

    def end(self) -> None:
        if self.refusal is None:
            with suppress(RuntimeError):
                self._refuse_doubts()
        for tensor in self._tensors:
            del tensor.watch, tensor.factor
            tensor.__class__ = Tensor


class _Watched(Tensor):
    watch: Watch
    # If it is a multiple of the gradient.
    factor: float | None

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = name_of(func), kwargs or {}
        with plainly():
            if is_fact(name) or name in _WITHOUT_VALUES or getattr(_thread, "is_unwatched", False):
                return func(*args, **kwargs)
            watch, (operation, is_in_place) = find(cls, (args, kwargs)).watch, _parse(name)
            written = args[0] if is_in_place else kwargs.get("out")
            is_scaled = operation in ("mul", "div", "truediv") and _has_gradient(written)
            if is_scaled or operation not in _ARITHMETIC | _VIEWS:
                watch.refuse(name)
            calls = _calls(args) if name.startswith("_foreach_") else [list(args)]
            watches = [getattr(find(cls, (it, kwargs)), "watch", None) for it in calls]
            factors = [it and it.follow(name, own, kwargs) for it, own in zip(watches, calls, strict=True)]
            result = func(*args, **kwargs)
        results = result if written is None else written
        results = results if isinstance(results, list | tuple) else [results]
        for each, source, factor in zip(results, watches, factors, strict=False):
            # What is written to in place is the optimizer's state, unless it has come from the gradient.
            if source is not None and (written is None or type(each) is cls):
                source.add(each, factor)
        return result


torch._dynamo.config.nontraceable_tensor_subclasses.add(_Watched)


def _parse(name: str) -> tuple[str, bool]:
    """The operation of a method, an operator or a function for many tensors, and whether it is in place."""
    operation = name.removeprefix("_foreach_").strip("_")
    if not name.startswith("__"):
        return _SYNONYMS.get(operation, operation), name.endswith("_")
    return (operation[1:], operation[0] == "i") if operation[1:] in _ARITHMETIC else (operation, False)


def _calls(args: Any) -> list[list[Any]]:
    """A function for many tensors, as a call for each."""
    return [[it[nth] if isinstance(it, list | tuple) else it for it in args] for nth in range(len(args[0]))]


def _has_gradient(given: Any) -> bool:
    tensors = given if isinstance(given, list | tuple) else [given]
    return any(isinstance(it, _Watched) and it.data_ptr() == it.watch.memory for it in tensors)
