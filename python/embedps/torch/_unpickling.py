"""Reads the pickles of a checkpoint, which whoever can write to its folder may have made."""

import dataclasses
import io
import pickle
import re
import zipfile
from pathlib import PurePath
from typing import Any, ClassVar

import numpy as np
import torch

# All that the file `.metadata` is made of, but for dtypes and a path.
_DESCRIPTIONS = {
    "torch": {"Size"},
    "torch.serialization": {"_get_layout"},
    "torch.distributed.checkpoint.filesystem": {"_StorageInfo"},
    "torch.distributed.checkpoint.metadata": {
        "BytesStorageMetadata",
        "ChunkStorageMetadata",
        "Metadata",
        "MetadataIndex",
        "StorageMeta",
        "TensorProperties",
        "TensorStorageMetadata",
        "_MEM_FORMAT_ENCODING",
    },
}


def read_metadata(data: bytes) -> Any:
    return _Metadata(io.BytesIO(data)).load()


def read_plain(data: bytes, device: str | None = None) -> Any:
    """As `torch.load` with `weights_only`, but it also takes NumPy's numbers, as a schedule's rate may be."""
    try:
        return torch.load(io.BytesIO(data), device, weights_only=True)
    except pickle.UnpicklingError:
        try:
            with zipfile.ZipFile(io.BytesIO(data)) as archive:
                return _Numbers(io.BytesIO(archive.read("archive/data.pkl"))).load()
        except Exception as error:
            raise pickle.UnpicklingError(str(error)) from error


class _Guarded(pickle._Unpickler):
    """A pickle can set the attributes of whatever it may name, classes too. Only this unpickler shows it."""

    stack: list[Any]

    def needs_state(self, target: Any, state: Any) -> bool:
        """Raises if the target must not be given it."""
        raise NotImplementedError

    def _build(self) -> None:
        if self.needs_state(*self.stack[-2:]):
            pickle._Unpickler.dispatch[pickle.BUILD[0]](self)  # type: ignore[arg-type]
        else:
            self.stack.pop()

    dispatch: ClassVar[Any] = {**pickle._Unpickler.dispatch, pickle.BUILD[0]: _build}


class _Metadata(_Guarded):
    def find_class(self, module: str, name: str) -> Any:
        if module.partition(".")[0] == "pathlib":
            return PurePath
        is_dtype = module == "torch" and isinstance(vars(torch).get(name), torch.dtype)
        if not is_dtype and name not in _DESCRIPTIONS.get(module, ()):
            raise pickle.UnpicklingError(f".metadata would run {module}.{name}, which no checkpoint needs")
        return super().find_class(module, name)

    def needs_state(self, target: Any, state: Any) -> bool:
        if not dataclasses.is_dataclass(type(target)):
            raise pickle.UnpicklingError(f".metadata would change {target!r}, which no checkpoint needs")
        return True


def _dtype(code: str, *_: Any) -> Any:
    if not re.fullmatch(r"[biufc]\d+", code):
        raise pickle.UnpicklingError(f"{code} is no type of numbers")
    return np.dtype(code)


class _Numbers(_Guarded):
    """NumPy's own functions are not called, since a made-up dtype has them take bytes for pointers."""

    _MAKERS: ClassVar[dict[str, Any]] = {
        "_codecs.encode": lambda text, _: str.encode(text, "latin1"),
        "__builtin__.bytes": lambda: b"",
        "numpy.dtype": _dtype,
        "numpy.ndarray": None,
        "numpy._core.multiarray._reconstruct": lambda *_: np.empty(0),
        "numpy._core.multiarray.scalar": lambda dtype, data: np.frombuffer(data, _dtype(dtype.str[1:]))[0],
    }

    def find_class(self, module: str, name: str) -> Any:
        return self._MAKERS[f"{module}.{name}".replace("numpy.core.", "numpy._core.")]

    def needs_state(self, target: Any, state: Any) -> bool:
        if isinstance(target, np.dtype) and state[1] == target.str[0]:
            return False
        # One that has elements may have lent their memory out.
        if not isinstance(target, np.ndarray) or target.size > 0:
            raise pickle.UnpicklingError(f"it would change {target!r}")
        return True
