"""A drained node stays drained for as long as it has its folder, also if the catalog is recovered."""

import time

import pytest

from cluster import StartCluster, eventually


@pytest.mark.open_bug("`recover` of the catalog can forget recent decisions", always=False)
@pytest.mark.parametrize("lost", [3, 2], ids=["from_a_map", "control"])
def test_a_drained_node_returns_drained_after_recover(start_cluster: StartCluster, lost: int) -> None:
    cluster = start_cluster(8, shards=8, init_arguments=["--grace", "3s"])
    drained = cluster.nodes[-1]

    def states() -> list[str]:
        return [it["state"] for it in cluster.status()["nodes"] if it["address"] == drained.address]

    cluster.run("drain", drained.address)
    catalog = [cluster.node(address) for address in cluster.wait_settled()["catalog"]["replicas"]]
    drained.stop()
    eventually(lambda: not states(), "the node to leave the map")
    # Until all nodes have that map.
    time.sleep(2)
    for node in catalog[:lost]:
        node.wipe()
    for node in catalog[:lost]:
        node.start()
    time.sleep(3)
    # It also says that shards on those nodes stay closed.
    cluster.run("recover", "--yes", check=False)
    drained.start()
    assert eventually(states, "the node to return") == ["draining"]
