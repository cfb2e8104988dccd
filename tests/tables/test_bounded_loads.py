"""A load, an import, a restore or a clone into a table with `max_rows` keeps its rows, or changes nothing."""

import itertools
import threading
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from embedps import Lifetime
from proxies import Proxies
from proxies import proxies as proxies
from snapshots import count
from waiting import elapse

IDS = np.arange(30_000)


def test_a_full_table_is_restored_whole_into_another_cluster_and_its_replicas_stay_alike(
    client: embedps.Client, start_cluster: StartCluster, name: str, tmp_path: Path
) -> None:
    count(table := client.table(name, 1, lifetime=Lifetime(max_rows=1000)), IDS).result(PATIENCE_S)
    client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
    other = start_cluster(shards=16)
    with other.connect() as there:
        there.restore(tmp_path)
        restored = there.table(name)
        assert np.array_equal(restored.lookup(IDS)[1], table.lookup(IDS)[1])
        other.nodes[0].wipe()
        other.nodes[0].start()
        other.wait_healthy()
        count(restored, IDS[table.lookup(IDS)[1]]).result(PATIENCE_S)
        other.run("verify")
        count(restored, len(IDS) + IDS[:500]).result(PATIENCE_S)
        assert restored.stats(PATIENCE_S)["rows"] <= 1000


