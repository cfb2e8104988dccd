"""The modules give what their namesakes in PyTorch and TorchRec give, and leave the same rows behind."""

import subprocess
import sys
from collections.abc import Callable
from typing import Any

import pytest

import embedps

pytest.importorskip("torch")

import torch
from torch import Tensor, nn

import embedps.torch

DEVICES = ["cpu", "cuda"] if torch.cuda.is_available() else ["cpu"]
ROWS, DIM, LR = 12, 8, 0.5
IDS = [3, 0, 3, 7, 11, 0, 0, 5]


@pytest.fixture(params=DEVICES)
def device(request: pytest.FixtureRequest) -> str:
    return str(request.param)


def new_table(client: embedps.Client, name: str, dim: int = DIM) -> embedps.Table:
    return client.table(name, dim, optimizer=embedps.SGD(LR), init=embedps.Normal())


def rows_of(table: embedps.Table) -> Tensor:
    return torch.from_numpy(table.pull(range(ROWS)))


def step_both(ours: Tensor, theirs: Tensor, *modules: nn.Module) -> None:
    torch.testing.assert_close(ours, theirs)
    optimizer = torch.optim.SGD(nn.ModuleList(modules).parameters(), LR)
    upstream = torch.randn_like(theirs)
    ours.backward(upstream)
    theirs.backward(upstream)
    optimizer.step()


def test_the_modules_load_on_first_use() -> None:
    script = "import sys, embedps; assert 'torch' not in sys.modules; embedps.torch.EmbeddingBag"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_missing_pytorch_is_named_and_not_a_package_that_comes_with_it() -> None:
    script = "import sys; sys.modules.update(torch=None, fsspec=None); import embedps.torch"
    error = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True).stderr
    assert error.splitlines()[-1].startswith("ModuleNotFoundError: import of torch ")


@pytest.mark.parametrize("padding", [None, 0])
@pytest.mark.parametrize("shape", [(8,), (2, 2, 2), (), (0,)])
def test_embedding(
    client: embedps.Client, name: str, device: str, shape: tuple[int, ...], padding: int | None
) -> None:
    table = new_table(client, name)
    before = rows_of(table)
    plain = nn.Embedding.from_pretrained(before.clone(), freeze=False, padding_idx=padding).to(device)
    if padding is not None:
        plain.weight.data[padding] = 0
    ids = torch.tensor(IDS, device=device)[: torch.Size(shape).numel()].view(shape)
    module = embedps.torch.Embedding(table, padding_idx=padding)
    step_both(module(ids), plain(ids), module, plain)
    client.flush()
    expected = plain.weight.detach().cpu()
    if padding is not None:
        expected[padding] = before[padding]
    torch.testing.assert_close(rows_of(table), expected)


INPUTS: dict[str, Callable[[Tensor], tuple[Tensor, ...]]] = {
    "rectangle": lambda ids: (ids.view(2, 4).t(),),
    "offsets": lambda ids: (ids, ids.new_tensor([0, 3, 3, 5, 7, 8])),
    "int32": lambda ids: (ids.int(), ids.new_tensor([0, 3, 8]).int()),
    "no IDs": lambda ids: (ids[:0], ids.new_tensor([0, 0])),
    "only padding": lambda ids: (ids[5:7], ids.new_tensor([0, 2])),
}


@pytest.mark.parametrize("options", [{}, {"padding_idx": 0}, {"include_last_offset": True}], ids=str)
@pytest.mark.parametrize("mode", ["sum", "mean", "max", "weighted"])
def test_embedding_bag(client: embedps.Client, name: str, device: str, mode: str, options: Any) -> None:
    table = new_table(client, name)
    options = {"mode": "sum" if mode == "weighted" else mode, **options}
    for arrange in INPUTS.values():
        plain = nn.EmbeddingBag.from_pretrained(rows_of(table), freeze=False, **options).to(device)
        bags = arrange(torch.tensor(IDS, device=device))
        plain.include_last_offset &= bags[0].dim() == 1
        weights = torch.rand(bags[0].shape, device=device)
        both = [weights.clone().requires_grad_() if mode == "weighted" else None for _ in range(2)]
        module = embedps.torch.EmbeddingBag(table, **options)
        ours = module(*bags, per_sample_weights=both[0])
        step_both(ours, plain(*bags, per_sample_weights=both[1]), module, plain)
        client.flush()
        torch.testing.assert_close(rows_of(table), plain.weight.detach().cpu())
        torch.testing.assert_close(*(weights if each is None else each.grad for each in both))


