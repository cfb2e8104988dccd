"""Disks go back to before a `recover` of their shard."""

import pytest

from cluster import StartCluster, eventually
from test_recover_plans import add, counts, reboot_onto, shard_apart_from_the_catalog, values
from test_rollbacks import save


@pytest.mark.open_bug(
    "After a rollback past a `recover`, the next one can fail",
    always=False,
    but=["every_disk", "others_stopped"],
)
@pytest.mark.parametrize("case", ["plain", "forced", "control", "every_disk", "others_stopped"])
def test_recover_keeps_the_replica_that_its_plan_starts_from(start_cluster: StartCluster, case: str) -> None:
    cluster = start_cluster(6, shards=2)
    others = cluster.replicas(sound := shard_apart_from_the_catalog(cluster))
    add(cluster, 5)
    cluster.verify()
    old_disks = save([it for it in cluster.nodes if case == "every_disk" or it not in others])
    if case != "control":
        cluster.run("recover", "--yes", "--force", str(1 - sound))
    cluster.wait_settled()
    with cluster.connect() as client:
        counts(client, "later")
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    with cluster.connect() as client:
        counts(client, "new")
    if case == "others_stopped":
        print(cluster.run("recover", "--yes", "--force", str(1 - sound), "--timeout", "8", check=False))
    if case != "every_disk":
        for node in others:
            node.start()
        eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    force = ["--force", "all"] if case in ("forced", "every_disk") else []
    print(cluster.run("recover", "--yes", *force, f"--keep=catalog={next(iter(old_disks))}"))
    assert values(cluster) == {5}
