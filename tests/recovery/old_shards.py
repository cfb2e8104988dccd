"""One of two shards goes back to old disks with the catalog. The other nodes remember what came later."""

from pathlib import Path

from cluster import Cluster, Node, eventually
from test_recover_plans import counts, reboot_onto, shard_apart_from_the_catalog
from test_rollbacks import save


def save_the_catalogs_nodes(cluster: Cluster) -> dict[Node, Path]:
    others = cluster.replicas(shard_apart_from_the_catalog(cluster))
    cluster.verify()
    return save([it for it in cluster.nodes if it not in others])


def go_back(cluster: Cluster, old_disks: dict[Node, Path], new_tables: int = 0) -> int:
    """Returns the shard that has gone back, once the catalog has halted."""
    cluster.verify()
    others = [it for it in cluster.nodes if it not in old_disks]
    shard = 1 - shard_apart_from_the_catalog(cluster)
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    eventually(lambda: cluster.status()["shards"][shard]["healthy"], "the old disks to serve")
    with cluster.connect() as client:
        for nth in range(new_tables):
            counts(client, f"new{nth}")
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: all(it["healthy"] or it["halted"] for it in cluster.status()["shards"]), "the shards")
    return shard
