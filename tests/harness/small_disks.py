"""Gives a node a disk that can be filled. For `isolated` tests, with the fixture `mounts`."""

import shutil
import subprocess
from pathlib import Path

from cluster import Node, eventually


def mount(node: Node, size_mib: int, mounts: list[Path]) -> None:
    node.data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", node.data], check=True)
    mounts.append(node.data)


def leave_no_room(folder: Path) -> None:
    """The kernel refuses if the node has written more since the look at its disk."""

    def shrink() -> bool:
        size = f"remount,size={shutil.disk_usage(folder).used}"
        return subprocess.run(["mount", "-o", size, folder]).returncode == 0

    eventually(shrink, "a full disk")
