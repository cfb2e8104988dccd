"""Code that picks parameters by their dimensions finds the rows, and optimizer states of 0.3.0 still load."""

from collections.abc import Callable
from copy import deepcopy
from functools import partial
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

import torch
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict, set_optimizer_state_dict
from torch.optim import SGD, Adafactor, Adam, AdamW
from torch.optim.lr_scheduler import LambdaLR

from embedps.torch import Embedding, load, save
from test_torch_inner_steps import InTurn
from torch_loops import IDS, row, step, sums

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
KINDS = [
    AdamW,
    partial(Adam, weight_decay=0.01),
    SGD,
    partial(SGD, momentum=0.9, weight_decay=0.01),
]


def new_model(table: embedps.Table) -> Any:
    """Its biases have the stand-in's shape, and come before and after it."""
    model = nn.Sequential(Embedding(table), nn.Linear(1, 1))
    nn.init.ones_(model[1].weight)
    model.first = nn.Parameter(torch.zeros(1))
    model.register_forward_hook(lambda it, _, output: output + 3 * it.first)
    return model


@pytest.fixture
def model(client: embedps.Client, name: str) -> Any:
    return new_model(sums(client, name))


@pytest.mark.parametrize(
    "count",
    [
        lambda p: p.ndim,
        lambda p: p.dim(),
        lambda p: len(p.shape),
        lambda p: len(p.size()),
        lambda p: p.data.dim(),
    ],
)
def test_the_rows_follow_the_schedule_of_the_matrices(model: Any, count: Callable[[Any], int]) -> None:
    matrices = (it for it in model.parameters() if count(it) == 2)
    optimizer = SGD(
        [{"params": matrices}, {"params": [it for it in model.parameters() if count(it) < 2]}], 1.0
    )
    LambdaLR(optimizer, [lambda _: 0.25, lambda _: 1.0])
    step(optimizer, model)
    assert row(model[0]) == -0.25


def test_initializing_all_matrices_is_refused(model: Any) -> None:
    with pytest.raises(RuntimeError, match="init="):
        for parameter in model.parameters():
            if parameter.dim() > 1:
                nn.init.xavier_uniform_(parameter)


@pytest.mark.skipif(not hasattr(torch.optim, "Muon"), reason="this PyTorch has no Muon")
def test_muon_refuses_the_rows(model: Any) -> None:
    with pytest.raises(ValueError, match="named stand_in"):
        torch.optim.Muon(it for it in model.parameters() if it.ndim == 2)


def groups(model: Any, is_old: bool) -> list[dict[str, Any]]:
    """The old ones are those that a choice by `ndim` made in 0.3.0."""
    is_matrix = {it: it.ndim == 2 and not (is_old and it is model[0].stand_in) for it in model.parameters()}
    return [
        {"params": [it for it in is_matrix if is_matrix[it] == side], "lr": rate}
        for side, rate in [(True, 0.01), (False, 0.02)]
    ]


def contents(model: Any, optimizers: list[Any]) -> dict[str, Any]:
    """Each parameter's state, and each dense one's rate."""
    names = {it: name for name, it in model.named_parameters()}
    return {
        names[it]: [
            {key: value.tolist() for key, value in optimizer.state.get(it, {}).items()},
            it is model[0].stand_in or group["lr"],
        ]
        for optimizer in optimizers
        for group in optimizer.param_groups
        for it in group["params"]
    }


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("way", ["load_state_dict", "set_optimizer_state_dict", "load", "dcp.load"])
def test_old_groups_load_whole(
    client: embedps.Client, name: str, tmp_path: Path, way: str, order: int
) -> None:
    for nth, kind in enumerate(KINDS):
        model = new_model(sums(client, name))
        step(old := kind(groups(model, True)[::order]), model)
        expected, path = contents(model, [old]), tmp_path / str(nth)
        before, model = {"optimizer": get_optimizer_state_dict(model, old)}, new_model(model[0].table)
        # No hook runs in `dcp.load`, so that takes the upgrade step: to keep the old groups, by name.
        new = kind(groups(model, way == "dcp.load")[::order])
        if way == "load_state_dict":
            torch.save(old.state_dict(), path)
            new.load_state_dict(torch.load(path))
        else:
            state = {"optimizer": get_optimizer_state_dict(model, new)}
            if way == "load":
                save({"model": model, **before}, path, client).result(PATIENCE_S)
                load(state := {"model": model, **state}, path, client)
            elif way == "dcp.load":
                dcp.save(before, checkpoint_id=path)
                dcp.load(state, checkpoint_id=path)
            else:
                state = before
            set_optimizer_state_dict(model, new, state["optimizer"])
        assert contents(model, [new]) == expected
        moved = row(model[0]) - model[1].weight.item()
        step(new, model)
        assert row(model[0]) == pytest.approx(moved)


