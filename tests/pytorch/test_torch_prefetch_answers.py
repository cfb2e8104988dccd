"""With `prefetch` a loop gets its own batch's rows, at most one step older, and hears of every loss."""

import warnings
from collections.abc import Iterator
from concurrent.futures import wait
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pytest.importorskip("torch")

import torch
from torch.optim import SGD

from embedps.torch import Embedding, EmbeddingBagCollection, prefetch
from test_rollbacks import reboot_onto, save
from torch_loops import IDS, pushing, saved, sums
from torch_loops import counter as counter


def test_rows_lack_one_step_however_many_a_batch_takes(client: embedps.Client, counter: Embedding) -> None:
    optimizer, steps = SGD(counter.parameters(), 1.0), 0
    for batch in prefetch([IDS.repeat(8) for _ in range(3)], lambda it: {counter: it}):
        for ids in batch.split(1)[:3]:
            optimizer.zero_grad()
            (row := counter(ids)).backward()
            assert steps + row.item() <= 1
            optimizer.step()
            steps += 1
            client.flush(PATIENCE_S)
            with torch.no_grad():
                assert counter(ids).item() == -steps


@pytest.mark.parametrize("reused", ["lengths", "weights"])
def test_any_reused_part_of_a_jagged_tensor_is_refused(
    client: embedps.Client, name: str, reused: str
) -> None:
    torchrec = pytest.importorskip("torchrec")
    bags = EmbeddingBagCollection({"f": sums(client, name)})

    def loader() -> Iterator[Any]:
        buffers: dict[str, torch.Tensor] = {}
        for nth in 1, 2:
            parts = {"lengths": torch.tensor([nth, 3 - nth]), "weights": torch.full([3], float(nth))}
            parts[reused] = buffers.setdefault(reused, parts[reused].clone()).copy_(parts[reused])
            yield torchrec.KeyedJaggedTensor(["f"], torch.arange(3), **parts)

    with pytest.raises(ValueError, match="overwritten"):
        next(prefetch(loader(), lambda it: {bags: it}))


def test_a_loss_that_a_pull_in_the_background_finds_is_raised(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, shards=1)
    with cluster.connect() as client:
        module = pushing(sums(client, "t"), timeout=PATIENCE_S)
        module(IDS).backward()
        client.flush(PATIENCE_S)
        disks = save(cluster.nodes)
        module(IDS).backward()
        assert saved(client, module) == -2
        reboot_onto(disks)
        cluster.run("recover", "--force", "all", "--yes")
        cluster.wait_healthy()
        with warnings.catch_warnings(), pytest.raises(embedps.PushesLost):
            warnings.simplefilter("error", embedps.PushesLost)
            for ids in prefetch([IDS], lambda it: {module: it}):
                assert module._link.prefetched is not None
                wait([module._link.prefetched._pull])
                module(ids)
