"""What is done to a stand-in's gradient is done to the rows, or refused before any push."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import Cluster
from load import STALENESS_S
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.optim import SGD

from embedps.torch import Embedding
from torch_loops import IDS, REFUSALS, on_two_ranks, right_or_refused, row, saved
from torch_loops import counter as counter

CLIPS: dict[str, Callable[[Any], Any]] = {
    "control": lambda parameters: nn.utils.clip_grad_norm_(parameters, 1.0),
    "by value": lambda parameters: nn.utils.clip_grad_value_(parameters, 1.0),
    "by the largest": lambda parameters: nn.utils.clip_grad_norm_(parameters, 1.0, norm_type="inf"),
    "by the 1-norm": lambda parameters: nn.utils.clip_grad_norm_(parameters, 1.0, norm_type=1),
}


@pytest.mark.parametrize("clip", CLIPS)
def test_every_kind_of_clipping_is_right_or_refused(
    client: embedps.Client, counter: Embedding, clip: str
) -> None:
    """Each of 10,000 rows has a gradient of 0.5, which a limit of 1 for single values does not touch.
    The rows must move as those of `nn.Embedding` do."""
    ids, plain = torch.arange(10_000), nn.Embedding.from_pretrained(torch.zeros(10_000, 1), freeze=False)
    (plain(ids) / 2).sum().backward()
    CLIPS[clip](plain.parameters())
    with right_or_refused(client, counter, -plain.weight.grad[7].item()):
        optimizer = SGD(counter.parameters(), 1.0)
        (counter(ids) / 2).sum().backward()
        CLIPS[clip](counter.parameters())
        optimizer.step()


@pytest.mark.parametrize("shared", [False, True], ids=["control", "two modules"])
def test_the_norm_of_a_shared_table_is_that_of_its_summed_gradient(
    client: embedps.Client, counter: Embedding, shared: bool
) -> None:
    """Two modules look the same row up, in one process, and the gradient is clipped to a 2-norm of 1.
    So the row must move by 1."""
    model = nn.ModuleList([counter, Embedding(counter.table) if shared else counter])
    with right_or_refused(client, counter, -1):
        optimizer = SGD(model.parameters(), 1.0)
        (5 * model[0](IDS) + 5 * model[1](IDS)).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()


class Branch(nn.Module):
    """A model whose batches may lack the feature."""

    def __init__(self, rows: Embedding) -> None:
        super().__init__()
        self.rows, self.top = rows, nn.Linear(1, 1, bias=False)
        nn.init.ones_(self.top.weight)

    def forward(self, ids: Tensor | None) -> Tensor:
        return self.top(torch.zeros(1, 1) if ids is None else self.rows(ids)).sum()


def _average(rank: int, address: str, name: str, way: str) -> None:
    with embedps.connect(address) as client, suppress(*REFUSALS):
        model, ids = Branch(Embedding(client.table(name), gradient_scale=1 / 2)), torch.tensor([rank])
        optimizer, weight = SGD(model.parameters(), 1.0), 2 + 16 * rank
        if way == "all_reduce by hand":
            (weight * model(ids)).backward()
            for parameter in model.parameters():
                distributed.all_reduce(parameter.grad)
                parameter.grad /= 2
        else:
            parallel = nn.parallel.DistributedDataParallel(model, find_unused_parameters=True)
            with parallel.no_sync():
                (weight * parallel(ids)).backward()
            (0 * parallel(ids if way == "control" else None)).backward()
        optimizer.step()


@pytest.mark.parametrize("way", ["control", "a last pass without the module", "all_reduce by hand"])
def test_averaging_the_dense_gradients_does_not_scale_the_rows(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path, way: str
) -> None:
    """Two workers have gradients of 2 and 18 for a row each, and `gradient_scale` is a half.
    However the workers average their dense gradients, the rows must move by 1 and 9."""
    on_two_ranks(_average, tmp_path, cluster.address, name, way)
    elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
    assert counter.table.pull([0, 1]).ravel().tolist() in (pytest.approx([-1, -9]), [0, 0])


def _clip(rank: int, address: str, name: str, is_same_row: bool) -> None:
    with embedps.connect(address) as client, suppress(*REFUSALS):
        model = Branch(Embedding(client.table(name), gradient_scale=1 / 2))
        parallel = nn.parallel.DistributedDataParallel(model)
        optimizer = SGD(model.parameters(), 1.0)
        (10 * parallel(torch.tensor([0 if is_same_row else rank]))).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()


@pytest.mark.parametrize("is_same_row", [True, False], ids=["control", "other rows"])
def test_workers_clip_as_one_process_with_the_whole_batch(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path, is_same_row: bool
) -> None:
    """Two workers clip to a 2-norm of 1, with `gradient_scale` a half.
    The rows' step must have that norm, as in one process with the whole batch."""
    on_two_ranks(_clip, tmp_path, cluster.address, name, is_same_row)
    elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
    assert torch.from_numpy(counter.table.pull([0, 1])).norm().item() in (pytest.approx(1, rel=1e-3), 0)


