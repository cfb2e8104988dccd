"""Who has used this machine's processor, and how fast that is. Times are in the kernel's ticks."""

import collections
import contextlib
import re
import time
from pathlib import Path

PROGRAM = "embedps"
DISK_THREADS = {"log-writer", "log-reader", "checkpoints", "reader", "aside", "spools"}
# The file system's journal, the block layer, and the workers that write pages back.
KERNEL_DISK_THREADS = re.compile(r"jbd2/.*|.*kblockd|kworker/u.*")
LOOP_TURNS = 100_000


class Users:
    """Keeps what processes have used after they have ended. `tunnel` matches the network's processes."""

    def __init__(self, tunnel: str) -> None:
        self.tunnel = re.compile(tunnel)
        self.totals: collections.Counter[str] = collections.Counter()
        self.last: dict[tuple[Path, str], int] = {}

    def read(self) -> dict[str, float]:
        """The disk's threads count in `own` too."""
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                name, fields = _stat(folder)
                if self.tunnel.fullmatch(name):
                    self._add("tunnel", folder, fields)
                elif KERNEL_DISK_THREADS.fullmatch(name):
                    self._add("kernel", folder, fields)
                elif name.startswith(PROGRAM):
                    self._add("own", folder, fields)
                    for thread in (folder / "task").iterdir():
                        name, fields = _stat(thread)
                        if name in DISK_THREADS:
                            self._add("disk", thread, fields)
        return dict(self.totals)

    def _add(self, user: str, folder: Path, fields: list[str]) -> None:
        for mode, ticks in ("user", int(fields[11])), ("system", int(fields[12])):
            self.totals[f"{user}_{mode}"] += max(0, ticks - self.last.get((folder, mode), 0))
            self.last[folder, mode] = ticks


def _stat(folder: Path) -> tuple[str, list[str]]:
    head, fields = (folder / "stat").read_text(errors="replace").rsplit(")", 1)
    return head.split("(", 1)[1], fields.split()


def loop_us() -> int:
    """The CPU time of a fixed loop of a millisecond or two."""
    began = time.thread_time()
    sum(range(LOOP_TURNS))
    return round(1e6 * (time.thread_time() - began))


def pressure() -> dict[str, float]:
    """For how many ms some task has waited for a core, the disk or memory, if the kernel counts that."""
    waited: dict[str, float] = {}
    for it in "cpu", "io", "memory":
        with contextlib.suppress(OSError):
            total_us = Path("/proc/pressure", it).read_text().split("total=")[1].split()[0]
            waited[f"{it}_pressure_ms"] = int(total_us) // 1000
    return waited
