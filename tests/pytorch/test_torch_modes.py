"""Loops with default settings: the rows get what PyTorch gives them, or a call raises before any push."""

import copy
import pickle
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import Cluster, eventually

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.distributed.optim import ZeroRedundancyOptimizer, _apply_optimizer_in_backward
from torch.fx.experimental.proxy_tensor import make_fx
from torch.optim import SGD, lr_scheduler, swa_utils
from torch.utils.checkpoint import checkpoint

from embedps.torch import Embedding, attach
from torch_loops import IDS, on_two_ranks, row, step, sums
from torch_loops import counter as counter
from torch_loops import pusher as pusher

pytestmark = pytest.mark.filterwarnings("error::UserWarning:embedps")


def clips(module: Any, optimizer: Any) -> None:
    (5 * module(IDS)).backward()
    nn.utils.clip_grad_norm_(module.parameters(), 1.0)
    optimizer.step()


def drops_a_batch(module: Any, optimizer: Any) -> None:
    (1000 * module(IDS)).backward()
    step(optimizer, module)


def warms_up(module: Any, optimizer: Any) -> None:
    scheduler = lr_scheduler.ConstantLR(optimizer, 0.01, 100)
    for _ in range(3):
        step(optimizer, module)
        scheduler.step()


def never_steps(module: Any, optimizer: Any) -> None:
    module(IDS).backward()


def trains_in_eval_mode(module: Any, optimizer: Any) -> None:
    step(optimizer, module.eval())


def checkpoints_rows_in_a_closure(module: Any, optimizer: Any) -> None:
    rows = module(IDS)
    inside = checkpoint(lambda it: rows * it, torch.ones(1, requires_grad=True), use_reentrant=True)
    (inside + module(IDS)).backward()
    optimizer.step()


@pytest.mark.parametrize(
    "loop",
    [
        clips,
        drops_a_batch,
        warms_up,
        never_steps,
        trains_in_eval_mode,
        checkpoints_rows_in_a_closure,
    ],
)
def test_a_row_moves_as_in_pytorch(counter: Embedding, loop: Callable[[Any, Any], None]) -> None:
    plain = nn.Embedding.from_pretrained(torch.zeros(8, 1), freeze=False)
    plain.register_forward_pre_hook(lambda _, given: given[0].to(plain.weight.device))
    for module in plain, counter:
        loop(module, SGD(module.parameters(), 1.0))
    assert row(counter) == pytest.approx(plain.weight[7].item())


def test_a_module_that_no_optimizer_holds_is_refused(counter: Embedding) -> None:
    top = nn.Linear(1, 1)
    optimizer = SGD(top.parameters(), 1.0)
    with pytest.raises(RuntimeError, match="push_on_backward"):
        top(counter(IDS)).backward()
    optimizer.param_groups[0]["params"].append(counter.stand_in)
    attach(optimizer).step()
    assert row(counter) == 0
    step(optimizer, counter)
    assert row(counter) == -1


def test_an_optimizer_that_was_made_with_a_rate_of_0_is_refused(counter: Embedding) -> None:
    with pytest.raises(ValueError, match="learning rate of 0"):
        step(SGD([{"params": counter.parameters(), "lr": 0.0}], 1.0), counter)
    assert row(counter) == 0


def test_with_push_on_backward_nothing_else_is_needed(cluster: Cluster, pusher: Embedding) -> None:
    (5 * pusher.eval()(IDS)).backward()
    with cluster.connect() as other:
        table = other.table(pusher.table.name)
        eventually(lambda: table.pull([7]).item() == -5, "the push of backward()")


def test_an_optimizer_neither_repeats_nor_changes_the_push_of_a_backward(pusher: Embedding) -> None:
    optimizer = SGD(pusher.parameters(), 1.0, 0.9, nesterov=True, foreach=True)
    step(optimizer, pusher)
    with pytest.raises(RuntimeError, match="without push_on_backward"):
        nn.utils.clip_grad_norm_(pusher.parameters(), 0.1)
    lr_scheduler.ConstantLR(optimizer, 0.01, 100)
    with pytest.raises(RuntimeError, match="without push_on_backward"):
        step(optimizer, pusher)
    assert row(pusher) == -1


@pytest.mark.parametrize("push_on_backward", [False, True])
def test_compiled_autograd_needs_a_step_to_push(
    client: embedps.Client, name: str, push_on_backward: bool
) -> None:
    module = Embedding(sums(client, name), push_on_backward=push_on_backward)
    optimizer = SGD(module.parameters(), 1.0)
    torch.compiler.reset()
    outcome = pytest.raises(RuntimeError, match="compiled autograd") if push_on_backward else nullcontext()
    with torch._dynamo.config.patch(compiled_autograd=True), outcome:
        for _ in range(3):
            torch.compile(step, backend="aot_eager")(optimizer, module)
    assert row(module) == (0 if push_on_backward else -3)


