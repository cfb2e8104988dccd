"""A loop whose meaning shows in nothing that it does with a module or its stand-in."""

import pytest

import embedps

pytest.importorskip("torch")

from embedps.torch import Embedding, attach
from test_torch_optimizers import Custom, train
from torch_loops import right_or_refused, sums

pytestmark = [
    pytest.mark.open_bug("A factor within a `plain=True` step misses the rows"),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]


@pytest.mark.parametrize("factor", [1.0, 0.2], ids=["control", "a fifth"])
def test_a_factor_in_a_declared_step_reaches_the_rows(
    client: embedps.Client, name: str, factor: float
) -> None:
    module = Embedding(sums(client, name))
    optimizer = attach(Custom(module.parameters(), lambda p, *_: p.sub_(p.grad * factor)), plain=True)
    with right_or_refused(client, module, -5 * factor):
        train(optimizer, module, 1)
