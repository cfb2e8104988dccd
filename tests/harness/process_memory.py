"""What the kernel says of a process's memory."""

import re
import subprocess
from pathlib import Path
from typing import Any, Protocol


class Running(Protocol):
    """A node, a gateway or a follower."""

    @property
    def process(self) -> subprocess.Popen[Any] | None: ...


def status_kib(program: Running) -> dict[str, int]:
    assert program.process is not None
    status = Path(f"/proc/{program.process.pid}/status").read_text()
    return {field: int(kib) for field, kib in re.findall(r"(\w+):\s+(\d+) kB", status)}


def peak_mib(program: Running, with_files: bool = False) -> int:
    """The most that was resident. By default without the program's own pages, which a node does not count."""
    kib = status_kib(program)
    return (kib["VmHWM"] - (0 if with_files else kib["RssFile"])) >> 10
