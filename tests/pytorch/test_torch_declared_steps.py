"""A step that `attach` has declared plain cannot clip or skip: it raises before the rows have moved."""

from collections.abc import Callable
from contextlib import suppress
from multiprocessing import current_process
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pytest.importorskip("torch")

import torch
from torch import nn

from embedps.torch import Embedding, attach
from test_torch_optimizers import Custom, train
from test_torch_right_or_refused import LR, compare
from torch_loops import IDS, paused, row, saved, sums
from torch_loops import counter as counter

CLIPS: dict[str, Callable[[Any], Any]] = {
    "by norm": lambda p: (nn.utils.clip_grad_norm_([p], 1.0), p.sub_(p.grad)),
    "by value": lambda p: (nn.utils.clip_grad_value_([p], 1.0), p.sub_(p.grad)),
    "a clamp": lambda p: p.sub_(p.grad.clamp(-1, 1)),
    "a clamp after the decay": lambda p: p.sub_(p.grad.data.add(p, alpha=0.1).clamp_(-1, 1)),
    "a norm by hand": lambda p: p.sub_(p.grad / p.grad.pow(2).sum().sqrt().clamp(min=1)),
    "a factor from before the step": lambda p: p.sub_(p.grad.data.mul_(0.2)),
    "a factor by out": lambda p: p.sub_(torch.mul(p.grad, 0.2, out=p.grad)),
    "a product": lambda p: p.sub_(p.grad * 0.2),
    "a product of a copy": lambda p: p.sub_(p.grad.detach().clone().mul_(torch.tensor(0.2))),
    "a product after the decay": lambda p: p.sub_(0.2 * p.grad.add(p, alpha=0.1)),
    "a product in a momentum": lambda p: torch.zeros_like(p).lerp_(p.grad / 1024, 0.1),
    "a product by alpha": lambda p: p.add_(p.grad, alpha=-0.2),
    "a product beside a decay": lambda p: p.mul_(0.8).add_(p.grad, alpha=-0.2),
    "a product beside another momentum": lambda p: torch.zeros_like(p).mul_(0.9).add_(p.grad * 0.2),
    "a product beside other state": lambda p: (torch.zeros_like(p).mul_(0.8), p.sub_(p.grad * 0.2)),
    "many products": lambda p: torch._foreach_mul([p, p.grad], [1.0, 0.2]),
    "many at once": lambda p: torch._foreach_clamp_max_([p.grad], 1.0),
    "a skip": lambda p: p.grad.abs().max() > 1 or p.sub_(p.grad),
}


@pytest.mark.parametrize("way", CLIPS)
@pytest.mark.parametrize("warm_up", [0, 2])
def test_a_declared_step_that_clips_pushes_nothing(counter: Embedding, way: str, warm_up: int) -> None:
    algorithms = [lambda p: p.sub_(p.grad)] * warm_up + [CLIPS[way]]
    optimizer = attach(Custom(counter.parameters(), lambda p, *_: algorithms.pop(0)(p)), plain=True)
    train(optimizer, counter, warm_up)
    with pytest.raises(RuntimeError, match="before the step"):
        train(optimizer, counter, 1)
    with pytest.raises(RuntimeError, match="until zero_grad"):
        optimizer.step()
    assert row(counter) == -5 * warm_up


def lion(parameter: Any, state: Any, group: Any) -> None:
    beta, _ = group.setdefault("betas", (0.9, 0.99))
    state["mean"] = beta * state.get("mean", torch.zeros_like(parameter.grad)) + (1 - beta) * parameter.grad
    parameter.add_(state["mean"].sign(), alpha=-0.1)


def mean(state: Any, parameter: Any) -> Any:
    return state.setdefault("mean", torch.zeros(parameter.shape))


