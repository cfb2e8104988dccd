"""A node stays within its memory limit, and `max_rows` reserves only memory that is there, and all that
it will take."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import numpy as np
import pytest

import embedps
from barriers import sizes_heard
from cluster import PATIENCE_S, StartCluster
from embedps import Lifetime
from process_memory import peak_mib
from slow_disks import delayed
from snapshots import count
from waiting import elapse


def fill(client: embedps.Client, table: embedps.Table, rows: int, step: int, first: int = 0) -> None:
    """Pushes so many new IDs, or stops at the first refusal."""
    for at in range(first, first + rows, step):
        if count(table, np.arange(at, min(at + step, first + rows))).exception(PATIENCE_S):
            break
    with suppress(embedps.PushError):
        client.flush(PATIENCE_S)


def test_a_full_table_takes_no_more_than_was_reserved(start_cluster: StartCluster) -> None:
    """Each of its 64 slabs ends just beyond two huge pages, which a node uses from a limit of 1 GiB on."""
    cluster = start_cluster(
        1,
        replicas=1,
        serve_arguments=["--memory-limit", "1GiB"],
        prepare=lambda it: setattr(it, "threads", 16),
    )
    with cluster.connect() as client:
        table = client.table("t", 256, wire="int8", lifetime=Lifetime(max_rows=273_000))
        empty = table.stats(PATIENCE_S)
        fill(client, table, 440_000, 20_000)
        taken_mib = table.stats(PATIENCE_S)["bytes"] >> 20
        reserved_mib = (empty["bytes"] + empty["reserved_bytes"]) >> 20
        assert taken_mib <= 1.05 * reserved_mib, "the table takes far more than its reservation"


def test_clones_at_once_reserve_no_more_than_fits(start_cluster: StartCluster) -> None:
    """Each clone reserves 120 of the 128 MiB."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    with ExitStack() as stack, ThreadPoolExecutor(4) as pool:
        client, *others = (stack.enter_context(cluster.connect()) for _ in range(5))
        count(client.table("base", 64), np.arange(2000)).result(PATIENCE_S)
        for _ in range(8):
            calls = [
                pool.submit(other.clone_table, "base", f"clone{nth}", lifetime=Lifetime(max_rows=400_000))
                for nth, other in enumerate(others)
            ]
            made = [client.table(call.result().name) for call in calls if not call.exception()]
            assert len(made) == 1, [call.exception() for call in calls]
            assert all("nothing was cloned" in str(call.exception()) for call in calls if call.exception())
            for table in made:
                client.drop_table(table.name)


def test_nodes_that_load_their_rows_reserve_no_more_than_fits(start_cluster: StartCluster) -> None:
    """Slow reads stand for the minutes that a large node takes to load."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB", "--log-limit", "32MiB"])
    with cluster.connect() as client:
        old = client.table("old", 64)
        fill(client, old, 10**6, 8000)
        # These updates take the last new rows out of the log and into the checkpoints.
        fill(client, old, 200_000, 4000)
    for node in cluster.nodes:
        node.stop()
    with ExitStack() as slowly:
        for node in cluster.nodes:
            node.start()
            slowly.enter_context(delayed(node, "checkpoints", "read,pread64", 0.2))
        with cluster.connect() as client, pytest.raises(embedps.Error):
            client.table("new", 64, lifetime=Lifetime(max_rows=425_000), timeout=10)
    with cluster.connect() as client:
        assert list(client.tables()) == ["old"]


def test_a_node_that_returns_with_less_memory_stays_within_it(start_cluster: StartCluster) -> None:
    """It cannot hold what was reserved, and so stays behind."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        table, node = client.table("t", 64, lifetime=Lifetime(max_rows=400_000)), cluster.nodes[2]
        node.stop()
        node.arguments = ["--memory-limit", "96MiB"]
        node.start()
        elapse(3, "the time that it runs before the rows come")
        fill(client, table, 500_000, 4000)
        elapse(2, "a watch of its memory")
        assert peak_mib(node) <= 96, "the node has passed its memory limit"


def test_max_rows_relieves_a_full_node_within_its_memory_limit(start_cluster: StartCluster) -> None:
    """To evict all rows at once would take 60 bytes more for each."""
    limit = ["--memory-limit", "256MiB"]
    cluster = start_cluster(
        1, shards=1, replicas=1, serve_arguments=limit, prepare=lambda it: setattr(it, "threads", 1)
    )
    with cluster.connect() as client:
        table = client.table("t", 1)
        fill(client, table, 10**7, 100_000)
        assert peak_mib(cluster.nodes[0]) <= 256
        table.alter(max_rows=5000, evict_at_random=True)
        assert table.stats(PATIENCE_S)["rows"] <= 5000
        assert peak_mib(cluster.nodes[0]) <= 256, "the node has passed its memory limit while it evicted"


def test_a_push_that_doubles_the_index_is_charged_for_that(start_cluster: StartCluster) -> None:
    """Each new row of the last push would take 230 bytes, where others take 44 at most."""
    memory = ["--durability", "memory"]
    cluster = start_cluster(
        1, replicas=1, serve_arguments=["--memory-limit", "340MiB"], init_arguments=memory
    )
    with cluster.connect() as client:
        # Each of the four shards has 512 segments, which split at 3,328 rows: 6.8 million in all.
        table = client.table("t", 1)
        fill(client, table, 6_500_000, 100_000)
        assert table.stats(PATIENCE_S)["rows"] == 6_500_000
        fill(client, table, 580_000, 580_000, first=6_500_000)
        # The pushes that fill a node may take a quarter of its slack.
        assert table.stats(PATIENCE_S)["bytes"] >> 20 <= 170 + 170 // 4
        assert peak_mib(cluster.nodes[0]) <= 340, "the node has passed its memory limit"


@pytest.mark.parametrize("relief", ["alter", "delete"])
def test_memory_that_was_just_freed_can_be_reserved(start_cluster: StartCluster, relief: str) -> None:
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        large = client.table("large", 64, lifetime=Lifetime(max_rows=400_000 if relief == "alter" else None))
        fill(client, large, 0 if relief == "alter" else 350_000, 10_000)
        # The catalog's leader then goes by the nodes' announcements alone.
        elapse(4, "longer than the catalog books a reservation by itself")
        sizes_heard(cluster)
        with pytest.raises(embedps.Error, match="max_rows"):
            client.table("next", 64, lifetime=Lifetime(max_rows=200_000))
        if relief == "alter":
            large.alter(lifetime=Lifetime(max_rows=1000))
        else:
            large.delete(np.arange(350_000)).result(PATIENCE_S)
        assert client.table("next", 64, lifetime=Lifetime(max_rows=200_000)).name == "next"
