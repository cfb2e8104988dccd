"""Suspicions about `embedps.torch` that proved true. Each test asserts the right behaviour, and fails today.

Cases named "control" lack the trigger, and pass. The tables have SGD with a rate of 1, so a row is minus the
sum of its gradients. Where refusing is as good as getting it right, a test accepts an error.
"""

from collections.abc import Iterator
from contextlib import suppress

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding

IDS = torch.tensor([7])
REFUSALS = (RuntimeError, TypeError, ValueError)


@pytest.mark.open_bug(
    "A `client.batch` block in a suspended generator numbers pushes that have no block", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "suspended"])
def test_a_push_without_a_block_takes_no_number_from_a_generator(
    cluster: Cluster, name: str, way: str
) -> None:
    """A loop over a generator is left early. A later push lacks a block, and must be refused.
    If it passes for batch 9, a restart skips the batches before that."""
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        module = Embedding(client.table(name, 1))

        def stream() -> Iterator[None]:
            with client.batch(9):
                yield

        next(batches := stream())
        if way == "control":
            list(batches)
        with suppress(ValueError):
            module(IDS).backward()
        assert client.resume(module.table) == 0
