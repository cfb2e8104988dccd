"""Passes and steps that have raised half way."""

from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch

from test_torch_changed_buffers import Counter, FailsOnce, assert_not_repeated
from test_torch_inner_steps import half_a_step
from torch_loops import saved, sums


@pytest.mark.open_bug("A repeated batch can count twice in a large buffer")
def test_a_batch_counts_once_in_a_large_buffer(client: embedps.Client, name: str) -> None:
    assert_not_repeated(FailsOnce(sums(client, name), Counter(torch.zeros(100_000))))


@pytest.mark.open_bug("A writer cannot skip a batch after half of its step")
def test_a_writer_can_skip_a_batch_after_half_a_step(cluster: Cluster, name: str, tmp_path: Path) -> None:
    failure = None
    try:
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as writer:
            model, train = half_a_step(writer, name, tmp_path)
            model[0].table.push([], torch.zeros(0, 1).numpy(), batch=1)
            train(2)
            assert saved(writer, model[1], 8) == -2
    except (ValueError, embedps.PushError) as error:
        failure = error
    assert failure is None
