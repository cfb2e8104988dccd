"""A load, an import, a restore or a clone into a table with `max_rows` keeps its rows, or changes nothing."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from embedps import Lifetime
from snapshots import count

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
