"""Code that picks parameters by their dimensions finds the rows, and optimizer states of 0.3.0 still load."""

from collections.abc import Callable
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
    for parameter in model.parameters():
        if parameter.dim() > 1:
            nn.init.xavier_uniform_(parameter)
    with pytest.raises(RuntimeError, match="init="):
        model(IDS)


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
