"""Many features over many tables, with one pull for all of them.

It reads TorchRec's `KeyedJaggedTensor` through its public methods alone, so TorchRec need not be installed.
"""

from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import functional

from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._client import Client
from embedps._table import Table
from embedps.torch._devices import to_device
from embedps.torch._link import Link
from embedps.torch._modules import RemoteModule, check_mode, pool, signed_ids
from embedps.torch._pulling import Lookup
from embedps.torch._torchrec import (
    Configured,
    KeyedTensor,
    TableConfig,
    bags_of_samples,
    open_tables,
    select_bags,
    side_by_side,
)


class _Bags(NamedTuple):
    ids: Tensor
    offsets: Tensor | None = None
    weights: Tensor | None = None


class _Collection(RemoteModule):
    def __init__(
        self,
        tables: Mapping[str, Table],
        push_on_backward: bool,
        gradient_scale: float | None,
        timeout: float,
    ) -> None:
        super().__init__(Link(tables.values(), push_on_backward, gradient_scale, timeout))
        # For each key of the output, the feature that it is made from.
        self._features = {key: key for key in tables}
        self._configs: list[Any] = [
            TableConfig(table.name, table.dim, keys) for table, keys in self._keys_by_table().items()
        ]

    def _configure(self, outputs: Mapping[str, tuple[str, Configured]]) -> None:
        self._features = {key: feature for key, (feature, _) in outputs.items()}
        self._link.configured = list(dict.fromkeys(it for _, it in outputs.values()))
        self._configs = [it.config for it in self._link.configured]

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


