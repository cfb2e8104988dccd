"""Many tables in one matrix train as so many parameters of PyTorch do."""

import random
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import pytest

import embedps
from cluster import Cluster

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.nn import functional

from embedps.torch import (
    Embedding,
    EmbeddingBag,
    EmbeddingBagCollection,
    EmbeddingCollection,
    _devices,
    _pushing,
    prefetch,
)
from test_torch import LR, ROWS, new_table, rows_of
from test_torch import device as device
from torch_loops import on_two_ranks, pushing, sums

pytestmark = pytest.mark.filterwarnings("error:a lookup in")


def draw_bags(dice: random.Random, mode: str) -> tuple[Any, ...]:
    """Three bags, in one of the forms that `EmbeddingBag` takes."""
    ids = torch.randint(ROWS, (3, dice.randint(1, 3)))
    offsets = None
    if dice.random() < 0.6:
        ids = ids.ravel()[: dice.randrange(9)]
        offsets = torch.tensor([0, *sorted(dice.choices(range(len(ids) + 1), k=2))])
    return ids, offsets, torch.rand(ids.shape) if mode == "sum" and dice.random() < 0.3 else None


@pytest.mark.parametrize("seed", range(8))
def test_collections_with_mixed_dims_and_modes_and_shared_tables(
    client: embedps.Client, name: str, device: str, seed: int
) -> None:
    """Gradients add up over two passes and two collections, and are then clipped."""
    dice = random.Random(torch.manual_seed(seed).initial_seed())
    tables = [new_table(client, f"{name}-{nth}", dice.choice([3, 3, 8])) for nth in range(5)]
    weights = {it: rows_of(it).requires_grad_() for it in tables}
    modes = {f"f{nth}": dice.choice(["sum", "sum", "mean", "max"]) for nth in range(6)}
    ours = nn.ModuleList(
        EmbeddingBagCollection({key: dice.choice(tables) for key in modes}, modes)
        for _ in range(1 + seed % 2)
    ).to(device)
    sides = list(ours.parameters()), list(weights.values())
    optimizers = [torch.optim.SGD(it, LR) for it in sides]
    batches = [{key: draw_bags(dice, mode) for key, mode in modes.items()} for _ in range(2)]
    for batch in prefetch(batches, lambda it: dict.fromkeys(ours, it)) if seed % 4 < 2 else batches:
        for bags in ours:
            found = bags(batch).values().cpu()
            expected = [
                functional.embedding_bag(
                    ids, weights[bags.tables[key]], at, mode=modes[key], per_sample_weights=each
                )
                for key, (ids, at, each) in batch.items()
            ]
            torch.testing.assert_close(found, torch.cat(expected, dim=1))
            torch.cat([found, *expected], dim=1).sin().sum().backward()
    norms = (nn.utils.clip_grad_norm_(it, 1.0).cpu() for it in (ours.parameters(), sides[1]))
    torch.testing.assert_close(*norms)
    for optimizer in optimizers:
        optimizer.step()
    client.flush()
    torch.testing.assert_close([rows_of(it) for it in tables], [it.detach() for it in sides[1]])


