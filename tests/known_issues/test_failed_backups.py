"""A snapshot or an export has failed on a full disk, and is run again once there is room."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

ROWS = np.random.default_rng(0).standard_normal((80_000, 64), dtype=np.float32)

pytestmark = pytest.mark.isolated


def set_size(disk: Path, size_bytes: float, mounts: list[Path]) -> None:
    size = f"size={int(size_bytes)}"
    if disk in mounts:
        subprocess.run(["mount", "-o", f"remount,{size}", disk], check=True)
    else:
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "tmpfs", disk], check=True)
        mounts.append(disk)


@pytest.mark.open_bug("Backups can fail needlessly", always=False)
@pytest.mark.parametrize("command", [["snapshot"], ["export", "t"]], ids=["snapshot", "export"])
@pytest.mark.parametrize("has_failed", [False, True], ids=["control", "after a failure"])
def test_a_failed_backup_leaves_its_room_to_the_next(
    start_cluster: StartCluster, mounts: list[Path], tmp_path: Path, has_failed: bool, command: list[str]
) -> None:
    """The disk has room for one and a half backups, and the failed run's drafts keep half of it."""
    cluster, arguments = start_cluster(shards=16), [*command, str(tmp_path / "monday")]
    with cluster.connect() as client:
        table = client.table("t", dim=64)
        table.load(-ROWS)
        set_size(tmp_path, 0.9 * ROWS.nbytes, mounts)
        if has_failed:
            assert "No space left" in cluster.run(*arguments, check=False).stderr
        table.load(ROWS)
        set_size(tmp_path, 1.5 * ROWS.nbytes, mounts)
        done = cluster.run(*arguments, check=False)
        assert done.returncode == 0, f"the failed run's drafts are in the way: {done.stderr}"


@pytest.mark.open_bug("Backups can fail needlessly", always=False)
@pytest.mark.parametrize("parts", [1, 2], ids=["control", "more parts"])
def test_a_failed_snapshots_folder_takes_more_parts(
    start_cluster: StartCluster, mounts: list[Path], tmp_path: Path, parts: int
) -> None:
    """Docs/snapshots.md says that the folder can be used again, and advises more parts."""
    cluster, folder = start_cluster(shards=16), tmp_path / "monday"
    with cluster.connect() as client:
        client.table("t", dim=64).load(ROWS)
        set_size(tmp_path, 0.5 * ROWS.nbytes, mounts)
        with pytest.raises(embedps.SnapshotError):
            client.snapshot(folder).result(PATIENCE_S)
        set_size(tmp_path, 10 * ROWS.nbytes, mounts)
        ticket, failure = client.cut(), None
        try:
            for part in [client.snapshot(folder, ticket=ticket, part=(nth, parts)) for nth in range(parts)]:
                part.result(PATIENCE_S)
        except embedps.SnapshotError as error:
            failure = error
        assert failure is None, "the folder of a failed snapshot cannot be used again"
