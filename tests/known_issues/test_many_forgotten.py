"""`recover` of a rolled-back catalog stops no writer that was never forgotten."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import PATIENCE_S, StartCluster
from test_recover_plans import shard_apart_from_the_catalog
from test_recovered_tables import recover_two_lines
from test_rollbacks import save
from test_tombstones import forget, position, train


@pytest.mark.open_bug("After 16,384 forgotten names, `recover` can block all writers", always=False)
@pytest.mark.parametrize("names", [pytest.param(100, id="control"), 16 << 10])
def test_a_writer_that_was_never_forgotten_resumes(start_cluster: StartCluster, names: int) -> None:
    cluster = start_cluster(6, shards=2)
    others = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))

    def forget_some(first: int) -> None:
        with cluster.connect() as client:
            for nth in range(first, names, 32):
                client.forget_writer(f"old{nth}", PATIENCE_S)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(forget_some, range(32)))
    train(cluster, "kept", 5)
    old_disks = save([node for node in cluster.nodes if node not in others])
    forget(cluster, "another")
    recover_two_lines(cluster, old_disks, shard, 0, [])
    assert position(cluster, "kept") == 5
