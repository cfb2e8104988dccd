"""When the modules pull and push, and when they do not."""

import math

import numpy as np
import pytest

import embedps
from cluster import Cluster, eventually

pytest.importorskip("torch")

import torch
from torch import Tensor, nn

from embedps.torch import Embedding, EmbeddingBag, accumulate, prefetch
from test_torch import device as device
from torch_loops import ids as ids
from torch_loops import pusher as pusher
from torch_loops import pushing, saved, sums


def test_only_a_training_backward_pushes(client: embedps.Client, pusher: Embedding, ids: Tensor) -> None:
    dense = torch.ones(1, device=ids.device, requires_grad=True)
    (pusher.requires_grad_(False)(ids) * dense).backward()
    pusher.requires_grad_(True)
    for off in (torch.no_grad, torch.inference_mode):
        with off():
            assert not pusher(ids).requires_grad
    torch.autograd.grad(pusher(ids) * dense, dense)
    with pytest.raises(RuntimeError, match="stand_in"):
        torch.autograd.grad(pusher(ids), pusher.stand_in)
    (pusher(ids) * dense).backward(inputs=[dense])
    client.flush()
    assert client.stats()["pushes"] == 0

    loss = pusher(ids).sum()
    loss.backward(retain_graph=True)
    loss.backward()
    assert saved(client, pusher) == -2


@pytest.mark.parametrize("push_on_backward", [False, True])
def test_rows_that_are_frozen_after_their_lookup_get_no_gradient(
    client: embedps.Client, name: str, push_on_backward: bool
) -> None:
    module = Embedding(sums(client, name, 1), push_on_backward=push_on_backward)
    optimizer, rows = torch.optim.SGD(module.parameters(), lr=1.0), module(torch.tensor([7]))
    module.requires_grad_(False)
    (100 * rows).sum().backward(retain_graph=True)
    module.requires_grad_(True)
    rows.sum().backward()
    optimizer.step()
    client.flush()
    assert module.table.pull([7]).item() == -1


def test_a_row_takes_one_step_for_each_backward(client: embedps.Client, name: str, ids: Tensor) -> None:
    first = pushing(client.table(name, 1, optimizer=embedps.RowwiseAdagrad(lr=1.0)))
    second = EmbeddingBag(client.table(name), push_on_backward=True)
    (first(ids) + 2 * first(ids) - 2 * second(ids[None])).backward()
    assert saved(client, first) == -1
    assert client.stats()["pushes"] == 1


def test_a_failed_backward_pushes_nothing(client: embedps.Client, pusher: Embedding, ids: Tensor) -> None:
    def fail(_: Tensor) -> None:
        raise ZeroDivisionError

    # Autograd reaches the later of two branches first.
    early = torch.ones(1, device=ids.device, requires_grad=True) * 2
    early.register_hook(fail)
    with pytest.raises(ZeroDivisionError):
        (early + pusher(ids)).backward()
    with pytest.raises(ValueError, match="NaN"):
        (pusher(ids) + pusher(ids + 1) * torch.nan).backward()
        # From a GPU it is pushed in the background.
        if ids.is_cuda:
            client.flush()
    pusher(ids).backward()
    assert saved(client, pusher) == -1


def test_a_push_that_fails_later_stops_the_loop(
    cluster: Cluster, client: embedps.Client, name: str, ids: Tensor
) -> None:
    other = pushing(sums(client, f"{name}-other"))

    def pushes_to_a_dropped_table() -> bool:
        loss = pushing(sums(client, name))(ids)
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


def test_accumulate(client: embedps.Client, pusher: Embedding, ids: Tensor) -> None:
    model = nn.Sequential(pusher)
    with accumulate(model):
        for _ in range(3):
            model(ids).backward()
        assert saved(client, pusher) == 0
    assert (saved(client, pusher), client.stats()["pushes"]) == (-3, 1)

    with pytest.raises(ZeroDivisionError), accumulate(model):
        model(ids).backward()
        raise ZeroDivisionError
    model(ids).backward()
    assert saved(client, pusher) == -4


def test_prefetch_pulls_each_batch_once_and_early(client: embedps.Client, name: str, device: str) -> None:
    table = sums(client, name, 4, init=embedps.Normal())
    rows = torch.from_numpy(table.pull(range(100))).to(device)
    module = pushing(table, padding_idx=99)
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
    client: embedps.Client, pusher: Embedding, ids: Tensor
) -> None:
    for batch in prefetch([ids, ids], lambda batch: {pusher: batch}):
        pusher(batch).backward()
        client.flush()
        assert pusher(batch).item() == 0
        with pytest.warns(UserWarning, match="not prefetched"):
            assert pusher(torch.cat([batch, batch + 1])).tolist() == [[-1], [0]]
        break
    assert pusher(ids).item() == -1
