"""A table with `max_rows` keeps its size and its warm rows, and trains on in a cluster that is full."""

import re
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from process_memory import peak_mib
from small_disks import mount
from snapshots import count
from test_follow import Follower
from test_full_cluster import fill
from web import get, open_http

HOT = np.arange(500)


def train(table: embedps.Table, steps: range, new: int = 2000) -> None:
    """Each step has the hot IDs, and others that never come again."""
    for step in steps:
        ack = count(table, np.concatenate([HOT, len(HOT) + step * new + np.arange(new)]))
    ack.result(PATIENCE_S)


@pytest.mark.parametrize("evict", ["lru", "lfu"])
def test_replicas_and_a_follower_evict_alike_through_crashes_and_copies(
    start_cluster: StartCluster, tmp_path: Path, evict: str
) -> None:
    cluster, serving = start_cluster(shards=2), start_cluster(1, shards=3, replicas=1)
    lifetime = embedps.Lifetime(max_rows=40_000, evict="lfu" if evict == "lfu" else "lru")
    with cluster.connect() as client, serving.connect() as reader:
        table = client.table("t", 4, lifetime=lifetime)
        assert client.table("t").lifetime == lifetime
        follower = Follower(cluster, serving, log=tmp_path / "log")
        try:
            for nth, fault in enumerate(["kill", "wipe", "power_off"]):
                node = cluster.leader(0)
                getattr(node, fault)()
                train(table, range(40 * nth, 40 * nth + 20))
                node.start()
                train(table, range(40 * nth + 20, 40 * nth + 40))
                cluster.wait_settled()
            ids = np.arange(len(HOT) + 120 * 2000)
            pushes = table.pull(ids)[:, 0]
            assert (pushes[HOT] == 120).all() and (pushes[-30_000:] == 1).all()
            assert 36_000 < np.count_nonzero(pushes) <= 40_000
            rows = np.count_nonzero(pushes)
            totals = {"rows": rows, "admitted": len(ids), "evicted": len(ids) - rows}
            assert totals.items() <= table.stats(PATIENCE_S).items()
            cluster.verify()
            follower.wait_until_level()
            copy = reader.table("t")
            eventually(lambda: (copy.pull(ids)[:, 0] == pushes).all(), "the copy to have the same rows")
        finally:
            follower.kill()


def test_no_other_table_takes_the_room_of_one_with_max_rows(start_cluster: StartCluster) -> None:
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:

        def create(name: str, max_rows: int) -> embedps.Table:
            return client.table(name, 64, lifetime=embedps.Lifetime(max_rows=max_rows))

        with pytest.raises(embedps.Error, match="each of the 4 shards a row"):
            create("tiny", 3)
        table = create("bounded", 280_000)
        with pytest.raises(embedps.Error, match=r"`max_rows`.* would take \d+ MiB"):
            create("second", 280_000)
        fill(cluster)
        train(table, range(40), new=20_000)
        client.flush(PATIENCE_S)
        assert (table.pull(HOT) == 40).all()
        assert 260_000 < table.stats(PATIENCE_S)["rows"] <= 280_000
        assert (client.table("stream").pull(np.arange(100_000)) == 1).all()
        # Each part is far larger than a full node takes for other tables.
        for step in range(3):
            both = {table: 10**9 * (1 + step) + np.arange(240_000), client.table("stream"): HOT}
            gradients = {it: (ids, np.ones((len(ids), 64), np.float32)) for it, ids in both.items()}
            client.push_many(gradients, timeout=PATIENCE_S).result(PATIENCE_S)
    assert max(map(peak_mib, cluster.nodes)) < 256


