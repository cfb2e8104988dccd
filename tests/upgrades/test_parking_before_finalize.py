"""Release 0.4.0 would delete parked tables and files that are set aside, so their folders keep it out."""

import json
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from old.make_sample import TRAINED, at_ports
from test_old_releases import open_folders, unpack
from test_parked_tables import parked
from test_recover_plans import reboot_onto, shard_apart_from_the_catalog
from test_recovered_definitions import fill, fork, keep
from test_rollbacks import save
from test_set_aside import recover_without_the_best


def at_level_2(start_cluster: StartCluster, tmp_path: Path) -> Cluster:
    cluster = open_folders(start_cluster, unpack("level-2", tmp_path), TRAINED, 3)
    cluster.prepare = at_ports(TRAINED + 3)
    for _ in range(3):
        cluster.add_node()
    # The first three will be down.
    cluster.address = cluster.environment["EMBEDPS_ADDRESS"] = ",".join(
        node.address for node in cluster.nodes
    )

    def is_spread() -> bool:
        status = cluster.wait_settled()
        return any(not {*status["catalog"]["replicas"]} & {*it["replicas"]} for it in status["shards"])

    eventually(is_spread, "a shard to move to the new nodes")
    assert not one_way_nodes(cluster)
    return cluster


def one_way_nodes(cluster: Cluster) -> set[str]:
    upgrade = json.loads(cluster.run("upgrade", "status", "--json").stdout)
    assert upgrade["level"] == 2
    return {node["address"] for node in upgrade["nodes"] if node["floor"] == 3}


@pytest.mark.isolated
def test_a_recover_that_parks_ends_the_way_back_for_all_nodes(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    sound = shard_apart_from_the_catalog(cluster := at_level_2(start_cluster, tmp_path))
    _, later = fork(
        cluster,
        lambda client: fill(client.table("lost", 1), sound),
        lambda client: client.table("new", 1, timeout=PATIENCE_S),
    )
    assert "NO WAY BACK" in cluster.run("recover", "--yes", later).stdout
    eventually(lambda: parked(cluster).get("lost"), "the shard to park the table")
    eventually(lambda: one_way_nodes(cluster) == {node.address for node in cluster.nodes}, "all floors")
    eventually(lambda: "level 4" in cluster.run("upgrade", "finalize", check=False).stdout, "finalize")
    cluster.run("tables", "adopt", "lost", "--empty")


@pytest.mark.isolated
def test_the_catalog_is_not_recovered_until_a_shard_that_is_away_has_returned(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    sound = shard_apart_from_the_catalog(cluster := at_level_2(start_cluster, tmp_path))
    others = cluster.replicas(sound)
    old_disks = save([node for node in cluster.nodes if node not in others])
    with cluster.connect() as client:
        fill(client.table("lost", 1), sound)
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    eventually(lambda: cluster.status()["catalog"]["healthy"], "the old disks to serve")
    refused = cluster.run("recover", "--yes", "--force", "catalog", check=False)
    assert refused.returncode == 1 and "could return" in refused.stderr
    assert not one_way_nodes(cluster)
    with cluster.connect() as client:
        client.table("new", 1, timeout=PATIENCE_S)
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: cluster.status()["shards"][sound]["healthy"], "the sound shard")
    cluster.run("recover", "--yes", keep(next(iter(old_disks))))
    eventually(lambda: parked(cluster).get("lost"), "the shard to park the table")
    eventually(lambda: one_way_nodes(cluster) >= {node.address for node in others}, "the shard's floors")


@pytest.mark.isolated
def test_files_that_are_set_aside_end_the_way_back_for_their_node(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = open_folders(start_cluster, unpack("level-2", tmp_path), TRAINED, 3)
    best = recover_without_the_best(cluster)
    assert not one_way_nodes(cluster)
    best.start()
    eventually(lambda: cluster.status()["alarms"], "the alarm")
    assert one_way_nodes(cluster) == {best.address}
