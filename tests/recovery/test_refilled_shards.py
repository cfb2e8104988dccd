"""A shard that `recover --from` has loaded has all of the snapshot's rows, and skips no batch."""

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from test_recover_from_snapshot import destroy, snapshot
from test_recover_plans import IDS, counts, shard_apart_from_the_catalog


def train(cluster: Cluster, batches: int, step: float, name: str = "counts", writer: str = "w") -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=writer) as client:
        table = counts(client, name)
        for batch in range(client.resume(table), batches):
            table.push(IDS, np.full((len(IDS), 1), -step, np.float32), batch=batch).result(PATIENCE_S)


@pytest.mark.parametrize("case", ["restored", "another-restored"])
def test_the_next_job_of_a_name_skips_no_batch(start_cluster: StartCluster, case: str) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    train(cluster, 3, 1)
    train(cluster, 3, 1, "other")
    path = snapshot(cluster)
    if case == "restored":
        cluster.run("restore", path)
    with cluster.connect() as client:
        client.forget_writer("w")
    if case == "another-restored":
        cluster.run("restore", path, "--table", "other")
    train(cluster, 5, 100)

    catalog = cluster.catalog_leader()
    destroy([next(node for node in cluster.nodes if node is not catalog)])
    cluster.run("recover", "--yes", "--from", path, "--same-table", "counts", "--same-table", "other")
    with cluster.connect() as client:
        assert client.writers()["w"]["counts"] is None, "the writer is not stopped"


@pytest.mark.parametrize("shards", [3, 1], ids=["one shard is lost", "the only shard is lost"])
def test_a_writer_that_a_prefix_has_renamed_repeats_no_batch(
    start_cluster: StartCluster, shards: int
) -> None:
    cluster = start_cluster(6, shards=shards)
    train(cluster, 3, 1)
    path = snapshot(cluster)
    cluster.run("restore", path, "--prefix", "exp.")
    train(cluster, 5, 1, "exp.counts", "exp.w")

    destroy(cluster.replicas(shard_apart_from_the_catalog(cluster) if shards > 1 else 0))
    cluster.run("recover", "--yes", "--from", path, "--same-table", "exp.counts=counts")
    cluster.wait_healthy()
    with pytest.raises(embedps.Error, match="forget_writer"):
        train(cluster, 5, 1, "exp.counts", "exp.w")
    train(cluster, 4, 1)
    with cluster.connect() as client:
        assert (counts(client).pull(IDS, PATIENCE_S) == 4).all()


@pytest.mark.parametrize("case", ["split-before", "split-since"])
def test_a_loaded_shard_evicts_none_of_the_snapshots_rows(start_cluster: StartCluster, case: str) -> None:
    cluster, all_ids = start_cluster(3, shards=2, replicas=1), np.arange(4500)
    with cluster.connect() as client:
        table = client.table("t", 1, lifetime=embedps.Lifetime(max_rows=5000))
        for ids in np.split(all_ids, 9):
            table.push(ids, -np.ones((len(ids), 1), np.float32)).result(PATIENCE_S)
    if case == "split-before":
        cluster.run("split", "--shards", "24")
    path = snapshot(cluster)
    if case == "split-since":
        cluster.run("split", "--shards", "24")
    cluster.wait_settled()
    with cluster.connect() as client:
        _, before = client.table("t").lookup(all_ids, PATIENCE_S)

    destroy(cluster.replicas(0))
    assert "from the SNAPSHOT" in cluster.run("recover", "--yes", "--from", path).stdout
    with cluster.connect() as client:
        _, after = client.table("t").lookup(all_ids, PATIENCE_S)
    assert int(after.sum()) == int(before.sum())
