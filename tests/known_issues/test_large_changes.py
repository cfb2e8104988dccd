"""Known limits of lifetimes, deletions and snapshots."""

import subprocess
import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, StartCluster, eventually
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


@pytest.mark.open_bug("Rows can expire much later than `expire_after`", always=False)
@pytest.mark.parametrize("is_killed", [False, True], ids=["control", "killed"])
def test_rows_expire_beside_the_remains_of_another_tables_clone(
    start_cluster: StartCluster, is_killed: bool
) -> None:
    """A row with a lifetime of 2 s must be gone after 4.25 s, since its shard saves pushes."""
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        source = client.table("source", 64, lifetime=embedps.Lifetime(expire_after=86_400))
        source.load(np.ones((200_000, 64), np.float32), timeout=PATIENCE_S)
        brief = client.table("brief", 1, lifetime=embedps.Lifetime(expire_after=2))
        version = cluster.status()["map_version"]
        with subprocess.Popen(
            [PROGRAM, "tables", "clone", "source", "copy"], env=cluster.environment
        ) as clone:
            if is_killed:
                eventually(lambda: cluster.status()["map_version"] > version, "the clone to begin")
                clone.kill()
        assert ("copy" in client.tables()) != is_killed
        count(brief).result(PATIENCE_S)
        began = time.monotonic()
        with repeating(lambda: count(source, [1]).result(PATIENCE_S), 0.1):
            eventually(lambda: not brief.lookup(IDS)[1].any(), "the rows to expire")
        lived = time.monotonic() - began
        assert lived < 10, f"rows with a lifetime of 2 s lived for {lived:.0f} s"
