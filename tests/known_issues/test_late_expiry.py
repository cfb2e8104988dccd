"""Expiry keeps its bound on lateness in a busy shard, and does not hold that shard up."""

import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from snapshots import count

LIFETIME_S = 16


@pytest.mark.open_bug("Upkeep can hold up training", always=False)
@pytest.mark.parametrize("others_s", [30 * 86_400, pytest.param(None, id="control")])
def test_sweeps_of_many_tables_hold_up_neither_steps_nor_expiry(
    start_cluster: StartCluster, others_s: int | None
) -> None:
    """Each of a second's 32 sweeps sorts a segment of every table with an expiry, though
    nothing there is due."""
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "1GiB"])
    with cluster.connect() as client:
        lifetime = embedps.Lifetime(expire_after=others_s)
        others = [client.table(f"other{nth}", 4, lifetime=lifetime) for nth in range(500)]
        for other in others:
            count(other, np.arange(3000))
        client.flush(PATIENCE_S)
        table = client.table("t", 4, lifetime=embedps.Lifetime(expire_after=LIFETIME_S))
        count(table, np.arange(150_000)).result(PATIENCE_S)
        pushed, steps_s, is_alive = time.monotonic(), [], True
        while is_alive and (began := time.monotonic()) - pushed < 60:
            count(others[0], [1]).result(PATIENCE_S)
            is_alive = table.lookup(np.arange(200), PATIENCE_S)[1].any()
            steps_s.append(time.monotonic() - began)
            time.sleep(0.2)
        lived_s, step_s = time.monotonic() - pushed, np.median(steps_s)
    assert step_s < 0.2 and lived_s < LIFETIME_S * 9 / 8 + 2 + 1, (
        f"a step of one row took {step_s:.2f} s, and rows of {LIFETIME_S} s lived for {lived_s:.1f} s"
    )
