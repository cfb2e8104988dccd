"""Faults of `embedps.torch`. Each test asserts the right behaviour. Cases named "control" lack the fault.

Unless a test says otherwise its table has SGD with a rate of 1, so a row is minus the sum of its gradients.
Where refusing is as good as getting it right, a test accepts an error that comes before any wrong push.
"""

import gc
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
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
from torch.optim import SGD, lr_scheduler
from torch.utils.checkpoint import checkpoint

from embedps.torch import Embedding, accumulate, attach

IDS = torch.tensor([7])
REFUSALS = (RuntimeError, TypeError, ValueError)


@pytest.fixture
def counter(client: embedps.Client, name: str) -> Embedding:
    return Embedding(client.table(name, 1))


def saved(client: embedps.Client, module: Embedding, row: int = 7) -> float:
    client.flush(PATIENCE_S)
    return float(module.table.pull([row], PATIENCE_S).item())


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


# Pushes that fail, and what a loop can do about it.


@pytest.mark.open_bug("A `step()` that raises has thrown the rows' gradients away", but=["control"])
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


@contextmanager
def paused(cluster: Cluster) -> Iterator[None]:
    cluster.nodes[0].pause()
    try:
        yield
    finally:
        cluster.nodes[0].resume()


@pytest.mark.open_bug(
    "A restarted writer is stuck if its `GradScaler` skips the batch that it died in", but=["control"]
)
@pytest.mark.parametrize("scale", [1.0, 65536.0], ids=["control", "a first step that overflows"])
def test_a_restarted_writer_gets_past_a_step_that_its_scaler_skips(
    start_cluster: StartCluster, scale: float
) -> None:
    """A writer has died with batch 1 on some shards only. In its next life the scaler skips that step.
    Training must go on, since every further life would fare the same."""
    cluster, ids = start_cluster(3, shards=6, replicas=1), torch.arange(100)
    first = embedps.connect(cluster.address, PATIENCE_S, writer="w")
    module = Embedding(first.table("t", 1))
    with first.batch(0):
        module(ids).sum().backward()
    first.flush(PATIENCE_S)
    loss = module(ids).sum()
    cluster.nodes[2].kill()
    with first.batch(1):
        loss.backward()
    with pytest.raises(embedps.PushError):
        first.close(2)
    cluster.nodes[2].start()
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        module, scaler = Embedding(client.table("t")), torch.amp.GradScaler("cpu", init_scale=scale)
        optimizer = attach(SGD(module.parameters(), 1.0))
        try:
            for batch in range(client.resume(module.table, timeout=PATIENCE_S), 5):
                optimizer.zero_grad()
                with client.batch(batch):
                    scaler.scale(module(ids).half().sum().float()).backward()
                    scaler.step(optimizer)
                scaler.update()
        finally:
            scaler._scale = None
        assert client.resume(module.table, timeout=PATIENCE_S) == 5


# Attached optimizers whose steps push nothing.


@pytest.mark.open_bug("With `attach`, a wrapped or second optimizer pushes nothing", but=["control"])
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


@pytest.mark.open_bug("With `attach`, a wrapped or second optimizer pushes nothing", but=["control"])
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


# GradScaler.


@pytest.mark.open_bug("Gradients that a `GradScaler` has not unscaled can be pushed", but=["control"])
@pytest.mark.parametrize("way", ["control", "after a first push", "in accumulate", "after gc.freeze"])
def test_a_scaled_gradient_is_never_pushed(client: embedps.Client, counter: Embedding, way: str) -> None:
    """Without `attach`, a pass with a `GradScaler` must raise and push nothing, or else push unscaled.
    That must not depend on when the scaler was made, or on where the pass is."""
    if way == "after a first push":
        counter(IDS).backward()
    optimizer, scaler = SGD(counter.parameters(), 1.0), torch.amp.GradScaler("cpu")
    if way == "after gc.freeze":
        gc.freeze()
    try:
        with right_or_refused(client, counter, -3):
            for _ in range(3):
                optimizer.zero_grad()
                with accumulate(counter) if way == "in accumulate" else nullcontext():
                    scaler.scale(counter(IDS)).backward()
                scaler.step(optimizer)
                scaler.update()
    finally:
        gc.unfreeze()
        # A failed test keeps its scaler alive, where later tests would find it.
        scaler._scale = None


@pytest.mark.open_bug(
    "`accumulate(model, scaler)` drops every step if only the rows overflow", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "accumulate"])
def test_a_scaler_backs_off_when_only_the_rows_overflow(
    client: embedps.Client, counter: Embedding, way: str
) -> None:
    """In float16 the rows' gradient overflows at the first scale, and those of the dense layer do not.
    The scale must come down, so that only the first steps are dropped. The control has `attach`."""
    model = nn.Sequential(counter, nn.Linear(1, 1))
    nn.init.constant_(model[1].weight, 4.0)
    optimizer, scaler = SGD(model.parameters(), 1e-12), torch.amp.GradScaler("cpu")
    if way == "control":
        attach(optimizer)
    try:
        for _ in range(20):
            optimizer.zero_grad()
            with torch.autocast("cpu", torch.float16):
                loss = model(IDS).float().sum() / 2
            with nullcontext() if way == "control" else accumulate(model, scaler):
                scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()
        assert saved(client, counter) < 0, f"20 steps were dropped, and the scale is {scaler.get_scale()}"
    finally:
        scaler._scale = None


