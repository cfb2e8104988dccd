"""A call of several steps has one deadline."""

import contextlib
import math
import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from waiting import elapse


def make_tables(client: embedps.Client, tables: int, name: str = "t") -> list[embedps.Table]:
    with ThreadPoolExecutor(16) as threads:
        return list(
            threads.map(lambda nth: client.table(f"{name}{nth}", 1, timeout=PATIENCE_S), range(tables))
        )


def seconds_of(call: Callable[[], object]) -> float:
    began = time.monotonic()
    with contextlib.suppress(embedps.Error):
        call()
    return time.monotonic() - began


def without_the_catalog(cluster: Cluster) -> None:
    """Only the node of the one shard is left."""
    spared = cluster.leader(0)
    for node in cluster.nodes:
        if node is not spared:
            node.kill()
    elapse(1, "longer than the lease of the catalog's leader")


def test_a_forked_childs_first_call_keeps_its_timeout(start_cluster: StartCluster) -> None:
    """The parent connected with a timeout of 20 s. The only node hangs, and a child pulls with one of 1 s.
    It must raise after about a second, as it does in the parent."""
    cluster = start_cluster(1, replicas=1)
    with embedps.connect(cluster.address, 20) as client:
        table = client.table("t", 1)
        cluster.nodes[0].pause()
        assert seconds_of(lambda: table.pull([7], timeout=1)) < 3
        if (child := os.fork()) == 0:
            os._exit(round(seconds_of(lambda: table.pull([7], timeout=1))))
        seconds = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        cluster.nodes[0].resume()
    assert seconds < 3


@pytest.mark.parametrize("tables", [1, 10], ids=["control", "ten tables"])
def test_resume_keeps_its_timeout_without_the_catalog(start_cluster: StartCluster, tables: int) -> None:
    """The shard serves, the catalog is down, and a new writer calls `resume` with a timeout of 3 s.
    It must return or raise in about that time."""
    cluster = start_cluster(3, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        opened = make_tables(client, tables)
        without_the_catalog(cluster)
        assert seconds_of(lambda: client.resume(*opened, timeout=3)) < 5
        assert client.resume(*opened, timeout=PATIENCE_S) == 0, "a new writer needs no catalog"


def test_writers_keeps_its_timeout(start_cluster: StartCluster) -> None:
    """The catalog is down, and the shard answers only just before the timeout of 2 s.
    The call must return or raise in about that time."""
    cluster = start_cluster(3, shards=1, replicas=1)
    with cluster.connect() as client:
        node = cluster.leader(0)
        without_the_catalog(cluster)
        node.pause()
        threading.Timer(1.7, node.resume).start()
        assert seconds_of(lambda: client.writers(timeout=2)) < 3


@pytest.mark.parametrize("timeout", [1e19, math.inf])
def test_a_timeout_may_be_endless(client: embedps.Client, name: str, timeout: float) -> None:
    table = client.table(name, dim=1, timeout=timeout)
    assert table.stats(timeout)["rows"] == len(table.changes(timeout=timeout).ids) == 0


def test_a_signals_handler_can_wait_for_the_prefetch_that_it_has_interrupted(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        table, answers = client.table("t", 1), []

        def finish_step(*_: object) -> None:
            cluster.nodes[0].resume()
            answers.append(handle.result(PATIENCE_S / 3))

        usual = signal.signal(signal.SIGUSR1, finish_step)
        # The wait and the client's own task used to race for the pull.
        for _ in range(10):
            cluster.nodes[0].pause()
            threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGUSR1)).start()
            (handle := table.prefetch([7])).result(PATIENCE_S)
        signal.signal(signal.SIGUSR1, usual)
    assert len(answers) == 10
