"""A client's own threads are used again, never make one job wait for another, and end by themselves."""

import threading

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from embedps import _background
from embedps._background import Background


def test_steps_share_threads_that_then_end(client: embedps.Client) -> None:
    background, threads = Background(client._connection.native), set()

    def is_on_a_used_thread() -> bool:
        thread = background.pull(threading.current_thread).result(PATIENCE_S)
        is_used = thread in threads
        threads.add(thread)
        return is_used

    eventually(is_on_a_used_thread, "a thread to take a second job", timeout=20)
    eventually(lambda: not any(thread.is_alive() for thread in threads), "the threads to end")


@pytest.mark.parametrize("idle_s", [0.0, 0.0001, 0.5])
def test_jobs_run_side_by_side(
    client: embedps.Client, monkeypatch: pytest.MonkeyPatch, idle_s: float
) -> None:
    """Also when threads give up waiting just as jobs come."""
    monkeypatch.setattr(_background, "IDLE_S", idle_s)
    background = Background(client._connection.native)
    for nth in range(100):
        together = threading.Barrier(1 + nth % 4, timeout=PATIENCE_S)
        for job in [background.pull(together.wait) for _ in range(together.parties)]:
            job.result(PATIENCE_S)


def test_a_pull_waits_for_an_unsent_push_only_at_the_bound_on_lag(start_cluster: StartCluster) -> None:
    cluster, may_send = start_cluster(1, shards=1, replicas=1), threading.Event()
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=2) as client:
        table, background = client.table("t", 1), client._connection.background

        def send() -> None:
            may_send.wait()

        cluster.nodes[0].pause()
        for unanswered in (1, 2):
            table.push([7], np.ones((1, 1), np.float32))
            may_send.clear()
            client._connection.push_in_background(send, PATIENCE_S)
            error = background.pull(lambda: None, timeout=0).exception(PATIENCE_S)
            may_send.set()
            assert isinstance(error, embedps.ShardUnavailable) if unanswered == 2 else error is None
        cluster.nodes[0].resume()
