"""What the algorithm of a declared step may do with a stand-in's gradient: arithmetic, element by element.

The rows get their gradients as they are, and the algorithm sees a zero in their place. A clamp of that zero
would miss the rows, and its norm would leave them out of the dense layers' clipping, or of a decision to
skip. So anything but listed arithmetic raises, also on its results. The optimizer's state is its own.
"""

from typing import Any

import torch
from torch import Tensor
from torch._C import DisableTorchFunctionSubclass as plainly

from embedps.torch._held import PLAIN_STEP, Held
from embedps.torch._sealed import ALIASES, LIKES, SHAPES, find, is_fact, name_of

_ARITHMETIC = {"add", "sub", "mul", "div", "truediv", "neg", "pow", "addcmul", "addcdiv", "lerp"}
_ARITHMETIC |= {"square", "sqrt", "rsqrt", "reciprocal", "abs", "sign", "sgn", "copy", "zero", "clone"}
_VIEWS = {"to", "float", "double", "half", "bfloat16", "type_as", "contiguous", "view", "view_as", "reshape"}
_VIEWS |= {"flatten", "to_dense", "T", "t", "permute", "squeeze", "unsqueeze", "conj", *ALIASES}
# An extension's kernel takes the memory by these.
_OF_MEMORY = {"data_ptr", "untyped_storage", "stride"}
_WITHOUT_VALUES = SHAPES | LIKES | _OF_MEMORY | {"randn_like", "new", "grad", "grad=", "data="}


class Watch:
    """The tensors that have come from one stand-in's gradient in one step."""

    def __init__(self, held: Held, gradient: Tensor) -> None:
        self.held, self.memory = held, gradient.data_ptr()
        self._tensors: list[Any] = []
        self.add(gradient)

    def add(self, tensor: Any) -> None:
        """The algorithm has this very object, so it changes its class."""
        if type(tensor) is Tensor:
            tensor.watch, tensor.__class__ = self, _Watched
            self._tensors.append(tensor)

    def end(self) -> None:
        for tensor in self._tensors:
            del tensor.watch
            tensor.__class__ = Tensor


class _Watched(Tensor):
    watch: Watch

    @classmethod
    @torch.compiler.disable
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = name_of(func), kwargs or {}
        with plainly():
            if is_fact(name) or name in _WITHOUT_VALUES:
                return func(*args, **kwargs)
            watch, (operation, is_in_place) = find(cls, (args, kwargs)).watch, _parse(name)
            is_scaled = is_in_place and operation in ("mul", "div", "truediv") and _has_gradient(args[0])
            if is_scaled or operation not in _ARITHMETIC | _VIEWS:
                watch.held.refuse(
                    f"were given to {name} in a step with plain=True, where nothing can clip, measure or "
                    f"scale them. Clip and skip before the step, and turn the optimizer's own off; or "
                    f"{PLAIN_STEP}"
                )
            result = func(*args, **kwargs)
        if is_in_place or "out" in kwargs:
            return result
        if not isinstance(result, list | tuple):
            watch.add(result)
            return result
        for nth, each in enumerate(result):
            if (source := find(cls, [it[nth] for it in args if isinstance(it, list | tuple)])) is not None:
                source.watch.add(each)
        return result


torch._dynamo.config.nontraceable_tensor_subclasses.add(_Watched)


def _parse(name: str) -> tuple[str, bool]:
    """The operation of a method, an operator or a function for many tensors, and whether it is in place."""
    operation = name.removeprefix("_foreach_").strip("_")
    if not name.startswith("__"):
        return operation, name.endswith("_")
    return (operation[1:], operation[0] == "i") if operation[1:] in _ARITHMETIC else (operation, False)


def _has_gradient(given: Any) -> bool:
    tensors = given if isinstance(given, list | tuple) else [given]
    return any(isinstance(it, _Watched) and it.data_ptr() == it.watch.memory for it in tensors)
