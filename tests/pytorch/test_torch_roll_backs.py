"""A running loop loads an earlier checkpoint, and goes on."""

import copy
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.optim import SGD

from embedps.torch import Embedding, TrainPipeline, load, save
from torch_loops import IDS, saved, step, sums
from torch_loops import counter as counter


def test_a_save_after_a_roll_back_is_not_taken_for_a_replay(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        state = {"model": (module := Embedding(sums(client, name)))}
        optimizer = SGD(module.parameters(), 1.0)

        def train(numbers: range) -> None:
            for number in numbers:
                with client.batch(number):
                    step(optimizer, module)

        train(range(3))
        save(state, tmp_path / "3", client).result(PATIENCE_S)
        train(range(3, 10))
        assert client.resume(module.table, timeout=PATIENCE_S) == 10
        load(state, tmp_path / "3", client)
        train(range(3, 5))
        assert saved(client, module) == -5
        save(state, tmp_path / "5", client).result(PATIENCE_S)


@pytest.mark.parametrize(
    ("left_out", "is_copy"), [("random state", True), ("keyed optimizer", True), ("keyed optimizer", False)]
)
def test_a_whole_model_is_not_taken_for_a_part(
    client: embedps.Client, name: str, counter: Embedding, tmp_path: Path, left_out: str, is_copy: bool
) -> None:
    keyed = pytest.importorskip("torchrec.optim.keyed")
    model, extra = nn.Sequential(counter, nn.Linear(1, 1)), sums(client, f"{name}-extra")
    extra.load(np.ones((8, 1)))
    step(optimizer := keyed.KeyedOptimizerWrapper(dict(model.named_parameters()), torch.optim.Adam), model)
    more = {"random state": {"rng": torch.get_rng_state()}, "keyed optimizer": {"optimizer": optimizer}}
    tables = None if is_copy else [name, extra]
    save({"model": model, **more.get(left_out, {})}, tmp_path, client, tables=tables).result(PATIENCE_S)
    before = saved(client, counter)
    step(optimizer, model)
    load({"model": copy.deepcopy(model.state_dict()) if is_copy else model}, tmp_path, client)
    assert saved(client, counter) == before


@dataclass
class Batch:
    ids: Tensor

    def to(self, device: torch.device, non_blocking: bool) -> "Batch":
        return self


def test_a_spike_that_was_rolled_back_and_cleared_is_not_pushed(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    """The later number tells that the loop goes on with its data."""
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        roll_a_spike_back(client, Embedding(sums(client, name)), tmp_path)


def roll_a_spike_back(client: embedps.Client, counter: Embedding, tmp_path: Path) -> None:
    def refuse_first_spike(*_: Any) -> None:
        if nn.utils.clip_grad_norm_(model.parameters(), float("inf")) > 100:
            hook.remove()
            raise OverflowError

    model = nn.Sequential(counter, head := nn.Linear(1, 1, bias=False))
    nn.init.ones_(head.weight)
    optimizer, batches = SGD(model.parameters(), 1.0), (Batch(IDS) for _ in range(20))
    hook = optimizer.register_step_pre_hook(refuse_first_spike)
    pipeline = TrainPipeline(
        model,
        optimizer,
        "cpu",
        ids=lambda it: {counter: it.ids},
        custom_model_fwd=lambda it: (model(it.ids).sum(), None),
    )
    save({"model": model}, tmp_path, client).result(PATIENCE_S)
    nn.init.constant_(head.weight, 1e6)
    with pytest.raises(OverflowError), client.batch(client.resume(counter.table)):
        pipeline.progress(batches)
    load({"model": model}, tmp_path, client)
    optimizer.zero_grad()
    with client.batch(client.resume(counter.table) + 1):
        pipeline.progress(batches)
    assert saved(client, counter) == -1
