"""A table that `recover` of the catalog brings back can be used as soon as the command has returned."""

from contextlib import ExitStack

from cluster import PATIENCE_S, StartCluster, eventually
from slow_disks import slow_syncs
from test_recover_plans import IDS, counts, roll_the_catalog_back


def test_recover_waits_until_the_shards_have_its_tables(start_cluster: StartCluster) -> None:
    """The sound shards have a later version of the tables than that which made "new", and save slowly."""
    cluster = start_cluster(6, shards=4)
    others, sound = roll_the_catalog_back(cluster)
    with cluster.connect() as client:
        counts(client, "new")
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: all(cluster.status()["shards"][it]["healthy"] for it in sound), "the sound shards")
    with ExitStack() as slow:
        for node in others:
            slow.enter_context(slow_syncs(node, 0.4))
        cluster.run("recover", "--yes")
        with cluster.connect() as client:
            assert not client.table("new").pull(IDS, PATIENCE_S).any()
