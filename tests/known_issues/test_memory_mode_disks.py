"""In memory mode, nothing compares the rows with the disks that a stop must write them to."""

import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
import small_disks
from cluster import StartCluster

DIM, BATCH, BATCHES = 64, 4096, 90


@pytest.mark.open_bug("In memory mode, nodes take more rows than their disks hold", always=False)
@pytest.mark.isolated
@pytest.mark.parametrize(
    ("durability", "disk_mib"),
    [("disk", 64), ("memory", 512), ("memory", 64)],
    ids=["control_on_disk", "control_with_room", "small_disks"],
)
def test_rows_that_were_taken_survive_an_orderly_stop(
    start_cluster: StartCluster, mounts: list[Path], durability: str, disk_mib: int
) -> None:
    """About 100 MiB of rows are offered. Those that the disks cannot hold should be refused."""
    cluster = start_cluster(
        prepare=lambda node: small_disks.mount(node, disk_mib, mounts),
        init_arguments=["--durability", durability],
    )
    saved = 0
    with suppress(embedps.PushError), cluster.connect() as client:
        table = client.table("t", DIM)
        for _ in range(BATCHES):
            table.push(np.arange(saved, saved + BATCH), -np.ones((BATCH, DIM), np.float32)).result()
            saved += BATCH
            time.sleep(0.1)
    is_called_well = cluster.run("status", "--check", check=False).returncode == 0

    processes = [node.process for node in cluster.nodes if node.process]
    for process in processes:
        process.send_signal(signal.SIGTERM)
    with suppress(subprocess.TimeoutExpired):
        for process in processes:
            process.wait(20)
    codes = [process.poll() for process in processes]
    assert codes == [0, 0, 0], (
        f"the nodes took {saved} rows, and cannot stop without losing them; "
        f"`status --check` {'passed' if is_called_well else 'failed'} before"
    )

    for node in cluster.nodes:
        node.restart()
    with cluster.connect() as client:
        assert (client.table("t").pull(np.arange(saved)) == 1).all()
