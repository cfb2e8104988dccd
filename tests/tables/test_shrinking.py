"""A large table reaches a lower `max_rows` in steps, while it is trained and its nodes fail."""

import numpy as np

import embedps
from cluster import PATIENCE_S, StartCluster, eventually
from test_backups import IDS, count


def test_a_large_table_shrinks_through_the_loss_of_its_leader(start_cluster: StartCluster) -> None:
    cluster = start_cluster(shards=1)
    with cluster.connect() as client:
        table = client.table("t", 1, lifetime=embedps.Lifetime(max_rows=2_000_000))
        for ids in np.array_split(np.arange(1_000_000), 10):
            count(table, ids).result(PATIENCE_S)
        count(table).result(PATIENCE_S)
        table.alter(lifetime=embedps.Lifetime(max_rows=20_000))
        count(table).result(PATIENCE_S)
        eventually(lambda: table.stats()["evicted"] > 0, "the first step")
        leader = cluster.leader(0)
        leader.kill()
        count(table).result(PATIENCE_S)
        leader.start()
        eventually(lambda: table.stats()["rows"] <= 20_000, "the last step")
        stats = table.stats()
        assert (stats["rows"], stats["evicted"]) == (20_000, 980_000)
        assert (table.pull(IDS, PATIENCE_S) == 4).all()
    cluster.wait_settled()
    cluster.verify()
