"""A child from a line of the catalog that `recover` has given up keeps its pushes, and raises the alarm."""

from cluster import StartCluster, eventually
from test_recover_plans import add, reboot_onto
from test_rollbacks import save


def test_a_child_that_the_kept_line_lacks_raises_the_alarm(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1)
    add(cluster, 2)
    cluster.verify()
    first = list(cluster.nodes)
    old_disks = save(first)
    later = [cluster.add_node() for _ in range(3)]
    cluster.run("split", "--shards", "2")
    eventually(lambda: {*cluster.replicas(1)} == {*later}, "the child to be on the new nodes")
    add(cluster, 3)
    cluster.verify()
    for node in later:
        node.kill()
    reboot_onto(old_disks)
    cluster.wait_healthy()
    with cluster.connect() as client:
        client.table("new", 1)
    for node in later:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    cluster.run("recover", "--yes", f"--keep=catalog={first[0]}")

    def alarmed() -> set[str]:
        return {it["node"] for it in cluster.status()["set_aside"] if it["shard"] == 1}

    eventually(lambda: alarmed() == {node.address for node in later}, "the child's nodes to raise the alarm")
    # The parent has lost pushes too, and may have halted for that.
    cluster.run("purge", "--yes", "--force")
    eventually(
        lambda: not any((node.data / "checkpoints/1.checkpoint").exists() for node in later),
        "its files to go",
    )
    eventually(lambda: not alarmed(), "the alarm to end")
