"""The training cluster is down, so its copy is made trainable and trained. Then it returns."""

import time

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster
from test_follow import IDS, Follow, count_up, follow

__all__ = ["follow"]  # a fixture


@pytest.mark.open_bug(
    "A follower wipes a copy that was made trainable during its source's outage", always=False
)
@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("by", ["clone", "alter"], ids=["control", "altered"])
def test_a_follower_spares_a_copy_that_was_made_trainable(
    start_cluster: StartCluster, follow: Follow, by: str, restarts: bool
) -> None:
    """The control gives the copy the same optimizer by a clone and a swap."""
    source, destination = start_cluster(), start_cluster(1, replicas=1)
    count_up(source)
    (follower := follow(source, destination)).wait_until_level()
    for node in source.nodes:
        node.kill()
    if restarts:
        follower.kill()
    with destination.connect() as client:
        optimizer, ids = embedps.SGD(lr=1.0), np.arange(2 * len(IDS))
        if by == "alter":
            client.table("t").alter(optimizer=optimizer)
        else:
            client.clone_table("t", "old", optimizer=optimizer)
            client.rename_table("old", "t", swap=True)
        table = client.table("t")
        table.push(ids, np.full((len(ids), 4), -10, np.float32)).result(PATIENCE_S)
        trained = table.pull(ids)
        time.sleep(3)
        source.start()
        source.wait_healthy()
        if restarts:
            follow(source, destination)
        time.sleep(8)
        lost = (table.pull(ids) != trained).any(axis=1).sum()
        assert not lost, f"without --overwrite, {lost} rows of a trainable table have lost their push"
