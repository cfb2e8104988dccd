"""A worker need not reach the leader: it trains through a follower."""

import numpy as np
import pytest

from cluster import PATIENCE_S
from network import SUBNET, Network, shell
from tallies import connected, count
from waiting import elapse

IDS, STEPS = np.arange(200), 20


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
        for _ in range(STEPS):
            count(table, IDS).result(PATIENCE_S)
            assert client.stats()["push_resends"] < STEPS / 4
            elapse(0.3, "the worker tries new connections meanwhile")
        network.heal()
