"""Known limits of lifetimes, deletions and snapshots."""

import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from tallies import IDS, count, repeating


@pytest.mark.open_bug("Upkeep can hold up training", always=False)
@pytest.mark.parametrize("case", ["control", "halved"])
def test_alter_holds_up_no_push(start_cluster: StartCluster, case: str) -> None:
    """A worker trains while another table of six million rows is halved, or gets another wire."""
    cluster, rows = (
        start_cluster(1, shards=1, replicas=1, init_arguments=["--durability", "memory"]),
        6_000_000,
    )
    with cluster.connect() as operator, cluster.connect() as worker:
        large, small, waits = operator.table("large", 1), worker.table("small", 1), list[float]()
        large.load(np.ones((rows, 1), np.float32), timeout=PATIENCE_S)

        def step() -> None:
            began = time.monotonic()
            count(small).result(PATIENCE_S)
            small.pull(IDS, PATIENCE_S)
            waits.append(time.monotonic() - began)

        with repeating(step, 0.01):
            time.sleep(4)
            before = max(waits)
            if case == "control":
                large.alter(wire="bfloat16")
            else:
                large.alter(lifetime=embedps.Lifetime(max_rows=rows // 2))
            time.sleep(3)
        assert max(waits) < max(1, 3 * before), f"a step took {max(waits):.2f} s, against {before:.2f} s"
