"""What happens to a gradient on its way into an optimizer's algorithm happens to the rows, or is refused.

The tables have SGD with a rate of 1, so a row is minus the sum of its gradients.
"""

import copy
import ctypes
import gc
import io
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, StartCluster

pytest.importorskip("torch")

import torch
from torch import nn
from torch.autograd.graph import get_gradient_edge
from torch.optim import SGD, Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook

from embedps.torch import Embedding, _scalers, attach
from torch_loops import IDS, new_scaler, paused, saved, sums
from torch_loops import counter as counter


def clip(optimizer: Any, *_: Any) -> None:
    nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], 1.0)


def descend(optimizer: Any) -> None:
    for parameter in optimizer.param_groups[0]["params"]:
        parameter.data.sub_(parameter.grad)


def train(optimizer: Any, module: Any, steps: int = 3) -> None:
    for _ in range(steps):
        optimizer.zero_grad()
        (5 * module(IDS)).backward()
        optimizer.step()


class NamesItsParent(SGD):
    def step(self, closure: Any = None) -> None:
        clip(self)
        SGD.step(self)


class StepsInAMethod(SGD):
    def step(self, closure: Any = None) -> None:
        clip(self)
        self.finish()

    def finish(self) -> None:
        super().step()


class MayNotCallItsParent(SGD):
    def step(self, closure: Any = None) -> None:
        clip(self)
        super().step(closure) if closure else descend(self)


class Wrapper(Optimizer):
    def __init__(self, parameters: Any) -> None:
        inner = SGD(parameters)
        super().__init__(inner.param_groups, {})
        self.parts, self.go_on = SimpleNamespace(inner=inner), inner.step


class HidesItsOptimizer(Wrapper):
    def step(self, closure: Any = None) -> None:
        clip(self)
        self.parts.inner.step()


class KeepsOnlyAStep(Wrapper):
    def step(self, closure: Any = None) -> None:
        clip(self)
        self.go_on()


class NeverStepsItsOptimizer(Wrapper):
    def __init__(self, parameters: Any) -> None:
        super().__init__(parameters)
        self.spare = self.parts.inner

    def step(self, closure: Any = None) -> None:
        clip(self)
        descend(self)


@pytest.mark.parametrize(
    "kind",
    [
        NamesItsParent,
        StepsInAMethod,
        MayNotCallItsParent,
        HidesItsOptimizer,
        KeepsOnlyAStep,
        NeverStepsItsOptimizer,
    ],
)
def test_a_step_around_another_clips_the_rows(client: embedps.Client, counter: Embedding, kind: Any) -> None:
    train(kind(counter.parameters()), counter)
    assert saved(client, counter) == pytest.approx(-3)


def test_a_step_that_a_wrapper_leaves_out_pushes_nothing(client: embedps.Client, counter: Embedding) -> None:
    class EveryOther(Wrapper):
        calls = 0

        def step(self, closure: Any = None) -> None:
            self.calls += 1
            if self.calls % 2 == 0:
                self.parts.inner.step()

    train(EveryOther(counter.parameters()), counter, 5)
    assert saved(client, counter) == -10


def test_a_step_may_clear_the_gradients_that_it_has_used(client: embedps.Client, counter: Embedding) -> None:
    class Clearing(MayNotCallItsParent):
        def step(self, closure: Any = None) -> None:
            super().step() if closure else descend(self)
            self.zero_grad()

    train(Clearing(counter.parameters()), counter)
    assert saved(client, counter) == -15


@pytest.mark.parametrize("way", ["its own", "of all optimizers", "in a compiled step"])
def test_a_hook_that_clips_before_the_step_clips_the_rows(
    client: embedps.Client, counter: Embedding, way: str
) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    register = register_optimizer_step_pre_hook if "all" in way else optimizer.register_step_pre_hook
    torch.compiler.reset()
    run = torch.compile(train, backend="aot_eager", disable="compiled" not in way)
    for _ in range(2):
        with register(clip):
            run(optimizer, counter)
    run(optimizer, counter, 1)
    assert saved(client, counter) == pytest.approx(-11)


