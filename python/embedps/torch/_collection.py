"""Many features over many tables, with one pull for all of them.

It reads TorchRec's `KeyedJaggedTensor` through its public methods alone, so TorchRec need not be installed.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import functional

from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._client import Client
from embedps._definitions import Uniform
from embedps._table import Table
from embedps.torch._devices import to_device
from embedps.torch._link import Link
from embedps.torch._modules import RemoteModule, check_mode, pool, signed_ids
from embedps.torch._pulling import Lookup


class KeyedTensor:
    """The features' pooled rows side by side. It is read as TorchRec's class of this name is."""

    def __init__(self, pooled: Mapping[str, Tensor], dtype: torch.dtype | None = None) -> None:
        self._dims = {feature: tensor.shape[1] for feature, tensor in pooled.items()}
        self._values = torch.cat(list(pooled.values()), dim=1).to(dtype=dtype)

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


@dataclass
class TableConfig:
    """What models read of TorchRec's `EmbeddingBagConfig` and `EmbeddingConfig`."""

    name: str
    embedding_dim: int
    feature_names: list[str]

    def num_features(self) -> int:
        return len(self.feature_names)


class _Collection(RemoteModule):
    def __init__(self, tables: Mapping[str, Table], gradient_scale: float | None, timeout: float) -> None:
        super().__init__(Link(tables.values(), gradient_scale, timeout))
        # For each key of the output, the feature that it is made from.
        self._features = {key: key for key in tables}
        self._configs: list[Any] = [
            TableConfig(table.name, table.dim, keys) for table, keys in self._keys_by_table().items()
        ]

    @property
    def tables(self) -> dict[str, Table]:
        """Each feature's table."""
        return dict(zip(self._features, self._link.tables, strict=True))

    def extra_repr(self) -> str:
        return "\n".join(f"{key}: {table.name!r}, {table.dim}" for key, table in self.tables.items())

    def _keys_by_table(self) -> dict[Table, list[str]]:
        groups: dict[Table, list[str]] = {}
        for key, table in self.tables.items():
            groups.setdefault(table, []).append(key)
        return groups

    def _inputs(self, features: Any) -> dict[str, Any]:
        if not isinstance(features, Mapping) and not hasattr(features, "to_dict"):
            raise TypeError(f"expected a KeyedJaggedTensor or a mapping, not {type(features).__name__}")
        given = features if isinstance(features, Mapping) else features.to_dict()
        if missing := [feature for feature in self._features.values() if feature not in given]:
            raise ValueError(f"the input lacks the features {missing}; it has {list(given)}")
        return {key: given[feature] for key, feature in self._features.items()}

    def _lookups(self, input: Any) -> list[Lookup]:
        ids = {key: _ids_of(value) for key, value in self._inputs(input).items()}
        return self._describe((table, _join(ids, keys)) for table, keys in self._keys_by_table().items())

    def _rows(self, inputs: Mapping[str, Any]) -> dict[str, tuple[Tensor, Tensor]]:
        """For each key, its IDs' places among the rows, and the rows."""
        ids, rows = {key: _ids_of(value) for key, value in inputs.items()}, {}
        groups = self._keys_by_table()
        lookups = self._describe((table, _join(ids, keys)) for table, keys in groups.items())
        for keys, found in zip(groups.values(), self._find(lookups), strict=True):
            if len(keys) == 1:
                rows[keys[0]] = found.places, found.rows
                continue
            for key, places in zip(keys, found.places.split([ids[key].numel() for key in keys]), strict=True):
                rows[key] = places.view(ids[key].shape), found.rows
        return {key: rows[key] for key in inputs}


def _ids_of(value: Any) -> Tensor:
    if not isinstance(value, Tensor):
        # A DataLoader turns tuples into lists.
        value = value[0] if isinstance(value, tuple | list) else value.values()
    return signed_ids(value)


def _join(ids: Mapping[str, Tensor], keys: list[str]) -> Tensor:
    return ids[keys[0]] if len(keys) == 1 else torch.cat([ids[key].reshape(-1) for key in keys])


class _Output(NamedTuple):
    feature: str
    table: Table
    config: Any


def _open(client: Client, configs: list[Any], definition: Mapping[str, Any]) -> dict[str, _Output]:
    """By the keys that TorchRec gives them: "feature@table" for a feature that several tables read."""
    for config in configs:
        config.feature_names = config.feature_names or [config.name]
    features = [feature for config in configs for feature in config.feature_names]
    outputs = {}
    for config in configs:
        init: dict[str, Any] = {} if "init" in definition else {"init": _init_of(config)}
        table = client.table(config.name, config.embedding_dim, **init, **definition)
        for feature in config.feature_names:
            key = feature if features.count(feature) == 1 else f"{feature}@{config.name}"
            outputs[key] = _Output(feature, table, config)
    return outputs


def _init_of(config: Any) -> Uniform:
    init = config.init_fn
    if not (isinstance(init, partial) and init.func is torch.nn.init.uniform_ and not init.args):
        raise ValueError(f"the servers cannot run the init_fn of {config.name!r}; give init= instead")
    return Uniform(init.keywords.get("a", 0.0), init.keywords.get("b", 1.0))