@pytest.mark.isolated
def test_max_rows_must_fit_the_disks(start_cluster: StartCluster, mounts: list[Path]) -> None:
    with start_cluster(1, replicas=1, prepare=lambda node: mount(node, 200, mounts)).connect() as client:
        with pytest.raises(embedps.Error, match="whose disk has room for"):
            client.table("t", 64, lifetime=embedps.Lifetime(max_rows=1_000_000))
        table = client.table("t", 64, lifetime=embedps.Lifetime(max_rows=100_000))
        with pytest.raises(embedps.Error, match="whose disk has room for"):
            client.table("second", 64, lifetime=table.lifetime)
        train(table, range(100), new=10_000)
        assert (table.pull(HOT) == 100).all()


def test_stats_status_and_metrics_agree(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, init_arguments=None)
    (url,) = open_http(cluster)
    cluster.init(replicas=1)
    with cluster.connect() as client:
        table = client.table("t", 4, lifetime=embedps.Lifetime(max_rows=10_000))
        empty = table.stats(PATIENCE_S)
        train(table, range(10))
        table.delete(HOT).result(PATIENCE_S)
        stats, rows = table.stats(PATIENCE_S), np.count_nonzero(table.pull(np.arange(20_500))[:, 0])
    assert empty["rows"] == 0 and empty["reserved_bytes"] > 10_000 * 16 and stats["bytes"] > rows * 16
    counts = {"rows": rows, "admitted": 20_500, "evicted": 20_000 - rows, "expired": 0, "deleted": 500}
    assert counts.items() <= stats.items()
    eventually(lambda: stats.items() <= cluster.wait_healthy()["tables"][0].items(), "status to agree")
    assert f"{rows}/10000" in cluster.run("status").stdout

    def metrics() -> dict[str, float]:
        found = re.findall(r'embedps_table_(\w+){table="t"} (\S+)', get(f"{url}/metrics")[1])
        return {name: float(value) for name, value in found}

    eventually(lambda: metrics() == stats, "the metrics to agree")


def test_a_load_that_would_evict_its_own_rows_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.connect() as client:
        count(client.table("large", 4), np.arange(3000)).result(PATIENCE_S)
        small = client.table("small", 4, lifetime=embedps.Lifetime(max_rows=3000))
        cluster.run("export", "large", str(tmp_path / "export"))
        refused = cluster.run("import", "--table", "small", str(tmp_path / "export"), check=False)
        assert "3000 rows do not fit into a table whose max_rows is 3000" in refused.stderr
        with pytest.raises(ValueError, match="3000 rows do not fit"):
            small.load(np.ones((3000, 4)))
        assert not small.pull(np.arange(3000)).any()

        train(small, range(5))
        rows = small.stats(PATIENCE_S)["rows"]
        cluster.run("export", "small", str(tmp_path / "own"))
        assert "evicted" not in cluster.run("import", "--table", "same", str(tmp_path / "own")).stdout
        assert client.table("same").stats(PATIENCE_S)["rows"] == rows > 2700
        train(small, range(5, 10))
        before = small.stats(PATIENCE_S)
        assert "other rows" in cluster.run("import", str(tmp_path / "own"), check=False).stderr
        assert small.stats(PATIENCE_S)["evicted"] == before["evicted"]
        cluster.run("import", "--table", "same", str(tmp_path / "own"))


def test_a_bounded_table_of_a_full_cluster_fits_back_in(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        train(client.table("bounded", 64, lifetime=embedps.Lifetime(max_rows=300_000)), range(1))
        fill(cluster)
        cluster.run("export", "bounded", str(tmp_path))
        rows = client.table("bounded").stats()["rows"]
        client.drop_table("bounded")
        cluster.run("import", str(tmp_path))
        assert client.table("bounded").stats()["rows"] == rows > 0


def test_a_lifetime_that_cannot_be_meant_is_refused() -> None:
    with pytest.raises(ValueError, match="evict needs max_rows"):
        embedps.Lifetime(evict="lfu")
    with pytest.raises(ValueError, match="max_rows must be from 1"):
        embedps.Lifetime(max_rows=0)
    with pytest.raises(ValueError, match='"lru" or "lfu"'):
        embedps.Lifetime(max_rows=10, evict="fifo")  # type: ignore[arg-type]
