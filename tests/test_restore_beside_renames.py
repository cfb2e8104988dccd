"""A restore replaces tables by name, so it must spare one that has been renamed since it began."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import embedps
from bucket import S3
from cluster import PATIENCE_S, StartCluster
from snapshots import count, counts, remote, s3

__all__ = ["remote", "s3"]  # fixtures


def test_a_table_that_is_set_aside_during_the_check_is_not_dropped_for_room(
    s3: S3, remote: str, start_cluster: StartCluster
) -> None:
    def set_aside(request: dict[str, Any]) -> None:
        if request["PATH_INFO"].endswith("-00000-00000.parquet") and "t" in other.tables():
            other.rename_table("t", "kept", timeout=PATIENCE_S)

    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    ids = np.arange(cluster.nodes[0].status()["memory_limit_bytes"] * 6 // 10 // 4096)
    with cluster.connect() as client, cluster.connect() as other:
        for chunk in np.array_split(ids, 40):
            count(client.table("t", 1024), chunk).result(PATIENCE_S)
        client.snapshot(remote).result(PATIENCE_S)
        count(client.table("t"), some := ids[::100]).result(PATIENCE_S)
        s3.fault = set_aside
        said = cluster.run("restore", remote, "--drop-first", check=False).stderr
        assert counts(client.table("kept"), ids=some) == {2}
        assert "nothing was restored" in said and "renamed" in said


def test_a_table_that_is_set_aside_while_others_are_dropped_for_room_is_kept(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    names = [f"t{number:03}" for number in range(100)]
    ids = np.arange(cluster.nodes[0].status()["memory_limit_bytes"] * 6 // 10 // 4096 // len(names))
    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        for name in names:
            count(client.table(name, 1024), ids).result(PATIENCE_S)
        client.snapshot(tmp_path).result(PATIENCE_S)
        restore = pool.submit(cluster.run, "restore", str(tmp_path), "--drop-first", check=False)
        while not restore.done() and set(names) <= set(client.tables()):
            pass
        try:
            client.rename_table(names[-1], "kept", timeout=PATIENCE_S)
        except embedps.Error:
            return  # The drop came first, and the caller was told.
        restore.result()
        assert "kept" in client.tables()
