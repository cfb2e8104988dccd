"""Once a swap has returned, no gateway serves a name's former table."""

import signal
import subprocess
import sys
from threading import Timer

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster, pause
from gateway import Failure, start_gateway
from network import Network
from waiting import elapse

SWAP_WHEN_TOLD = f"""
import embedps
client = embedps.connect()
client.table("users").pull([0], {PATIENCE_S})
input("ready\\n")
client.rename_table("next", "users", swap=True, timeout={PATIENCE_S})
print("swapped", flush=True)
"""


@pytest.mark.parametrize("is_paused", [False, True], ids=["at once", "after a pause"])
def test_a_call_after_a_swap_gets_the_new_table(start_cluster: StartCluster, is_paused: bool) -> None:
    cluster = start_cluster()
    with (
        start_gateway(cluster.environment) as gateway,
        gateway.ranker() as ranker,
        cluster.connect() as client,
    ):
        for name, value in ("users", 1), ("next", 2):
            client.table(name, dim=1).load(np.full((1, 1), value))
        elapse(0.2, "the bound on a pull's staleness")
        assert ranker.lookup({"users": [0]})[0][0].item() == 1
        for due in [2, 1] * 3:
            if is_paused:
                pause(gateway.process)
            client.rename_table("next", "users", swap=True, timeout=PATIENCE_S)
            elapse(2 if is_paused else 0, "the length of the pause")
            (waking := Timer(0.3, gateway.process.send_signal, [signal.SIGCONT])).start()
            assert ranker.lookup({"users": [0]})[0][0].item() == due
            waking.join()


@pytest.mark.isolated
def test_a_replica_that_has_missed_a_swap_serves_no_gateway(start_cluster: StartCluster) -> None:
    """The gateway reaches only a node that is cut off just before the swap, while it may still answer."""
    network = Network()
    cluster = start_cluster(shards=1, prepare=network.attach)
    with cluster.connect() as client:
        for name, value in ("users", 1), ("next", 2):
            client.table(name, dim=1).load(np.full((1, 1), value))
    leaders = [cluster.leader(0), cluster.catalog_leader()]
    behind = next(node for node in cluster.nodes if node not in leaders)
    others = [node for node in cluster.nodes if node is not behind]
    command, pipe = [*leaders[0].wrapper, sys.executable, "-c", SWAP_WHEN_TOLD], subprocess.PIPE
    network.hide(others)
    with (
        start_gateway(cluster.environment) as gateway,
        gateway.ranker() as ranker,
        subprocess.Popen(command, env=cluster.environment, stdin=pipe, stdout=pipe, text=True) as swapper,
    ):
        assert swapper.stdout and swapper.stdout.readline() == "ready\n"
        assert ranker.lookup({"users": [0]})[0][0].item() == 1
        network.drop(others, [behind])
        print(file=swapper.stdin, flush=True)
        assert swapper.stdout.readline() == "swapped\n"
        with pytest.raises(Failure):
            ranker.lookup({"users": [0]}, timeout=1)
        network.heal()
        assert ranker.lookup({"users": [0]})[0][0].item() == 2


def test_a_lookup_without_ids_has_the_dim_of_the_table_that_now_has_the_name(cluster, client, name):
    client.table(name, 1)
    client.table(f"{name}-2", 2)
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker:
        for _ in range(6):
            table = client.rename_table(f"{name}-2", name, swap=True)
            assert ranker.lookup({name: []})[0][0].shape == (0, table.dim)
