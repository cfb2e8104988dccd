"""A cluster that is nearly full, or has a node that is up and does not work, goes on taking pushes."""

import re
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, Node, StartCluster, eventually
from load import StartLoad
from network import Network
from scenario import assert_holds
from waiting import elapse

SHORT_GRACE = ["--grace", "2s"]
SMALL = ["--memory-limit", "128MiB"]


def fullest(cluster: Cluster) -> float:
    nodes = [node for node in cluster.status()["nodes"] if node["up"]]
    return float(max(node["row_bytes"] / node["memory_limit_bytes"] for node in nodes))


def fill(cluster: Cluster, share: float) -> None:
    with cluster.connect() as client:
        table, ids = client.table("large", dim=1024), np.arange(500)
        while fullest(cluster) < share:
            table.push(ids, np.ones((len(ids), 1024), np.float32), PATIENCE_S).result(PATIENCE_S)
            ids += len(ids)


def anonymous_bytes(node: Node) -> int:
    assert node.process
    [kib] = re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())
    return int(kib) << 10


@pytest.mark.parametrize(
    ("limit_mib", "shards", "rows", "least_share"),
    [(64, 12, 2000, 0.9), (64, 256, 2000, 0.25), (96, 12, 30_000, 0.9)],
)
def test_pushes_are_refused_before_the_process_reaches_a_small_limit(
    start_cluster: StartCluster, limit_mib: int, shards: int, rows: int, least_share: float
) -> None:
    cluster = start_cluster(
        shards=shards,
        serve_arguments=["--memory-limit", f"{limit_mib}MiB"],
        prepare=lambda node: setattr(node, "threads", 8),
    )
    with cluster.connect() as client:
        table, ids, ones = client.table("large", dim=64), np.arange(rows), np.ones((rows, 64), np.float32)
        while not (error := table.push(ids, ones, PATIENCE_S).exception(PATIENCE_S)):
            assert max(map(anonymous_bytes, cluster.nodes)) < limit_mib << 20
            ids += rows
        assert "memory limit" in str(error)
        eventually(lambda: fullest(cluster) > least_share, "rows to have most of their room")
        with pytest.raises(embedps.PushError):
            client.flush(PATIENCE_S)

        client.drop_table("large")
        eventually(lambda: not any(node["out_of_memory"] for node in cluster.status()["nodes"]), "room")
        small = client.table("small", dim=64)
        eventually(lambda: not small.push(ids[:100], ones[:100]).exception(PATIENCE_S), "a saved push")
        # A leader may not have heard at once that its followers had room again.
        with suppress(embedps.PushError):
            client.flush(PATIENCE_S)


def test_a_small_node_gives_back_the_memory_of_a_dropped_table(start_cluster: StartCluster) -> None:
    """Many threads and many small replicas leave the allocator many pages that are nearly empty."""
    cluster = start_cluster(
        shards=256,
        serve_arguments=["--memory-limit", "64MiB"],
        prepare=lambda node: setattr(node, "threads", 8),
    )
    with cluster.connect() as client:
        table, ids = client.table("large", dim=64), np.arange(2000)
        while not table.push(ids, np.ones((len(ids), 64), np.float32), PATIENCE_S).exception(PATIENCE_S):
            ids += len(ids)
        with suppress(embedps.PushError):
            client.flush(PATIENCE_S)
        client.drop_table("large", PATIENCE_S)
        client.table("next", dim=64, timeout=PATIENCE_S)
        eventually(lambda: max(map(anonymous_bytes, cluster.nodes)) < 36 << 20, "the processes to shrink")


def at_rest_with_a_shortfall(cluster: Cluster, dead: Node) -> dict[str, Any]:
    """A dead voter is removed, but stays in a target until another node has room to take its place."""
    status = cluster.status()
    is_at_rest = all(set(it["target"]) - {dead.address} == set(it["replicas"]) for it in status["shards"])
    return status if is_at_rest and status["shortfall"] else {}


def test_a_repair_that_fits_nowhere_waits_for_the_memory_that_status_asks_for(
    start_cluster: StartCluster, start_load: StartLoad
) -> None:
    cluster = start_cluster(4, shards=16, serve_arguments=SMALL, init_arguments=SHORT_GRACE)
    load, dead = start_load(cluster), cluster.nodes[3]
    fill(cluster, 0.78)

    refused = cluster.run("drain", dead.address, check=False)
    assert refused.returncode != 0 and "do not fit" in refused.stderr

    dead.wipe()
    status = eventually(lambda: at_rest_with_a_shortfall(cluster, dead), "the repairs that fit")
    load.advance()
    assert fullest(cluster) < 0.96
    [limit] = re.findall(r"Add a node with --memory-limit (\w+)", " ".join(status["problems"]))
    cluster.serve_arguments = ["--memory-limit", limit]
    cluster.add_node()
    cluster.wait_settled(away_from=[dead])
    load.finish()


