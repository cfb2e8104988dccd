"""`status` calls a shard unknown, and not broken, if the command cannot reach nodes that serve it."""

import pytest

from barriers import steady_leader
from cluster import PATIENCE_S, StartCluster
from network import Network
from tallies import connected, count

pytestmark = pytest.mark.isolated
OUTAGES = "REFUSING PUSHES", "UNAVAILABLE", "no majority", "no leader", "embedps recover"


@pytest.mark.parametrize("hidden", ["leader", "followers"])
def test_status_reports_no_outage_of_a_shard_that_serves(start_cluster: StartCluster, hidden: str) -> None:
    network = Network()
    cluster = start_cluster(3, shards=1, prepare=network.attach)
    with connected(cluster) as client:
        table, leader = client.table("t", 1, timeout=PATIENCE_S), steady_leader(cluster, 0)
        network.hide([it for it in cluster.nodes if (it is leader) == (hidden == "leader")])
        said = cluster.run("status", check=False).stdout
        count(table).result(PATIENCE_S)
    assert "OUT OF THIS COMMAND'S REACH" in said and not [it for it in OUTAGES if it in said], said


def test_the_catalog_speaks_for_a_whole_replica_set(start_cluster: StartCluster) -> None:
    """Once the set is really down, `status` says so at once."""
    network = Network()
    cluster = start_cluster(6, shards=4, prepare=network.attach)
    catalog = cluster.wait_settled()["catalog"]["replicas"]
    network.hide(others := [it for it in cluster.nodes if it.address not in catalog])
    said = cluster.run("status", check=False).stdout
    assert "OUT OF THIS COMMAND'S REACH" in said and not [it for it in OUTAGES if it in said], said
    for node in others:
        node.kill()
    assert "UNAVAILABLE" in cluster.run("status", check=False).stdout
