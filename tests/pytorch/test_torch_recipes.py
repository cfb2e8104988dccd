"""Recipes that reach for a module's weights by name or by convention raise, where they would do nothing."""

import _thread
import copy
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.optim import SGD

from embedps.torch import Embedding, EmbeddingCollection, keep_rows, load, save
from torch_loops import IDS, new_scaler, pushing, row, step, sums
from torch_loops import counter as counter

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

SETTINGS: dict[str, Callable[[Any], Any]] = {
    "pretrained weights": lambda it: setattr(it, "weight", nn.Parameter(torch.ones(8, 1))),
    "weights tied to the output": lambda it: setattr(it, "weight", nn.Linear(1, 8).weight),
    "a registered weight": lambda it: it.register_parameter("weight", nn.Parameter(torch.ones(8, 1))),
    "frozen weights": lambda it: it.register_buffer("weight", torch.ones(8, 1)),
    "max_norm": lambda it: setattr(it, "max_norm", 1.0),
    "scale_grad_by_freq": lambda it: setattr(it, "scale_grad_by_freq", True),
}


@pytest.mark.parametrize("setting", SETTINGS)
def test_a_setting_that_no_lookup_would_use_is_refused(counter: Embedding, setting: str) -> None:
    with pytest.raises(TypeError, match="would ignore"):
        SETTINGS[setting](counter)
    counter.max_norm, counter.scale_grad_by_freq = None, False
    assert list(counter.state_dict()) == ["stand_in"]


def test_a_reset_between_folds_is_refused(counter: Embedding) -> None:
    def reset() -> None:
        for module in nn.Sequential(counter).modules():
            if hasattr(module, "reset_parameters"):
                module.reset_parameters()

    reset()
    step(SGD(counter.parameters(), 1.0), counter)
    with pytest.raises(RuntimeError, match="cannot be reset"):
        reset()


def test_a_lax_load_of_pretrained_rows_is_refused(counter: Embedding) -> None:
    pretrained = nn.Sequential(nn.Embedding(8, 1)).state_dict()
    with pytest.raises(RuntimeError, match=r"0\.weight.*load\(\)"):
        nn.Sequential(counter).load_state_dict(pretrained, strict=False)


WRITES: dict[str, Callable[[Tensor, Tensor], Any]] = {
    "a copy": lambda own, saved: own.copy_(saved),
    "through data": lambda own, saved: own.data.copy_(saved),
    "detached": lambda own, saved: own.detach().mul_(0.9).add_(saved, alpha=0.1),
    "an operator": lambda own, saved: own.__iadd__(saved),
    "an index": lambda own, saved: own.__setitem__(..., saved),
    "an initializer": lambda own, _: nn.init.normal_(own),
    "as a result": lambda own, saved: torch.lerp(own, saved, 0.1, out=own),
    "many at once": lambda own, saved: torch._foreach_lerp_([own], [saved], 0.1),
}


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("keeps_rows", [False, True])
def test_a_load_by_hand_into_a_state_dict_is_refused(
    counter: Embedding, write: str, keeps_rows: bool
) -> None:
    best = copy.deepcopy(counter.state_dict())
    step(SGD(counter.parameters(), 1.0), counter)
    with keep_rows() if keeps_rows else pytest.raises(RuntimeError, match="restores no rows"):
        for key, own in counter.state_dict().items():
            WRITES[write](own, best[key])
    assert row(counter) == -1


@pytest.mark.parametrize("way", ["load_state_dict", "load"])
@pytest.mark.parametrize("has_own_block", [False, True])
def test_keeping_the_rows_for_a_resume_does_not_cover_a_load_after_training(
    client: embedps.Client, counter: Embedding, tmp_path: Path, way: str, has_own_block: bool
) -> None:
    def go_back() -> Any:
        return load({"model": counter}, tmp_path, client) if way == "load" else counter.load_state_dict(best)

    best = copy.deepcopy(counter.state_dict())
    save({"model": counter}, tmp_path, client).result()
    with keep_rows(new_batches=True):
        go_back()
        step(SGD(counter.parameters(), 1.0), counter)
        with keep_rows() if has_own_block else pytest.raises(RuntimeError, match="has trained"):
            go_back()
    assert row(counter) == -1


