"""`recover --from` loads a shard whose last replica died during the restore of all tables."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cluster import PATIENCE_S, StartCluster, eventually
from snapshots import counts
from test_recover_from_snapshot import destroy, snapshot

ROWS = 400_000


@pytest.mark.open_bug("`recover --from` refuses a replica that died during a restore", always=False)
@pytest.mark.parametrize("dies_during", [pytest.param(False, id="control"), True])
def test_a_half_restored_replica_does_not_keep_the_snapshot_out(
    start_cluster: StartCluster, dies_during: bool
) -> None:
    cluster = start_cluster(4, shards=1)
    cluster.wait_settled()
    away = next(it for it in cluster.replicas(0) if it is not cluster.leader(0))
    others = [it for it in cluster.replicas(0) if it is not away]

    def applied() -> int:
        members = cluster.status()["shards"][0]["members"]
        return int(next(it["applied"] for it in members if it["node"] == away.address))

    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        client.table("t", 32).load(np.ones((ROWS, 32), np.float32))
        path = snapshot(cluster)
        cluster.verify()
        before = applied()
        if not dies_during:
            away.kill()
        restoring = pool.submit(client.restore, path)
        if dies_during:
            while applied() < before + 3 and not restoring.done():
                pass
            away.kill()
        restoring.result(PATIENCE_S)
    destroy(others)
    away.start()
    eventually(lambda: "embedps recover" in str(cluster.status().get("problems")), "the advice to recover")
    cluster.run("recover", "--yes", "--from", path, "--same-table", "t")
    with cluster.connect() as client:
        assert counts(client.table("t"), ids=np.arange(0, ROWS, 7)) == {1}
