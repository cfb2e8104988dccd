"""A step as matrices in the order of the wire gives what pulls and pushes by ID give."""

import weakref
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import embedps
from cluster import Cluster, StartCluster, eventually
from embedps import _native


def lay_out(client: embedps.Client, *ids: NDArray[Any]) -> tuple[_native.Layout, NDArray[np.int32]]:
    joined, ends = np.concatenate(ids).astype(np.uint64), np.cumsum([len(it) for it in ids])
    places = np.empty(len(joined), np.int32)
    return client._connection.native.lay_out(len(ids), joined, np.arange(len(ids)), ends, places), places


def test_matrices_of_two_widths_are_pulled_and_pushed_together(client: embedps.Client, name: str) -> None:
    native, random = client._connection.native, np.random.default_rng(0)
    groups = []
    for dim, sizes in (64, [30_000, 0, 3]), (5, [700]):
        tables = [client.table(f"{name}-{dim}-{size}", dim, init=embedps.Normal()) for size in sizes]
        ids = [random.integers(40_000, size=size) for size in sizes]
        layout, places = lay_out(client, *ids)
        groups.append((tables, ids, layout, places, np.empty((layout.rows, dim), np.float32)))
    matrices = [([it._native for it in tables], layout, out) for tables, _, layout, _, out in groups]

    native.pull_into([(tables, layout, out.ravel().view(np.uint8)) for tables, layout, out in matrices], 60)
    for tables, ids, _, places, out in groups:
        pulled = client.pull_many(dict(zip(tables, ids, strict=True)))
        assert np.array_equal(out[places], np.concatenate(list(pulled.values())))

    # With a rate of 1, a row that gets itself as its gradient becomes zero.
    native.push_from([(tables, layout, out.ravel(), [], None) for tables, layout, out in matrices], None, 60)
    client.flush()
    for tables, ids, *_ in groups:
        assert not any(table.pull(keys).any() for table, keys in zip(tables, ids, strict=True))


def test_a_pushed_matrix_is_let_go_once_it_is_saved(client: embedps.Client, name: str) -> None:
    table, (layout, _) = client.table(name, 4), lay_out(client, np.arange(100))
    gradients = np.ones(400, np.float32)
    client._connection.native.push_from([([table._native], layout, gradients, [], 1.0)], None, 60)
    held = weakref.ref(gradients)
    del gradients

    def is_freed() -> bool:
        client.flush()
        return held() is None

    eventually(is_freed, "the matrix to be freed")
    assert (table.pull(range(100)) == -1).all()


def test_a_bad_matrix_sends_nothing(client: embedps.Client, name: str) -> None:
    native, (layout, places) = client._connection.native, lay_out(client, np.arange(50), np.arange(50))
    first, second, wide = (client.table(f"{name}{nth}", dim) for nth, dim in enumerate([2, 2, 3]))
    gradients = np.ones((100, 2), np.float32)
    gradients[places[50 + 17], 1] = np.nan
    for tables, values, largest, message in [
        ([first, second], gradients, None, f'ID 17 in "{second.name}" is NaN'),
        ([first, second], gradients, np.nan, f'ID 17 in "{second.name}" is NaN'),
        ([first, second], gradients[1:], 1.0, "100 rows of 8 bytes"),
        ([first, first], gradients, 1.0, "twice"),
        ([first, wide], gradients, 1.0, "one dim"),
        ([first], gradients, 1.0, "2 tables"),
    ]:
        with pytest.raises(ValueError, match=message):
            native.push_from([([it._native for it in tables], layout, values.ravel(), [], largest)], None, 60)
    assert client.stats()["pushes"] == 0


def test_a_late_answer_leaves_the_matrix_alone(cluster: Cluster, client: embedps.Client, name: str) -> None:
    table, ids = client.table(name, 64, init=embedps.Normal()), np.arange(50_000)
    (layout, places), expected = lay_out(client, ids), table.pull(ids)
    out = np.zeros_like(expected)
    for node in cluster.nodes:
        node.pause()
        try:
            client._connection.native.pull_into([([table._native], layout, out.ravel().view(np.uint8))], 120)
            assert np.array_equal(out[places], expected)
            out.fill(0)
        finally:
            node.resume()
        cluster.wait_healthy()
        assert np.array_equal(table.pull(ids), expected)
        assert not out.any()


def test_lent_gradients_count_once_while_nodes_are_killed(start_cluster: StartCluster) -> None:
    cluster, random, steps = start_cluster(), np.random.default_rng(0), 4
    with cluster.connect() as client:
        tables, native = [client.table(f"t{nth}", 16) for nth in range(12)], client._connection.native
        natives, expected = [it._native for it in tables], np.zeros((len(tables), 2000, 16), np.float32)
        for node in cluster.nodes:
            for _ in range(steps):
                layout, _ = lay_out(client, *random.integers(2000, size=(len(tables), 1500)))
                (ids, owners), gradients = layout.keys(), random.integers(9, size=(layout.rows, 16))
                native.push_from(
                    [(natives, layout, gradients.astype(np.float32).ravel(), [], 8.0)], None, 120
                )
                expected[owners, ids] -= gradients
            node.kill()
            client.flush(120)
            rows = np.empty((layout.rows, 16), np.float32)
            native.pull_into([(natives, layout, rows.ravel().view(np.uint8))], 120)
            assert np.array_equal(rows, expected[owners, ids])
            node.start()
            cluster.wait_healthy()
