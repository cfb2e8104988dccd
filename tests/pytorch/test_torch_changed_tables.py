"""A PyTorch job trains on, and saves its own rows, while an operator alters and renames its tables."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch

from embedps.torch import Embedding, load, save
from embedps.torch._ownership import ModelTables
from test_torch_checkpoints import Trainer


def test_a_running_module_takes_the_new_wire(cluster: Cluster, client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
    table.assign([7], np.full((1, 1), 257, np.float32)).result(PATIENCE_S)
    module = Embedding(table, push_on_backward=True)
    with cluster.connect() as operator:
        operator.table(name).alter(wire="bfloat16")
    # Its map would soon follow by itself.
    client.tables()
    (257 * (rows := module(torch.tensor([7])))).sum().backward()
    table.alter(wire="float32")
    assert (rows.item(), table.pull([7]).item()) == (256, 1)


def test_a_checkpoint_holds_the_models_table_whatever_it_is_now_called(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    trainer = Trainer(client, name)
    with cluster.connect() as operator:
        operator.clone_table(name, f"{name}-b")
        trainer.train(2)
        operator.table(name).alter(lifetime=embedps.Lifetime(max_rows=1000))
        operator.rename_table(name, f"{name}-b", swap=True)
        rival = operator.table(name)
        save(trainer.everything(), tmp_path, client).result(PATIENCE_S)
        rival.assign([7], np.ones((1, 4), np.float32)).result(PATIENCE_S)
        # The load opens the table anew, so that the model may push to it again.
        load(trainer.everything(), tmp_path, client)
        expected = trainer.train(3)
        load(trainer.everything(), tmp_path, client)
        assert trainer.train(3) == expected and (rival.pull([7]) == 1).all()


@pytest.mark.parametrize("swaps_back", [False, True])
def test_a_load_after_a_swap_gives_no_module_the_others_rows(
    client: embedps.Client, name: str, tmp_path: Path, swaps_back: bool
) -> None:
    tables = [client.table(f"{name}.{it}", 1, seed=0) for it in "ab"]
    for value, table in enumerate(tables):
        table.assign([0], np.full((1, 1), value, np.float32)).result(PATIENCE_S)
    model = torch.nn.ModuleList(Embedding(it) for it in tables)
    if swaps_back:
        client.rename_table(f"{name}.a", f"{name}.b", swap=True)
    save({"model": model.state_dict()}, tmp_path, client).result(PATIENCE_S)
    client.rename_table(f"{name}.a", f"{name}.b", swap=True)
    with pytest.raises(embedps.SnapshotError, match="another table"):
        load({"model": model.state_dict()}, tmp_path, client)
    assert [it.pull([0]).item() for it in tables] == [0, 1]


def test_a_swap_during_a_load_costs_no_other_table_its_rows(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ours, theirs = (client.table(f"{name}.{it}", 1, seed=0) for it in ("trial", "live"))
    theirs.load(np.full((1, 1), 7))
    model, refuse_misfits = Embedding(ours), ModelTables.refuse_misfits
    save({"model": model.state_dict()}, tmp_path, client).result(PATIENCE_S)

    def swap_first(*arguments: Any) -> None:
        cluster.run("tables", "rename", f"{name}.trial", f"{name}.live", "--swap")
        refuse_misfits(*arguments)

    monkeypatch.setattr(ModelTables, "refuse_misfits", swap_first)
    with pytest.raises(embedps.SnapshotError, match="another table has got the name"):
        load({"model": model.state_dict()}, tmp_path, client)
    assert theirs.pull([0]).item() == 7