def test_an_optimizer_for_each_old_group_keeps_its_settings(model: Any) -> None:
    old, new = ([AdamW([it]) for it in groups(model, is_old)] for is_old in (True, False))
    for optimizer in old:
        step(optimizer, model)
    model.zero_grad()
    set_optimizer_state_dict(model, new, get_optimizer_state_dict(model, old))
    assert contents(model, new) == contents(model, old)


def test_an_old_state_is_regrouped_only_if_that_is_sure(model: Any) -> None:
    step(old := Adafactor(groups(model, True)), model)
    with pytest.raises(ValueError, match="doesn't match the size"):
        Adafactor(groups(model, False)).load_state_dict(old.state_dict())
    wider = nn.Sequential(Embedding(model[0].table), nn.Linear(1, 2))
    step(old := Adafactor(groups(wider, True)), wider)
    (new := Adafactor(groups(wider, False))).load_state_dict(old.state_dict())
    assert contents(wider, [new]) == contents(wider, [old])


def test_other_changes_of_groups_are_still_refused(model: Any) -> None:
    step(old := AdamW(groups(model, True)), model)
    changed = groups(model, False)
    changed[0]["params"].append(changed[1]["params"].pop())
    with pytest.raises(ValueError, match="doesn't match the size"):
        AdamW(changed).load_state_dict(old.state_dict())


@pytest.mark.parametrize("way", ["load_state_dict", "set_optimizer_state_dict", "load"])
@pytest.mark.parametrize("rates", [(0.005, 0.01), (0.005, 0.005), (0.005, 0.02), (0.0, 0.0)])
def test_old_groups_go_on_with_rates_set_by_hand(
    client: embedps.Client, model: Any, tmp_path: Path, way: str, rates: tuple[float, float]
) -> None:
    old = AdamW(groups(model, True))
    for group, rate in zip(old.param_groups, rates, strict=True):
        group["lr"] = rate
    step(old, model)
    state, model = {"optimizer": get_optimizer_state_dict(model, old)}, new_model(model[0].table)
    new = AdamW(groups(model, False))
    if way == "load":
        save({"model": model, **state}, tmp_path / "saved", client).result(PATIENCE_S)
        state = {"model": model, "optimizer": get_optimizer_state_dict(model, new)}
        load(state, tmp_path / "saved", client)
    if way == "load_state_dict":
        new.load_state_dict(old.state_dict())
    else:
        set_optimizer_state_dict(model, new, state["optimizer"])
    before, new.param_groups[0]["lr"] = row(model[0]), 0.0025
    # Such a state is also that of an optimizer whose matrices had another full rate.
    if rates[1] != 2 * rates[0] or not any(rates):
        with pytest.raises(ValueError, match="could jump"):
            step(new, model[0])
        new.param_groups[0]["embedps_full_lr"] = 0.01
    step(new, model[0])
    assert row(model[0]) == pytest.approx(before - 0.25)


@pytest.mark.parametrize("factor", [0.2, 2])
def test_old_groups_do_not_make_the_rate_of_the_rows_jump(model: Any, factor: float) -> None:
    state, changed = AdamW(groups(model, True)).state_dict(), groups(model, False)
    changed[0]["lr"] *= factor
    (new := AdamW(changed)).load_state_dict(state)
    with pytest.raises(ValueError, match="could jump"):
        step(new, model[0])
    new.param_groups[0]["embedps_full_lr"] = 0.01
    step(new, model[0])
    assert row(model[0]) == -1


def test_old_groups_that_were_saved_at_a_rate_of_zero_keep_the_rows_rate(model: Any) -> None:
    old, changed = AdamW(groups(model, True)), groups(model, False)
    for group in old.param_groups:
        group["lr"] = 0
    changed[0]["lr"] *= 0.2
    (new := AdamW(changed)).load_state_dict(old.state_dict())
    new.param_groups[0]["lr"], new.param_groups[1]["lr"] = 0.01, 0.02
    with pytest.raises(ValueError, match="could jump"):
        step(new, model[0])
    new.param_groups[0]["embedps_full_lr"] = 0.01
    step(new, model[0])
    assert row(model[0]) == -1