class EmbeddingBagCollection(_Collection):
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
        super().__init__(tables, gradient_scale, timeout)
        modes = dict.fromkeys(tables, mode) if isinstance(mode, str) else mode
        if set(modes) != set(tables):
            raise ValueError(f"mode must name the features {list(tables)}, not {list(modes)}")
        self.modes = {feature: check_mode(modes[feature]) for feature in tables}
        self.is_weighted = is_weighted

    @classmethod
    def from_configs(
        cls,
        client: Client,
        configs: Iterable[Any],
        *,
        is_weighted: bool = False,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
        **definition: Any,
    ) -> "EmbeddingBagCollection":
        """Creates or opens a table for each of TorchRec's `EmbeddingBagConfig`s.

        It takes their names, dimensions, features, pooling and initial values. `num_embeddings` sets only the
        range of those values, and `data_type` is ignored.

        Args:
            definition: For `Client.table`, such as `optimizer=`.
        """
        configs = list(configs)
        outputs = _open(client, configs, definition)
        tables = {key: output.table for key, output in outputs.items()}
        modes = {key: output.config.pooling.name.lower() for key, output in outputs.items()}
        new = cls(tables, modes, is_weighted=is_weighted, gradient_scale=gradient_scale, timeout=timeout)
        new._features, new._configs = {key: output.feature for key, output in outputs.items()}, configs
        return new

    def embedding_bag_configs(self) -> list[Any]:
        """For each table, at least its `name`, `embedding_dim` and `feature_names`, as in TorchRec."""
        return self._configs

    @torch.compiler.disable
    def forward(self, features: Any) -> KeyedTensor:
        inputs, pooled = self._inputs(features), {}
        bags = {key: self._read(value) for key, value in inputs.items()}
        for key, (places, rows) in self._rows(inputs).items():
            _, offsets, weights = bags[key]
            pooled[key] = pool(places, rows, offsets, weights, self.modes[key])
        # A deduplicated batch has each bag once, and says which one each sample has.
        if inverse := getattr(features, "inverse_indices_or_none", lambda: None)():
            bags_of_samples = dict(zip(*inverse, strict=True))
            for key, it in pooled.items():
                pooled[key] = it.index_select(0, bags_of_samples[self._features[key]].to(it.device))
        return KeyedTensor(pooled, self.stand_in.dtype)

    def _read(self, value: Any) -> _Bags:
        if isinstance(value, Tensor):
            return _Bags(value)
        if isinstance(value, tuple | list):
            return _Bags(*value)
        weights = value.weights_or_none() if self.is_weighted else None
        if self.is_weighted and weights is None:
            raise ValueError("is_weighted is set, but the KeyedJaggedTensor has no weights")
        return _Bags(value.values(), value.offsets()[:-1], weights)


class EmbeddingCollection(_Collection):
    """An `Embedding` for each feature, for sequences: it pools nothing. A step makes one pull and one push.

    It takes what `EmbeddingBagCollection` takes, and returns a dict. A `KeyedJaggedTensor`'s feature gives a
    `JaggedTensor` of rows, as in TorchRec, and one whose IDs are a tensor gives `[*shape, dim]`.

    Examples:
        >>> import torch, embedps.torch
        >>> videos = client.table("videos", dim=8)
        >>> sequences = embedps.torch.EmbeddingCollection({"shown": videos, "watched": videos})
        >>> sequences({"shown": torch.tensor([7]), "watched": torch.tensor([[42, 8, 9]])})["watched"].shape
        torch.Size([1, 3, 8])
    """

    def __init__(
        self,
        tables: Mapping[str, Table],
        *,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(tables, gradient_scale, timeout)

    @classmethod
    def from_configs(
        cls,
        client: Client,
        configs: Iterable[Any],
        *,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
        **definition: Any,
    ) -> "EmbeddingCollection":
        """As `EmbeddingBagCollection.from_configs`, for TorchRec's `EmbeddingConfig`s."""
        configs = list(configs)
        outputs = _open(client, configs, definition)
        tables = {key: output.table for key, output in outputs.items()}
        new = cls(tables, gradient_scale=gradient_scale, timeout=timeout)
        new._features, new._configs = {key: output.feature for key, output in outputs.items()}, configs
        return new

    def embedding_configs(self) -> list[Any]:
        """As `EmbeddingBagCollection.embedding_bag_configs`."""
        return self._configs

    @torch.compiler.disable
    def forward(self, features: Any) -> dict[str, Any]:
        inputs, outputs = self._inputs(features), {}
        for key, (places, rows) in self._rows(inputs).items():
            given, values = inputs[key], functional.embedding(places, rows).to(self.stand_in.dtype)
            if isinstance(given, Tensor | tuple | list):
                outputs[key] = values
            else:
                outputs[key] = type(given)(values=values, lengths=to_device(given.lengths(), values.device))
        return outputs