@pytest.mark.parametrize("copier", [copy.deepcopy, swa_utils.AveragedModel, pickle.dumps])
def test_a_copy_is_refused(counter: Embedding, copier: Callable[[Any], Any]) -> None:
    with pytest.raises(TypeError, match="rows are on the servers"):
        copier(nn.Sequential(counter, nn.Linear(1, 1)))


WRITES: dict[str, Callable[[Any, Tensor], Any]] = {
    "init": lambda it, _: nn.init.constant_(it, 0.5),
    "zeros": lambda it, _: nn.init.zeros_(it),
    "through data": lambda it, _: it.data.normal_(),
    "an earlier value": lambda it, earlier: setattr(it, "data", earlier),
    "a moving average": lambda it, earlier: torch._foreach_lerp_([it.detach()], [earlier], 0.001),
    "a clamp": lambda it, _: it.data.clamp_(-0.01, 0.01),
    "a limit on the norm": lambda it, _: it.data.div_(it.data.norm().clamp(min=1)),
    "a step by hand": lambda it, _: it.data.sub_(0.1 * it.grad),
}


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("then", ["a lookup", "an evaluation", "a step", "a cast"])
def test_a_write_to_the_parameters_is_refused(counter: Embedding, write: str, then: str) -> None:
    step(optimizer := SGD(counter.parameters(), 1.0), counter)
    with pytest.raises(RuntimeError, match="cannot be used on the stand_in"):
        WRITES[write](counter.stand_in, torch.ones(1))
    assert row(counter) == -1
    if then == "a cast":
        counter.double()
    elif then != "a step":
        with torch.set_grad_enabled(then == "a lookup"):
            assert counter(IDS).item() == -1
    with pytest.raises(RuntimeError, match="until zero_grad"):
        optimizer.step()
    assert row(counter) == -1


@pytest.mark.parametrize("term", [lambda it: 1e-8 * it.square().sum(), lambda it: 0 * it.sum()])
@pytest.mark.parametrize("lookups", range(3))
def test_a_penalty_on_the_parameters_is_refused(counter: Embedding, term: Any, lookups: int) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    with pytest.raises(RuntimeError, match="weight_decay"):
        (sum(counter(IDS) for _ in range(lookups)) + sum(map(term, counter.parameters()))).backward()
    optimizer.step()
    assert row(counter) == 0


def test_a_penalty_on_a_gradient_must_be_on_that_of_the_output(counter: Embedding) -> None:
    def penalty(ids: Tensor, on_output: bool) -> Tensor:
        rows = counter(ids)
        return torch.autograd.grad(
            (rows + 1) ** 3, rows if on_output else counter.stand_in, create_graph=True
        )[0]

    optimizer = SGD(counter.parameters(), 1.0)
    with pytest.raises(RuntimeError, match="module's output"):
        step(optimizer, lambda ids: penalty(ids, on_output=False))
    step(optimizer, lambda ids: penalty(ids, on_output=True))
    assert row(counter) == -6


@pytest.mark.parametrize("mode", ["step", "backward", "frozen"])
@pytest.mark.parametrize("is_reentrant", [False, True])
def test_a_lookup_in_an_activation_checkpoint_is_refused(
    client: embedps.Client, name: str, mode: str, is_reentrant: bool
) -> None:
    module = Embedding(sums(client, name), push_on_backward=mode == "backward").requires_grad_(
        mode != "frozen"
    )
    optimizer = SGD(module.parameters(), 1.0)
    inside = checkpoint(
        lambda it: module(IDS) * it, torch.ones(1, requires_grad=True), use_reentrant=is_reentrant
    )
    with pytest.raises(RuntimeError, match="before the checkpoint"):
        (inside + module(IDS)).backward()
        optimizer.step()
    assert (client.stats()["pulls"], row(module)) == (2, 0)


def test_rows_that_a_reentrant_checkpoint_takes_from_a_closure_are_not_pushed_twice(
    pusher: Embedding,
) -> None:
    with pytest.raises(RuntimeError, match="use_reentrant"):
        checkpoints_rows_in_a_closure(pusher, None)
    assert row(pusher) == 0


RECORDERS: dict[str, Callable[[Any], Any]] = {
    "jit.trace": lambda model: torch.jit.trace(model, IDS),
    "make_fx": lambda model: make_fx(model)(IDS),
    "make_fx before dispatch": lambda model: make_fx(model, pre_dispatch=True)(IDS),
    "export": lambda model: torch.export.export(model, (IDS,), strict=False),
    "strict export": lambda model: torch.export.export(model, (IDS,), strict=True),
    "symbolic_trace": torch.fx.symbolic_trace,
}


