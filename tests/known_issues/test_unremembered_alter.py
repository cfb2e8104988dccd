"""`recover` cannot keep a change of which no answering node has a trace."""

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from test_recover_plans import reboot_onto
from test_rollbacks import save


@pytest.mark.open_bug("`recover` of the catalog can forget recent decisions", always=False)
@pytest.mark.parametrize("rolled_back", [2, 3], ids=["control", "all"])
def test_an_alter_outlasts_old_disks(start_cluster: StartCluster, rolled_back: int) -> None:
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        client.table("t", 1, lifetime=embedps.Lifetime(max_rows=2000))
    old_disks = save(cluster.nodes[:rolled_back])
    with cluster.connect() as client:
        client.table("t", timeout=PATIENCE_S).alter(lifetime=embedps.Lifetime(), timeout=PATIENCE_S)
    cluster.verify()
    reboot_onto(old_disks)
    eventually(
        lambda: not cluster.run("recover", "--yes", "--force", "all", check=False).returncode, "a recovery"
    )
    with cluster.connect() as client:
        assert client.table("t", timeout=PATIENCE_S).lifetime == embedps.Lifetime()
