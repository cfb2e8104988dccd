"""A host gets another disk, or loses one, while a job pushes new IDs."""

import itertools
from collections import Counter

import numpy as np
import pytest

from cluster import PATIENCE_S, Cluster, eventually

ONES = np.ones((10_000, 64), np.float32)


def give_disks(host, names):
    host.data, *others = (host.log.parent / name for name in names)
    host.arguments = [*host.cluster.serve_arguments, *(f"--data={it}" for it in others)]


def restart(host, disks):
    assert host.stop() == 0
    give_disks(host, disks)
    host.start()


@pytest.fixture
def hosts():
    """Each has a loopback address of its own, which leaves it consecutive ports."""

    def prepare(host):
        unique = host.reservation.getsockname()[1]
        host.address = f"127.78.{unique >> 8}.{unique & 255}:2340"
        give_disks(host, "a")

    cluster = Cluster(3, None, ["--memory-limit", "256MiB"], prepare)
    cluster.start()
    yield cluster
    for host in cluster.nodes:
        if host.is_running():
            host.stop()
    cluster.close()


def test_no_push_is_refused_while_a_disk_is_added_and_taken_out(hosts):
    """The rows take 86% of a host's memory for them, and so far more than either of two nodes gets."""
    hosts.run("init", "--nodes", "3", "--shards", "6")
    host, starts = hosts.nodes[0], itertools.count(400_000, 20)
    added = f"{host.address[:-1]}1"
    with hosts.connect() as client:
        table = client.table("t", 64)
        for start in range(0, 400_000, len(ONES)):
            table.assign(start + np.arange(len(ONES)), ONES).result(PATIENCE_S)

        def has_settled_with(first, second):
            table.assign(next(starts) + np.arange(20), ONES[:20]).result(PATIENCE_S)
            status = hosts.status()
            held = Counter(node for shard in status.get("shards", []) for node in shard["replicas"])
            return (
                (held[host.address], held[added]) == (first, second)
                and status["healthy"]
                and not status["moving"]
            )

        restart(host, "ab")
        eventually(lambda: has_settled_with(3, 3), "half of the replicas on each disk")
        # The other node has no room for them while it has half of the memory.
        restart(host, "a")
        hosts.run("drain", added)
        eventually(lambda: has_settled_with(6, 0), "all replicas on the first disk")
        assert (table.pull(np.arange(next(starts)), PATIENCE_S) == 1).all()
    assert "at the memory limit" not in host.log.read_text()
