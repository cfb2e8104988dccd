"""Restores and `recover --from` in a cluster that is full, or would be."""

from pathlib import Path

import numpy as np
import pytest

import embedps
from bucket import S3
from cluster import PATIENCE_S, StartCluster, eventually
from snapshots import count, remote, s3, stored_rows
from test_full_cluster import fill
from test_large_backups import running
from test_recover_from_snapshot import destroy, snapshot
from test_recover_plans import shard_apart_from_the_catalog

__all__ = ["remote", "s3"]  # fixtures

SMALL = ["--memory-limit", "256MiB"]


@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
def test_a_lost_shard_of_a_full_cluster_comes_back_from_its_snapshot(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, shards=2, serve_arguments=SMALL)
    lost = shard_apart_from_the_catalog(cluster)
    fill(cluster, step=70_000)
    with cluster.connect() as client:
        before = client.table("stream").stats(PATIENCE_S)["rows"]
    path = snapshot(cluster)
    destroy(cluster.replicas(lost))
    cluster.run("recover", "--yes", "--from", path)
    cluster.wait_healthy()
    with cluster.connect() as client:
        assert client.table("stream").stats(PATIENCE_S)["rows"] == before


def test_another_clusters_snapshot_does_not_take_the_last_room_from_other_tables(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    source, shared = (start_cluster(1, replicas=1, serve_arguments=SMALL) for _ in range(2))
    fill(source)
    source.run("snapshot", str(tmp_path))
    with shared.connect() as client:
        training = client.table("training", 4)
        with pytest.raises(embedps.SnapshotError, match="raise --memory-limit"):
            client.restore(tmp_path)
        count(training, np.arange(1000)).result(PATIENCE_S)
        client.drop_table("training")
        client.restore(tmp_path)
        assert (client.table("stream").pull(np.arange(1000)) == 1).all()


def test_a_restore_under_new_names_gives_way_to_training(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    """The node has room for about 253,000 rows. The restore waits for its last file while training grows."""
    cluster = start_cluster(1, shards=8, replicas=1, serve_arguments=["--memory-limit", "512MiB"])

    def grow(table: embedps.Table, rows: int) -> None:
        for ids in np.arange(rows).reshape(-1, 500):
            count(table, ids).result(PATIENCE_S)

    with cluster.connect() as client:
        grow(client.table("old", 256), 190_000)
        cluster.run("snapshot", remote)
        client.drop_table("old")
        s3.hang_at("-00007-00000.parquet")
        with running(cluster, "restore", remote, "--prefix=exp.") as restore:
            eventually(lambda: stored_rows(cluster) > 150_000, "most of the rows")
            grow(client.table("t", 256), 240_000)
            s3.wake.set()
            assert "nothing was restored" in restore.communicate(timeout=PATIENCE_S)[1]
