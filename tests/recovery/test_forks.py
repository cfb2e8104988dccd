"""`recover` starts from the source that contains all others. If there is none, the operator names one."""

import json
from pathlib import Path

import pytest

from cluster import Cluster, Node, StartCluster, eventually
from test_recover_plans import add, values
from test_replaced_histories import bring_back, recover_beside_a_replaced_history


def start_all(cluster: Cluster, nodes: list[Node]) -> None:
    for node in nodes:
        node.start()
    eventually(lambda: sum(it["up"] for it in cluster.status().get("nodes", [])) == len(nodes), "the nodes")


def leave_one_behind(start_cluster: StartCluster) -> tuple[Cluster, Node, list[Node], Node]:
    """Returns a node that is down with 5 pushes, the two that have 25, and one without a replica."""
    cluster = start_cluster(4, shards=1)
    cluster.wait_settled()
    cluster.run("repairs", "pause")
    away, *others = replicas = cluster.replicas(0)
    (spare,) = {*cluster.nodes} - {*replicas}
    add(cluster, 5)
    cluster.verify()
    away.kill()
    add(cluster, 20)
    return cluster, away, others, spare


@pytest.mark.parametrize("returns", [False, True], ids=["control", "returned"])
def test_a_loaded_snapshot_contains_the_replica_from_before_it(
    start_cluster: StartCluster, returns: bool
) -> None:
    cluster, away, lost, last = leave_one_behind(start_cluster)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    for node in lost:
        node.wipe()
    cluster.run("recover", "--yes", "--from", path)
    assert values(cluster) == {25}
    last.power_off()
    start_all(cluster, [last, away] if returns else [last])
    plan = cluster.run("recover", "--yes").stdout
    assert values(cluster) == {25}, plan


def test_a_later_snapshot_takes_the_place_of_the_last_nodes_replica(start_cluster: StartCluster) -> None:
    cluster, away, lost, spare = leave_one_behind(start_cluster)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    for node in [*lost, spare]:
        node.wipe()
    start_all(cluster, [away])
    plan = cluster.run("recover", "--yes", "--from", path).stdout
    assert "holds all that the nodes have left" in plan and values(cluster) == {25}


def test_a_replaced_history_does_not_beat_a_living_replica(start_cluster: StartCluster) -> None:
    cluster, survivor = recover_beside_a_replaced_history(start_cluster)
    survivor.power_off()
    survivor.start()
    cluster.run("recover", "--yes")
    for _ in range(3):
        cluster.add_node()
    cluster.wait_settled()
    assert values(cluster) == {120}


def test_an_older_snapshot_does_not_beat_a_replaced_history(start_cluster: StartCluster) -> None:
    cluster = start_cluster(7, shards=1)
    catalog = cluster.wait_settled()["catalog"]["replicas"]
    add(cluster, 5)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    add(cluster, 20)
    cluster.verify()
    (away := next(it for it in cluster.replicas(0) if it.address not in catalog)).kill()
    cluster.run("drain", away.address)
    cluster.run("recover", "--yes", "--force", "0")
    cluster.wait_settled([away])
    for node in cluster.replicas(0):
        node.wipe()
    bring_back(away)
    cluster.run("recover", "--yes", "--from", path)
    assert values(cluster) == {25}


@pytest.mark.parametrize("kept", ["replica", "snapshot"])
def test_after_a_fork_nothing_changes_until_a_source_is_named(start_cluster: StartCluster, kept: str) -> None:
    """The snapshot has 25 pushes. The shard then goes on from 5, and has 6."""
    cluster, away, lost, spare = leave_one_behind(start_cluster)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    for node in lost:
        node.wipe()
    away.start()
    cluster.run("recover", "--yes")
    cluster.run("repairs", "resume")
    added = cluster.add_node()
    cluster.wait_settled(lost)
    add(cluster, 1)
    cluster.verify()
    spare.wipe()
    added.wipe()

    for wrong in [[], ["--keep", "0=nowhere:1"]]:
        asked = cluster.run("recover", "--yes", "--from", path, *wrong, check=False)
        assert asked.returncode == 1 and "nothing was changed" in asked.stderr and "--keep 0=" in asked.stderr
        assert f"{away.address}: a replica with 6 pushes" in asked.stdout, asked.stdout
        assert "snapshot: it has 25 pushes" in asked.stdout
    cluster.run(
        "recover", "--yes", "--from", path, "--keep", f"0={away.address if kept == 'replica' else kept}"
    )
    assert values(cluster) == {6 if kept == "replica" else 25}


def test_a_snapshot_lists_the_lineage_of_each_shard(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=2)
    add(cluster, 5)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    (manifest,) = [json.loads(it.read_text()) for it in Path(path).rglob("_manifest-*.json")]
    ends = [it["ancestry"]["lineage"]["ends"][-1]["index"] for it in manifest["cut_origins"]]
    assert ends == manifest["cut_indexes"] and [it["pushes"] for it in manifest["cut_origins"]] == [5, 5]