def _replace(parameter: Tensor) -> None:
    parameter.grad = parameter.grad / 2


def _replace_data(parameter: Tensor) -> None:
    parameter.grad.data = parameter.grad.data / 2


CHANGES: dict[str, Callable[[Any], Any]] = {
    "noise": lambda it: it.grad.add_(0.1),
    "a copy": lambda it: it.grad.view(-1).copy_(torch.ones(1)),
    "an element": lambda it: it.grad.__setitem__(0, 2.0),
    "as a result": lambda it: torch.mul(it.grad, 2, out=it.grad),
    "replaced": _replace,
    "its data replaced": _replace_data,
    "by its mean": lambda it: it.grad.div_(it.grad.abs().mean()),
    "by its own sign": lambda it: it.grad.data.sign_(),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_that_the_rows_cannot_follow_is_refused_until_it_is_cleared(
    client: embedps.Client, counter: Embedding, change: str
) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    (5 * counter(IDS)).backward()
    for refused in lambda: CHANGES[change](counter.stand_in), optimizer.step:
        with pytest.raises(RuntimeError, match="stand_in"):
            refused()
    optimizer.zero_grad(set_to_none=False)
    counter(IDS).backward()
    optimizer.step()
    assert saved(client, counter) == -1


def test_reading_the_gradient_changes_nothing(client: embedps.Client, counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    (counter(torch.tensor([7, 8])) * torch.tensor([[3.0], [4.0]])).sum().backward()
    grad = counter.stand_in.grad
    assert grad.norm() == grad.cpu().norm() == grad.pow(2).sum().sqrt() == 5 and grad.abs().max() == 4
    assert grad.isfinite().all() and counter.table.name in repr(grad) and grad.norm(1) == 7
    nn.utils.clip_grad_norm_(counter.parameters(), 1.0)
    counter.half()
    optimizer.step()
    assert saved(client, counter) == pytest.approx(-0.6)


def test_gradients_that_are_assigned_by_hand_are_refused(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    with pytest.raises(RuntimeError, match="grad cannot be used"):
        (counter.stand_in.grad,) = torch.autograd.grad(counter(IDS), counter.stand_in)
    for refused in lambda: setattr(counter.stand_in, "grad", torch.ones(1)), optimizer.step:
        with pytest.raises(RuntimeError, match="replaced"):
            refused()
    assert row(counter) == 0


@pytest.mark.parametrize("way", ["one of them", "one by one", "by value"])
def test_modules_that_share_a_table_are_clipped_together_or_refused(counter: Embedding, way: str) -> None:
    model = nn.ModuleList([counter, Embedding(counter.table)])
    optimizer = SGD(model.parameters(), 1.0)
    (5 * model[0](IDS) + 5 * model[1](IDS)).backward()
    with pytest.raises(RuntimeError, match="module"):
        if way == "by value":
            nn.utils.clip_grad_value_(model.parameters(), 1.0)
        for module in model[way == "one of them" :]:
            nn.utils.clip_grad_norm_(module.parameters(), 1.0)
        optimizer.step()


def test_a_subclass_that_clips_in_its_step_clips_the_rows(client: embedps.Client, counter: Embedding) -> None:
    class Clipping(torch.optim.Adamax):
        def step(self, closure: Any = None) -> Any:
            nn.utils.clip_grad_norm_(self.param_groups[0]["params"], 1.0)
            return super().step(closure)

    class Plain(Clipping): ...

    for kind in Plain, Clipping, Plain:
        optimizer = kind(counter.parameters())
        optimizer.zero_grad()
        (5 * counter(IDS)).backward()
        optimizer.step()
    assert saved(client, counter) == pytest.approx(-3)
