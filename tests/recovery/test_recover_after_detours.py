"""`recover` sees through a writer's name that was used twice, and through a rollback that nobody noticed."""

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from test_recover_from_snapshot import destroy, first_to_log, snapshot
from test_recover_plans import IDS, add, counts, reboot_onto, recovering, shard_apart_from_the_catalog, values
from test_regrowth import MINUS_ONES
from waiting import elapse

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


@pytest.mark.parametrize("second_name", ["other", "w"])
def test_a_replay_after_recover_from_a_snapshot_is_exact_or_blocked(
    start_cluster: StartCluster, second_name: str
) -> None:
    """A job of five batches is forgotten after a snapshot. The next makes eight, and loses a shard."""
    cluster = start_cluster(6, shards=2)
    lost = cluster.replicas(shard_apart_from_the_catalog(cluster))

    def job(name: str, batches: int) -> set[float]:
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            table = counts(client)
            for batch in range(client.resume(table, timeout=PATIENCE_S), batches):
                table.push(IDS, MINUS_ONES, PATIENCE_S, batch=batch).result(PATIENCE_S)
        return values(cluster)

    job("w", 5)
    job("steady", 1)
    path = snapshot(cluster)
    with cluster.connect() as client:
        client.forget_writer("w")
    job("steady", 2)
    assert job(second_name, 8) == {15}
    destroy(lost)
    cluster.run("recover", "--yes", "--from", path)
    cluster.wait_healthy()
    job("steady", 2)
    if second_name == "w":
        with pytest.raises(embedps.Error, match="forget_writer"):
            job("w", 8)
    else:
        assert job(second_name, 8) == {15}


@pytest.mark.heavy
def test_recover_keeps_the_checkpoint_with_the_most_pushes(start_cluster: StartCluster) -> None:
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
    elect(8)
    assert values(cluster) == {3}

    kept, lost = (node for node in cluster.nodes if node is not retired)
    kept.kill()
    lost.wipe()
    reboot_onto({retired: newer_disk})
    kept.start()
    lost.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    elapse(5, "the time before the operator acts")
    plan = cluster.run("recover", "--yes").stdout
    assert values(cluster) == {103}, f"100 saved pushes that a node had are lost:\n{plan}"