@pytest.mark.parametrize("mode", ["sum", "mean", "weighted", None])
@pytest.mark.parametrize("is_flat", [False, True])
@pytest.mark.parametrize("padding", [None, 0])
def test_a_large_lookup_has_pytorchs_gradient(
    client: embedps.Client, name: str, device: str, mode: str | None, is_flat: bool, padding: int | None
) -> None:
    torch.manual_seed(0)
    table, ids = new_table(client, name, 40), torch.randint(2000, (3000,) if is_flat else (500, 6))
    table.assign([0], np.zeros((1, 40), np.float32)).result()
    weight, options, given = torch.from_numpy(table.pull(range(2000))), {"padding_idx": padding}, [ids]
    if mode is not None:
        options["mode"] = mode.replace("weighted", "sum")
        given += [torch.arange(50) ** 2 // 2 if is_flat else None, ids / 2000 if mode == "weighted" else None]
    ours = (EmbeddingBag if mode else Embedding)(table, **options).to(device)
    theirs = (nn.EmbeddingBag if mode else nn.Embedding).from_pretrained(weight, freeze=False, **options)
    upstream = torch.randn(theirs(*given).shape)
    for module in ours, theirs:
        optimizer = torch.optim.SGD(module.parameters(), LR)
        for _ in range(3):
            module(*given).mul_(2).cpu().backward(upstream)
            optimizer.step()
    client.flush()
    torch.testing.assert_close(torch.from_numpy(table.pull(range(2000))), weight, atol=1e-4, rtol=1e-4)


@pytest.mark.parametrize("offsets", [[1, 2], [0, 4], [0, 2, 1], [], None, [0.0, 1.0]], ids=str)
def test_no_bag_takes_the_ids_of_another_feature(client: embedps.Client, name: str, offsets: Any) -> None:
    bags, ids = EmbeddingBagCollection(dict.fromkeys("abc", sums(client, name))), torch.arange(3)
    batch = dict.fromkeys("ac", ids[:2, None]) | {
        "b": (ids, None if offsets is None else torch.tensor(offsets))
    }
    with pytest.raises(ValueError, match="'b'"):
        bags(batch)


def test_prefetched_ids_serve_only_their_own_table(client: embedps.Client, name: str, device: str) -> None:
    tables = {it: new_table(client, name + it) for it in "ab"}
    module, ids = EmbeddingCollection(tables).to(device), torch.arange(4)

    def look_up(batch: dict[str, Tensor]) -> None:
        for key, rows in module(batch).items():
            assert torch.equal(rows.cpu(), rows_of(tables[key])[batch[key]])

    for _ in prefetch([{"a": ids[:2], "b": ids[2:]}], lambda it: {module: it}):
        look_up({"a": ids[1:2], "b": ids[[3, 2, 3]]})
        with pytest.warns(UserWarning, match="not prefetched"):
            look_up({"a": ids[:3], "b": ids[3:]})


def test_a_table_whose_output_is_unused_takes_no_step(client: embedps.Client, name: str, device: str) -> None:
    """Even a gradient of zeros would make its rows decay."""
    tables = {it: client.table(name + it, 1, optimizer=embedps.SGD(1.0, weight_decay=0.5)) for it in "abc"}
    for table in tables.values():
        table.load(np.ones((50, 1)))
    module = EmbeddingCollection(tables, push_on_backward=True).to(device)
    rows = module(dict.fromkeys(tables, torch.arange(50)))
    (rows["a"].mul_(torch.arange(50, device=device)[:, None]) + rows["c"].relu_()).sum().backward()
    client.flush()
    found = [it.pull(range(50)).ravel().tolist() for it in tables.values()]
    assert found == [[0.5 - it for it in range(50)], [1] * 50, [-0.5] * 50]


def test_a_step_with_a_swapped_out_table_trains_none(client: embedps.Client, name: str) -> None:
    first, _ = Embedding(sums(client, name)), sums(client, f"{name}-other")
    client.rename_table(f"{name}-other", name, swap=True)
    model, ids = nn.ModuleList([first, Embedding(client.table(name))]), torch.tensor([7])
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    (3 * model[0](ids) + 4 * model[1](ids)).backward()
    assert nn.utils.clip_grad_norm_(model.parameters(), 10) == 5
    with pytest.raises(embedps.TableNotFound, match="its name has gone to another table"):
        optimizer.step()
    client.flush()
    assert [it.table.pull([7]).item() for it in model] == [0, 0]


def test_a_wire_may_be_altered_within_a_step(client: embedps.Client, name: str, device: str) -> None:
    tables = {it: sums(client, name + it) for it in "ab"}
    bags = EmbeddingBagCollection(tables, push_on_backward=True).to(device)
    for batch in prefetch([dict.fromkeys(tables, torch.tensor([[7]]))] * 3, lambda it: {bags: it}):
        loss = bags(batch).values().sum()
        tables["a"].alter(wire="bfloat16")
        loss.backward()
    client.flush()
    assert [it.pull([7]).item() for it in tables.values()] == [-3, -3]


@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8"])
def test_with_lookup_an_id_without_a_row_reads_as_zeros(
    client: embedps.Client, name: str, device: str, wire: str
) -> None:
    table, ids = sums(client, name, 3, init=embedps.Uniform(1, 2), wire=wire), torch.tensor([[7], [8]])
    table.assign([7], np.full((1, 3), 127, np.float32)).result()
    plain, serving = Embedding(table).to(device), Embedding(table, lookup=True).to(device)
    bags, expected = EmbeddingBagCollection({"a": table}, lookup=True).to(device), [[127] * 3, [0] * 3]
    for _ in prefetch([ids], lambda it: {plain: it, serving: it, bags: {"a": it}}):
        assert serving(ids)[:, 0].tolist() == bags({"a": ids}).values().tolist() == expected
        assert plain(ids).all()
    for _ in prefetch([ids], lambda it: {plain: it}):
        plain.lookup = True
        with pytest.raises(RuntimeError, match="cannot train"):
            plain(ids)
        with torch.no_grad():
            assert plain(ids)[:, 0].tolist() == expected


@pytest.fixture
def packs_as_a_gpu(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_pushing, "has_streams", lambda _: True)


@pytest.mark.usefixtures("packs_as_a_gpu")
@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8"])
@pytest.mark.parametrize("dim", [1, 5, 8])
def test_a_device_packs_gradients_as_the_client_does(
    client: embedps.Client, name: str, device: str, wire: str, dim: int
) -> None:
    ours, theirs = (sums(client, name + it, dim, wire=wire) for it in "ab")
    module, ids = pushing(ours).to(device), torch.arange(40)
    torch.manual_seed(0)
    for largest in 3, 38:
        gradients = (
            (torch.rand(40, dim) - 0.5) * torch.logspace(-30, largest, 40)[:, None] * (ids > 0)[:, None]
        )
        module(ids).backward(gradients.to(device))
        module(ids[:0]).sum().backward()
        theirs.push(ids.numpy(), gradients.numpy())
        client.flush()
        np.testing.assert_allclose(ours.pull(range(40)), theirs.pull(range(40)), rtol=1e-5)


@pytest.mark.usefixtures("packs_as_a_gpu")
@pytest.mark.filterwarnings("error::embedps.HugeGradient")
@pytest.mark.parametrize("value", [torch.nan, -torch.inf, -1e7])
def test_a_bad_gradient_on_a_device_is_named(
    client: embedps.Client, name: str, device: str, value: float
) -> None:
    tables = {it: client.table(name + it, 2, optimizer=embedps.Adagrad(1.0), wire="int8") for it in "ab"}
    bags = EmbeddingBagCollection(tables, push_on_backward=True).to(device)
    pooled = bags({"a": torch.tensor([[7]]), "b": torch.tensor([[4242]])}).values()
    with pytest.raises(embedps.HugeGradient if value == -1e7 else ValueError, match="4242") as raised:
        pooled.backward(torch.tensor([[1, 1, 1, value]], device=device))
        client.flush()
    client.flush()
    assert f"{name}b" in str(raised.value) and not tables["a"].pull([7]).any()


def test_a_buffer_is_reused_only_when_nothing_has_it() -> None:
    def new() -> Tensor:
        return _devices.host_buffer(3 << 20, torch.device("cpu"))

    array = new().view(torch.float32)[:5].numpy()
    address = array.ctypes.data
    assert new().data_ptr() != address
    del array
    assert new().data_ptr() == address


def test_a_copy_of_ids_stands_for_its_original_until_it_is_changed() -> None:
    _devices.note_copy(copy := torch.arange(3), original := torch.arange(3))
    assert _devices.original_of(copy) is original
    assert _devices.original_of(copy.add_(1)) is copy


class Towers(nn.ModuleList):
    def forward(self, batch: dict[str, Tensor]) -> Tensor:
        return torch.cat([it(batch).values() for it in self], dim=1).sin().sum()


def _clip(rank: int, address: str, name: str) -> None:
    with embedps.connect(address) as client:
        tables = {f"f{nth}": new_table(client, f"{name}-{nth}", 2 + nth % 3) for nth in range(12)}
        model = Towers(EmbeddingBagCollection(dict([*tables.items()][it : it + 6])) for it in (0, 4, 8))
        parallel, optimizer = nn.parallel.DistributedDataParallel(model), torch.optim.SGD(model.parameters())
        weights = {
            key: rows_of(it).to(torch.get_default_device()).requires_grad_() for key, it in tables.items()
        }
        torch.manual_seed(0)
        batches = [{key: torch.randint(ROWS, (2, 2 + it)) for key in tables} for it in range(2)]
        for batch, key in ((batch, key) for batch in batches for it in model for key in it.tables):
            (weights[key][batch[key]].sum(1).sin().sum() / 2).backward()
        parallel(batches[rank]).backward()
        for order in 2, 1, torch.inf:
            with (
                patch.object(distributed, "all_gather", wraps=distributed.all_gather) as gather,
                patch.object(distributed, "all_reduce", wraps=distributed.all_reduce) as reduce,
            ):
                found = nn.utils.clip_grad_norm_(model.parameters(), 5.0, order)
            torch.testing.assert_close(found, nn.utils.clip_grad_norm_(weights.values(), 5.0, order))
            assert gather.call_count + reduce.call_count == 3
        optimizer.zero_grad()


def test_workers_clip_many_tables_with_three_collectives(cluster: Cluster, name: str, tmp_path: Path) -> None:
    on_two_ranks(_clip, tmp_path, cluster.address, name)


@pytest.mark.parametrize("filler", [float("nan"), float("-inf")])
def test_a_large_lookup_ignores_the_weight_of_padding(
    client: embedps.Client, name: str, filler: float
) -> None:
    table = client.table(name, 1, optimizer=embedps.SGD(1.0))
    table.load(torch.ones(2, 1))
    module = embedps.torch.EmbeddingBag(table, "sum", padding_idx=0, push_on_backward=True)
    bags = module(torch.tensor([[1, 0]] * 1024), per_sample_weights=torch.tensor([[0.5, filler]] * 1024))
    assert bags.unique().tolist() == [0.5]
    bags.mean().backward()
    client.flush()
    assert table.pull([0, 1]).tolist() == [[1], [0.5]]
