"""The distinct rows of many tables as one matrix, in the order in which they cross the network.

A step's pull and push share that order, so the host neither sorts nor copies rows, and does no work for
each table.
"""

from collections.abc import Container, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from embedps import _native
from embedps._table import Table

SignedIds = NDArray[np.int64]
# Numbers of rows in a matrix.
Places = NDArray[np.int32]


class Tables:
    """Tables of one client that fit in one matrix, since they have the same dim and wire. Each comes once.

    They are known by their origins, since a name may pass to another table.
    """

    def __init__(self, by_origin: dict[int, Table]) -> None:
        self.by_origin, self.members = by_origin, list(by_origin.values())
        self.positions = {origin: nth for nth, origin in enumerate(by_origin)}
        self.natives = [table._native for table in self.members]
        self.connection, self.dim = self.members[0]._connection, self.members[0].dim

    def positions_of(self, origins: Iterable[int]) -> NDArray[np.int64]:
        """-1 for those that it lacks."""
        return np.array([self.positions.get(origin, -1) for origin in origins], np.int64)

    def overlap(self, other: "Tables") -> bool:
        return self.connection is other.connection and not self.positions.keys().isdisjoint(other.positions)


class Layout(NamedTuple):
    tables: Tables
    native: _native.Layout

    @property
    def rows(self) -> int:
        return self.native.rows

    def keys(self) -> tuple[SignedIds, NDArray[np.int32]]:
        """Each row's ID, and the position of its table."""
        ids, positions = self.native.keys()
        return ids.view(np.int64), positions

    def only(self, origins: Container[int]) -> tuple["Layout", NDArray[np.intp]]:
        """The layout of some of the tables, and where its rows are in this one."""
        tables = Tables({origin: it for origin, it in self.tables.by_origin.items() if origin in origins})
        ids, positions = self.keys()
        new_positions = tables.positions_of(self.tables.positions)[positions]
        kept = np.flatnonzero(new_positions >= 0)
        layout, places = lay_out_keys(tables, ids[kept], new_positions[kept])
        sources = np.empty_like(kept)
        sources[places] = kept
        return layout, sources


def lay_out(
    tables: Tables, ids: SignedIds, positions: NDArray[np.int64], ends: NDArray[np.int64], places: Places
) -> Layout:
    """Writes each ID's place. The IDs come in runs, each with the position of its table and its end."""
    native = tables.connection.native
    return Layout(tables, native.lay_out(len(tables.members), ids.view(np.uint64), positions, ends, places))


def unite(layouts: Sequence[Layout]) -> tuple[Layout, list[Places]]:
    """The layout of all their rows, and where those of each are in it."""
    tables = Tables({origin: table for it in layouts for origin, table in it.tables.by_origin.items()})
    ids, own = zip(*(it.keys() for it in layouts), strict=True)
    positions = [
        tables.positions_of(it.tables.positions)[each] for it, each in zip(layouts, own, strict=True)
    ]
    layout, places = lay_out_keys(tables, np.concatenate(ids), np.concatenate(positions))
    return layout, np.split(places, np.cumsum([len(it) for it in ids[:-1]], dtype=np.int64))


def lay_out_keys(tables: Tables, ids: SignedIds, positions: NDArray[np.int64]) -> tuple[Layout, Places]:
    ends, places = np.flatnonzero(np.diff(positions, append=-1)) + 1, np.empty(len(ids), np.int32)
    return lay_out(tables, ids, positions[ends - 1], ends, places), places
