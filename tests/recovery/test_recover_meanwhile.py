"""`recover` where writers, tables, followers, disks or members have changed as well."""

import signal
import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from load import StartLoad
from test_follow import Follow, assert_level, follow
from test_recover_from_snapshot import LOADING, MANY, WIDE, destroy, first_to_log, snapshot
from test_recover_plans import (
    IDS,
    IN_MEMORY,
    add,
    counts,
    reboot_onto,
    recovering,
    shard_apart_from_the_catalog,
    values,
)
from waiting import elapse

__all__ = ["follow"]  # a fixture

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


def write(cluster: Cluster, writer: str, until: int) -> None:
    """Adds 1 to each row for each batch that the writer has left."""
    with embedps.connect(cluster.address, PATIENCE_S, writer=writer) as client:
        table = counts(client)
        for batch in range(client.resume(table), until):
            table.push(IDS, -np.ones((len(IDS), 1), np.float32), batch=batch).result(PATIENCE_S)


def lose_and_load(cluster: Cluster, path: str) -> None:
    destroy(cluster.replicas(shard_apart_from_the_catalog(cluster)))
    cluster.run("recover", "--yes", "--from", path)
    cluster.wait_healthy()


@pytest.mark.parametrize("batches", [0, 2], ids=["forgotten", "used anew"])
def test_the_loaded_shard_skips_no_batch_of_a_name_that_was_forgotten_since_the_snapshot(
    start_cluster: StartCluster, batches: int
) -> None:
    cluster = start_cluster(6, shards=2)
    write(cluster, "w", 5)
    write(cluster, "steady", 1)
    path = snapshot(cluster)
    with cluster.connect() as client:
        client.forget_writer("w")
        if batches:
            write(cluster, "w", batches)
        lose_and_load(cluster, path)
        write(cluster, "steady", 2)
        with pytest.raises(embedps.Error, match="forget_writer"):
            write(cluster, "w", 4)
        client.forget_writer("w")
    write(cluster, "w", 4)
    cluster.verify()
    assert values(cluster) == {5 + 2 + 4, 5 + 2 + 4 + batches}


def test_tables_may_change_during_the_load(start_cluster: StartCluster) -> None:
    cluster = start_cluster(6, shards=2)
    add(cluster, 1, MANY, WIDE)
    with cluster.connect() as client:
        counts(client, "anew").load(np.ones((len(IDS), 1)))
        path = snapshot(cluster)
        destroy(cluster.replicas(shard_apart_from_the_catalog(cluster)))
        with recovering(cluster, "--from", path) as recover:
            first_to_log(cluster, LOADING)
            recover.send_signal(signal.SIGSTOP)
            client.drop_table("anew")
            anew = counts(client, "anew")
            recover.send_signal(signal.SIGCONT)
            said = recover.communicate(timeout=PATIENCE_S)[0]
        assert recover.returncode == 0, said
        assert not anew.pull(IDS, PATIENCE_S).any()
    assert values(cluster, MANY) == {1}
    cluster.wait_healthy()
    cluster.verify()


def test_rows_that_five_replicas_have_lost_expire_a_lifetime_after_the_load(
    start_cluster: StartCluster,
) -> None:
    cluster, lifetime_s = start_cluster(6, shards=1, replicas=5), 15
    with cluster.connect() as client:
        table = client.table("counts", 1, lifetime=embedps.Lifetime(expire_after=lifetime_s))
        table.load(np.ones((len(IDS), 1)))
    path = snapshot(cluster)
    destroy(cluster.replicas(0))
    began = time.monotonic()
    cluster.run("recover", "--yes", "--from", path)
    assert values(cluster) == {1}
    cluster.run("tables", "confirm", "counts")
    eventually(lambda: values(cluster) != {1}, "the rows to expire", PATIENCE_S + lifetime_s)
    assert time.monotonic() - began > lifetime_s
    cluster.wait_healthy()
    cluster.verify()


@pytest.mark.parametrize("end", ["source", "destination"])
def test_a_follower_becomes_level_after_a_load_at_either_end(
    start_cluster: StartCluster, follow: Follow, end: str
) -> None:
    struck, other = start_cluster(6, shards=2), start_cluster(1, replicas=1)
    source, destination = (struck, other) if end == "source" else (other, struck)
    add(source, 1)
    (follower := follow(source, destination)).wait_until_level("counts")
    path = snapshot(struck)
    add(source, 1, IDS + 500)
    with source.connect() as client:
        counts(client).delete(IDS[:100])
    follower.wait_until_level("counts")
    lose_and_load(struck, path)
    if end == "destination":
        follower.kill()
        follower = follow(source, destination)
    assert_level(follower, source, destination, "counts")


def test_a_closed_shard_returns_with_nodes_that_were_given_up_for_the_catalog(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(6, shards=2, init_arguments=["--grace", "3s"])
    away = cluster.replicas(1 - shard_apart_from_the_catalog(cluster))
    add(cluster, 3)
    cluster.verify()
    for node in away:
        node.power_off()
    plan = cluster.run("recover", "--yes", check=False).stdout
    assert "LEFT CLOSED" in plan and "Given up" in plan
    eventually(lambda: cluster.status()["catalog"]["healthy"], "the catalog to be rebuilt")
    elapse(6, "longer than the grace period")
    for node in away:
        node.start()
    assert values(cluster) == {3}
    cluster.wait_healthy()


def test_a_checkpoint_with_more_committed_pushes_beats_the_later_term_of_old_disks(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(shards=1, init_arguments=IN_MEMORY)
    witness, *others = cluster.nodes

    def stop_all() -> None:
        for node in cluster.nodes:
            node.stop()

    add(cluster, 3)
    stop_all()
    old_disks = {node: node.save_disk() for node in cluster.nodes}
    cluster.start()
    cluster.wait_healthy()
    add(cluster, 200)
    cluster.verify()
    # An orderly stop leaves a checkpoint, and a later crash nothing else.
    witness.stop()
    witness.start()
    cluster.wait_healthy()
    newest = witness.save_disk()
    reboot_onto(old_disks)
    for _ in range(5):
        cluster.wait_healthy()
        stop_all()
        cluster.start()
    cluster.wait_healthy()
    assert values(cluster) == {3}
    others[0].wipe()
    reboot_onto({witness: newest})
    plan = cluster.run("recover", "--yes").stdout
    assert values(cluster) == {203} and "from the last checkpoint" in plan, plan


@pytest.mark.parametrize("replicas", [3, 5])
def test_two_forced_runs_amid_moves_lose_no_acknowledged_push(
    start_cluster: StartCluster, start_load: StartLoad, replicas: int
) -> None:
    cluster = start_cluster(replicas, replicas=replicas)
    load = start_load(cluster, through_outages=True)

    def is_healed() -> bool:
        cluster.run("recover", "--yes", check=False)
        elapse(1, "longer than a leader without followers stays in office")
        return bool(cluster.status()["healthy"])

    # The command watches for three seconds before it gives its orders.
    for delay_s in 1.0, 2.0, 2.8:
        with (
            recovering(cluster, "--force", "0,1,2,3") as one,
            recovering(cluster, "--force", "0,1,2,3") as other,
        ):
            elapse(delay_s, "the moment at which a node joins")
            cluster.add_node()
            print(*(it.communicate(timeout=2 * PATIENCE_S)[0] for it in (one, other)))
        eventually(is_healed, "the shards to serve")
    load.finish(may_be=["in_doubt"])
