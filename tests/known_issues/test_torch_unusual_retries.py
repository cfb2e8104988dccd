"""Retried steps and partial loads."""

from contextlib import suppress

import pytest
import torch
from torch import nn
from torch.optim import SGD

import embedps
from cluster import PATIENCE_S
from embedps.torch import Embedding, TrainPipeline, load, save
from embedps.torch._pushing import _Push
from test_torch_retries import Batch, failing
from torch_loops import IDS, saved, sums


@pytest.mark.open_bug("Some retries of a failed PyTorch step train wrongly", always=False)
@pytest.mark.parametrize("on_backward", [False, True], ids=["control", "push_on_backward"])
def test_zero_grad_before_a_retry(client, name, monkeypatch, on_backward):
    """The rows get the batch, and the dense layers silently do not."""
    rows, dense = Embedding(sums(client, name), push_on_backward=on_backward), nn.Parameter(torch.zeros(()))
    monkeypatch.setattr(_Push, "start", failing(_Push.start, 0))
    optimizer = SGD([rows.stand_in, dense], 1.0)
    pipeline = TrainPipeline(
        rows,
        optimizer,
        "cpu",
        ids=lambda it: {rows: it.ids},
        custom_model_fwd=lambda it: (rows(it.ids).sum() + dense, None),
    )
    batches = iter([Batch(IDS)])
    with pytest.raises(embedps.ShardUnavailable):
        pipeline.progress(batches)
    optimizer.zero_grad()
    pipeline.progress(batches)
    assert (saved(client, rows), dense.item()) == (-1, -1)


@pytest.mark.open_bug("Some retries of a failed PyTorch step train wrongly", always=False)
@pytest.mark.parametrize("turn", [0, 1], ids=["control", "second_part"])
def test_a_combined_batch_is_repeated(client, name, monkeypatch, turn):
    """Repeating the whole batch gives a tower its batch twice."""
    keyed = pytest.importorskip("torchrec.optim.keyed")
    towers = [Embedding(sums(client, f"{name}-{it}")) for it in range(2)]
    optimizer = keyed.CombinedOptimizer(
        [
            (str(n), keyed.KeyedOptimizerWrapper(dict(it.named_parameters()), lambda own: SGD(own, 1.0)))
            for n, it in enumerate(towers)
        ]
    )
    monkeypatch.setattr(_Push, "start", failing(_Push.start, turn))

    def batch():
        optimizer.zero_grad()
        torch.cat([it(IDS) for it in towers]).sum().backward()
        optimizer.step()

    with pytest.raises(embedps.ShardUnavailable):
        batch()
    try:
        batch()
    except RuntimeError:
        assert saved(client, towers[0]) == -1
        return
    assert [saved(client, it) for it in towers] == [-1, -1]


@pytest.mark.open_bug(
    "`embedps.torch.load` of a part of a model can roll back a table that has no module", always=False
)
@pytest.mark.parametrize("part", ["head", "rows"], ids=["control", "rows"])
def test_a_part_takes_back_no_table_without_a_module(client, name, tmp_path, part):
    """A part of a model rolls back a table whose module it lacks."""
    whole = {"rows": Embedding(sums(client, name)), "head": nn.Linear(1, 1)}
    extra = sums(client, f"{name}-extra")
    save(whole, tmp_path, client, tables=[name, extra]).result(PATIENCE_S)
    extra.push([7], torch.ones(1, 1).numpy()).result(PATIENCE_S)
    with suppress(embedps.SnapshotError):
        load({part: whole[part]}, tmp_path, client)
    assert client.table(extra.name).pull([7], PATIENCE_S).item() == -1


@pytest.mark.open_bug("Some retries of a failed PyTorch step train wrongly", always=False)
@pytest.mark.parametrize("evaluates", [False, True], ids=["control", "eval_first"])
def test_a_failed_evaluation_is_not_trained_on(client, name, evaluates):
    """The last validation batch raises, and the next epoch trains on it."""
    rows = Embedding(sums(client, name))
    forward = failing(lambda it: (rows(it.ids).sum(), None), *([0] if evaluates else []))
    pipeline = TrainPipeline(
        rows, SGD(rows.parameters(), 1.0), "cpu", ids=lambda it: {rows: it.ids}, custom_model_fwd=forward
    )
    rows.eval()
    with suppress(embedps.ShardUnavailable):
        pipeline.progress(iter([Batch(IDS)]))
    rows.train()
    pipeline.progress(iter([Batch(IDS + 1)]))
    assert saved(client, rows) == 0
