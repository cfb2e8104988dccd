"""A hook of the user's on a stand-in sees none of the rows' gradients, so it must change nothing.

What it sees is usually 0, which clipping leaves as it is. So its writes are counted instead.
"""

from collections.abc import Callable, MutableMapping
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_map

Hooks = MutableMapping[int, Callable[[Any], Any]]


class _Versioned(Tensor):
    """Its version counts the writes through all its views and their `.data`. NumPy may only read it."""

    data: Any = property(Tensor.detach, Tensor.copy_)

    @classmethod
    def __torch_function__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        given: list[tuple[Tensor, Tensor]] = []

        def unwrap(value: Any) -> Any:
            if not isinstance(value, cls):
                return value
            given.append((value, value.as_subclass(Tensor)))
            return given[-1][1]

        def wrap(value: Any) -> Any:
            for ours, plain in given:
                if value is plain:
                    return ours
                if type(value) is Tensor and torch._C._is_alias_of(value, plain):
                    return value.as_subclass(cls)
            if isinstance(value, np.ndarray) and not value.flags.owndata:
                value.flags.writeable = False
            return value

        with torch._C.DisableTorchFunctionSubclass():
            args, kwargs = tree_map(unwrap, (args, kwargs or {}))
            result = func(*args, **kwargs)
            return type(result)(map(wrap, result)) if type(result) in (tuple, list) else wrap(result)


class _WatchedHook:
    def __init__(self, hook: Callable[[Any], Any]) -> None:
        self.hook = hook

    @torch.compiler.disable
    def __call__(self, given: Tensor | tuple[Tensor | None] | None) -> None:
        """A hook on the stand-in's node of the graph gets and returns a tuple."""
        grad = given[0] if isinstance(given, tuple) else given
        grad = None if grad is None else grad.as_subclass(_Versioned)
        version = None if grad is None else grad._version
        result = self.hook((grad,) if isinstance(given, tuple) else grad)
        # A `None` within a tuple drops the gradient.
        new = grad if result is None else result[0] if isinstance(given, tuple) else result
        if grad is not None and (grad._version != version or new is not grad):
            raise RuntimeError(
                "the rows got nothing from this pass, because a hook has changed the gradient of their "
                "stand_in; leave that parameter out of register_hook, and clip with torch.nn.utils after "
                "attach, or put the hook on the module's output"
            )


def hooks_before(node: Any) -> Hooks:
    """PyTorch shows them only through the handle of one."""
    with node.register_prehook(lambda _: None) as handle:
        hooks: Hooks = handle.hooks_dict_ref()
    return hooks


def watch(hooks: Hooks) -> None:
    for key, hook in list(hooks.items()):
        if not isinstance(hook, _WatchedHook):
            hooks[key] = _WatchedHook(hook)
