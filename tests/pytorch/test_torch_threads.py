"""With a GPU, autograd works on threads of its own, and another thread sends. A CPU shows that here."""

import itertools
import sys
from pathlib import Path
from threading import Event
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch
from torch.utils.checkpoint import checkpoint

from embedps.torch import Embedding, _devices, prefetch
from embedps.torch._backward import BackwardPass
from test_torch import device as device
from test_torch_flushes import as_on_a_gpu as as_on_a_gpu
from torch_loops import IDS, pushing, saved, sums


def passes_seen(switch_at: int) -> list[BackwardPass]:
    """By a thread, and by another that takes over for a while at that call or return of the first."""
    seen, events = list[BackwardPass](), itertools.count()

    def take_over(*_: Any) -> None:
        if next(events) == switch_at:
            seen.append(BackwardPass.current())

    def ask(_: object) -> None:
        sys.setprofile(take_over)
        try:
            seen.append(BackwardPass.current())
        finally:
            sys.setprofile(None)

    dense = torch.ones(1, requires_grad=True)
    dense.register_hook(ask)
    dense.sum().backward()
    return seen


def test_the_threads_of_two_devices_are_in_one_pass() -> None:
    """Otherwise a module's gradients are left in a pass that never hears that they are complete."""
    switch_at = 0
    while len(seen := passes_seen(switch_at)) == 2:
        assert seen[0] is seen[1], "each thread has a pass of its own"
        switch_at += 1
    assert switch_at > 0


@pytest.mark.usefixtures("as_on_a_gpu")
def test_a_pass_within_another_loses_nothing_if_it_ends_on_another_thread(
    client: embedps.Client, name: str, device: str
) -> None:
    """There it cannot be told from any other pass, and so it makes a push of its own."""
    module = pushing(sums(client, name)).to(device)
    rows = module(IDS).cpu()
    inside = checkpoint(lambda it: rows * it, torch.ones(1, requires_grad=True), use_reentrant=True)
    (inside + module(IDS).cpu()).backward()
    assert saved(client, module) == -2


def test_a_push_that_is_unsent_at_a_restore_misses_the_restored_table(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Though the worker opens the table again meanwhile, as it must before it goes back in its data."""
    module, may_send, wait = pushing(sums(client, name)), Event(), _devices.Download.wait
    client.snapshot(tmp_path, tables=[name]).result(PATIENCE_S)
    for _ in prefetch([IDS], lambda batch: {module: batch}):
        loss = module(IDS)
        monkeypatch.setattr(_devices.Download, "wait", lambda it: may_send.wait(PATIENCE_S) and wait(it))
        loss.backward()
    with cluster.connect() as other:
        other.restore(tmp_path)
    client.table(name, timeout=PATIENCE_S)
    may_send.set()
    with pytest.raises(embedps.TableRestored):
        client.flush(PATIENCE_S)
    module(IDS).backward()
    assert saved(client, module) == -1, "a step from before the restore counts"


@pytest.mark.usefixtures("as_on_a_gpu")
def test_a_step_within_a_pass_has_the_number_of_its_caller(cluster: Cluster, name: str, device: str) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        module = Embedding(sums(client, name)).to(device)
        optimizer = torch.optim.SGD(module.parameters(), 1.0)
        module.stand_in.register_post_accumulate_grad_hook(lambda _: optimizer.step())
        with client.batch(3):
            module(IDS).backward()
        assert (client.resume(module.table, timeout=PATIENCE_S), saved(client, module)) == (4, -1)
