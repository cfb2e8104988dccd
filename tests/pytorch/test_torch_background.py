"""With prefetch or a GPU, other threads and streams do the work, and nothing is lost or mixed up for it."""

import subprocess
import sys
import threading
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import Cluster, StartCluster
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch import Tensor

from embedps.torch import Embedding, EmbeddingBagCollection, prefetch
from embedps.torch._pushing import _Push
from test_torch import device as device
from torch_loops import ids as ids
from torch_loops import pusher as pusher
from torch_loops import pushing, saved, sums


def one_step(module: Embedding, ids: Tensor, gradient: float = 1.0) -> None:
    for batch in prefetch([ids], lambda batch: {module: batch}):
        (module(batch) * gradient).sum().backward()


@pytest.fixture
def late_pushes(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    send, threads = _Push._send, []

    def late(*args: Any, **options: Any) -> Any:
        threads.append(threading.current_thread())
        elapse(0.2, "how late each push is")
        return send(*args, **options)

    monkeypatch.setattr(_Push, "_send", late)
    yield
    assert threads and threading.current_thread() not in threads


@pytest.mark.usefixtures("late_pushes")
def test_nothing_overtakes_a_push(cluster: Cluster, client: embedps.Client, name: str, ids: Tensor) -> None:
    with cluster.connect() as worker:
        module = pushing(sums(worker, name))
        one_step(module, ids)
        assert saved(worker, module) == -1
        one_step(module, ids)
        module.table.assign([7], np.full((1, 1), 10, np.float32))
        one_step(module, ids)
        module.table.set_lr(2.0)
        one_step(module, ids)
    assert saved(client, pushing(client.table(name))) == 7


def test_a_process_that_just_ends_has_pushed(cluster: Cluster, pusher: Embedding, name: str) -> None:
    script = f"""if True:
        import time, torch, embedps
        from embedps.torch import _pushing
        push = _pushing._Push._send
        _pushing._Push._send = lambda *args, **named: time.sleep(0.5) or push(*args, **named)
        table = embedps.connect({cluster.address!r}).table({name!r})
        module = embedps.torch.Embedding(table, push_on_backward=True)
        for batch in embedps.torch.prefetch([torch.tensor([7])], lambda batch: {{module: batch}}):
            module(batch).backward()
    """
    subprocess.run([sys.executable, "-c", script], check=True)
    elapse(0.2, "the bound on a pull's staleness")
    assert pusher.table.pull([7]).item() == -1


def test_a_gradient_that_is_not_finite_raises_later_and_is_not_sent(
    cluster: Cluster, client: embedps.Client, pusher: Embedding, name: str, ids: Tensor
) -> None:
    for next_call in (client.flush, lambda: pusher(ids), lambda: one_step(pusher, ids)):
        one_step(pusher, ids, torch.nan)
        with pytest.raises(ValueError, match="NaN"):
            next_call()
    with pytest.raises(ValueError, match="NaN"), cluster.connect() as worker:
        one_step(pushing(worker.table(name)), ids, torch.inf)
    assert (saved(client, pusher), client.stats()["pushes"]) == (0, 0)


def test_a_push_that_waits_for_room_is_reported(start_cluster: StartCluster, ids: Tensor) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    worker = embedps.connect(cluster.address, max_unacknowledged=1)
    module = pushing(sums(worker, "t"), timeout=250)
    for batch in prefetch([ids], lambda batch: {module: batch}):
        losses = [module(batch), module(batch)]
        cluster.nodes[0].pause()
        for loss in losses:
            loss.backward()
    assert worker.stats()["unacknowledged_pushes"] == 2
    with pytest.raises(embedps.ShardUnavailable) as raised:
        worker.flush(0.1)
    assert raised.value.shards == [0]
    with pytest.raises(embedps.PushError):
        worker.close(0.1)
    cluster.nodes[0].resume()


@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8"])
def test_packed_rows_read_as_pulled_ones(client: embedps.Client, name: str, device: str, wire: Any) -> None:
    table = client.table(name, 5, init=embedps.Normal(), wire=wire)
    module, batch = pushing(table, padding_idx=3).to(device), torch.randint(50, (200,))
    expected = torch.from_numpy(table.pull(batch.numpy())).masked_fill((batch == 3)[:, None], 0).to(device)
    assert torch.equal(module(batch), expected)
    for _ in prefetch([batch], lambda batch: {module: batch}):
        assert torch.equal(module(batch), expected)


def test_a_prefetched_step_looks_for_distinct_ids_only_in_the_client(
    client: embedps.Client, name: str, device: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    table = sums(client, name)
    bags = EmbeddingBagCollection({"a": table, "b": table}).to(device)
    optimizer = torch.optim.SGD(bags.parameters(), 1.0)
    for library in (torch, np):
        monkeypatch.delattr(library, "unique")
    batches = [{"a": torch.tensor([[7, 7]]), "b": torch.tensor([[7, 8]])}] * 3
    for batch in prefetch(batches, lambda batch: {bags: batch}, depth=2):
        bags(batch).values().sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    client.flush()
    assert table.pull([7, 8]).tolist() == [[-9], [-3]]


def test_a_part_of_a_batch_pushes_its_own_rows_alone(client: embedps.Client, name: str, ids: Tensor) -> None:
    module = pushing(client.table(name, 1, optimizer=embedps.SGD(1.0, weight_decay=1.0)))
    module.table.load(np.ones((9, 1)))
    for batch in prefetch([torch.cat([ids, ids + 1])], lambda batch: {module: batch}):
        module(batch[:1]).backward()
    client.flush()
    assert module.table.pull([7, 8]).tolist() == [[-1], [1]]


@pytest.mark.parametrize("own_stream", [False, True])
@pytest.mark.parametrize("has_optimizer", [False, True])
def test_a_device_that_lags_behind_its_thread(
    client: embedps.Client, name: str, device: str, own_stream: bool, has_optimizer: bool
) -> None:
    """On a GPU it fails if a copy does not wait for its data, or if memory is reused too early."""
    steps, size, dim = 12, 50_000, 16
    table = sums(client, name, dim, init=embedps.Normal())
    before = torch.from_numpy(table.pull(np.arange(steps * size)))
    module = Embedding(table, push_on_backward=not has_optimizer, gradient_scale=0.5).to(device)
    optimizer = torch.optim.SGD(module.parameters(), 1.0) if has_optimizer else None

    def lag(*_: Any) -> None:
        if device == "cuda":
            torch.cuda._sleep(50_000_000)

    batches = torch.randperm(steps * size).split(size)
    with torch.cuda.stream(torch.cuda.Stream() if own_stream and device == "cuda" else None):
        for batch in prefetch(batches, lambda batch: {module: batch}, depth=2):
            lag()
            rows = module(batch)
            rows.register_hook(lag)
            (rows.square().sum() / 2).backward()
            if optimizer:
                optimizer.step()
                optimizer.zero_grad()
            del rows
            torch.full((size, dim), torch.nan, device=device)
    client.flush()
    assert torch.equal(torch.from_numpy(table.pull(np.arange(steps * size))), before / 2)


@pytest.mark.filterwarnings("error:a lookup in")
def test_prefetched_ids_may_have_any_shape_and_strides(
    client: embedps.Client, name: str, device: str
) -> None:
    module = pushing(sums(client, name, 2, init=embedps.Normal()), padding_idx=4).to(device)
    ids = torch.arange(24)[::2].view(3, 4).T
    shapes = [ids, ids.reshape(-1), ids.reshape(2, 2, 3), ids.T, ids[1, 1]]
    expected = [module(each) for each in shapes]
    assert torch.equal(expected[0][3].cpu(), torch.from_numpy(module.table.pull([6, 14, 22])))
    for _ in prefetch([ids], lambda batch: {module: batch}):
        assert all(torch.equal(module(each), rows) for each, rows in zip(shapes, expected, strict=True))
