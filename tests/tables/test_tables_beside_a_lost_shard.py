"""A shard has lost all its replicas and awaits `recover`. The catalog is sound."""

import embedps
from barriers import sizes_heard
from cluster import StartCluster
from test_recover_plans import shard_apart_from_the_catalog
from waiting import elapse


def test_a_bounded_table_can_be_created_beside_a_lost_shard(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, shards=2, init_arguments=["--durability", "memory"])
    nodes = cluster.replicas(shard_apart_from_the_catalog(cluster))
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()
    elapse(3, "the time that the shard has been lost")
    sizes_heard(cluster)
    with cluster.connect() as client:
        client.table("t", 64, lifetime=embedps.Lifetime(max_rows=100_000), timeout=20)
