"""Once a swap has returned, no gateway serves a name's former table."""

import signal
import time
from threading import Timer

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster
from gateway import start_gateway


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
        time.sleep(0.2)
        assert ranker.lookup({"users": [0]})[0][0].item() == 1
        for due in [2, 1] * 3:
            if is_paused:
                gateway.process.send_signal(signal.SIGSTOP)
            client.rename_table("next", "users", swap=True, timeout=PATIENCE_S)
            time.sleep(2 if is_paused else 0)
            (waking := Timer(0.3, gateway.process.send_signal, [signal.SIGCONT])).start()
            assert ranker.lookup({"users": [0]})[0][0].item() == due
            waking.join()


def test_a_lookup_without_ids_has_the_dim_of_the_table_that_now_has_the_name(cluster, client, name):
    client.table(name, 1)
    client.table(f"{name}-2", 2)
    with start_gateway(cluster.environment) as gateway, gateway.ranker() as ranker:
        for _ in range(6):
            table = client.rename_table(f"{name}-2", name, swap=True)
            assert ranker.lookup({name: []})[0][0].shape == (0, table.dim)
