"""A push that is too large to read keeps the rows of its own table alive, and of no other."""

import time
from contextlib import suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster


@pytest.mark.open_bug("One oversized push stops a whole shard's expiry", always=False)
@pytest.mark.parametrize("other_s", [3, 30 * 86_400], ids=["control", "another table has 30 days"])
def test_one_refused_push_does_not_stop_another_tables_expiry(
    start_cluster: StartCluster, other_s: int
) -> None:
    """No row of the shard expires for as long as its longest `expire_after`."""
    client = start_cluster(shards=1, serve_arguments=["--memory-limit", "128MiB"]).connect()
    other = client.table("other", dim=1, lifetime=embedps.Lifetime(expire_after=other_s))
    ids, ones = np.arange(3_000_000), np.ones((3_000_000, 1), np.float32)
    assert "split the call" in str(other.push(ids, ones, PATIENCE_S).exception(PATIENCE_S))
    with suppress(embedps.PushError):
        client.flush()
    client.drop_table("other")
    with client:
        table = client.table("sessions", dim=1, lifetime=embedps.Lifetime(expire_after=3))
        table.load(ones[:100])
        for _ in range(30):
            table.push([1000], ones[:1]).result(PATIENCE_S)
            time.sleep(0.5)
        assert not table.lookup(ids[:100])[1].any(), "rows of 3 s in a later table are still there after 15 s"
