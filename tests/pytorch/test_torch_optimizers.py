"""What happens to a gradient on its way into an optimizer's algorithm happens to the rows, or is refused.

The tables have SGD with a rate of 1, so a row is minus the sum of its gradients.
"""

import copy
import ctypes
import gc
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
from torch import Tensor, nn
from torch.autograd.graph import get_gradient_edge, register_multi_grad_hook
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


@pytest.mark.parametrize("kind", [NamesItsParent, StepsInAMethod, HidesItsOptimizer, KeepsOnlyAStep])
def test_a_step_around_another_clips_the_rows(client: embedps.Client, counter: Embedding, kind: Any) -> None:
    train(kind(counter.parameters()), counter)
    assert saved(client, counter) == pytest.approx(-3)


@pytest.mark.parametrize("kind", [MayNotCallItsParent, NeverStepsItsOptimizer])
def test_a_step_that_clips_and_then_descends_by_itself_is_refused(
    client: embedps.Client, counter: Embedding, kind: Any
) -> None:
    with pytest.raises(RuntimeError, match="plain=True"):
        train(kind(counter.parameters()), counter)
    assert saved(client, counter) == 0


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

    train(attach(Clearing(counter.parameters()), plain=True), counter)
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


HOOKS: dict[str, Callable[[Tensor], Any]] = {
    "on the parameter": lambda it: it.register_hook(lambda grad: grad.clamp(-1, 1)),
    "that only looks": lambda it: it.register_hook(lambda _: None),
    "on its node": lambda it: get_gradient_edge(it).node.register_prehook(lambda _: (None,)),
    "on several": lambda it: register_multi_grad_hook([it], lambda _: None),
}


@pytest.mark.parametrize("hook", HOOKS)
def test_a_hook_on_the_stand_ins_gradient_is_refused(
    client: embedps.Client, counter: Embedding, hook: str
) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    with pytest.raises(RuntimeError, match="put hooks and penalties on the module's output"):
        HOOKS[hook](counter.stand_in)
    train(optimizer, counter, 1)
    assert saved(client, counter) == -5


def clip_at(address: int) -> float:
    """As a kernel of the user's would."""
    value = ctypes.c_float.from_address(address)
    value.value = min(value.value, 1)
    return value.value


RAW_MEMORY: dict[str, Callable[[Any], Any]] = {
    "NumPy": lambda it: np.copyto(it.numpy(), 1),
    "DLPack": lambda it: torch.from_dlpack(it).clamp_(-1, 1),
    "a shallow copy": lambda it: copy.copy(it).clamp_(-1, 1),
    "a plain tensor's data": lambda it: torch.Tensor(it).data.clamp_(-1, 1),
    "a capsule": lambda it: torch.from_dlpack(torch.to_dlpack(it)).clamp_(-1, 1),
    "its storage's address": lambda it: clip_at(it.untyped_storage().data_ptr()),
    "torch.tensor": lambda it: torch.tensor(it).norm(),
    "torch.as_tensor": lambda it: torch.as_tensor(it, dtype=torch.float64).add(1),
    "as_subclass": lambda it: it.as_subclass(Tensor).add(1),
    "set_": lambda it: it.set_(torch.ones(1)),
    "another's set_": lambda it: torch.empty(0).set_(it).add(1),
}


@pytest.mark.filterwarnings("ignore:To copy construct")
@pytest.mark.parametrize("way", RAW_MEMORY)
def test_no_way_to_raw_memory_finds_any(client: embedps.Client, counter: Embedding, way: str) -> None:
    # NumPy and ctypes reach only the host's memory.
    train(optimizer := SGD(counter.cpu().parameters(), 1.0), counter, 1)
    for tensor in counter.stand_in, counter.stand_in.data, counter.stand_in.grad:
        with pytest.raises((RuntimeError, TypeError), match="stand_in"), torch.no_grad():
            RAW_MEMORY[way](tensor)
    train(optimizer, counter, 1)
    assert saved(client, counter) == -10


def test_a_gradient_has_no_address(counter: Embedding) -> None:
    train(SGD(counter.cpu().parameters(), 1.0), counter, 1)
    with pytest.raises(RuntimeError, match="stand_in"):
        clip_at(counter.stand_in.grad.data_ptr())


def test_a_hook_that_logs_is_called_once_a_pass(client: embedps.Client, counter: Embedding) -> None:
    logged = []
    counter.stand_in.register_post_accumulate_grad_hook(lambda it: logged.append(it.grad.norm().item()))
    train(SGD(counter.parameters(), 1.0), counter)
    assert (logged, saved(client, counter)) == ([5] * 3, -15)


