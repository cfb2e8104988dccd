"""Suspicions that proved true. Each test asserts the right behaviour, and fails today.

Cases named "control" lack the trigger, and pass.
"""

from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from proxies import Proxies
from proxies import proxies as proxies

IDS = np.arange(3000)


def count(table: embedps.Table, ids: Any = IDS, **more: Any) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S, **more)


# Hangs, and timeouts that are not kept.


@pytest.mark.open_bug("`status` calls a healthy cluster down from 600 ms away", but=["control"])
@pytest.mark.parametrize("round_trip_s", [0.3, 0.6], ids=["control", "600 ms"])
def test_status_from_far_away_finds_a_healthy_cluster(
    start_cluster: StartCluster, proxies: Proxies, round_trip_s: float
) -> None:
    """The nodes are near each other and healthy, and only the operator is far away. A client there works.
    So `status` must not say that nodes are down."""
    cluster = start_cluster(prepare=proxies.attach)
    cluster.wait_settled()
    proxies.delay_s = round_trip_s / 2
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
    for _ in range(3):
        if (done := cluster.run("status", "--check", check=False)).returncode == 0:
            return
    pytest.fail(done.stdout + done.stderr)
