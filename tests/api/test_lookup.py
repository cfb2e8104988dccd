"""Lookups tell an ID without a row from one that has one, and both from an ID whose shard is unavailable."""

from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from embedps._definitions import Wire


@pytest.mark.parametrize("dim", [1, 5, 64])
@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8"])
def test_an_id_without_a_row_gets_zeros(client: embedps.Client, name: str, wire: Wire, dim: int) -> None:
    table = client.table(name, dim=dim, init=embedps.Uniform(1.0, 2.0), wire=wire)
    table.push(np.arange(0, 300, 3), np.full((100, dim), 5, np.float32))
    table.assign([1], np.zeros((1, dim), np.float32))
    table.delete([6])
    client.flush()
    ids = np.random.default_rng(0).permutation(np.arange(600) % 300)
    rows, found = table.lookup(ids)
    np.testing.assert_array_equal(found, (ids % 3 == 0) & (ids != 6) | (ids == 1))
    np.testing.assert_array_equal(rows, table.pull(ids) * found[:, None])
    assert (rows.dtype, found.dtype) == (np.float32, np.bool_)


def test_many_tables_and_ids_that_await_admission(client: embedps.Client, name: str) -> None:
    picky = client.table(name, dim=2, lifetime=embedps.Lifetime(admit_after=2, candidates=2**14))
    plain, unasked = client.table(f"{name}-plain", dim=3), client.table(f"{name}-unasked", dim=4)
    for ids in [1, 2], [2]:
        client.push_many({it: (ids, np.ones((len(ids), it.dim), np.float32)) for it in (picky, plain)})
    client.flush()
    answers = client.lookup_many({picky: [1, 2], unasked: [], plain: [3, 1]})
    assert [(rows.tolist(), found.tolist()) for rows, found in answers.values()] == [
        ([[0, 0], [-1, -1]], [False, True]),
        ([], []),
        ([[0, 0, 0], [-1, -1, -1]], [False, True]),
    ]


def test_an_unavailable_shard_is_not_taken_for_unseen_ids(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=3, replicas=1, init_arguments=["--grace", "1h"])
    with cluster.connect() as client:
        table, ids = client.table("users", dim=2), np.arange(200)
        table.assign(ids[:100], np.ones((100, 2), np.float32)).result(PATIENCE_S)
        lost = cluster.leader(0)
        shards = [shard for shard in range(3) if lost in cluster.replicas(shard)]
        lost.kill()

        def all_that_is_left() -> Any:
            # On a machine that stalls, a sound shard can be left out for a moment too.
            answer = table.lookup_available(ids, PATIENCE_S)
            return answer if answer[2][~np.isin(table.shard_of(ids), shards)].all() else None

        rows, found, ok = eventually(all_that_is_left, "the other shards to answer")
        np.testing.assert_equal(
            client.lookup_many_available({table: ids[~ok]}), {table: (rows[~ok], ok[~ok], ok[~ok])}
        )
        np.testing.assert_array_equal(ok, ~np.isin(table.shard_of(ids), shards))
        np.testing.assert_array_equal(found, ok & (ids < 100))
        np.testing.assert_array_equal(rows[:, 0], np.where(ok, found, np.nan))
        with pytest.raises(embedps.ShardUnavailable) as error:
            table.lookup(ids, timeout=0.2)
        assert 0 in error.value.shards
