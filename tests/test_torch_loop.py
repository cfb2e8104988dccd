"""When the modules pull and push, and when they do not."""

import copy
import math
import pickle
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import embedps
from cluster import Cluster, eventually

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn

from embedps.torch import Embedding, EmbeddingBag, accumulate, prefetch
from test_torch import device as device


@pytest.fixture
def ids(device: str) -> Tensor:
    return torch.tensor([7], device=device)


@pytest.fixture
def counter(client: embedps.Client, name: str) -> Embedding:
    """Its rows are minus the sums of their gradients."""
    return Embedding(client.table(name, 1))


def saved(client: embedps.Client, module: Embedding) -> float:
    client.flush()
    return float(module.table.pull([7]).item())


def test_only_a_training_backward_pushes(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    dense = torch.ones(1, device=ids.device, requires_grad=True)
    (counter.eval()(ids) * dense).backward()
    counter.train()
    for off in (torch.no_grad, torch.inference_mode):
        with off():
            assert not counter(ids).requires_grad
    torch.autograd.grad(counter(ids) * dense, dense)
    (counter(ids) * dense).backward(inputs=[dense])
    client.flush()
    assert client.stats()["pushes"] == 0

    loss = counter(ids).sum()
    loss.backward(retain_graph=True)
    loss.backward()
    assert saved(client, counter) == -2


def test_a_row_takes_one_step_for_each_backward(client: embedps.Client, name: str, ids: Tensor) -> None:
    first = Embedding(client.table(name, 1, optimizer=embedps.RowwiseAdagrad(lr=1.0)))
    second = EmbeddingBag(client.table(name))
    (first(ids) + 2 * first(ids) - 2 * second(ids[None])).backward()
    assert saved(client, first) == -1
    assert client.stats()["pushes"] == 1


def test_a_failed_backward_pushes_nothing(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    def fail(_: Tensor) -> None:
        raise ZeroDivisionError

    # Autograd reaches the later of two branches first.
    early = torch.ones(1, device=ids.device, requires_grad=True) * 2
    early.register_hook(fail)
    with pytest.raises(ZeroDivisionError):
        (early + counter(ids)).backward()
    with pytest.raises(ValueError, match="NaN"):
        (counter(ids) + counter(ids + 1) * torch.nan).backward()
        # From a GPU it is pushed in the background.
        if ids.is_cuda:
            client.flush()
    counter(ids).backward()
    assert saved(client, counter) == -1


def test_a_push_that_fails_later_stops_the_loop(
    cluster: Cluster, client: embedps.Client, name: str, ids: Tensor
) -> None:
    other = Embedding(client.table(f"{name}-other", 1))

    def pushes_to_a_dropped_table() -> bool:
        loss = Embedding(client.table(name, 1))(ids)
        # With the latest map, the client has no reason to ask for another.
        client.tables()
        with cluster.connect() as dropper:
            dropper.drop_table(name)
            # A push by the client that dropped the table tells when the shard has heard of it.
            dropper.table(other.table.name).push([7], np.zeros((1, 1), np.float32)).result()
        try:
            loss.backward()
            client._connection.in_order(math.inf)
        except embedps.TableNotFound:
            # A client that has heard of the drop fails at once, and not in the background.
            return False
        return True

    eventually(pushes_to_a_dropped_table, "a push by a client that has not heard of the drop")
    eventually(lambda: client.stats()["window_bytes"] == 0, "the push to end")

    def stops() -> bool:
        try:
            other(ids)
        except embedps.PushError:
            return True
        return False

    eventually(stops, "a lookup to raise")
    assert not stops()
    with pytest.raises(embedps.PushError):
        client.flush()


def test_accumulate(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    model = nn.Sequential(counter)
    with accumulate(model):
        for _ in range(3):
            model(ids).backward()
        assert saved(client, counter) == 0
    assert (saved(client, counter), client.stats()["pushes"]) == (-3, 1)

    with pytest.raises(ZeroDivisionError), accumulate(model):
        model(ids).backward()
        raise ZeroDivisionError
    model(ids).backward()
    assert saved(client, counter) == -4


def test_a_grad_scaler_is_undone(client: embedps.Client, counter: Embedding, ids: Tensor) -> None:
    dense = nn.Parameter(torch.ones(1, device=ids.device))
    scaler, optimizer = torch.amp.GradScaler(ids.device.type), torch.optim.SGD([dense], lr=0.0)
    for factor in (1.0, 1e38, 2.0):
        optimizer.zero_grad()
        loss = (counter(ids) + dense) * factor
        with accumulate(counter, scaler):
            scaler.scale(loss).backward()
        scaler.step(optimizer)
        scaler.update()
    assert (saved(client, counter), scaler.get_scale()) == (-3, 2.0**15)


def test_prefetch_pulls_each_batch_once_and_early(client: embedps.Client, name: str, device: str) -> None:
    table = client.table(name, 4, init=embedps.Normal())
    rows = torch.from_numpy(table.pull(range(100))).to(device)
    module = Embedding(table, padding_idx=99)
    rows[99] = 0
    batches = [torch.randperm(100)[:60].view(2, 30) for _ in range(3)]
    costs = [len(set(table.shard_of(batch[batch != 99].numpy()))) for batch in batches]
    start = client.stats()["pulls"]
    for step, batch in enumerate(prefetch(batches, lambda batch: {module: list(batch)})):
        assert batch is batches[step]
        for part in (batch.to(device), *batch.to(device)):
            assert torch.equal(module(part), rows[part])
        client.flush()
        due = start + sum(costs[: step + 2])
        eventually(lambda: client.stats()["pulls"] >= due, "the next batch's pull")  # noqa: B023
        assert client.stats()["pulls"] == due


def test_prefetched_rows_serve_their_batch_alone(
    client: embedps.Client, counter: Embedding, ids: Tensor
) -> None:
    for batch in prefetch([ids, ids], lambda batch: {counter: batch}):
        counter(batch).backward()
        client.flush()
        assert counter(batch).item() == 0
        with pytest.warns(UserWarning, match="not prefetched"):
            assert counter(torch.cat([batch, batch + 1])).tolist() == [[-1], [0]]
        break
    assert counter(ids).item() == -1


def test_copies_share_the_table_and_no_file_holds_rows(
    client: embedps.Client, counter: Embedding, ids: Tensor
) -> None:
    model = nn.Sequential(counter, nn.Linear(1, 1)).to(ids.device)
    sizes = {key: it.numel() for key, it in model.state_dict().items()}
    assert sizes == {"0.stand_in": 1, "1.weight": 1, "1.bias": 1} and model.state_dict()["0.stand_in"] == 0
    for batch in prefetch([ids], lambda batch: {counter: batch}):
        copy.deepcopy(model)[0](batch).backward()
    assert saved(client, counter) == -1
    with pytest.raises(TypeError, match="state_dict"):
        pickle.dumps(model)


def _train_one_step(rank: int, address: str, name: str, meeting: str) -> None:
    distributed.init_process_group("gloo", init_method=f"file://{meeting}", rank=rank, world_size=2)
    with embedps.connect(address) as client:
        table = client.table(name)
        with pytest.warns(UserWarning, match="gradient_scale"):
            Embedding(table)(torch.tensor([7]))
        model: Any = nn.Sequential(Embedding(table, gradient_scale=1 / 2), nn.Linear(1, 1))
        nn.init.ones_(model[1].weight)
        parallel = nn.parallel.DistributedDataParallel(model, find_unused_parameters=True)
        (parallel(torch.tensor([7])) * (1 + 4 * rank)).backward()
        assert model[1].bias.grad == 3
    distributed.destroy_process_group()


def test_gradient_scale_averages_as_ddp_does(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(_train_one_step, (cluster.address, name, tmp_path / "meeting"), nprocs=2)
    eventually(lambda: counter.table.pull([7]).item() == -3, "the mean of the workers' gradients")
