"""A split ends or is given up, whatever crashes meanwhile, and `embedps split` says what it cannot do."""

import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, PROGRAM, StartCluster, eventually
from failpoints import in_nodes
from load import StartLoad
from small_disks import mount
from test_full_cluster import fill
from test_splits import IDS, add, steps_of_a_split
from waiting import elapse

# Those of a split that succeeds, in their order.
STEPS = [
    "a child's replica is founded",
    "a run begins",
    "the parent seals",
    "the parent cedes",
    "recorded",
    "ceded rows are freed",
]


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_nodes_are_killed_at_random_moments(
    start_cluster: StartCluster, start_load: StartLoad, durability: str
) -> None:
    cluster, dice = start_cluster(shards=1, init_arguments=["--durability", durability]), random.Random(1)
    load = start_load(cluster, through_splits=True)
    for turn, shards in enumerate([3, 6, 9]):
        victims = cluster.nodes if (turn, durability) == (1, "disk") else [dice.choice(cluster.nodes)]
        for _ in steps_of_a_split(cluster, shards):
            status = cluster.status()
            if victims and (status["split"] or len(status["shards"]) == shards):
                elapse(dice.uniform(0, 0.5), "a random moment of the split")
                for node in victims:
                    node.kill()
                for node in victims:
                    node.start()
                victims = []
        assert len(cluster.wait_healthy()["shards"]) == shards
    load.finish()


@pytest.mark.parametrize("durability", ["disk", "memory"])
@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_node_fails_at_each_step(
    start_cluster: StartCluster, start_load: StartLoad, durability: str, fault: str
) -> None:
    """Each split loses the node that takes one of its steps. A pause lasts until the workers go on."""
    cluster = start_cluster(4, init_arguments=None)
    points = in_nodes(cluster, *(f"split: {step}" for step in STEPS))
    cluster.init("--durability", durability, shards=1)
    load = start_load(cluster, through_splits=True)
    for shards, point in enumerate(points, 2):
        point.arm()
        with ThreadPoolExecutor(1) as pool:
            split = pool.submit(cluster.run, "split", "--shards", str(shards))
            node = point.wait_for_node()
            if fault == "killed":
                node.restart()
            else:
                load.advance()
                node.resume()
            split.result()
        assert len(cluster.wait_healthy()["shards"]) == shards, point.step
        load.advance()
    load.finish()


def test_it_outlives_its_command_and_can_be_cancelled(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(shards=2)
    load = start_load(cluster, through_splits=True)
    for shards, why in [("1", "cannot be merged"), ("1000000", "at most")]:
        refused = cluster.run("split", "--shards", shards, check=False)
        assert refused.returncode == 1 and why in refused.stderr, refused.stderr

    cluster.run("repairs", "pause")
    cluster.nodes[2].kill()
    command = [PROGRAM, "split", "--shards", "200"]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr and "splitting into 200 shards" in process.stderr.readline()
        process.send_signal(signal.SIGINT)
        assert "the cluster goes on" in process.stderr.read() and process.wait(PATIENCE_S) == 1
    assert "It is splitting into 200 shards" in cluster.run("status").stdout
    cluster.nodes[2].start()
    eventually(lambda: len(cluster.status()["shards"]) > 2, "the first new shard")

    said = cluster.run("split", "--cancel").stdout
    status = cluster.wait_healthy()
    shards = len(status["shards"])
    assert status["split"] is None and f"has {shards} shards" in said
    assert sum(shard["share"] for shard in status["shards"]) == pytest.approx(1)
    for _ in range(2):
        assert f"has {shards + 1} shards" in cluster.run("split", "--shards", str(shards + 1)).stdout
    load.finish()


def test_it_is_refused_without_memory_and_done_once_nodes_are_added(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1, serve_arguments=["--memory-limit", "96MiB"])
    fill(cluster)
    with cluster.connect() as client:
        table = client.table("stream", timeout=PATIENCE_S)
        rows = table.stats()["rows"]
        refused = cluster.run("split", "--shards", "2", check=False)
        assert refused.returncode == 1 and "add nodes" in refused.stderr, refused.stderr
        assert cluster.status()["split"] is None

        for _ in range(3):
            cluster.add_node()
        eventually(lambda: cluster.run("split", "--shards", "2", check=False).returncode == 0, "the split")
        assert table.stats()["rows"] == rows
        eventually(lambda: not any(it["full"] for it in cluster.status()["shards"]), "memory to be freed")
        table.push(10**12 + np.arange(1000), np.ones((1000, 64), np.float32)).result(PATIENCE_S)


@pytest.mark.isolated
def test_it_is_refused_if_the_disks_would_refuse_new_rows_meanwhile(
    start_cluster: StartCluster, mounts: list[Path]
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, prepare=lambda node: mount(node, 300, mounts))
    with cluster.connect() as client:
        table = client.table("t", 64, timeout=PATIENCE_S)
        table.load(np.ones((220_000, 64), np.float32), timeout=PATIENCE_S)

        def catalog_knows_of_the_rows() -> bool:
            with pytest.raises(embedps.Error, match="whose disk has room") as caught:
                client.table("large", 64, lifetime=embedps.Lifetime(max_rows=400_000), timeout=PATIENCE_S)
            return int(str(caught.value).partition("has room for ")[2].split()[0]) < 15

        eventually(catalog_knows_of_the_rows, "the node to announce its rows")
        refused = cluster.run("split", "--shards", "2", check=False)
        assert refused.returncode == 1 and "free some space" in refused.stderr, refused.stderr

        subprocess.run(["mount", "-o", "remount,size=1g", cluster.nodes[0].data], check=True)
        eventually(lambda: cluster.run("split", "--shards", "2", check=False).returncode == 0, "the split")
        assert table.stats(PATIENCE_S)["rows"] == 220_000


def test_a_client_that_missed_the_split_loses_only_the_new_shards_that_are_down(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(shards=1, replicas=1)
    cluster.run("repairs", "pause")
    with cluster.connect() as trainer, cluster.connect() as reader:
        table, readers_table = (it.table("t", 1, timeout=PATIENCE_S) for it in (trainer, reader))
        add(table).result(PATIENCE_S)
        cluster.run("split", "--shards", "3")
        shards = cluster.wait_healthy()["shards"]
        victims = next(it["replicas"] for it in shards if it["replicas"] != shards[0]["replicas"])
        down = {it["id"] for it in shards if it["replicas"] == victims}
        cluster.node(victims[0]).kill()

        def pulls_the_rest() -> bool:
            rows, ok = table.pull_available(IDS, PATIENCE_S)
            assert (rows[ok] == 1).all() and np.isnan(rows[~ok]).all()
            return np.array_equal(~ok, np.isin(table.shard_of(IDS), list(down)))

        def names_those() -> bool:
            with pytest.raises(embedps.ShardUnavailable) as caught:
                readers_table.pull(IDS, timeout=0.5)
            return set(caught.value.shards) == down

        eventually(pulls_the_rest, "the other shards' rows")
        eventually(names_those, "an error that names the new shards")
