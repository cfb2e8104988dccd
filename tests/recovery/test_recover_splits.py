"""`recover` gives every ID one shard, whatever is left from before a split."""

import shutil

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster
from test_recover_from_snapshot import destroy, snapshot
from test_recover_plans import IDS, IN_MEMORY, add, values

pytestmark = pytest.mark.filterwarnings("ignore::embedps.PushesLost")


def test_a_lost_child_is_loaded_from_a_snapshot_of_its_parent(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1, replicas=1)
    add(cluster, 3)
    path = snapshot(cluster)
    cluster.run("split", "--shards", "3")
    add(cluster, 2)
    shards = cluster.wait_settled()["shards"]
    lost = [it["id"] for it in shards if it["replicas"] == shards[-1]["replicas"]]
    destroy([cluster.node(it) for it in shards[-1]["replicas"]])
    assert "from the SNAPSHOT" in cluster.run("recover", "--yes", "--from", path).stdout
    add(cluster, 1)
    with cluster.connect() as client:
        table = client.table("counts")
        rows = table.pull(IDS, PATIENCE_S)[:, 0]
        assert (rows == np.where(np.isin(table.shard_of(IDS), lost), 4, 6)).all()
        assert table.stats(PATIENCE_S)["rows"] == len(IDS)


def test_checkpoints_bring_back_the_shards_that_no_map_has(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1, init_arguments=IN_MEMORY)
    add(cluster, 3)
    first_maps = {
        path: path.read_bytes()
        for it in cluster.nodes
        for path in it.data.glob("checkpoints/catalog.checkpoint")
    }
    assert len(first_maps) == 3
    cluster.run("split", "--shards", "3")
    add(cluster, 2)
    cluster.verify()
    for node in cluster.nodes:
        node.stop()
        shutil.rmtree(node.data / "log")
    for path, first_map in first_maps.items():
        path.write_bytes(first_map)
    for node in cluster.nodes:
        node.start()
    assert "the catalog takes in shards" in cluster.run("recover", "--yes").stdout
    assert len(cluster.wait_healthy()["shards"]) == 3
    add(cluster, 1)
    assert values(cluster) == {6}
    cluster.verify()
