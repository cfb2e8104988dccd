"""Suspicions that proved true. Each test asserts the right behaviour, and fails today.

Cases named "control" lack the trigger, and pass.
"""

# ruff: noqa: E501

import contextlib
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from proxies import Proxies
from proxies import proxies as proxies

IDS = np.arange(3000)


def count(table: embedps.Table, ids: Any = IDS, **more: Any) -> Any:
    """Adds 1 to the rows of a table with the default optimizer."""
    return table.push(ids, np.full((len(ids), table.dim), -1, np.float32), PATIENCE_S, **more)


def make_tables(client: embedps.Client, tables: int) -> list[embedps.Table]:
    with ThreadPoolExecutor(16) as threads:
        return list(threads.map(lambda nth: client.table(f"t{nth}", 1, timeout=PATIENCE_S), range(tables)))


# Hangs, and timeouts that are not kept.

SAME_NUMBER = """
import ctypes, os, sys
import numpy as np, embedps

client = embedps.connect()
table = client.table("t", 1)
table.pull([7])
print("parent", os.getpid(), flush=True)
if sys.argv[1] != "control":
    assert ctypes.CDLL(None).unshare(0x20000000) == 0  # CLONE_NEWPID
if os.fork() == 0:
    print("child", os.getpid(), flush=True)
    table.push([7], np.full((1, 1), -1, np.float32), timeout=5).result(5)
    print("saved", flush=True)
    os._exit(0)
os.wait()
os._exit(0)
"""


@pytest.mark.open_bug("A forked child with the process number of an ancestor hangs", but=["control"])
@pytest.mark.isolated
@pytest.mark.parametrize("number", ["control", "that of an ancestor"])
def test_a_forked_child_works_whatever_its_process_number(start_cluster: StartCluster, number: str) -> None:
    """A child has the number of the process that connected: here both are the first of a PID namespace.
    It must work as a new worker, as any other child does."""
    cluster = start_cluster(1, replicas=1)
    command = ["unshare", "--pid", "--fork", "--kill-child", sys.executable, "-c", SAME_NUMBER, number]
    try:
        done = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=30)
    except subprocess.TimeoutExpired as hang:
        pytest.fail(f"it still hung after 30 s, with timeouts of 5 s: {hang.stdout!r}", pytrace=False)
    assert "saved" in done.stdout, done.stdout + done.stderr


def seconds_of(call: Callable[[], object]) -> float:
    began = time.monotonic()
    with contextlib.suppress(embedps.Error):
        call()
    return time.monotonic() - began


@pytest.mark.open_bug(
    "`resume`, `writers` and a forked child's first call can outlast their timeout", always=False
)
def test_a_forked_childs_first_call_keeps_its_timeout(start_cluster: StartCluster) -> None:
    """The parent has connected with a timeout of 20 s. The only node hangs, and a child pulls with one of 1 s.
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


def without_the_catalog(cluster: Cluster) -> None:
    """Only the node of the one shard is left."""
    spared = cluster.leader(0)
    for node in cluster.nodes:
        if node is not spared:
            node.kill()
    time.sleep(1)


@pytest.mark.open_bug(
    "`resume`, `writers` and a forked child's first call can outlast their timeout",
    but=["control"],
    always=False,
)
@pytest.mark.parametrize("tables", [1, 10], ids=["control", "ten tables"])
def test_resume_keeps_its_timeout_without_the_catalog(start_cluster: StartCluster, tables: int) -> None:
    """The shard serves, the catalog is down, and a new writer calls `resume` with a timeout of 3 s.
    It must return or raise in about that time."""
    cluster = start_cluster(3, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        opened = make_tables(client, tables)
        without_the_catalog(cluster)
        assert seconds_of(lambda: client.resume(*opened, timeout=3)) < 5


@pytest.mark.open_bug(
    "`resume`, `writers` and a forked child's first call can outlast their timeout", always=False
)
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


@pytest.mark.open_bug("`status` calls a healthy cluster down from 600 ms away", but=["control"])
@pytest.mark.parametrize("round_trip_s", [0.3, 0.6], ids=["control", "600 ms"])
def test_status_from_far_away_finds_a_healthy_cluster(
    start_cluster: StartCluster, proxies: Proxies, round_trip_s: float
) -> None:
    """The nodes are near each other and healthy, and only the operator is far away. A client there works.
    So `status` must not say that nodes are down."""
    cluster = start_cluster(prepare=proxies.attach)
    cluster.wait_settled()
    proxies.delay_s = round_trip_s / 2
    with cluster.connect() as client:
        count(client.table("t", 1)).result(PATIENCE_S)
    for _ in range(3):
        if (done := cluster.run("status", "--check", check=False)).returncode == 0:
            return
    pytest.fail(done.stdout + done.stderr)
