"""With a GPU, autograd works on threads of its own, and another thread sends. A CPU shows that here."""

import itertools
import subprocess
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
from embedps.torch._link import _BackwardPass
from test_torch import device as device
from test_torch_flushes import IDS, saved
from test_torch_flushes import as_on_a_gpu as as_on_a_gpu


def passes_seen(switch_at: int) -> list[_BackwardPass]:
    """By a thread, and by another that takes over for a while at that call or return of the first."""
    seen, events = list[_BackwardPass](), itertools.count()

    def take_over(*_: Any) -> None:
        if next(events) == switch_at:
            seen.append(_BackwardPass.current())

    def ask(_: object) -> None:
        sys.setprofile(take_over)
        try:
            seen.append(_BackwardPass.current())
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


def test_a_step_within_a_pass_has_the_number_of_its_caller(cluster: Cluster, name: str, device: str) -> None:
    """A hook runs on a thread of autograd's if there is a GPU, or its pass lies over 60 deep."""
    script = f"""if True:
        import torch, embedps, embedps.torch
        from torch.utils.checkpoint import checkpoint
        client = embedps.connect({cluster.address!r}, {PATIENCE_S}, writer={name!r})
        module = embedps.torch.Embedding(client.table({name!r}, 1)).to({device!r})
        optimizer = embedps.torch.attach(torch.optim.SGD(module.parameters(), 1.0))
        module.stand_in.register_post_accumulate_grad_hook(lambda _: optimizer.step())

        def nest(dense, depth):
            if depth == 0:
                return dense * module(torch.tensor([7]))
            return checkpoint(nest, dense, depth - 1, use_reentrant=True)

        with client.batch(3):
            dense = torch.ones(1, device={device!r}, requires_grad=True)
            nest(dense, {70 if device == "cpu" else 0}).backward()
        print(client.resume(module.table, timeout={PATIENCE_S}), module.table.pull([7], {PATIENCE_S}).item())
    """
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.stdout.split() == ["4", "-1.0"], done.stderr


@pytest.mark.usefixtures("as_on_a_gpu")
def test_a_pass_within_another_is_refused_though_it_ends_on_another_thread(
    client: embedps.Client, name: str, device: str
) -> None:
    """The rows would take one step for each of the two passes."""
    module = Embedding(client.table(name, 1)).to(device)
    rows = module(IDS).cpu()
    inside = checkpoint(lambda it: rows * it, torch.ones(1, requires_grad=True), use_reentrant=True)
    with pytest.raises(RuntimeError, match="use_reentrant"):
        (inside + module(IDS).cpu()).backward()
    assert saved(client, module) == 0


def test_a_push_that_is_unsent_at_a_restore_misses_the_restored_table(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Though the worker opens the table again meanwhile, as it must before it goes back in its data."""
    module, may_send, wait = Embedding(client.table(name, 1)), Event(), _devices.Download.wait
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