def test_old_groups_tell_their_full_rate_to_an_optimizer_made_with_another(model: Any) -> None:
    old = AdamW([{**it, "lr": 0.01} for it in groups(model, True)])
    for group in old.param_groups:
        group["lr"] = 0.005
    new = AdamW([{**it, "lr": 0.005} for it in groups(model, False)])
    new.load_state_dict(old.state_dict())
    step(new, model[0])
    assert row(model[0]) == -0.5


@pytest.mark.parametrize("has_rows", [False, True])
def test_old_groups_load_beside_a_third(model: Any, has_rows: bool) -> None:
    third = Embedding(model[0].table) if has_rows else nn.Embedding(int(IDS.max()) + 1, 1)
    old, new = (AdamW([{"params": third.parameters()}, *groups(model, it)]) for it in (True, False))
    (model(IDS) + third(IDS)).sum().backward()
    old.step()
    new.load_state_dict(old.state_dict())
    model.append(third)
    assert contents(model, [new]) == contents(model, [old])


@pytest.mark.open_bug("Some optimizer states of 0.3.0 that were split by `ndim` are refused")
def test_an_optimizer_for_each_old_group_loads_its_own_state(model: Any) -> None:
    old, new = ([SGD([it]) for it in groups(model, is_old)] for is_old in (True, False))
    for before, now in zip(old, new, strict=True):
        now.load_state_dict(before.state_dict())
    assert contents(model, new) == contents(model, old)


@pytest.mark.parametrize("zeros", [lambda p: torch.zeros_like(p.data), lambda p: p.new_zeros(p.size())])
def test_a_gradient_can_be_set_to_zeros(model: Any, zeros: Any) -> None:
    optimizer = SGD(model.parameters(), 1.0)
    for _ in range(2):
        for parameter in model.parameters():
            parameter.grad = zeros(parameter)
        model[0](IDS).sum().backward()
        optimizer.step()
    assert row(model[0]) == -2


@pytest.mark.parametrize("place", ["closure", "closure of a subclass", "closure of another", "compiled"])
def test_clipping_all_matrices_clips_the_rows(model: Any, place: str) -> None:
    class Subclass(SGD):
        def step(self, closure: Any = None) -> None:
            closure()
            super().step()

    def compute() -> Any:
        (100 * model[0](IDS)).sum().backward()
        nn.utils.clip_grad_norm_([it for it in model.parameters() if it.ndim >= 2], 1.0)

    optimizer = (Subclass if place == "closure of a subclass" else SGD)(model[0].parameters(), 1.0)
    if place == "compiled":
        torch.compile(compute, backend="eager")()
        optimizer.step()
    elif place == "closure of another":
        SGD(model[1].parameters(), 1.0).step(compute)
        optimizer.step()
    else:
        optimizer.step(compute)
    assert row(model[0]) == pytest.approx(-1)


@pytest.mark.parametrize(
    "copy",
    [
        torch.zeros_like,
        lambda p: torch.zeros(p.shape),
        lambda p: p.detach().clone(),
        lambda p: p.data.clone(),
        lambda p: deepcopy(p.data),
        lambda p: nn.Parameter(p.data.clone(), requires_grad=False),
    ],
)
def test_a_backup_cannot_follow_the_stand_in(model: Any, copy: Any) -> None:
    with pytest.raises(RuntimeError, match="stand_in"):
        copy(model[0].stand_in).copy_(model[0].stand_in.data)


def test_a_stand_in_cannot_be_saved_by_itself(model: Any, tmp_path: Path) -> None:
    for parameter in model[0].stand_in, model[0].stand_in.data:
        with pytest.raises(TypeError, match="rows are on the servers"):
            torch.save([parameter], tmp_path / "backup")


def test_the_saved_value_is_that_of_old_checkpoints_and_cannot_be_copied_in(model: Any) -> None:
    value = model.state_dict()["0.stand_in"]
    assert value.shape == (1,)
    with pytest.raises(RuntimeError, match="stand_in"):
        model[0].stand_in.data.copy_(value)


