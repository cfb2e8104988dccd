"""Many features over many tables, with one pull for all of them.

The tables of one dim and wire lie in one matrix, and one kernel serves all its features of one mode.
"""

import weakref
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._client import Client
from embedps._table import Table
from embedps._timeouts import Timeout
from embedps.torch._backward import note_unused
from embedps.torch._devices import to_device
from embedps.torch._features import Keyed, Mapped, Names, read
from embedps.torch._kernels import expand, pool
from embedps.torch._layout import Tables
from embedps.torch._leaves import Children
from embedps.torch._link import Link
from embedps.torch._modules import RemoteModule, check_mode, signed_ids
from embedps.torch._pulling import Lookup
from embedps.torch._torchrec import (
    Configured,
    KeyedTensor,
    TableConfig,
    bags_of_samples,
    keyed,
    open_tables,
    select_bags,
)


class _Matrix(NamedTuple):
    """The outputs that one matrix serves. Those of one mode are neighbours."""

    tables: Tables
    # For each output, its key, its feature, and the position of its table.
    keys: list[str]
    features: Names
    positions: NDArray[np.int64]
    # Which outputs each mode has.
    modes: dict[str, slice]


class Collection(RemoteModule):
    def __init__(
        self,
        tables: Mapping[str, Table],
        lookup: bool,
        push_on_backward: bool,
        gradient_scale: float | None,
        timeout: Timeout,
    ) -> None:
        super().__init__(Link(tables.values(), push_on_backward, gradient_scale, timeout), lookup)
        # For each key of the output, the feature that it is made from.
        self._features = {key: key for key in tables}
        keys: dict[Table, list[str]] = defaultdict(list)
        for key, table in tables.items():
            keys[table].append(key)
        self._configs: list[Any] = [TableConfig(table.name, table.dim, own) for table, own in keys.items()]
        self.modes: dict[str, str] = {}
        self._modules = self._children = Children()
        # The matrices, and what they were arranged by.
        self._arranged: tuple[list[_Matrix], Any] = [], None

    def _configure(self, outputs: Mapping[str, tuple[str, Configured]]) -> None:
        self._features = {key: feature for key, (feature, _) in outputs.items()}
        self._link.configured = list(dict.fromkeys(it for _, it in outputs.values()))
        self._configs = [it.config for it in self._link.configured]
        self._link.held.elements = sum(it.num_embeddings * it.embedding_dim for it in self._configs)
        for it in self._link.configured:
            it.collection = weakref.ref(self)

    @property
    def tables(self) -> dict[str, Table]:
        """Each feature's table."""
        return dict(zip(self._features, self._link.tables, strict=True))

    def parameters(self, recurse: bool = True) -> Iterator[nn.Parameter]:
        """A loop over each layer's own parameters, or over childless layers, means each table by itself.

        Clipping takes only a generator for a whole model's parameters (`_norms.py`), and so refuses these.
        """
        parameters: Iterator[nn.Parameter] = super().parameters(recurse)
        return parameters if recurse and not self._children.is_asked_for else iter(list(parameters))

    def named_parameters(
        self, prefix: str = "", recurse: bool = True, remove_duplicate: bool = True
    ) -> Iterator[tuple[str, nn.Parameter]]:
        """A program may put these into a generator of its own."""
        for it in super().named_parameters(prefix, recurse, remove_duplicate):
            self._link.held.is_one_layer = not recurse or self._children.is_asked_for
            yield it

    def named_children(self) -> Iterator[tuple[str, nn.Module]]:
        self._children.note_question()
        yield from super().named_children()

    def named_modules(self, memo: Any = None, *args: Any, **options: Any) -> Iterator[tuple[str, nn.Module]]:
        self._link.held.is_one_layer = False
        if memo is None:
            self._children.note_question()
        else:
            # A parent's walk. Its names show that no child follows, but `modules()` does not.
            self._children.note_question(("named_modules",))
        yield from super().named_modules(memo, *args, **options)

    def extra_repr(self) -> str:
        return "\n".join(f"{key}: {table.name!r}, {table.dim}" for key, table in self.tables.items())

    def _matrices(self) -> list[_Matrix]:
        # A restore or `alter` gives a table another native one.
        settings = [table._native for table in self._link.tables], dict(self.modes)
        if self._arranged[1] != settings:
            groups: dict[Any, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
            for key, table in self.tables.items():
                groups[table.dim, table.wire][self.modes.get(key, "")].append(key)
            self._arranged = [self._arrange(it) for it in groups.values()], settings
        return self._arranged[0]

    def _arrange(self, by_mode: Mapping[str, list[str]]) -> _Matrix:
        keys, all_tables = [key for some in by_mode.values() for key in some], self.tables
        origins = [all_tables[key]._native.origin for key in keys]
        tables = Tables({origin: all_tables[key] for origin, key in zip(origins, keys, strict=True)})
        spans = (slice(*it) for it in pairwise([0, *accumulate(map(len, by_mode.values()))]))
        features = tuple(self._features[key] for key in keys)
        return _Matrix(
            tables, keys, features, tables.positions_of(origins), dict(zip(by_mode, spans, strict=True))
        )

    def _lookups(self, input: Any) -> list[Lookup]:
        batch = read(input, self._features.values())
        return [self._lookup(matrix, batch) for matrix in self._matrices()]

    def _lookup(self, matrix: _Matrix, batch: Mapped | Keyed) -> Lookup:
        ids, sizes = batch.ids(matrix.features)
        device = self._device_for(ids[0])
        if len(ids) > 1 and not ids[0].is_cpu:
            ids = [torch.cat([to_device(it, device).reshape(-1) for it in ids])]
        return Lookup(
            matrix.tables, ids, matrix.positions, list(accumulate(sizes)), None, device, self.lookup
        )


class EmbeddingBagCollection(Collection):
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
        lookup: bool = False,
        push_on_backward: bool = False,
        gradient_scale: float | None = None,
        timeout: Timeout = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(tables, lookup, push_on_backward, gradient_scale, timeout)
        modes = dict.fromkeys(tables, mode) if isinstance(mode, str) else mode
        if set(modes) != set(tables):
            raise ValueError(f"mode must name the features {list(tables)}, not {list(modes)}")
        self.modes = {feature: check_mode(modes[feature]) for feature in tables}
        self._is_weighted = is_weighted
        self._dims = {key: table.dim for key, table in tables.items()}

    @classmethod
    def from_configs(
        cls,
        client: Client,
        configs: Iterable[Any],
        *,
        prefix: str = "",
        is_weighted: bool = False,
        lookup: bool = False,
        push_on_backward: bool = False,
        gradient_scale: float | None = None,
        timeout: Timeout = DEFAULT_TIMEOUT_S,
        **definition: Any,
    ) -> "EmbeddingBagCollection":
        """Creates or opens a table for each of TorchRec's `EmbeddingBagConfig`s.

        It takes their names, dimensions, features, pooling and initial values. `num_embeddings` sets only the
        range of those values and the stand-in's `numel()`, and `data_type` is ignored.

        Args:
            prefix: Comes before each config's name in the name of its table. Collections whose configs have
                the same names need different ones.
            definition: For `Client.table`, such as `optimizer=` or `lifetime=`. Each is one value for all
                tables, or a mapping from the configs' names. A table that it leaves out gets the default.
        """
        outputs = open_tables(client, list(configs), prefix, definition)
        tables = {key: it.table for key, (_, it) in outputs.items()}
        modes = {key: it.config.pooling.name.lower() for key, (_, it) in outputs.items()}
        new = cls(
            tables,
            modes,
            is_weighted=is_weighted,
            lookup=lookup,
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
        batch, matrices = read(features, self._features.values()), self._matrices()
        lookups = [self._lookup(matrix, batch) for matrix in matrices]
        parts = []
        for matrix, lookup, found in zip(matrices, lookups, self._find(lookups), strict=True):
            starts = np.array([0, *lookup.ends])
            for mode, span in matrix.modes.items():
                names, first = matrix.features[span], starts[span.start]
                self._check_weights(batch.weighted(names), mode)
                offsets, weights, counts = batch.bags(
                    names, starts[span.start : span.stop + 1] - first, lookup.device
                )
                pooled = pool(found.places[first : starts[span.stop]], found.rows, offsets, weights, mode)
                parts.append((matrix.keys[span], counts, pooled))
        values = self._side_by_side(parts, bags_of_samples(features))
        return keyed(self._dims, values.to(self.stand_in.dtype), features)

    def _check_weights(self, weighted: Mapping[str, bool], mode: str) -> None:
        for feature, has_weights in weighted.items():
            if self._is_weighted and not has_weights:
                raise ValueError("is_weighted is set, but the KeyedJaggedTensor has no weights")
            if has_weights and mode != "sum":
                # TorchRec divides by the number of IDs or by the weights' sum, depending on the sharding.
                raise ValueError(
                    f"the KeyedJaggedTensor has weights, but {feature!r} is pooled by {mode}; pool it by "
                    "sum and normalize the weights, or give this collection a batch without weights"
                )

    def _side_by_side(
        self, parts: list[tuple[list[str], list[int], Tensor]], samples: Mapping[str, Tensor]
    ) -> Tensor:
        """Each part has some keys, their numbers of bags, and those bags one below the other."""
        (keys, counts, pooled), *others = parts
        if not others and not samples and len(set(counts)) == 1:
            return pooled.unflatten(0, (len(keys), counts[0])).transpose(0, 1).flatten(1).contiguous()
        outputs = {
            key: it
            for keys, counts, pooled in parts
            for key, it in zip(keys, pooled.split(counts), strict=True)
        }
        for key, feature in self._features.items() if samples else ():
            outputs[key] = outputs[key].index_select(0, to_device(samples[feature], pooled.device))
        return torch.cat([outputs[key] for key in self._features], dim=1)


class EmbeddingCollection(Collection):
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
        lookup: bool = False,
        push_on_backward: bool = False,
        gradient_scale: float | None = None,
        timeout: Timeout = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(tables, lookup, push_on_backward, gradient_scale, timeout)
        self._need_indices = need_indices

    @classmethod
    def from_configs(
        cls,
        client: Client,
        configs: Iterable[Any],
        *,
        prefix: str = "",
        need_indices: bool = False,
        lookup: bool = False,
        push_on_backward: bool = False,
        gradient_scale: float | None = None,
        timeout: Timeout = DEFAULT_TIMEOUT_S,
        **definition: Any,
    ) -> "EmbeddingCollection":
        """As `EmbeddingBagCollection.from_configs`, for TorchRec's `EmbeddingConfig`s."""
        outputs = open_tables(client, list(configs), prefix, definition)
        tables = {key: it.table for key, (_, it) in outputs.items()}
        new = cls(
            tables,
            need_indices=need_indices,
            lookup=lookup,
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
        batch, matrices = read(features, self._features.values()), self._matrices()
        lookups = [self._lookup(matrix, batch) for matrix in matrices]
        rows: dict[str, Tensor] = {}
        for matrix, lookup, found in zip(matrices, lookups, self._find(lookups), strict=True):
            expanded = expand(found.places, found.rows).to(self.stand_in.dtype)
            # Autograd would not let the parts of a plain split be changed in place.
            runs = expanded.unsafe_split_with_sizes(np.diff(lookup.ends, prepend=0).tolist())
            note_unused(found, lookup, runs)
            rows.update(zip(matrix.keys, runs, strict=True))
        given = features if isinstance(features, Mapping) else features.to_dict()
        samples = bags_of_samples(features)
        return {key: self._shape(rows[key], given[it], samples.get(it)) for key, it in self._features.items()}

    def _shape(self, rows: Tensor, given: Any, bags: Tensor | None) -> Any:
        if isinstance(given, Tensor | tuple | list):
            return rows.view(*(given if isinstance(given, Tensor) else given[0]).shape, rows.shape[1])
        ids, lengths = given.values(), given.lengths()
        if bags is not None:
            lengths, chosen = select_bags(lengths, bags)
            ids, rows = signed_ids(ids)[chosen], rows.index_select(0, to_device(chosen, rows.device))
        return type(given)(
            values=rows,
            lengths=to_device(lengths, rows.device),
            weights=to_device(ids, rows.device) if self._need_indices else None,
        )
