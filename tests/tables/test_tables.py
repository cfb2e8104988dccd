"""Tables: their definitions, their arithmetic against NumPy's, and their lives."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import Cluster, StartCluster, eventually
from waiting import elapse

BIGGEST = np.finfo(np.float32).max


@pytest.mark.parametrize("dim", [1, 19, 1024])
@pytest.mark.parametrize(
    "optimizer", [embedps.SGD(lr=0.3), embedps.RowwiseAdagrad(lr=0.05, eps=0.1)], ids=repr
)
def test_optimizers_match_numpy(
    client: embedps.Client, name: str, optimizer: embedps.Optimizer, dim: int
) -> None:
    table = client.table(name, dim=dim, optimizer=optimizer, init=embedps.Normal(0.0, 0.1))
    random = np.random.default_rng(dim)
    weights, state = table.pull(np.arange(50)).astype(np.float64), np.zeros((50, 1))
    for _ in range(20):
        ids, gradients = random.integers(0, 50, 40), random.standard_normal((40, dim), dtype=np.float32)
        table.push(ids, gradients)
        summed = np.zeros_like(weights)
        np.add.at(summed, ids, gradients)
        if isinstance(optimizer, embedps.RowwiseAdagrad):
            state += (summed**2).mean(axis=1, keepdims=True)
            summed /= np.sqrt(state) + optimizer.eps
        weights -= optimizer.lr * summed
    client.flush()
    np.testing.assert_allclose(table.pull(np.arange(50)), weights, atol=1e-5)


@pytest.mark.parametrize("init", [embedps.Uniform(-0.5, 1.5), embedps.Normal(3.0, 2.0)], ids=repr)
def test_initial_values_have_their_distribution(
    client: embedps.Client, name: str, init: embedps.Initializer
) -> None:
    rows, random = (
        client.table(name, dim=50, init=init, seed=1).pull(np.arange(4000)),
        np.random.default_rng(0),
    )
    if isinstance(init, embedps.Uniform):
        reference = random.uniform(init.low, init.high, 1_000_000)
        assert init.low <= rows.min() and rows.max() <= init.high
    else:
        assert isinstance(init, embedps.Normal)
        reference = random.normal(init.mean, init.std, 1_000_000)
    levels = np.linspace(0.01, 0.99, 50)
    np.testing.assert_allclose(
        np.quantile(rows, levels), np.quantile(reference, levels), atol=0.03 * reference.std()
    )
    assert np.abs(np.corrcoef(rows.T) - np.eye(50)).max() < 0.08


def test_initial_values_depend_on_the_seed_and_the_id_alone(
    client: embedps.Client, name: str, start_cluster: StartCluster
) -> None:
    def rows(client: embedps.Client, name: str, seed: int | None = None) -> Any:
        return client.table(name, dim=8, init=embedps.Uniform(-1, 1), seed=seed).pull(np.arange(100))

    with start_cluster(1, shards=3, replicas=1).connect() as elsewhere:
        assert (rows(client, name) == rows(elsewhere, name)).all()
    assert (rows(client, name) != rows(client, name + "-other")).all()
    assert (rows(client, name + "-a", seed=0) == rows(client, name + "-b", seed=0)).all()


@pytest.mark.parametrize("optimizer", [embedps.SGD(lr=1e30), embedps.RowwiseAdagrad(lr=3e38)], ids=repr)
def test_overflow_saturates_alike_on_every_replica(
    cluster: Cluster, client: embedps.Client, name: str, optimizer: embedps.Optimizer
) -> None:
    table = client.table(name, dim=3, optimizer=optimizer)
    ids = np.arange(30) % 10
    gradients = np.tile(np.array([BIGGEST, -BIGGEST, 0], dtype=np.float32), (30, 1))
    for _ in range(3):
        table.push(ids, gradients).result()
    assert (table.pull(ids) == -gradients).all()
    table.push(ids, -gradients).result()
    assert np.isfinite(table.pull(ids)).all()
    cluster.verify()


def test_a_table_is_opened_if_what_is_given_matches(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    definition: dict[str, Any] = {
        "dim": 6,
        "optimizer": embedps.RowwiseAdagrad(0.05),
        "init": embedps.Normal(0.1, 0.2),
        "seed": 2**64 - 1,
    }
    client.table(name, **definition)
    with cluster.connect() as other:
        for given in ({}, definition, *({key: value} for key, value in definition.items())):
            table = other.table(name, **given)
            assert {key: getattr(table, key) for key in definition} == definition

        others = {"dim": 7, "optimizer": embedps.SGD(0.05), "init": embedps.Normal(0.1, 0.3), "seed": 0}
        for key, value in others.items():
            for given in ({**definition, key: value}, {key: value}):
                with pytest.raises(embedps.TableConflict, match=name):
                    other.table(name, **given)
        assert repr(other.tables()[name]) == repr(table)


def test_a_conflict_names_what_differs_and_nothing_else(client: embedps.Client, name: str) -> None:
    client.table(name, dim=6, optimizer=embedps.Adam(0.05), wire="int8")
    with pytest.raises(
        embedps.TableConflict, match="but its dim is 6, not 7, and its wire is int8, not float32;"
    ):
        client.table(name, dim=7, wire="float32")


def test_workers_may_create_the_same_table_at_once(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    def work(_: int) -> None:
        with cluster.connect() as worker:
            worker.table(name, dim=1).push([5], np.ones((1, 1), np.float32))

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(work, range(12)))
    elapse(0.2, "the bound on a pull's staleness")
    assert client.table(name).pull([5]) == -12


def test_an_unknown_table_is_not_created_by_asking(client: embedps.Client, name: str) -> None:
    for call in (client.table, client.drop_table):
        with pytest.raises(embedps.TableNotFound, match=name):
            call(name)
    assert name not in client.tables()


def test_a_table_made_again_gets_none_of_the_old_ones_pushes(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    ids, ones = np.arange(100), np.ones((100, 2), np.float32)
    kept = client.table(name + "-kept", dim=2)

    def is_refused_by_the_shards(other: embedps.Client) -> bool:
        old = client.table(name, dim=2)
        old.push(ids, ones).result()
        # With the latest map, the client has no reason to ask for another.
        client.tables()

        stale = other.table(name)
        other.drop_table(name)
        assert name not in other.tables()
        new = other.table(name, dim=2)
        assert not new.pull(ids).any()
        for call in (lambda: stale.pull(ids), lambda: stale.push(ids, ones)):
            with pytest.raises(embedps.TableNotFound, match="dropped"):
                call()

        new.push(ids, ones).result()
        try:
            ack = client.push_many({old: (ids, ones), kept: (ids, ones)})
        except embedps.TableNotFound:
            # It has heard of the drop all the same, so the shards were not put to the test.
            return False
        error = ack.exception()
        assert isinstance(error, embedps.PushError) and "dropped" in str(error)
        assert (error.saved, error.refused, error.in_doubt) == ([], [0, 1, 2, 3], [])
        with pytest.raises(embedps.PushError, match="dropped"):
            client.flush()
        with pytest.raises(embedps.TableNotFound, match=name):
            old.pull(ids)

        kept.push(ids, ones).result()
        elapse(0.2, "the bound on a pull's staleness")
        assert (new.pull(ids) == -1).all() and (kept.pull(ids) == -1).all()
        return True

    with cluster.connect() as other:
        eventually(
            lambda: is_refused_by_the_shards(other), "a push by a client that has not heard of the drop"
        )


def test_close_reports_a_push_that_nobody_waited_for(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    def pushes_to_a_dropped_table() -> bool:
        table = client.table(name, dim=1)
        # With the latest map, the client has no reason to ask for another.
        client.tables()
        with cluster.connect() as other:
            other.drop_table(name)
            other.table(name, dim=1).push([3], np.ones((1, 1), np.float32))
        try:
            table.push([3], np.ones((1, 1), np.float32))
        except embedps.TableNotFound:
            # It has heard of the drop all the same, so no push is left for `close` to report.
            return False
        return True

    shards = client.table(name, dim=1).shard_of([3]).tolist()
    eventually(pushes_to_a_dropped_table, "a push by a client that has not heard of the drop")
    with pytest.raises(embedps.PushError) as raised:
        client.close()
    assert raised.value.refused == shards
