"""Known limits of lifetimes, deletions and snapshots."""

import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from tallies import IDS, connected, count, error_of, repeating


@pytest.mark.open_bug("A large deletion that is in doubt can be applied in part", always=False)
@pytest.mark.parametrize("batch", [0, None], ids=["control", "unnumbered"])
def test_a_deletion_that_is_in_doubt_is_applied_whole_or_not_at_all(
    start_cluster: StartCluster, batch: int | None
) -> None:
    """The client is closed as soon as the first row is gone. The control's deletion has a number."""
    cluster = start_cluster(shards=64, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as reader, connected(cluster, writer="w") as client:
        table, ids = reader.table("t", 1), np.arange(64 * 400_000)
        ids = ids[table.shard_of(ids) == 0]
        for part in np.array_split(ids, 20):
            count(table, part).result(PATIENCE_S)
        client.table("t").delete(ids, batch=batch)
        deadline = time.monotonic() + PATIENCE_S
        while table.lookup(ids[::1000])[1].all():
            assert time.monotonic() < deadline
        error = error_of(lambda: client.close(0))
        time.sleep(2)
        left = table.stats()["rows"]
        assert left in (0, len(ids)), f"{left} of the shard's {len(ids)} rows are left, after: {error}"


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
