"""Neither clients nor nodes need a link of their own to the catalog's leader."""

from pathlib import Path

import pytest

from cluster import PATIENCE_S, StartCluster
from network import Network
from snapshots import count, counts
from waiting import elapse


@pytest.mark.isolated
def test_tables_are_created_and_restored_though_the_client_does_not_reach_the_leader(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    network = Network()
    cluster = start_cluster(prepare=network.attach)
    with cluster.connect() as client:
        table = client.table("t", 1)
        network.hide([cluster.catalog_leader()])
        count(table).result(PATIENCE_S)
        count(client.table("new", 1)).result(PATIENCE_S)
        client.snapshot(tmp_path / "snapshot").result(PATIENCE_S)
        count(table).result(PATIENCE_S)
        client.restore(tmp_path / "snapshot")
        assert counts(client.table("t"), client.table("new")) == {1}
    assert "paused" in cluster.run("repairs", "pause").stdout


@pytest.mark.isolated
def test_a_node_that_is_cut_from_the_leader_alone_is_not_given_up(start_cluster: StartCluster) -> None:
    """It has no replica of the catalog, so the lead does not move for its sake."""
    network = Network()
    cluster = start_cluster(6, init_arguments=["--grace", "4s"], prepare=network.attach)
    voters, leader = cluster.wait_settled()["catalog"]["replicas"], cluster.catalog_leader()
    sound = next(node for node in cluster.nodes if node.address not in voters)
    before = sound.status()["replicas"]
    network.cut([sound], [leader])
    elapse(15, "several grace periods")
    after = sum(sound.address in shard["replicas"] for shard in cluster.status()["shards"])
    assert before and after, f"a sound node had {before} replicas, and has none"
    assert "silent for the grace period" not in cluster.logs(lines=10_000)
