"""The pushes that PyTorch makes are a writer's batches too."""

import time
from collections.abc import Iterator
from contextlib import nullcontext, suppress

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually
from load import STALENESS_S
from test_writers import writer
from waiting import elapse

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding, _devices, accumulate, prefetch
from torch_loops import IDS, pushing, sums


@pytest.mark.parametrize("way", ["backward", "prefetch", "accumulate", "step"])
def test_batches_count_once_from_backward(
    cluster: Cluster, name: str, way: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A thread that sends is then still at work when the next batch has begun.
    wait = _devices.Download.wait
    monkeypatch.setattr(_devices.Download, "wait", lambda self: elapse(0.05, "a slow device") or wait(self))
    for batches in range(3), range(1, 5):
        with writer(cluster, name) as worker:
            module = Embedding(sums(worker, name), push_on_backward=way != "step")
            optimizer = torch.optim.SGD(module.parameters(), lr=1.0) if way == "step" else None
            for batch in prefetch(batches, lambda _, it=module: {it: IDS}) if way == "prefetch" else batches:  # type: ignore[misc]
                with worker.batch(batch), accumulate(module) if way == "accumulate" else nullcontext():
                    (10**batch * module(IDS)).sum().backward()
                    if optimizer is not None:
                        optimizer.step()
                        optimizer.zero_grad()
            assert worker.resume(module.table) == batches.stop, "the batches have lost their numbers"
    elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
    with cluster.connect() as client:
        assert client.table(name).pull([7]).item() == -11111, "a batch does not count once"


def test_a_loop_that_never_flushes_learns_that_it_is_fenced(cluster: Cluster, name: str) -> None:
    with pytest.raises(embedps.Fenced), writer(cluster, name) as old:
        module, deadline, batch = pushing(sums(old, name)), time.monotonic() + PATIENCE_S, 0
        writer(cluster, name).close()
        while time.monotonic() < deadline:
            with old.batch(batch := batch + 1):
                module(IDS).sum().backward()
        pytest.fail("it trains on")


def test_a_resume_answers_for_the_batches_that_failed_before_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with writer(cluster, "w") as worker:
        module = pushing(sums(worker, "t", 1024))
        with worker.batch(0):
            # The pulls are small, and the one push is too large for the node.
            loss = module(IDS).sum()
            for start in range(0, 8000, 100):
                loss = loss + module(torch.arange(100) + start + 1000).sum()
            loss.backward()
        eventually(lambda: worker.stats()["unacknowledged_pushes"] == 0, "the refusal")
        assert worker.resume(module.table) == 0
        with worker.batch(0):
            module(IDS).sum().backward()
        worker.flush()
        assert np.all(module.table.pull([7]) == -1)


@pytest.mark.parametrize("way", ["control", "suspended"])
def test_a_push_without_a_block_takes_no_number_from_a_generator(
    cluster: Cluster, name: str, way: str
) -> None:
    """A loop over a generator is left early. A later push lacks a block, and must be refused.
    If it passes for batch 9, a restart skips the batches before that."""
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        module = pushing(sums(client, name))

        def stream() -> Iterator[None]:
            with client.batch(9):
                yield

        next(batches := stream())
        if way == "control":
            list(batches)
        with suppress(ValueError):
            module(IDS).backward()
        assert client.resume(module.table) == 0
