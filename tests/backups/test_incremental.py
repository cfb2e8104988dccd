"""An incremental snapshot writes what has changed, and restores exactly or not at all."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S
from series import contents_of, parent_of, size_of, take
from snapshots import IDS, count, counters, counts, flip, remote, s3
from test_recover_from_snapshot import destroy
from test_recover_plans import shard_apart_from_the_catalog
from waiting import elapse

__all__ = ["remote", "s3"]  # fixtures

LIFETIMES = {
    "endless": embedps.Lifetime(),
    "expiry": embedps.Lifetime(expire_after=3600),
    "full": embedps.Lifetime(max_rows=50_000, expire_after=3600, evict="lfu"),
    "admission": embedps.Lifetime(admit_after=2),
}


def chain(cluster, table, location, length, *arguments):
    """In the nth snapshot, the first ID counts to n."""
    folders = []
    for _ in range(length):
        folders.append(take(cluster, location, table.name, *arguments))
        count(table, IDS[:1]).result(PATIENCE_S)
    return folders


def restored_count(client, name, path, **options):
    client.restore(path, prefix="copy.", replace=True, **options)
    (value,) = counts(client.table(f"copy.{name}"), ids=IDS[:1])
    return value


@pytest.mark.parametrize("lifetime", LIFETIMES)
def test_a_hundredth_of_the_rows_takes_a_twentieth_of_the_bytes(cluster, client, name, tmp_path, lifetime):
    random = np.random.default_rng(0)
    table = client.table(name, 16, optimizer=embedps.RowwiseAdagrad(lr=0.1), lifetime=LIFETIMES[lifetime])
    ids = random.integers(0, 2**64, 60_000, np.uint64)

    def push(ids):
        table.push(ids, random.standard_normal((len(ids), 16), np.float32)).result(PATIENCE_S)

    for some in np.split(np.concatenate([ids, ids[5000:]]), 23):
        push(some)
    folders = [take(cluster, tmp_path / "series", name)]
    for nth in range(3):
        elapse(1, "every row is a second older")
        push(np.concatenate([ids[nth::200], random.integers(0, 2**64, 200, np.uint64)]))
        table.delete(ids[-1 - nth :: 1000]).result(PATIENCE_S)
        folders.append(take(cluster, tmp_path / "series", name))
        assert size_of(folders[-1]) <= 0.05 * size_of(folders[0])

    # A restore rounds the ranks for eviction, so the chain is held to what a full snapshot gives.
    cluster.run("snapshot", str(tmp_path / "full"), name)
    found = []
    for prefix, path in ("a.", folders[-1]), ("b.", tmp_path / "full"):
        client.restore(path, prefix=prefix)
        found.append(contents_of(cluster, prefix + name, tmp_path / prefix))
    uses = [np.array([rows[id].pop("use", [0] * 3) for id in sorted(rows)]) for rows, _ in found]
    assert found[0] == found[1] and bool(found[0][1]) == (lifetime == "admission")
    assert np.array_equal(uses[0][:, 1:], uses[1][:, 1:])
    assert np.ptp(uses[0][:, 0] - uses[1][:, 0]) < np.ptp(uses[1][:, 0]) or not uses[1].any()


@pytest.mark.usefixtures("s3")
@pytest.mark.parametrize("is_local", [True, False], ids=["disk", "s3"])
def test_a_restore_goes_back_to_a_time(start_cluster, tmp_path, remote, is_local):
    cluster, location = start_cluster(1, shards=2, replicas=1), str(tmp_path) if is_local else remote
    with cluster.connect() as client:
        (table, _), times = counters(client), []
        for _ in range(3):
            times.append(datetime.now(timezone(timedelta(hours=2))))
            (last,) = chain(cluster, table, location, 1)
        assert [restored_count(client, table.name, location, at=it) for it in [*times[1:], None]] == [1, 2, 3]
        with pytest.raises(embedps.SnapshotError, match="no finished snapshot from"):
            client.restore(location, at=times[0])
        with pytest.raises(embedps.SnapshotError, match="no series"):
            client.restore(last, at=times[2])
        assert "Chose" in cluster.run("restore", location, "--at", times[2].isoformat()).stderr
        assert counts(client.table(table.name)) == {1, 2}

        take(cluster, location, "t-1")
        assert "different tables" in cluster.run("restore", location, check=False).stderr
        assert restored_count(client, table.name, location, tables=[table.name]) == 3


@pytest.mark.parametrize("damage", ["folder", "file", "changes", "base", "namesake"])
def test_a_broken_chain_restores_nothing_and_is_not_built_on(cluster, client, name, tmp_path, damage):
    table, _ = counters(client, name)
    full, middle, last = map(Path, chain(cluster, table, tmp_path, 3))
    if damage in ("folder", "namesake"):
        shutil.rmtree(middle)
    if damage == "namesake":
        shutil.copytree(full, middle)
    elif damage == "file":
        next(middle.glob("*.delta")).unlink()
    elif damage != "folder":
        flip(next(middle.glob("*.delta") if damage == "changes" else full.glob("*.parquet")))
    for path in last, tmp_path:
        with pytest.raises(embedps.SnapshotError, match="nothing was restored") as raised:
            client.restore(path, drop_first=True)
        assert (full if damage == "base" else middle).name in str(raised.value)
    assert counts(table) == {1, 4}
    assert "So this one is full" in cluster.run("snapshot", str(tmp_path), table.name, "--incremental").stderr
    assert restored_count(client, table.name, tmp_path) == 4


def test_no_reader_takes_the_changes_for_a_table(cluster, client, name, tmp_path):
    pandas, duckdb = pytest.importorskip("pandas"), pytest.importorskip("duckdb")
    table, _ = counters(client, name)
    take(cluster, tmp_path, table.name)
    for folder in chain(cluster, table, tmp_path, 2):  # the first has no changes at all
        with pytest.raises((ValueError, OSError), match=r"(?i)parquet"):
            pandas.read_parquet(folder)
        with pytest.raises(duckdb.IOException):
            duckdb.read_parquet(f"{folder}/*.parquet")
        assert "embedps restore" in cluster.run("import", folder, "--table", table.name, check=False).stderr


def test_chains_end_and_retention_breaks_none(start_cluster, tmp_path):
    cluster, options = start_cluster(1, shards=1, replicas=1), ["--keep", "2"]
    with cluster.connect() as client:
        table, _ = counters(client)
        old = [Path(it) for it in chain(cluster, table, tmp_path, 65, *options)]
        assert [parent_of(it) for it in old] == [None, *(it.name for it in old[:-1])]
        assert restored_count(client, table.name, old[-1]) == 65
        next(tmp_path.glob(f"_series-*{old[2].name}")).unlink()

        (full,) = chain(cluster, table, tmp_path, 1, *options)
        assert parent_of(full) is None and all(it.exists() for it in old)
        chain(cluster, table, tmp_path, 1, *options)
        assert [it for it in old if it.exists()] == old[:3]
        assert restored_count(client, table.name, old[2]) == 3

        shutil.rmtree(old[2])
        for _ in range(3):
            count(table).result(PATIENCE_S)
            newest = take(cluster, tmp_path, table.name, *options)
        assert not old[0].exists() and not Path(full).exists(), "large changes do not end a chain"
        assert len(list(tmp_path.glob("_chain-*"))) == sum(bool(parent_of(it)) for it in tmp_path.glob("2*"))
        assert restored_count(client, table.name, newest) == 71


def test_a_chain_restores_in_parts_elsewhere_and_refills_a_lost_shard(start_cluster, tmp_path):
    cluster, elsewhere = start_cluster(6, shards=2), start_cluster(1, shards=3, replicas=1)
    lost = shard_apart_from_the_catalog(cluster)
    with cluster.connect() as client:
        table = client.table("t", 4)
        count(table).result(PATIENCE_S)
        take(cluster, tmp_path)
        count(table, IDS[:100]).result(PATIENCE_S)
        table.delete(IDS[100:200]).result(PATIENCE_S)
        last, expected = take(cluster, tmp_path), table.pull(IDS)
    destroy(cluster.replicas(lost))
    cluster.run("recover", "--yes", "--from", last)
    cluster.wait_healthy()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda nth: elsewhere.run("restore", str(tmp_path), "--part", f"{nth}/2"), range(2)))
    for it in cluster, elsewhere:
        with it.connect() as client:
            assert np.array_equal(client.table("t").pull(IDS, PATIENCE_S), expected)
    assert parent_of(last) and parent_of(take(cluster, tmp_path))
