"""The collections give what TorchRec's sharded ones give, and leave the same rows behind."""

import copy
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torchrec")

import torch
import torchrec
from torch import Tensor, distributed, nn
from torchrec import EmbeddingBagConfig, EmbeddingConfig, KeyedJaggedTensor, PoolingType
from torchrec.datasets.utils import Batch
from torchrec.distributed import DistributedModelParallel
from torchrec.distributed.embedding import EmbeddingCollectionSharder
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.sharding_plan import construct_module_sharding_plan, table_wise
from torchrec.distributed.train_pipeline import TrainPipelineBase
from torchrec.distributed.types import ShardingPlan
from torchrec.models.deepfm import SimpleDeepFMNN
from torchrec.models.dlrm import DLRM, DLRMTrain
from torchrec.modules.feature_processor_ import PositionWeightedModuleCollection
from torchrec.modules.fp_embedding_modules import FeatureProcessedEmbeddingBagCollection
from torchrec.modules.regroup import KTRegroupAsDict

from embedps.torch import EmbeddingBagCollection, EmbeddingCollection, TrainPipeline, attach, prefetch
from test_torch import DIM, LR, ROWS
from test_torch import device as device

Twins = Callable[..., tuple[Any, Any]]
CPU = torch.device("cpu")


@pytest.fixture
def twins(client: embedps.Client, name: str) -> Twins:
    """Our collection and TorchRec's, with the same rows. An argument is a table's features, or its config."""

    def make(*tables: Any, pooled: bool = True, **options: Any) -> tuple[Any, Any]:
        config = EmbeddingBagConfig if pooled else EmbeddingConfig
        kind: Any = EmbeddingBagCollection if pooled else EmbeddingCollection
        settings = [
            it if isinstance(it, dict) else {"embedding_dim": DIM, "feature_names": it} for it in tables
        ]
        configs = [config(ROWS, name=f"{name}-{nth}", **it) for nth, it in enumerate(settings)]
        ours = kind.from_configs(client, configs, optimizer=embedps.SGD(LR), **options)
        theirs = getattr(torchrec, kind.__name__)(configs, device=CPU, **options)
        for it, weight in zip(configs, theirs.parameters(), strict=True):
            weight.data.copy_(torch.tensor(client.table(it.name).pull(range(ROWS))))
        return ours, theirs

    return make


@pytest.fixture
def shard(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Callable[[Any], Any]]:
    """Wraps a collection as a real job does. Its rows then take a step of SGD in each backward pass."""

    def wrap(module: Any) -> Any:
        is_pooled = isinstance(module, torchrec.EmbeddingBagCollection)
        kind = EmbeddingBagCollectionSharder if is_pooled else EmbeddingCollectionSharder
        sharder = kind(fused_params={"learning_rate": LR})
        tables = dict.fromkeys(
            module.embedding_bags if is_pooled else module.embeddings, table_wise(0, compute_kernel="fused")
        )
        plan = construct_module_sharding_plan(module, tables, sharder, 1, 1, "cpu")
        rows = copy.deepcopy((model := nn.Sequential(module)).state_dict())
        model = DistributedModelParallel(
            model, device=CPU, plan=ShardingPlan({"0": plan}), sharders=[sharder]
        )
        model.load_state_dict(rows)
        return model

    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    distributed.init_process_group("gloo", f"file://{tmp_path}/meeting", rank=0, world_size=1)
    yield wrap
    distributed.destroy_process_group()


def jagged(features: dict[str, list[list[int]]], dtype: Any = torch.int64, **options: Any) -> Any:
    bags = [bag for it in features.values() for bag in it]
    ids = torch.tensor([each for bag in bags for each in bag], dtype=dtype)
    return KeyedJaggedTensor(
        list(features), ids, lengths=torch.tensor([*map(len, bags)], dtype=dtype), **options
    )


def written_out(batch: Any) -> Any:
    """With a bag for each sample. On a CPU, TorchRec's sharded modules cannot train on a deduplicated one."""
    if batch.inverse_indices_or_none() is None:
        return batch
    bags = {key: it.to_dense() for key, it in batch.to_dict().items()}
    orders = zip(*batch.inverse_indices(), strict=True)
    return jagged({key: [bags[key][nth].tolist() for nth in order] for key, order in orders})


def parts_of(output: Any) -> dict[str, Tensor]:
    """By name, since the order of a sharded collection's features depends on its plan."""
    if not isinstance(output, dict):
        return {key: it.cpu() for key, it in output.to_dict().items()}
    return {
        f"{key} {nth}": part.cpu()
        for key, it in output.items()
        for nth, part in enumerate([it.values(), it.lengths(), it.weights_or_none()])
        if part is not None
    }


