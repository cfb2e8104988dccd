"""To a program, a stand-in has two dimensions, so code that picks parameters by that finds the rows.

To PyTorch and to optimizers it is a vector of one element, so their states and checkpoints keep that shape.
"""

import sys
from collections.abc import Callable, Iterable
from traceback import walk_stack
from types import FrameType
from typing import Any, TypeVar

import torch
from torch import Tensor
from torch._dynamo.eval_frame import skip_code

_LIBRARIES = ("torch", "torchrec", "embedps")
_STEPS = "torch.optim.optimizer"
_Function = TypeVar("_Function", bound=Callable[..., Any])


def _never_compiled_alone(function: _Function) -> _Function:
    """It would be if the compiler gave up its caller, and would then give all callers the same answer."""
    skip_code(function.__code__)
    return function


class AsMatrix(Tensor):
    # The results of operations are plain tensors.
    __torch_function__: Any = torch._C._disabled_torch_function_impl

    @property
    @_never_compiled_alone
    def shape(self) -> torch.Size:
        return shape_for_caller()

    @property
    @_never_compiled_alone
    def ndim(self) -> int:
        return len(shape_for_caller())

    @_never_compiled_alone
    def dim(self) -> int:
        return len(shape_for_caller())

    ndimension = dim

    @_never_compiled_alone
    def size(self, dim: int | None = None) -> Any:
        shape = shape_for_caller()
        return shape if dim is None else shape[dim]


class Data(AsMatrix):
    """A stand-in's `data`, as a program gets it. It is saved as a plain tensor."""

    @classmethod
    def of(cls, plain: Tensor) -> Tensor:
        plain.__class__ = cls
        return plain

    def detach(self) -> Tensor:
        return self.of(Tensor.detach(self))

    def clone(self, **options: Any) -> Tensor:
        return self.of(Tensor.clone(self, **options))

    def __deepcopy__(self, _: Any) -> Tensor:
        return self.detach().clone().requires_grad_(self.requires_grad)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return Tensor.detach(self).requires_grad_(self.requires_grad).__reduce_ex__(protocol)


@_never_compiled_alone
def shape_for_caller() -> torch.Size:
    """For the caller of the function that calls this."""
    if torch.compiler.is_dynamo_compiling():
        is_matrix = _is_program_traced()
    else:
        caller = sys._getframe(2)
        is_matrix = not torch.compiler.is_compiling() and _is_program(caller, walk_stack(caller))
    return torch.Size([1, 1] if is_matrix else [1])


@torch.compiler.assume_constant_result
def _is_program_traced() -> bool:
    """Only the tracer has the frames of traced code. A step has a real one, as our hooks are not traced."""
    from torch._dynamo.symbolic_convert import InstructionTranslator

    caller: Any = InstructionTranslator.current_tx().output.current_tx
    while caller.f_globals is globals() and getattr(caller, "parent", None):
        caller = caller.parent
    real = list(walk_stack(sys._getframe(1)))
    if all(it.f_globals.get("__name__") != _STEPS for it, _ in real):
        return _package(caller) not in _LIBRARIES
    traced = [caller]
    while parent := getattr(traced[-1], "parent", None):
        traced.append(parent)
    return _is_program(caller, [*((it, it.lineno) for it in traced), *real])


@_never_compiled_alone
def _is_program(caller: FrameType, stack: Iterable[tuple[Any, int]]) -> bool:
    if _package(caller) in _LIBRARIES:
        # These go on to write to it, and then the error tells what to do.
        return bool(caller.f_globals["__name__"] == "torch.nn.init")
    for frame, _ in stack:
        name, module = frame.f_code.co_name, frame.f_globals.get("__name__")
        # These call the program's closure, and its hooks.
        if name == "compute_and_begin" or (name, module) == ("wrapper", _STEPS):
            return True
        if _is_of_optimizer(frame):
            # PyTorch's own steps leave PyTorch only for a closure.
            if name == "step":
                return _package(frame) == "torch"
            # A constructor may be running the program's generator of parameters.
            return _package(frame) != _package(caller)
    return True


@_never_compiled_alone
def _is_of_optimizer(frame: Any) -> bool:
    if frame.f_code.co_varnames[:1] != ("self",):
        return False
    if isinstance(frame, FrameType):
        return isinstance(frame.f_locals.get("self"), torch.optim.Optimizer)
    # A traced frame has no real `self`.
    return bool(frame.f_code.co_name == "step")


@_never_compiled_alone
def _package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]
