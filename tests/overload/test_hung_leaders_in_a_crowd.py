"""Among many clients, a leader that answers nothing does not pass for one that is busy."""

import time
from contextlib import ExitStack

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from tallies import IDS, connected, count

CROWD, TIMEOUT_S, SLACK_S = 300, 1, 3


def test_a_push_to_a_hung_shard_raises_in_time(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    with ExitStack() as stack:
        for _ in range(CROWD):
            client = stack.enter_context(connected(cluster, max_unacknowledged=1))
            count(table := client.table("t", 1, timeout=PATIENCE_S)).result(PATIENCE_S)
        for node in cluster.nodes:
            node.pause()
            stack.callback(node.resume)
        count(table)
        began = time.monotonic()
        with pytest.raises(embedps.ShardUnavailable):
            table.push(IDS, np.ones((len(IDS), 1), np.float32), TIMEOUT_S)
        assert time.monotonic() - began < TIMEOUT_S + SLACK_S
