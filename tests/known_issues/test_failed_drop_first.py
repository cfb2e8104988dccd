"""Only a restore's staged tables reserve the names that `--drop-first` has dropped."""

import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, StartCluster
from snapshots import remote, s3
from test_drop_first import filled
from test_large_backups import running

__all__ = ["remote", "s3"]  # fixtures


@pytest.mark.open_bug("`restore --drop-first` can free its tables' names", always=False)
def test_no_worker_gets_an_empty_table_after_a_restore_is_killed(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    cluster, _ = filled(start_cluster)
    cluster.run("snapshot", remote)
    s3.hang_at("-00000-00000.parquet", 1)
    with running(cluster, "restore", remote, "--drop-first") as restore:
        assert s3.hangs.wait(PATIENCE_S)
        restore.kill()
        s3.wake.set()
    with cluster.connect() as worker, pytest.raises(embedps.Error):
        worker.table("t", 1024, timeout=150)
