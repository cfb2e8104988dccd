"""A node that thousands of workers have left behind catches up."""

import collections
import contextlib
import itertools
import resource
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.typing import NDArray

import embedps
from cluster import PATIENCE_S, Node, StartCluster, eventually
from process_memory import peak_mib
from wires import give_up

# An acknowledgement takes 63 to 65.
ANSWER_BYTES = 66
# However large a crowd is, it shares 500 probes of a node in each second, and as many doubts about the map.
# With the pulses, their answers come to 41,000 at most.
IDLE_BYTES_PER_S = 48_000
BURST_STEPS = 4
WAIT_S = 10 * PATIENCE_S

pytestmark = pytest.mark.heavy


@pytest.mark.timeout(1200)
def test_a_node_gains_on_a_burst_of_three_thousand_workers(start_cluster: StartCluster) -> None:
    assert_gains_on_a_burst(start_cluster, workers=3000, shards=48, rows=300)


@pytest.mark.timeout(1200)
def test_a_node_gains_on_a_burst_of_larger_parts(start_cluster: StartCluster) -> None:
    assert_gains_on_a_burst(start_cluster, workers=1000, shards=12, rows=1000)


@pytest.mark.timeout(1200)
def test_a_burst_of_parts_that_need_no_offers_stays_in_the_sockets(start_cluster: StartCluster) -> None:
    """These parts of 60 KB would take the node to its memory limit, where it refuses pushes."""
    node, rows = small_node(start_cluster, shards=2, threads=4, durability="disk"), 1700
    with crowd(node, 3000, rows) as (_, tables):
        node.pause()
        pushes = [table.push(*step_of(rows), timeout=WAIT_S) for table in tables * 2]
        node.resume()
        for push in pushes:
            await_saved(push, node)
        assert peak_mib(node) <= 256, "the node has passed its memory limit"


def await_saved(push: embedps.Handle[None], node: Node) -> None:
    deadline = time.monotonic() + WAIT_S
    while not push.done() and time.monotonic() < deadline:
        assert node.is_running(), f"{node} has ended: {node.process}"
        with contextlib.suppress(TimeoutError):
            push.result(1)
    push.result(0)


def small_node(start_cluster: StartCluster, shards: int, threads: int, durability: str) -> Node:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster(
        1,
        shards=shards,
        replicas=1,
        serve_arguments=["--memory-limit", "256MiB"],
        init_arguments=["--durability", durability],
        prepare=lambda node: setattr(node, "threads", threads),
    )
    return cluster.nodes[0]


def step_of(rows: int) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
    return np.arange(rows), np.full((rows, 16), -1, np.float32)


@contextlib.contextmanager
def crowd(node: Node, workers: int, rows: int) -> Iterator[tuple[list[embedps.Client], list[embedps.Table]]]:
    """Workers that have each had one step saved."""
    with ThreadPoolExecutor(50) as pool, contextlib.ExitStack() as closing:
        clients = list(pool.map(lambda _: node.cluster.connect(), range(workers)))
        closing.callback(lambda: list(pool.map(give_up, clients)))
        closing.callback(node.kill)
        tables = list(pool.map(lambda client: client.table("t", dim=16, timeout=PATIENCE_S), clients))
        list(pool.map(lambda table: table.push(*step_of(rows)).result(PATIENCE_S), tables))
        yield clients, tables


@contextlib.contextmanager
def paused(node: Node) -> Iterator[None]:
    """So that a burst piles up on any machine. But not for so long that the workers hang up."""
    node.pause()
    timer = threading.Timer(4, node.resume)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        node.resume()


def counters_after(node: Node, parts: int) -> dict[str, int]:
    def counters() -> dict[str, int]:
        counts = node.status().get("counters") or {}
        return counts if counts.get("pushes", 0) >= parts else {}

    return eventually(counters, f"the node to count {parts} parts")


def assert_gains_on_a_burst(start_cluster: StartCluster, workers: int, shards: int, rows: int) -> None:
    """Each worker adds four steps at once, and then two more steps come for every three that are saved.
    A node with half as much CPU again as that load takes catches up if a step that waits costs no more
    than any other: each part is read once and answered once. Times would depend on the machine, so it is
    these that are counted."""
    node = small_node(start_cluster, shards, threads=1, durability="memory")
    ids, gradients = step_of(rows)
    with crowd(node, workers, rows) as (clients, tables):

        def total(name: str) -> int:
            return sum(client.stats()[name] for client in clients)

        began, sent_before, copies_before = time.monotonic(), total("pushes"), total("push_resends")
        before = counters_after(node, sent_before)
        steps = (table.push(ids, gradients, timeout=WAIT_S) for table in tables * 3 * BURST_STEPS)
        with paused(node):
            backlog = collections.deque(itertools.islice(steps, BURST_STEPS * workers))
        for is_replaced in itertools.cycle([True, True, False]):
            if not backlog:
                break
            await_saved(backlog.popleft(), node)
            backlog.extend(itertools.islice(steps, int(is_replaced)))
        parts, copies = total("pushes") - sent_before, total("push_resends") - copies_before
        after = counters_after(node, sent_before + parts)
        idle_bytes = IDLE_BYTES_PER_S * (time.monotonic() - began)

    counted = {
        name: after[name] - before[name] for name in ["declined_pushes", "repeated_pushes", "sent_bytes"]
    }
    arrived = parts + counted["declined_pushes"] + counted["repeated_pushes"]
    assert counted["declined_pushes"] < parts / 20, "the node reads parts before it has room for them"
    # A stall of the machine may cost a worker its connection, and so a copy of its burst.
    assert copies <= parts / 3, "parts that wait are sent again and again"
    assert counted["sent_bytes"] < arrived * ANSWER_BYTES + idle_bytes, "parts that wait take several answers"
