"""Pulls and pushes through the Python package, on a healthy cluster."""

from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, ROOT, Cluster, StartCluster, eventually
from waiting import elapse

EXTREME_IDS = np.array(
    [0, 1, 2**32 - 1, 2**32, 2**53 + 1, 2**63 - 1, 2**63, 2**64 - 2, 2**64 - 1], dtype=np.uint64
)


def test_a_training_step(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("EMBEDPS_ADDRESS", cluster.nodes[2].address)
    with embedps.connect() as client:
        videos = client.table(
            "videos", dim=64, optimizer=embedps.RowwiseAdagrad(lr=0.05), init=embedps.Uniform(-0.01, 0.01)
        )
        ids = np.array([7, 42, 7], dtype=np.uint64)
        rows = videos.pull(ids)
        assert rows.dtype == np.float32 and rows.shape == (3, 64)
        assert (rows[0] == rows[2]).all() and (rows[0] != rows[1]).any()

        ack = videos.push(ids, np.ones_like(rows))
        assert ack.result(timeout=PATIENCE_S) is None
        assert ack.done() and ack.exception(timeout=0) is None

        prefetch = videos.prefetch(ids)
        np.testing.assert_allclose(prefetch.result(), rows - 0.05, atol=1e-6)
        assert prefetch.done() and prefetch.exception() is None and prefetch.result() is prefetch.result()
        client.flush()


def test_rows_come_in_the_order_asked_and_repeated_ids_are_summed(client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=3)
    random = np.random.default_rng(1)
    universe = random.integers(0, 2**64, 5000, dtype=np.uint64)
    pushed, asked = random.integers(0, 5000, (2, 20_000))
    gradients = random.integers(-9, 10, (20_000, 3)).astype(np.float32)
    table.push(universe[pushed], gradients).result()

    expected = np.zeros((5000, 3), dtype=np.float32)
    np.subtract.at(expected, pushed, gradients)
    np.testing.assert_array_equal(table.pull(universe[asked]), expected[asked])


def test_a_client_sees_its_own_push_at_once_and_others_soon(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    table, ids = client.table(name, dim=1), np.arange(40)
    for step in range(1, 101):
        table.push(ids, np.full((40, 1), -1, dtype=np.float32)).result()
        assert (table.pull(ids) == step).all()
    elapse(0.2, "the bound on a pull's staleness")
    with cluster.connect() as other:
        assert (other.table(name).pull(ids) == 100).all()


@pytest.mark.parametrize("dim", [1, 1024])
def test_extreme_ids_and_widths(client: embedps.Client, name: str, dim: int) -> None:
    table = client.table(name, dim=dim)
    gradients = np.arange(len(EXTREME_IDS) * dim, dtype=np.float32).reshape(-1, dim) + 1
    table.push(EXTREME_IDS, gradients).result()
    for ids in (
        EXTREME_IDS,
        EXTREME_IDS.view(np.int64),
        EXTREME_IDS.tolist(),
        EXTREME_IDS.view(np.int64).tolist(),
    ):
        np.testing.assert_array_equal(table.pull(ids), -gradients)


def test_arrays_of_any_layout_and_integer_type(client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=4)
    gradients = np.arange(12, dtype=np.float32).reshape(4, 3).T
    table.push(np.array([-1, 0, 5, 0, 9])[::2], gradients).result()

    unaligned = np.frombuffer(b"\0" + np.array([-1, 5, 9]).tobytes(), dtype=np.int64, offset=1)
    forms: list[Any] = [(-1, 5, 9), unaligned, *(np.array([-1, 5, 9], kind) for kind in ("i1", "i4", ">i8"))]
    for ids in forms:
        np.testing.assert_array_equal(table.pull(ids), -gradients)
    np.testing.assert_array_equal(table.pull(np.array([9, 5], dtype=np.uint8)), -gradients[:0:-1])


def test_arrays_may_be_reused_as_soon_as_a_call_returns(client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=8)
    ids, gradients = np.empty(100, dtype=np.uint64), np.empty((100, 8), dtype=np.float32)
    for step in range(50):
        ids[:], gradients[:] = np.arange(100) + 100 * step, -step
        table.push(ids, gradients)
        ids[:], gradients[:] = 0, np.nan
    client.flush()

    ids = np.arange(5000, dtype=np.uint64)
    prefetch = table.prefetch(ids)
    ids[:] = 0
    assert (prefetch.result() == np.arange(5000)[:, None] // 100).all()


def test_an_empty_batch_is_no_error(client: embedps.Client, name: str) -> None:
    table, nothing = client.table(name, dim=5), np.empty((0, 5), dtype=np.float32)
    forms: list[Any] = [[], np.array([], dtype=np.uint64)]
    for ids in forms:
        assert table.pull(ids).shape == table.prefetch(ids).result().shape == (0, 5)
        assert table.push(ids, nothing).done()
        assert table.pull_available(ids)[1].shape == table.push_available(ids, nothing)[1].shape == (0,)
        assert table.shard_of(ids).shape == (0,)
    assert client.pull_many({}) == {} and client.push_many({}).done()


def test_several_tables_travel_in_one_request_to_each_shard(client: embedps.Client, name: str) -> None:
    tables = [client.table(f"{name}-{dim}", dim=dim) for dim in (1, 7, 64)]
    ids = {table: np.arange(10_000 // table.dim) % 150 for table in tables}
    client.push_many({t: (np.arange(150), np.full((150, t.dim), t.dim, np.float32)) for t in tables}).result()

    for rows in (client.pull_many(ids), client.prefetch_many(ids).result()):
        for table in tables:
            assert rows[table].shape == (len(ids[table]), table.dim) and (rows[table] == -table.dim).all()
    stats = client.stats()
    assert (stats["pushes"], stats["pulls"], stats["window_bytes"]) == (4, 8, 0)


def test_shard_of_names_the_shard_that_holds_the_row(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=5)
    with cluster.connect() as client:
        table = client.table("t", dim=2)
        table.pull(np.arange(1000, 2000))
        ack, ok = table.push_available(np.arange(1000), np.ones((1000, 2), np.float32))
        assert ok.all() and ack.exception() is None
        counts = np.bincount(table.shard_of(np.arange(1000))).tolist()
    assert min(counts) > 100
    eventually(
        lambda: [shard["rows"] for shard in cluster.status()["shards"]] == counts, "the counts of rows"
    )


def test_a_step_of_600_000_ids(client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=16)
    ids = np.arange(600_000, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    gradients = np.random.default_rng(2).standard_normal((600_000, 16), dtype=np.float32)
    table.push(ids, gradients).result()
    np.testing.assert_array_equal(table.pull(ids, timeout=PATIENCE_S), -gradients)
    client.drop_table(name)


@pytest.mark.parametrize(
    ("nodes", "replicas", "durability"), [(1, 1, "disk"), (3, 1, "memory"), (5, 5, "disk")]
)
def test_other_numbers_of_replicas(
    start_cluster: StartCluster, nodes: int, replicas: int, durability: str
) -> None:
    cluster = start_cluster(nodes, replicas=replicas, init_arguments=["--durability", durability])
    assert {len(shard["replicas"]) for shard in cluster.status()["shards"]} == {replicas}
    ids, ones = np.arange(100), np.ones((100, 2), np.float32)
    with cluster.connect() as client:
        table = client.table("t", dim=2)
        table.push(ids, ones).result()
        cluster.verify()
        for node in cluster.nodes[: replicas // 2]:
            node.kill()
        table.push(ids, ones).result()
        assert (table.pull(ids) == -2).all()


def test_a_closed_client_has_saved_its_pushes_and_takes_no_more(client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=1)
    acks = [table.push(np.arange(20), np.ones((20, 1), np.float32)) for _ in range(200)]
    client.close()
    assert all(ack.done() and ack.exception() is None for ack in acks)
    client.close()
    for call in (
        lambda: table.pull([1]),
        lambda: table.push([1], np.ones((1, 1), np.float32)),
        client.tables,
    ):
        with pytest.raises(embedps.Error, match="closed"):
            call()


def test_closing_ends_the_sessions(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1)

    def sessions() -> list[int]:
        return [shard["members"][0]["sessions"] for shard in cluster.status()["shards"]]

    with cluster.connect() as client:
        client.table("t", dim=1).push(np.arange(100), np.ones((100, 1), np.float32)).result()
        before = sessions()
    assert min(before) >= 1
    eventually(lambda: sessions() == [count - 1 for count in before], "the sessions to end")


def test_the_example_in_the_docs_runs(start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("EMBEDPS_ADDRESS", start_cluster(1, replicas=1).address)
    exec((ROOT / "docs/python.md").read_text().split("```python")[1].split("```")[0], {})


@pytest.mark.parametrize("pause_s", [0.0, 0.3])
def test_a_large_prefetch_is_right_whenever_it_is_collected(
    client: embedps.Client, name: str, pause_s: float
) -> None:
    """Its rows are put in order in the background, which `result` may or may not overtake."""
    wide, narrow = client.table(name, dim=64), client.table(name + "-narrow", dim=1)
    values = np.arange(1000 * 64, dtype=np.float32).reshape(1000, 64)
    client.push_many({wide: (range(1000), -values), narrow: (range(1000), -values[:, :1])}).result()
    ids = np.random.default_rng(0).integers(1000, size=50_000)
    client.prefetch_many({wide: ids})
    pull = client.prefetch_many({wide: ids, narrow: ids[:9]})
    elapse(pause_s, "the time before the caller collects its rows")
    rows = pull.result()
    assert np.array_equal(rows[wide], values[ids])
    assert np.array_equal(rows[narrow], values[ids[:9], :1])
