"""A node returns with a history that was replaced two runs of `recover` ago."""

import pytest

from cluster import StartCluster
from test_recover_plans import values
from test_replaced_histories import recover_beside_a_replaced_history


@pytest.mark.open_bug("`recover` can prefer a replica from before an earlier `--from`", always=False)
def test_a_replaced_history_does_not_beat_a_living_replica(start_cluster: StartCluster) -> None:
    cluster, survivor = recover_beside_a_replaced_history(start_cluster)
    survivor.power_off()
    survivor.start()
    cluster.run("recover", "--yes")
    for _ in range(3):
        cluster.add_node()
    cluster.wait_settled()
    assert values(cluster) == {120}
