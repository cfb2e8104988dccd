"""A node erases files only if the members hold their pushes. It keeps all others until `purge`."""

import re
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, Node, StartCluster, eventually
from test_deleting import add, failing_reads, values
from waiting import elapse
from web import get, open_http


def set_aside(cluster: Cluster) -> list[dict[str, Any]]:
    return list(cluster.status()["set_aside"])


def files_aside(node: Node) -> list[Path]:
    return [*node.data.glob("aside/*"), *node.data.glob("damaged-*")]


@pytest.mark.parametrize("way", ["recover", "repair"])
@pytest.mark.parametrize("is_unreadable", [False, True], ids=["control", "unreadable"])
def test_the_last_copy_outlasts_a_map_whose_members_have_lost_their_disks(
    start_cluster: StartCluster, is_unreadable: bool, way: str
) -> None:
    """The node was away, and has all five pushes. The shard went on elsewhere, and has lost those disks.
    At its first start the node cannot read its checkpoint. At its second it can."""
    cluster = start_cluster(7, shards=1)
    catalog = cluster.wait_settled()["catalog"]["replicas"]
    add(cluster, 5)
    cluster.verify()
    (away := next(it for it in cluster.replicas(0) if it.address not in catalog)).kill()
    cluster.run("drain", away.address)
    if way == "recover":
        cluster.run("recover", "--yes", "--force", "0")
    cluster.wait_settled([away])
    elapse(2, "in which every node learns of the new members")
    for node in cluster.replicas(0):
        node.wipe()
    away.wrapper = failing_reads(away, "1+") if is_unreadable else []
    away.start()
    eventually(lambda: away.status()["up"], "the node")
    if is_unreadable:
        eventually(lambda: set_aside(cluster), "the alarm")
        refused = cluster.run("purge", "--yes", check=False)
        assert refused.returncode == 1 and "`recover` may need them" in refused.stdout
    away.stop()
    away.wrapper = []
    away.start()
    eventually(lambda: away.status()["up"], "the node")
    cluster.run("recover", "--yes")
    assert values(cluster) == {5}


def recover_without_the_best(cluster: Cluster) -> Node:
    """The shard restarts with 3 pushes while a node with 5 is down. Returns that node."""
    best, laggard, third = cluster.replicas(0)
    add(cluster, 3)
    cluster.verify()
    laggard.kill()
    add(cluster, 2)
    best.kill()
    third.wipe()
    laggard.start()
    third.start()
    cluster.run("recover", "--yes")
    return best


def lose_pushes_to_a_recover(cluster: Cluster, is_unreadable: bool = False) -> Node:
    """Returns the node with 5 pushes, once it has set them aside and has a new replica."""
    best = recover_without_the_best(cluster)
    best.wrapper = failing_reads(best, "1+") if is_unreadable else []
    best.start()
    eventually(lambda: [it["node"] for it in set_aside(cluster)] == [best.address], "the alarm")
    eventually(lambda: files_aside(best), "the files to make way")
    cluster.wait_settled()
    assert values(cluster) == {3}
    return best


@pytest.mark.parametrize("is_unreadable", [False, True], ids=["readable", "unreadable"])
def test_recover_starts_from_a_replica_that_was_set_aside(
    start_cluster: StartCluster, is_unreadable: bool
) -> None:
    """An unreadable replica has written no last checkpoint, so its pushes come from its log."""
    cluster = start_cluster(3, shards=1)
    best = lose_pushes_to_a_recover(cluster, is_unreadable)
    kept = files_aside(best)
    best.stop()
    best.wrapper = []
    best.start()
    cluster.wait_settled()
    add(cluster, 1)
    plan = cluster.run("recover", "--force", "0", check=False)
    assert plan.returncode == 1 and values(cluster) == {4}
    (name,) = set(re.findall(rf"{best.address}/aside-\d+", plan.stdout + plan.stderr))
    cluster.run("recover", "--yes", "--force", "0", "--keep", f"0={name}")
    assert values(cluster) == {5}
    eventually(lambda: not any(it.exists() for it in kept), "the members to dismiss the files")
    eventually(lambda: len(set_aside(cluster)) == 3, "the replicas with the fourth push to be set aside")


def test_the_alarm_lasts_until_a_purge(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1)
    best = lose_pushes_to_a_recover(cluster)
    url = open_http(cluster)[cluster.nodes.index(best)]
    cluster.wait_settled()
    status = cluster.run("status", "--check").stdout
    assert f"! ALARM: {best.address}: a replica of shard 0 is SET ASIDE" in status
    eventually(lambda: "embedps_set_aside 1\n" in get(f"{url}/metrics")[1], "the metric")

    unasked = cluster.run("purge", check=False)
    assert unasked.returncode == 1 and best.address in unasked.stdout and "--yes" in unasked.stderr
    other = next(it for it in cluster.nodes if it is not best)
    for elsewhere in ["--shards", "catalog"], ["--node", other.address]:
        assert "Nothing is set aside" in cluster.run("purge", "--yes", *elsewhere).stdout
    assert "no shard 7" in cluster.run("purge", "--yes", "--shards", "7", check=False).stderr
    assert files_aside(best)

    cluster.run("purge", "--yes")
    assert not cluster.status()["alarms"]
    eventually(lambda: not files_aside(best), "the files to go")
    assert values(cluster) == {3}


def test_a_damaged_log_raises_the_alarm_and_is_purged(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1)
    add(cluster, 3)
    (node := cluster.nodes[0]).kill()
    with next((node.data / "log").iterdir()).open("r+b") as log:
        log.write(bytes(4096))
    node.start()
    eventually(lambda: [it["doubt"] for it in set_aside(cluster)] == ["damaged_log"], "the alarm")
    eventually(lambda: cluster.run("purge", "--yes", check=False).returncode == 0, "the rebuild")
    eventually(lambda: not files_aside(node), "the log to go")
    assert not cluster.status()["alarms"] and values(cluster) == {3}


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_moves_splits_and_rebuilds_leave_nothing_behind(start_cluster: StartCluster, durability: str) -> None:
    cluster = start_cluster(5, init_arguments=["--durability", durability])
    add(cluster, 3)
    away, drained = cluster.nodes[-2:]
    away.kill()
    cluster.run("drain", away.address)
    add(cluster, 3)
    away.start()
    cluster.run("split", "--shards", "6")
    cluster.run("drain", drained.address)
    for node in away, drained:
        eventually(lambda: not list(node.data.glob("checkpoints/*.checkpoint")), "the files to go")  # noqa: B023
    assert not cluster.status()["alarms"] and not any(files_aside(it) for it in cluster.nodes)
    assert values(cluster) == {6}
