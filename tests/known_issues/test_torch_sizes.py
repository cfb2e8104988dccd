"""Formulas with a stand-in's size that Python evaluates without asking it, and that look like a log's."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest

import embedps

pytest.importorskip("torch")

from torch.optim import SGD

from test_torch_right_or_refused import LR, compare
from test_torch_unknown_sizes import BY_HAND, CLIPS, FROM_COUNTS, clipped_step, total, weight

pytestmark = pytest.mark.open_bug("A `stand_in`'s size is not its table's")

FROM_SHAPES: dict[str, Callable[[Any], float]] = {
    "the rows": lambda model: 0.04 * weight(model).shape[0],
    "the shape's product": lambda model: 0.01 * np.prod(weight(model).size()),
    "the shape's count": lambda model: 0.01 * weight(model).shape.numel(),
}
LIMITS = {"control": lambda model: 0.01 * 400, **FROM_COUNTS, **FROM_SHAPES}


@pytest.mark.parametrize("way", LIMITS)
@pytest.mark.parametrize("clip", CLIPS)
def test_a_limit_from_the_size_is_right_or_refused(
    client: embedps.Client, name: str, way: str, clip: Any
) -> None:
    compare(client, name, way, lambda model: clipped_step(model, LIMITS[way], clip, False))


@pytest.mark.parametrize("way", ["control", "a sum", "the rows"])
def test_a_limit_by_hand_from_an_early_count_or_a_shape_is_right_or_refused(
    client: embedps.Client, name: str, way: str
) -> None:
    clip, is_early = BY_HAND["a clamp"], way in FROM_COUNTS
    compare(client, name, way, lambda model: clipped_step(model, LIMITS[way], clip, is_early))


@pytest.mark.parametrize("way", ["control", "a dense rate", "a loss"])
def test_a_rate_or_a_loss_from_the_size_is_right_or_refused(
    client: embedps.Client, name: str, way: str
) -> None:
    def loop(model: Any) -> Any:
        rate, divisor = (total(model) if way == it else 401 for it in ("a dense rate", "a loss"))
        optimizer = SGD([{"params": [weight(model)]}, {"params": [model.bias], "lr": rate**-0.5}], LR)
        (model() / divisor).backward()
        optimizer.step()
        return model.bias.data

    compare(client, name, way, loop)