def test_the_last_offset_must_be_the_number_of_ids(client: embedps.Client, name: str) -> None:
    module = embedps.torch.EmbeddingBag(new_table(client, name), include_last_offset=True)
    with pytest.raises(ValueError, match="must end with 8"):
        module(torch.tensor(IDS), torch.tensor([0, 3, 5]))


def test_ids_are_any_64_bits(client: embedps.Client, name: str, device: str) -> None:
    table = new_table(client, name)
    ids = [2**64 - 1, 2**63, 2**64 - 2, 1]
    expected = torch.from_numpy(table.pull(ids)).to(device)
    expected[0] = 0
    unsigned = torch.tensor(ids, dtype=torch.uint64).to(device)
    for given, padding in [(unsigned, 2**64 - 1), (unsigned.view(torch.int64), -1)]:
        assert torch.equal(embedps.torch.Embedding(table, padding_idx=padding)(given), expected)
    with pytest.raises(TypeError, match="float32"):
        embedps.torch.Embedding(table)(torch.ones(2))


def test_a_collection_makes_one_pull_and_one_push(client: embedps.Client, name: str, device: str) -> None:
    tables = {f"feature{nth}": new_table(client, f"{name}-{nth}") for nth in range(5)}
    before = {feature: rows_of(table) for feature, table in tables.items()}
    ids = torch.arange(ROWS, device=device)
    features: dict[str, Any] = dict.fromkeys(tables, ids.view(ROWS, 1))
    features["feature0"] = ids, ids, torch.full([ROWS], 2.0, device=device)
    shards, counts = len(set(tables["feature0"].shard_of(range(ROWS)))), client.stats()

    collection = embedps.torch.EmbeddingBagCollection(tables, push_on_backward=True)
    pooled = collection(features)
    pooled.values().sum().backward()
    client.flush()
    assert [client.stats()[kind] - counts[kind] for kind in ("pulls", "pushes")] == [shards, shards]
    for feature, table in tables.items():
        weight = 2 if feature == "feature0" else 1
        torch.testing.assert_close(pooled[feature].cpu(), weight * before[feature])
        torch.testing.assert_close(rows_of(table), before[feature] - weight * LR)
    with pytest.raises(ValueError, match=r"lacks.*feature4"):
        collection({key: value for key, value in features.items() if key != "feature4"})


def test_autocast_and_compile(client: embedps.Client, name: str, device: str) -> None:
    table = new_table(client, name)
    attend, top = nn.Linear(1, 1).to(device), nn.Linear(DIM, 1).to(device)
    ids = torch.tensor(IDS, device=device).view(2, 4)
    plain = nn.EmbeddingBag.from_pretrained(rows_of(table), freeze=False, mode="sum").to(device)
    ours = embedps.torch.EmbeddingBag(table, "sum")

    def model(bag: nn.Module, cast: Callable[[Tensor], Tensor]) -> Tensor:
        with torch.autocast(device, torch.bfloat16):
            return top(bag(ids, per_sample_weights=cast(attend(ids.float().unsqueeze(2)).squeeze(2))))

    compiled = torch.compile(model, backend="aot_eager")
    step_both(compiled(ours, lambda weights: weights), model(plain, Tensor.float), ours, plain)
    client.flush()
    torch.testing.assert_close(rows_of(table), plain.weight.detach().cpu())


def test_outputs_follow_the_model(client: embedps.Client, name: str, device: str) -> None:
    table, ids = client.table(name, DIM, optimizer=embedps.SGD(1.0)), torch.tensor([7])
    modules = nn.ModuleList([
        embedps.torch.Embedding(table),
        embedps.torch.EmbeddingBag(table),
        embedps.torch.EmbeddingBagCollection({"a": table}),
        embedps.torch.EmbeddingCollection({"a": table}),
    ]).bfloat16().to(device)  # fmt: skip
    bags = ids, torch.tensor([0])
    outputs = [modules[0](ids), modules[1](*bags), modules[2]({"a": bags})["a"], modules[3]({"a": ids})["a"]]
    assert {(output.dtype, output.device.type) for output in outputs} == {(torch.bfloat16, device)}
    optimizer = torch.optim.SGD(modules.parameters())
    torch.cat(outputs).sum().backward()
    optimizer.step()
    client.flush()
    assert table.pull([7]).tolist() == [[-4] * DIM]
