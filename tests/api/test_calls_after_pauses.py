"""A worker has been idle for over a second, and its table has a coarse wire."""

import time

from cluster import StartCluster
from token_holders import IDS, Holder, failure, ones
from waiting import elapse


def test_calls_that_need_not_wait_do_not_wait_for_a_silent_cluster(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    with Holder(cluster, None).connect() as client:
        table = client.table("t", 1, wire="bfloat16")
        assert failure(table) is None
        for node in cluster.nodes:
            node.pause()
        elapse(1, "the length of the outage")
        assert not table.pull_available(IDS)[1].any()
        waits = {}
        for name in "lookup_available", "prefetch", "push_available", "push":
            elapse(3, "a pause between the worker's calls")
            began = time.monotonic()
            getattr(table, name)(IDS, *([ones(IDS)] if "push" in name else []))
            waits[name] = round(time.monotonic() - began, 2)
        assert max(waits.values()) < 1.5, waits
