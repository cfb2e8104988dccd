"""A node that thousands of workers have left behind catches up."""

import contextlib
import itertools
import resource
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cluster import PATIENCE_S, Node, StartCluster, eventually
from wires import give_up


def cpu_s(node: Node) -> float:
    """The clock is the one that `clock_getcpuclockid` names."""
    assert node.process is not None
    return time.clock_gettime(~node.process.pid << 3 | 2)


def throttle(node: Node, cores: float, stop: threading.Event) -> None:
    """Pauses the node for some milliseconds whenever it has used more than its share."""
    assert node.process is not None
    credit_s, last, used_s = 0.0, time.monotonic(), cpu_s(node)
    while not stop.wait(0.005):
        now, now_used_s = time.monotonic(), cpu_s(node)
        credit_s = min(credit_s + (now - last) * cores - (now_used_s - used_s), 0.01)
        last, used_s = now, now_used_s
        node.process.send_signal(signal.SIGSTOP if credit_s < 0 else signal.SIGCONT)
    node.resume()


@pytest.mark.timeout(1200)
def test_a_node_gains_on_a_burst_of_three_thousand_workers(start_cluster: StartCluster) -> None:
    assert_gains_on_a_burst(start_cluster, workers=3000, period_s=22, shards=48, rows=300)


@pytest.mark.timeout(1200)
def test_a_node_gains_on_a_burst_of_larger_parts(start_cluster: StartCluster) -> None:
    assert_gains_on_a_burst(start_cluster, workers=1000, period_s=12, shards=12, rows=1000)


def assert_gains_on_a_burst(
    start_cluster: StartCluster, workers: int, period_s: int, shards: int, rows: int
) -> None:
    """The node has half as much CPU again as the steady load takes. Then each worker adds four steps, once.
    It must catch up as if a step that waits cost no more than any other. From the burst on, the load keeps
    to the node's own clock of CPU time, so that a busy machine slows both alike."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster(
        1,
        shards=shards,
        replicas=1,
        serve_arguments=["--memory-limit", "256MiB"],
        init_arguments=["--durability", "memory"],
        prepare=lambda node: setattr(node, "threads", 1),
    )
    node, ids, gradients = cluster.nodes[0], np.arange(rows), np.full((rows, 16), -1, np.float32)
    with ThreadPoolExecutor(50) as pool, contextlib.ExitStack() as closing:
        clients = list(pool.map(lambda _: cluster.connect(), range(workers)))
        closing.callback(lambda: list(pool.map(give_up, clients)))
        closing.callback(node.kill)
        tables = list(pool.map(lambda client: client.table("t", dim=16, timeout=PATIENCE_S), clients))
        list(pool.map(lambda table: table.push(ids, gradients).result(PATIENCE_S), tables))
        turns = itertools.cycle(tables)

        def unanswered_mb() -> int:
            return sum(client.stats()["window_bytes"] for client in clients) >> 20

        def train(seconds: int) -> float:
            """Returns the node's CPU time for each step."""
            began, before_s, steps = time.monotonic(), cpu_s(node), seconds * workers // period_s
            for step in range(steps):
                time.sleep(max(0, began + step * period_s / workers - time.monotonic()))
                next(turns).push(ids, gradients, timeout=PATIENCE_S)
            eventually(lambda: unanswered_mb() == 0, "the steady load")
            return (cpu_s(node) - before_s) / steps

        train(3)
        allowed_s, stop = 1.5 * train(10), threading.Event()
        closing.callback(pool.submit(throttle, node, allowed_s * workers / period_s, stop).result)
        closing.callback(stop.set)
        before_s, steps, backlogs, end = cpu_s(node), 0, list[int](), time.monotonic() + 10 * PATIENCE_S
        for table in tables * 4:
            table.push(ids, gradients)
        while not backlogs or backlogs[-1] >= 5:
            # Each step leaves half a step's time for the burst.
            assert steps < 2 * 4 * workers and time.monotonic() < end, f"megabytes unanswered: {backlogs}"
            for _ in range(20):
                time.sleep(0.05)
                while steps * allowed_s < cpu_s(node) - before_s:
                    next(turns).push(ids, gradients, timeout=PATIENCE_S)
                    steps += 1
            backlogs.append(unanswered_mb())
            assert backlogs[-1] < 500, f"it has grown well past the burst: {backlogs}"
