"""A push that its shard knows of keeps its rows alive until it is saved, however narrow its worker's link."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from proxies import Proxies
from proxies import proxies as proxies
from waiting import elapse

DIM, ROWS, LIFETIME_S = 256, 8000, 16
IDS, GRADIENTS = np.arange(ROWS), np.full((ROWS, DIM), -1, np.float32)


@contextmanager
def beside_another_worker(cluster: Cluster) -> Iterator[embedps.Table]:
    """A new worker's table, whose rows have had one push."""
    done, lifetime = threading.Event(), embedps.Lifetime(expire_after=LIFETIME_S)
    with cluster.connect() as worker, cluster.connect() as other:
        table = other.table("t", DIM, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), lifetime=lifetime)

        def train() -> None:
            while not done.wait(0.2):
                table.push(IDS[:8] + ROWS, GRADIENTS[:8]).result(PATIENCE_S)

        trainer = threading.Thread(target=train)
        trainer.start()
        try:
            table.push(IDS, GRADIENTS).result(PATIENCE_S)
            yield worker.table("t")
        finally:
            done.set()
            trainer.join()


def narrow(link: Proxies, rows_per_s: float) -> None:
    """For each connection by itself."""
    link.on_request = lambda data: elapse(len(data) / GRADIENTS[0].nbytes / rows_per_s, "the link's pace")


def test_rows_outlive_a_granted_push_that_is_slow_to_arrive(
    start_cluster: StartCluster, proxies: Proxies
) -> None:
    with beside_another_worker(start_cluster(shards=1, prepare=proxies.attach)) as table:
        narrow(proxies, ROWS / (LIFETIME_S + 4))
        table.push(IDS, GRADIENTS).result(PATIENCE_S)
        assert (table.pull(IDS)[:, 0] != 2).sum() == 0
