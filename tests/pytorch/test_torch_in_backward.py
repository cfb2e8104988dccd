"""`apply_optimizer_in_backward` is how TorchRec's users give rows an optimizer, so the rows must train."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch
from torch import nn
from torch.distributed.optim import _apply_optimizer_in_backward, _get_in_backward_optimizers
from torch.optim import SGD, lr_scheduler

from embedps.torch import Embedding
from torch_loops import IDS, on_two_ranks, row, step, sums
from torch_loops import counter as counter


@pytest.mark.parametrize("register_hook", [True, False])
def test_rows_move_as_with_torchrecs_rowwise_adagrad(
    client: embedps.Client, name: str, register_hook: bool
) -> None:
    kind = pytest.importorskip("torchrec.optim").RowWiseAdagrad
    ours = Embedding(client.table(name, 2, optimizer=embedps.RowwiseAdagrad(0.5)))
    plain = nn.Embedding.from_pretrained(torch.zeros(8, 2), freeze=False)
    _apply_optimizer_in_backward(kind, ours.parameters(), {"lr": 0.5}, register_hook)
    _apply_optimizer_in_backward(kind, plain.parameters(), {"lr": 0.5})
    for module in ours, plain:
        for gradient in [3.0, 4.0], [-1.0, 9.0]:
            module(IDS).backward(torch.tensor([gradient]))
    client.flush(PATIENCE_S)
    np.testing.assert_allclose(ours.table.pull([7]), plain(IDS).tolist(), rtol=1e-5)


def test_torchrecs_rowwise_adagrad_says_what_to_do_elsewhere(counter: Embedding) -> None:
    with pytest.raises(TypeError, match=r"embedps\.RowwiseAdagrad"):
        pytest.importorskip("torchrec.optim").RowWiseAdagrad(counter.parameters())


@pytest.mark.parametrize("register_hook", [True, False])
def test_a_class_that_cannot_step_is_refused_with_the_cure(counter: Embedding, register_hook: bool) -> None:
    kind = pytest.importorskip("torchrec.optim").SGD
    _apply_optimizer_in_backward(kind, counter.parameters(), {"lr": 1.0}, register_hook)
    with pytest.raises(TypeError, match=r"torch\.optim"):
        counter(IDS).backward()
    assert row(counter) == 0


@pytest.mark.filterwarnings("ignore:Detected call of")
@pytest.mark.parametrize("register_hook", [True, False])
def test_each_pass_pushes_once_at_the_optimizers_rate(counter: Embedding, register_hook: bool) -> None:
    _apply_optimizer_in_backward(SGD, counter.parameters(), {"lr": 1.0}, register_hook)
    scheduler = lr_scheduler.ExponentialLR(_get_in_backward_optimizers(counter)[0], 0.5)
    for _ in range(3):
        counter(IDS).backward()
        scheduler.step()
    assert row(counter) == -1.75


def _train(rank: int, address: str, name: str) -> None:
    with embedps.connect(address) as client:
        model: Any = nn.Sequential(Embedding(client.table(name)), nn.Linear(1, 1))
        nn.init.ones_(model[1].weight).requires_grad_(False)
        nn.init.zeros_(model[1].bias)
        _apply_optimizer_in_backward(SGD, model[0].parameters(), {"lr": 1.0})
        parallel, optimizer = nn.parallel.DistributedDataParallel(model), SGD([model[1].bias], 1.0)
        for _ in range(2):
            step(optimizer, parallel, 1 + 4 * rank)
        assert model[1].bias == -6


def test_under_ddp_both_the_rows_and_the_dense_layers_train(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    table = sums(client, name)
    on_two_ranks(_train, tmp_path, cluster.address, name)
    table.push([7], np.zeros((1, 1), np.float32))
    assert row(Embedding(table)) == -6


def test_a_rate_that_nobody_has_altered_must_still_match(client: embedps.Client, name: str) -> None:
    table = client.table(name, 1, optimizer=embedps.SGD(lr=1.0))
    table.alter(optimizer=embedps.SGD(lr=1.0, max_gradient=5))
    module = embedps.torch.Embedding(table)
    torch.distributed.optim._apply_optimizer_in_backward(torch.optim.SGD, module.parameters(), {"lr": 0.5})
    with pytest.raises(ValueError, match="asks for SGD"):
        module(torch.tensor([7])).sum().backward()


def test_a_job_restarts_after_its_tables_rate_was_altered(client: embedps.Client, name: str) -> None:
    def job(kind: Any) -> None:
        module = embedps.torch.Embedding(client.table(name, 1, optimizer=embedps.SGD(lr=1.0)))
        torch.distributed.optim._apply_optimizer_in_backward(kind, module.parameters(), {"lr": 1.0})
        module(torch.tensor([7])).sum().backward()
        client.flush()

    job(torch.optim.SGD)
    client.table(name).alter(optimizer=embedps.SGD(lr=0.5))
    job(torch.optim.SGD)
    with pytest.raises(ValueError, match="asks for Adagrad"):
        job(torch.optim.Adagrad)
    assert client.table(name).pull([7]).item() == -1.5
