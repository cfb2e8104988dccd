"""A node that its shards have outgrown stays behind, and holds nobody up once the rows fit again."""

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from process_memory import peak_mib
from test_changes import count
from test_memory_limit import close_quietly, fill
from waiting import elapse


def assert_a_drop_ends_the_refusals(cluster: Cluster, client: embedps.Client) -> None:
    """Of the first node, which has 128 MiB and lacks no entry.
    Its log leads through the large table, and only then to the drop."""
    small, kept = cluster.nodes[0], client.table("kept", 1)
    eventually(lambda: "at the memory limit" in small.log.read_text(), "it to run out of room")
    elapse(3, "the time that it spends at its limit")
    client.drop_table("large")
    eventually(lambda: not count(kept).exception(PATIENCE_S), "a push to be saved", 30)
    cluster.wait_healthy()
    close_quietly(client)
    cluster.verify()
    assert peak_mib(small) < 128


def test_pushes_go_on_once_the_table_that_outgrew_a_voter_is_dropped(start_cluster: StartCluster) -> None:
    """It misses one push of 8 MiB, whose rows take 96."""
    limits_mib = iter([128, 1024, 1024])
    cluster = start_cluster(
        shards=1, prepare=lambda node: node.arguments.extend(["--memory-limit", f"{next(limits_mib)}MiB"])
    )
    client = cluster.connect()
    large = client.table("large", 1024, optimizer=embedps.Adam(lr=0.1), wire="int8")
    count(large, np.arange(2000) + (1 << 40)).result(PATIENCE_S)
    cluster.nodes[0].stop()
    elapse(3, "long enough for the node to count as down")
    count(large, np.arange(8000)).result(PATIENCE_S)
    cluster.nodes[0].start()
    assert_a_drop_ends_the_refusals(cluster, client)


@pytest.mark.parametrize("log_limit", ["4GiB", "32MiB"], ids=["as it replays", "as it loads"])
def test_pushes_go_on_once_the_table_that_a_node_cannot_start_with_is_dropped(
    start_cluster: StartCluster, log_limit: str
) -> None:
    cluster = start_cluster(shards=1, serve_arguments=["--log-limit", log_limit])
    small, client = cluster.nodes[0], cluster.connect()
    large = client.table("large", 1024, optimizer=embedps.Adam(lr=0.1))
    fill(large, 80)
    cluster.verify()
    small.arguments.extend(["--memory-limit", "128MiB"])
    small.restart()
    assert_a_drop_ends_the_refusals(cluster, client)
