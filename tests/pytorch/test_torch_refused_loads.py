"""A load checks everything before it replaces rows, and takes back no table that nobody has asked for."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding, EmbeddingBagCollection, EmbeddingCollection, load, save
from torch_loops import IDS, saved, step, sums
from torch_loops import counter as counter


@pytest.mark.parametrize("fault", ["a layer is frozen", "a table is not held"])
def test_a_load_that_fails_late_changes_nothing(
    client: embedps.Client, counter: Embedding, name: str, tmp_path: Path, fault: str
) -> None:
    model = nn.Sequential(counter, nn.Linear(1, 1))
    state: dict[str, Any] = {"model": model, "optimizer": SGD(model.parameters(), 0.5), "seen": {"steps": 1}}
    save(state, tmp_path, client).result(PATIENCE_S)
    nn.init.constant_(model[1].weight, 5)
    model[1].requires_grad_(fault != "a layer is frozen")
    optimizer = SGD((it for it in model.parameters() if it.requires_grad), 1.0)
    state |= {"optimizer": optimizer, "seen": {"steps": 2}}
    step(optimizer, counter)
    with pytest.raises(embedps.SnapshotError, match="nothing was restored"):
        load(state, tmp_path, client, tables=[name, "none"] if fault == "a table is not held" else None)
    assert (model[1].weight.item(), optimizer.param_groups[0]["lr"], state["seen"]) == (5, 1, {"steps": 2})
    step(optimizer, counter)
    assert saved(client, counter) == -2


@pytest.mark.parametrize("is_same_client", [False, True])
@pytest.mark.parametrize("part", ["head", "users"])
def test_a_part_of_a_model_takes_back_no_other_table(
    cluster: Cluster, name: str, tmp_path: Path, part: str, is_same_client: bool
) -> None:
    with cluster.connect() as first, cluster.connect() as second:
        users, videos = (Embedding(sums(first, f"{name}-{it}")) for it in ("users", "videos"))
        save({"users": users, "videos": videos, "head": nn.Linear(1, 1)}, tmp_path, first).result(PATIENCE_S)
        step(SGD(videos.parameters(), 1.0), videos)
        first.flush(PATIENCE_S)
        client = first if is_same_client else second
        state = {part: nn.Linear(1, 1) if part == "head" else Embedding(client.table(users.table.name))}
        with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*-videos.*tables="):
            load(state, tmp_path, client)
        load(state, tmp_path, client, tables=[] if part == "head" else [users.table.name])
        assert saved(first, videos) == -1


def test_a_table_without_a_module_goes_back_with_the_whole_model(
    client: embedps.Client, counter: Embedding, name: str, tmp_path: Path
) -> None:
    extra, head = sums(client, f"{name}-extra"), nn.Linear(1, 1)
    whole = {"rows": counter, "head": head}
    step(optimizer := SGD(counter.parameters(), 1.0, momentum=0.9), counter)
    save({**whole, "optimizer": optimizer}, tmp_path, client, tables=[name, extra]).result(PATIENCE_S)
    extra.push([7], np.ones((1, 1), np.float32)).result(PATIENCE_S)
    for key, part in whole.items():
        with pytest.raises(embedps.SnapshotError, match="-extra"):
            load({key: part}, tmp_path, client)
    assert extra.pull([7], PATIENCE_S).item() == -1
    load(whole, tmp_path, client)
    assert extra.pull([7], PATIENCE_S).item() == 0


def test_a_feature_that_has_had_no_ids_is_not_only_read(
    client: embedps.Client, name: str, tmp_path: Path
) -> None:
    tables = {"a": sums(client, name), "rare": sums(client, f"{name}-rare")}
    tables["rare"].load(np.ones((8, 1)))
    model = EmbeddingBagCollection(tables)
    no_ids = IDS[:0], torch.tensor([0])
    step(SGD(model.parameters(), 1.0), lambda ids: model({"a": ids[None], "rare": no_ids}).values())
    save({"model": model}, tmp_path, client).result(PATIENCE_S)
    tables["rare"].push([7], np.ones((1, 1), np.float32)).result(PATIENCE_S)
    load({"model": EmbeddingBagCollection(tables)}, tmp_path, client)
    assert tables["rare"].pull([7], PATIENCE_S).item() == 1


@pytest.mark.parametrize("kind", [EmbeddingCollection, EmbeddingBagCollection])
def test_a_table_whose_feature_is_detached_is_only_read(
    client: embedps.Client, name: str, tmp_path: Path, kind: Any
) -> None:
    theirs = sums(client, f"{name}-theirs")
    model = kind({"a": sums(client, name), "b": theirs})

    def forward(ids: torch.Tensor) -> Any:
        rows = model({"a": ids[None], "b": ids[None]})
        return rows["a"] + rows["b"].detach()

    step(SGD(model.parameters(), 1.0), forward)
    save({"model": model}, tmp_path, client).result(PATIENCE_S)
    theirs.push([7], np.ones((1, 1), np.float32)).result(PATIENCE_S)
    with pytest.raises(embedps.SnapshotError, match=r"-theirs.*only read"):
        load({"model": model}, tmp_path, client)
    load({"model": model}, tmp_path, client, tables=[name])
    assert theirs.pull([7], PATIENCE_S).item() == -1


@pytest.mark.parametrize("change", [{"dim": 2}, {"storage": "float16"}, {"wire": "bfloat16"}], ids=str)
def test_a_table_with_another_definition_stays(
    client: embedps.Client, counter: Embedding, name: str, tmp_path: Path, change: dict[str, Any]
) -> None:
    save({"model": counter}, tmp_path, client).result(PATIENCE_S)
    client.drop_table(name)
    model = Embedding(sums(client, name, **change))
    step(SGD(model.parameters(), 1.0), model)
    with pytest.raises(embedps.SnapshotError, match=r"nothing was restored.*another definition"):
        load({"model": model}, tmp_path, client)
    assert (model(IDS) == -1).all()


def test_a_save_through_another_client_waits_for_the_models_pushes(
    cluster: Cluster, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The push is held back until somebody waits for it."""
    with cluster.connect() as worker, cluster.connect() as other:
        module, flush = Embedding(sums(worker, name)), worker._connection.flush

        def push_and_flush(timeout: float) -> None:
            monkeypatch.undo()
            module.table.push([7], np.ones((1, 1), np.float32))
            flush(timeout)

        monkeypatch.setattr(worker._connection, "flush", push_and_flush)
        save({"model": module}, tmp_path, other).result(PATIENCE_S)
        monkeypatch.undo()
        load({"model": module}, tmp_path, other)
        step(SGD(module.parameters(), 1.0), module)
        assert saved(worker, module) == -2
