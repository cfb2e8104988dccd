"""Slows or hangs one kind of a node's work on its disk, from outside."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import pytest

from cluster import Node, eventually


@contextmanager
def delayed(node: Node, thread: str, calls: str, delay_s: float) -> Iterator[None]:
    """Each of these system calls takes so much longer in one thread of the node. Nothing else is touched."""
    if not shutil.which("strace"):
        pytest.skip("needs strace")
    assert node.process
    tasks = Path(f"/proc/{node.process.pid}/task")

    def named() -> Iterator[Path]:
        return (it for it in tasks.iterdir() if (it / "comm").read_text().strip() == thread)

    # A node that has just started listens before it has all its threads.
    eventually(lambda: any(named()), f"the thread {thread}")
    task = next(named())
    inject = ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_exit={int(delay_s * 1e6)}"]
    with subprocess.Popen(["strace", "-qq", "-o", os.devnull, *inject, "-p", task.name]) as tracer:
        try:
            eventually(lambda: "TracerPid:\t0" not in (task / "status").read_text(), "strace to attach", 10)
            yield
        finally:
            tracer.kill()


def slow_syncs(node: Node, delay_s: float) -> AbstractContextManager[None]:
    return delayed(node, "log-writer", "fdatasync,fsync", delay_s)