@pytest.mark.parametrize("recorder", RECORDERS)
def test_no_graph_has_rows_baked_in(counter: Embedding, recorder: str) -> None:
    with pytest.raises((RuntimeError, TypeError), match=r"bake|disable|skipped|not Proxy"):
        RECORDERS[recorder](nn.Sequential(counter, nn.Linear(1, 1)))
    step(SGD(counter.parameters(), 1.0), counter)
    assert row(counter) == -1


@pytest.mark.parametrize("push_on_backward", [False, True])
def test_a_table_without_an_optimizer_is_read_and_not_trained(
    client: embedps.Client, name: str, push_on_backward: bool
) -> None:
    for _ in "creates", "opens":
        module = Embedding(client.table(name, 1, init=embedps.Zeros()), push_on_backward=push_on_backward)
        assert module(IDS).item() == 0
        with pytest.raises(ValueError, match="optimizer="):
            step(torch.optim.Adam(module.parameters()), module)
    assert row(module) == 0


def test_a_table_that_has_an_optimizer_need_not_name_it_again(client: embedps.Client, name: str) -> None:
    client.table(name, 1, optimizer=embedps.SGD(0.5))
    module = Embedding(client.table(name, 1))
    step(torch.optim.Adam(module.parameters()), module)
    assert row(module) == -0.5


@pytest.mark.parametrize("init", [None, embedps.Zeros(), embedps.Normal()], ids=repr)
def test_rows_that_never_leave_the_default_of_zero_are_refused(
    client: embedps.Client, name: str, init: Any
) -> None:
    towers = nn.ModuleList(
        Embedding(client.table(name + it, 4, optimizer=embedps.SGD(0.01), init=init)) for it in "uv"
    )
    optimizer = SGD(towers.parameters(), 0.01)
    with pytest.raises(ValueError, match="init=") if init is None else nullcontext():
        for _ in range(15):
            step(optimizer, lambda ids: ((towers[0](ids) * towers[1](ids)).sum() - 1).square())


def test_rows_may_start_at_zero_below_a_layer_that_does_too(counter: Embedding) -> None:
    top = nn.Linear(1, 1)
    nn.init.zeros_(top.weight)
    optimizer = SGD([counter.stand_in, top.weight], 0.01)
    for _ in range(15):
        step(optimizer, lambda ids: top(counter(ids).sigmoid()))
    assert row(counter) > 0


@pytest.mark.parametrize(
    ("kind", "options", "fits"),
    [
        ("Adagrad", {"lr": 0.5}, True),
        ("Adagrad", {"lr": 0.001}, False),
        ("SGD", {"lr": 0.5}, False),
        ("Adagrad", {}, False),
        ("Adagrad", {"lr": 0.5, "weight_decay": 0.1}, False),
        ("Adagrad", {"lr": 0.5, "lr_decay": 0.1}, False),
    ],
)
def test_an_optimizer_in_backward_must_be_the_tables(
    client: embedps.Client, name: str, kind: str, options: Any, fits: bool
) -> None:
    """Adagrad's first step is its rate, so the two modules' optimizers must make one push."""
    table = client.table(name, 1, optimizer=embedps.Adagrad(0.5))
    model = nn.ModuleList([Embedding(table), Embedding(table)])
    _apply_optimizer_in_backward(getattr(torch.optim, kind), model.parameters(), options)
    with nullcontext() if fits else pytest.raises(ValueError, match="give the table that optimizer"):
        step(SGD(model.parameters(), 1.0), lambda ids: model[0](ids) + model[1](ids))
    assert row(model[0]) == (-0.5 if fits else 0)


def _train_one_step(rank: int, address: str, name: str) -> None:
    with embedps.connect(address) as client:
        table = client.table(name)
        with pytest.raises(ValueError, match="gradient_scale"):
            Embedding(table, push_on_backward=True)(IDS).backward()
        ways: list[Any] = [{}, {"push_on_backward": True}, {"gradient_scale": 1}, {}]
        for nth, options in enumerate(ways):
            model: Any = nn.Sequential(Embedding(table, **options), nn.Linear(1, 1))
            nn.init.ones_(model[1].weight)
            parallel = nn.parallel.DistributedDataParallel(model)
            optimizer = (
                SGD(model.parameters(), 1e-12)
                if nth < 3
                else ZeroRedundancyOptimizer(model.parameters(), SGD, lr=1e-12)
            )
            for _ in range(2):
                optimizer.zero_grad()
                (parallel(torch.tensor([nth])) * (1 + 4 * rank)).backward()
                assert model[1].bias.grad == 3
                optimizer.step()


def test_under_ddp_the_rows_get_the_mean(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path
) -> None:
    on_two_ranks(_train_one_step, tmp_path, cluster.address, name)
    eventually(
        lambda: counter.table.pull(range(4)).ravel().tolist() == [-6, -6, -12, -6], "the workers' pushes"
    )
