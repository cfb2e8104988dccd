"""Asks Linux whose port it is. What answers there cannot say, since two jobs may give a node one name."""

import hashlib
import os
import socket
from contextlib import suppress
from pathlib import Path

_LISTEN = "0A"


def claim(address: str) -> socket.socket:
    """Keeps other jobs off an address until it is closed, also while no node listens there.

    Like a port, a name in Linux's abstract namespace has one holder in a network namespace, and goes with it.
    """
    holder = socket.socket(socket.AF_UNIX)
    try:
        holder.bind(f"\0embedps-{hashlib.sha256(address.encode()).hexdigest()}")
        host, _, port = address.rpartition(":")
        family, *_, place = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM)[0]
        with socket.socket(family) as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind(place)
    except OSError:
        holder.close()
        raise
    return holder


def session_listens(session: int, port: int) -> bool:
    """Whether a process of this session listens on this TCP port."""
    sockets = set()
    for table in Path("/proc/net").glob("tcp*"):
        for fields in map(str.split, table.read_text().splitlines()):
            if fields[1].endswith(f":{port:04X}") and fields[3] == _LISTEN:
                sockets.add(f"socket:[{fields[9]}]")
    files: list[Path] = []
    # Processes and their files may go at any moment.
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if os.getsid(int(process.name)) == session:
                files += (process / "fd").iterdir()
    for file in files:
        with suppress(OSError):
            if os.readlink(file) in sockets:
                return True
    return False
