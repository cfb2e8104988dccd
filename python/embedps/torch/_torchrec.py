"""Reads TorchRec's configs and batches, and makes its outputs. TorchRec itself need not be installed.

Where its sharded modules differ from the plain ones, the sharded ones count, since real jobs run those.
"""

import gc
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any
from weakref import WeakSet, WeakValueDictionary

import torch
from torch import Tensor

from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._client import Client
from embedps._definitions import Uniform
from embedps._table import Table
from embedps._timeouts import longest


class KeyedTensor:
    """The features' pooled rows side by side. It is read as TorchRec's class of this name is."""

    def __init__(self, keys: list[str], length_per_key: list[int], values: Tensor) -> None:
        self._dims = dict(zip(keys, length_per_key, strict=True))
        self._values = values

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


def keyed(dims: Mapping[str, int], values: Tensor, batch: Any) -> KeyedTensor:
    """A batch of TorchRec's gets TorchRec's own class, since its other modules read the private parts."""
    jagged = sys.modules.get("torchrec.sparse.jagged_tensor")
    kind = jagged.KeyedTensor if jagged and isinstance(batch, jagged.KeyedJaggedTensor) else KeyedTensor
    return kind(list(dims), list(dims.values()), values)


def bags_of_samples(batch: Any) -> dict[str, Tensor]:
    """A deduplicated batch has each bag once, and says for each feature which one each sample has."""
    inverse = getattr(batch, "inverse_indices_or_none", lambda: None)()
    return dict(zip(*inverse, strict=True)) if inverse else {}


def select_bags(lengths: Tensor, bags: Tensor) -> tuple[Tensor, Tensor]:
    """Returns the lengths of those bags, and where their IDs are among all IDs."""
    bags = bags.to(lengths.device)
    chosen = lengths[bags]
    shifts = (lengths.cumsum(0)[bags] - chosen.cumsum(0)).repeat_interleave(chosen)
    return chosen, shifts + torch.arange(len(shifts), device=shifts.device)


@dataclass
class TableConfig:
    """What models read of TorchRec's `EmbeddingBagConfig` and `EmbeddingConfig`."""

    name: str
    embedding_dim: int
    feature_names: list[str]

    def num_features(self) -> int:
        return len(self.feature_names)


@dataclass(eq=False)
class Configured:
    """A table that a collection has opened for a config. It lives as long as that collection."""

    table: Table
    config: Any
    # A weak reference, since a loss that the program has kept outlives its model.
    collection: Callable[[], Any] = lambda: None

    @property
    def rows(self) -> tuple[str, int]:
        """The same for all that share them."""
        return self.table._connection.cluster, self.table._native.origin


_configured: WeakSet[Configured] = WeakSet()
# By their `rows`.
_trainers: WeakValueDictionary[tuple[str, int], Configured] = WeakValueDictionary()


def open_tables(
    client: Client, configs: list[Any], prefix: str, definition: Mapping[str, Any]
) -> dict[str, tuple[str, Configured]]:
    """For each key of the output, its feature and table. A feature of several tables is "feature@table"."""
    names = [config.name for config in configs]
    if repeated := sorted({name for name in names if names.count(name) > 1}):
        raise ValueError(f"several configs are named {repeated}; give each table one config")
    for key, given in definition.items():
        if isinstance(given, Mapping) and (unknown := sorted(set(given) - set(names))):
            raise ValueError(f"{key}= names the tables {unknown}, but the configs are named {names}")
    for config in configs:
        config.feature_names = config.feature_names or [config.name]
    features = [feature for config in configs for feature in config.feature_names]
    definitions = {}
    for config in configs:
        own = {
            key: it[config.name] if isinstance(it, Mapping) else it
            for key, it in definition.items()
            if not isinstance(it, Mapping) or config.name in it
        }
        own["init"] = own["init"] if "init" in own else _init_of(config)
        definitions[prefix + config.name] = {"dim": config.embedding_dim, **own}
    timeouts = [it.pop("timeout") for it in definitions.values() if "timeout" in it]
    tables, outputs = client.open_tables(definitions, longest(timeouts or [DEFAULT_TIMEOUT_S])), {}
    for config, table in zip(configs, tables.values(), strict=True):
        _claim(opened := Configured(table, config))
        for feature in config.feature_names:
            key = feature if features.count(feature) == 1 else f"{feature}@{config.name}"
            outputs[key] = feature, opened
    return outputs


def _claim(new: Configured) -> None:
    """In TorchRec a name belongs to its collection. The same features again are the same model built anew."""

    def is_taken() -> bool:
        features = set(new.config.feature_names)
        return any(it.rows == new.rows and set(it.config.feature_names) != features for it in _configured)

    if is_taken():
        # A model that is no longer in use may linger in a cycle.
        gc.collect()
    if is_taken():
        raise ValueError(_name_clash(new.table))
    _configured.add(new)


def refuse_namesakes(trained: list[Configured]) -> None:
    """Of this process's collections with a config for a table, only one trains it while it lives."""

    def is_taken(new: Configured) -> bool:
        old = _trainers.setdefault(new.rows, new)
        return old is not new and old.collection() is not None and not old.table._connection._closed

    for it in trained:
        if _trainers.get(it.rows) is it:
            continue
        if is_taken(it):
            gc.collect()
        if is_taken(it):
            raise ValueError(_name_clash(it.table))
        _trainers[it.rows] = it


def hand_over(loaded: list[Configured]) -> None:
    """A collection that has loaded a checkpoint is meant to go on with the rows of an earlier one."""
    for it in loaded:
        _trainers.pop(it.rows, None)


def _name_clash(table: Table) -> str:
    return (
        f"two collections have a config for the table {table.name!r}. TorchRec would give each its own rows, "
        "but in a cluster one name is one table. To keep them apart, give from_configs a prefix= for each; "
        "to share the rows, give one collection the table itself, as in {feature: client.table(name)}"
    )


def _init_of(config: Any) -> Uniform:
    init = config.init_fn
    if not (isinstance(init, partial) and init.func is torch.nn.init.uniform_ and not init.args):
        raise ValueError(f"the servers cannot run the init_fn of {config.name!r}; give init= instead")
    return Uniform(init.keywords.get("a", 0.0), init.keywords.get("b", 1.0))