def test_a_gradient_can_be_divided_by_the_width(client: embedps.Client, name: str) -> None:
    rows = Embedding(sums(client, name, 4))
    optimizer = SGD(rows.parameters(), 1.0)
    rows(IDS).sum().backward()
    rows.stand_in.grad.div_(rows.stand_in.shape[-1])
    optimizer.step()
    client.flush(PATIENCE_S)
    assert rows(IDS).tolist() == [[-0.25] * 4]


def test_an_optimizers_own_step_clips_the_rows_with_the_matrices(model: Any) -> None:
    class Clipping(SGD):
        def step(self, closure: Any = None) -> None:
            nn.utils.clip_grad_norm_([it for it in model[0].parameters() if it.ndim >= 2], 1.0)
            super().step()

    step(Clipping(model[0].parameters(), 1.0), model[0], 100)
    assert row(model[0]) == pytest.approx(-1)


def test_the_gradient_of_the_rows_is_among_those_of_the_matrices(model: Any) -> None:
    optimizer = SGD(model.parameters(), 1.0)
    (100 * model(IDS)).sum().backward()
    nn.utils.clip_grad_norm_([it for it in model.parameters() if it.grad.ndim >= 2], 1.0)
    optimizer.step()
    assert row(model[0]) == pytest.approx(-1)


def test_compiled_code_and_a_compiled_step_see_a_matrix(model: Any) -> None:
    seen = []

    class Subclass(SGD):
        def step(self, closure: Any = None) -> None:
            seen.append(model[0].stand_in.ndim)
            super().step()

    optimizer = Subclass(model.parameters(), 1.0)
    torch.compile(lambda: seen.append(model[0].stand_in.ndim), backend="eager", fullgraph=True)()
    model(IDS).sum().backward()
    torch.compile(optimizer.step, backend="eager")()
    assert (seen, row(model[0])) == ([2, 2], -1)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_loop_that_the_compiler_gives_up_sees_the_same_shapes(model: Any, is_resumed: bool) -> None:
    seen = []

    class Subclass(SGD):
        def step(self, closure: Any = None) -> None:
            if is_resumed:
                torch._dynamo.graph_break()
            for it in self.param_groups[0]["params"]:
                torch._dynamo.graph_break()
                seen.append({it.ndim, it.dim(), len(it.shape), len(it.size())})

    def train() -> None:
        for it in model[0].parameters():
            torch._dynamo.graph_break()
            seen.append({it.ndim, it.dim(), len(it.shape), len(it.size())})
        optimizer.step()

    optimizer = Subclass(model[0].parameters(), 1.0)
    torch.compiler.reset()
    for _ in range(2):
        torch.compile(train, backend="eager")()
    assert seen == [{2}] * 4


@pytest.mark.parametrize("place", ["compiled closure", "compiled step", "compiled hook", "inner hook"])
def test_closures_and_hooks_clip_the_rows_with_the_matrices(model: Any, place: str) -> None:
    def clip(*_: Any) -> None:
        nn.utils.clip_grad_norm_([it for it in rows.parameters() if it.ndim >= 2], 1.0)

    def compute() -> Any:
        (100 * rows(IDS)).sum().backward()
        clip()

    torch.compiler.reset()
    rows = model[0]
    optimizer = SGD(rows.parameters(), 1.0)
    if place == "compiled closure":
        optimizer.step(torch.compile(compute, backend="eager"))
    elif place == "compiled step":
        torch.compile(optimizer.step, backend="eager")(compute)
    elif place == "compiled hook":
        (100 * rows(IDS)).sum().backward()
        optimizer.register_step_pre_hook(clip)
        torch.compile(optimizer.step, backend="eager")()
    else:
        (outer := InTurn([rows])).parts[0].register_step_pre_hook(clip)
        step(outer, rows, 100)
    assert row(rows) == pytest.approx(-1)


def test_a_compiled_step_sees_a_matrix_after_a_graph_break(model: Any) -> None:
    seen, parameter = [], model[0].stand_in

    def look() -> None:
        seen.append(parameter.ndim)
        torch._dynamo.graph_break()
        seen.append(parameter.ndim)

    class Subclass(SGD):
        def step(self, closure: Any = None) -> None:
            look()
            seen.append(parameter.ndim)
            look()

    torch.compiler.reset()
    torch.compile(Subclass([parameter], 1.0).step, backend="eager")()
    assert seen == [2] * 5
