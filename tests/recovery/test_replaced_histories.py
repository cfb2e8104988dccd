"""A node was away during a `recover`, and returns with a replica of the replaced history."""

from cluster import Cluster, Node, StartCluster, eventually
from test_recover_plans import add, values


def leave_behind(start_cluster: StartCluster) -> tuple[Cluster, Node]:
    """The node is down and drained with 5 pushes, and the shard has 25 on others."""
    cluster = start_cluster(7, shards=1)
    catalog = cluster.wait_settled()["catalog"]["replicas"]
    add(cluster, 5)
    cluster.verify()
    away = next(it for it in cluster.replicas(0) if it.address not in catalog)
    away.kill()
    cluster.run("drain", away.address)
    cluster.run("recover", "--yes", "--force", "0")
    cluster.wait_settled([away])
    add(cluster, 20)
    return cluster, away


def bring_back(node: Node) -> None:
    node.start()
    eventually(lambda: "no longer a member" in node.log.read_text(), "the node to hear of the members")
    eventually(lambda: not node.status()["replicas"], "its replica to end")


def test_a_replaced_history_does_not_keep_a_later_snapshot_out(start_cluster: StartCluster) -> None:
    cluster, away = leave_behind(start_cluster)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    for node in cluster.replicas(0):
        node.wipe()
    bring_back(away)
    cluster.run("recover", "--yes", "--from", path)
    assert values(cluster) == {25}


def test_a_replaced_checkpoint_goes_while_the_voters_are_up(start_cluster: StartCluster) -> None:
    _, away = leave_behind(start_cluster)
    bring_back(away)
    eventually(lambda: not (away.data / "checkpoints/0.checkpoint").exists(), "the checkpoint to go")


def recover_beside_a_replaced_history(start_cluster: StartCluster) -> tuple[Cluster, Node]:
    """The returned node alone has all 120 pushes. The only other one has 100, from before a `--from`."""
    cluster = start_cluster(9, shards=1)
    cluster.wait_settled()
    add(cluster, 100)
    cluster.verify()
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    away, *lost = first = cluster.replicas(0)
    away.kill()
    for node in lost:
        node.wipe()
    cluster.run("recover", "--yes", "--from", path)
    catalog = cluster.wait_settled(first)["catalog"]["replicas"]
    add(cluster, 20)
    cluster.verify()
    # No machine will be left for the rebuild.
    cluster.run("drain", away.address)
    survivor = max(cluster.replicas(0), key=lambda it: it.address in catalog)
    cluster.verify()
    for node in {*cluster.nodes} - {away, survivor}:
        node.wipe()
    survivor.restart()
    bring_back(away)
    cluster.run("recover", "--yes")
    return cluster, survivor


def test_a_replaced_history_holds_up_no_pull(start_cluster: StartCluster) -> None:
    cluster, _ = recover_beside_a_replaced_history(start_cluster)
    assert values(cluster) == {120}