def test_a_nearly_full_cluster_repairs_itself(tmp_path: Path) -> None:
    assert_holds("nearly-full-repair", tmp_path)


def test_a_small_node_takes_a_small_share(start_cluster: StartCluster, start_load: StartLoad) -> None:
    cluster = start_cluster(shards=16, serve_arguments=["--memory-limit", "256MiB"])
    load = start_load(cluster)
    fill(cluster, 0.6)
    cluster.serve_arguments = ["--memory-limit", "64MiB"]
    small = cluster.add_node()
    eventually(lambda: len(cluster.status()["nodes"]) == 4 and small.status()["replicas"] >= 3, "its share")
    cluster.wait_settled()
    assert small.status()["replicas"] <= 4 and fullest(cluster) < 0.9
    load.finish()


def test_a_node_that_returns_empty_at_its_limit_takes_back_what_it_held(start_cluster: StartCluster) -> None:
    # Filled under a higher limit: under its own, a push that crosses it may be refused in part.
    cluster = start_cluster(shards=16, serve_arguments=["--memory-limit", "256MiB"])
    with cluster.connect() as client:
        table = client.table("large", dim=1024)
        for ids in np.arange(18_000).reshape(-1, 500):
            table.push(ids, np.ones((len(ids), 1024), np.float32), PATIENCE_S).result(PATIENCE_S)
    for node in cluster.nodes:
        node.stop()
        node.arguments = list(SMALL)
    cluster.start()
    cluster.wait_settled()
    eventually(lambda: fullest(cluster) >= 1.1, "a node well beyond its limit")
    cluster.nodes[0].wipe()
    cluster.nodes[0].start()
    cluster.wait_settled()
    cluster.verify()


@pytest.mark.isolated
@pytest.mark.parametrize("fault", ["full_disk", "cannot_be_called"])
def test_a_node_that_is_up_and_does_not_work_loses_its_replicas(
    start_cluster: StartCluster, start_load: StartLoad, fault: str
) -> None:
    network = Network()
    cluster = start_cluster(4, init_arguments=None, prepare=network.attach)
    # Two nodes share the connection that the one with the lesser name has made, so this one is still heard.
    sick, *others = cluster.nodes
    sick.wipe()
    sick.data.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", sick.data], check=True)
    try:
        sick.start()
        cluster.init(*SHORT_GRACE)
        load = start_load(cluster)
        if fault == "full_disk":
            subprocess.run(["dd", "if=/dev/zero", f"of={sick.data}/filler", "bs=1M"], capture_output=True)
            # The log's present file was allocated whole.
            fill_the_log(cluster, sick)
        else:
            network.silence(others, [sick])

        def is_replaced() -> bool:
            return all(sick.address not in shard["replicas"] for shard in cluster.status()["shards"])

        eventually(is_replaced, "the replicas to be rebuilt elsewhere")
        assert sick.status()["stalled"] and sick.status()["state"] == "active"
        others[0].kill()
        load.advance()

        others[0].start()
        network.heal()
        (sick.data / "filler").unlink(missing_ok=True)
        eventually(lambda: not is_replaced(), "the node to get its share again")
        load.finish()
    finally:
        sick.kill()
        subprocess.run(["umount", sick.data], check=True)


def fill_the_log(cluster: Cluster, node: Node) -> None:
    with cluster.connect() as client:
        table, rows = client.table("large", dim=1024), np.ones((500, 1024), np.float32)

        def is_full() -> bool:
            table.push(np.arange(len(rows)), rows, PATIENCE_S).result(PATIENCE_S)
            return bool(node.status()["disk_trouble"])

        eventually(is_full, "the disk to be full")


def test_an_operator_pauses_repairs_and_changes_the_grace_period(start_cluster: StartCluster) -> None:
    cluster = start_cluster(4)
    said = cluster.run("repairs", "pause", "--grace", "2s").stdout
    assert said == "Repairs are paused. The grace period is 2s.\n"
    away = cluster.leader(0)
    away.kill()
    elapse(6, "three grace periods")
    assert away.status()["state"] == "active" and "Repairs are paused" in cluster.run("status").stdout
    cluster.run("repairs", "resume")
    cluster.wait_settled(away_from=[away])


def test_a_repair_fills_no_node_beyond_80_percent(start_cluster: StartCluster) -> None:
    """One of four nodes is lost, and its replicas would fill the others to 96%."""
    cluster = start_cluster(4, shards=16, serve_arguments=SMALL, init_arguments=SHORT_GRACE)
    fill(cluster, 0.72)
    cluster.verify()
    before = fullest(cluster)
    cluster.nodes[3].wipe()
    elapse(20, "a watch that the repairs overfill no node")
    assert fullest(cluster) < max(0.82, before + 0.01)
