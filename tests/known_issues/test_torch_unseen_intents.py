"""Loops whose meaning shows in nothing that they do with a module or its stand-in."""

from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding, EmbeddingCollection, attach, keep_rows, load, save
from test_torch_optimizers import Custom, train
from torch_loops import IDS, right_or_refused, step, sums

pytestmark = [
    pytest.mark.open_bug("Three PyTorch loops go unnoticed"),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]


@pytest.mark.parametrize("factor", [1.0, 0.2], ids=["control", "a fifth"])
def test_a_factor_in_a_declared_step_reaches_the_rows(
    client: embedps.Client, name: str, factor: float
) -> None:
    module = Embedding(sums(client, name))
    optimizer = attach(Custom(module.parameters(), lambda p, *_: p.sub_(p.grad * factor)), plain=True)
    with right_or_refused(client, module, -5 * factor):
        train(optimizer, module, 1)


@pytest.mark.parametrize("way", ["control", "by names"])
def test_each_childless_module_is_clipped_by_itself(client: embedps.Client, name: str, way: str) -> None:
    model = nn.Sequential(EmbeddingCollection(tables := {key: sums(client, name + key) for key in "ab"}))
    optimizer, modules = SGD(model.parameters(), 1.0), dict(model.named_modules())
    parents = {it.rpartition(".")[0] for it in modules}
    outputs = model({"a": IDS, "b": IDS})
    (3 * outputs["a"] + 4 * outputs["b"]).backward()
    with right_or_refused(client, Embedding(tables["a"]), -1):
        for key, module in modules.items():
            if not (list(module.children()) if way == "control" else key in parents):
                nn.utils.clip_grad_norm_(module.parameters(), 1.0)
        optimizer.step()


@pytest.mark.parametrize("way", ["control", "a state_dict"])
def test_a_trainer_does_not_resume_on_the_rows_of_another_step(
    client: embedps.Client, name: str, tmp_path: Path, way: str
) -> None:
    model = nn.Sequential(module := Embedding(sums(client, name)), nn.Linear(1, 1))
    optimizer, earlier = SGD(model.parameters(), 1.0), {k: v.clone() for k, v in model.state_dict().items()}
    step(optimizer, model)
    save({"model": model}, tmp_path, client).result(PATIENCE_S)
    given: Any = model if way == "control" else model.state_dict()
    load({"model": given}, tmp_path, client)
    assert not torch.equal(model[1].bias, earlier["1.bias"])
    with keep_rows(), pytest.raises(RuntimeError, match="the same step"):
        model.load_state_dict(earlier)
        step(optimizer, module)