@pytest.mark.parametrize("is_by_name", [False, True])
@pytest.mark.parametrize("recurse", [False, True])
def test_a_collection_is_clipped_as_a_whole_but_not_as_one_layer(
    client: embedps.Client, name: str, recurse: bool, is_by_name: bool
) -> None:
    """In TorchRec, a collection has all its tables' weights, and each of its layers has one."""
    both = EmbeddingCollection(tables := {key: sums(client, name + key) for key in "ab"})
    optimizer, outputs = SGD(both.parameters(), 1.0), both({"a": IDS, "b": IDS})
    (3 * outputs["a"] + 4 * outputs["b"]).backward()
    with nullcontext() if recurse else pytest.raises(RuntimeError, match="each table by itself"):
        by_name = (it for _, it in both.named_parameters(recurse=recurse))
        nn.utils.clip_grad_norm_(by_name if is_by_name else both.parameters(recurse), 1.0)
        optimizer.step()
    client.flush()
    rows = [it.pull([7]).item() for it in tables.values()]
    assert rows == pytest.approx([-0.6, -0.8] if recurse else [0, 0])


LEAVES: dict[str, Callable[[nn.Module], list[nn.Module]]] = {
    "children": lambda model: [it for it in model.modules() if not list(it.children())],
    "modules": lambda model: [it for it in model.modules() if len(list(it.modules())) == 1],
    "_modules": lambda model: [it for _, it in model.named_modules() if not it._modules],
    "names": lambda model: [
        it
        for key, it in model.named_modules()
        if not any(other.startswith(key) and other != key for other, _ in model.named_modules())
    ],
    "only _modules": lambda model: (
        [leaf for it in model._modules.values() for leaf in LEAVES["only _modules"](it)] or [model]
    ),
    "recursion": lambda model: (
        [leaf for it in model.children() for leaf in LEAVES["recursion"](it)] or [model]
    ),
}


@pytest.mark.parametrize("way", LEAVES)
@pytest.mark.parametrize("is_nested", [False, True])
def test_a_loop_over_childless_modules_does_not_clip_a_collection_as_one(
    client: embedps.Client, name: str, way: str, is_nested: bool
) -> None:
    both = EmbeddingCollection(tables := {key: sums(client, name + key) for key in "ab"})
    model = nn.Sequential(both) if is_nested else both
    optimizer, leaves = SGD(model.parameters(), 1.0), LEAVES[way](model)

    def train(layers: list[nn.Module]) -> list[float]:
        optimizer.zero_grad()
        outputs = model({"a": IDS, "b": IDS})
        (3 * outputs["a"] + 4 * outputs["b"]).backward()
        for layer in layers:
            nn.utils.clip_grad_norm_(layer.parameters(), 1.0)
        optimizer.step()
        client.flush()
        return [it.pull([7]).item() for it in tables.values()]

    with pytest.raises(RuntimeError, match="each table by itself"):
        train(leaves)
    assert train([nn.ModuleList([both])]) == pytest.approx([-0.6, -0.8])


def test_a_walk_that_only_passes_a_collection_leaves_its_clipping_alone(
    client: embedps.Client, name: str
) -> None:
    both = EmbeddingCollection(tables := {key: sums(client, name + key) for key in "ab"})
    model = nn.Sequential(both, nn.Linear(1, 1))
    for layer in *model.modules(), *model.children():
        if isinstance(layer, nn.Linear):
            nn.init.zeros_(layer.bias)
    assert "Linear" in repr(model.train().apply(lambda _: None))
    optimizer, outputs = SGD(model.parameters(), 1.0), both({"a": IDS, "b": IDS})
    (3 * outputs["a"] + 4 * outputs["b"]).backward()
    nn.utils.clip_grad_norm_(both.parameters(), 1.0)
    optimizer.step()
    client.flush()
    assert [it.pull([7]).item() for it in tables.values()] == pytest.approx([-0.6, -0.8])


def test_a_replay_is_refused_when_the_pass_ends_on_another_thread(client: embedps.Client, name: str) -> None:
    """So it does on a GPU. Python has not started that thread."""
    module, outcome = pushing(sums(client, name)), Future[None]()

    def backward(loss: Tensor) -> None:
        try:
            outcome.set_result(loss.backward())
        except RuntimeError as error:
            outcome.set_exception(error)

    with keep_rows(), pytest.raises(RuntimeError, match="batches that the rows have had"):
        module.load_state_dict(module.state_dict())
        _thread.start_new_thread(backward, (module(IDS),))
        outcome.result(PATIENCE_S)
    assert row(module) == 0


def test_a_fused_step_leaves_the_gradients_unscaled(counter: Embedding) -> None:
    optimizer, scaler = SGD(counter.parameters(), 1.0, fused=True), new_scaler()
    scaler.scale(3 * counter(IDS)).backward()
    scaler.step(optimizer)
    scaler.update()
    assert (counter.stand_in.grad.norm(), row(counter)) == (3, -3)
