"""Clients in a network of their own, and crowds of real clients."""

import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

import numpy as np

from cluster import PATIENCE_S, Cluster
from network import SUBNET, shell


@contextmanager
def far_host(queue: str) -> Iterator[list[str]]:
    """Yields the wrapper for programs on a host beside a `Network`. All that it is sent passes this queue."""
    command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout and holder.stdout.readline()
        wrapper = ["nsenter", "--net", f"--target={holder.pid}"]
        shell(f"ip link add far up master hub type veth peer name eth0 netns {holder.pid}")
        shell(f"ip address add {SUBNET}.100/24 dev eth0; ip link set eth0 up", wrapper)
        shell(f"tc qdisc add dev far root {queue}")
        yield wrapper


@contextmanager
def script(
    code: str, environment: dict[str, str], *arguments: object, wrapper: Sequence[str] = ()
) -> Iterator[subprocess.Popen[str]]:
    command = [*wrapper, sys.executable, "-u", "-c", code, *map(str, arguments)]
    with subprocess.Popen(
        command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def connect_idle(closing: ExitStack, cluster: Cluster, table: str, count: int) -> None:
    """Each has pushed zeros to every shard once, and then does nothing."""
    acks = []
    for _ in range(count):
        opened = closing.enter_context(cluster.connect()).table(table, timeout=PATIENCE_S)
        acks.append(opened.push(np.arange(64), np.zeros((64, opened.dim), np.float32)))
    for ack in acks:
        ack.result(PATIENCE_S)
