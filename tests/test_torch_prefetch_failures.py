"""A prefetch that cannot deliver holds up no lookup: that then pulls by itself."""

import time

import pytest

import embedps
from cluster import StartCluster

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding, prefetch
from test_torch_flushes import IDS, saved


@pytest.mark.parametrize("way", ["control", "prefetch"])
def test_a_lookup_works_again_when_the_outage_is_over(start_cluster: StartCluster, way: str) -> None:
    """The pull of `prefetch` times out during an outage, and the batch's lookup raises `ShardUnavailable`.
    Once the shard serves again, another try of that lookup must get its rows."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        module = Embedding(client.table("t", 1), timeout=2)
        cluster.nodes[0].pause()
        for batch in [IDS] if way == "control" else prefetch([IDS], lambda batch: {module: batch}):
            with pytest.raises(embedps.ShardUnavailable):
                module(batch)
            cluster.nodes[0].resume()
            assert saved(client, module) == 0
            assert module(batch).item() == 0


@pytest.mark.parametrize("way", ["control", "prefetch"])
def test_a_child_that_is_forked_in_a_prefetch_loop_can_look_up(start_cluster: StartCluster, way: str) -> None:
    """A child, such as a `DataLoader`'s worker, is forked while the batch's pull is under way.
    It is promised to work on as a new worker, so its lookup must return."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        module = Embedding(client.table("t", 1))
        child = torch.multiprocessing.get_context("fork").Process(target=module, args=[IDS])
        cluster.nodes[0].pause()
        for _ in [IDS] if way == "control" else prefetch([IDS], lambda batch: {module: batch}):
            time.sleep(0.5)
            child.start()
            cluster.nodes[0].resume()
            module(IDS)
        child.join(40)
        code = child.exitcode
        child.kill()
        assert code == 0, "the child still waits"


def test_one_failed_prefetch_fails_one_lookup_however_many_modules_share_it(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        modules = [Embedding(client.table(name, 1), timeout=2) for name in "ab"]
        cluster.nodes[0].pause()
        for batch in prefetch([IDS], lambda batch: dict.fromkeys(modules, batch)):
            with pytest.raises(embedps.ShardUnavailable):
                modules[0](batch)
            cluster.nodes[0].resume()
            assert saved(client, modules[0]) == 0
            assert [module(batch).item() for module in modules] == [0, 0]