CONSTANTS: dict[str, Callable[[Any, Any], Any]] = {
    "a sum": lambda p, state: lion(p, state, {}),
    "the gradient first": lambda p, state: state.update(mean=p.grad * 0.1 + mean(state, p) * 0.9),
    "in place": lambda p, state: p.sub_(mean(state, p).mul_(0.9).add_(p.grad, alpha=0.1)),
    "squares": lambda p, state: state.update(mean=0.99 * mean(state, p) + 0.01 * p.grad * p.grad),
    "from a copy": lambda p, state: (
        state.setdefault("mean", p.grad.clone()).mul_(0.9).add_(p.grad, alpha=0.1)
    ),
    "a heavy ball": lambda p, state: heavy_ball(p, state, {}),
    "many at once": lambda p, state: (
        torch._foreach_mul_([mean(state, p)], 0.9),
        torch._foreach_add_([state["mean"]], [p.grad], alpha=0.1),
    ),
    "a rising one": lambda p, state: (
        state.update(step=(step := state.get("step", 1) + 1)),
        mean(state, p).mul_(1 - 1 / step).add_(p.grad / step),
    ),
}


@pytest.mark.parametrize("way", CONSTANTS)
def test_a_momentum_in_the_code_is_not_for_the_rows(counter: Embedding, way: str) -> None:
    algorithm = CONSTANTS[way]
    train(attach(Custom(counter.parameters(), lambda p, state, _: algorithm(p, state)), plain=True), counter)
    assert row(counter) == -15


def heavy_ball(parameter: Any, state: Any, group: Any) -> None:
    momentum = group.setdefault("momentum", 0.9)
    state["sum"] = state.get("sum", parameter.grad.clone()).mul_(momentum).add_(parameter.grad)
    parameter.add_(state["sum"], alpha=-0.3)


def lamb(parameter: Any, state: Any, _: Any) -> None:
    mean, square = (state.setdefault(it, torch.zeros_like(parameter.grad)) for it in ("mean", "square"))
    mean.lerp_(parameter.grad, 0.1)
    square.mul_(0.99).addcmul_(parameter.grad, parameter.grad, value=0.01)
    update = mean / (square.sqrt() + 1e-6)
    parameter.sub_(update * parameter.norm().clamp(0, 10) / (update.norm() + 1e-6))


@pytest.mark.parametrize("algorithm", [lion, heavy_ball, lamb])
def test_a_declared_algorithm_trains_after_the_loops_clipping(counter: Embedding, algorithm: Any) -> None:
    optimizer = attach(Custom(counter.parameters(), algorithm), plain=True)
    optimizer.register_step_pre_hook(
        lambda *_: [nn.utils.clip_grad_norm_(counter.parameters(), 1.0), None][1]
    )
    train(optimizer, counter)
    assert row(counter) == pytest.approx(-3)
    assert {type(it) for it in optimizer.state[counter.stand_in].values()} == {torch.Tensor}


def test_a_declared_step_that_catches_the_refusal_pushes_nothing(counter: Embedding) -> None:
    def algorithm(parameter: Any, *_: Any) -> None:
        with suppress(RuntimeError):
            nn.utils.clip_grad_norm_([parameter], 1.0)
        parameter.sub_(parameter.grad)

    with pytest.raises(RuntimeError, match="before the step"):
        train(attach(Custom(counter.parameters(), algorithm), plain=True), counter, 1)
    assert row(counter) == 0


@pytest.mark.parametrize(
    ("kind", "options"),
    [(torch.optim.Adamax, {}), (torch.optim.AdamW, {"fused": True}), (torch.optim.SGD, {"foreach": True})],
)
def test_a_declared_subclass_may_call_pytorchs_step(counter: Embedding, kind: Any, options: Any) -> None:
    class Decaying(kind):
        @torch.no_grad()
        def step(self) -> None:
            self.param_groups[0]["params"][0].mul_(0.99)
            super().step()

    train(attach(Decaying(counter.parameters(), 1.0, **options), plain=True), counter)
    assert row(counter) == -15


