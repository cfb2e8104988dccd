"""What a loop does by hand to some rows of a parameter is not done to all rows here, nor to none."""

import pytest

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding
from torch_loops import IDS, row
from torch_loops import counter as counter


@pytest.mark.parametrize(
    "change",
    [
        "grad[:5] = 0",
        "grad[5:] = 0",
        "grad.data[:5].zero_()",
        "grad[0].fill_(0)",
        "grad[5:].zero_()",
        "grad[:5] *= 0.1",
        "grad[:5].data.mul_(0.1)",
    ],
)
def test_a_change_to_the_gradient_of_some_rows_is_refused(counter: Embedding, change: str) -> None:
    optimizer = torch.optim.SGD(counter.parameters(), 1.0)
    counter(IDS).backward()
    with pytest.raises(RuntimeError, match="by index"):
        exec(change, {"grad": counter.stand_in.grad})
    with pytest.raises(RuntimeError, match="by index"):
        optimizer.step()
    assert row(counter) == 0


@pytest.mark.parametrize(
    ("change", "expected"),
    [("grad[:] = 0", 0), ("grad[...].div_(2)", -0.5), ("repr(grad[:5]), grad[5:].sum(), grad[0].item()", -1)],
)
def test_an_index_may_read_or_name_all_rows(counter: Embedding, change: str, expected: float) -> None:
    optimizer = torch.optim.SGD(counter.parameters(), 1.0)
    counter(IDS).backward()
    exec(change, {"grad": counter.stand_in.grad})
    optimizer.step()
    assert row(counter) == expected


def test_an_update_by_hand_from_autograd_grad_is_refused(counter: Embedding) -> None:
    """No pass reaches the parameters here, and the rows would never train."""
    with pytest.raises(RuntimeError, match="outside an optimizer's step"):
        for _ in range(2):
            (gradient,) = torch.autograd.grad(counter(IDS), [counter.stand_in])
            counter.stand_in.data.sub_(gradient)
