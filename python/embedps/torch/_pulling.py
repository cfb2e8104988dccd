"""From a lookup's IDs to its distinct rows on a device, and each ID's place among them.

Sockets are read straight into the buffer that goes to the device. Rows stay in the form in which they crossed
the network until they are there.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embedps._connection import Connection
from embedps._timeouts import Timeout
from embedps.torch import _wires
from embedps.torch._devices import host_buffer, upload, uploading
from embedps.torch._layout import Layout, SignedIds, Tables, lay_out


class Lookup(NamedTuple):
    """It fills one matrix."""

    tables: Tables
    # int64, of any shapes and on any device. They count as if they were flattened and joined.
    ids: list[Tensor]
    # The IDs come in runs. Each has the position of its table, and its end.
    positions: NDArray[np.int64]
    ends: list[int]
    # The ID that reads as zeros, as an int64. Only a lookup with one run has it.
    padding: int | None
    # Where the rows are wanted.
    device: torch.device
    # Whether an ID without a row reads as zeros. It is the same for all lookups of a pull.
    is_serving: bool


class Found(NamedTuple):
    """The answer to a lookup. If that has padding, its place is a last row of zeros, beyond the layout."""

    layout: Layout
    rows: Tensor
    # Flat, and int32.
    places: Tensor


def join(ids: Sequence[SignedIds]) -> SignedIds:
    """A flat copy."""
    joined = host_buffer(8 * sum(it.size for it in ids), torch.device("cpu")).numpy().view(np.int64)
    return np.concatenate(ids, axis=None, out=joined)  # type: ignore[no-any-return]


def plan(lookup: Lookup, ids: SignedIds) -> tuple[Layout, Tensor]:
    """Also returns the IDs' places, on the host."""
    buffer = host_buffer(4 * len(ids), lookup.device).view(torch.int32)
    places = buffer.numpy()
    if lookup.padding is None:
        return lay_out(lookup.tables, ids, lookup.positions, np.array(lookup.ends), places), buffer
    is_real = ids != lookup.padding
    real = ids[is_real]
    real_places = np.empty(len(real), np.int32)
    layout = lay_out(lookup.tables, real, lookup.positions, np.array([len(real)]), real_places)
    places.fill(layout.rows)
    places[is_real] = real_places
    return layout, buffer


def pull(
    connection: Connection,
    lookups: Sequence[Lookup],
    ids: Sequence[SignedIds],
    timeout: Timeout,
) -> list[Found]:
    """`ids` are those of the lookups, joined."""
    wanted, plans, found = [], defaultdict(list), {}
    for nth, (lookup, own) in enumerate(zip(lookups, ids, strict=True)):
        (layout, places), natives = plan(lookup, own), lookup.tables.natives
        present = connection.native.with_present_wires(natives)
        # Another client may have altered their wires, but a matrix has only one.
        if present != natives and len({it.wire for it in present}) == 1:
            natives = present
        shape = layout.rows + (lookup.padding is not None), _wires.row_bytes(natives[0].dim, natives[0].wire)
        packed = host_buffer(shape[0] * shape[1], lookup.device)
        array, end = packed.numpy(), layout.rows * shape[1]
        array[end:] = 0
        wanted.append((natives, layout.native, array[:end]))
        plans[lookup.device].append((nth, layout, places, packed.view(shape), natives[0].wire))
    connection.native.pull_into(wanted, timeout, any(it.is_serving for it in lookups))
    for device, some in plans.items():
        with uploading(device):
            for nth, layout, places, packed, wire in some:
                rows = _wires.unpack(upload(packed, device), layout.tables.dim, wire)
                found[nth] = Found(layout, rows, upload(places, device))
    return [found[nth] for nth in range(len(lookups))]
