"""A hook of the user's on a stand-in sees none of the rows' gradients, so it must change nothing.

What it sees is usually 0, which clipping leaves as it is. So its writes are counted instead. Those to raw
memory cannot be, so it must not take that: its gradient is marked as copy-on-write, and PyTorch removes the
mark whenever it hands out an address to write to.
"""

from collections.abc import Callable, MutableMapping
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map

Hooks = MutableMapping[int, Callable[[Any], Any]]

_RAW_MEMORY = (Tensor.__dlpack__, Tensor.data_ptr, Tensor.__cuda_array_interface__.__get__)

_is_marked = torch._C._is_cow_tensor


def _mark(tensor: Tensor) -> None:
    """The clone ends at once, so the memory never moves. A device that has no such clones gets no mark."""
    with suppress(RuntimeError):
        torch._lazy_clone(tensor)


class _Versioned(Tensor):
    """Its version counts the writes through all its views and their `.data`. NumPy may only read it."""

    data: Any = property(Tensor.detach, Tensor.copy_)

    def __copy__(self) -> Tensor:
        return self.detach()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.clone().__reduce_ex__(protocol)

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
            marked = [plain for _, plain in given if _is_marked(plain) and func not in _RAW_MEMORY]
            result = func(*args, **kwargs)
            # Some that only read remove the mark too.
            for plain in marked:
                _mark(plain)
            return type(result)(map(wrap, result)) if type(result) in (tuple, list) else wrap(result)


class _Writes(TorchDispatchMode):
    """Sees those to an address through any tensor, such as one that was made of a read-only array."""

    def __init__(self, address: int) -> None:
        super().__init__()
        self.address, self.are_seen = address, False

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        arguments, kwargs = func._schema.arguments, kwargs or {}
        given = dict(zip((it.name for it in arguments), args, strict=False)) | kwargs
        written = tree_leaves(
            [given.get(it.name) for it in arguments if it.alias_info and it.alias_info.is_write]
        )
        plain = (it for it in written if type(it) is Tensor and torch._C._has_storage(it))
        self.are_seen |= any(it.data_ptr() == self.address for it in plain)
        return func(*args, **kwargs)


class _WatchedHook:
    def __init__(self, hook: Callable[[Any], Any]) -> None:
        self.hook = hook

    @torch.compiler.disable
    def __call__(self, given: Tensor | tuple[Tensor | None] | None) -> None:
        """A hook on the stand-in's node of the graph gets and returns a tuple."""
        plain = given[0] if isinstance(given, tuple) else given
        if plain is None:
            self.hook(given)
            return
        writes = _Writes(plain.data_ptr())
        _mark(plain)
        grad, version, was_marked = plain.as_subclass(_Versioned), plain._version, _is_marked(plain)
        with writes:
            result = self.hook((grad,) if isinstance(given, tuple) else grad)
        # A `None` within a tuple drops the gradient.
        new = grad if result is None else result[0] if isinstance(given, tuple) else result
        was_taken = writes.are_seen or was_marked != _is_marked(plain)
        # This removes the mark.
        plain.data_ptr()
        if plain._version != version or new is not grad or was_taken:
            raise RuntimeError(
                "the rows got nothing from this pass, because a hook has changed the gradient of their "
                "stand_in, or taken its raw memory; leave that parameter out of register_hook, and clip with "
                "torch.nn.utils after attach, or put the hook on the module's output"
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
