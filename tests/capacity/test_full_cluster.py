"""A full cluster refuses new rows, but it trains, deletes, and makes backups that fit back in."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from process_memory import peak_mib
from test_backups import count
from test_memory_limit import close_quietly

IDS = np.arange(3000)
UNSEEN = 1 << 40


def fill(cluster: Cluster, dim: int = 64, step: int = 8000) -> None:
    """Trains the table "stream" on the IDs from 0 on, until a node is full and every shard has refused."""
    client, ids = cluster.connect(), np.arange(step)
    table = client.table("stream", dim)
    while True:
        error = count(table, ids).exception(PATIENCE_S)
        with suppress(embedps.PushError):
            client.flush(PATIENCE_S)
        if error and not error.saved:
            return close_quietly(client)
        ids += step


def rows(cluster: Cluster) -> int:
    cluster.verify()
    return sum(shard["rows"] for shard in cluster.status()["shards"])


def assert_refused(client: embedps.Client, ack: embedps.Handle[None]) -> None:
    assert "memory limit" in str(ack.exception(PATIENCE_S))
    with suppress(embedps.PushError):
        client.flush(PATIENCE_S)


def test_a_full_cluster_takes_every_push_that_needs_no_new_row(start_cluster: StartCluster) -> None:
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        small = client.table("small", 4)
        rare = client.table("rare", 4, lifetime=embedps.Lifetime(admit_after=3, candidates=2**14))
        count(small).result(PATIENCE_S)
        fill(cluster)
        stream, before = client.table("stream"), rows(cluster)

        for _ in range(100):
            count(small)
            count(stream)
        # These parts are so large that they need room for themselves.
        count(stream, np.arange(80_000)).result(PATIENCE_S)
        small.assign(IDS[:10], np.full((10, 4), 101, np.float32))
        client.flush(PATIENCE_S)
        assert (small.pull(IDS) == 101).all() and (stream.pull(IDS) == 102).all()

        assert_refused(client, count(small, np.concatenate([IDS, IDS + UNSEEN])))
        # All three are under way together, and only the last would make rows.
        *counted, admitted = [count(rare) for _ in range(3)]
        assert not any(ack.exception(PATIENCE_S) for ack in counted)
        assert_refused(client, admitted)
        assert rows(cluster) == before and (small.pull(IDS) == 101).all()
    assert max(map(peak_mib, cluster.nodes)) < 256


def large_deletion(table: embedps.Table, shard: int) -> np.ndarray:
    """More IDs of one shard than the least node takes at once. None has a row."""
    unseen = np.arange(100_000) + UNSEEN
    return np.resize(unseen[table.shard_of(unseen) == shard], 700_000)


def six_shards_and_other_ids(table: embedps.Table) -> tuple[list[int], np.ndarray]:
    """Each of the six has rows to delete and to keep. The seed is random, so some shards may have none."""
    homes = table.shard_of(IDS)
    six = np.flatnonzero(np.bincount(homes) >= 3)[:6]
    return six.tolist(), IDS[~np.isin(homes, six)][:1000]


@pytest.mark.parametrize("shards", [8, 128, 400])
@pytest.mark.heavy
def test_the_least_node_finishes_large_deletions_and_trains_on_while_it_is_full(
    start_cluster: StartCluster, shards: int
) -> None:
    """With 400 shards, the process is full before the rows are."""
    cluster = start_cluster(shards=shards, serve_arguments=["--memory-limit", "64MiB"])
    fill(cluster, dim=256, step=300)
    clients = [cluster.connect() for _ in range(6)]
    tables = [client.table("stream") for client in clients]
    six, kept = six_shards_and_other_ids(tables[0])
    count(tables[0], kept).result(PATIENCE_S)
    assert (tables[0].pull(kept, PATIENCE_S) == 2).all()

    def delete(nth: int) -> None:
        table, shard = tables[nth], six[nth]
        ids, own = large_deletion(table, shard), IDS[table.shard_of(IDS) == shard]
        ids[[0, -1]] = own[[0, -1]]
        table.delete(ids, PATIENCE_S).result(2 * PATIENCE_S)
        assert not table.pull(own[[0, -1]], PATIENCE_S).any() and table.pull(own[1:-1], PATIENCE_S).all()

    def overload(nth: int) -> None:
        """How much of this is saved in the time depends on the machine. But none may be refused."""
        table, shard, end = tables[nth], six[nth], time.monotonic() + 20
        acks = [table.delete(large_deletion(table, shard), PATIENCE_S)]
        while time.monotonic() < end:
            with suppress(embedps.ShardUnavailable):
                acks.append(table.push(kept, np.ones((len(kept), 256), np.float32), timeout=1))
        assert not any(ack.done() and ack.exception() for ack in acks)
        close_quietly(clients[nth])

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(delete, range(6)))
        list(pool.map(overload, range(6)))
    cluster.verify()
    assert max(map(peak_mib, cluster.nodes)) < 64


@pytest.mark.open_bug(
    "A full node with hundreds of replicas in very little memory trains slowly",
    but=["8", "128"],
    always=False,
)
@pytest.mark.parametrize("shards", [8, 128, 400])
@pytest.mark.heavy
def test_large_deletions_and_pushes_that_meet_on_the_least_full_node_are_all_saved(
    start_cluster: StartCluster, shards: int
) -> None:
    cluster = start_cluster(shards=shards, serve_arguments=["--memory-limit", "64MiB"])
    fill(cluster, dim=256, step=300)

    def work(nth: int) -> None:
        with cluster.connect() as client:
            table = client.table("stream")
            six, kept = six_shards_and_other_ids(table)
            shard = six[nth]
            ids, own = large_deletion(table, shard), IDS[table.shard_of(IDS) == shard]
            ids[[0, -1]] = own[[0, -1]]
            deletion = table.delete(ids, PATIENCE_S)
            for _ in range(20):
                count(table, kept)
            deletion.result(2 * PATIENCE_S)
            assert not table.pull(own[[0, -1]], PATIENCE_S).any() and table.pull(own[1:-1], PATIENCE_S).all()
            client.flush(PATIENCE_S)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(work, range(6)))
    cluster.verify()
    assert max(map(peak_mib, cluster.nodes)) < 64


def test_a_large_deletion_with_a_number_counts_once(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    ids = np.arange(300_000)
    for _ in range(2):
        with embedps.connect(cluster.address, PATIENCE_S, writer="w") as worker:
            table = worker.table("t", 1)
            count(table, ids, batch=0)
            table.delete(ids, PATIENCE_S, batch=1)
            count(table, ids, batch=2).result(PATIENCE_S)
            assert (table.pull(ids, PATIENCE_S) == 1).all()


@pytest.mark.parametrize(("dim", "step"), [(64, 8000), (64, 70_000), (4, 50_000)])
def test_the_snapshot_and_the_export_of_a_full_cluster_fit_back_in(
    start_cluster: StartCluster, tmp_path: Path, dim: int, step: int
) -> None:
    """The last of the large steps take the nodes well past their limit for rows."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    fill(cluster, dim, step)
    before = rows(cluster)
    with cluster.connect() as client:
        snapshot = client.snapshot(tmp_path / "snapshot")
        count(client.table("stream")).result(PATIENCE_S)
        snapshot.result(PATIENCE_S)
        cluster.run("export", "stream", str(tmp_path / "export"))
        for command, folder, value in ("restore", "snapshot", 1), ("import", "export", 2):
            client.drop_table("stream", PATIENCE_S)
            cluster.run(command, str(tmp_path / folder))
            assert rows(cluster) == before
            assert (client.table("stream").pull(IDS, PATIENCE_S) == value).all()
        # Its rows are all there, so it needs no room.
        cluster.run("import", str(tmp_path / "export"))
    assert max(map(peak_mib, cluster.nodes)) < 256


def test_an_import_that_cannot_fit_is_refused_before_it_begins(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    large = start_cluster(1, replicas=1)
    with large.connect() as client:
        client.table("t", 256).load(np.ones((50_000, 256), np.float32))
    large.run("export", "t", str(tmp_path))
    small = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    # One part of two would fit.
    for part in [], ["--part", "0/2"]:
        refused = small.run("import", str(tmp_path), *part, check=False)
        assert refused.returncode != 0 and "nothing was imported" in refused.stderr
        assert "needs at least 50 MiB" in refused.stderr and not small.status()["tables"]
