"""`recover --from` refuses an altered table, or a replay makes its shards exact."""

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from test_recover_from_snapshot import destroy, snapshot
from test_recover_plans import IDS, counts, shard_apart_from_the_catalog
from test_regrowth import MINUS_ONES


@pytest.mark.parametrize("altered", ["after_the_snapshot", "before_it"])
def test_a_replay_is_exact_unless_recover_has_objected(start_cluster: StartCluster, altered: str) -> None:
    """An operator adds clipping to a table, and a shard is later loaded from a snapshot."""
    cluster = start_cluster(6, shards=2)
    lost = cluster.replicas(shard_apart_from_the_catalog(cluster))

    def train(until: int) -> list[float]:
        with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
            table = counts(client)
            for batch in range(client.resume(table), until):
                table.push(IDS, MINUS_ONES, batch=batch)
            client.flush(PATIENCE_S)
            return list(np.unique(table.pull(IDS, PATIENCE_S)).tolist())

    def alter() -> None:
        with cluster.connect() as client:
            counts(client).alter(optimizer=embedps.SGD(lr=1.0, max_gradient=0.5))

    train(1)
    if altered == "before_it":
        alter()
    path = snapshot(cluster)
    train(3)
    if altered == "after_the_snapshot":
        alter()
    before = train(4)
    destroy(lost)
    done = cluster.run("recover", "--yes", "--from", path, check=False)
    if altered == "before_it":
        cluster.wait_healthy()
        assert train(4) == before
    else:
        assert done.returncode != 0
        assert "was altered since the snapshot" in done.stderr
        cluster.run("recover", "--yes", "--from", path, "--same-table", "counts")
