"""Loops that the PyTorch layer neither trains rightly nor refuses."""

from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD, AdamW

from embedps.torch import Embedding, TrainPipeline
from test_torch_dimensions import groups
from test_torch_dimensions import model as model
from torch_loops import IDS, right_or_refused, saved, step, sums


class InTurn:
    def __init__(self, *parts: SGD) -> None:
        self.parts, self.param_groups = parts, [group for it in parts for group in it.param_groups]

    def step(self) -> None:
        for part in self.parts:
            part.step()

    def zero_grad(self) -> None:
        for part in self.parts:
            part.zero_grad()


@pytest.mark.open_bug("A pipeline can step the dense layers twice", always=False)
def test_dense_layers_that_step_first_count_a_batch_once(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        rows, dense = Embedding(sums(client, "t"), timeout=1), nn.Parameter(torch.zeros(1))
        pipeline = TrainPipeline(
            rows,
            InTurn(SGD([dense], 1), SGD(rows.parameters(), 1)),
            "cpu",
            depth=8,
            ids=lambda it: {rows: it},
            custom_model_fwd=lambda it: (rows(it) + dense, None),
        )
        batches, steps = (IDS.clone() for _ in range(7)), 1
        pipeline.progress(batches)
        client.flush(PATIENCE_S)
        cluster.nodes[0].pause()
        while steps < 7:
            try:
                pipeline.progress(batches)
                steps += 1
            except embedps.ShardUnavailable:
                cluster.nodes[0].resume()
        assert (saved(client, rows), dense.item()) == (-7, -7)


@pytest.mark.open_bug("An optimizer state of 0.3.0 can make the rows' rate jump")
def test_old_groups_that_were_saved_at_a_rate_of_zero_keep_the_rows_rate(model: Any) -> None:
    old, changed = AdamW(groups(model, True)), groups(model, False)
    for group in old.param_groups:
        group["lr"] = 0
    changed[0]["lr"] *= 0.2
    (new := AdamW(changed)).load_state_dict(old.state_dict())
    new.param_groups[0]["lr"], new.param_groups[1]["lr"] = 0.01, 0.02
    with right_or_refused(embedps.Client(model[0].table._connection), model[0], -1):
        step(new, model[0])


@pytest.mark.open_bug("Some changes to a gradient by hand leave the rows untrained")
def test_a_centred_square_is_not_taken_for_a_cleared_gradient(client: embedps.Client, name: str) -> None:
    rows = Embedding(sums(client, name, 2))
    optimizer = SGD(rows.parameters(), 1)
    (rows(IDS) * torch.tensor([1.0, 3.0])).sum().backward()
    square = rows.stand_in.grad**2
    with pytest.raises(RuntimeError):
        rows.stand_in.grad = square - square.mean(-1, keepdim=True)
    optimizer.zero_grad()
