"""Which step pushes the rows' gradients, and how often.

Unless a test says otherwise its table has SGD with a rate of 1, so a row is minus the sum of its gradients.
Where refusing is as good as getting it right, a test accepts an error that comes before any wrong push.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from load import STALENESS_S

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.optim import SGD
from torch.utils.checkpoint import checkpoint

from embedps.torch import Embedding, attach
from test_torch_flushes import row, saved
from test_torch_loop import counter as counter

IDS = torch.tensor([7])
REFUSALS = (RuntimeError, TypeError, ValueError)


@contextmanager
def right_or_refused(client: embedps.Client, module: Embedding, expected: float) -> Iterator[None]:
    """The block moves row 7 by `expected`, or raises and leaves it alone."""
    before = saved(client, module)
    try:
        yield
    except REFUSALS:
        expected = 0
    assert saved(client, module) - before == pytest.approx(expected, rel=1e-3)


def step(optimizer: Any, module: Embedding) -> None:
    optimizer.zero_grad()
    module(IDS).sum().backward()
    optimizer.step()


def on_two_ranks(work: Callable[..., None], folder: Path, *arguments: Any) -> None:
    torch.multiprocessing.spawn(_rank, (work, folder, arguments), nprocs=2)


def _rank(rank: int, work: Callable[..., None], folder: Path, arguments: tuple[Any, ...]) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GLOO_SOCKET_IFNAME", "lo")
        meeting, patience = f"file://{folder}/meeting", timedelta(seconds=PATIENCE_S)
        distributed.init_process_group("gloo", meeting, patience, rank=rank, world_size=2)
    work(rank, *arguments)
    distributed.destroy_process_group()


@contextmanager
def paused(cluster: Cluster) -> Iterator[None]:
    cluster.nodes[0].pause()
    try:
        yield
    finally:
        cluster.nodes[0].resume()


@pytest.mark.parametrize("way", ["control", "attach"])
def test_a_step_that_raises_keeps_its_gradients(start_cluster: StartCluster, way: str) -> None:
    """`step()` raises `ShardUnavailable` before it has changed the dense layers, so it can be tried again.
    The second try steps the dense layers, and must push the rows too."""
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        module = Embedding(client.table("t", 1), timeout=2)
        optimizer = attach(SGD(module.parameters(), 1.0))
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
    with right_or_refused(client, counter, -0.3 if clips else -3):
        attach(optimizer._optimizer if kind == "control" else optimizer)
        for _ in range(3):
            step(optimizer, counter)


@pytest.mark.parametrize("other", ["control", "attached too", "not attached"])
def test_the_step_of_a_second_optimizer_pushes(
    client: embedps.Client, counter: Embedding, other: str
) -> None:
    """Two optimizers have the module, as for two tasks or two phases of training.
    Whichever steps must move the rows, as it moves the dense layers that they share."""
    stepping = SGD(counter.parameters(), 1.0)
    with right_or_refused(client, counter, -3):
        if other != "not attached":
            attach(stepping)
        optimizers = [stepping] if other == "control" else [stepping, attach(SGD(counter.parameters(), 1.0))]
        for _ in range(3):
            step(optimizers[0], counter)


@pytest.mark.parametrize("is_reentrant", [False, True], ids=["control", "reentrant"])
def test_a_row_takes_one_step_with_activation_checkpoints(
    client: embedps.Client, name: str, is_reentrant: bool
) -> None:
    """A row is looked up inside a checkpoint and outside it, and one `backward()` follows.
    Adagrad's first step is its rate, so the row must move by 1."""
    module = Embedding(client.table(name, 1, optimizer=embedps.RowwiseAdagrad(1.0)))
    with right_or_refused(client, module, -1):
        given = torch.ones(1, requires_grad=True)
        inside = checkpoint(lambda it: module(IDS) * it, given, use_reentrant=is_reentrant)
        (inside + module(IDS)).backward()


@pytest.mark.parametrize("way", ["control", "an optimizer in backward", "compiled autograd"])
def test_backward_pushes_whatever_else_hooks_into_it(
    client: embedps.Client, counter: Embedding, way: str
) -> None:
    """TorchRec's recipes step the embeddings in `backward()`, and `torch.compile` can compile that pass.
    It must push, or be refused in embedps's own words, and not fail inside the package."""
    from torch.distributed.optim import _apply_optimizer_in_backward

    def train() -> None:
        counter(IDS).sum().backward()

    if way == "an optimizer in backward":
        _apply_optimizer_in_backward(SGD, counter.parameters(), {"lr": 0.1})
    torch.compiler.reset()
    is_compiled = way == "compiled autograd"
    with torch._dynamo.config.patch(compiled_autograd=is_compiled), right_or_refused(client, counter, -1):
        torch.compile(train, backend="aot_eager", disable=way == "an optimizer in backward")()


class Branch(nn.Module):
    """Not every batch has the feature."""

    def __init__(self, rows: Embedding) -> None:
        super().__init__()
        self.rows, self.bias = rows, nn.Parameter(torch.zeros(1))

    def forward(self, ids: Tensor | None) -> Tensor:
        return self.bias.sum() + (0 if ids is None else self.rows(ids).sum())


