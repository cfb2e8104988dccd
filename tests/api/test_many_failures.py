"""A client merges old failures to bound its memory. That does not change who is told of a new one."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from test_full_cluster import fill

ONE = np.ones((1, 1), np.float32)
# The client keeps 1,024 apart.
FAILURES = 3000


@pytest.fixture
def refusing(start_cluster: StartCluster) -> Iterator[embedps.Table]:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "64MiB"])
    client = cluster.connect()
    table = client.table("refusing", 1)
    fill(cluster, step=500)
    yield table
    with pytest.raises(embedps.PushError):
        client.close()


def test_each_thread_learns_of_its_own_failure_however_many_there_were(refusing: embedps.Table) -> None:
    with ThreadPoolExecutor(1) as own, ThreadPoolExecutor(1) as other:
        for nth in range(FAILURES):
            own, other = other, own
            ack = own.submit(refusing.push, [0], ONE).result()
            while not ack.done():
                pass
            assert other.submit(refusing.pull, [0]).exception() is None, nth
            assert isinstance(own.submit(refusing.pull, [0]).exception(), embedps.PushError), nth


def test_a_handle_shows_its_failure_however_many_there_were(refusing: embedps.Table) -> None:
    for _ in range(FAILURES):
        assert refusing.push([0], ONE).exception(PATIENCE_S)
        refusing.pull([0])
