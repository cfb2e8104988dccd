"""A replica from before a split may be the new shard's last copy, and `recover` starts from it."""

import re
from pathlib import Path

import numpy as np
import pytest

from cluster import Cluster, Node, StartCluster, eventually
from test_recover_plans import IDS, add, reboot_onto, values
from test_rollbacks import save


def split_without(cluster: Cluster, shards: int) -> tuple[Node, dict[Node, Path]]:
    """Returns a stopped node of the parent, and its disk from before. No split begins while it is down."""
    cluster.verify()
    catalog = cluster.status()["catalog"]["replicas"]
    old_disk = save([away := min(cluster.replicas(0), key=lambda it: it.address in catalog)])
    cluster.run("split", "--shards", str(shards))
    cluster.wait_settled()
    away.stop()
    return away, old_disk


def replace_disks(nodes: set[Node], old_disk: dict[Node, Path]) -> None:
    for node in nodes:
        node.wipe()
    for node in nodes:
        node.start()
    reboot_onto(old_disk)


def recover(cluster: Cluster, *options: str) -> str:
    """The files are a source only once their node has a new map, which may take a recovered catalog."""
    first = cluster.run("recover", "--yes", *options, check=False)
    assert "no node that answers has the rows" not in first.stdout, first.stdout
    return first.stdout + (cluster.run("recover", "--yes", *options).stdout if first.returncode else "")


def keepers(cluster: Cluster) -> set[str]:
    return {it["node"] for it in cluster.status()["set_aside"]}


@pytest.mark.parametrize(("shards", "has_snapshot"), [(2, True), (3, False)])
def test_recover_starts_the_parent_and_its_children_from_one_replica(
    start_cluster: StartCluster, shards: int, has_snapshot: bool
) -> None:
    # One node is left that knows of the split.
    cluster = start_cluster(3 * shards + 1, shards=1, init_arguments=["--grace", "10m"])
    add(cluster, 2)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    add(cluster, 3)
    away, old_disk = split_without(cluster, shards)
    replace_disks({node for shard in range(shards) for node in cluster.replicas(shard)} - {away}, old_disk)

    assert "BEFORE THE SPLIT" in recover(cluster, *["--from", path] * has_snapshot)
    assert values(cluster) == {5}
    add(cluster, 1)
    cluster.verify()
    assert values(cluster) == {6}
    with cluster.connect() as client:
        assert sum(len(page) for page in client.table("counts").scan()) == len(IDS)


@pytest.mark.parametrize("is_member", [False, True], ids=["removed", "still a member"])
def test_a_node_that_returns_keeps_the_rows_of_a_lost_child(
    start_cluster: StartCluster, is_member: bool
) -> None:
    cluster = start_cluster(9, shards=1, init_arguments=["--grace", "10m"])
    add(cluster, 5)
    away, old_disk = split_without(cluster, 2)
    if not is_member:
        cluster.run("repairs", "--grace", "1s")
        cluster.wait_settled([away])
        cluster.run("repairs", "--grace", "10m")
    add(cluster, 1)
    lost = set(cluster.replicas(1))
    assert not lost & set(cluster.replicas(0)), "the parent must go on"
    replace_disks(lost, old_disk)

    eventually(lambda: keepers(cluster) == {away.address}, "the alarm")
    assert cluster.run("purge", "--yes", check=False).returncode == 1
    assert "BEFORE THE SPLIT" in recover(cluster)
    with cluster.connect() as client:
        table = client.table("counts")
        assert np.array_equal(table.pull(IDS)[:, 0], np.where(table.shard_of(IDS) == 0, 6, 5))


def test_the_files_go_once_the_child_answers_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster(9, shards=1, init_arguments=["--grace", "10m"])
    add(cluster, 5)
    away, old_disk = split_without(cluster, 2)
    add(cluster, 1)
    survivor, *lost = cluster.replicas(1)
    replace_disks(set(lost), old_disk)
    eventually(lambda: keepers(cluster) == {away.address}, "the alarm")

    assert f"shard 1: start anew from the replica on {survivor.address}" in recover(cluster)
    assert values(cluster) == {6}
    eventually(lambda: not any((away.data / "aside").iterdir()), "the files to go")


@pytest.mark.parametrize("is_late", [False, True], ids=["control", "back after the recover"])
def test_recover_names_the_files_that_have_a_childs_rows(start_cluster: StartCluster, is_late: bool) -> None:
    cluster = start_cluster(9, shards=1, init_arguments=["--grace", "10m"])
    add(cluster, 2)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    add(cluster, 3)
    away, old_disk = split_without(cluster, 2)
    replace_disks(set(cluster.replicas(1)), {} if is_late else old_disk)
    if is_late:
        cluster.run("recover", "--yes", "--from", path)
        reboot_onto(old_disk)
    eventually(lambda: keepers(cluster) == {away.address}, "the alarm")

    assert "has the rows of shard 1" in cluster.status()["alarms"][0]

    # As docs/reference/recover.md says: `--force SHARD`, and then name the files with `--keep`.
    plan = cluster.run("recover", "--force", "1", check=False).stdout
    assert "before the split" in plan.lower(), plan
    names = re.findall(rf"{away.address}/aside-\d+", plan)
    cluster.run("recover", "--yes", *(["--force", "1", f"--keep=1={names[0]}"] if is_late else []))
    with cluster.connect() as client:
        assert set(np.unique(client.table("counts").pull(IDS))) == {5}