def test_a_clone_evicts_only_under_a_lower_max_rows_and_counts_what_it_has(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    count(table := client.table(name, 1, lifetime=Lifetime(max_rows=10_000)), IDS).result(PATIENCE_S)
    wide = client.clone_table(name, f"{name}-wide", dim=1024)
    assert wide.stats(PATIENCE_S)["rows"] == table.stats(PATIENCE_S)["rows"]
    client.drop_table(wide.name)
    done = cluster.run("tables", "clone", name, f"{name}-small", "--max-rows=1000")
    assert f"Cloned {client.table(f'{name}-small').stats(PATIENCE_S)['rows']} rows" in done.stdout


def test_a_clone_that_bounds_an_expiring_table_keeps_the_latest_rows(
    client: embedps.Client, name: str
) -> None:
    count(table := client.table(name, 1, lifetime=Lifetime(expire_after=86_400)), IDS)
    count(clock := client.table(f"{name}-clock", 1, lifetime=Lifetime(expire_after=3))).result(PATIENCE_S)
    eventually(lambda: clock.stats(PATIENCE_S)["rows"] == 0, "all shards to have counted three seconds")
    count(table, IDS[:500]).result(PATIENCE_S)
    clone = client.clone_table(name, f"{name}-b", lifetime=Lifetime(max_rows=4000))
    assert clone.lookup(IDS[:500])[1].all()


def test_a_load_goes_by_the_present_max_rows_and_by_its_ids(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    table = client.table(name, 1)
    cluster.run("tables", "alter", name, "--max-rows=1000")
    of_one_shard = IDS[table.shard_of(IDS) == 0][:300]
    with pytest.raises(ValueError, match="300 rows do not fit"):
        table.load(np.ones((300, 1)), of_one_shard)
    assert table.stats(PATIENCE_S)["rows"] == 0
    count(table, len(IDS) + IDS)
    table.load(np.ones((2000, 1)), IDS[:2000] % 500)
    assert table.lookup(IDS[:500])[1].all()


def test_a_load_with_a_bad_last_row_changes_nothing(client: embedps.Client, name: str) -> None:
    table, weight = client.table(name, 1024), np.ones((10_000, 1024), np.float32)
    weight[-1] = np.nan
    with pytest.raises(ValueError, match="NaN"):
        table.load(weight)
    client.flush(PATIENCE_S)
    assert table.stats(PATIENCE_S)["rows"] == 0


def test_each_part_of_an_import_counts_the_rows_of_all(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    table = client.table(name, 1, lifetime=Lifetime(max_rows=20_000))
    for nth, ids in enumerate(np.split(IDS, 2)):
        parquet.write_table(
            arrow.table({"id": ids, "vector": [[1.0]] * len(ids)}), tmp_path / f"{nth}.parquet"
        )
    done = cluster.run("import", str(tmp_path), "--table", name, "--part", "0/2", check=False)
    assert "30000 rows do not fit" in done.stderr and table.stats(PATIENCE_S)["rows"] == 0


@pytest.mark.parametrize("copy", ["clone", "restore"])
def test_a_table_that_is_a_little_above_its_max_rows_is_copied_whole(
    start_cluster: StartCluster, tmp_path: Path, copy: str
) -> None:
    first, second = (start_cluster(1, replicas=1, shards=shards) for shards in (1, 2))
    with first.connect() as here, second.connect() as there:
        shards = there.table("other", 1).shard_of(IDS)
        here.table("t", 1, lifetime=Lifetime(max_rows=1000)).load(np.ones((520, 1)), IDS[shards == 0][:520])
        here.snapshot(tmp_path / "first").result(PATIENCE_S)
        there.restore(tmp_path / "first")
        count(table := there.table("t"), IDS[shards == 1][:500]).result(PATIENCE_S)
        if copy == "clone":
            table = there.clone_table("t", "copy")
        else:
            there.snapshot(tmp_path / "second").result(PATIENCE_S)
            there.restore(tmp_path / "second")
        assert table.lookup(IDS)[1].sum() == 1020
        # It must not wait for the table to shrink.
        asking = threading.Thread(target=table.stats, args=[2 * PATIENCE_S], daemon=True)
        asking.start()
        asking.join(PATIENCE_S)
        assert not asking.is_alive()


@pytest.mark.parametrize("change", [{"expire_after": 86_400}, {"max_rows": 10_100}], ids=["expiry", "raised"])
def test_a_clone_keeps_its_rows_through_an_alter_that_lowers_nothing(
    client: embedps.Client, name: str, change: dict[str, int]
) -> None:
    count(client.table(name, 1, lifetime=Lifetime(max_rows=10_000)), IDS[:9700]).result(PATIENCE_S)
    clone = client.clone_table(name, f"{name}-wide", dim=512, optimizer=embedps.Adam(lr=0.1))
    before = clone.stats(PATIENCE_S)["rows"]
    clone.alter(lifetime=replace(clone.lifetime, **change))
    assert clone.stats(PATIENCE_S)["rows"] == before
    client.drop_table(clone.name)


def test_turning_admission_on_evicts_no_row(start_cluster: StartCluster) -> None:
    with start_cluster(1, replicas=1, shards=4).connect() as client:
        table = client.table("t", 1, lifetime=Lifetime(max_rows=4000))
        table.load(np.ones((3000, 1)))
        table.alter(lifetime=Lifetime(max_rows=4000, admit_after=2, candidates=2**23))
        assert table.stats(PATIENCE_S)["rows"] == 3000


@pytest.mark.heavy
def test_a_split_into_many_shards_keeps_the_rows_of_small_tables(start_cluster: StartCluster) -> None:
    cluster, sizes = start_cluster(1, shards=4, replicas=1), {10_000: 8000, 2000: 1400, 1000: 500}
    with cluster.connect() as client:
        tables = {it: client.table(f"t{it}", 4, lifetime=Lifetime(max_rows=it)) for it in sizes}
        for max_rows, rows in sizes.items():
            tables[max_rows].load(np.ones((rows, 4)), timeout=PATIENCE_S)
        cluster.run("split", "--shards", "128")
        assert {it: table.stats(PATIENCE_S)["rows"] for it, table in tables.items()} == sizes


def test_a_split_evicts_no_row(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        tables = {it: client.table(f"t{it}", 1, lifetime=Lifetime(max_rows=it)) for it in (5, 100, 8000)}
        for rows, table in tables.items():
            table.load(np.ones((rows, 1)), timeout=PATIENCE_S)
        cluster.run("split", "--shards", "4")
        for rows, table in tables.items():
            assert table.lookup(IDS[:rows], timeout=PATIENCE_S)[1].all()
            count(table, len(IDS) + IDS[:1000]).result(PATIENCE_S)
            assert table.stats(PATIENCE_S)["rows"] <= rows
    cluster.verify()


def test_an_import_goes_by_the_rows_of_each_shard(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    """One shard has no rows, as after `recover --empty`."""
    table = client.table(name, 1, lifetime=Lifetime(max_rows=30_000))
    table.load(np.ones((21_000, 1)), own := IDS[table.shard_of(IDS) < 3][:21_000])
    client.table(f"{name}-new", 1).load(np.ones((5000, 1)), len(IDS) + IDS[:5000])
    cluster.run("export", f"{name}-new", str(tmp_path))
    done = cluster.run("import", str(tmp_path), "--table", name, check=False)
    assert "5000 rows do not fit" in done.stderr and table.lookup(own)[1].all()


def test_a_load_checks_its_own_table_after_another_client_has_renamed_it(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    table = client.table(name, 1, lifetime=Lifetime(max_rows=1000))
    with cluster.connect() as other:
        other.rename_table(name, f"{name}-b")
        table.load(np.full((1, 1), 2))
        assert table.pull([0]).item() == 2
        other.rename_table(other.table(f"{name}-c", 1).name, f"{name}-b", swap=True)
        with pytest.raises(ValueError, match="5000 rows do not fit"):
            table.load(np.ones((5000, 1)))


def test_a_load_into_a_full_lfu_table_is_refused(client: embedps.Client, name: str) -> None:
    table = client.table(name, 1, lifetime=Lifetime(max_rows=10_000, evict="lfu"))
    count(table, IDS).result(PATIENCE_S)
    held = IDS[table.lookup(IDS)[1]]
    with pytest.raises(ValueError, match="1000 rows do not fit"):
        table.load(np.ones((1000, 1)), np.concatenate([held[:300], len(IDS) + IDS[:700]]))
    table.load(np.ones((300, 1)), held[:300])
    assert table.lookup(held)[1].all()


@pytest.mark.parametrize("nth", [1, 2, 3])
def test_a_snapshot_beside_a_raised_max_rows_restores_the_earlier_rows(
    start_cluster: StartCluster, proxies: Proxies, tmp_path: Path, nth: int
) -> None:
    """The table grows while the nth request waits. The cut is usually the second."""
    cluster = start_cluster(shards=1, prepare=proxies.attach)
    with cluster.connect() as saver, cluster.connect() as trainer:
        table, requests = trainer.table("t", 1, lifetime=Lifetime(max_rows=1000)), itertools.count(1)
        table.load(np.ones((500, 1)))
        saver.tables()
        has_grown = threading.Event()

        def grow(_: bytes) -> None:
            if next(requests) == nth:
                table.alter(lifetime=Lifetime(max_rows=100_000), timeout=PATIENCE_S)
                table.load(np.ones((5000, 1)), 500 + IDS[:5000], timeout=PATIENCE_S)
                has_grown.set()

        elapse(1, "long enough for the clients to fall silent")
        proxies.on_request = grow
        saver.snapshot(tmp_path).result(PATIENCE_S)
        assert has_grown.wait(PATIENCE_S)
        cluster.run("restore", str(tmp_path))
        assert saver.table("t").lookup(IDS[:500])[1].all()
