"""A cut takes over what puts off the expiry of its table's rows."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from waiting import elapse


@pytest.mark.parametrize("cause", ["a long restore", "refused pushes"])
def test_a_clone_keeps_the_rows_that_its_source_keeps(
    start_cluster: StartCluster, tmp_path: Path, cause: str
) -> None:
    cluster = start_cluster(1, replicas=1, shards=2, serve_arguments=["--memory-limit", "128MiB"])
    client, ids = cluster.connect(), np.arange(100)
    table = client.table("t", 1, lifetime=embedps.Lifetime(expire_after=16))
    elapse(12, "a new leader's patience")
    table.load(np.ones((100, 1), np.float32))
    if cause == "refused pushes":
        many, ones, end = np.arange(6_000_000), np.ones((6_000_000, 1), np.float32), time.monotonic() + 18
        while time.monotonic() < end:
            assert "split the call" in str(table.push(many, ones, PATIENCE_S).exception(PATIENCE_S))
            with suppress(embedps.PushError):
                client.flush()
            time.sleep(2)
    else:
        client.snapshot(tmp_path / "s").result(PATIENCE_S)
        with cluster.connect() as late, ThreadPoolExecutor() as pool:
            first = pool.submit(client.restore, tmp_path / "s", part=(0, 2))
            elapse(18, "longer than the rows' lifetime")
            late.restore(tmp_path / "s", part=(1, 2))
            first.result()
    clone = client.clone_table("t", "clone")
    elapse(4, "a watch that no row expires")
    left = [int(it.lookup(ids)[1].sum()) for it in (table, clone)]
    assert left == [100, 100], f"rows of 16 s that are left after 4 s, in the source and its clone: {left}"
