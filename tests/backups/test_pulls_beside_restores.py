"""A table that is being restored may be late for a pull, but it is never missing."""

import threading
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from proxies import Proxies
from proxies import proxies as proxies
from waiting import elapse

ID = 0x1122334455667788


def test_a_pull_that_cannot_ask_the_catalog_does_not_call_a_restored_table_dropped(
    start_cluster: StartCluster, proxies: Proxies, tmp_path: Path
) -> None:
    cluster, release = start_cluster(1, shards=1, replicas=1, prepare=proxies.attach), threading.Event()

    def hold_all_but_pulls(request: bytes) -> None:
        if ID.to_bytes(8, "little") not in request:
            release.wait()

    with cluster.connect() as owner, cluster.connect() as one, cluster.connect() as other:
        owner.table("t", 1).assign([ID], np.ones((1, 1), np.float32)).result()
        owner.snapshot(tmp_path / "snapshot").result()
        whole, partial = one.table("t"), other.table("t")
        owner.restore(tmp_path / "snapshot")
        owner.table("t").pull([ID])
        proxies.on_request = hold_all_but_pulls
        try:
            with suppress(embedps.ShardUnavailable):
                assert whole.pull([ID], timeout=0.5).item() == 1
            rows, available = partial.pull_available([ID], timeout=0.5)
            assert rows.item() == 1 if available.item() else np.isnan(rows.item())
        finally:
            release.set()
        assert whole.pull([ID]).item() == partial.pull([ID]).item() == 1


def test_a_prefetch_goes_on_through_a_restore_while_nobody_waits(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    (table := client.table(name, dim=1)).load(np.ones((100, 1)))
    with cluster.connect() as operator:
        operator.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
        operator.restore(tmp_path)
    handle = table.prefetch(range(100), timeout=10)
    elapse(11, "longer than the prefetch's timeout")
    assert (handle.result(PATIENCE_S) == 1).all()


def test_a_change_to_a_restored_table_says_that_it_was_restored(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table = client.table(name, 2)
    cluster.run("snapshot", str(tmp_path), name)
    cluster.run("restore", str(tmp_path))
    with pytest.raises(embedps.TableRestored):
        table.set_lr(0.5)
    with pytest.raises(embedps.TableRestored):
        table.alter(wire="bfloat16")
