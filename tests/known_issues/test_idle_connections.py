"""Idle workers must neither take a node past its memory limit, nor take its room for rows."""

import resource
from contextlib import ExitStack

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from crowds import script
from process_memory import peak_mib

LIMIT_MIB = 128
DIM = 64

WORKERS = """
import os, resource, sys, numpy as np, embedps
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
tables = []
for _ in range(int(sys.argv[1])):
    try:
        table = embedps.connect(timeout=5).table("t", timeout=5)
        table.pull(np.arange(5000), 5)
    except embedps.Error:
        # A node may turn away the clients that it has no room for.
        break
    tables.append(table)
print(len(tables))
sys.stdin.read()
os._exit(0)
"""


def one_node(start_cluster: StartCluster, limit_mib: int) -> Cluster:
    if resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 16_000:
        pytest.skip("needs 16,000 descriptors")
    arguments = ["--memory-limit", f"{limit_mib}MiB", "--log-limit", "256MiB"]
    return start_cluster(1, shards=2, replicas=1, serve_arguments=arguments)


def fill(table: embedps.Table, rows: int, when: str) -> None:
    for ids in np.array_split(np.arange(rows), 100):
        failure = table.push(ids, np.ones((len(ids), DIM), np.float32)).exception(PATIENCE_S)
        assert not failure, f"{when}, the node took only {ids[0]} of {rows} rows: {failure}"


def connect(closing: ExitStack, cluster: Cluster, workers: int) -> int:
    """They use the cluster's secret, as a worker that is given no token does. Each pulls once."""
    processes = [closing.enter_context(script(WORKERS, cluster.environment, workers // 6)) for _ in range(6)]
    return sum(int(process.stdout.readline()) for process in processes)


def check_limit(start_cluster: StartCluster, workers: int) -> None:
    cluster = one_node(start_cluster, LIMIT_MIB)
    with ExitStack() as closing:
        table = closing.enter_context(cluster.connect()).table("t", dim=DIM, timeout=PATIENCE_S)
        # A little under the 85% of the room for rows that docs/sizing.md advises.
        fill(table, int(0.8 * cluster.nodes[0].status()["memory_limit_bytes"] / (4 * DIM + 32)), "alone")
        connected = connect(closing, cluster, workers)
        peak = peak_mib(cluster.nodes[0])
    assert peak <= LIMIT_MIB, f"with {connected} idle workers, a node of {LIMIT_MIB} MiB took {peak} MiB"


def check_rows(start_cluster: StartCluster, workers: int) -> None:
    """docs/sizing.md gives a node of 256 MiB room for 0.4 million such rows."""
    cluster = one_node(start_cluster, 256)
    with ExitStack() as closing:
        table = closing.enter_context(cluster.connect()).table("t", dim=DIM, timeout=PATIENCE_S)
        connected = connect(closing, cluster, workers)
        fill(table, 400_000, f"among {connected} idle workers")


@pytest.mark.open_bug(
    "Thousands of idle connections can take a small node past its memory limit", always=False
)
def test_a_node_stays_within_its_memory_limit_among_3000_workers(start_cluster: StartCluster) -> None:
    """Each connection takes the node's own memory, and those with the secret have no bound."""
    check_limit(start_cluster, 3000)


def test_control_a_node_stays_within_its_memory_limit_among_300_workers(start_cluster: StartCluster) -> None:
    """A tenth of the workers."""
    check_limit(start_cluster, 300)


@pytest.mark.open_bug(
    "Thousands of idle connections can take a small node past its memory limit", always=False
)
def test_a_node_holds_its_rows_among_4200_workers(start_cluster: StartCluster) -> None:
    """The memory of the connections must not come out of the documented room for rows."""
    check_rows(start_cluster, 4200)


def test_control_a_node_holds_its_rows_among_420_workers(start_cluster: StartCluster) -> None:
    """A tenth of the workers."""
    check_rows(start_cluster, 420)
