"""Loops that differ from plain PyTorch without any fault."""

import time
from collections.abc import Callable, Iterator
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.nn.parallel import DistributedDataParallel
from torch.optim import SGD

from embedps.torch import Embedding, EmbeddingBagCollection, prefetch
from torch_loops import IDS, REFUSALS, on_two_ranks, saved, sums


class Sum(nn.Module):  # type: ignore[misc]
    """The rows and the dense parameter each get the gradient that they are given."""

    def __init__(self, rows: nn.Module | None = None) -> None:
        super().__init__()
        self.rows = rows or nn.Embedding.from_pretrained(torch.zeros(8, 1), freeze=False)
        self.dense = nn.Parameter(torch.zeros(()))

    def forward(self, of_rows: float = 1.0, of_dense: float = 1.0) -> Tensor:
        return of_rows * self.rows(IDS).sum() + of_dense * self.dense


def _compare(rank: int, address: str, name: str, loop: str, way: str) -> None:
    """Runs a loop with plain PyTorch and with embedps. A refusal is right too, except of the last loop."""
    with embedps.connect(address, PATIENCE_S) as client:
        plain, ours = Sum(), Sum(Embedding(sums(client, name)))
        LOOPS[loop](rank, DistributedDataParallel(plain), SGD(plain.parameters(), 1.0), way)
        may_refuse = loop != "clip" and way != "control"
        with suppress(*REFUSALS) if may_refuse else nullcontext():
            LOOPS[loop](rank, DistributedDataParallel(ours), SGD(ours.parameters(), 1.0), way)
            client.flush(PATIENCE_S)
            distributed.barrier()
            time.sleep(0.3)
            found = [None, None]
            distributed.all_gather_object(found, (saved(client, ours.rows), ours.dense.item()))
            expected = plain.rows(IDS).item(), plain.dense.item()
            assert found == [pytest.approx(expected)] * 2, (
                f"the ranks have {found} as the row and the dense parameter, and PyTorch has {expected}"
            )


def _skip_spikes(rank: int, model: nn.Module, optimizer: SGD, way: str) -> None:
    # First one rank has a bad batch, and then both have a smaller spike.
    for gradient in 1, 100 if rank else 1, 16:
        optimizer.zero_grad()
        model(gradient).backward()
        if way == "control":
            norm = nn.utils.clip_grad_norm_(model.parameters(), float("inf"))
        elif way == "get_total_norm":
            norm = nn.utils.get_total_norm([it.grad for it in model.parameters()])
        else:
            norm = sum(it.grad.norm().item() ** 2 for it in model.parameters()) ** 0.5
        if norm < 10:
            optimizer.step()


def _join(rank: int, model: nn.Module, optimizer: SGD, way: str) -> None:
    with model.join(divide_by_initial_world_size=way == "control"):
        for _ in range(5 if rank else 1):
            optimizer.zero_grad()
            model().backward()
            optimizer.step()


def _clip(rank: int, model: nn.Module, optimizer: SGD, way: str) -> None:
    if way != "control":
        _join(rank, model, optimizer, "control")
    optimizer.zero_grad()
    model(3, 4).backward()
    try:
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    except RuntimeError as error:
        raise AssertionError(f"clipping is refused though the Join has ended: {error}") from None
    optimizer.step()


LOOPS = {"spikes": _skip_spikes, "join": _join, "clip": _clip}


@pytest.mark.open_bug("Some PyTorch loops give the rows a wrong gradient", always=False)
@pytest.mark.parametrize("way", ["control", "by the remaining workers"])
def test_in_a_join_the_rows_get_the_same_mean_as_the_dense_layers(
    cluster: Cluster, name: str, tmp_path: Path, way: str
) -> None:
    on_two_ranks(_compare, tmp_path, cluster.address, name, "join", way)


@pytest.mark.open_bug("Some PyTorch jobs cannot restart", always=False)
@pytest.mark.parametrize("way", ["control", "after a join"])
def test_workers_can_clip_once_a_join_has_ended(
    cluster: Cluster, name: str, tmp_path: Path, way: str
) -> None:
    on_two_ranks(_compare, tmp_path, cluster.address, name, "clip", way)


