"""The widest rows there can be: 8,192 weights with Adam's state, 96 KiB in all."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

DIM, IDS = 8192, np.arange(300)


def test_they_survive_a_restore_an_import_and_a_rebuild(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3, shards=2)
    gradients = np.random.default_rng(0).choice(np.float32([-1, 1]), (len(IDS), DIM))
    with cluster.connect() as client:

        def step(table: embedps.Table, steps: int) -> None:
            """With the same gradient each time, Adam moves by its rate."""
            table.push(IDS, gradients, PATIENCE_S).result(PATIENCE_S)
            np.testing.assert_allclose(table.pull(IDS, PATIENCE_S), -0.5 * steps * gradients, rtol=1e-4)

        table = client.table("wide", DIM, optimizer=embedps.Adam(0.5), wire="int8")
        step(table, 1)
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        step(table, 2)
        client.restore(tmp_path / "snapshot")
        step(client.table("wide"), 2)
        cluster.run("export", "wide", str(tmp_path / "export"))
        client.drop_table("wide")
        cluster.run("import", str(tmp_path / "export"))
        step(client.table("wide"), 3)
        cluster.nodes[0].wipe()
        cluster.nodes[0].start()
        cluster.wait_settled()
        cluster.verify()
        with pytest.raises(ValueError, match="from 1 to 8192"):
            client.table("wider", DIM + 1)
