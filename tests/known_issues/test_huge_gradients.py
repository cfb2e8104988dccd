"""Adagrad's first step moves a weight by at most its learning rate, however large the gradient is."""

import numpy as np
import pytest

import embedps

LR = 0.1


@pytest.mark.open_bug("A gradient above about 2e19 can move a weight too far")
@pytest.mark.filterwarnings("ignore::embedps.HugeGradient")
@pytest.mark.parametrize("gradient", [1e25, 1e15], ids=["overflow", "control"])
def test_the_first_step_is_bounded_by_the_rate(client: embedps.Client, name: str, gradient: float) -> None:
    table = client.table(name, 1, optimizer=embedps.Adagrad(lr=LR), init=embedps.Zeros())
    table.push([7], np.float32([[gradient]])).result()
    assert abs(table.pull([7]).item()) <= 1.001 * LR