def assert_same_steps(client: embedps.Client, ours: Any, theirs: Any, batch: Any, device: str) -> None:
    """Each step reads what the one before has left. The batch is on the device, on the CPU, or prefetched."""
    optimizer = attach(torch.optim.SGD(ours.to(device).parameters(), LR))

    def step(given: Any) -> None:
        outputs = parts_of(ours(given)), parts_of(theirs(written_out(batch)).wait())
        torch.testing.assert_close(*outputs, check_dtype=False)
        optimizer.zero_grad()
        for parts in outputs:
            torch.stack([it.sin().sum() for it in parts.values()]).mean().backward()
        optimizer.step()
        client.flush()

    step(batch.to(torch.device(device)))
    for early in prefetch([batch], lambda it: {ours: it}):
        step(early)
    step(batch)


BAGS = {
    "watched": [[3, 0, 3], [], [7]],
    "unused": [[], [11], []],
    "user": [[0], [0], [5]],
    "shown": [[3, 9], [], []],
}
BATCHES: dict[str, Callable[[], Any]] = {
    "plain": lambda: jagged(BAGS),
    "int32": lambda: jagged(BAGS, torch.int32),
    "weights": lambda: jagged(BAGS, weights=torch.rand(10)),
    "deduplicated": lambda: jagged(
        {"watched": [[1, 2, 1], [], [3, 4]], "user": [[1], [5]], "shown": [[4], [5], [6], [7]]},
        stride_per_key_per_rank=[[3], [2], [4]],
        inverse_indices=(
            ["user", "shown", "watched"],
            torch.tensor([[1, 0, 1, 1], [2, 0, 1, 3], [2, 1, 0, 2]]),
        ),
    ),
}


@pytest.mark.parametrize("batch", BATCHES)
def test_bags(client: embedps.Client, twins: Twins, shard: Any, device: str, batch: str) -> None:
    pooling = PoolingType.SUM if batch == "weights" else PoolingType.MEAN
    videos = {"embedding_dim": 4, "feature_names": ["shown", "watched"], "pooling": pooling}
    ours, theirs = twins(["user"], videos, ["watched", "user"])
    assert_same_steps(client, ours, shard(theirs), BATCHES[batch](), device)


def test_weighted_bags(client: embedps.Client, twins: Twins, shard: Any, device: str) -> None:
    ours, theirs = twins(["user"], ["shown", "watched"], is_weighted=True)
    assert_same_steps(client, ours, shard(theirs), BATCHES["weights"](), device)
    with pytest.raises(ValueError, match="has no weights"):
        ours(BATCHES["plain"]())


def test_a_weighted_mean_is_refused(twins: Twins, device: str) -> None:
    """In TorchRec its value depends on how the table is sharded."""
    ours, _ = twins({"embedding_dim": 4, "feature_names": ["user"], "pooling": PoolingType.MEAN})
    with pytest.raises(ValueError, match="'user' is pooled by mean"):
        ours.to(device)(BATCHES["weights"]())


@pytest.mark.parametrize("need_indices", [False, True])
@pytest.mark.parametrize("batch", BATCHES)
def test_sequences(
    client: embedps.Client, twins: Twins, shard: Any, device: str, batch: str, need_indices: bool
) -> None:
    ours, theirs = twins(
        ["user"], ["shown", "watched"], ["watched", "user"], pooled=False, need_indices=need_indices
    )
    assert (ours.embedding_dim(), ours.need_indices()) == (theirs.embedding_dim(), theirs.need_indices())
    assert_same_steps(client, ours, shard(theirs), BATCHES[batch](), device)


def test_deduplicated_sequences_are_expanded(twins: Twins, shard: Any, device: str) -> None:
    ours, theirs = twins(["user"], ["shown", "watched"], pooled=False, need_indices=True)
    batch = BATCHES["deduplicated"]()
    found, expected = ours.to(device)(batch), shard(theirs)(batch).wait()
    torch.testing.assert_close(parts_of(found), parts_of(expected), check_dtype=False)


@pytest.mark.parametrize("from_configs", [False, True])
@pytest.mark.parametrize("model", ["DLRM", "DeepFM"])
def test_torchrecs_models_take_the_collection(
    twins: Twins, device: str, model: str, from_configs: bool
) -> None:
    ours, theirs = twins(["user"], ["shown", "watched"])
    outputs = []
    for bags in ours if from_configs else EmbeddingBagCollection(ours.tables), theirs:
        torch.manual_seed(0)
        whole = DLRM(bags, 3, [DIM], [16, 1]) if model == "DLRM" else SimpleDeepFMNN(3, bags, 16, 16)
        outputs.append(whole.to(device)(torch.ones(3, 3, device=device), jagged(BAGS).to(device)))
    torch.testing.assert_close(*outputs)


