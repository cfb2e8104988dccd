"""The failpoints and barriers hold a test back for as long as they say, and the lint finds bare sleeps."""

import ast
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bare_sleeps import bare_sleeps
from barriers import fresh_status, map_spread, sizes_heard, steady_leaders
from cluster import PATIENCE_S, StartCluster
from failpoints import in_nodes


def test_a_failpoint_holds_one_node_and_only_once_it_is_armed(start_cluster: StartCluster) -> None:
    cluster = start_cluster(init_arguments=None)
    (point,) = in_nodes(cluster, "split: a child's replica is founded")
    cluster.init(shards=1)
    cluster.run("split", "--shards", "2")
    point.arm()
    splitting = ThreadPoolExecutor(1).submit(cluster.run, "split", "--shards", "3")
    held = point.wait_for_node()
    states = {it: Path(f"/proc/{it.process.pid}/stat").read_text() for it in cluster.nodes if it.process}
    assert [node for node, state in states.items() if ") T " in state] == [held]
    held.resume()
    splitting.result()


def test_init_returns_once_the_catalog_has_heard_the_nodes(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5, init_arguments=None)
    cluster.init()
    status = cluster.status()
    # A catalog that has just changed its leader begins anew.
    is_first_leader = {member["term"] for member in status["catalog"]["members"]} == {1}
    assert all(node["heard_s"] is not None for node in status["nodes"]) or not is_first_leader


def test_what_is_read_after_a_barrier_shows_what_came_before_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5, shards=2)
    with cluster.connect() as client:
        for nth in range(1, 4):
            before = max(node["map_version"] for node in cluster.status()["nodes"])
            table = client.table(f"t{nth}", 4, timeout=PATIENCE_S)
            assert all(node["map_version"] > before for node in map_spread(cluster)["nodes"] if node["up"])
            table.load(np.ones((1000, 4), np.float32))
            shards = fresh_status(cluster)["shards"]
            assert sum(it["rows"] for shard in shards for it in shard["members"]) == 3 * 1000 * nth
    began = time.monotonic()
    ages = [node["heard_s"] for node in sizes_heard(cluster)["nodes"] if node["up"]]
    assert max(ages) < time.monotonic() - began
    assert all(shard["leader"] for shard in steady_leaders(cluster)["shards"])


def test_only_a_sleep_that_polls_passes_the_lint() -> None:
    source = "time.sleep(1)\nwhile not done():\n    time.sleep(1)\nfor _ in steps:\n    sleep(1)"
    assert list(bare_sleeps(ast.parse(source))) == [1, 5]
