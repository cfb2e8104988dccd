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
LEAST_PUSHES = 150


def pushes_beside_a_bad_link(start_cluster, which):
    network = Network()
    cluster = start_cluster(3, shards=1, prepare=network.attach)
    leader = cluster.leader(0)
    with connected(cluster) as client:
        table = client.table("t", 64, timeout=PATIENCE_S)
        count(table, IDS).result(PATIENCE_S)
        shell(f"nft 'add rule ip faults in ip saddr {SUBNET}.254 {which} drop'", leader.wrapper)
        began, handles, before = time.monotonic(), [], None
        while (now := time.monotonic() - began) < FINDING_S + WATCHED_S:
            if before is None and now > FINDING_S:
                before = sum(it.done() for it in handles)
            if len(handles) < 16 or handles[-16].done():
                handles.append(count(table, IDS))
            time.sleep(0.1)
        saved = sum(it.done() for it in handles) - before
        network.heal()
        client.flush(PATIENCE_S)
    print(f"SAVED {saved}")
    assert saved >= LEAST_PUSHES, f"{saved} pushes were saved in {WATCHED_S} s beside two sound followers"


@pytest.mark.open_bug("A worker whose link to a leader drops large packets saves very little", always=False)
@pytest.mark.isolated
def test_a_worker_trains_on_though_its_link_to_the_leader_drops_large_packets(start_cluster):
    """As with a wrong MTU on one path."""
    pushes_beside_a_bad_link(start_cluster, "meta length > 1000")


@pytest.mark.isolated
def test_control_a_worker_trains_on_though_its_link_to_the_leader_drops_all_packets(start_cluster):
    """The same link is wholly dead."""
    pushes_beside_a_bad_link(start_cluster, "")