@pytest.mark.parametrize("way", ["its largest, and a norm for the log", "the norm of each row"])
def test_a_scaling_by_a_part_of_the_gradient_is_right_or_refused(
    client: embedps.Client, counter: Embedding, way: str
) -> None:
    attach(optimizer := SGD(counter.parameters(), 1.0))
    (4 * counter(torch.arange(100))).sum().backward()
    grad = counter.stand_in.grad
    with nullcontext() if "largest" in way else pytest.raises(RuntimeError, match="stand_in"):
        divisor = grad.abs().max() if "largest" in way else grad.norm(dim=-1, keepdim=True)
        grad.norm()
        grad.div_(divisor)
        optimizer.step()
    assert saved(client, counter) == (-1 if "largest" in way else 0)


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


ALGORITHMS: dict[str, Callable[..., Any]] = {
    "a raw kernel": lambda it, *_: raw(it).sub_(1e-9 * raw(it.grad)),
    "decay in place": lambda it, *_: it.sub_(it.grad.add_(it.data, alpha=0.1)),
    "clears afterwards": lambda it, *_: (it.sub_(it.grad), it.grad.zero_()),
    "gathers": gathers_three_steps,
}


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_the_rows_step_with_a_custom_optimizer_once_it_is_declared(
    client: embedps.Client, counter: Embedding, algorithm: str
) -> None:
    optimizer = Custom(counter.parameters(), ALGORITHMS[algorithm])
    with pytest.raises(RuntimeError, match=r"embedps\.torch\.attach\(optimizer, plain=True\)"):
        train(optimizer, counter)
    assert saved(client, counter) == 0
    train(attach(optimizer, plain=True), counter)
    assert saved(client, counter) == -15


SKIPS: dict[str, Callable[..., Any]] = {
    "skips spikes": lambda it, *_: it.grad.norm() > 1 or it.sub_(it.grad),
    "counts its skips": lambda it, state, _: state.setdefault("step", torch.zeros(())).add_(1),
    "follows the norm": lambda it, state, _: state.update(norm=it.grad.norm(), top=it.grad.abs().max()),
    "keeps a copy": lambda it, state, _: state.update(last=it.grad.clone()),
}


@pytest.mark.parametrize("algorithm", SKIPS)
def test_a_step_that_leaves_the_parameter_alone_pushes_nothing(
    client: embedps.Client, counter: Embedding, algorithm: str
) -> None:
    train(Custom(counter.parameters(), SKIPS[algorithm]), counter)
    assert saved(client, counter) == 0


def test_a_step_on_many_tensors_pushes_all_modules_of_a_table(
    client: embedps.Client, counter: Embedding
) -> None:
    class Subclass(SGD):
        pass

    both = nn.ModuleList([counter, Embedding(counter.table)])
    train(Subclass(both.parameters(), 1.0, foreach=True), lambda ids: both[0](ids) + both[1](ids))
    assert saved(client, counter) == -30


UNCLEAR: dict[str, Callable[..., Any]] = {
    "clears first": lambda it, *_: it.sub_(it.grad.zero_()),
    "follows the squares": lambda it, *_: torch.zeros_like(it).addcmul_(it.grad, it.grad),
    "sets its own rate": sets_its_own_rate,
    "masks its step": lambda it, *_: it.sub_(it.grad * (it.grad.norm() < 1)),
    "takes it back": lambda it, *_: it.sub_(it.grad).add_(it.grad),
    "only decays": lambda it, *_: it.mul_(0.9),
    "coasts": lambda it, *_: it.sub_(0.1),
}


@pytest.mark.parametrize("algorithm", UNCLEAR)
def test_a_step_that_may_have_been_skipped_is_refused(
    client: embedps.Client, counter: Embedding, algorithm: str
) -> None:
    with pytest.raises(RuntimeError, match="unclear what its step means"):
        train(Custom(counter.parameters(), UNCLEAR[algorithm]), counter)
    assert saved(client, counter) == 0


def test_noise_that_a_custom_optimizer_adds_is_refused(client: embedps.Client, counter: Embedding) -> None:
    with pytest.raises(RuntimeError, match="unclear what its step means"):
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
    optimizer = attach(Custom(counter.parameters(), lambda it, *_: it.sub_(it.grad)), plain=True)
    counter(IDS).backward()
    with pytest.raises(RuntimeError, match="closure"):
        optimizer.step(lambda: None)
