"""Nodes that were removed return on old disks, and the catalog cannot tell them so for a while."""

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from test_recover_plans import reboot_onto, shard_apart_from_the_catalog
from test_recovered_definitions import IDS, fill, values
from test_rollbacks import save

# Far longer than a replica on a current disk waits for the catalog.
SILENCE_S = 15


def test_drained_nodes_that_never_held_the_catalog_serve_no_old_rows(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, shards=2)
    former = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))
    present = [node for node in cluster.nodes if node not in former]
    with cluster.connect() as client:
        fill(table := client.table("t", 1), shard, 1)
        cluster.verify()
        old_disks = save(former)
        cluster.wait_healthy()
        cluster.run("drain", *map(str, former))
        fill(table, shard, 2)
        ids = IDS[table.shard_of(IDS) == shard]
    for node in present:
        node.pause()
    reboot_onto(old_disks)
    with (
        embedps.connect(list(map(str, former)), PATIENCE_S) as client,
        pytest.raises(embedps.ShardUnavailable),
    ):
        client.table("t", timeout=SILENCE_S).pull(ids, SILENCE_S)
    for node in present:
        node.resume()
    with embedps.connect(list(map(str, present)), PATIENCE_S) as client:
        assert values(client.table("t", timeout=PATIENCE_S), shard) == {2}