def test_an_optimizer_that_replaces_another_pushes(client: embedps.Client, counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    optimizer = NamesItsParent(counter.parameters(), 1.0)
    gc.collect()
    train(optimizer, counter)
    assert saved(client, counter) == pytest.approx(-3)


HOOKS: dict[str, Callable[[Any], Any]] = {
    "a new gradient": lambda grad: grad.clamp(-1, 1),
    "in place": lambda grad: grad.clamp_(-1, 1),
    "through data": lambda grad: grad.data.clamp_(-1, 1).grad,
    "sets data": lambda grad: setattr(grad, "data", grad.clamp(-1, 1)),
    "through the data of a view": lambda grad: grad.view(-1).data.data.clamp_(-1, 1).grad,
    "only returns it, as it was": lambda grad: grad.contiguous(),
    "only copies it": lambda grad: copy.deepcopy(grad.detach()).add_(grad.data.cpu().numpy().sum()).grad,
    "only reads data": lambda grad: grad.data.norm().grad,
    "only looks": lambda grad: None,
    "only returns it": lambda grad: grad,
}


@pytest.mark.parametrize("hook", HOOKS)
def test_a_hook_that_changes_the_stand_ins_gradient_is_refused(
    client: embedps.Client, counter: Embedding, hook: str
) -> None:
    optimizer, is_harmless = SGD(counter.parameters(), 1.0), hook.startswith("only")
    with (
        counter.stand_in.register_hook(HOOKS[hook]),
        nullcontext() if is_harmless else pytest.raises(RuntimeError, match="register_hook"),
    ):
        train(optimizer, counter)
    train(optimizer, counter, 1)
    assert saved(client, counter) == (-20 if is_harmless else -5)


@pytest.mark.parametrize("way", ["through NumPy", "on its node", "to nothing"])
def test_other_hooks_that_clip_are_refused(client: embedps.Client, counter: Embedding, way: str) -> None:
    if way == "through NumPy":
        counter.cpu()
    optimizer, node = SGD(counter.parameters(), 1.0), get_gradient_edge(counter.stand_in).node
    if way == "on its node":
        node.register_prehook(lambda grads: (grads[0].clamp(-1, 1),))
    elif way == "to nothing":
        node.register_prehook(lambda _: (None,))
    else:
        counter.stand_in.register_hook(lambda grad: np.copyto(grad.numpy(), grad.numpy().clip(-1, 1)))
    with pytest.raises(RuntimeError, match="register_hook"):
        train(optimizer, counter)
    assert saved(client, counter) == 0


def test_a_hook_that_clips_through_raw_memory_is_refused(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    counter.stand_in.register_hook(lambda grad: torch.from_dlpack(grad).clamp_(-1, 1).grad)
    with pytest.raises(RuntimeError, match="register_hook"):
        train(optimizer, counter)


def clip_at(address: int) -> float:
    """As a kernel of the user's would."""
    value = ctypes.c_float.from_address(address)
    value.value = min(value.value, 1)
    return value.value


RAW_HOOKS: dict[str, Callable[[Any], Any]] = {
    "a shallow copy": lambda grad: copy.copy(grad).clamp_(-1, 1),
    "a plain tensor's data": lambda grad: torch.Tensor(grad).data.clamp_(-1, 1),
    "a tensor of its array": lambda grad: torch.from_numpy(grad.numpy()).clamp_(-1, 1),
    "a capsule": lambda grad: torch.from_dlpack(torch.to_dlpack(grad)).clamp_(-1, 1),
    "its address, and then a read": lambda grad: (clip_at(grad.data_ptr()), grad.numpy()),
    "its storage's address": lambda grad: clip_at(grad.untyped_storage().data_ptr()),
    "the address of its array": lambda grad: clip_at(grad.numpy().ctypes.data),
}


@pytest.mark.parametrize("hook", RAW_HOOKS)
def test_other_ways_to_raw_memory_are_refused(client: embedps.Client, counter: Embedding, hook: str) -> None:
    def write(grad: Any) -> None:
        RAW_HOOKS[hook](grad)

    # NumPy and ctypes reach only the host's memory.
    counter.cpu().stand_in.register_hook(write)
    with pytest.raises(RuntimeError, match="register_hook"):
        train(SGD(counter.parameters(), 1.0), counter)
    assert saved(client, counter) == 0


def test_a_hook_that_logs_is_called_once_a_pass(client: embedps.Client, counter: Embedding) -> None:
    logged = []

    def log(grad: Any) -> None:
        torch.save(grad, io.BytesIO())
        _ = repr(grad), np.histogram(grad), torch.histc(grad), copy.copy(grad).sum(), torch.Tensor(grad).sum()
        logged.append(grad.tolist())

    counter.stand_in.register_hook(log)
    train(SGD(counter.parameters(), 1.0), counter)
    assert (len(logged), saved(client, counter)) == (3, -15)


@pytest.mark.parametrize("way", ["its largest, and a norm for the log", "the norm of each row"])
def test_a_scaling_by_what_the_stand_in_cannot_tell_is_refused(counter: Embedding, way: str) -> None:
    attach(optimizer := SGD(counter.parameters(), 1.0))
    counter(torch.arange(100)).sum().backward()
    grad = counter.stand_in.grad
    divisor = grad.abs().max() if "largest" in way else grad.norm(dim=-1, keepdim=True)
    grad.norm()
    with pytest.raises(RuntimeError, match="stand_in"):
        grad.div_(divisor)
        optimizer.step()


def test_the_scalers_of_other_threads_do_not_break_a_pass(counter: Embedding) -> None:
    """They are not enabled, so no pass is scaled."""
    scalers = [new_scaler(enabled=False) for _ in range(50)]

    def scale() -> None:
        for _ in range(300):
            for scaler in scalers:
                scaler.scale(IDS)
            for scaler in scalers:
                scaler.update()

    with ExitStack() as stack:
        stack.callback(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(1e-5)
        scaling = stack.enter_context(ThreadPoolExecutor()).submit(scale)
        while not scaling.done():
            _scalers.refuse_scaled_pass()
        scaling.result()


def test_a_scaler_that_has_nothing_to_do_with_rows_is_left_alone(counter: Embedding) -> None:
    assert new_scaler(enabled=False).step(SimpleNamespace(step=lambda: 7)) == 7


class Custom(Optimizer):
    """Its algorithm is a function of a parameter, its state and its group."""

    def __init__(self, parameters: Any, algorithm: Callable[..., Any]) -> None:
        super().__init__(parameters, {"lr": 1.0})
        self.algorithm = algorithm

    def step(self, closure: Any = None) -> None:
        (parameter,) = self.param_groups[0]["params"]
        with torch.no_grad():
            self.algorithm(parameter, self.state[parameter], self.param_groups[0])


def gathers_three_steps(parameter: Any, state: Any, _: Any) -> None:
    state["sum"], state["count"] = state.get("sum", 0) + parameter.grad, state.get("count", 0) + 1
    if state["count"] % 3 == 0:
        parameter.sub_(state.pop("sum"))


def sets_its_own_rate(parameter: Any, _: Any, group: Any) -> None:
    group["lr"] = 0.5
    parameter.sub_(parameter.grad, alpha=group["lr"])
    group["lr"] = 0.25


def raw(tensor: Any) -> Any:
    """The same memory, as a kernel of the user's has it."""
    return torch.empty(0).set_(tensor.untyped_storage())


ALGORITHMS: dict[str, tuple[Callable[..., Any], float]] = {
    "a raw kernel": (lambda it, *_: raw(it).sub_(1e-9 * raw(it.grad)), -15),
    "decay in place": (lambda it, *_: it.sub_(it.grad.add_(it.data, alpha=0.1)), -15),
    "clears afterwards": (lambda it, *_: (it.sub_(it.grad), it.grad.zero_()), -15),
    "clears first": (lambda it, *_: it.sub_(it.grad.zero_()), 0),
    "skips spikes": (lambda it, *_: it.grad.norm() > 1 or it.sub_(it.grad), 0),
    "counts its skips": (lambda it, state, _: state.setdefault("step", torch.zeros(())).add_(1), 0),
    "follows the norm": (lambda it, state, _: state.update(norm=it.grad.norm(), top=it.grad.abs().max()), 0),
    "follows the squares": (
        lambda it, state, _: state.setdefault("v", torch.zeros_like(it)).addcmul_(it.grad, it.grad),
        0,
    ),
    "gathers": (gathers_three_steps, -15),
    "its own rate": (sets_its_own_rate, -7.5),
}


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_the_rows_step_when_a_custom_optimizer_does(
    client: embedps.Client, counter: Embedding, algorithm: str
) -> None:
    train(Custom(counter.parameters(), ALGORITHMS[algorithm][0]), counter)
    assert saved(client, counter) == ALGORITHMS[algorithm][1]


def test_a_step_on_many_tensors_pushes_all_modules_of_a_table(
    client: embedps.Client, counter: Embedding
) -> None:
    class Subclass(SGD):
        pass

    both = nn.ModuleList([counter, Embedding(counter.table)])
    train(Subclass(both.parameters(), 1.0, foreach=True), lambda ids: both[0](ids) + both[1](ids))
    assert saved(client, counter) == -30


UNCLEAR: dict[str, Callable[..., Any]] = {
    "keeps a copy": lambda it, state, _: state.update(last=it.grad.clone()),
    "masks its step": lambda it, *_: it.sub_(it.grad * (it.grad.norm() < 1)),
    "takes it back": lambda it, *_: it.sub_(it.grad).add_(it.grad),
    "only decays": lambda it, *_: it.mul_(0.9),
    "coasts": lambda it, *_: it.sub_(0.1),
}


@pytest.mark.parametrize("algorithm", UNCLEAR)
def test_a_step_that_may_have_been_skipped_is_refused(
    client: embedps.Client, counter: Embedding, algorithm: str
) -> None:
    with pytest.raises(RuntimeError, match="may or may not"):
        train(Custom(counter.parameters(), UNCLEAR[algorithm]), counter)
    assert saved(client, counter) == 0


def test_noise_that_a_custom_optimizer_adds_is_refused(client: embedps.Client, counter: Embedding) -> None:
    with pytest.raises(RuntimeError, match="add_"):
        train(Custom(counter.parameters(), lambda it, *_: it.sub_(it.grad.add_(torch.randn(1)))), counter)
    assert saved(client, counter) == 0


def test_sparse_adam_pushes(client: embedps.Client, counter: Embedding) -> None:
    train(torch.optim.SparseAdam(counter.parameters()), counter)
    assert saved(client, counter) == -15


def test_a_custom_step_that_raises_in_an_outage_has_not_been_taken(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        module, twin = Embedding(sums(client, "t"), timeout=2), nn.Parameter(torch.zeros(1))
        optimizer = StepsInAMethod([twin, module.stand_in], 1.0)
        ((module(IDS) + twin) / 2).backward()
        with paused(cluster), pytest.raises(embedps.ShardUnavailable):
            for _ in range(5):
                optimizer.step()
        optimizer.step()
        assert saved(client, module) == twin.item() == -1.5


def test_a_step_that_ignores_its_closure_is_refused(counter: Embedding) -> None:
    optimizer = Custom(counter.parameters(), lambda it, *_: it.sub_(it.grad))
    counter(IDS).backward()
    with pytest.raises(RuntimeError, match="closure"):
        optimizer.step(lambda: None)
