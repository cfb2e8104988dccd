"""Known limits that stop a shard, or a call, though a majority of the nodes is up."""

import pytest

from cluster import PATIENCE_S, StartCluster
from tallies import IDS, connected, count, error_of, tally
from waiting import elapse


@pytest.mark.open_bug("In memory mode, a crash beside a reboot needs `recover`", always=False)
@pytest.mark.parametrize("reboots", [False, True], ids=["control", "reboot"])
def test_in_memory_mode_one_crash_beside_an_orderly_reboot_needs_no_operator(
    start_cluster: StartCluster, reboots: bool
) -> None:
    """The control's node is stopped as long, but keeps its mark."""
    cluster = start_cluster(init_arguments=["--durability", "memory", "--grace", "5s"])
    stopped, crashed, _ = cluster.nodes
    with connected(cluster) as client:
        count(table := client.table("t", 1)).result(PATIENCE_S)
        assert stopped.stop() == 0
        if reboots:
            stopped.power_off()
        crashed.restart()
        stopped.start()
        elapse(1, "longer than a read lease")
        error = error_of(lambda: table.pull(IDS, 30))
        assert error is None, f"all nodes are up, and two have every push: {cluster.status()['problems']}"
        assert tally(table.pull(IDS)) == {1: len(IDS)}
