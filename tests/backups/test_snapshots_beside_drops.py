"""A snapshot of all tables outlasts the drop of one, and never passes a part of a table off as the whole."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from test_table_races import filled


@pytest.mark.parametrize("tables", [3, 6], ids=["own files", "shared files"])
@pytest.mark.parametrize("when", ["never", "before both parts", "between the parts"])
def test_a_table_that_is_dropped_is_left_out(
    start_cluster: StartCluster, tmp_path: Path, tables: int, when: str
) -> None:
    with start_cluster(1, replicas=1).connect() as client:
        sizes = {f"t{nth}": 100 + nth for nth in range(tables)}
        for name, rows in sizes.items():
            filled(client, name, rows)
        ticket = client.cut()
        for part, moment in enumerate(["before both parts", "between the parts"]):
            if when == moment:
                client.drop_table("t1")
                del sizes["t1"]
            client.snapshot(tmp_path, ticket=ticket, part=(part, 2)).result(PATIENCE_S)
    with start_cluster(1, replicas=1).connect() as client:
        client.restore(tmp_path)
        assert {name: it.stats()["rows"] for name, it in client.tables().items()} == sizes
        for name, rows in sizes.items():
            assert (client.table(name).pull(np.arange(rows)) == rows).all()
        if when != "never":
            with pytest.raises(embedps.SnapshotError, match='has no table "t1"'):
                client.restore(tmp_path, tables=["t1"])


@pytest.mark.parametrize("fate", ["dropped", "restored"])
def test_a_table_that_was_named_or_is_still_in_use_is_not_left_out(
    start_cluster: StartCluster, tmp_path: Path, fate: str
) -> None:
    with start_cluster(1, replicas=1).connect() as client:
        names = [filled(client, name, 100).name for name in ("kept", "other")]
        client.snapshot(tmp_path / "earlier", tables=["other"]).result(PATIENCE_S)
        ticket = client.cut(tables=names if fate == "dropped" else None)
        if fate == "dropped":
            client.drop_table("other")
        else:
            client.restore(tmp_path / "earlier")
        with pytest.raises(embedps.SnapshotError, match=f'table "other" was {fate}'):
            client.snapshot(tmp_path / "later", ticket=ticket).result(PATIENCE_S)
