"""`recover` of a catalog that was rolled back deletes no rows of a sound shard."""

import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from test_recover_plans import reboot_onto, shard_apart_from_the_catalog
from test_rollbacks import save

IDS = np.arange(20_000)
LIFETIMES = {"max_rows": embedps.Lifetime(max_rows=2000), "expire_after": embedps.Lifetime(expire_after=2)}


@pytest.mark.open_bug("`recover` of the catalog can bring back older tables", always=False)
@pytest.mark.parametrize("job", ["sets_the_rate", "control"])
@pytest.mark.parametrize("lifetime", LIFETIMES)
def test_recover_brings_back_no_lifetime_that_was_lifted(
    start_cluster: StartCluster, lifetime: str, job: str
) -> None:
    """A table's lifetime is lifted by `alter`, and the table grows. The catalog's nodes then
    return on disks from before that, and a job sets the table's rate before the other nodes are back. In the
    control it sets another table's. `recover` may refuse, but must not delete a sound shard's rows."""
    cluster = start_cluster(6, shards=2)
    sound = shard_apart_from_the_catalog(cluster)
    others = cluster.replicas(sound)
    with cluster.connect() as client:
        client.table("other", 1, optimizer=embedps.SGD(lr=1.0))
        client.table(
            "t", 1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), lifetime=LIFETIMES[lifetime]
        )
    old_disks = save([node for node in cluster.nodes if node not in others])
    with cluster.connect() as client:
        table = client.table("t", timeout=PATIENCE_S)
        table.alter(lifetime=embedps.Lifetime(), timeout=PATIENCE_S)
        ids = IDS[table.shard_of(IDS) == sound]
        table.push(ids, -np.ones((len(ids), 1), np.float32), PATIENCE_S).result(PATIENCE_S)
        assert table.lookup(ids)[1].all()
    cluster.verify()
    for node in others:
        node.kill()
    reboot_onto(old_disks)
    with cluster.connect() as client:
        table = client.table("other" if job == "control" else "t", timeout=PATIENCE_S)
        for rate in 0.5, 1.0:  # a warm-up
            table.set_lr(rate, timeout=PATIENCE_S)
    for node in others:
        node.start()
    eventually(lambda: cluster.status()["catalog"]["halted"], "the catalog to halt")
    eventually(lambda: cluster.status()["shards"][sound]["healthy"], "the sound shard")
    assert cluster.status()["shards"][sound]["rows"] == len(ids)

    done = cluster.run("recover", "--yes", check=False)
    time.sleep(20 if lifetime == "expire_after" else 3)
    left = cluster.status()["shards"][sound]["rows"]
    assert left == len(ids), (
        f"the sound shard has {left} of its {len(ids)} rows. The plan was:\n{done.stdout}"
    )
