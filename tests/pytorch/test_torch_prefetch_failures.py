"""A prefetch that cannot deliver holds up no lookup, and its rows serve only the batch that they are for."""

from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from load import STALENESS_S
from waiting import elapse

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding, prefetch
from torch_loops import IDS, REFUSALS, pushing, saved, sums
from torch_loops import pusher as pusher


@pytest.mark.parametrize("way", ["control", "prefetch"])
def test_a_lookup_works_again_when_the_outage_is_over(start_cluster: StartCluster, way: str) -> None:
    """The pull of `prefetch` times out during an outage, and the batch's lookup raises `ShardUnavailable`.
    Once the shard serves again, another try of that lookup must get its rows."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client:
        module = pushing(sums(client, "t"), timeout=2)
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
        module = pushing(sums(client, "t"))
        child = torch.multiprocessing.get_context("fork").Process(target=module, args=[IDS])
        cluster.nodes[0].pause()
        for _ in [IDS] if way == "control" else prefetch([IDS], lambda batch: {module: batch}):
            elapse(0.5, "the time that the pull has been under way")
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
        modules = [pushing(sums(client, name), timeout=2) for name in "ab"]
        cluster.nodes[0].pause()
        for batch in prefetch([IDS], lambda batch: dict.fromkeys(modules, batch)):
            with pytest.raises(embedps.ShardUnavailable):
                modules[0](batch)
            cluster.nodes[0].resume()
            assert saved(client, modules[0]) == 0
            assert [module(batch).item() for module in modules] == [0, 0]


@pytest.mark.parametrize("way", ["control", "the iterator is kept"])
def test_lookups_after_training_are_fresh(client: embedps.Client, pusher: Embedding, way: str) -> None:
    """Training takes three batches from `prefetch` with `next`, flushes, and then evaluates.
    That lookup must hold all of the client's acknowledged pushes."""
    batches = prefetch([IDS] * 10, lambda batch: {pusher: batch})
    for _ in range(3):
        pusher(next(batches)).backward()
    if way == "control":
        del batches
    assert saved(client, pusher) == -3
    elapse(5 * STALENESS_S, "the bound on a pull's staleness")
    with torch.no_grad():
        assert pusher.eval()(IDS).item() == -3


@pytest.mark.parametrize("way", ["control", "prefetch"])
def test_prefetch_serves_a_loader_that_fills_one_buffer_again(
    client: embedps.Client, pusher: Embedding, way: str
) -> None:
    """The loader yields the same tensor each time, with the next batch's IDs in it.
    Each batch must be trained on once, as without `prefetch`, or the loop must be refused."""
    buffer = torch.zeros(1, dtype=torch.int64)
    batches = (buffer.fill_(row) for row in range(4))
    expected = [-1] * 4
    try:
        for batch in batches if way == "control" else prefetch(batches, lambda batch: {pusher: batch}):
            pusher(batch).backward()
    except REFUSALS:
        expected = [0] * 4
    assert [saved(client, pusher, row) for row in range(4)] == expected


def test_a_loop_that_stands_still_gives_no_old_rows_without_end(
    client: embedps.Client, pusher: Embedding
) -> None:
    batches = prefetch([IDS] * 3, lambda batch: {pusher: batch})
    pusher(next(batches)).backward()
    client.flush(PATIENCE_S)
    with torch.no_grad():
        assert pusher(IDS).item() == -1
    assert [pusher(IDS).item() for _ in range(10)][-1] == -1


def test_no_prefetched_row_outlasts_a_restore(
    client: embedps.Client, pusher: Embedding, name: str, tmp_path: Path
) -> None:
    client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
    pusher(IDS).backward()
    client.flush(PATIENCE_S)
    for step, batch in enumerate(prefetch([IDS] * 3, lambda batch: {pusher: batch})):
        assert pusher(batch).item() == (0 if step else -1)
        if step == 0:
            client.restore(tmp_path)


def test_no_prefetched_row_outlasts_the_news_of_another_clients_restore(
    cluster: Cluster, client: embedps.Client, pusher: Embedding, name: str, tmp_path: Path
) -> None:
    client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
    pusher(IDS).backward()
    client.flush(PATIENCE_S)
    for batch in prefetch([IDS], lambda batch: {pusher: batch}):
        assert pusher(batch).item() == -1
        with cluster.connect() as other:
            other.restore(tmp_path)
        assert pusher.table.pull([7], PATIENCE_S).item() == 0
        assert pusher(batch).item() == 0


@pytest.mark.parametrize("reused", ["nothing", "an array of IDs", "the labels", "the dict"])
def test_prefetch_refuses_other_ways_to_overwrite_a_batch(pusher: Embedding, reused: str) -> None:
    array, labels, slices, one = np.zeros(1, np.int64), torch.zeros(1), torch.zeros(4, 1), dict[str, Any]()

    def make(row: int) -> dict[str, Any]:
        array[:], batch = row, one if reused == "the dict" else {}
        batch["ids"] = torch.from_numpy(array if reused == "an array of IDs" else array.copy())
        batch["labels"] = (labels if reused == "the labels" else slices[row]).fill_(row)
        return batch

    with nullcontext() if reused == "nothing" else pytest.raises(ValueError, match="overwritten"):
        for row, batch in enumerate(prefetch(map(make, range(4)), lambda batch: {pusher: batch["ids"]})):
            assert batch["ids"].item() == batch["labels"].item() == row


