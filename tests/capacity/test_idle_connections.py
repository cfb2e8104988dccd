"""Idle workers must neither take a node past its memory limit, nor take its room for rows."""

import resource
from contextlib import ExitStack

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from crowds import script
from process_memory import peak_mib

DIM = 64

WORKERS = """
import os, resource, sys, numpy as np, embedps
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
tables = []
for _ in range(int(sys.argv[1])):
    tables.append(embedps.connect().table("t"))
    tables[-1].pull(np.arange(5000))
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


def connect(closing: ExitStack, cluster: Cluster, workers: int) -> None:
    """They use the cluster's secret, as a worker that is given no token does. Each pulls once."""
    processes = [closing.enter_context(script(WORKERS, cluster.environment, workers // 6)) for _ in range(6)]
    assert sum(int(process.stdout.readline()) for process in processes) == workers


@pytest.mark.parametrize("limit_mib", [64, 128])
def test_a_node_stays_within_its_memory_limit_among_3000_workers(
    start_cluster: StartCluster, limit_mib: int
) -> None:
    """It has no place for all of them, and must still let each in, and a command too."""
    cluster = one_node(start_cluster, limit_mib)
    with ExitStack() as closing:
        table = closing.enter_context(cluster.connect()).table("t", dim=DIM, timeout=PATIENCE_S)
        # A little under the 85% of the room for rows that docs/sizing.md advises.
        fill(table, int(0.8 * cluster.nodes[0].status()["memory_limit_bytes"] / (4 * DIM + 32)), "alone")
        connect(closing, cluster, 3000)
        peak = peak_mib(cluster.nodes[0])
        assert len(cluster.status()["shards"]) == 2
    assert peak <= limit_mib, f"among idle workers, a node of {limit_mib} MiB took {peak} MiB"


def test_a_node_holds_its_rows_among_4200_workers(start_cluster: StartCluster) -> None:
    """docs/sizing.md gives a node of 256 MiB room for 0.4 million such rows."""
    cluster = one_node(start_cluster, 256)
    with ExitStack() as closing:
        table = closing.enter_context(cluster.connect()).table("t", dim=DIM, timeout=PATIENCE_S)
        connect(closing, cluster, 4200)
        fill(table, 400_000, "among idle workers")
