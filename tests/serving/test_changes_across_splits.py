"""`Table.changes` beside a split."""

import threading

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

IDS = np.arange(3000)


@pytest.mark.heavy
def test_a_reader_of_changes_is_served_during_a_split(start_cluster: StartCluster) -> None:
    """A call that meets a handover must not go on asking by its old map."""
    cluster, errors = start_cluster(shards=1), []
    splitter = threading.Thread(target=cluster.run, args=("split", "--shards", "12"))
    with cluster.connect() as client:
        table, cursor = client.table("t", 1, timeout=PATIENCE_S), None
        table.load(np.ones((len(IDS), 1)), timeout=PATIENCE_S)
        splitter.start()
        while splitter.is_alive():
            try:
                cursor = table.changes(cursor, timeout=8).cursor
            except embedps.ShardUnavailable as error:
                errors.append(str(error))
    assert not errors


def test_a_store_has_no_deleted_rows_when_there_is_no_more(start_cluster: StartCluster) -> None:
    """`begun` and `finished` must go with `shard_of`, though that has learnt of a split since the call."""
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        table = client.table("t", 1, timeout=PATIENCE_S)
        table.load(np.ones((len(IDS), 1)), timeout=PATIENCE_S)
        store = set(table.changes(timeout=PATIENCE_S).ids.tolist())
        table.delete(IDS[1000:]).result(PATIENCE_S)

        def of_shards(ids: set[int], shards: list[int]) -> set[int]:
            array = np.fromiter(ids, np.uint64)
            return set(array[np.isin(table.shard_of(array), shards)].tolist())

        # It starts over, as after a restart. The client trains on while the store takes the batch.
        changes = table.changes(timeout=PATIENCE_S)
        cluster.run("split", "--shards", "2")
        table.push(IDS[:1000], np.zeros((1000, 1), np.float32)).result(PATIENCE_S)
        marked = of_shards(store, changes.begun) - set(changes.ids.tolist())
        store -= {*changes.deleted.tolist(), *of_shards(marked, changes.finished)}
        assert not changes.more and len(store) == 1000
