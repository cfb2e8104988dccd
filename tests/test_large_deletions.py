"""A deletion is atomic in a shard that has room for it."""

import time
from contextlib import suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster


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
