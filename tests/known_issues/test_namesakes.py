"""After a swap, a call goes by a table's name or by its object, and must keep to the one that it promises."""

import contextlib
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster


def filled(client: embedps.Client, name: str, value: float) -> embedps.Table:
    (table := client.table(name, dim=1)).load(np.full((3, 1), value))
    return table


@pytest.mark.open_bug(
    "After a drop or a swap, `stats`, `changes` and `snapshot` can use a table's namesake", always=False
)
@pytest.mark.parametrize("sets_rate", [False, True], ids=["control", "set_lr"])
def test_a_cursor_keeps_to_the_name(
    cluster: Cluster, client: embedps.Client, name: str, sets_rate: bool
) -> None:
    """The store that a cursor feeds goes back to the table that was swapped out."""
    table, store, cursor = filled(client, name, 1), dict[int, float](), None
    with cluster.connect() as other:
        filled(other, f"{name}.trial", 2)
        other.rename_table(f"{name}.trial", name, swap=True)
    for _ in range(2):
        more = True
        while more:
            changes = table.changes(cursor)
            store.update(zip(changes.ids.tolist(), changes.rows.ravel().tolist(), strict=True))
            cursor, more = changes.cursor, changes.more
        assert set(store.values()) == {2}, "the cursor has left the name, and gives the retired table's rows"
        if sets_rate:
            table.set_lr(0.5)


@pytest.mark.open_bug(
    "After a drop or a swap, `stats`, `changes` and `snapshot` can use a table's namesake", always=False
)
@pytest.mark.parametrize("is_dropped", [False, True], ids=["control", "dropped"])
def test_a_snapshot_of_an_object_holds_its_own_table(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, is_dropped: bool
) -> None:
    """The snapshot of a dropped table succeeds, with the rows of the table that has its name."""
    table = filled(client, name, 1)
    with cluster.connect() as other:
        filled(other, f"{name}.trial", 2)
        other.rename_table(f"{name}.trial", name, swap=True)
        if is_dropped:
            other.drop_table(f"{name}.trial")
        allowed = (embedps.TableNotFound, embedps.SnapshotError) if is_dropped else ()
        with contextlib.suppress(*allowed):
            client.snapshot(tmp_path, tables=[table]).result(PATIENCE_S)
            for each in other.tables():
                other.drop_table(each)
            other.restore(tmp_path)
            (held,) = other.tables().values()
            assert held.pull([0]).item() == 1, "the snapshot has the rows of a table that was not asked for"
