"""`recover` restarts a shard that has gone back together with the catalog, although it still serves.

The controls add `--force all`.
"""

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, despite_failed_pushes
from old_shards import go_back, save_the_catalogs_nodes
from tallies import IDS, connected, count, tally
from test_recover_plans import add, counts

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


def recover(cluster: Cluster, case: str) -> None:
    force = ["--force", "all"] if case == "control" else []
    assert "ROLLED BACK TOO" in cluster.run("recover", "--yes", *force).stdout
    cluster.wait_healthy()


@pytest.mark.parametrize("case", ["plain", "control"])
def test_a_fenced_writer_pushes_nothing_after_recover(start_cluster: StartCluster, case: str) -> None:
    cluster = start_cluster(6, shards=2)
    with connected(cluster, writer="w") as fenced:
        table = counts(fenced)
        count(table, batch=0).result(PATIENCE_S)
        old_disks = save_the_catalogs_nodes(cluster)
        with connected(cluster, writer="w") as successor:
            counts(successor, "later")
        go_back(cluster, old_disks)
        recover(cluster, case)
        assert isinstance(count(table, batch=1).exception(PATIENCE_S), embedps.Fenced)
    with connected(cluster) as reader:
        assert tally(counts(reader).pull(IDS, PATIENCE_S)) == {1: len(IDS)}


@pytest.mark.parametrize("case", ["plain", "control"])
def test_a_worker_that_has_lost_a_push_goes_on_after_recover(start_cluster: StartCluster, case: str) -> None:
    cluster = start_cluster(6, shards=2)
    add(cluster, 1)
    old_disks = save_the_catalogs_nodes(cluster)
    with connected(cluster) as worker:
        table = counts(worker)
        count(table).result(PATIENCE_S)
        counts(worker, "later")
        go_back(cluster, old_disks)
        recover(cluster, case)
        assert set(tally(despite_failed_pushes(table.pull, IDS, 20))) == {1, 2}
