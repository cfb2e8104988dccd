"""Ordinary PyTorch habits treat the rows as they would a parameter, or else say what to do."""

import copy
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import Cluster, eventually

pytest.importorskip("torch")

import torch
from torch import Tensor, nn

from embedps.torch import Embedding
from test_torch import DIM, LR, ROWS, new_table, rows_of
from test_torch import device as device
from torch_loops import counter as counter
from torch_loops import ids as ids
from torch_loops import on_two_ranks, saved, sums
from torch_loops import pusher as pusher

pytestmark = pytest.mark.filterwarnings("error::UserWarning:embedps")


@pytest.mark.parametrize("fused", [False, True])
@pytest.mark.parametrize("set_to_none", [False, True])
@pytest.mark.parametrize("clips", [False, True])
def test_a_loop_trains_as_plain_pytorch_does(
    client: embedps.Client, name: str, device: str, fused: bool, set_to_none: bool, clips: bool
) -> None:
    torch.manual_seed(0)
    table, top = new_table(client, name), nn.Linear(DIM, 1)
    plain = nn.Sequential(nn.Embedding.from_pretrained(rows_of(table), freeze=False), top).to(device)
    ours = nn.Sequential(Embedding(table), copy.deepcopy(top)).to(device)
    batches = torch.randint(ROWS, (5, 3, 6), device=device)
    norms = []
    for model in (plain, ours):
        optimizer = torch.optim.SGD(model.parameters(), LR, fused=fused)
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        scaler = torch.amp.GradScaler(device)
        for step, passes in enumerate(batches):
            model(passes[0]).sum().backward()
            optimizer.zero_grad(set_to_none)
            for batch in passes:
                loss = (model(batch) + model(batch[:1])).tanh().mean()
                scaler.scale(loss * (1e38 if step == 2 else 1)).backward()
            if clips:
                scaler.unscale_(optimizer)
                norms.append(nn.utils.clip_grad_norm_(model.parameters(), 0.1))
            scaler.step(optimizer)
            scaler.update()
            scheduler.step()
            optimizer.zero_grad(set_to_none)
            client.flush()
        assert scaler.get_scale() == 2**15
    torch.testing.assert_close(rows_of(table), plain[0].weight.detach().cpu())
    torch.testing.assert_close(ours[1].weight, plain[1].weight)
    torch.testing.assert_close(norms[5:7], norms[:2])


def test_gradients_cleared_behind_autograds_back_are_not_pushed(
    client: embedps.Client, counter: Embedding, ids: Tensor
) -> None:
    """A fused optimizer's `zero_grad(set_to_none=False)` on a GPU leaves as little trace as this."""
    optimizer = torch.optim.SGD(counter.parameters(), 0.1)
    (5 * counter(ids)).backward()
    for parameter in counter.parameters():
        parameter.grad.data.zero_()
    counter(ids).backward()
    optimizer.step()
    assert saved(client, counter) == -1


def test_a_step_with_a_closure_pushes(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    optimizer = torch.optim.SGD(counter.parameters(), 0.1)
    optimizer.step(lambda: counter(ids).backward())
    assert saved(client, counter) == -1
    optimizer.step(closure=lambda: optimizer.zero_grad() or counter(ids).backward())
    assert saved(client, counter) == -2
    # Gradients that nothing has cleared count again, as a parameter's do.
    optimizer.step(lambda: counter(ids).backward())
    assert saved(client, counter) == -4


def test_a_grad_scaler_alone_is_refused(client: embedps.Client, pusher: Embedding, ids: Tensor) -> None:
    scaler = torch.amp.GradScaler(ids.device.type)
    for _ in range(2):
        with pytest.raises(RuntimeError, match=r"GradScaler.*push_on_backward"):
            scaler.scale(pusher(ids)).backward()
    del scaler
    pusher(ids).backward()
    assert saved(client, pusher) == -1


def test_requires_grad_freezes(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    model = nn.Sequential(counter, nn.Linear(1, 1)).to(ids.device)
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    model.requires_grad_(False)[1].requires_grad_(True)
    model.train()(ids).backward()
    optimizer.step()
    assert saved(client, counter) == 0
    model.requires_grad_(True)[0](ids).backward()
    optimizer.step()
    assert saved(client, counter) == -1


def _clip_one_step(rank: int, address: str, name: str) -> None:
    with embedps.connect(address) as client:
        model: Any = nn.Sequential(Embedding(client.table(name)), nn.Linear(1, 1))
        nn.init.ones_(model[1].weight)
        parallel = nn.parallel.DistributedDataParallel(model)
        optimizer = torch.optim.SGD(parallel.parameters(), 1.0)
        for _ in range(2):
            (parallel(torch.tensor([rank])) * (1 + 4 * rank) / 2).backward()
        # The mean gradients are 0.5 and 2.5 for the rows, and 3 for the bias.
        assert nn.utils.clip_grad_norm_(parallel.parameters(), 15.5**0.5 / 3) == pytest.approx(15.5**0.5)
        optimizer.step()


def test_workers_clip_alike(cluster: Cluster, counter: Embedding, name: str, tmp_path: Path) -> None:
    on_two_ranks(_clip_one_step, tmp_path, cluster.address, name)
    eventually(lambda: counter.table.pull([0, 1]).all(), "both workers' pushes")
    assert counter.table.pull([0, 1]).ravel().tolist() == pytest.approx([-1 / 6, -5 / 6], rel=1e-5)


def test_the_norm_of_a_large_step_is_exact(client: embedps.Client, name: str, device: str) -> None:
    module = Embedding(sums(client, name, 256)).to(device)
    optimizer = torch.optim.SGD(module.parameters(), 1.0)
    module(torch.arange(40_000)).backward(torch.full((40_000, 256), 0.1, device=device))
    assert nn.utils.clip_grad_norm_(module.parameters(), 1.0).item() == pytest.approx(320, rel=1e-4)
    optimizer.zero_grad()
