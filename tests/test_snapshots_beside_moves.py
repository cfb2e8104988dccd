"""Replicas that move while a snapshot is read do not take its cut with them."""

import time
from pathlib import Path

import numpy as np

from cluster import PATIENCE_S, StartCluster, eventually

# Without a cut, the moves take a fraction of this.
MOVING_S = 20


def test_a_snapshot_survives_growth(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(init_arguments=["--grace", "10m"])
    with cluster.connect() as client:
        client.table("t", 1, timeout=PATIENCE_S).load(np.ones((3000, 1)), timeout=PATIENCE_S)
        ticket = client.cut(timeout=PATIENCE_S)
        new = {cluster.add_node().address for _ in range(3)}

        def has_moved() -> bool:
            return any({*it["replicas"]} <= new for it in cluster.status()["shards"])

        deadline = time.monotonic() + MOVING_S
        while not has_moved() and time.monotonic() < deadline:
            time.sleep(0.5)
        client.snapshot(tmp_path / "snapshot", ticket=ticket, timeout=10).result(PATIENCE_S)
        eventually(has_moved, "a move")
        cluster.wait_settled()
        client.restore(tmp_path / "snapshot")
        assert client.table("t").stats()["rows"] == 3000
