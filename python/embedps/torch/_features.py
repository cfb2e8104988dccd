"""Reads a collection's input, and joins the bags of several features so that one kernel pools them all.

TorchRec's `KeyedJaggedTensor` is read through its public methods alone, so TorchRec need not be installed.
"""

from collections.abc import Iterable, Mapping
from functools import lru_cache
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embedps.torch._devices import original_of, to_device
from embedps.torch._modules import signed_ids

Names = tuple[str, ...]


class Bags(NamedTuple):
    """Those of several features, one feature after the other."""

    offsets: Tensor
    weights: Tensor | None
    # How many bags each feature has.
    counts: list[int]


def read(batch: Any, names: Iterable[str]) -> "Mapped | Keyed":
    if not isinstance(batch, Mapping) and not hasattr(batch, "length_per_key"):
        raise TypeError(f"expected a KeyedJaggedTensor or a mapping, not {type(batch).__name__}")
    if not set(keys := batch.keys()).issuperset(names):
        missing = [it for it in names if it not in keys]
        raise ValueError(f"the input lacks the features {missing}; it has {list(keys)}")
    return Mapped(batch) if isinstance(batch, Mapping) else Keyed(batch)


class Keyed:
    """A `KeyedJaggedTensor`. Features that are neighbours in it are read as one piece."""

    def __init__(self, batch: Any) -> None:
        self._batch, self._keys = batch, tuple(batch.keys())

    def ids(self, names: Names) -> tuple[list[Tensor], list[int]]:
        """Also returns how many each feature has."""
        values = signed_ids(original_of(self._batch.values()))
        return self._pieces(values, names), self._pick(self._batch.length_per_key(), names)

    def bags(self, names: Names, _: NDArray[np.int64], device: torch.device) -> Bags:
        batch, parts, done = self._batch, [], 0
        counts, starts = batch.stride_per_key(), batch.offset_per_key()
        firsts = [0, *accumulate(counts)]
        for first, end in _spans(self._keys, names):
            offsets, shift = (
                to_device(batch.offsets()[firsts[first] : firsts[end]], device),
                done - starts[first],
            )
            parts.append(offsets + shift if shift else offsets)
            done += starts[end] - starts[first]
        if (weights := batch.weights_or_none()) is not None:
            weights = _join(self._pieces(weights, names))
        return Bags(_join(parts).int(), weights, self._pick(counts, names))

    def weighted(self, names: Names) -> dict[str, bool]:
        """Whether those that came in TorchRec's classes have weights. One may stand for others like it."""
        return {names[0]: self._batch.weights_or_none() is not None}

    def _pieces(self, values: Tensor, names: Names) -> list[Tensor]:
        starts = self._batch.offset_per_key()
        return [values[starts[first] : starts[end]] for first, end in _spans(self._keys, names)]

    def _pick(self, by_key: list[int], names: Names) -> list[int]:
        return [it for first, end in _spans(self._keys, names) for it in by_key[first:end]]


@lru_cache(maxsize=1024)
def _spans(keys: Names, names: Names) -> list[tuple[int, int]]:
    """The names as ranges of the keys."""
    positions, spans = {key: nth for nth, key in enumerate(keys)}, list[tuple[int, int]]()
    for nth in map(positions.__getitem__, names):
        spans.append((spans.pop()[0] if spans and spans[-1][1] == nth else nth, nth + 1))
    return spans


class Mapped:
    """A mapping from each feature to IDs, to what `EmbeddingBag` takes, or to a `JaggedTensor`."""

    def __init__(self, batch: Mapping[str, Any]) -> None:
        self._batch = batch

    def ids(self, names: Names) -> tuple[list[Tensor], list[int]]:
        ids = [signed_ids(_parts(self._batch[name])[0]) for name in names]
        return ids, [it.numel() for it in ids]

    def bags(self, names: Names, starts: NDArray[np.int64], device: torch.device) -> Bags:
        """`starts` has the start of each feature's IDs, and then their end."""
        given = [_parts(self._batch[name]) for name in names]
        parts = [_offsets(name, it[0], it[1]) for name, it in zip(names, given, strict=True)]
        counts = [len(it) for it in parts]
        offsets = np.concatenate([*parts, starts[-1:]])
        offsets[:-1] += starts[:-1].repeat(counts)
        # Otherwise a bag would take the IDs of another feature.
        if (falls := offsets[1:] < offsets[:-1]).any():
            name = names[np.searchsorted(np.cumsum(counts), falls.argmax(), "right")]
            raise ValueError(f"the offsets of {name!r} must not fall, nor exceed its number of IDs")
        weights = None
        if any(it[2] is not None for it in given):
            weights = _join(
                [_weights(name, it[0], it[2], device) for name, it in zip(names, given, strict=True)]
            )
        return Bags(torch.from_numpy(offsets[:-1].astype(np.int32)), weights, counts)

    def weighted(self, names: Names) -> dict[str, bool]:
        given = zip(names, map(self._batch.__getitem__, names), strict=True)
        return {name: it.weights_or_none() is not None for name, it in given if not isinstance(it, _PLAIN)}


# A DataLoader turns tuples into lists.
_PLAIN = tuple, list, Tensor


def _parts(value: Any) -> tuple[Any, ...]:
    """A feature's IDs, offsets and weights."""
    if not isinstance(value, _PLAIN):
        return value.values(), value.offsets()[:-1], value.weights_or_none()
    return (*value, None, None) if isinstance(value, (tuple, list)) else (value, None, None)


def _offsets(name: str, ids: Tensor, given: Tensor | None) -> Any:
    if given is None and ids.dim() == 2:
        return np.arange(len(ids)) * ids.shape[1]
    if given is not None and ids.dim() == 1:
        offsets = given.numpy() if given.is_cpu else given.cpu().numpy()
        if (
            offsets.ndim == 1
            and offsets.dtype.kind == "i"
            and (offsets[0] if len(offsets) else len(ids)) == 0
        ):
            return offsets
    raise ValueError(
        f"{name!r} must be IDs [bags, length], or flat IDs and integer offsets that start with 0"
    )


def _weights(name: str, ids: Tensor, given: Tensor | None, device: torch.device) -> Tensor:
    if given is None:
        return torch.ones(ids.numel(), dtype=torch.float32, device=device)
    if given.shape != ids.shape:
        raise ValueError(f"the weights of {name!r} must have the shape of its IDs, {tuple(ids.shape)}")
    return to_device(given.float(), device).reshape(-1)


def _join(parts: list[Tensor]) -> Tensor:
    return parts[0] if len(parts) == 1 else torch.cat(parts)
