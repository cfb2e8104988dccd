"""Drops that end too early, or that are allowed for the wrong table."""

from contextlib import suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from network import Network
from test_follow import Follow, count_up, follow
from test_follow_mistakes import Pair, pair
from test_recover_plans import shard_apart_from_the_catalog
from token_holders import IDS, Holder, failure

__all__ = ["follow", "pair"]  # fixtures


@pytest.mark.isolated
@pytest.mark.open_bug("A drop can return while a shard still serves the table", always=False)
@pytest.mark.parametrize("is_paused", [False, True], ids=["control", "paused"])
def test_no_push_is_saved_after_a_drop_has_returned(start_cluster: StartCluster, is_paused: bool) -> None:
    """The shard is cut off from the catalog. The pause stands for any cause of its silence."""
    network = Network()
    cluster = start_cluster(6, shards=2, prepare=network.attach)
    apart = cluster.replicas(shard := shard_apart_from_the_catalog(cluster))
    with cluster.connect() as operator, suppress(embedps.PushError), cluster.connect() as worker:
        table = worker.table("t", 1)
        ids = IDS[table.shard_of(IDS) == shard]
        assert failure(table, ids) is None
        network.cut(apart)
        operator.tables(PATIENCE_S)
        for node in apart if is_paused else []:
            node.pause()
        try:
            operator.drop_table("t", timeout=10)
        except embedps.ShardUnavailable:
            return
        finally:
            for node in apart:
                node.resume()
        with suppress(embedps.TableNotFound):
            assert failure(table, ids), f"a push is saved, and a pull has {table.pull(ids[:1], PATIENCE_S)}"


@pytest.mark.open_bug("A train token can drop a frozen table that has taken a copy's place")
@pytest.mark.parametrize("swaps", [False, True], ids=["control", "swapped in"])
def test_a_train_token_drops_no_table_that_no_follower_made(pair: Pair, follow: Follow, swaps: bool) -> None:
    source, destination = pair
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    follower.kill()
    with destination.connect() as owner:
        owner.table("pretrained", 4, optimizer=embedps.SGD(0.0)).load(np.ones((9, 4)))
        name = owner.rename_table("pretrained", "t", swap=True).name if swaps else "pretrained"
        with Holder(destination, "").connect() as job, suppress(embedps.Error):
            job.drop_table(name, PATIENCE_S)
        assert name in owner.tables()
