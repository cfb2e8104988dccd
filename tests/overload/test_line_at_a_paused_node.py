"""One paused server stalls no worker, even one whose pull it has told to wait in line."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

from capped_links import limit_links, three_zones
from cluster import PATIENCE_S
from network import shell
from tallies import connected
from waiting import elapse

# Each answer has a megabyte.
IDS, DIM = np.arange(4096), 64
CLIENTS, MEGABITS = 200, 40
MOST_S = 3


@pytest.mark.isolated
def test_pulls_leave_the_line_of_a_paused_follower_before_the_time_that_it_has_named(start_cluster):
    """A pull that waits that time out is hedged. One that hears of the pause is given up, and sent anew."""
    cluster, _ = three_zones(start_cluster, "1GiB", shards=1)
    with ExitStack() as stack:

        def start(_):
            client = stack.enter_context(connected(cluster))
            table = client.table("t", DIM, timeout=PATIENCE_S)
            for _ in range(12):
                table.pull(IDS[:10], PATIENCE_S)
            return client, table

        def counts():
            return np.sum([[it.stats()[name] for name in ("pull_retries", "hedges")] for it in clients], 0)

        with ThreadPoolExecutor(16) as pool:
            clients, tables = zip(*pool.map(start, range(CLIENTS)), strict=True)
        follower = next(it for it in cluster.nodes if it is not cluster.leader(0))
        limit_links(cluster, MEGABITS)
        pulls = [it.prefetch(IDS) for it in tables]
        elapse(5, "the lines form")
        before = counts()
        follower.pause()
        stack.callback(follower.resume)
        for nth, node in enumerate(cluster.nodes, 1):
            shell(f"tc qdisc del dev node{nth} root")
            shell("tc qdisc del dev eth0 root", node.wrapper)
        began = time.monotonic()
        assert all(it.result(PATIENCE_S).shape == (len(IDS), DIM) for it in pulls)
        took, (sent_anew, hedged) = time.monotonic() - began, counts() - before

    assert took < MOST_S, f"the last pull ended {took:.1f} s after the pause"
    assert sent_anew > hedged, f"{sent_anew} pulls heard of the pause, and {hedged} were hedged"
