"""A client's own threads are used again, never make one job wait for another, and end by themselves."""

import threading

import pytest

from cluster import PATIENCE_S, eventually
from embedps import _background
from embedps._background import Background


def test_steps_share_threads_that_then_end() -> None:
    background, threads = Background(), set()

    def is_on_a_used_thread() -> bool:
        thread = background.pull(threading.current_thread).result(PATIENCE_S)
        is_used = thread in threads
        threads.add(thread)
        return is_used

    eventually(is_on_a_used_thread, "a thread to take a second job", timeout=20)
    eventually(lambda: not any(thread.is_alive() for thread in threads), "the threads to end")


@pytest.mark.parametrize("idle_s", [0.0, 0.0001, 0.5])
def test_jobs_run_side_by_side(monkeypatch: pytest.MonkeyPatch, idle_s: float) -> None:
    """Also when threads give up waiting just as jobs come."""
    monkeypatch.setattr(_background, "IDLE_S", idle_s)
    background = Background()
    for nth in range(100):
        together = threading.Barrier(1 + nth % 4, timeout=PATIENCE_S)
        for job in [background.pull(together.wait) for _ in range(together.parties)]:
            job.result(PATIENCE_S)
