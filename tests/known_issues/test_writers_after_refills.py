"""`recover --from` stops the writers that have gone back since the snapshot, and no others."""

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from test_recover_from_snapshot import destroy, snapshot
from test_recover_plans import IDS, counts
from test_refilled_shards import train
from test_tombstones import forget


@pytest.mark.open_bug("`recover --from` can block a writer needlessly", always=False)
@pytest.mark.parametrize("case", ["control", "forgotten"])
def test_a_writer_that_went_on_from_the_snapshot_replays(start_cluster: StartCluster, case: str) -> None:
    cluster = start_cluster(3, shards=3, replicas=1)
    train(cluster, 3, 1)
    path = snapshot(cluster)
    if case != "control":
        forget(cluster, "w")
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as job:
        job.restore(path)
    train(cluster, 5, 1)
    catalog = cluster.catalog_leader()
    destroy([next(node for node in cluster.nodes if node is not catalog)])
    cluster.run("recover", "--yes", "--from", path, "--same-table", "counts")
    train(cluster, 5, 1)
    with cluster.connect() as client:
        assert (counts(client).pull(IDS) == 5).all()
