"""A node returns with a history that `recover` has replaced."""

import pytest

from cluster import StartCluster
from test_recover_plans import add, values
from test_replaced_histories import bring_back, recover_beside_a_replaced_history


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


@pytest.mark.open_bug("`recover --from` can prefer an older snapshot to a replica", always=False)
def test_an_older_snapshot_does_not_beat_a_replaced_history(start_cluster: StartCluster) -> None:
    cluster = start_cluster(7, shards=1)
    catalog = cluster.wait_settled()["catalog"]["replicas"]
    add(cluster, 5)
    cluster.run("snapshot", path := str(cluster.folder / "snapshot"))
    add(cluster, 20)
    cluster.verify()
    (away := next(it for it in cluster.replicas(0) if it.address not in catalog)).kill()
    cluster.run("drain", away.address)
    cluster.run("recover", "--yes", "--force", "0")
    cluster.wait_settled([away])
    for node in cluster.replicas(0):
        node.wipe()
    bring_back(away)
    cluster.run("recover", "--yes", "--from", path)
    assert values(cluster) == {25}