@pytest.mark.parametrize("wrap", [np.asarray, torch.from_numpy], ids=["an array", "a tensor"])
def test_prefetch_refuses_an_overwritten_batch_whose_ids_are_computed(pusher: Embedding, wrap: Any) -> None:
    array = np.zeros(1, np.int64)
    batches = (wrap(np.add(array, 1, out=array)) for _ in range(4))
    with pytest.raises(ValueError, match="overwritten"):
        next(prefetch(batches, lambda batch: {pusher: torch.as_tensor(batch) % 100}))


def test_a_loop_may_change_a_batch_that_comes_again(client: embedps.Client, pusher: Embedding) -> None:
    one = {"ids": IDS, "features": torch.ones(2), "labels": torch.ones(2, dtype=torch.bfloat16)}
    for batch in prefetch([one] * 4, lambda batch: {pusher: batch["ids"]}):
        batch["features"].relu_()
        batch["labels"] = batch["labels"].clone()
        pusher(batch["ids"]).backward()
    assert saved(client, pusher) == -4


@pytest.mark.parametrize("first_change", [1, 3])
def test_prefetch_notices_a_write_to_the_end_of_a_large_array(pusher: Embedding, first_change: int) -> None:
    labels = np.zeros(5000)

    def make(step: int) -> Any:
        labels[-1] = step >= first_change
        return IDS.clone(), labels

    with pytest.raises(ValueError, match="overwritten"):
        list(prefetch(map(make, range(5)), lambda batch: {pusher: batch[0]}))


@pytest.mark.parametrize("way", ["an attribute", "a window that moves on"])
def test_prefetch_notices_a_write_to_any_array_of_a_batch(pusher: Embedding, way: str) -> None:
    labels = np.zeros(5000)

    def make(step: int) -> Any:
        labels[-1] = step >= 3
        return IDS.clone(), SimpleNamespace(labels=labels) if way == "an attribute" else labels[step:]

    with pytest.raises(ValueError, match="overwritten"):
        list(prefetch(map(make, range(5)), lambda batch: {pusher: batch[0]}))


class Slotted:
    __slots__ = ("__labels", "unset")

    def __init__(self, labels: Any) -> None:
        self.__labels = labels


class Heir(Slotted):
    """Its slots are its base's."""


@pytest.mark.parametrize("is_reused", [False, True], ids=["control", "reused"])
@pytest.mark.parametrize("way", ["a slot", "a list", "a dict in a slot", "a ring", "beside the data set"])
def test_prefetch_looks_into_slots_and_into_attributes_that_are_containers(
    pusher: Embedding, way: str, is_reused: bool
) -> None:
    buffer, visits = torch.zeros(3), torch.zeros(5000)
    data_set = list(visits)

    def make(step: int) -> Any:
        labels = (buffer if is_reused else buffer.clone()).fill_(step)
        # No part of a batch.
        visits[step] += 1
        ring: list[Any] = [labels]
        ring.append(ring)
        return {
            "a slot": Slotted(labels),
            "a list": SimpleNamespace(labels=[labels]),
            "a dict in a slot": Heir({"tasks": (labels.numpy(),)}),
            "a ring": SimpleNamespace(ring=ring),
            "beside the data set": SimpleNamespace(source=data_set, labels=[labels]),
        }[way]

    with pytest.raises(ValueError, match="overwritten") if is_reused else nullcontext():
        list(prefetch(map(make, range(5)), lambda _: {pusher: IDS.clone()}))


def test_windows_may_overlap_while_the_loader_writes_beyond_them(pusher: Embedding) -> None:
    stream = torch.zeros(8, dtype=torch.int64)

    def make(step: int) -> Any:
        stream[step + 2] = step
        return stream[step : step + 3]

    assert [it[-1] for it in prefetch(map(make, range(5)), lambda batch: {pusher: batch})] == [*range(5)]


@pytest.mark.parametrize("holds_ids", [True, False])
def test_prefetch_refuses_a_loader_that_begins_to_overwrite_the_ends_of_batches(
    pusher: Embedding, holds_ids: bool
) -> None:
    def batches() -> Iterator[torch.Tensor]:
        buffer = np.zeros(5000, np.int64)
        for nth in range(6):
            buffer[-1] = nth
            yield torch.from_numpy(buffer.copy() if nth < 4 else buffer)

    with pytest.raises(ValueError, match="overwritten"):
        for _ in prefetch(batches(), lambda it: {pusher: it if holds_ids else torch.tensor([1])}):
            pass


def test_a_prefetch_that_has_raised_does_not_pass_for_a_whole_epoch(pusher: Embedding) -> None:
    batches = prefetch([IDS, None, IDS], lambda ids: {pusher: ids + 0})
    with pytest.raises(TypeError):
        list(batches)
    with pytest.raises(embedps.Error, match="call prefetch again"):
        list(batches)