@pytest.mark.open_bug("PyTorch's `prefetch` can return stale rows or the next batch's features", always=False)
@pytest.mark.parametrize("way", ["control", "a batch is split", "a batch is repeated"])
def test_prefetched_rows_lack_at_most_one_saved_step(client: embedps.Client, name: str, way: str) -> None:
    """The row counts the steps, and each step is saved before the next lookup."""
    module, lags = Embedding(sums(client, name)), list[float]()
    optimizer = SGD(module.parameters(), 1.0)
    for batch in prefetch([IDS.repeat(8) for _ in range(3)], lambda it: {module: it}):
        for ids in {"control": [batch], "a batch is split": batch.split(1)}.get(way, [batch] * 4):
            optimizer.zero_grad()
            (row := module(ids).mean()).backward()
            lags.append(len(lags) + row.item())
            optimizer.step()
            client.flush(PATIENCE_S)
    assert max(lags) <= 1, f"the lookups lacked {lags} of the worker's own saved steps"


@pytest.mark.open_bug("PyTorch's `prefetch` can return stale rows or the next batch's features", always=False)
@pytest.mark.parametrize("kept", [4, 3], ids=["control", "training drops an ID"])
def test_an_evaluation_after_the_step_is_fresh_though_training_dropped_ids(
    client: embedps.Client, name: str, kept: int
) -> None:
    """A model that cuts off a history, or drops IDs at random, looks up fewer than were named."""
    module = Embedding(sums(client, name))
    optimizer = SGD(module.parameters(), 1.0)
    for batch in prefetch([torch.arange(4)], lambda it: {module: it}):
        module(batch[:kept]).sum().backward()
        optimizer.step()
        client.flush(PATIENCE_S)
        with torch.no_grad():
            assert module(batch)[0].item() == -1, "an evaluation lacks the step that was saved before it"


CHANGES: dict[str, Callable[[Tensor], object]] = {
    "control: by the norm": lambda it: it.grad.div_(it.grad.pow(2).sum().sqrt()),
    "control: by the largest value": lambda it: it.grad.div_(it.grad.abs().max()),
    "by the root mean square": lambda it: it.grad.div_(it.grad.pow(2).mean().sqrt()),
    "row by row": lambda it: it.grad.div_(it.grad.pow(2).sum(-1, keepdim=True).sqrt()),
    "through _grad": lambda it: it._grad.mul_(0.5),
    "through NumPy": lambda it: it.grad.numpy().clip(-1, 1, out=it.grad.numpy()),
}


@pytest.mark.open_bug("Some PyTorch loops give the rows a wrong gradient", always=False)
@pytest.mark.parametrize("device", ["cpu"])
@pytest.mark.parametrize("change", CHANGES)
def test_a_gradient_that_is_scaled_by_hand_is_right_or_refused(
    client: embedps.Client, name: str, change: str, device: str
) -> None:
    """Every row is looked up, so PyTorch's gradient has no rows of zeros."""

    def train(module: nn.Module) -> float:
        optimizer = SGD(module.parameters(), 1.0)
        (3 * module(torch.arange(100))).sum().backward()
        for parameter in module.parameters():
            CHANGES[change](parameter)
        optimizer.step()
        return float(module(IDS).item())

    expected = train(nn.Embedding.from_pretrained(torch.zeros(100, 1), freeze=False))
    module = Embedding(sums(client, name))
    try:
        train(module)
    except REFUSALS:
        expected = 0
    assert saved(client, module) == pytest.approx(expected), "the rows got another gradient than PyTorch's"


@pytest.mark.open_bug("PyTorch's `prefetch` can return stale rows or the next batch's features", always=False)
@pytest.mark.parametrize("reused", ["control: nothing", "control: values", "lengths", "weights"])
def test_prefetch_notices_any_reused_part_of_a_jagged_tensor(
    client: embedps.Client, name: str, reused: str
) -> None:
    torchrec = pytest.importorskip("torchrec")
    table = sums(client, name)
    table.load(torch.arange(10.0)[:, None].cpu())
    bags = EmbeddingBagCollection({"f": table})

    def loader() -> Iterator[object]:
        buffers: dict[str, Tensor] = {}
        for nth in 1, 2, 3:
            parts = {
                "values": torch.arange(3) + nth,
                "lengths": torch.tensor([nth, 3 - nth]),
                "weights": torch.full([3], float(nth)),
            }
            if (key := reused.removeprefix("control: ")) in parts:
                parts[key] = buffers.setdefault(key, parts[key].clone()).copy_(parts[key])
            yield torchrec.KeyedJaggedTensor(["f"], **parts)

    expected = [bags(it).values().tolist() for it in loader()]
    with nullcontext() if reused == "control: nothing" else suppress(ValueError):
        found = [bags(it).values().tolist() for it in prefetch(loader(), lambda it: {bags: it})]
        assert found == expected, f"each batch has been given the next one's {reused}"
