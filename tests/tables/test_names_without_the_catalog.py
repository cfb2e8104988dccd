"""Only the catalog says what a name stands for, since a shard may have missed any change."""

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from network import Network
from test_recover_plans import shard_apart_from_the_catalog
from test_table_races import filled


@pytest.mark.isolated
def test_a_shard_that_returns_cut_off_opens_no_dropped_table(start_cluster: StartCluster) -> None:
    network = Network()
    cluster = start_cluster(6, shards=2, prepare=network.attach)
    apart = cluster.replicas(shard_apart_from_the_catalog(cluster))
    with cluster.connect() as operator:
        filled(operator, "t", 50)
        for node in apart:
            node.kill()
        # Workers that have the table open could go on with it there.
        with pytest.raises(embedps.ShardUnavailable, match="the catalog has made the change"):
            operator.drop_table("t", timeout=10)
        assert not operator.tables(PATIENCE_S)
    network.cut(apart)
    network.hide(node for node in cluster.nodes if node not in apart)
    for node in apart:
        node.start()
    with embedps.connect(apart[0].address, PATIENCE_S) as worker:
        with pytest.raises(embedps.ShardUnavailable, match="catalog"):
            worker.table("t", timeout=10)
        network.heal()
        with pytest.raises(embedps.TableNotFound):
            worker.table("t", timeout=PATIENCE_S)
