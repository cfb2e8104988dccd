"""What a loop does by hand to some rows of a parameter is not done to all rows here, nor to none."""

import copy
import io
from collections.abc import Callable
from contextlib import nullcontext
from typing import Any

import pytest

pytest.importorskip("torch")

import torch
from torch import Tensor
from torch.optim import SGD

from embedps.torch import Embedding
from torch_loops import IDS, row, step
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
        "for each in grad: each.div_(each.norm() + 1)",
        "grad.narrow(0, 0, 1).zero_()",
        "grad.chunk(2)[0].mul_(0.1)",
        "grad[:5].data.mul_(0.1)",
        "repr(grad[:5])",
        "grad[5:].sum()",
        "grad[0].item()",
    ],
)
def test_a_use_of_the_gradient_of_some_rows_is_refused(counter: Embedding, change: str) -> None:
    optimizer = torch.optim.SGD(counter.parameters(), 1.0)
    counter(IDS).backward()
    with pytest.raises(RuntimeError, match="cannot be given to"):
        exec(change, {"grad": counter.stand_in.grad})
    with pytest.raises(RuntimeError, match="until zero_grad"):
        optimizer.step()
    assert row(counter) == 0


@pytest.mark.parametrize(
    ("change", "expected"),
    [("grad[:] = 0", 0), ("grad[...].div_(2)", -0.5)],
)
def test_an_index_may_name_all_rows(counter: Embedding, change: str, expected: float) -> None:
    optimizer = torch.optim.SGD(counter.parameters(), 1.0)
    counter(IDS).backward()
    exec(change, {"grad": counter.stand_in.grad})
    optimizer.step()
    assert row(counter) == expected


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ("grad.div_(grad.pow(2).sum().sqrt())", -0.1),
        ("grad.div_(torch.sum(grad.data ** 2) ** 0.5)", -0.1),
        ("parameter._grad.mul_(0.5)", -1.5),
        ("parameter._grad = None", 0),
        ("parameter.grad.data /= 2", -1.5),
        ("grad.fill_(0)", 0),
        ("grad.fill_(1)", None),
        ("grad.div_(grad.pow(2).mean().sqrt())", None),
        ("grad.div_((grad ** 2).max().sqrt())", -1),
        ("grad.div_(torch.square(grad).sum(-1, keepdim=True).sqrt())", None),
        ("grad.div_(torch._foreach_pow([grad], 2)[0].sqrt())", None),
        ("grad.div_(grad.norm() / grad.numel() ** 0.5)", None),
        ("grad.div_(grad.norm() / parameter.numel() ** 0.5)", None),
        ("grad.numpy().clip(-1, 1, out=grad.numpy())", None),
    ],
)
def test_a_scaling_by_hand_is_right_or_refused(
    counter: Embedding, change: str, expected: float | None
) -> None:
    optimizer = torch.optim.SGD(counter.cpu().parameters(), 1.0)
    (3 * counter(torch.arange(100, device="cpu"))).sum().backward()
    refused = pytest.raises(RuntimeError, match="stand_in")
    with refused if expected is None else nullcontext():
        exec(change, {"torch": torch, "parameter": counter.stand_in, "grad": counter.stand_in.grad})
        optimizer.step()
    assert row(counter) == pytest.approx(expected or 0)


def test_an_update_by_hand_from_autograd_grad_is_refused(counter: Embedding) -> None:
    """No pass reaches the parameters here, and the rows would never train."""
    with pytest.raises(RuntimeError, match="grad cannot be used on the stand_in"):
        for _ in range(2):
            (gradient,) = torch.autograd.grad(counter(IDS), [counter.stand_in])
            counter.stand_in.data.sub_(gradient)


@pytest.mark.parametrize("keep", [copy.deepcopy, lambda it: torch.save(it, io.BytesIO())])
def test_a_squared_gradient_cannot_be_kept(counter: Embedding, keep: Callable[[Tensor], Any]) -> None:
    step(optimizer := SGD(counter.parameters(), 1.0), counter)
    with pytest.raises(RuntimeError, match="stand_in"):
        keep(counter.stand_in.grad.detach() ** 2)
    step(optimizer, counter)
    assert row(counter) == -2


@pytest.mark.parametrize(
    "change",
    [
        "p.grad = grad - grad.mean(-1, keepdim=True)",
        "p.grad = grad.where(grad.abs() < 2, 0)",
        "square = grad**2; p.grad = square - square.mean(-1, keepdim=True)",
        "p.grad = None; p.grad = 0.5 * grad",
        "copy = grad.clone(); p.grad = None; p.grad = copy - copy.mean()",
        "p.grad = None; rows(ids).sum().backward(); p.grad.mul_(grad.norm())",
    ],
)
def test_a_computed_gradient_that_comes_to_zero_is_refused(counter: Embedding, change: str) -> None:
    optimizer, p, ids = SGD(counter.parameters(), 1.0), counter.stand_in, torch.arange(100)
    counter(ids).sum().backward()
    with pytest.raises(RuntimeError, match=r"cannot be given to|are gone"):
        exec(change, {"p": p, "grad": p.grad, "rows": counter, "ids": ids})
    is_cleared = change.endswith(("0.5 * grad", "copy.mean()"))
    assert (p.grad is None) == is_cleared
    with nullcontext() if is_cleared else pytest.raises(RuntimeError, match="until zero_grad"):
        optimizer.step()
    assert row(counter) == 0
    step(optimizer, counter)
    assert row(counter) == -1


def test_zeros_clear_a_gradient_that_was_logged_or_clipped(counter: Embedding) -> None:
    optimizer, p = SGD(counter.parameters(), 1.0), counter.stand_in
    for is_skipped in False, True, False:
        counter(IDS).backward()
        torch.nn.utils.clip_grad_norm_([p], 10)
        assert p.grad.isfinite().all()
        if not is_skipped:
            p.grad.abs().max()
            optimizer.step()
            p.grad.abs().max()
        p.grad = torch.zeros_like(p.grad)
    assert row(counter) == -2


def test_a_mask_in_the_shape_of_the_parameter_is_refused(counter: Embedding) -> None:
    optimizer, mask = SGD(counter.parameters(), 1.0), torch.ones_like(counter.stand_in)
    mask[0] = 0
    counter(IDS).backward()
    for call in lambda: counter.stand_in.grad.mul_(mask), optimizer.step:
        with pytest.raises(RuntimeError, match="such as a mask"):
            call()


def test_an_update_by_hand_of_many_tensors_at_once_is_refused(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    counter(IDS).backward()
    with torch.no_grad(), pytest.raises(RuntimeError, match="_foreach_add_ cannot be used"):
        torch._foreach_add_([counter.stand_in], [counter.stand_in.grad], alpha=-1)
    with pytest.raises(RuntimeError, match="until zero_grad"):
        optimizer.step()
    assert row(counter) == 0


def test_a_pass_from_the_stand_in_is_refused(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    with pytest.raises(RuntimeError, match="backward cannot be used"):
        torch.autograd.backward([counter.stand_in], [torch.ones(1)])
    step(optimizer, counter)
    assert row(counter) == -1


def test_a_pass_may_name_the_stand_in_as_its_input(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    counter(IDS).backward(inputs=[counter.stand_in])
    optimizer.step()
    assert row(counter) == -1
