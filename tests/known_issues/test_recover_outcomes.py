"""Known limits of `recover` that lose pushes or give wrong answers."""

import time

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster, eventually
from tallies import IDS, connected, count, error_of, tally
from test_recover_from_snapshot import destroy, first_to_log, snapshot
from test_recover_plans import (
    add,
    reboot_onto,
    recovering,
    shard_apart_from_the_catalog,
    values,
)

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


@pytest.mark.open_bug(
    "After `recover` or a restore, a named writer's batches can count twice or be skipped", always=False
)
@pytest.mark.parametrize("second_name", ["other", "w"], ids=["control", "reused"])
def test_a_replay_after_recover_from_a_snapshot_is_exact_or_blocked(
    start_cluster: StartCluster, second_name: str
) -> None:
    """A job of five batches is forgotten after a snapshot. The next makes eight, and loses a shard."""
    cluster = start_cluster(6, shards=2)
    lost = cluster.replicas(shard_apart_from_the_catalog(cluster))

    def job(name: str, batches: int) -> dict[float, int]:
        with connected(cluster, writer=name) as client:
            table = client.table("t", 1)
            for batch in range(client.resume(table), batches):
                count(table, batch=batch).result(PATIENCE_S)
            return tally(table.pull(IDS, PATIENCE_S))

    job("w", 5)
    path = snapshot(cluster)
    with cluster.connect() as client:
        client.forget_writer("w")
    assert job(second_name, 8) == {13: len(IDS)}
    destroy(lost)
    cluster.run("recover", "--yes", "--from", path)
    cluster.wait_healthy()
    with cluster.connect() as client:
        if client.writers().get(second_name, {}).get("t", 0) is None:
            return  # It is blocked, as docs/recovery.md says.
    got = job(second_name, 8)
    assert got == {13: len(IDS)}, f"the writer was not blocked, and its replay left these counts: {got}"


@pytest.mark.open_bug("Some pairs of faults need `recover`", always=False)
@pytest.mark.parametrize("durability", ["disk", "memory"])
@pytest.mark.parametrize("harms_chosen", [False, True], ids=["control", "chosen"])
def test_a_forced_shard_survives_the_loss_of_one_node(
    start_cluster: StartCluster, durability: str, harms_chosen: bool
) -> None:
    """A sound shard regrows after `recover --force`, and one node loses its disk, or its memory."""
    cluster = start_cluster(shards=1, init_arguments=["--durability", durability, "--grace", "5s"])
    with connected(cluster) as client:
        table = client.table("t", 64)
        table.load(np.zeros((300_000, 64), np.float32))
        count(table).result(PATIENCE_S)
    cluster.verify()
    with recovering(cluster, "--force", "0", "--timeout", "20") as recover:
        chosen = first_to_log(cluster, "starting the group anew")
        first_to_log(cluster, "copying the shard from another replica")
        harmed = next(node for node in cluster.nodes if (node is chosen) == harms_chosen)
        (harmed.wipe if durability == "disk" else harmed.kill)()
        harmed.start()
        recover.communicate(timeout=PATIENCE_S)
    with connected(cluster) as client:
        stopped = error_of(lambda: count(client.table("t"), [10**6]).result(30))
    problems = cluster.status()["problems"]
    if stopped:
        cluster.run("recover", "--yes")
    with connected(cluster) as client:
        assert tally(client.table("t").pull(IDS, PATIENCE_S)) == {1: len(IDS)}, "a saved push is lost"
    assert not stopped, f"one lost node has stopped the shard until another recover: {problems}"


@pytest.mark.open_bug("`recover` can prefer a replica to a checkpoint with more pushes", always=False)
@pytest.mark.parametrize("elections", [0, 8], ids=["control", "later-term"])
def test_recover_keeps_the_checkpoint_with_the_most_pushes(
    start_cluster: StartCluster, elections: int
) -> None:
    """All disks go back by 100 pushes. A newer copy of one is then put back, as docs/recovery.md says.

    On that copy a forced `recover` had just retired the replica."""
    cluster = start_cluster(shards=1)

    def elect(times: int) -> None:
        for _ in range(times):
            cluster.leader(0).restart()
            cluster.wait_healthy()

    add(cluster, 3)
    cluster.verify()
    old_disks = {node: node.save_disk() for node in cluster.nodes}
    cluster.start()
    elect(2)
    add(cluster, 100)
    with cluster.connect() as client:
        client.table("ballast", 64).load(np.zeros((200_000, 64), np.float32))
    cluster.verify()
    with recovering(cluster, "--force", "0"):
        retired = first_to_log(cluster, "copying the shard from another replica")
        newer_disk = retired.save_disk()
    reboot_onto(old_disks)
    cluster.wait_healthy()
    elect(elections)
    assert values(cluster) == {3}

    kept, lost = (node for node in cluster.nodes if node is not retired)
    kept.kill()
    lost.wipe()
    reboot_onto({retired: newer_disk})
    kept.start()
    lost.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    time.sleep(5)
    plan = cluster.run("recover", "--yes").stdout
    assert values(cluster) == {103}, f"100 saved pushes that a node had are lost:\n{plan}"
