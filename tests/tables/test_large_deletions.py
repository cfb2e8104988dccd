"""A deletion is atomic in each shard, whatever its size."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from old.make_sample import TRAINED, at_ports
from process_memory import peak_mib
from tallies import connected, count, error_of
from test_full_cluster import IDS, fill
from test_old_releases import unpack

LEAST_MEMORY = ["--memory-limit", "64MiB"]


@pytest.mark.heavy
def test_a_deletion_that_is_in_doubt_is_applied_whole(start_cluster: StartCluster) -> None:
    """The client is closed as soon as the first row is gone."""
    cluster = start_cluster(shards=64, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as reader, cluster.connect() as client:
        table, ids = reader.table("t", 1), np.arange(64 * 400_000)
        ids = ids[table.shard_of(ids) == 0]
        for part in np.array_split(ids, 20):
            table.push(part, np.ones((len(part), 1), np.float32)).result(PATIENCE_S)
        client.table("t").delete(ids)
        deadline = time.monotonic() + PATIENCE_S
        while table.lookup(ids[::1000])[1].all():
            assert time.monotonic() < deadline
        with suppress(embedps.PushError):
            client.close(0)
        assert table.stats()["rows"] == 0


@pytest.mark.heavy
def test_so_is_one_that_is_many_times_the_largest_push(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1, serve_arguments=LEAST_MEMORY)
    with cluster.connect() as reader, connected(cluster) as client:
        table, ids = reader.table("t", 1), np.arange(4_000_000)
        count(table, ids[::1000]).result(PATIENCE_S)
        client.table("t").delete(ids)
        deadline = time.monotonic() + PATIENCE_S
        while table.lookup(ids[::1000])[1].all():
            assert time.monotonic() < deadline
        error = error_of(lambda: client.close(0))
        assert table.stats(PATIENCE_S)["rows"] == 0, f"rows are left, after: {error}"


@pytest.mark.isolated
def test_at_level_1_a_large_one_deletes_nothing_and_names_the_upgrade_step(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    folders = at_ports(TRAINED, unpack("level-1", tmp_path))
    cluster = start_cluster(init_arguments=None, prepare=folders, serve_arguments=LEAST_MEMORY)
    assert cluster.wait_healthy()["level"] == 1
    with connected(cluster) as client:
        table, huge = client.table("t", 1), np.arange(2_000_000)

        def delete_huge() -> BaseException | None:
            error = table.delete(huge, PATIENCE_S).exception(PATIENCE_S)
            error_of(lambda: client.flush(PATIENCE_S))
            return error

        # The sample's map has the memory limits of the nodes that wrote it.
        eventually(lambda: "upgrade finalize" in str(delete_huge()), "the client to know the new limit")
        count(table, huge[:7]).result(PATIENCE_S)
        assert "split the call" in str(delete_huge())
        assert table.stats(PATIENCE_S)["rows"] == 7

        eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
        eventually(lambda: not delete_huge(), "every leader to know the level")
        assert table.stats(PATIENCE_S)["rows"] == 0


def scattered(size: int, seed: int = 0) -> np.ndarray:
    """IDs that packing hardly shortens."""
    return np.random.default_rng(seed).integers(1 << 40, 1 << 63, size)


def test_one_that_no_node_can_take_deletes_nothing_and_can_be_split(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=LEAST_MEMORY)
    with connected(cluster) as client:
        table, ids = client.table("t", 1), scattered(2_000_000)
        count(table, ids[::1000]).result(PATIENCE_S)
        assert "split the call" in str(table.delete(ids).exception(PATIENCE_S))
        error_of(lambda: client.flush(PATIENCE_S))
        assert table.stats(PATIENCE_S)["rows"] == 2000
        for part in np.array_split(ids, 8):
            table.delete(part).result(PATIENCE_S)
        assert table.stats(PATIENCE_S)["rows"] == 0


@pytest.mark.parametrize("shards", [8, 32, 128])
@pytest.mark.heavy
def test_a_full_node_takes_the_largest_ones_whole_or_not_at_all(
    start_cluster: StartCluster, shards: int
) -> None:
    cluster = start_cluster(shards=shards, serve_arguments=LEAST_MEMORY)
    fill(cluster, dim=256, step=300)
    with cluster.connect() as client:
        stream = client.table("stream")
        draws = (scattered(700_000, seed) for seed in range(shards))
        unseen = np.concatenate([ids[stream.shard_of(ids) < 6] for ids in draws])

    def delete(shard: int) -> None:
        with connected(cluster) as client:
            table = client.table("stream")
            ids, own = (it[table.shard_of(it) == shard] for it in (unseen, IDS))
            ids[[0, -1]] = ends = own[[0, -1]]
            if error := table.delete(ids, PATIENCE_S).exception(2 * PATIENCE_S):
                error_of(lambda: client.flush(PATIENCE_S))
                assert "split it" in str(error) and table.pull(ends, PATIENCE_S).all()
                for part in np.array_split(ids, 2 * shards):
                    table.delete(part, PATIENCE_S).result(PATIENCE_S)
            assert not table.pull(ends, PATIENCE_S).any() and table.pull(own[1:-1], PATIENCE_S).all()

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(delete, range(6)))
    cluster.verify()
    assert max(map(peak_mib, cluster.nodes)) < 64
