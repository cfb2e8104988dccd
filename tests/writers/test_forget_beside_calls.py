"""`forget_writer` is right beside a `recover`, and beside other clients' calls for other names."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from network import Network
from test_tombstones import counts, held, train
from waiting import elapse


def test_a_forgotten_names_next_job_skips_no_batch(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=2, replicas=1)
    (first,), (second,) = cluster.replicas(0), cluster.replicas(1)
    train(cluster, "w", 5)
    old_disk = first.save_disk()
    first.start()
    cluster.wait_healthy()
    with cluster.connect() as operator, ThreadPoolExecutor() as pool:
        # The second shard fails between two of the call's rounds.
        operator.writers()
        first.pause()
        forgetting = pool.submit(operator.forget_writer, "w", 3 * PATIENCE_S)
        elapse(0.5, "the call's head start")
        second.kill()
        first.resume()
        elapse(2, "the time that the first shard is back")
        first.restore_disk(old_disk)
        first.start()
        elapse(2, "the time before the operator acts")
        cluster.run("recover", "--force", "0", "--yes", "--timeout", "10", check=False)
        with suppress(embedps.ShardUnavailable):
            operator.writers(3)
        second.start()
        forgetting.result()
        train(cluster, "w", 3)
        assert held(counts(operator)) == [8]


@pytest.mark.isolated
def test_ranks_that_forget_their_names_together_can_train(start_cluster: StartCluster) -> None:
    """The shards hear of the forgotten names from the catalog only after the ranks' first batches."""
    network, names = Network(), [f"rank-{rank}" for rank in range(16)]
    cluster = start_cluster(6, shards=2, prepare=network.attach)
    catalog = [cluster.node(address) for address in cluster.wait_settled()["catalog"]["replicas"]]
    assert any(cluster.leader(shard) not in catalog for shard in range(2))
    gradients = np.arange(32), np.ones((32, 1), np.float32)
    with ExitStack() as stack, ThreadPoolExecutor(len(names)) as pool:
        clients = [stack.enter_context(cluster.connect()) for _ in names]
        for client in clients:
            client.table("t", 1).push(*gradients).result(PATIENCE_S)
        network.cut(catalog)
        list(pool.map(embedps.Client.forget_writer, clients, names))
        ranks = [stack.enter_context(embedps.connect(cluster.address, PATIENCE_S, writer=it)) for it in names]
        for rank in ranks:
            rank.table("t").push(*gradients, batch=0).result(PATIENCE_S)
        network.heal()
        # It returns once every shard has the catalog's tables.
        clients[0].table("t").alter(wire="float32", timeout=PATIENCE_S)
        assert [rank.resume(rank.table("t")) for rank in ranks] == [1] * len(names)
