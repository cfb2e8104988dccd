"""Signals and forks at moments that tests/test_processes.py does not have."""

import subprocess
import sys

import pytest

from cluster import PATIENCE_S, Cluster, StartCluster

DAEMON = """
import os, sys, embedps
table = embedps.connect().table("t", dim=1)
if not os.fork():
    if sys.argv[1] != "control":
        os.closerange(3, 1 << 16)
    table.pull([7])
    os._exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def run(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-c", *arguments]
    return subprocess.run(
        command, env=cluster.environment, capture_output=True, text=True, timeout=PATIENCE_S
    )


@pytest.mark.open_bug("A few valid inputs are mishandled", always=False)
@pytest.mark.parametrize("child", ["control", "closes its descriptors"])
def test_a_child_reconnects_without_its_parents_descriptors(start_cluster: StartCluster, child: str) -> None:
    """A daemon closes what it has inherited, and can then start no runtime."""
    done = run(start_cluster(1, shards=1, replicas=1), DAEMON, child)
    assert done.returncode == 0, f"the child cannot reconnect: {done.stderr.splitlines()[-1]}"
