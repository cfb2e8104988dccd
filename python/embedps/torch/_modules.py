"""`Embedding` and `EmbeddingBag`. Each pulls a batch's distinct rows, and runs PyTorch's own kernel on them.

So IDs are made distinct, rows are expanded and gradients are summed on the input's device, and each distinct
row crosses the bus and the network once each way.
"""

import operator
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from embedps._arguments import DEFAULT_TIMEOUT_S
from embedps._table import Table
from embedps.torch._link import Link

MODES = ("sum", "mean", "max")


def flat_ids(ids: Tensor) -> Tensor:
    if not isinstance(ids, Tensor) or ids.dtype not in (torch.int32, torch.int64, torch.uint64):
        found = ids.dtype if isinstance(ids, Tensor) else type(ids).__name__
        raise TypeError(f"IDs must be a tensor of int32, int64 or uint64, not {found}")
    return (ids.view(torch.int64) if ids.dtype == torch.uint64 else ids.long()).reshape(-1)


def check_mode(mode: str) -> str:
    if mode not in MODES:
        raise ValueError(f"mode must be one of {MODES}, not {mode!r}")
    return mode


def pool(
    places: Tensor, rows: Tensor, offsets: Tensor | None, weights: Tensor | None, mode: str, **options: Any
) -> Tensor:
    # Under autocast a layer that computes the weights returns 16-bit floats, which the kernel refuses.
    weights = None if weights is None else weights.float()
    return functional.embedding_bag(places, rows, offsets, mode=mode, per_sample_weights=weights, **options)


class RemoteModule(nn.Module):
    """A module whose rows are on the servers. It has no parameters, and nothing in its `state_dict`."""

    def __init__(self, link: Link) -> None:
        super().__init__()
        self._link = link

    def _ids_by_table(self, ids: Any) -> dict[Table, Tensor]:
        """The flat IDs that `prefetch` must pull, given what its caller says this module will look up."""
        raise NotImplementedError


class _OneTable(RemoteModule):
    def __init__(self, link: Link, padding_idx: int | None) -> None:
        super().__init__(link)
        if padding_idx is not None and not -(2**63) <= operator.index(padding_idx) < 2**64:
            raise ValueError(f"padding_idx must fit in 64 bits, not {padding_idx}")
        self.padding_idx = None if padding_idx is None else operator.index(padding_idx)

    @property
    def table(self) -> Table:
        return self._link.tables[0]

    @property
    def embedding_dim(self) -> int:
        return self.table.dim

    def extra_repr(self) -> str:
        padding = "" if self.padding_idx is None else f", padding_idx={self.padding_idx}"
        return f"{self.table.name!r}, {self.embedding_dim}{padding}"

    def _ids_by_table(self, ids: Tensor | list[Tensor] | tuple[Tensor, ...]) -> dict[Table, Tensor]:
        flat = torch.cat([flat_ids(part) for part in ids]) if isinstance(ids, list | tuple) else flat_ids(ids)
        return {self.table: flat if self.padding_idx is None else flat[_is_real(flat, self.padding_idx)]}

    def _look_up(self, ids: Tensor) -> tuple[Tensor, Tensor, int | None]:
        """Returns each ID's place among the rows, the rows, and the place that stands for padding."""
        distinct, places = torch.unique(self._ids_by_table(ids)[self.table], return_inverse=True)
        rows = self._link.pull({self.table: distinct}, self.training)[self.table]
        if self.padding_idx is None:
            return places.view(ids.shape), rows, None
        real = _is_real(flat_ids(ids), self.padding_idx)
        places = places.new_full(real.shape, len(rows)).masked_scatter_(real, places)
        return places.view(ids.shape), functional.pad(rows, (0, 0, 0, 1)), len(rows)


def _is_real(ids: Tensor, padding: int) -> Tensor:
    return ids != (padding if padding < 2**63 else padding - 2**64)


class Embedding(_OneTable):
    """Like `torch.nn.Embedding`: takes IDs of any shape, and returns float32 `[*shape, dim]` on their device.

    `backward()` pushes the gradients, unless the lookup was made in `eval()` mode or under `no_grad()`.

    Args:
        padding_idx: An ID that reads as zeros, and is neither pulled nor pushed. -1 is the ID -1.
        gradient_scale: Multiplies the gradients before they are pushed. With several workers, give
            `1 / world_size` to average them as DistributedDataParallel does, or 1 to add them up. Left out it
            is 1, with a warning if there are several workers.
        timeout: Seconds for which a lookup or a push waits for a shard, before `ShardUnavailable`.

    Examples:
        >>> import torch, embedps.torch
        >>> users = embedps.torch.Embedding(client.table("users", dim=8))
        >>> users(torch.tensor([[7, 42, 7], [2**62, 0, -1]])).shape
        torch.Size([2, 3, 8])
    """

    def __init__(
        self,
        table: Table,
        *,
        padding_idx: int | None = None,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(Link([table], gradient_scale, timeout), padding_idx)

    @torch.compiler.disable
    def forward(self, input: Tensor) -> Tensor:
        places, rows, padding = self._look_up(input)
        return functional.embedding(places, rows, padding)


class EmbeddingBag(_OneTable):
    """Like `torch.nn.EmbeddingBag`: pools the rows of each bag of IDs into float32 `[bags, dim]`.

    It takes IDs `[bags, length]`, or flat IDs and the offsets at which the bags start. An empty bag gives
    zeros. The other arguments, and when it pushes, are as for `Embedding`.

    Args:
        mode: "sum", "mean" or "max". Only "sum" takes `per_sample_weights`.
        include_last_offset: The offsets end with the number of IDs.

    Examples:
        >>> import torch, embedps.torch
        >>> videos = embedps.torch.EmbeddingBag(client.table("videos", dim=8), mode="sum")
        >>> videos(torch.tensor([7, 42, 7]), offsets=torch.tensor([0, 2])).shape
        torch.Size([2, 8])
    """

    def __init__(
        self,
        table: Table,
        mode: str = "mean",
        *,
        include_last_offset: bool = False,
        padding_idx: int | None = None,
        gradient_scale: float | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        super().__init__(Link([table], gradient_scale, timeout), padding_idx)
        self.mode = check_mode(mode)
        self.include_last_offset = include_last_offset

    def extra_repr(self) -> str:
        return f"{super().extra_repr()}, mode={self.mode!r}"

    @torch.compiler.disable
    def forward(
        self, input: Tensor, offsets: Tensor | None = None, per_sample_weights: Tensor | None = None
    ) -> Tensor:
        places, rows, padding = self._look_up(input)
        options = {"include_last_offset": self.include_last_offset, "padding_idx": padding}
        return pool(places, rows, offsets, per_sample_weights, self.mode, **options)
