"""A drain compares the rows with the memory of the nodes that stay, and not with their disks."""

import subprocess
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import small_disks
from cluster import PROGRAM, Node, StartCluster

DIM, BATCH, BATCHES = 64, 4096, 78


@pytest.mark.open_bug("Moves, very large pushes and admission counts can fill the disks", always=False)
@pytest.mark.isolated
@pytest.mark.parametrize("disk_mib", [450, 106], ids=["control", "four_times_the_rows"])
def test_a_drain_does_not_stop_all_pushes(
    start_cluster: StartCluster, mounts: list[Path], disk_mib: int
) -> None:
    """Twelve equal nodes hold 26 MiB each, and nine are drained. The drain may also be refused."""

    def prepare(node: Node) -> None:
        node.threads = 1
        small_disks.mount(node, disk_mib, mounts)

    cluster = start_cluster(12, shards=4, prepare=prepare)
    table = cluster.connect().table("t", DIM)

    def push_all() -> bool:
        try:
            for start in range(0, BATCHES * BATCH, BATCH):
                table.push(np.arange(start, start + BATCH), np.ones((BATCH, DIM), np.float32)).result(25)
        except TimeoutError:
            return False
        return True

    assert push_all()
    cluster.wait_healthy()
    drain = [PROGRAM, "drain", *(node.address for node in cluster.nodes[3:])]
    code = None
    with suppress(subprocess.TimeoutExpired):
        code = subprocess.run(drain, env=cluster.environment, capture_output=True, timeout=40).returncode

    is_saved = push_all()
    status = cluster.run("status", check=False).stdout.partition("NODE ")[0]
    assert is_saved, f"the drain exited with {code}, and no update of existing rows is saved:\n{status}"