# The stand-in's gradient is taken for a factor.


CLIPS: dict[str, Callable[[Any], Any]] = {
    "control": lambda parameters: nn.utils.clip_grad_norm_(parameters, 1.0),
    "by value": lambda parameters: nn.utils.clip_grad_value_(parameters, 1.0),
    "by the largest": lambda parameters: nn.utils.clip_grad_norm_(parameters, 1.0, norm_type="inf"),
    "by the 1-norm": lambda parameters: nn.utils.clip_grad_norm_(parameters, 1.0, norm_type=1),
}


@pytest.mark.open_bug(
    "Any change to the stand-in's gradient is taken for a factor of the rows", but=["control"]
)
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
        optimizer = attach(SGD(counter.parameters(), 1.0))
        (counter(ids) / 2).sum().backward()
        CLIPS[clip](counter.parameters())
        optimizer.step()


@pytest.mark.open_bug(
    "Clipping by the 2-norm is wrong for shared tables and for several workers", but=["control"]
)
@pytest.mark.parametrize("shared", [False, True], ids=["control", "two modules"])
def test_the_norm_of_a_shared_table_is_that_of_its_summed_gradient(
    client: embedps.Client, counter: Embedding, shared: bool
) -> None:
    """Two modules look the same row up, in one process, and the gradient is clipped to a 2-norm of 1.
    So the row must move by 1."""
    model = nn.ModuleList([counter, Embedding(counter.table) if shared else counter])
    with right_or_refused(client, counter, -1):
        optimizer = attach(SGD(model.parameters(), 1.0))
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
        optimizer, weight = attach(SGD(model.parameters(), 1.0)), 2 + 16 * rank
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


@pytest.mark.open_bug(
    "Any change to the stand-in's gradient is taken for a factor of the rows", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "a last pass without the module", "all_reduce by hand"])
def test_averaging_the_dense_gradients_does_not_scale_the_rows(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path, way: str
) -> None:
    """Two workers have gradients of 2 and 18 for a row each, and `gradient_scale` is a half.
    However the workers average their dense gradients, the rows must move by 1 and 9."""
    on_two_ranks(_average, tmp_path, cluster.address, name, way)
    time.sleep(1.5 * STALENESS_S)
    assert counter.table.pull([0, 1]).ravel().tolist() in (pytest.approx([-1, -9]), [0, 0])


def _clip(rank: int, address: str, name: str, is_same_row: bool) -> None:
    with embedps.connect(address) as client, suppress(*REFUSALS):
        model = Branch(Embedding(client.table(name), gradient_scale=1 / 2))
        parallel = nn.parallel.DistributedDataParallel(model)
        optimizer = attach(SGD(model.parameters(), 1.0))
        (10 * parallel(torch.tensor([0 if is_same_row else rank]))).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()


@pytest.mark.open_bug(
    "Clipping by the 2-norm is wrong for shared tables and for several workers", but=["control"]
)
@pytest.mark.parametrize("is_same_row", [True, False], ids=["control", "other rows"])
def test_workers_clip_as_one_process_with_the_whole_batch(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path, is_same_row: bool
) -> None:
    """Two workers clip to a 2-norm of 1, with `gradient_scale` a half.
    The rows' step must have that norm, as in one process with the whole batch."""
    on_two_ranks(_clip, tmp_path, cluster.address, name, is_same_row)
    time.sleep(1.5 * STALENESS_S)
    assert torch.from_numpy(counter.table.pull([0, 1])).norm().item() in (pytest.approx(1, rel=1e-3), 0)


@pytest.mark.open_bug(
    "Without `attach` you are not always told that the rows are not clipped", but=["control"]
)
@pytest.mark.parametrize("way", ["control", "an optimizer of the dense layers", "accumulate"])
def test_a_loop_without_attach_is_told_that_its_rows_are_not_clipped(counter: Embedding, way: str) -> None:
    """A loop clips and lowers its rate, and the rows get neither.
    "Without attach you are told", so there must be a warning or an error."""
    model = nn.Sequential(counter, nn.Linear(1, 1))
    optimizer = SGD((model[1] if "dense" in way else model).parameters(), 0.1)
    scheduler = lr_scheduler.ExponentialLR(optimizer, 0.5)
    with warnings.catch_warnings(), pytest.raises((UserWarning, *REFUSALS), match="attach"):
        warnings.filterwarnings("error", ".*attach")
        for _ in range(3):
            model.zero_grad()
            with accumulate(model) if way == "accumulate" else nullcontext():
                model(IDS).backward()
            nn.utils.clip_grad_norm_(model.parameters(), 0.01)
            optimizer.step()
            scheduler.step()


# Lookups.


@pytest.mark.open_bug("A lookup in a reentrant activation checkpoint pushes by itself", but=["control"])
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


@pytest.mark.open_bug(
    "`backward()` fails with an optimizer in backward, or with compiled autograd", but=["control"]
)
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


# Checkpoints.
