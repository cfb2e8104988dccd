"""A catalog that was rolled back lacks tables, and sound shards keep them all the same."""

from pathlib import Path

import numpy as np

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from test_rollbacks import reboot_onto, save
from waiting import elapse

IDS = np.arange(1000)


def counts(client: embedps.Client, name: str = "counts") -> embedps.Table:
    return client.table(name, dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), timeout=PATIENCE_S)


def roll_the_catalog_back(cluster: Cluster) -> tuple[list[Node], list[int]]:
    """Its nodes go back to before the table was made, and start while the others are down after a crash.
    Returns those others, and the shards that have a majority on them."""
    status = cluster.wait_settled()
    old = [cluster.node(address) for address in status["catalog"]["replicas"]]
    others = [node for node in cluster.nodes if node not in old]
    sound = [it["id"] for it in status["shards"] if len({*map(str, others)} & {*it["replicas"]}) >= 2]
    old_disks = save(old)
    with cluster.connect() as client:
        table = counts(client)
        for _ in range(3):
            table.push(IDS, -np.ones((len(IDS), 1), np.float32), PATIENCE_S).result(PATIENCE_S)
    # So the table is not one from "just before the failure", and the true map stays the newest by far.
    with cluster.connect() as client:
        other = counts(client, "other")
        for nth in range(300):
            other.set_lr(2 + nth, timeout=PATIENCE_S)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    return others, sound


def test_a_catalog_that_was_rolled_back_deletes_no_rows_in_a_sound_shard(start_cluster: StartCluster) -> None:
    """The catalog's three nodes return on old disks, and a job makes tables before the other two are back.
    A shard with only one of those disks has lost a minority, and must keep its rows. No `recover` is run."""
    cluster = start_cluster(5, shards=10)
    others, sound = roll_the_catalog_back(cluster)
    with cluster.connect() as client:
        # Versions grow in random steps. Two tables do it in half of all runs.
        for nth in range(100):
            counts(client, f"new-{nth}")
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: all(cluster.status()["shards"][it]["healthy"] for it in sound), "the sound shards")
    # The lead goes back to the nodes that the map prefers.
    elapse(8, "a watch that no rows are deleted")
    rows = {it: cluster.status()["shards"][it]["rows"] for it in sound}
    assert sound and all(rows.values()), rows


def test_a_snapshot_of_a_table_object_has_its_rows_after_a_swap_is_undone(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, minus_ones = start_cluster(shards=2), -np.ones((len(IDS), 1), np.float32)
    with cluster.connect() as client:
        counts(client, "live").push(IDS, minus_ones)
        counts(client, "trial").push(IDS, 100 * minus_ones)
    volumes = save(cluster.nodes)
    cluster.run("tables", "rename", "trial", "live", "--swap")
    with cluster.connect() as worker:
        table = worker.table("live", timeout=PATIENCE_S)
        for node in cluster.nodes:
            node.stop()
        reboot_onto(volumes)
        cluster.wait_healthy()
        cluster.run("recover", "--force", "all", "--yes")
        cluster.wait_healthy()
        table.push(IDS, minus_ones, PATIENCE_S).result(PATIENCE_S)
        worker.snapshot(tmp_path / "snapshot", tables=[table]).result(PATIENCE_S)
    with start_cluster(1, replicas=1).connect() as reader:
        reader.restore(tmp_path / "snapshot")
        assert [set(it.pull(IDS).flat) for it in reader.tables().values()] == [{101}]
