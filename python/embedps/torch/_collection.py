"""Many features over many tables, with one pull for all of them.

It reads TorchRec's `KeyedJaggedTensor` through its public methods alone, so TorchRec need not be installed.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor

from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._table import Table
from embedps.torch._link import Link
from embedps.torch._modules import RemoteModule, check_mode, flat_ids, pool


class KeyedTensor:
    """The features' pooled rows side by side. It is read as TorchRec's class of this name is."""

    def __init__(self, pooled: Mapping[str, Tensor]) -> None:
        self._dims = {feature: tensor.shape[1] for feature, tensor in pooled.items()}
        self._values = torch.cat(list(pooled.values()), dim=1)

    def values(self) -> Tensor:
        """Returns `[bags, the sum of the features' dims]`."""
        return self._values

    def keys(self) -> list[str]:
        return list(self._dims)

    def length_per_key(self) -> list[int]:
        return list(self._dims.values())

    def to_dict(self) -> dict[str, Tensor]:
        return dict(zip(self._dims, self._values.split(self.length_per_key(), dim=1), strict=True))

    def __getitem__(self, feature: str) -> Tensor:
        return self.to_dict()[feature]


class _Bags(NamedTuple):
    ids: Tensor
    offsets: Tensor | None = None
    weights: Tensor | None = None


class EmbeddingBagCollection(RemoteModule):
    """An `EmbeddingBag` for each feature, for the price of one: a step makes one pull and one push.

    It takes a `KeyedJaggedTensor`, or a mapping from each feature to what `EmbeddingBag` takes: IDs
    `[bags, length]`, or `(ids, offsets)`, or `(ids, offsets, per_sample_weights)`. It ignores other features
    in its input, and returns a `KeyedTensor` in the order of `tables`. The other arguments are as for
    `Embedding`.

    Args:
        tables: Each feature's table. Features may share one, and then a row that both use is pulled once.
        mode: "sum", "mean" or "max", for all features or by feature.
        is_weighted: Multiply each row by its weight in the `KeyedJaggedTensor`.

    Examples:
        >>> import torch, embedps.torch
        >>> users, videos = client.table("users", dim=4), client.table("videos", dim=8)
        >>> bags = embedps.torch.EmbeddingBagCollection({"user": users, "shown": videos, "watched": videos})
        >>> pooled = bags({
        ...     "user": torch.tensor([[1], [2]]),
        ...     "shown": torch.tensor([[7], [42]]),
        ...     "watched": (torch.tensor([42, 8, 9]), torch.tensor([0, 1])),
        ... })
        >>> pooled.values().shape, pooled["watched"].shape
        (torch.Size([2, 20]), torch.Size([2, 8]))
    """

    def __init__(
        self,
        tables: Mapping[str, Table],
        mode: str | Mapping[str, str] = "sum",
        *,
        is_weighted: bool = False,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(Link(tables.values(), gradient_scale, timeout))
        modes = dict.fromkeys(tables, mode) if isinstance(mode, str) else mode
        if set(modes) != set(tables):
            raise ValueError(f"mode must name the features {list(tables)}, not {list(modes)}")
        self.modes = {feature: check_mode(modes[feature]) for feature in tables}
        self.is_weighted = is_weighted

    @property
    def tables(self) -> dict[str, Table]:
        """Each feature's table."""
        return dict(zip(self.modes, self._link.tables, strict=True))

    def extra_repr(self) -> str:
        tables = self.tables.items()
        return "\n".join(f"{key}: {table.name!r}, {table.dim}, {self.modes[key]}" for key, table in tables)

    @torch.compiler.disable
    def forward(self, features: Any) -> KeyedTensor:
        bags, by_table = self._bags(features), self._features_by_table()
        distinct, places = {}, {}
        for table, ids in self._join(bags).items():
            distinct[table], joined = torch.unique(ids, return_inverse=True)
            sizes = [bags[feature].ids.numel() for feature in by_table[table]]
            places.update(
                {key: (table, part) for key, part in zip(by_table[table], joined.split(sizes), strict=True)}
            )
        rows = self._link.pull(distinct, self.training)
        pooled = {}
        for feature, (ids, offsets, weights) in bags.items():
            table, part = places[feature]
            pooled[feature] = pool(part.view(ids.shape), rows[table], offsets, weights, self.modes[feature])
        return KeyedTensor(pooled)

    def _ids_by_table(self, ids: Any) -> dict[Table, Tensor]:
        return self._join(self._bags(ids))

    def _join(self, bags: Mapping[str, _Bags]) -> dict[Table, Tensor]:
        groups = self._features_by_table().items()
        return {table: torch.cat([flat_ids(bags[key].ids) for key in keys]) for table, keys in groups}

    def _features_by_table(self) -> dict[Table, list[str]]:
        groups: dict[Table, list[str]] = {}
        for feature, table in self.tables.items():
            groups.setdefault(table, []).append(feature)
        return groups

    def _bags(self, features: Any) -> dict[str, _Bags]:
        if not isinstance(features, Mapping) and not hasattr(features, "to_dict"):
            raise TypeError(f"expected a KeyedJaggedTensor or a mapping, not {type(features).__name__}")
        given = features if isinstance(features, Mapping) else features.to_dict()
        if missing := [feature for feature in self.modes if feature not in given]:
            raise ValueError(f"the input lacks the features {missing}; it has {list(given)}")
        return {feature: self._read(given[feature]) for feature in self.modes}

    def _read(self, value: Any) -> _Bags:
        if isinstance(value, Tensor):
            return _Bags(value)
        # A DataLoader turns tuples into lists.
        if isinstance(value, tuple | list):
            return _Bags(*value)
        weights = value.weights_or_none() if self.is_weighted else None
        if self.is_weighted and weights is None:
            raise ValueError("is_weighted is set, but the KeyedJaggedTensor has no weights")
        return _Bags(value.values(), value.offsets()[:-1], weights)
