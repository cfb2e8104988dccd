"""A split that is accepted fits and ends. One that does not fit is refused, and has changed nothing."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import embedps
from barriers import sizes_heard
from cluster import PATIENCE_S, PROGRAM, Cluster, Node, StartCluster, eventually

WRITERS, TABLES = 100, 200
ADMISSION = embedps.Lifetime(admit_after=2, candidates=2**18)


def refusal(cluster: Cluster, shards: int) -> str:
    before = len(sizes_heard(cluster)["shards"])
    done = cluster.run("split", "--shards", str(shards), check=False)
    status = cluster.status()
    assert (done.returncode, len(status["shards"]), status["split"]) == (1, before, None), done.stderr
    return done.stderr


def most_shards(said: str) -> int:
    """As many as a refusal says that there is room for."""
    found = re.search(r"do not fit: at about (\d+)", said)
    assert found, said
    return int(found[1])


def split(cluster: Cluster, shards: int) -> None:
    """It must end, and leave room for new rows in every shard."""
    sizes_heard(cluster)
    cluster.run("split", "--shards", str(shards))
    assert len(cluster.status()["shards"]) == shards
    with cluster.connect() as client:
        new = client.table("new", 4, timeout=PATIENCE_S)
        new.push(10**6 * shards + np.arange(5000), np.ones((5000, 4), np.float32)).result(PATIENCE_S)


def load_rows_and_counts(cluster: Cluster) -> None:
    """28 MiB of rows, and 2 MiB of counts in each replica."""
    with cluster.connect() as client:
        client.table("admitted", 16, lifetime=ADMISSION, timeout=PATIENCE_S)
        client.table("rows", 64, timeout=PATIENCE_S).load(np.ones((100_000, 64)), timeout=PATIENCE_S)


def test_each_replica_repeats_the_admission_counts(start_cluster: StartCluster) -> None:
    """48 shards fit into the nodes' 128 MiB, but not into the part that a split may fill."""
    cluster = start_cluster(shards=8, serve_arguments=["--memory-limit", "256MiB"])
    load_rows_and_counts(cluster)
    said = refusal(cluster, 48)
    assert "`candidates`" in said and "raise --memory-limit" in said and 36 <= most_shards(said) < 44
    split(cluster, 16)
    assert 36 <= most_shards(refusal(cluster, 48)) < 44
    split(cluster, 36)


