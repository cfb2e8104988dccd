"""Which step pushes the rows' gradients, and how often.

Unless a test says otherwise its table has SGD with a rate of 1, so a row is minus the sum of its gradients.
"""

from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from load import STALENESS_S
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.optim import SGD

from embedps.torch import Embedding, attach
from torch_loops import IDS, new_scaler, on_two_ranks, paused, row, saved, step, sums
from torch_loops import counter as counter


@pytest.mark.parametrize("way", ["control", "an outage"])
def test_a_step_that_raises_keeps_its_gradients(start_cluster: StartCluster, way: str) -> None:
    """`step()` raises `ShardUnavailable` before it has changed the dense layers, so it can be tried again.
    The second try steps the dense layers, and must push the rows too."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        module = Embedding(sums(client, "t"), timeout=2)
        optimizer = SGD(module.parameters(), 1.0)
        first, second = module(IDS), 10 * module(IDS)
        with nullcontext() if way == "control" else paused(cluster):
            first.backward()
            optimizer.step()
            optimizer.zero_grad()
            second.backward()
            with nullcontext() if way == "control" else pytest.raises(embedps.ShardUnavailable):
                optimizer.step()
        if way != "control":
            optimizer.step()
        assert saved(client, module) == -11


@pytest.mark.parametrize("kind", ["control", "KeyedOptimizerWrapper", "clipping in a CombinedOptimizer"])
def test_torchrecs_optimizers_can_be_attached(client: embedps.Client, counter: Embedding, kind: str) -> None:
    """`attach` takes "any optimizer that was given the modules' parameters".
    TorchRec's are wrappers, and it is the optimizer inside them that steps."""
    pytest.importorskip("torchrec")
    from torchrec.optim.clipping import GradientClipping, GradientClippingOptimizer
    from torchrec.optim.keyed import CombinedOptimizer, KeyedOptimizerWrapper

    optimizer = KeyedOptimizerWrapper(dict(counter.named_parameters()), lambda given: SGD(given, 1.0))
    clips = kind.startswith("clipping")
    if clips:
        optimizer = CombinedOptimizer([GradientClippingOptimizer(optimizer, GradientClipping.NORM, 0.1)])
    attach(optimizer._optimizer if kind == "control" else optimizer)
    for _ in range(3):
        step(optimizer, counter)
    assert saved(client, counter) == pytest.approx(-0.3 if clips else -3, rel=1e-3)


@pytest.mark.parametrize("nth", range(2))
def test_the_step_of_either_of_two_optimizers_pushes(
    client: embedps.Client, counter: Embedding, nth: int
) -> None:
    """As for two tasks or two phases of training."""
    optimizers = [SGD(counter.parameters(), 1.0) for _ in range(2)]
    for _ in range(3):
        step(optimizers[nth], counter)
    assert saved(client, counter) == -3


class Branch(nn.Module):
    """Not every batch has the feature."""

    def __init__(self, rows: Embedding) -> None:
        super().__init__()
        self.rows, self.bias = rows, nn.Parameter(torch.zeros(1))

    def forward(self, ids: Tensor | None) -> Tensor:
        return self.bias.sum() + (0 if ids is None else self.rows(ids).sum())


def _skip_a_step(rank: int, address: str, name: str, way: str) -> None:
    with embedps.connect(address) as client:
        model = Branch(Embedding(client.table(name), gradient_scale=1))
        parallel = nn.parallel.DistributedDataParallel(model, find_unused_parameters=True)
        optimizer = SGD(model.parameters(), 1.0)
        scaler = new_scaler(enabled=way == "overflow")
        scaler.scale(
            (float("inf") if way == "overflow" else 1000) * parallel(torch.tensor([rank]))
        ).backward()
        if way == "overflow":
            scaler.step(optimizer)
            scaler.update()
        optimizer.zero_grad()
        scaler.scale(parallel(torch.tensor([2 + rank]) if rank or way == "control" else None)).backward()
        scaler.step(optimizer)


@pytest.mark.parametrize("way", ["control", "a bad batch", "overflow"])
def test_gradients_that_were_cleared_are_never_pushed_under_ddp(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, way: str
) -> None:
    """Two workers skip a step for rows 0 and 1, and call `zero_grad()`. In the next only one uses the module.
    Rows 0 and 1 must not move, and the step must not raise."""
    table = sums(client, name)
    on_two_ranks(_skip_a_step, tmp_path, cluster.address, name, way)
    elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
    assert table.pull([0, 1, 3]).ravel().tolist() == [0, 0, -1]


