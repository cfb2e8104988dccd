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


def longest_wait_after(start_cluster, fault):
    cluster, _ = three_zones(start_cluster, "1GiB", shards=1)
    with ExitStack() as stack:

        def start(_):
            table = stack.enter_context(connected(cluster)).table("t", DIM, timeout=PATIENCE_S)
            for _ in range(12):
                table.pull(IDS[:10], PATIENCE_S)
            return table

        with ThreadPoolExecutor(16) as pool:
            tables = list(pool.map(start, range(CLIENTS)))
        follower = next(it for it in cluster.nodes if it is not cluster.leader(0))
        limit_links(cluster, MEGABITS)
        pulls = [it.prefetch(IDS) for it in tables]
        elapse(5, "the lines form")
        if fault == "pause":
            follower.pause()
            stack.callback(follower.resume)
        else:
            follower.kill()
        # From here on, the two other nodes can answer every pull within a second.
        for nth, node in enumerate(cluster.nodes, 1):
            shell(f"tc qdisc del dev node{nth} root")
            shell("tc qdisc del dev eth0 root", node.wrapper)
        began, waiting = time.monotonic(), []
        while not all(it.done() for it in pulls) and time.monotonic() - began < 60:
            elapse(0.25, "the next look")
            waiting.append(sum(not it.done() for it in pulls))
        took = time.monotonic() - began
        assert all(it.result(PATIENCE_S).shape == (len(IDS), DIM) for it in pulls)
    print(f"TOOK {took:.1f} {waiting[3::4]}")
    assert took < MOST_S, (
        f"the last pull ended {took:.1f} s after the {fault}; waiting each second: {waiting[3::4]}"
    )


@pytest.mark.open_bug("A pull that waits in line at a node that then pauses can wait 12 s", always=False)
@pytest.mark.isolated
def test_pulls_in_line_at_a_follower_that_pauses_go_to_the_other_replicas(start_cluster):
    """200 workers pull at once over narrow links."""
    longest_wait_after(start_cluster, "pause")


@pytest.mark.isolated
def test_control_pulls_in_line_at_a_follower_that_is_killed_go_to_the_other_replicas(start_cluster):
    """The node is killed."""
    longest_wait_after(start_cluster, "kill")
