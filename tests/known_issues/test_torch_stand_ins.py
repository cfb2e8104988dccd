"""Code that computes with the shape of a stand-in, which is not that of the rows."""

from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding
from torch_loops import IDS, right_or_refused, step, sums


@pytest.mark.open_bug("A `stand_in` has two shapes")
def test_an_optimizers_own_step_clips_the_rows_with_the_matrices(client: embedps.Client, name: str) -> None:
    class Clipping(SGD):
        def step(self, closure: Any = None) -> None:
            nn.utils.clip_grad_norm_([it for it in rows.parameters() if it.ndim >= 2], 1.0)
            super().step()

    rows = Embedding(sums(client, name))
    with right_or_refused(client, rows, -1):
        step(Clipping(rows.parameters(), 1.0), rows, 100)


@pytest.mark.open_bug("A `stand_in` has two shapes")
def test_a_gradient_can_be_divided_by_the_width(client: embedps.Client, name: str) -> None:
    rows = Embedding(sums(client, name, 4))
    optimizer = SGD(rows.parameters(), 1.0)
    rows(IDS).sum().backward()
    rows.stand_in.grad.div_(rows.stand_in.shape[-1])
    optimizer.step()
    client.flush(PATIENCE_S)
    assert rows(IDS).tolist() == [[-0.25] * 4]
