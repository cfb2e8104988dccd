"""A snapshot of a table object holds that table, or fails."""

from pathlib import Path

import pytest

import embedps
from cluster import StartCluster
from embedps._connection import Connection


def test_a_swap_just_before_the_cut_saves_no_other_table(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, folder = start_cluster(1, replicas=1), tmp_path / "snapshot"
    with cluster.connect() as client:
        mine, _ = (client.table(name, dim=1) for name in ("next", "live"))
        with monkeypatch.context() as patch:
            patch.setattr(
                Connection, "flush", lambda *_: cluster.run("tables", "rename", "next", "live", "--swap")
            )
            with pytest.raises(embedps.SnapshotError, match="another table has got the name"):
                client.snapshot(folder, tables=[mine]).result()
            with pytest.raises(embedps.SnapshotError, match="another table has got the name"):
                client.cut(tables=[mine])
        client.snapshot(folder, tables=[mine]).result()
