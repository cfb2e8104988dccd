"""A table that `recover` of the catalog brings back can be used as soon as it is listed."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from slow_disks import slow_syncs
from test_recover_plans import IDS, counts, reboot_onto, roll_the_catalog_back, shard_apart_from_the_catalog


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


@pytest.mark.parametrize("call", ["pull", "push"])
def test_a_table_is_never_called_dropped_while_recover_runs(start_cluster: StartCluster, call: str) -> None:
    """Workers use a table that a rolled-back catalog has made, on a shard that has never heard of it."""
    cluster = start_cluster(6, shards=4)
    others = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))
    old_disks = {node: node.save_disk() for node in cluster.nodes if node not in others}
    for node in old_disks:
        node.start()
    cluster.wait_healthy()
    with cluster.connect() as client:
        # So many, that their version is surely higher than that of "new".
        for nth in range(8):
            counts(client, f"true{nth}").pull(IDS, PATIENCE_S)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    with cluster.connect() as client, ExitStack() as slow:
        table = counts(client, "new")
        for node in others:
            node.start()
        eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
        eventually(lambda: cluster.status()["shards"][shard]["healthy"], "the sound shard")
        for node in others:
            slow.enter_context(slow_syncs(node, 0.4))

        ids = IDS[table.shard_of(IDS) == shard]

        def start_a_worker() -> bool:
            with cluster.connect() as worker:
                tables = {}
                with suppress(embedps.ShardUnavailable):
                    tables = worker.tables(timeout=0.1 if recovering.running() else PATIENCE_S)
                if len(tables) == 9 and call == "pull":
                    assert not tables["new"].pull(ids, PATIENCE_S).any()
                elif len(tables) == 9:
                    tables["new"].push(ids, np.ones((len(ids), table.dim), np.float32)).result(PATIENCE_S)
                return len(tables) == 9

        with ThreadPoolExecutor(1) as pool:
            recovering = pool.submit(cluster.run, "recover", "--yes")
            while not recovering.done():
                start_a_worker()
            recovering.result()
        assert start_a_worker()
