"""The gradients of a matrix of rows, and their sums."""

from collections.abc import Iterable, Sequence, Set
from typing import NamedTuple

import torch
from torch import Tensor

from embedps._timeouts import Timeout
from embedps.torch._devices import adopt, to_device
from embedps.torch._layout import Layout, Tables, unite


class Gradient(NamedTuple):
    """Nothing changes `values`, so they can be sent without a copy, and pushed again."""

    layout: Layout
    values: Tensor
    timeout: Timeout
    # Whoever prefetches or has a GPU does not want to wait for the push either.
    in_background: bool
    # What `values` have yet to be multiplied by. A tensor has one element.
    factor: float | Tensor = 1.0
    # What the servers multiply the tables' learning rates by. Only an optimizer's step has one.
    rate_factor: float | None = None

    @property
    def tables(self) -> Tables:
        return self.layout.tables

    def times(self, factor: float | Tensor) -> "Gradient":
        if isinstance(factor, Tensor) and isinstance(self.factor, Tensor):
            factor = factor.to(self.factor.device)
        return self._replace(factor=self.factor * factor)

    def settled(self) -> "Gradient":
        """The same, with a factor of 1."""
        adopt(self.values)
        if isinstance(self.factor, Tensor):
            return self._replace(values=self.values * to_device(self.factor, self.values.device), factor=1.0)
        return self if self.factor == 1 else self._replace(values=self.values * self.factor, factor=1.0)

    def only(self, origins: Set[int]) -> list["Gradient"]:
        """That of some of its tables, or nothing for none."""
        if (count := len(origins & self.tables.positions.keys())) in (0, len(self.tables.members)):
            return [self] if count else []
        layout, sources = self.layout.only(origins)
        adopt(self.values)
        values = self.values[to_device(torch.from_numpy(sources), self.values.device)]
        return [self._replace(layout=layout, values=values)]


def overflow_of(gradients: Iterable[Gradient], device: torch.device) -> Tensor:
    """NaN if any of them is not finite, and otherwise 0. It does not wait for the device."""
    overflow = torch.zeros((), dtype=torch.float32, device=device)
    for gradient in gradients:
        if len(gradient.values):
            adopt(gradient.values)
            ends = gradient._replace(values=torch.stack(gradient.values.aminmax())).settled().values
            overflow += to_device((ends * 0).sum(), device)
    return overflow


def have_distinct_tables(gradients: Sequence[Gradient]) -> bool:
    origins = [it.tables.positions for it in gradients]
    return len(origins) < 2 or len(set[int]().union(*origins)) == sum(map(len, origins))


def merge(gradients: list[Gradient]) -> list[Gradient]:
    """Sums them, so that no table comes twice."""
    if have_distinct_tables(gradients):
        return gradients
    groups: list[list[Gradient]] = []
    for new in gradients:
        apart, joined = [], []
        for group in groups:
            if any(it.tables.overlap(new.tables) for it in group):
                joined += group
            else:
                apart.append(group)
        groups = [*apart, [*joined, new]]
    return [_sum(group) if len(group) > 1 else group[0] for group in groups]


def _sum(parts: list[Gradient]) -> Gradient:
    if any(isinstance(it.factor, Tensor) for it in parts) or len({it.factor for it in parts}) > 1:
        parts = [it.settled() for it in parts]
    layout, places = unite([it.layout for it in parts])
    values = parts[-1].values.new_zeros(layout.rows, layout.tables.dim)
    for part, own in zip(parts, places, strict=True):
        adopt(part.values)
        index = to_device(torch.from_numpy(own), values.device).long()
        values.index_add_(0, index, part.values.to(values.device))
    return parts[-1]._replace(layout=layout, values=values)
