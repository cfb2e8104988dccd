"""A node stays within its memory limit, and `max_rows` reserves only memory that is there, and all that
it will take."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from embedps import Lifetime
from slow_disks import delayed
from snapshots import count
from test_table_room import peak_mib


def fill(client: embedps.Client, table: embedps.Table, rows: int, step: int, first: int = 0) -> None:
    """Pushes so many new IDs, or stops at the first refusal."""
    for at in range(first, first + rows, step):
        if count(table, np.arange(at, min(at + step, first + rows))).exception(PATIENCE_S):
            break
    with suppress(embedps.PushError):
        client.flush(PATIENCE_S)


@pytest.mark.open_bug("A node can pass its memory limit", always=False)
@pytest.mark.parametrize("limit", ["1GiB", pytest.param("1000MiB", id="control")])
def test_a_full_table_takes_no_more_than_was_reserved(start_cluster: StartCluster, limit: str) -> None:
    """A reservation leaves out the rounding to huge pages, which a node uses from a limit of 1
    GiB on.

    Twenty-two such tables are accepted by a node of 8 GiB, and then take it to 8.6 GiB.
    """
    if "[never]" in Path("/sys/kernel/mm/transparent_hugepage/enabled").read_text():
        pytest.skip("needs huge pages")
    cluster = start_cluster(
        1,
        replicas=1,
        serve_arguments=["--memory-limit", limit],
        prepare=lambda it: setattr(it, "threads", 16),
    )
    with cluster.connect() as client:
        table = client.table("t", 256, wire="int8", lifetime=Lifetime(max_rows=273_000))
        empty = table.stats(PATIENCE_S)
        fill(client, table, 440_000, 20_000)
        taken_mib = table.stats(PATIENCE_S)["bytes"] >> 20
        reserved_mib = (empty["bytes"] + empty["reserved_bytes"]) >> 20
        assert taken_mib <= 1.05 * reserved_mib, "the table takes far more than its reservation"


@pytest.mark.open_bug("A node can pass its memory limit", always=False)
@pytest.mark.parametrize("at_once", [4, pytest.param(1, id="control")])
def test_clones_at_once_reserve_no_more_than_fits(start_cluster: StartCluster, at_once: int) -> None:
    """Each clone reserves 120 of the 128 MiB, and in about every other round two or three are
    made."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    with ExitStack() as stack, ThreadPoolExecutor(at_once) as pool:
        client, *others = (stack.enter_context(cluster.connect()) for _ in range(5))
        count(client.table("base", 64), np.arange(2000)).result(PATIENCE_S)
        for _ in range(20):
            calls = [
                pool.submit(other.clone_table, "base", f"clone{nth}", lifetime=Lifetime(max_rows=400_000))
                for nth, other in enumerate(others)
            ]
            made = [client.table(call.result().name) for call in calls if not call.exception()]
            if len(made) > 1:
                for table in made:
                    fill(client, table, 500_000, 10_000)
                peak = max(map(peak_mib, cluster.nodes))
                pytest.fail(
                    f"{len(made)} clones have reserved the room of one; a node took {peak} of 256 MiB"
                )
            for table in made:
                client.drop_table(table.name)


@pytest.mark.open_bug("A node can pass its memory limit", always=False)
@pytest.mark.parametrize("moment", ["loading", "control"])
def test_nodes_that_load_their_rows_reserve_no_more_than_fits(
    start_cluster: StartCluster, moment: str
) -> None:
    """Until a replica has read its checkpoint, its rows count as free memory.

    Slow reads stand for the minutes that a large node takes to load.
    """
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
        if moment == "control":
            slowly.close()
            cluster.verify()
            time.sleep(2)
        with cluster.connect() as client:
            try:
                client.table("new", 64, lifetime=Lifetime(max_rows=425_000), timeout=10)
            except embedps.Error:
                return
    with cluster.connect() as client:
        fill(client, client.table("new"), 500_000, 8000)
    peak = max(map(peak_mib, cluster.nodes))
    pytest.fail(f"a full cluster has reserved 127 MiB more; a node then took {peak} of 256 MiB")


@pytest.mark.open_bug("A node can pass its memory limit", always=False)
@pytest.mark.parametrize("max_rows", [400_000, pytest.param(None, id="control")])
def test_a_node_that_returns_with_less_memory_stays_within_it(
    start_cluster: StartCluster, max_rows: int | None
) -> None:
    """Nothing stops the rows of a table with `max_rows` on a node that cannot hold its
    reservation."""
    cluster = start_cluster(serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        table, node = client.table("t", 64, lifetime=Lifetime(max_rows=max_rows)), cluster.nodes[2]
        node.stop()
        node.arguments = ["--memory-limit", "96MiB"]
        node.start()
        time.sleep(3)
        fill(client, table, 500_000, 4000)
        time.sleep(2)
        assert peak_mib(node) <= 96, "the node has passed its memory limit"


@pytest.mark.open_bug("A node can pass its memory limit", always=False)
@pytest.mark.parametrize("relief", ["max_rows", pytest.param("deletions", id="control")])
def test_max_rows_relieves_a_full_node_within_its_memory_limit(
    start_cluster: StartCluster, relief: str
) -> None:
    """The alteration takes about 60 bytes more for each row that it evicts."""
    limit = ["--memory-limit", "256MiB"]
    cluster = start_cluster(
        1, shards=1, replicas=1, serve_arguments=limit, prepare=lambda it: setattr(it, "threads", 1)
    )
    with cluster.connect() as client:
        table = client.table("t", 1)
        fill(client, table, 10**7, 100_000)
        assert peak_mib(cluster.nodes[0]) <= 256
        if relief == "max_rows":
            table.alter(lifetime=Lifetime(max_rows=5000))
        else:
            table.delete(np.arange(5000, table.stats()["rows"])).result(PATIENCE_S)
        assert table.stats(PATIENCE_S)["rows"] <= 5000
        assert peak_mib(cluster.nodes[0]) <= 256, "the node has passed its memory limit while it evicted"


@pytest.mark.open_bug("A node can pass its memory limit", always=False)
@pytest.mark.parametrize("step", [9_300_000, pytest.param(200_000, id="control")])
def test_a_push_that_doubles_the_index_stays_within_the_memory_limit(
    start_cluster: StartCluster, step: int
) -> None:
    """A push is charged 44 bytes a row, and takes 230 where the segments of the index split.

    The test needs 5 GB of memory, since smaller nodes keep half of theirs as slack. The push has 27 MiB
    for each shard.
    """
    cluster = start_cluster(
        1, replicas=1, serve_arguments=["--memory-limit", "4GiB"], init_arguments=["--durability", "memory"]
    )
    with cluster.connect() as client:
        # Each of the four shards has 8,192 segments, which split at 3,328 rows: 109 million in all.
        table = client.table("t", 1)
        fill(client, table, 104_000_000, 1_000_000)
        time.sleep(1)
        fill(client, table, 9_300_000, step, first=104_000_000)
        table.stats(PATIENCE_S)
        assert peak_mib(cluster.nodes[0]) <= 4096, "the node has passed its memory limit"
