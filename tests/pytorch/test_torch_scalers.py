"""No gradient is pushed with a loss scale on it, and a skipped step holds nothing up."""

import gc
from contextlib import nullcontext, suppress

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding, accumulate
from torch_loops import IDS, REFUSALS, new_scaler, pushing, right_or_refused, row, saved, sums
from torch_loops import counter as counter
from torch_loops import pusher as pusher


@pytest.mark.parametrize("way", ["control", "after a first push", "in accumulate", "after gc.freeze"])
def test_a_scaled_gradient_is_never_pushed(client: embedps.Client, pusher: Embedding, way: str) -> None:
    """With `push_on_backward`, a pass with a `GradScaler` must raise and push nothing.
    That must not depend on when the scaler was made, or on where the pass is."""
    if way == "after a first push":
        pusher(IDS).backward()
    optimizer, scaler = SGD(pusher.parameters(), 1.0), new_scaler()
    if way == "after gc.freeze":
        gc.freeze()
    try:
        with right_or_refused(client, pusher, -3):
            for _ in range(3):
                optimizer.zero_grad()
                with accumulate(pusher) if way == "in accumulate" else nullcontext():
                    scaler.scale(pusher(IDS)).backward()
                scaler.step(optimizer)
                scaler.update()
    finally:
        gc.unfreeze()
        # A failed test keeps its scaler alive, where later tests would find it.
        scaler._scale = None


def test_a_scaler_backs_off_when_only_the_rows_overflow(client: embedps.Client, counter: Embedding) -> None:
    """In float16 the rows' gradient overflows at the first scale, and those of the dense layer do not.
    The scale must come down, so that only the first steps are dropped."""
    model = nn.Sequential(counter, nn.Linear(1, 1))
    nn.init.constant_(model[1].weight, 4.0)
    optimizer, scaler = SGD(model.parameters(), 1e-12), new_scaler()
    try:
        for _ in range(20):
            optimizer.zero_grad()
            with torch.autocast(torch.get_default_device().type, torch.float16):
                loss = model(IDS).float().sum() / 2
            scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()
        assert saved(client, counter) < 0, f"20 steps were dropped, and the scale is {scaler.get_scale()}"
    finally:
        scaler._scale = None


@pytest.mark.parametrize("scale", [1.0, 65536.0], ids=["control", "a first step that overflows"])
def test_a_restarted_writer_gets_past_a_step_that_its_scaler_skips(
    start_cluster: StartCluster, scale: float
) -> None:
    """A writer has died with batch 1 on some shards only. In its next life the scaler skips that step.
    Training must go on, since every further life would fare the same."""
    cluster, ids = start_cluster(3, shards=6, replicas=1), torch.arange(100)
    first = embedps.connect(cluster.address, PATIENCE_S, writer="w")
    module = pushing(sums(first, "t"))
    with first.batch(0):
        module(ids).sum().backward()
    first.flush(PATIENCE_S)
    loss = module(ids).sum()
    cluster.nodes[2].kill()
    with first.batch(1):
        loss.backward()
    with pytest.raises(embedps.PushError):
        first.close(2)
    cluster.nodes[2].start()
    with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
        module, scaler = Embedding(client.table("t")), new_scaler(init_scale=scale)
        optimizer = SGD(module.parameters(), 1.0)
        try:
            for batch in range(client.resume(module.table, timeout=PATIENCE_S), 5):
                optimizer.zero_grad()
                with client.batch(batch):
                    scaler.scale(module(ids).half().sum().float()).backward()
                    scaler.step(optimizer)
                scaler.update()
        finally:
            scaler._scale = None
        assert client.resume(module.table, timeout=PATIENCE_S) == 5


@pytest.mark.parametrize("rows", [1000, 10_000], ids=["control", "a norm over 65,504"])
def test_a_model_in_half_is_unscaled_whatever_its_norm(client: embedps.Client, name: str, rows: int) -> None:
    """A model in `.half()` has a fixed loss scale of 1,024, since a `GradScaler` refuses it.
    No gradient overflows. The rows must be unscaled with the dense layers, and move by 1."""
    module = Embedding(sums(client, name)).half()
    optimizer = SGD(module.parameters(), 1.0)
    (1024 * module(torch.arange(rows)).float().sum()).backward()
    for parameter in module.parameters():
        parameter.grad.div_(1024)
    with suppress(*REFUSALS):
        optimizer.step()
    assert row(module) in (pytest.approx(-1, rel=1e-2), 0)


def test_a_pass_that_is_scaled_through_its_gradient_is_refused(
    client: embedps.Client, pusher: Embedding
) -> None:
    """A model in two stages hands the first a gradient that no scaled loss leads to."""
    scaler, rows = new_scaler(), pusher(IDS)
    scaler.scale(cut := rows.detach().requires_grad_()).backward()
    with pytest.raises(RuntimeError, match="GradScaler"):
        rows.backward(cut.grad)
    del scaler
    assert saved(client, pusher) == 0


@pytest.mark.parametrize("overflows", ["rows", "dense"])
def test_an_overflow_anywhere_skips_the_rows_too(
    client: embedps.Client, counter: Embedding, overflows: str
) -> None:
    model, scaler = nn.Sequential(counter, nn.Linear(1, 1)), new_scaler()
    optimizer = SGD(model.parameters(), 0.1)
    for weights in {overflows: 1e38}, {}:
        optimizer.zero_grad()
        loss = weights.get("rows", 1) * counter(IDS) + weights.get("dense", 1) * model[1].bias
        scaler.scale(loss).backward()
        scaler.step(optimizer)
        scaler.update()
    assert (saved(client, counter), scaler.get_scale()) == (-1, 2**15)


def test_a_skipped_batch_can_be_tried_again(cluster: Cluster, name: str) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        module, scaler = Embedding(sums(client, name)), new_scaler()
        optimizer = SGD(module.parameters(), 1.0)
        for batch, weight in (0, 1e38), (0, 1), (1, 1e38), (2, 10):
            optimizer.zero_grad()
            with client.batch(batch):
                scaler.scale(weight * module(IDS)).backward()
                scaler.step(optimizer)
            scaler.update()
        assert (saved(client, module), client.resume(module.table)) == (-11, 3)


@pytest.mark.parametrize("fused", [False, True])
def test_a_scaled_step_that_raises_can_be_tried_again(cluster: Cluster, name: str, fused: bool) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        module, scaler = Embedding(sums(client, name)), new_scaler()
        optimizer = SGD(module.parameters(), 1.0, fused=fused)
        client.resume(module.table)
        scaler.scale(module(IDS)).backward()
        with pytest.raises(ValueError, match="without a number"):
            scaler.step(optimizer)
        with client.batch(0):
            scaler.step(optimizer)
        scaler.update()
        assert saved(client, module) == -1
