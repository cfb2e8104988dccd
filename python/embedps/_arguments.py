"""Checks arguments, and puts them in the one form that the native module takes.

An array that is in that form already is not copied, and no conversion loses anything.
"""

import operator
import sys
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from embedps._timeouts import Timeout, WhileServing

DEFAULT_TIMEOUT_S = WhileServing(30.0)
# For the calls that leave out what is late, whose callers have chosen not to wait for a busy shard.
AVAILABLE_TIMEOUT_S = 30.0

Ids = NDArray[np.uint64]
Rows = NDArray[np.float32]
Mask = NDArray[np.bool_]

_SEQUENCES = list, tuple, range
_INT64, _UINT64, _FLOAT32 = np.dtype(np.int64), np.dtype(np.uint64), np.dtype(np.float32)


def as_ids(ids: ArrayLike) -> Ids:
    """Negative IDs are read as the bits of an int64."""
    array = _from_integers(ids) if isinstance(ids, _SEQUENCES) else np.asarray(ids)
    if (kind := array.dtype.kind) not in "iu":
        raise TypeError(f"IDs must be integers, not {array.dtype}")
    if array.itemsize < 8 or (isinstance(ids, _SEQUENCES) and ids):
        _refuse_narrowed(ids[0] if isinstance(ids, _SEQUENCES) else ids)
    if array.ndim != 1:
        raise ValueError(f"IDs must have one dimension, not the shape {array.shape}; flatten them")
    return _plain(array, _INT64).view(_UINT64) if kind == "i" else _plain(array, _UINT64)


def _refuse_narrowed(ids: Any) -> None:
    """By default, JAX cuts whatever it is given to 32 bits, with no error."""
    of_jax: Any = getattr(sys.modules.get("jax"), "Array", ())
    if isinstance(ids, of_jax) and ids.dtype.itemsize < 8:
        raise TypeError(
            "these IDs are in a JAX array of at most 32 bits, which may have cut them; keep the IDs in "
            "NumPy, outside jit, or turn jax_enable_x64 on. If all are below 2**31, give np.asarray(ids)"
        )


def _plain(array: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Contiguous and aligned. With hundreds of tables, `np.require` would take a third of a small step."""
    flags = array.flags
    is_plain = array.dtype == dtype and flags.c_contiguous and flags.aligned
    return array if is_plain else array.astype(dtype, order="C")


def _from_integers(values: Any) -> Ids:
    # NumPy would make floats of a list that has both small and very large integers.
    try:
        integers = [operator.index(value) for value in values]
    except TypeError as error:
        raise TypeError(f"IDs must be a flat sequence of integers: {error}") from None
    if integers and not -(2**63) <= min(integers) <= max(integers) < 2**64:
        raise ValueError("IDs must fit in 64 bits")
    return np.array([integer % 2**64 for integer in integers], dtype=np.uint64)


def as_gradients(gradients: ArrayLike, count: int, dim: int, what: str = "gradients") -> Rows:
    array = np.asarray(gradients)
    if array.dtype != _FLOAT32:
        raise TypeError(f"{what} must be float32, not {array.dtype}; convert them with .astype(np.float32)")
    if array.shape != (count, dim):
        raise ValueError(f"{what} must have the shape {(count, dim)}, a row for each ID, not {array.shape}")
    return _plain(array, _FLOAT32)


def as_batch(batch: int | None) -> int | None:
    if batch is not None and not 0 <= (batch := operator.index(batch)) < 2**63 - 1:
        raise ValueError(f"batch must be from 0 to 2**63 - 2, not {batch}")
    return batch


def as_timeout(timeout: Timeout | None, default: Timeout = DEFAULT_TIMEOUT_S) -> Timeout:
    if timeout is None:
        return default
    if isinstance(timeout, WhileServing):
        return timeout
    if not timeout >= 0:
        raise ValueError(f"timeout must be a number of seconds, at least 0, not {timeout}")
    return float(timeout)


def as_seconds(timeout: Timeout | None, default: Timeout = DEFAULT_TIMEOUT_S) -> float:
    """For a call that waits for no pull and no push, and for one whose timeout bounds only a stall."""
    return float(as_timeout(timeout, default))


def as_addresses(text: str) -> list[str]:
    addresses = [address.strip() for address in text.split(",") if address.strip()]
    if not addresses:
        raise ValueError("no address: pass 'host:port,...' to connect(), or set EMBEDPS_ADDRESS")
    for address in addresses:
        host, _, port = address.rpartition(":")
        if not (host and port.isdecimal() and 0 < int(port) < 2**16):
            raise ValueError(f"the address {address!r} is not of the form host:port")
    return addresses
