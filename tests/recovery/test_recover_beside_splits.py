"""What a client knows of a shard reaches the shard's child."""

import warnings

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import embedps
from cluster import StartCluster, eventually

IDS = np.arange(1000)
ONES = np.ones((len(IDS), 2), np.float32)


@pytest.mark.parametrize("pushed", ["before_the_split", "after_the_split"])
def test_a_client_is_told_that_a_new_shard_lost_its_push(start_cluster: StartCluster, pushed: str) -> None:
    cluster = start_cluster(shards=1)
    cluster.run("repairs", "pause")
    new_nodes = {cluster.add_node() for _ in range(3)}
    eventually(lambda: len(cluster.status()["nodes"]) == 6, "the new nodes to join")
    with cluster.connect() as client, warnings.catch_warnings(record=True) as told:
        warnings.simplefilter("always")
        table = client.table("t", dim=2)
        if pushed == "before_the_split":
            table.push(IDS, -ONES).result()
        cluster.run("split", "--shards", "2")
        if pushed != "before_the_split":
            table.push(IDS, -ONES).result()
        assert_array_equal(table.pull(IDS), ONES)
        assert set(cluster.replicas(1)) == new_nodes
        for node in new_nodes:
            node.wipe()
        cluster.run("recover", "--yes", "--empty")
        cluster.run("repairs", "resume")
        lost = int((table.pull(IDS) == 0).all(axis=1).sum())
        client.flush()
        assert lost > 0
        assert any(it.category is embedps.PushesLost for it in told), f"{lost} rows lost a push in silence"


@pytest.mark.filterwarnings("error::embedps.PushesLost")
@pytest.mark.parametrize("steps", ["recover,split", "split,recover"])
def test_an_idle_workers_next_push_is_saved(start_cluster: StartCluster, steps: str) -> None:
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        table = client.table("t", dim=2)
        table.push(IDS, -ONES).result()
        for step in steps.split(","):
            cluster.run(step, *(["--shards", "2"] if step == "split" else ["--force", "0", "--yes"]))
            cluster.wait_settled()
        error = table.push(IDS, -ONES).exception()
        lacking = int((table.pull(IDS) != 2).any(axis=1).sum())
        assert (error, lacking) == (None, 0)
