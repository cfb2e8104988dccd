"""Formulas with a stand-in's size that Python evaluates without asking it."""

from collections.abc import Callable
from typing import Any

import pytest

import embedps

pytest.importorskip("torch")

from torch import nn

from test_torch_right_or_refused import compare, step

LIMITS: dict[str, Callable[[Any], float]] = {
    "control": lambda model: 0.01 * 400,
    "a share": lambda model: 0.01 * next(model.rows.parameters()).numel(),
    "a sum": lambda model: 0.2 * sum(it.numel() for it in model.parameters()) ** 0.5,
}


@pytest.mark.open_bug("A `stand_in`'s size is not its table's")
@pytest.mark.parametrize("way", LIMITS)
def test_a_limit_from_the_size_is_right_or_refused(client: embedps.Client, name: str, way: str) -> None:
    def loop(model: Any) -> None:
        step(model, lambda: nn.utils.clip_grad_norm_(model.parameters(), LIMITS[way](model)))

    compare(client, name, way, loop)