@pytest.mark.filterwarnings("error:a lookup in")
def test_the_pipeline_trains_as_torchrecs_and_pulls_each_batch_once(
    client: embedps.Client, twins: Twins, device: str
) -> None:
    """No two batches share a row, so prefetching changes no value."""
    ours, theirs = twins(["user"], ["watched"])
    batches = [
        Batch(torch.rand(2, 3), jagged({"watched": [[it, it], []], "user": [[it], [it]]}), torch.ones(2))
        for it in range(4)
    ]
    losses, pulls = [], client.stats()["pulls"]
    for kind, bags in (TrainPipeline, ours), (TrainPipelineBase, theirs):
        torch.manual_seed(0)
        model = DLRMTrain(DLRM(bags, 3, [DIM], [16, 1])).to(device)
        pipeline = kind(model, torch.optim.SGD(model.parameters(), LR), torch.device(device))
        for trains in True, False, True:
            model.train(trains)
            source = iter(batches)
            losses += [pipeline.progress(source)[0] for _ in batches]
            with pytest.raises(StopIteration):
                pipeline.progress(source)
            pipeline.reset() if bags is theirs else client.flush()
    torch.testing.assert_close(losses[:12], losses[12:])
    assert client.stats()["pulls"] - pulls == 12


def test_the_pipeline_asks_for_ids_that_it_cannot_find(twins: Twins) -> None:
    bags, _ = twins(["user"])
    pipeline = TrainPipeline(bags, torch.optim.SGD(bags.parameters(), LR), CPU)
    with pytest.raises(ValueError, match=r"2 KeyedJaggedTensors.*ids="):
        pipeline.progress(iter([(jagged(BAGS), jagged(BAGS))]))


def test_each_config_may_have_a_definition_of_its_own(client: embedps.Client, name: str) -> None:
    configs = [EmbeddingBagConfig(ROWS, DIM, it) for it in ("users", "videos")]
    optimizers, lifetime = (
        {"users": embedps.SGD(0.5), "videos": embedps.SGD(0.25)},
        embedps.Lifetime(admit_after=2),
    )
    options: Any = {"prefix": name, "optimizer": optimizers, "wire": "int8"}
    with pytest.raises(ValueError, match=r"lifetime= names.*'video'"):
        EmbeddingBagCollection.from_configs(client, configs, lifetime={"video": lifetime}, **options)
    bags = EmbeddingBagCollection.from_configs(client, configs, lifetime={"videos": lifetime}, **options)
    assert [(it.optimizer, it.lifetime, it.wire) for it in bags.tables.values()] == [
        (optimizers["users"], embedps.Lifetime(), "int8"),
        (optimizers["videos"], lifetime, "int8"),
    ]


def test_a_feature_processor_learns_the_weights_of_positions(twins: Twins, device: str) -> None:
    results = []
    for bags in twins(["watched"], is_weighted=True):
        weigh = PositionWeightedModuleCollection({"watched": 3})
        model = FeatureProcessedEmbeddingBagCollection(bags, weigh)
        if isinstance(bags, EmbeddingBagCollection):
            optimizer = attach(torch.optim.SGD(bags.to(device).parameters(), LR))  # noqa: F841
        (output := model(jagged({"watched": BAGS["watched"]})).values()).sin().sum().backward()
        results.append([output.cpu(), *(it.grad for it in weigh.parameters())])
    torch.testing.assert_close(*results)


def test_outputs_are_regrouped_for_towers(twins: Twins, device: str) -> None:
    ours, theirs = twins(["user", "shown"], ["watched"])
    outputs = ours.to(device)(jagged(BAGS)).to(CPU), theirs(jagged(BAGS))
    groups = [["watched", "user"], ["shown"]]
    torch.testing.assert_close(*(KTRegroupAsDict(groups, ["user", "item"])([it]) for it in outputs))


def test_a_config_sets_the_initial_values(client: embedps.Client, name: str) -> None:
    config = EmbeddingConfig(ROWS, DIM, name)
    table = EmbeddingCollection.from_configs(client, [config]).tables[name]
    assert 0.2 < abs(table.pull(range(ROWS))).max() <= ROWS**-0.5
    config.init_fn = nn.init.zeros_
    with pytest.raises(ValueError, match="init="):
        EmbeddingCollection.from_configs(client, [config])


def tower(client: embedps.Client, name: str, feature: str, **options: Any) -> Any:
    configs = [EmbeddingBagConfig(ROWS, DIM, name, feature_names=[feature])]
    return EmbeddingBagCollection.from_configs(client, configs, optimizer=embedps.SGD(LR), **options)