def _skip_a_step(rank: int, address: str, name: str, folder: Path, way: str) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GLOO_SOCKET_IFNAME", "lo")
        meeting, patience = f"file://{folder}/meeting", timedelta(seconds=PATIENCE_S)
        distributed.init_process_group("gloo", meeting, patience, rank=rank, world_size=2)
    with embedps.connect(address) as client:
        model = Branch(Embedding(client.table(name), gradient_scale=1))
        parallel = nn.parallel.DistributedDataParallel(model, find_unused_parameters=True)
        optimizer = attach(SGD(model.parameters(), 1.0))
        scaler = torch.amp.GradScaler("cpu", enabled=way == "overflow")
        scaler.scale(
            (float("inf") if way == "overflow" else 1000) * parallel(torch.tensor([rank]))
        ).backward()
        if way == "overflow":
            scaler.step(optimizer)
            scaler.update()
        optimizer.zero_grad()
        scaler.scale(parallel(torch.tensor([2 + rank]) if rank or way == "control" else None)).backward()
        scaler.step(optimizer)
    distributed.destroy_process_group()


@pytest.mark.parametrize("way", ["control", "a bad batch", "overflow"])
def test_gradients_that_were_cleared_are_never_pushed_under_ddp(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, way: str
) -> None:
    """Two workers skip a step for rows 0 and 1, and call `zero_grad()`. In the next only one uses the module.
    Rows 0 and 1 must not move, and the step must not raise."""
    table = client.table(name, 1)
    torch.multiprocessing.spawn(_skip_a_step, (cluster.address, name, tmp_path, way), nprocs=2)
    time.sleep(1.5 * STALENESS_S)
    assert table.pull([0, 1, 3]).ravel().tolist() == [0, 0, -1]


@pytest.mark.parametrize("set_to_none", [True, False], ids=["control", "zeroed"])
def test_gradients_that_were_cleared_are_never_pushed_in_one_process(
    client: embedps.Client, name: str, set_to_none: bool
) -> None:
    """A scaler skips a step that has overflowed, and the next batch does not use the module.
    That step has nothing to push, and must not raise."""
    model = Branch(Embedding(client.table(name, 1)))
    optimizer, scaler = attach(SGD(model.parameters(), 1.0)), torch.amp.GradScaler("cpu")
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
    optimizer = attach(SGD(counter.parameters(), 0.1))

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


def test_an_attached_optimizer_may_step_in_backward(client: embedps.Client, counter: Embedding) -> None:
    optimizer = attach(SGD(counter.parameters(), 0.1))
    counter.stand_in.register_post_accumulate_grad_hook(lambda _: optimizer.step() or optimizer.zero_grad())
    for _ in range(3):
        counter(IDS).backward()
    assert saved(client, counter) == -3


def test_a_second_try_does_not_repeat_the_push_of_another_client(
    client: embedps.Client, counter: Embedding, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as other:
        far = Embedding(other.table("t", 1), timeout=2, gradient_scale=0.5)
        optimizer = attach(SGD([counter.stand_in, far.stand_in], 1.0))
        (counter(IDS) + far(IDS)).backward()
        with paused(cluster), pytest.raises(embedps.ShardUnavailable):
            far.table.push([8], torch.ones(1, 1).numpy())
            optimizer.step()
        optimizer.step()
        assert (saved(client, counter), saved(other, far)) == (-1, -0.5)


@pytest.mark.parametrize("depths", [(0, 1, 2), (0,)])
def test_checkpoints_within_checkpoints_make_one_push(
    client: embedps.Client, counter: Embedding, depths: tuple[int, ...]
) -> None:
    def nest(given: Tensor, depth: int) -> Tensor:
        inner = checkpoint(nest, given, depth - 1, use_reentrant=True) if depth else given
        return inner + (counter(IDS).sum() if depth in depths else 0)

    (counter(IDS) + checkpoint(nest, torch.ones(1, requires_grad=True), 2, use_reentrant=True)).backward()
    assert (saved(client, counter), client.stats()["pushes"]) == (-1 - len(depths), 1)


def test_rows_that_a_reentrant_checkpoint_takes_from_a_closure_are_refused(
    client: embedps.Client, counter: Embedding
) -> None:
    rows = counter(IDS)
    inside = checkpoint(lambda it: rows * it, torch.ones(1, requires_grad=True), use_reentrant=True)
    with pytest.raises(RuntimeError, match="use_reentrant"):
        (inside + counter(IDS)).backward()
    assert saved(client, counter) == 0


def test_a_module_that_joins_an_attached_optimizer_is_attached(
    client: embedps.Client, counter: Embedding
) -> None:
    optimizer, late = attach(SGD(counter.parameters(), 1.0)), Embedding(counter.table)
    optimizer.add_param_group({"params": late.parameters()})
    late(IDS).backward()
    assert saved(client, late) == 0
    optimizer.step()
    assert saved(client, late) == -1
