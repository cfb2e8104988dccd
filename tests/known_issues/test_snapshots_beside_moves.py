"""Replicas that move while a snapshot is read take its cut with them."""

from pathlib import Path

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster, eventually


@pytest.mark.open_bug("Backups can fail needlessly", always=False)
@pytest.mark.parametrize("added", [3, 0], ids=["grown", "control"])
def test_a_snapshot_survives_growth(start_cluster: StartCluster, tmp_path: Path, added: int) -> None:
    cluster = start_cluster(init_arguments=["--grace", "10m"])
    with cluster.connect() as client:
        client.table("t", 1, timeout=PATIENCE_S).load(np.ones((3000, 1)), timeout=PATIENCE_S)
        ticket = client.cut(timeout=PATIENCE_S)
        if new := {cluster.add_node().address for _ in range(added)}:
            eventually(lambda: any({*it["replicas"]} <= new for it in cluster.status()["shards"]), "a move")
        cluster.wait_settled()
        client.snapshot(tmp_path / "snapshot", ticket=ticket, timeout=10).result(PATIENCE_S)
