"""Techniques that need more of a parameter than its gradient move the rows as in PyTorch, or raise."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import Cluster, eventually

pytest.importorskip("torch")

import torch
from torch import distributed, nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.optim import SGD, lr_scheduler

from embedps.torch import Embedding
from test_torch_optimizers import Custom, Wrapper
from torch_loops import IDS, on_two_ranks, row, step
from torch_loops import counter as counter

ADAPTIVE: dict[str, Callable[[Any], Any]] = {
    "a method": lambda it: it.grad.mul_(it.detach().norm() / it.grad.norm()),
    "a function": lambda it: it.grad.mul_(torch.norm(it).item()),
    "data": lambda it: it.grad.data.div_(1 / it.data.abs().max()),
    "many at once": lambda it: torch._foreach_mul_([it.grad], torch._foreach_norm([it])),
    "PyTorch's clipping": lambda it: nn.utils.clip_grad_norm_(it, 0.01 * it.norm()),
}


@pytest.mark.parametrize("way", ADAPTIVE)
def test_adaptive_clipping_is_refused(counter: Embedding, way: str) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    counter(IDS).backward()
    for refused in lambda: ADAPTIVE[way](counter.stand_in), optimizer.step:
        with pytest.raises(RuntimeError, match="the rows' values are on the servers"), torch.no_grad():
            refused()
    step(optimizer, counter)
    assert row(counter) == -1


def test_a_log_of_the_sizes_and_the_dense_parameters_does_not_hinder_clipping(counter: Embedding) -> None:
    parameters = [counter.stand_in, nn.Parameter(torch.zeros(1))]
    optimizer = SGD(parameters, 1.0)
    (3 * counter(IDS) + 4 * parameters[1]).backward()
    assert sum(it.norm() for it in parameters[1:]) == 0 and sum(it.numel() for it in parameters) == 2
    nn.utils.clip_grad_norm_(parameters, 1.0)
    optimizer.step()
    assert row(counter) == pytest.approx(-0.6)


def test_an_algorithm_that_scales_the_gradient_in_place_is_refused(counter: Embedding) -> None:
    """NovoGrad does."""
    optimizer = Custom(counter.parameters(), lambda it, *_: it.sub_(it.grad.div_(it.grad.norm())))
    with pytest.raises(RuntimeError, match="Custom computes with a stand_in"):
        step(optimizer, counter, 5)
    assert row(counter) == 0


def test_a_wrapper_may_scale_the_gradient_for_its_optimizer(counter: Embedding) -> None:
    class Unscaling(Wrapper):
        def step(self, closure: Any = None) -> None:
            counter.stand_in.grad.div_(4)
            self.go_on()

    step(Unscaling(counter.parameters()), counter, 8)
    assert row(counter) == -2


def test_sam_within_a_step_is_refused(counter: Embedding) -> None:
    class Sam(Wrapper):
        def step(self, closure: Any = None) -> None:
            closure()
            counter.stand_in.data.add_(climb := 0.05 * counter.stand_in.grad.norm())
            self.zero_grad()
            closure()
            counter.stand_in.data.sub_(climb)
            self.go_on()

    with pytest.raises(RuntimeError, match="Sam computes with a stand_in"):
        Sam(counter.parameters()).step(lambda: counter(IDS).backward())
    assert row(counter) == 0


def test_lookahead_is_refused_when_it_first_goes_back(counter: Embedding) -> None:
    class Lookahead(Wrapper):
        calls = 0

        def step(self, closure: Any = None) -> None:
            self.go_on()
            self.calls += 1
            if self.calls == 3:
                counter.stand_in.data.lerp_(slow, 0.5)

    optimizer, slow = Lookahead(counter.parameters()), torch.zeros_like(counter.stand_in)
    with pytest.raises(RuntimeError, match="Lookahead"):
        for _ in range(5):
            step(optimizer, counter)
    assert row(counter) == -3


@pytest.mark.parametrize("way_out", ["the group", "the table"])
def test_a_new_optimizer_with_another_rate_needs_a_choice(counter: Embedding, way_out: str) -> None:
    step(SGD(counter.parameters(), 1.0), counter)
    optimizer = SGD(counter.parameters(), 0.25)
    with pytest.raises(ValueError, match=r"made with 0.25, and an earlier one.* 1\. .*embedps_full_lr"):
        step(optimizer, counter)
    if way_out == "the group":
        optimizer.param_groups[0]["embedps_full_lr"] = 1.0
    else:
        counter.table.set_lr(0.25)
    optimizer.step()
    assert row(counter) == -1.25


CYCLES: dict[str, Callable[[Any], Any]] = {
    "one cycle": lambda it: lr_scheduler.OneCycleLR(it, 0.1, 8, div_factor=10),
    "cyclic": lambda it: lr_scheduler.CyclicLR(it, 0.01, 0.1),
}


@pytest.mark.parametrize("cycle", CYCLES)
def test_a_scheduler_that_ignores_the_optimizers_rate_needs_its_peak(counter: Embedding, cycle: str) -> None:
    with pytest.raises(ValueError, match=r"made with 0.001.*scheduler"):
        step(CYCLES[cycle](SGD(counter.parameters())).optimizer, counter)
    step(CYCLES[cycle](SGD(counter.parameters(), 0.1)).optimizer, counter)
    assert row(counter) == pytest.approx(-0.1)


def _train_unevenly(rank: int, address: str, name: str) -> None:
    with embedps.connect(address) as client:
        module = Embedding(client.table(name))

        def clamp() -> None:
            with pytest.raises(RuntimeError, match="clamp_ cannot be used"):
                module.stand_in.data.clamp_(-0.5, 0.5)

        clamp()
        with pytest.raises(RuntimeError, match="stand_in"):
            distributed.broadcast(module.stand_in.data, 0)
        parallel, optimizer = nn.parallel.DistributedDataParallel(module), SGD(module.parameters(), 1.0)
        module(IDS)
        clamp()
        step(optimizer, parallel)
        clamp()
        for _ in range(2):
            with parallel.join():
                for _ in range(1 + rank):
                    step(optimizer, parallel)
                    clamp()
        module(IDS)
        ZeroRedundancyOptimizer(module.parameters(), SGD, lr=1.0, parameters_as_bucket_view=True)
        module(IDS)
        clamp()


def test_the_broadcasts_of_ddp_are_not_taken_for_writes(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path
) -> None:
    on_two_ranks(_train_unevenly, tmp_path, cluster.address, name)
    eventually(lambda: row(counter) == -4, "the workers' pushes")


def test_freezing_all_matrices_freezes_the_rows(counter: Embedding) -> None:
    model = nn.Sequential(counter, nn.Linear(1, 1))
    nn.init.ones_(model[1].weight)
    for parameter in model.parameters():
        parameter.requires_grad_(parameter.ndim < 2)
    step(SGD(model.parameters(), 1.0), model)
    assert row(counter) == 0
