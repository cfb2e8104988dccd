"""`recover` brings back no writer that was forgotten, node that was drained, or table that was dropped."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from handles import carried_over
from test_recover_plans import counts
from test_rollbacks import reboot_onto, save
from test_writers_after_loss import as_writer, held, push
from waiting import elapse

IN_MEMORY = ["--durability", "memory"]


def train(cluster: Cluster, writer: str, batches: int) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=writer) as client:
        for batch in range(batches):
            push(counts(client), batch)


def forget(cluster: Cluster, writer: str) -> None:
    with cluster.connect() as client:
        client.forget_writer(writer, PATIENCE_S)


def position(cluster: Cluster, writer: str) -> int:
    with embedps.connect(cluster.address, PATIENCE_S, writer=writer) as client:
        return client.resume(counts(client), timeout=PATIENCE_S)


def use_three_names(cluster: Cluster) -> None:
    for writer in "w", "kept", "reused":
        train(cluster, writer, 5)
    forget(cluster, "reused")
    train(cluster, "reused", 2)


def assert_only_w_is_stopped(cluster: Cluster) -> None:
    assert [position(cluster, it) for it in ("kept", "reused")] == [5, 2]
    with pytest.raises(embedps.Error, match="forget_writer"):
        position(cluster, "w")
    forget(cluster, "w")
    with as_writer(cluster) as client:
        push(counts(client), 0)
        assert held(counts(client)) == [18]


def test_a_reused_name_skips_no_batch_after_recover_from_a_checkpoint(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, init_arguments=IN_MEMORY)
    (node,) = cluster.nodes
    use_three_names(cluster)
    node.stop()
    node.start()
    cluster.wait_healthy()
    forget(cluster, "w")
    train(cluster, "w", 1)
    node.kill()
    node.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    cluster.run("recover", "--yes")
    cluster.wait_healthy()
    assert_only_w_is_stopped(cluster)


@pytest.mark.parametrize("restores_another", [False, True])
def test_a_reused_name_skips_no_batch_after_all_shards_are_loaded_from_a_snapshot(
    start_cluster: StartCluster, tmp_path: Path, restores_another: bool
) -> None:
    cluster = start_cluster(3, shards=1, replicas=1)
    use_three_names(cluster)
    cluster.run("snapshot", str(tmp_path / "snapshot"))
    forget(cluster, "w")
    train(cluster, "w", 1)
    if restores_another:
        cluster.run("snapshot", str(tmp_path / "later"))
        cluster.run("restore", str(tmp_path / "later"))
    (node,) = cluster.replicas(0)
    node.wipe()
    node.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    cluster.run("recover", "--yes", "--from", str(tmp_path / "snapshot"), "--same-table", "counts")
    cluster.wait_healthy()
    assert_only_w_is_stopped(cluster)


def test_a_reused_name_skips_no_batch_after_all_shards_return_to_before_the_call(
    start_cluster: StartCluster,
) -> None:
    """The shard dies at once, so the catalog has hardly ever recorded the progress that would halt it."""
    cluster = start_cluster(4, shards=1, replicas=1)
    (holder,) = cluster.replicas(0)
    train(cluster, "w", 5)
    old_disk = save([holder])
    forget(cluster, "w")
    reboot_onto(old_disk)
    with pytest.raises(embedps.Error, match=r"forget_writer|rolled back"):
        position(cluster, "w")


def test_one_call_does_not_forget_the_names_next_job(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1, replicas=1)
    others = [it for it in cluster.nodes if it not in cluster.replicas(0)]
    train(cluster, "w", 5)
    with cluster.connect() as operator, cluster.connect() as watcher, ThreadPoolExecutor() as pool:
        with as_writer(cluster) as old:
            table = counts(old)

            def is_fenced() -> bool:
                try:
                    old.resume(table, timeout=PATIENCE_S)
                except embedps.Fenced:
                    return True
                return False

            for node in others:
                node.pause()
            forgetting = pool.submit(operator.forget_writer, "w", 3 * PATIENCE_S)
            eventually(is_fenced, "the shard to forget the name")
        with embedps.connect(cluster.address, PATIENCE_S, writer="w") as new:
            for batch in range(3):
                push(carried_over(table, new), batch)
        for node in others:
            node.resume()
        forgetting.result()
        assert (position(cluster, "w"), held(counts(watcher))) == (3, [8])


@pytest.mark.parametrize("lost", [3, 2], ids=["from a map", "from a replica"])
def test_a_drained_node_returns_drained_after_recover(start_cluster: StartCluster, lost: int) -> None:
    cluster = start_cluster(8, shards=8, init_arguments=["--grace", "3s"])
    drained = cluster.nodes[-1]

    def states() -> list[str]:
        return [it["state"] for it in cluster.status()["nodes"] if it["address"] == drained.address]

    cluster.run("drain", drained.address)
    catalog = [cluster.node(address) for address in cluster.wait_settled()["catalog"]["replicas"]]
    drained.stop()
    eventually(lambda: not states(), "the node to leave the map")
    # Until all nodes have that map.
    elapse(2, "several rounds of announcements")
    for node in catalog[:lost]:
        node.wipe()
    for node in catalog[:lost]:
        node.start()
    elapse(3, "the time before the operator acts")
    # It also says that shards on those nodes stay closed.
    cluster.run("recover", "--yes", check=False)
    drained.start()
    assert eventually(states, "the node to return") == ["draining"]


@pytest.mark.heavy
def test_a_shards_only_replica_brings_no_table_back_however_old_it_is(start_cluster: StartCluster) -> None:
    cluster = start_cluster(8, shards=1)
    with cluster.connect() as client:
        for name in "t", "dropped":
            client.table(name, 1).load(np.ones((10, 1)))
    cluster.verify()
    (away := cluster.replicas(0)[0]).power_off()
    cluster.run("repairs", "--grace", "2s")
    cluster.wait_settled(away_from=[away])
    cluster.run("repairs", "--grace", "60s")
    with cluster.connect() as client:
        client.drop_table("dropped", PATIENCE_S)
    # A map remembers the last 32 leaders that have changed it.
    for nth in range(36):
        (leader := cluster.catalog_leader()).stop()
        leader.start()
        cluster.wait_healthy()
        cluster.run("repairs", "--grace", f"{100 + nth}s")
    for node in cluster.replicas(0):
        node.power_off()
    away.start()
    elapse(3, "the time before the operator acts")
    cluster.run("recover", "--yes", "--force", "all")
    assert [it["name"] for it in cluster.wait_healthy()["tables"]] == ["t"]


def test_a_clone_brings_back_no_writer_that_is_forgotten_meanwhile(start_cluster: StartCluster) -> None:
    """A paused follower makes each of the clone's steps take a second or two."""
    cluster, names = start_cluster(shards=2), [f"w{nth:02}" for nth in range(16)]
    for name in names:
        train(cluster, name, 2)
    leaders = cluster.leader(0), cluster.leader(1)
    with cluster.connect() as client, cluster.connect() as operator, ThreadPoolExecutor() as pool:
        next(node for node in cluster.nodes if node not in leaders).pause()
        operator.tables(PATIENCE_S)
        cloning = pool.submit(client.clone_table, "counts", "clone")
        for name in names:
            operator.forget_writer(name, PATIENCE_S)
            elapse(0.2, "the pace of the calls")
        if error := cloning.exception():
            assert "nothing was cloned: writer" in str(error)
            client.clone_table("counts", "clone")
        assert operator.writers(PATIENCE_S) == {}