@pytest.mark.parametrize("set_to_none", [True, False], ids=["control", "zeroed"])
def test_gradients_that_were_cleared_are_never_pushed_in_one_process(
    client: embedps.Client, name: str, set_to_none: bool
) -> None:
    """A scaler skips a step that has overflowed, and the next batch does not use the module.
    That step has nothing to push, and must not raise."""
    model = Branch(Embedding(sums(client, name)))
    optimizer, scaler = SGD(model.parameters(), 1.0), new_scaler()
    for ids, weight in (IDS, 1e36), (None, 1):
        optimizer.zero_grad(set_to_none)
        scaler.scale(weight * model(ids)).backward()
        scaler.step(optimizer)
        scaler.update()
    assert row(model.rows) == 0


OPTIMIZERS = [
    "Adadelta",
    "Adafactor",
    "Adagrad",
    "Adam",
    "AdamW",
    "ASGD",
    "LBFGS",
    "NAdam",
    "RMSprop",
    "Rprop",
]


@pytest.mark.parametrize("kind", [*OPTIMIZERS, "keyed", "compiled", "a subclass"])
def test_any_optimizer_pushes_once_a_step(client: embedps.Client, counter: Embedding, kind: str) -> None:
    class Subclass(SGD):
        def step(self, closure: Any = None) -> Any:
            return super().step(closure)

    dense = nn.Parameter(torch.ones(1))
    parameters = {"rows": counter.stand_in, "dense": dense}
    optimizer: Any = SGD(parameters.values(), 0.1)
    if kind == "keyed":
        keyed = pytest.importorskip("torchrec.optim.keyed")
        optimizer = keyed.CombinedOptimizer([keyed.KeyedOptimizerWrapper(parameters, torch.optim.Adam)])
    else:
        named = {"compiled": torch.optim.Adam, "a subclass": Subclass}
        optimizer = (named.get(kind) or getattr(torch.optim, kind))(parameters.values())
    attach(optimizer)

    def compute() -> Tensor:
        optimizer.zero_grad()
        loss = counter(IDS).sum() + (dense - 5).pow(4).sum()
        loss.backward()
        return loss

    torch.compiler.reset()
    take_step = torch.compile(lambda: optimizer.step(), backend="aot_eager", disable=kind != "compiled")
    for _ in range(3):
        if kind == "LBFGS":
            optimizer.step(compute)
        else:
            compute()
            take_step()
    assert saved(client, counter) == -3 and dense > 1


def test_a_compiled_step_clips_and_clears_the_rows(client: embedps.Client, counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 0.1)

    def train() -> None:
        (5 * counter(IDS)).sum().backward()
        nn.utils.clip_grad_norm_(counter.parameters(), 2.0)
        optimizer.step()
        counter(IDS).sum().backward()
        optimizer.zero_grad()

    torch.compiler.reset()
    for _ in range(3):
        torch.compile(train, backend="aot_eager")()
    assert saved(client, counter) == pytest.approx(-6)


def test_an_optimizer_whose_steps_cannot_be_seen_is_refused(counter: Embedding) -> None:
    class Own:
        param_groups = ({"params": [counter.stand_in]},)

        def step(self) -> None: ...

    with pytest.raises(TypeError, match="derive it"):
        attach(Own())


def test_an_optimizer_may_step_in_backward(client: embedps.Client, counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 0.1)
    counter.stand_in.register_post_accumulate_grad_hook(lambda _: optimizer.step() or optimizer.zero_grad())
    for _ in range(3):
        counter(IDS).backward()
    assert saved(client, counter) == -3


def test_a_second_try_does_not_repeat_the_push_of_another_client(
    client: embedps.Client, counter: Embedding, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as other:
        far = Embedding(sums(other, "t"), timeout=2, gradient_scale=0.5)
        optimizer = SGD([counter.stand_in, far.stand_in], 1.0)
        (counter(IDS) + far(IDS)).backward()
        with paused(cluster), pytest.raises(embedps.ShardUnavailable):
            far.table.push([8], torch.ones(1, 1).cpu().numpy())
            optimizer.step()
        optimizer.step()
        assert (saved(client, counter), saved(other, far)) == (-1, -0.5)


def test_a_module_that_joins_an_optimizer_later_is_pushed_by_it(
    client: embedps.Client, counter: Embedding
) -> None:
    optimizer, late = SGD(counter.parameters(), 1.0), Embedding(counter.table)
    optimizer.add_param_group({"params": late.parameters()})
    late(IDS).backward()
    assert saved(client, late) == 0
    optimizer.step()
    assert saved(client, late) == -1
