"""A worker need not reach the leader: it trains through a follower."""

import time

import numpy as np
import pytest

from cluster import PATIENCE_S
from network import SUBNET, Network, shell
from tallies import connected, count

IDS = np.arange(200)
# Time to find the other way, and then the time in which pushes are counted.
FINDING_S, WATCHED_S = 20, 30
# A worker that steps ten times a second makes 300.
LEAST_PUSHES, MOST_RESENDS = 150, 5


@pytest.mark.isolated
def test_a_worker_keeps_its_detour_while_its_link_to_the_leader_drops_large_packets(start_cluster):
    """As with a wrong MTU on one path. A worker that went back to that link would send each push twice."""
    network = Network()
    cluster = start_cluster(3, shards=1, prepare=network.attach)
    leader = cluster.leader(0)
    with connected(cluster) as client:
        table = client.table("t", 64, timeout=PATIENCE_S)
        count(table, IDS).result(PATIENCE_S)
        shell(f"nft 'add rule ip faults in ip saddr {SUBNET}.254 meta length > 1000 drop'", leader.wrapper)
        began, handles, before = time.monotonic(), [], None
        while (now := time.monotonic() - began) < FINDING_S + WATCHED_S:
            if before is None and now > FINDING_S:
                before = sum(it.done() for it in handles), client.stats()["push_resends"]
            if len(handles) < 16 or handles[-16].done():
                handles.append(count(table, IDS))
            time.sleep(0.1)
        saved, resent = np.subtract(
            (sum(it.done() for it in handles), client.stats()["push_resends"]), before
        )
        network.heal()
        client.flush(PATIENCE_S)

    assert saved >= LEAST_PUSHES, f"{saved} pushes were saved in {WATCHED_S} s beside two sound followers"
    assert resent < MOST_RESENDS
