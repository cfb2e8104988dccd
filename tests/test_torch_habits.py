"""Ordinary PyTorch habits treat the rows as they would a parameter, or else say what to do."""

import copy
import warnings
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import Cluster, eventually

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn

from embedps.torch import Embedding, attach, prefetch
from test_torch import DIM, LR, ROWS, new_table, rows_of
from test_torch import device as device
from test_torch_loop import counter as counter
from test_torch_loop import ids as ids
from test_torch_loop import saved

pytestmark = pytest.mark.filterwarnings("error::UserWarning:embedps")


@pytest.mark.parametrize("fused", [False, True])
@pytest.mark.parametrize("set_to_none", [False, True])
@pytest.mark.parametrize("clips", [False, True])
def test_an_attached_loop_trains_as_plain_pytorch_does(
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
        if model is ours:
            attach(optimizer)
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
    optimizer = attach(torch.optim.SGD(counter.parameters(), 0.1))
    (5 * counter(ids)).backward()
    for parameter in counter.parameters():
        parameter.grad.data.zero_()
    counter(ids).backward()
    optimizer.step()
    assert saved(client, counter) == -1


def test_a_step_with_a_closure_pushes(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    optimizer = attach(torch.optim.SGD(counter.parameters(), 0.1))
    optimizer.step(lambda: counter(ids).backward())
    assert saved(client, counter) == -1
    optimizer.step(closure=lambda: optimizer.zero_grad() or counter(ids).backward())
    assert saved(client, counter) == -2
    # Gradients that nothing has cleared count again, as a parameter's do.
    optimizer.step(lambda: counter(ids).backward())
    assert saved(client, counter) == -4


def test_a_grad_scaler_alone_is_refused(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    scaler = torch.amp.GradScaler(ids.device.type)
    for _ in range(2):
        with pytest.raises(RuntimeError, match=r"GradScaler.*attach"):
            scaler.scale(counter(ids)).backward()
    del scaler
    counter(ids).backward()
    assert saved(client, counter) == -1


@pytest.mark.parametrize("habit", ["none", "each backward", "clipped", "learning rate"])
def test_a_loop_that_counts_on_step_is_warned(counter: Embedding, ids: Tensor, habit: str) -> None:
    optimizer = torch.optim.SGD(counter.to(ids.device).parameters(), 0.1, 0.9, nesterov=True, foreach=True)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        for _ in range(3):
            optimizer.zero_grad(set_to_none=False)
            for _ in range(1 + (habit == "each backward")):
                counter(ids).backward()
            if habit == "clipped":
                nn.utils.clip_grad_norm_(counter.parameters(), 1.0)
            optimizer.step()
            optimizer.param_groups[0]["lr"] /= 1 + (habit == "learning rate")
    messages = {str(warning.message) for warning in caught if "attach" in str(warning.message)}
    assert [habit in message for message in messages] == ([] if habit == "none" else [True])


def test_requires_grad_freezes(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    model = nn.Sequential(counter, nn.Linear(1, 1)).to(ids.device)
    model.requires_grad_(False)[1].requires_grad_(True)
    model.train()(ids).backward()
    assert saved(client, counter) == 0
    model.requires_grad_(True)[0](ids).backward()
    assert saved(client, counter) == -1


def test_what_cannot_hold_rows_says_so(counter: Embedding, ids: Tensor) -> None:
    model = nn.Sequential(counter, nn.Linear(1, 1)).to(ids.device)
    with pytest.warns(UserWarning, match="restores no rows"):
        model.load_state_dict(model.state_dict())
    with pytest.raises(RuntimeError, match="bake"):
        torch.jit.trace(model, ids)
    for _ in prefetch([ids], lambda batch: {counter: batch}):
        counter(ids)
        with pytest.warns(UserWarning, match="not prefetched"):
            counter(ids + 1)


def _clip_one_step(rank: int, address: str, name: str, meeting: str) -> None:
    distributed.init_process_group("gloo", init_method=f"file://{meeting}", rank=rank, world_size=2)
    with embedps.connect(address) as client:
        model: Any = nn.Sequential(Embedding(client.table(name), gradient_scale=1 / 2), nn.Linear(1, 1))
        nn.init.ones_(model[1].weight)
        parallel = nn.parallel.DistributedDataParallel(model)
        optimizer = attach(torch.optim.SGD(parallel.parameters(), 1.0))
        for _ in range(2):
            (parallel(torch.tensor([rank])) * (1 + 4 * rank) / 2).backward()
        # The mean gradients are 0.5 and 2.5 for the rows, and 3 for the bias.
        assert nn.utils.clip_grad_norm_(parallel.parameters(), 15.5**0.5 / 3) == pytest.approx(15.5**0.5)
        optimizer.step()
    distributed.destroy_process_group()


def test_workers_clip_alike(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(_clip_one_step, (cluster.address, name, tmp_path / "meeting"), nprocs=2)
    eventually(lambda: counter.table.pull([0, 1]).all(), "both workers' pushes")
    assert counter.table.pull([0, 1]).ravel().tolist() == pytest.approx([-1 / 6, -5 / 6], rel=1e-5)


def test_the_norm_of_a_large_step_is_exact(client: embedps.Client, name: str, device: str) -> None:
    module = Embedding(client.table(name, 256)).to(device)
    optimizer = attach(torch.optim.SGD(module.parameters(), 1.0))
    module(torch.arange(40_000)).backward(torch.full((40_000, 256), 0.1, device=device))
    assert nn.utils.clip_grad_norm_(module.parameters(), 1.0).item() == pytest.approx(320, rel=1e-4)
    optimizer.zero_grad()
