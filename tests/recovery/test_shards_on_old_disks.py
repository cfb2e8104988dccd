"""A shard that goes back together with the catalog has no witness, so `recover` must name it."""

import pytest

from cluster import StartCluster, eventually
from test_recover_plans import add, counts, reboot_onto, shard_apart_from_the_catalog
from test_rollbacks import save


@pytest.mark.parametrize("force", [[], ["--force", "all"]], ids=["plain", "forced"])
def test_the_plan_names_the_shard_on_the_catalogs_old_disks_and_no_other(
    start_cluster: StartCluster, force: list[str]
) -> None:
    cluster = start_cluster(6, shards=2)
    add(cluster, 5)
    others = cluster.replicas(sound := shard_apart_from_the_catalog(cluster))
    cluster.verify()
    old_disks = save([node for node in cluster.nodes if node not in others])
    add(cluster, 20)
    with cluster.connect() as client:
        counts(client, "later")
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    eventually(lambda: cluster.status()["shards"][1 - sound]["healthy"], "the old disks to serve")
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: cluster.status()["shards"][sound]["healthy"], "the sound shard")
    assert f"ROLLED BACK TOO: shard {1 - sound}, with" in cluster.run("recover", "--yes", *force).stdout
    cluster.wait_healthy()
    assert "ROLLED BACK" not in cluster.run("recover", "--yes", "--force", "catalog").stdout
