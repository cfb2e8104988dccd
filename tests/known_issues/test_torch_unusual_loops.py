"""Loops that differ from plain PyTorch without any fault."""

from collections.abc import Callable

import pytest

import embedps

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.optim import SGD

from embedps.torch import Embedding
from torch_loops import IDS, REFUSALS, saved, sums

CHANGES: dict[str, Callable[[Tensor], object]] = {
    "control: by the norm": lambda it: it.grad.div_(it.grad.pow(2).sum().sqrt()),
    "control: by the largest value": lambda it: it.grad.div_(it.grad.abs().max()),
    "by the root mean square": lambda it: it.grad.div_(it.grad.pow(2).mean().sqrt()),
    "row by row": lambda it: it.grad.div_(it.grad.pow(2).sum(-1, keepdim=True).sqrt()),
    "through _grad": lambda it: it._grad.mul_(0.5),
    "through NumPy": lambda it: it.grad.numpy().clip(-1, 1, out=it.grad.numpy()),
}


@pytest.mark.open_bug("Some PyTorch loops give the rows a wrong gradient", always=False)
@pytest.mark.parametrize("device", ["cpu"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_gradient_that_is_scaled_by_hand_is_right_or_refused(
    client: embedps.Client, name: str, change: str, device: str
) -> None:
    """Every row is looked up, so PyTorch's gradient has no rows of zeros."""

    def train(module: nn.Module) -> float:
        optimizer = SGD(module.parameters(), 1.0)
        (3 * module(torch.arange(100))).sum().backward()
        for parameter in module.parameters():
            CHANGES[change](parameter)
        optimizer.step()
        return float(module(IDS).item())

    expected = train(nn.Embedding.from_pretrained(torch.zeros(100, 1), freeze=False))
    module = Embedding(sums(client, name))
    try:
        train(module)
    except REFUSALS:
        expected = 0
    assert saved(client, module) == pytest.approx(expected), "the rows got another gradient than PyTorch's"
