"""A full node keeps the empty tables that `restore --drop-first` has staged."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from snapshots import IDS, count


def saved(start_cluster: StartCluster, folder: Path) -> Cluster:
    cluster = start_cluster(1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as client:
        count(client.table("t", 256))
        client.snapshot(folder).result(PATIENCE_S)
    return cluster


def fill(cluster: Cluster) -> None:
    with pytest.raises(embedps.PushError), cluster.connect() as client:
        for step in range(100):
            count(client.table("t"), IDS + np.uint64(step * len(IDS))).result(PATIENCE_S)


@pytest.mark.parametrize("parts", [1, 2])
def test_a_full_cluster_is_restored_in_parts(start_cluster: StartCluster, tmp_path: Path, parts: int) -> None:
    fill(cluster := saved(start_cluster, tmp_path))
    restore = "restore", str(tmp_path), "--drop-first"
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda nth: cluster.run(*restore, f"--part={nth}/{parts}"), range(parts)))


@pytest.mark.parametrize("is_full", [False, True])
def test_a_former_name_stays_reserved(start_cluster: StartCluster, tmp_path: Path, is_full: bool) -> None:
    cluster = saved(start_cluster, tmp_path)
    cluster.run("tables", "rename", "t", "u")
    cluster.run("tables", "rename", "u", "t")
    if is_full:
        fill(cluster)
    cluster.run("restore", str(tmp_path), "--drop-first")
    with cluster.connect() as client, pytest.raises(embedps.Error, match="renamed"):
        client.table("u", 256)