class EmbeddingBagCollection(_Collection):
    """An `EmbeddingBag` for each feature, for the price of one: a step makes one pull and one push.

    It takes a `KeyedJaggedTensor`, or a mapping from each feature to what `EmbeddingBag` takes: IDs
    `[bags, length]`, or `(ids, offsets)`, or `(ids, offsets, per_sample_weights)`. It ignores other features
    in its input, and returns a `KeyedTensor` in the order of `tables`. The other arguments are as for
    `Embedding`.

    Args:
        tables: Each feature's table. Features may share one, and then a row that both use is pulled once.
        mode: "sum", "mean" or "max", for all features or by feature.
        is_weighted: Requires weights in a `KeyedJaggedTensor`. Those that it has are applied either way, as
            in TorchRec's sharded collection.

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
        push_on_backward: bool = False,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(tables, push_on_backward, gradient_scale, timeout)
        modes = dict.fromkeys(tables, mode) if isinstance(mode, str) else mode
        if set(modes) != set(tables):
            raise ValueError(f"mode must name the features {list(tables)}, not {list(modes)}")
        self.modes = {feature: check_mode(modes[feature]) for feature in tables}
        self._is_weighted = is_weighted

    @classmethod
    def from_configs(
        cls,
        client: Client,
        configs: Iterable[Any],
        *,
        prefix: str = "",
        is_weighted: bool = False,
        push_on_backward: bool = False,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
        **definition: Any,
    ) -> "EmbeddingBagCollection":
        """Creates or opens a table for each of TorchRec's `EmbeddingBagConfig`s.

        It takes their names, dimensions, features, pooling and initial values. `num_embeddings` sets only the
        range of those values, and `data_type` is ignored.

        Args:
            prefix: Comes before each config's name in the name of its table. Collections whose configs have
                the same names need different ones.
            definition: For `Client.table`, such as `optimizer=`.
        """
        outputs = open_tables(client, list(configs), prefix, definition)
        tables = {key: it.table for key, (_, it) in outputs.items()}
        modes = {key: it.config.pooling.name.lower() for key, (_, it) in outputs.items()}
        new = cls(
            tables,
            modes,
            is_weighted=is_weighted,
            push_on_backward=push_on_backward,
            gradient_scale=gradient_scale,
            timeout=timeout,
        )
        new._configure(outputs)
        return new

    def embedding_bag_configs(self) -> list[Any]:
        """For each table, at least its `name`, `embedding_dim` and `feature_names`, as in TorchRec."""
        return self._configs

    def is_weighted(self) -> bool:
        return self._is_weighted

    @torch.compiler.disable
    def forward(self, features: Any) -> KeyedTensor:
        inputs, samples, pooled = self._inputs(features), bags_of_samples(features), {}
        bags = {key: self._read(key, value) for key, value in inputs.items()}
        for key, (places, rows) in self._rows(inputs).items():
            _, offsets, weights = bags[key]
            pooled[key] = pool(places, rows, offsets, weights, self.modes[key])
            if samples:
                chosen = to_device(samples[self._features[key]], rows.device)
                pooled[key] = pooled[key].index_select(0, chosen)
        return side_by_side(pooled, self.stand_in.dtype, features)

    def _read(self, key: str, value: Any) -> _Bags:
        if isinstance(value, Tensor):
            return _Bags(value)
        if isinstance(value, tuple | list):
            return _Bags(*value)
        weights = value.weights_or_none()
        if self._is_weighted and weights is None:
            raise ValueError("is_weighted is set, but the KeyedJaggedTensor has no weights")
        if weights is not None and self.modes[key] != "sum":
            # TorchRec divides by the number of IDs or by the sum of the weights, depending on the sharding.
            raise ValueError(
                f"the KeyedJaggedTensor has weights, but {key!r} is pooled by {self.modes[key]}; pool it by "
                "sum and normalize the weights, or give this collection a batch without weights"
            )
        return _Bags(value.values(), value.offsets()[:-1], weights)


class EmbeddingCollection(_Collection):
    """An `Embedding` for each feature, for sequences: it pools nothing. A step makes one pull and one push.

    It takes what `EmbeddingBagCollection` takes, and returns a dict. A `KeyedJaggedTensor`'s feature gives a
    `JaggedTensor` of rows, as in TorchRec, and one whose IDs are a tensor gives `[*shape, dim]`.

    Args:
        need_indices: Each `JaggedTensor` has its IDs as its weights, as in TorchRec.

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
        need_indices: bool = False,
        push_on_backward: bool = False,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(tables, push_on_backward, gradient_scale, timeout)
        self._need_indices = need_indices

    @classmethod
    def from_configs(
        cls,
        client: Client,
        configs: Iterable[Any],
        *,
        prefix: str = "",
        need_indices: bool = False,
        push_on_backward: bool = False,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
        **definition: Any,
    ) -> "EmbeddingCollection":
        """As `EmbeddingBagCollection.from_configs`, for TorchRec's `EmbeddingConfig`s."""
        outputs = open_tables(client, list(configs), prefix, definition)
        tables = {key: it.table for key, (_, it) in outputs.items()}
        new = cls(
            tables,
            need_indices=need_indices,
            push_on_backward=push_on_backward,
            gradient_scale=gradient_scale,
            timeout=timeout,
        )
        new._configure(outputs)
        return new

    def embedding_configs(self) -> list[Any]:
        """As `EmbeddingBagCollection.embedding_bag_configs`."""
        return self._configs

    def embedding_dim(self) -> int:
        """That of all its tables, as in TorchRec."""
        dims = {table.dim for table in self.tables.values()}
        if len(dims) > 1:
            raise ValueError(f"the tables have the dims {sorted(dims)}; read each in embedding_configs()")
        return dims.pop()

    def need_indices(self) -> bool:
        return self._need_indices

    @torch.compiler.disable
    def forward(self, features: Any) -> dict[str, Any]:
        inputs, samples, outputs = self._inputs(features), bags_of_samples(features), {}
        for key, (places, rows) in self._rows(inputs).items():
            if isinstance(inputs[key], Tensor | tuple | list):
                outputs[key] = self._expand(places, rows)
            else:
                bags = samples[self._features[key]] if samples else None
                outputs[key] = self._jagged(inputs[key], bags, places, rows)
        return outputs

    def _expand(self, places: Tensor, rows: Tensor) -> Tensor:
        return functional.embedding(places, rows).to(self.stand_in.dtype)

    def _jagged(self, given: Any, bags: Tensor | None, places: Tensor, rows: Tensor) -> Any:
        ids, lengths = given.values(), given.lengths()
        if bags is not None:
            lengths, chosen = select_bags(lengths, bags)
            ids, places = signed_ids(ids)[chosen], places[to_device(chosen, rows.device)]
        return type(given)(
            values=self._expand(places, rows),
            lengths=to_device(lengths, rows.device),
            weights=to_device(ids, rows.device) if self._need_indices else None,
        )
