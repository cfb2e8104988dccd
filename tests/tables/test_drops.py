"""A drop does not end too early, and is not allowed for the wrong table."""

from contextlib import suppress
from pathlib import Path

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
@pytest.mark.parametrize("is_paused", [False, True], ids=["control", "paused"])
def test_a_drop_raises_beside_a_shard_that_may_still_save_pushes(
    start_cluster: StartCluster, is_paused: bool
) -> None:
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
        with pytest.raises(embedps.ShardUnavailable):
            operator.drop_table("t", timeout=10)
        for node in apart:
            node.resume()
        assert not operator.tables(PATIENCE_S)


@pytest.mark.parametrize("way", ["control", "swapped in", "restored"])
def test_a_train_token_drops_no_table_that_no_follower_made(
    pair: Pair, follow: Follow, tmp_path: Path, way: str
) -> None:
    source, destination = pair
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    follower.kill()
    with destination.connect() as owner:
        owner.table("pretrained", 4, optimizer=embedps.SGD(0.0)).load(np.ones((9, 4)))
        name = "pretrained" if way == "control" else "t"
        if way == "restored":
            owner.rename_table("pretrained", "t", swap=True)
            owner.snapshot(tmp_path / "snapshot", tables=["t"]).result()
            owner.drop_table("t")
            owner.drop_table("pretrained")
            (follower := follow(source, destination)).wait_until_level()
            follower.kill()
            owner.restore(tmp_path / "snapshot")
        elif way == "swapped in":
            owner.rename_table("pretrained", "t", swap=True)
        with Holder(destination, "").connect() as job, suppress(embedps.Error):
            job.drop_table(name, PATIENCE_S)
        assert name in owner.tables()
