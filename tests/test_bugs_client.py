"""Pushes that hang for ever, are lost in silence, or get the wrong outcome.

Each test asserts the right behaviour, and so fails until its bug is mended.
"""

import contextlib
import itertools
import resource
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cluster import PATIENCE_S, Node, StartCluster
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


@pytest.mark.open_bug(
    "One burst leaves a node with 3,000 workers behind, at a load that it carried before", always=False
)
def test_a_node_gains_on_a_burst_of_three_thousand_workers(start_cluster: StartCluster) -> None:
    """The node has half as much CPU again as the steady load takes. Then each worker adds four steps, once.
    The backlog must shrink from then on, and not grow. It takes two minutes, and depends on the machine."""
    workers, period_s = 3000, 22
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster(
        1,
        shards=48,
        replicas=1,
        serve_arguments=["--memory-limit", "256MiB"],
        init_arguments=["--durability", "memory"],
        prepare=lambda node: setattr(node, "threads", 1),
    )
    node, ids, gradients = cluster.nodes[0], np.arange(300), np.full((300, 16), -1, np.float32)
    with ThreadPoolExecutor(50) as pool, contextlib.ExitStack() as closing:
        clients = list(pool.map(lambda _: cluster.connect(), range(workers)))
        closing.callback(lambda: list(pool.map(give_up, clients)))
        closing.callback(node.kill)
        tables = list(pool.map(lambda client: client.table("t", dim=16, timeout=PATIENCE_S), clients))
        list(pool.map(lambda table: table.push(ids, gradients).result(PATIENCE_S), tables))
        turns = itertools.cycle(tables)

        def train(seconds: int) -> int:
            """Returns the megabytes that are unanswered at the end."""
            began = time.monotonic()
            for step in range(seconds * workers // period_s):
                time.sleep(max(0, began + step * period_s / workers - time.monotonic()))
                next(turns).push(ids, gradients, timeout=PATIENCE_S)
            return sum(client.stats()["window_bytes"] for client in clients) >> 20

        train(3)
        before_s = cpu_s(node)
        train(10)
        cores, stop = 1.5 * (cpu_s(node) - before_s) / 10, threading.Event()
        closing.callback(pool.submit(throttle, node, cores, stop).result)
        closing.callback(stop.set)
        assert train(10) < 5, "the steady load is too much by itself"
        for table in tables * 4:
            table.push(ids, gradients)
        backlogs = [train(20) for _ in range(4)]
        assert backlogs[-1] < backlogs[0], f"megabytes every 20 s: {backlogs}, with {cores:.2f} cores"
