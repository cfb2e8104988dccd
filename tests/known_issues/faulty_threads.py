"""Hangs or fails the system calls of a node's disk threads, from outside."""

import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import Node, eventually
from web import needs

DISK_THREADS = ("log-writer", "log-reader", "reader", "checkpoints", "spools", "aside")
WRITES = "pwrite64,pwritev,pwritev2,fallocate"
READS = "pread64,preadv,preadv2"
SYNCS = "fsync,fdatasync"
NAMES = "openat,rename,renameat,renameat2,unlink,unlinkat,mkdir,mkdirat"
EVERYTHING = ",".join([WRITES, READS, SYNCS, NAMES])
HANG = "delay_enter=600s"


@contextmanager
def faulty(node: Node, threads: Iterable[str], calls: str, fault: str) -> Iterator[None]:
    """`fault` is `HANG`, or such as `error=EIO`."""
    assert node.process
    tasks = [
        it
        for it in Path(f"/proc/{node.process.pid}/task").iterdir()
        if (it / "comm").read_text().strip() in threads
    ]
    assert tasks
    command = [
        needs("strace"),
        "-qq",
        "-o",
        os.devnull,
        "-e",
        f"trace={calls}",
        "-e",
        f"inject={calls}:{fault}",
    ]

    def attached() -> bool:
        if not node.is_running():
            return True
        try:
            return all("TracerPid:\t0" not in (it / "status").read_text() for it in tasks)
        except OSError:  # The fault has ended the node already.
            return True

    with subprocess.Popen([*command, *(f"--attach={it.name}" for it in tasks)]) as tracer:
        try:
            eventually(attached, "strace to attach", 10)
            yield
        finally:
            tracer.kill()
