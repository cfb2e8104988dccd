"""FTRL against a reference that has no `z` for a weight other than zero, and so cannot forget one."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import Cluster, StartCluster
from test_optimizers import DIM, IDS, ROWS, train


@pytest.mark.parametrize(("storage", "tolerance"), [("float32", 2e-5), ("float16", 1e-2)])
@pytest.mark.parametrize(("l1", "decay"), [(0.0, 0.0), (1.5, 0.05)])
def test_it_takes_proximal_steps_through_new_rates_and_a_replay(
    start_cluster: StartCluster, storage: Any, tolerance: float, l1: float, decay: float
) -> None:
    cluster, (lr, beta, l2) = start_cluster(), (0.3, 0.5, 0.2)
    with cluster.connect() as client:
        optimizer = embedps.FTRL(lr, beta, l1, l2, weight_decay=decay)
        table = client.table("t", DIM, optimizer=optimizer, init=embedps.Normal(0, 0.5), storage=storage)
        weights, n = table.pull(IDS).astype(float), np.zeros((ROWS, DIM))
        # What the L1 penalty holds against the gradients so far.
        held = l1 * np.sign(weights)
        for step, (ids, gradients) in enumerate(train(table)):
            g = gradients + decay * weights[ids]
            n[ids] += g * g
            curvature = (beta + np.sqrt(n[ids])) / lr + l2
            force = weights[ids] * curvature + held[ids] - g
            held[ids] = force.clip(-l1, l1)
            weights[ids] = (force - held[ids]) / curvature
            if step % 16 == 15:
                table.set_lr(lr := lr / 4)
        np.testing.assert_allclose(rows := table.pull(IDS), weights, atol=tolerance)
        for node in cluster.nodes:
            node.kill()
        cluster.start()
        cluster.wait_healthy()
        assert (table.pull(IDS) == rows).all()
    cluster.verify()


def test_zeros_stay_zero_after_an_import_into_a_table_with_less_l1(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    old = client.table(f"{name}-old", DIM, optimizer=embedps.FTRL(0.3, l1=3.0))
    table = client.table(name, DIM, optimizer=embedps.FTRL(0.3, l1=0.1))
    list(train(old))
    cluster.run("export", old.name, str(tmp_path))
    cluster.run("import", str(tmp_path), "--table", name)
    table.push(IDS, np.full((ROWS, DIM), 1e-6, np.float32)).result()
    np.testing.assert_allclose(table.pull(IDS), old.pull(IDS), atol=1e-5)