def test_a_model_has_as_many_parameters_as_in_torchrec(client: embedps.Client, name: str) -> None:
    configs = [EmbeddingBagConfig(10 * it, 4 * it, f"{name}{it}", feature_names=["a", "b"]) for it in (1, 2)]
    both = EmbeddingBagCollection.from_configs(client, configs), torchrec.EmbeddingBagCollection(configs)
    assert [sum(it.numel() for it in model.parameters()) for model in both] == [200, 200]


def test_collections_do_not_share_rows_by_a_name_that_both_use(client: embedps.Client, name: str) -> None:
    users, batch = tower(client, name, "user"), dict.fromkeys(["user", "item"], torch.tensor([[1]]))
    with pytest.raises(ValueError, match="prefix="):
        tower(client, name, "item")
    items, judge = tower(client, name, "item", prefix="items."), tower(client, name, "user")
    before = users(batch).values(), items(batch).values()
    optimizer = attach(torch.optim.SGD(users.parameters(), LR))
    users(batch).values().sum().backward()
    optimizer.step()
    client.flush()
    torch.testing.assert_close((judge(batch).values(), items(batch).values()), (before[0] - LR, before[1]))


@pytest.mark.parametrize("push_on_backward", [False, True])
def test_one_model_does_not_train_a_table_as_two(
    client: embedps.Client, name: str, push_on_backward: bool
) -> None:
    """Two experts are built from one list of configs. The second shares the rows only if it says so."""
    experts = [tower(client, name, "user", push_on_backward=push_on_backward) for _ in range(2)]
    table = experts[0].tables["user"]
    before = table.pull([1])

    def step(model: nn.ModuleList) -> None:
        optimizer = torch.optim.SGD(model.parameters(), LR)
        optimizer.zero_grad()
        torch.cat([it({"user": torch.tensor([[1]])}).values() for it in model]).sum().backward()
        optimizer.step()

    with pytest.raises(ValueError, match="prefix="):
        step(nn.ModuleList(experts))
    experts[1] = EmbeddingBagCollection({"user": table}, push_on_backward=push_on_backward)
    step(nn.ModuleList(experts))
    client.flush()
    torch.testing.assert_close(table.pull([1]), before - 2 * LR)


@pytest.mark.parametrize("way_out", ["the first is gone", "a checkpoint"])
def test_two_models_do_not_train_one_table_in_turns(
    client: embedps.Client, name: str, tmp_path: Path, way_out: str
) -> None:
    first, second = (tower(client, name, "user", push_on_backward=True) for _ in range(2))
    before, losses = second.tables["user"].pull([1]), []

    def train(model: nn.Module) -> None:
        losses.append(model({"user": torch.tensor([[1]])}).values().sum())
        losses[-1].backward()

    train(first)
    with pytest.raises(ValueError, match="prefix="):
        train(second)
    if way_out == "a checkpoint":
        embedps.torch.save({"model": first}, tmp_path, client).result(PATIENCE_S)
        embedps.torch.load({"model": second}, tmp_path, client)
    else:
        del first
    train(second)
    client.flush()
    torch.testing.assert_close(second.tables["user"].pull([1]), before - 2 * LR)


def test_a_name_is_free_once_its_collection_is_gone(client: embedps.Client, name: str) -> None:
    cycle = [tower(client, name, "user")]
    cycle.append(cycle)
    del cycle
    assert list(tower(client, name, "viewer").tables) == ["viewer"]


def test_one_collection_takes_a_name_once(client: embedps.Client, name: str) -> None:
    configs = [EmbeddingBagConfig(ROWS, DIM, name, feature_names=[it]) for it in ("user", "item")]
    with pytest.raises(ValueError, match="several configs"):
        EmbeddingBagCollection.from_configs(client, configs)


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("steps", [2, 3])
def test_the_pipeline_takes_a_new_iterator_before_the_old_one_has_stopped_it(
    twins: Twins, depth: int, steps: int
) -> None:
    """As in a loop that counts an epoch's steps."""
    bags, _ = twins(["user"])
    pipeline = TrainPipeline(
        bags,
        torch.optim.SGD(bags.parameters(), LR),
        CPU,
        depth=depth,
        custom_model_fwd=lambda it: (bags(it.sparse_features).values().sum(), it.labels.item()),
    )
    batches = [Batch(torch.zeros(1), jagged(BAGS), torch.tensor(it)) for it in range(6)]
    first, second = iter(batches[:3]), iter(batches[3:])
    assert [pipeline.progress(first if it < steps else second) for it in range(6)] == list(range(6))
    with pytest.raises(StopIteration):
        pipeline.progress(second)
