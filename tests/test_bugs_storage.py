"""Bugs in expiry, and in how a node keeps to its memory and its disk.

Each test asserts the right behaviour, and fails today. The cases named "control" lack the trigger, and pass.
"""

import re
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Node, StartCluster

MIB = 1 << 20


def peak_mib(node: Node) -> int:
    """The most that was resident, less the program's own pages, which the node does not count either."""
    assert node.process is not None
    fields = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{node.process.pid}/status").read_text()))
    return (int(fields["VmHWM"]) - int(fields["RssFile"])) >> 10


def close_quietly(client: embedps.Client) -> None:
    with suppress(embedps.Error):
        client.close(timeout=0)


@pytest.mark.open_bug("A snapshot can have pushes refused", but=["control"], always=False)
@pytest.mark.parametrize("snapshots", [0, 3], ids=["control", "snapshot"])
def test_a_snapshot_has_no_push_refused_when_one_step_touches_most_rows(
    start_cluster: StartCluster, tmp_path: Path, snapshots: int
) -> None:
    """Old rows are put aside without bound until the next tick, and one step can double the rows by then.
    The process is then full, so the next pushes are refused for good, though they need no new row."""
    limit_mib = 512
    cluster = start_cluster(shards=4, serve_arguments=["--memory-limit", f"{limit_mib}MiB"])
    client, ids = cluster.connect(), np.arange(300_000)
    gradients = np.ones((len(ids), 64), np.float32)
    table = client.table("videos", dim=64, optimizer=embedps.Adam(lr=0.01), wire="int8")
    for some in ids.reshape(-1, 10_000):
        table.push(some, gradients[: len(some)], PATIENCE_S).result(PATIENCE_S)

    errors = []
    for attempt in range(3):
        snapshot = client.snapshot(tmp_path / str(attempt)) if attempt < snapshots else None
        acks = [table.push(ids, gradients, PATIENCE_S) for _ in range(8)]
        errors += [str(error) for ack in acks if (error := ack.exception(PATIENCE_S))]
        # It may fail for memory.
        if snapshot is not None:
            snapshot.exception(PATIENCE_S)
        with suppress(embedps.PushError):
            client.flush(PATIENCE_S)
    close_quietly(client)
    assert not errors, f"{len(errors)} of 24 pushes, with peaks of {list(map(peak_mib, cluster.nodes))} MiB"


@pytest.fixture
def mounts(start_cluster: StartCluster) -> Iterator[list[Path]]:
    """They are unmounted before the cluster's folder is deleted."""
    mounts: list[Path] = []
    yield mounts
    for folder in mounts:
        subprocess.run(["umount", "--lazy", folder], check=True)


def mount(node: Node, size_mib: int, mounts: list[Path]) -> None:
    node.data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", node.data], check=True)
    mounts.append(node.data)
