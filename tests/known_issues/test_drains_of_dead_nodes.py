"""docs/operations.md, "Replace a machine": `drain OLD` "works whether the old node is running or dead"."""

import pytest

from cluster import StartCluster, eventually
from tallies import IDS, connected, count, tally


def replace_a_dead_machine(start_cluster: StartCluster, grace_s: int, outlasts_grace: bool) -> None:
    cluster = start_cluster(4, init_arguments=["--grace", f"{grace_s}s"])
    with connected(cluster) as client:
        count(table := client.table("t", 1)).result()
        before = tally(table.pull(IDS))
        (old := cluster.nodes[3]).wipe()
        if outlasts_grace:
            cluster.wait_settled([old])
            eventually(lambda: len(cluster.status()["nodes"]) == 3, "the catalog to forget the node")
        new = cluster.add_node()
        eventually(
            lambda: any(it["address"] == new.address and it["up"] for it in cluster.status()["nodes"]),
            "step 2",
        )
        drained = cluster.run("drain", old.address, check=False)
        assert drained.returncode == 0, drained.stderr
        assert tally(table.pull(IDS)) == before


@pytest.mark.open_bug("`drain` fails for a node that has been dead for the grace period", always=False)
def test_a_node_that_has_been_dead_for_the_grace_period_can_be_drained(start_cluster: StartCluster) -> None:
    """The new machine is ready only after the grace period."""
    replace_a_dead_machine(start_cluster, 4, outlasts_grace=True)


def test_control_a_node_that_has_just_died_can_be_drained(start_cluster: StartCluster) -> None:
    """The new machine is ready within the grace period."""
    replace_a_dead_machine(start_cluster, 60, outlasts_grace=False)