@pytest.mark.parametrize(
    ("dim", "rows", "tables"), [(1, 2_000_000, 1), (16, 900_000, 1), (64, 300_000, 1), (8, 8000, 150)]
)
def test_the_largest_split_that_is_accepted_ends(
    start_cluster: StartCluster, dim: int, rows: int, tables: int
) -> None:
    """A parent frees less than its children take, since its indexes stay sparse."""
    cluster = start_cluster(1, replicas=1, shards=4, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        client.table("admitted", 16, lifetime=ADMISSION, timeout=PATIENCE_S)
        for nth in range(tables):
            client.table(f"t{nth}", dim, timeout=PATIENCE_S).load(np.ones((rows, dim)), timeout=PATIENCE_S)
    sizes_heard(cluster)
    splits = (cluster.run("split", "--shards", str(shards), check=False) for shards in range(40, 4, -1))
    done = next(it for it in splits if "cannot split" not in it.stderr)
    assert done.returncode == 0, done.stderr
    (node,) = sizes_heard(cluster)["nodes"]
    assert 0.6 < node["row_bytes"] / node["memory_limit_bytes"] < 0.93


def test_the_smallest_node_of_a_set_decides(start_cluster: StartCluster) -> None:
    def prepare(node: Node) -> None:
        node.arguments = ["--memory-limit", "128MiB" if node.log.parent.name == "node0" else "1GiB"]

    cluster = start_cluster(shards=4, prepare=prepare)
    load_rows_and_counts(cluster)
    assert most_shards(refusal(cluster, 24)) < 16
    split(cluster, 8)
    for _ in range(3):
        cluster.add_node()
    eventually(lambda: len(cluster.status()["nodes"]) == 6, "the new nodes to join")
    split(cluster, 24)


def tiny_node_with_many_shards(start_cluster: StartCluster) -> Cluster:
    cluster = start_cluster(1, init_arguments=None, serve_arguments=["--memory-limit", "64MiB"])
    too_many = cluster.run("init", "--nodes", "1", "--replicas", "1", "--shards", "4096", check=False)
    assert too_many.returncode == 1 and "ask for fewer --shards" in too_many.stderr, too_many.stderr
    cluster.init(shards=620, replicas=1)
    with cluster.connect() as client:
        client.table("t", 4, timeout=PATIENCE_S)
    return cluster


@pytest.mark.heavy
def test_a_replica_has_a_cost_of_its_own(start_cluster: StartCluster) -> None:
    assert 620 < most_shards(refusal(tiny_node_with_many_shards(start_cluster), 1400)) < 850


@pytest.mark.heavy
def test_the_most_shards_that_a_tiny_node_accepts_leave_room_for_rows(start_cluster: StartCluster) -> None:
    cluster = tiny_node_with_many_shards(start_cluster)
    split(cluster, most_shards(refusal(cluster, 1400)))


def test_each_replica_repeats_every_table(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1, shards=2, serve_arguments=["--memory-limit", "64MiB"])
    gradients = np.arange(20), np.ones((20, 2), np.float32)
    with cluster.connect() as client, ThreadPoolExecutor(16) as pool:
        tables = pool.map(lambda nth: client.table(f"t{nth}", 2, timeout=PATIENCE_S), range(1000))
        client.push_many(dict.fromkeys(tables, gradients)).result(PATIENCE_S)
    shards = most_shards(refusal(cluster, 64))
    assert shards > 12
    sizes_heard(cluster)
    cluster.run("split", "--shards", str(shards - 1))
    with cluster.connect() as client:
        client.table("t0").push(100 + np.arange(5000), np.ones((5000, 2), np.float32)).result(PATIENCE_S)


@pytest.mark.heavy
def test_connected_clients_keep_their_sessions(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1, shards=2, serve_arguments=["--memory-limit", "64MiB"])
    with ExitStack() as stack:
        for _ in range(150):
            table = stack.enter_context(cluster.connect()).table("t", 1, timeout=PATIENCE_S)
            table.push(np.arange(20), np.ones((20, 1), np.float32)).result(PATIENCE_S)
        assert "sessions, which need" in refusal(cluster, 500)
        split(cluster, 8)


def step(cluster: Cluster, writer: int) -> int:
    """Connects, and pushes the next batch to every table. Returns its number."""
    with embedps.connect(cluster.address, PATIENCE_S, writer=f"w{writer}") as client:
        tables = [it for name, it in client.tables(PATIENCE_S).items() if name.startswith("t")]
        batch = client.resume(*tables, timeout=PATIENCE_S)
        gradients = np.arange(5), np.ones((5, 2), np.float32)
        client.push_many(dict.fromkeys(tables, gradients), batch=batch).result(PATIENCE_S)
        return batch


def start_job(start_cluster: StartCluster) -> Cluster:
    """Its writers take 0.7 MiB in each replica, and the node has 64 MiB for rows."""
    cluster = start_cluster(1, replicas=1, shards=4, serve_arguments=["--memory-limit", "128MiB"])
    with cluster.connect() as client:
        for nth in range(TABLES):
            client.table(f"t{nth}", 2, timeout=PATIENCE_S)
    for writer in range(WRITERS):
        step(cluster, writer)
    return cluster


def test_a_split_leaves_room_for_another_writer(start_cluster: StartCluster) -> None:
    cluster = start_job(start_cluster)
    said = refusal(cluster, 32)
    assert "forget the writers" in said and most_shards(said) > 8
    split(cluster, most_shards(said))
    assert (step(cluster, 0), step(cluster, WRITERS)) == (1, 0)


@pytest.mark.parametrize(
    "rows", [135_000, 100_000, 0], ids=["no room for positions", "no room for rows", "control"]
)
def test_drop_first_keeps_the_positions_after_a_split(
    start_cluster: StartCluster, tmp_path: Path, rows: int
) -> None:
    """The rows are of another table, which stays, or of one that is restored too."""
    cluster = start_job(start_cluster)
    split(cluster, 12)
    with cluster.connect() as client:
        client.table("rows", 64).load(np.ones((rows, 64)), timeout=PATIENCE_S)
        client.snapshot(tmp_path).result(PATIENCE_S)
        names = [f"t{nth}" for nth in range(TABLES)] if rows > 100_000 else None
        client.restore(tmp_path, tables=names, drop_first=True)
    assert [step(cluster, writer) for writer in range(0, WRITERS, 10)] == [1] * 10


@pytest.mark.parametrize("growth", ["rows", "table", "control"])
def test_a_split_that_the_cluster_outgrows_stops_and_says_why(
    start_cluster: StartCluster, growth: str
) -> None:
    cluster = start_cluster(
        shards=4, serve_arguments=["--memory-limit", "256MiB"], init_arguments=["--grace", "10m"]
    )
    load_rows_and_counts(cluster)
    # With a node down the split is accepted, and waits.
    sizes_heard(cluster)
    absent = next(it for it in cluster.nodes[1:] if it != cluster.catalog_leader())
    absent.stop()
    eventually(
        lambda: any((it["heard_s"] or 0) > 3 for it in cluster.status().get("nodes", [])),
        "the catalog to take the node for down",
    )
    command = [PROGRAM, "split", "--shards", "32"]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE, text=True) as process:
        try:
            eventually(lambda: cluster.status().get("split"), "the split to be accepted")
            with cluster.connect() as client:
                if growth == "rows":
                    client.table("more", 64).load(np.ones((200_000, 64)), timeout=PATIENCE_S)
                elif growth == "table":
                    client.table("more", 16, lifetime=ADMISSION, timeout=PATIENCE_S)
            sizes_heard(cluster)
            absent.start()
            said = process.communicate(timeout=PATIENCE_S)[1]
        finally:
            process.kill()
    status = cluster.wait_healthy()
    assert status["split"] is None
    if growth == "control":
        assert (process.returncode, len(status["shards"])) == (0, 32), said
    else:
        assert process.returncode == 1 and "has stopped at" in said and "add nodes" in said, said
        assert len(status["shards"]) == 4, "it has gone on filling the nodes"
        split(cluster, 8)