@pytest.mark.parametrize("has_closure", [False, True])
@pytest.mark.parametrize("is_compiled", [False, True])
def test_a_declared_descent_trains_as_pytorch_does(
    client: embedps.Client, name: str, has_closure: bool, is_compiled: bool
) -> None:
    class Descent(torch.optim.Optimizer):
        def step(self, closure: Any = None) -> None:
            if closure is not None:
                closure()
            for it in self.param_groups[0]["params"]:
                it.data.sub_(it.grad.cpu().multiply(self.param_groups[0]["lr"]).to(it.device))

    def loop(model: Any) -> Any:
        def closure() -> None:
            optimizer.zero_grad()
            model().backward()
            nn.utils.clip_grad_norm_(model.parameters(), 10.0)

        optimizer = Descent(model.parameters(), {"lr": LR})
        if isinstance(model.rows, Embedding):
            attach(optimizer, plain=True)
        schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        step = torch.compile(optimizer.step, backend="eager") if is_compiled else optimizer.step
        for _ in range(3):
            step(closure if has_closure else closure())
            schedule.step()
        return model.bias.data

    compare(client, name, "control", loop)


def declared(module: Embedding, steps: list[Any]) -> Any:
    return attach(Custom(module.parameters(), lambda it, *_: steps.append(it.sub_(it.grad))), plain=True)


@pytest.mark.parametrize("parts", [1, 3])
def test_no_outage_stops_a_wrapper_between_its_declared_steps(
    start_cluster: StartCluster, parts: int
) -> None:
    """No writer numbers the batches, so a push that is repeated would count twice."""

    class Wrapper(torch.optim.Optimizer):
        def step(self) -> None:
            for each in inner:
                each.step()

    cluster, steps = start_cluster(1, shards=1, replicas=1), list[Any]()
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        modules = [Embedding(sums(client, f"t{nth}"), timeout=1) for nth in range(parts)]
        inner = [declared(it, steps) for it in modules]
        optimizer = Wrapper([it.stand_in for it in modules], {"lr": 1.0}) if parts > 1 else inner[0]
        sum(it(IDS) for it in modules).backward()
        done = 0
        with paused(cluster), pytest.raises(embedps.ShardUnavailable):
            while done < 4:
                optimizer.step()
                done += 1
        assert len(steps) == done * parts
        client.flush(PATIENCE_S)
        optimizer.step()
        assert [saved(client, it) for it in modules] == [-done - 1] * parts


def test_a_declared_step_whose_push_is_unconfirmed_does_not_push_it_again(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S) as client:
        optimizer = declared(module := Embedding(sums(client, "t"), timeout=1), [])
        module(IDS).backward()
        with monkeypatch.context() as patch, paused(cluster), pytest.raises(embedps.PushUnconfirmed):
            patch.setattr(current_process(), "daemon", True)
            optimizer.step()
        client.flush(PATIENCE_S)
        optimizer.step()
        assert saved(client, module) == -1


REFUSED = pytest.mark.open_bug("`torch.compile` can make a `plain=True` step raise")


@pytest.mark.parametrize("compiled", ["a kernel", pytest.param("the step", marks=REFUSED)])
def test_an_algorithm_with_a_momentum_in_its_code_may_be_compiled(counter: Embedding, compiled: str) -> None:
    class Averaging(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self) -> None:
            for it in self.param_groups[0]["params"]:
                average = self.state[it].setdefault("mean", torch.zeros_like(it.grad))
                average.mul_(0.5).add_(it.grad, alpha=0.5)
                it.sub_(kernel(average))

    kernel = torch.compile(lambda it: it * 2, backend="eager", fullgraph=True)
    dense = nn.Parameter(torch.zeros(1))
    optimizer = attach(Averaging([counter.stand_in, dense], {"lr": 1.0}), plain=True)
    step = torch.compile(optimizer.step, backend="eager") if compiled == "the step" else optimizer.step
    for _ in range(2):
        optimizer.zero_grad()
        (counter(IDS) + dense).backward()
        with suppress(RuntimeError):
            step()
    assert (row(counter), dense.item()) == (-2, -2.5)
