"""A call that raises keeps its batch, and a loop that repeats it trains on each batch once."""

from collections.abc import Callable
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.optim import SGD

from embedps.torch import Embedding, TrainPipeline, keep_rows, load, save
from embedps.torch._link import Link
from embedps.torch._pushing import _Push
from torch_loops import IDS, new_scaler, on_two_ranks, paused, pushing, saved, step, sums


@dataclass
class Batch:
    ids: Tensor

    def to(self, *_: Any, **__: Any) -> "Batch":
        return self


def failing(call: Callable[..., Any], *turns: int) -> Callable[..., Any]:
    counter = count()

    def fail_or_call(*arguments: Any) -> Any:
        if next(counter) in turns:
            raise embedps.ShardUnavailable("an outage")
        return call(*arguments)

    return fail_or_call


@pytest.mark.parametrize(
    "place",
    [
        "loader",
        "ids",
        "forward",
        "step",
        "step and zero_grad",
        "backward",
        "backward and zero_grad",
        "backward and zero_grad in place",
    ],
)
def test_progress_keeps_its_batch(
    client: embedps.Client, name: str, monkeypatch: pytest.MonkeyPatch, place: str
) -> None:
    rows, dense = (
        Embedding(sums(client, name), push_on_backward="backward" in place),
        nn.Parameter(torch.zeros(())),
    )
    calls: dict[str, Callable[..., Any]] = {
        "loader": lambda it: Batch(torch.tensor([it])),
        "ids": lambda it: {rows: it.ids},
        "forward": lambda it: (rows(it.ids).sum() + dense, it.ids.item()),
    }
    if place in calls:
        calls[place] = failing(calls[place], 2, 3)
    else:
        monkeypatch.setattr(_Push, "start", failing(_Push.start, 2, 3))
    optimizer = SGD([rows.stand_in, dense], 1.0)
    pipeline = TrainPipeline(rows, optimizer, "cpu", ids=calls["ids"], custom_model_fwd=calls["forward"])
    batches, outputs = map(calls["loader"], range(8)), []
    with pytest.raises(StopIteration):
        for _ in range(20):
            try:
                outputs.append(pipeline.progress(batches))
            except embedps.ShardUnavailable:
                if "zero_grad" in place:
                    optimizer.zero_grad(set_to_none="in place" not in place)
    assert outputs == [it for it in range(8) if place != "loader" or it not in (2, 3)]
    assert [-saved(client, rows, it) for it in range(8)] == [it in outputs for it in range(8)]
    assert dense.item() == -len(outputs)


def test_a_combined_step_can_be_repeated(
    client: embedps.Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    keyed = pytest.importorskip("torchrec.optim.keyed")
    dense = nn.Embedding.from_pretrained(torch.zeros(8, 1), freeze=False)
    towers = [Embedding(sums(client, f"{name}-{it}")) for it in range(2)]
    parts = [dense, *towers]
    optimizer = keyed.CombinedOptimizer(
        [
            (str(nth), keyed.KeyedOptimizerWrapper(dict(it.named_parameters()), lambda own: SGD(own, 1.0)))
            for nth, it in enumerate(parts)
        ]
    )
    monkeypatch.setattr(_Push, "start", failing(_Push.start, 1))
    torch.cat([it(IDS) for it in parts]).sum().backward()
    with pytest.raises(embedps.ShardUnavailable):
        optimizer.step()
    assert dense(IDS).item() == 0
    for steps in 1, 2:
        optimizer.step()
        assert [dense(IDS).item(), *(saved(client, it) for it in towers)] == [-steps] * 3


@pytest.mark.parametrize("turn", [0, 1])
@pytest.mark.parametrize("is_combined", [False, True])
def test_a_batch_is_not_repeated_after_half_of_its_step(
    cluster: Cluster,
    client: embedps.Client,
    name: str,
    monkeypatch: pytest.MonkeyPatch,
    is_combined: bool,
    turn: int,
) -> None:
    keyed = pytest.importorskip("torchrec.optim.keyed")

    def part(tower: nn.Module) -> Any:
        return keyed.KeyedOptimizerWrapper(dict(tower.named_parameters()), lambda own: SGD(own, 1.0))

    def batch() -> None:
        optimizer.zero_grad()
        torch.cat([it(IDS) for it in towers]).sum().backward()
        optimizer.step()

    with cluster.connect() as other:
        towers = nn.ModuleList([Embedding(sums(client, name)), Embedding(sums(other, f"{name}-other"))])
        if is_combined:
            optimizer = keyed.CombinedOptimizer([(str(nth), part(it)) for nth, it in enumerate(towers)])
        else:
            optimizer = SGD(towers.parameters(), 1.0)
        monkeypatch.setattr(_Push, "start", failing(_Push.start, turn))
        with pytest.raises(embedps.ShardUnavailable):
            batch()
        with pytest.raises(RuntimeError, match=r"only step\(\) again") if turn else nullcontext():
            batch()
        assert [saved(client, towers[0]), saved(other, towers[1])] == [-1, 0 if turn else -1]


def failing_pipeline(rows: Embedding) -> TrainPipeline:
    forward = failing(lambda it: (rows(it.ids).sum(), it.ids.item()), 0)
    optimizer = SGD(rows.parameters(), 1.0)
    return TrainPipeline(rows, optimizer, "cpu", ids=lambda it: {rows: it.ids}, custom_model_fwd=forward)


@pytest.mark.parametrize("is_same_iterator", [False, True])
def test_a_failed_evaluation_is_not_trained_on(
    client: embedps.Client, name: str, is_same_iterator: bool
) -> None:
    pipeline = failing_pipeline(rows := Embedding(sums(client, name)).eval())
    batches = iter([Batch(IDS), Batch(IDS + is_same_iterator)])
    with pytest.raises(embedps.ShardUnavailable):
        pipeline.progress(batches)
    rows.train()
    assert pipeline.progress(batches if is_same_iterator else iter([Batch(IDS + 1)])) == 8
    assert [saved(client, rows, it) for it in (7, 8)] == [0, -1]


def test_a_failed_step_is_not_evaluated(client: embedps.Client, name: str) -> None:
    pipeline, batches = failing_pipeline(rows := Embedding(sums(client, name))), iter([Batch(IDS)])
    with pytest.raises(embedps.ShardUnavailable):
        pipeline.progress(batches)
    rows.eval()
    with pytest.raises(RuntimeError, match="reset"):
        pipeline.progress(iter([Batch(IDS + 1)]))
    rows.train()
    assert (pipeline.progress(batches), saved(client, rows)) == (7, -1)


class Normalized(nn.Module):
    def __init__(self, table: embedps.Table) -> None:
        super().__init__()
        self.rows, self.dense = Embedding(table), nn.Parameter(torch.zeros(()))
        self.norm = nn.BatchNorm1d(1, affine=False)

    def forward(self, batch: Batch) -> Any:
        rows = self.rows(batch.ids)
        return 3 * rows.mean() + 4 * self.dense + 0 * self.norm(rows).sum(), None


def _retry_alone(rank: int, address: str, name: str) -> None:
    from torchrec.optim.clipping import GradientClipping, GradientClippingOptimizer
    from torchrec.optim.keyed import KeyedOptimizerWrapper

    with embedps.connect(address, PATIENCE_S) as client, pytest.MonkeyPatch.context() as patch:
        if rank == 1:
            patch.setattr(Link, "_find", failing(Link._find, 1, 2, 5))
            patch.setattr(_Push, "start", failing(_Push.start, 2, 3))
        model = Normalized(client.table(name))
        optimizer = KeyedOptimizerWrapper(dict(model.named_parameters()), lambda it: SGD(it, 1.0))
        optimizer = GradientClippingOptimizer(optimizer, GradientClipping.NORM, 1.0)
        parallel = nn.parallel.DistributedDataParallel(model)
        pipeline = TrainPipeline(parallel, optimizer, "cpu", ids=lambda it: {model.rows: it.ids})
        batches, failures = (Batch(torch.tensor([7, 7])) for _ in range(5)), 0
        with suppress(StopIteration):
            while True:
                try:
                    pipeline.progress(batches)
                except embedps.ShardUnavailable:
                    failures += 1
                    optimizer.zero_grad()
        client.flush(PATIENCE_S)
        distributed.barrier()
        assert failures == 5 * rank
        assert model.dense.item() == pytest.approx(-4, rel=1e-4)


def test_one_rank_can_repeat_progress(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path
) -> None:
    """Neither the broadcast of the buffers nor the exchange for clipping may run again."""
    pytest.importorskip("torchrec")
    rows = Embedding(sums(client, name))
    on_two_ranks(_retry_alone, tmp_path, cluster.address, name)
    eventually(lambda: saved(client, rows) == pytest.approx(-3, rel=1e-4), "the workers' pushes")


def test_a_restarted_writer_gets_past_a_step_that_a_fused_optimizer_skips(
    start_cluster: StartCluster,
) -> None:
    """A writer has died with batch 1 on some shards only. In later lives that step overflows."""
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

    def life() -> int | str:
        with embedps.connect(cluster.address, PATIENCE_S, writer="w") as client:
            module, scaler = Embedding(client.table("t")), new_scaler()
            optimizer = torch.optim.AdamW(module.parameters(), fused=True)
            try:
                for batch in range(client.resume(module.table, timeout=PATIENCE_S), 5):
                    optimizer.zero_grad()
                    with client.batch(batch):
                        scaler.scale(module(ids).half().sum().float()).backward()
                        scaler.step(optimizer)
                    scaler.update()
                client.flush(PATIENCE_S)
            except (embedps.PushError, ValueError) as error:
                client.resume(module.table, timeout=PATIENCE_S)
                return str(error)
            finally:
                scaler._scale = None
            return client.resume(module.table, timeout=PATIENCE_S)

    assert [life(), life()] == [5, 5], "no life of the writer gets past the step that was skipped"


def test_a_save_is_refused_until_a_replay_has_caught_up(cluster: Cluster, name: str, tmp_path: Path) -> None:
    for is_replay in False, True:
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            state = {"model": (module := pushing(sums(client, name)))}
            client.resume(module.table, timeout=PATIENCE_S)
            for number in range(3):
                with client.batch(number):
                    module(IDS).backward()
                if is_replay and number < 2:
                    with pytest.raises(embedps.SnapshotError, match="batches up to 2"):
                        save(state, tmp_path, client)
            if is_replay:
                save(state, tmp_path, client).result(PATIENCE_S)
                load(state, tmp_path, client)
            assert saved(client, module) == -3


def test_a_pipeline_trains_on_after_reset(start_cluster: StartCluster) -> None:
    keyed, cluster = pytest.importorskip("torchrec.optim.keyed"), start_cluster(1, replicas=1)

    def part(module: nn.Module) -> Any:
        return keyed.KeyedOptimizerWrapper(dict(module.named_parameters()), lambda own: SGD(own, 1.0))

    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        towers = nn.ModuleList(Embedding(sums(client, it), timeout=2) for it in "ab")
        pipeline = TrainPipeline(
            towers,
            keyed.CombinedOptimizer([(it.table.name, part(it)) for it in towers]),
            "cpu",
            ids=lambda batch: dict.fromkeys(towers, batch.ids),
            depth=5,
            custom_model_fwd=lambda batch: (sum(it(batch.ids).sum() for it in towers), batch.ids.item()),
        )
        batches = (Batch(torch.tensor([it])) for it in range(30))
        pipeline.progress(batches)
        client.flush(PATIENCE_S)
        with paused(cluster), pytest.raises(embedps.ShardUnavailable):
            while True:
                pipeline.progress(batches)
        client.flush(PATIENCE_S)
        pipeline.reset()
        row = pipeline.progress(batches)
        assert [saved(client, it, row) for it in towers] == [-1, -1]


@pytest.mark.parametrize("is_named", [True, False])
def test_a_repeated_batch_counts_once_in_a_batch_norm(start_cluster: StartCluster, is_named: bool) -> None:
    cluster = start_cluster(1, replicas=1)
    with cluster.connect() as client:
        rows, norm = Embedding(sums(client, "t"), timeout=2), nn.BatchNorm1d(1)
        model, batches = nn.ModuleList([norm, rows]), iter([Batch(IDS)])
        pipeline = TrainPipeline(
            model,
            SGD(model.parameters(), 1.0),
            "cpu",
            ids=lambda batch: {rows: batch.ids} if is_named else {},
            custom_model_fwd=lambda batch: (norm(torch.ones(2, 1)).sum() + rows(batch.ids).sum(), None),
        )
        with paused(cluster):
            for _ in range(2):
                with pytest.raises(embedps.ShardUnavailable):
                    pipeline.progress(batches)
        rows.table.pull(IDS, PATIENCE_S)
        pipeline.progress(batches)
        assert (norm.num_batches_tracked.item(), norm.running_mean.item()) == (1, pytest.approx(0.1))


def test_a_pass_that_cannot_be_undone_is_not_repeated(client: embedps.Client, name: str) -> None:
    rows, norm = Embedding(sums(client, name)), nn.BatchNorm1d(100_000)
    model, batches = nn.ModuleList([norm, rows]), iter([Batch(IDS)])
    look_up = failing(rows.forward, 0)
    pipeline = TrainPipeline(
        model,
        SGD(model.parameters(), 1.0),
        "cpu",
        ids=lambda _: {},
        custom_model_fwd=lambda batch: (norm(torch.ones(2, 100_000)).sum() + look_up(batch.ids).sum(), None),
    )
    with pytest.raises(embedps.ShardUnavailable):
        pipeline.progress(batches)
    with pytest.raises(RuntimeError, match="cannot be repeated"):
        pipeline.progress(batches)
    assert (norm.num_batches_tracked.item(), saved(client, rows)) == (1, 0)
    pipeline.reset()
    pipeline.progress(iter([Batch(IDS)]))
    assert saved(client, rows) == -1


class Both(torch.optim.Optimizer):
    """Steps an optimizer for each group, as the wrappers around Muon and AdamW do."""

    def __init__(self, groups: list[dict[str, Any]], lr: float) -> None:
        super().__init__(groups, {"lr": lr})
        self.parts = [SGD(it["params"], lr) for it in self.param_groups]

    def step(self) -> None:
        for part in self.parts:
            part.step()


def test_a_wrappers_step_can_be_repeated(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        rows, dense = Embedding(sums(client, "t"), timeout=2), nn.Parameter(torch.zeros(()))
        optimizer = Both([{"params": [dense]}, {"params": [rows.stand_in]}], 1.0)
        losses, failure = [rows(IDS).sum() + dense for _ in range(2)], None
        with paused(cluster):
            try:
                for loss in losses:
                    optimizer.zero_grad()
                    loss.backward()
                    optimizer.step()
            except embedps.ShardUnavailable as error:
                failure = error
        client.flush(PATIENCE_S)
        if failure is not None:
            optimizer.step()
        assert (saved(client, rows), dense.item()) == (-2, -2)


def test_a_wrapper_cannot_split_a_tables_push_among_its_parts(client: embedps.Client, name: str) -> None:
    towers = [Embedding(client.table(name, 1, optimizer=embedps.Adagrad(1.0))) for _ in range(2)]
    optimizer = Both([{"params": [it.stand_in]} for it in towers], 1.0)
    torch.cat([it(IDS) for it in towers]).sum().backward()
    with pytest.raises(RuntimeError, match="give all of its modules to one optimizer"):
        optimizer.step()
    assert saved(client, towers[0]) == 0
    optimizer = Both([{"params": [it.stand_in for it in towers]}], 1.0)
    step(optimizer, lambda ids: torch.cat([it(ids) for it in towers]))
    assert saved(client, towers[0]) == pytest.approx(-1)


def test_a_wrapper_that_has_raised_holds_back_no_later_push(client: embedps.Client, name: str) -> None:
    towers = [Embedding(sums(client, f"{name}-{it}")) for it in range(2)]
    optimizer = Both([{"params": [it.stand_in]} for it in towers], 1.0)
    optimizer.parts[0].step = failing(optimizer.parts[0].step, 0)
    torch.cat([it(IDS) for it in towers]).sum().backward()
    with pytest.raises(embedps.ShardUnavailable):
        optimizer.step()
    optimizer.parts[0].step()
    assert [saved(client, it) for it in towers] == [-1, 0]


@pytest.mark.parametrize("pushes", [0, 1])
def test_a_load_of_the_dense_layers_ends_the_gradients_of_a_failed_step(
    client: embedps.Client, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, pushes: int
) -> None:
    towers = [pushing(sums(client, name)), Embedding(sums(client, f"{name}-other"))]
    model = nn.ModuleList(towers)
    model.dense = nn.Parameter(torch.ones(()))
    save({"model": model}, tmp_path, client).result(PATIENCE_S)
    nn.init.constant_(model.dense, 100)
    pipeline = TrainPipeline(
        model,
        SGD(model.parameters(), 1.0),
        "cpu",
        ids=lambda batch: dict.fromkeys(towers, batch.ids),
        custom_model_fwd=lambda batch: (sum(it(batch.ids).sum() for it in towers) + model.dense**2, None),
    )
    monkeypatch.setattr(_Push, "start", failing(_Push.start, pushes))
    with pytest.raises(embedps.ShardUnavailable):
        pipeline.progress(batches := iter([Batch(IDS)]))
    with keep_rows():
        load({"model": model}, tmp_path, client)
    with pytest.raises(RuntimeError, match="reset") if pushes else nullcontext():
        pipeline.progress(batches)
    assert [*(saved(client, it) for it in towers), model.dense.item()] == ([-1, 0, 1] if pushes else [-1] * 3)


@pytest.mark.parametrize("place", ["push", "step"])
def test_an_interrupted_step_is_not_repeated(
    client: embedps.Client, name: str, monkeypatch: pytest.MonkeyPatch, place: str
) -> None:
    def interrupted(*arguments: Any) -> None:
        call(*arguments)
        raise KeyboardInterrupt

    rows = Embedding(sums(client, name))
    optimizer = SGD(rows.parameters(), 1.0)
    pipeline = TrainPipeline(
        rows, optimizer, "cpu", ids=lambda it: {rows: it}, custom_model_fwd=lambda it: (rows(it), None)
    )
    owner, method = (
        (optimizer, "step") if place == "step" else (type(client._connection), "push_in_background")
    )
    call = getattr(owner, method)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(owner, method, interrupted)
        pipeline.progress(batches := iter([IDS]))
    with pytest.raises(RuntimeError, match="cannot be repeated"):
        pipeline.progress(batches)
    assert saved(client, rows) == -1


@pytest.mark.parametrize("trains", [True, False])
def test_a_model_can_end_the_loop(client: embedps.Client, name: str, trains: bool) -> None:
    rows, weights = Embedding(sums(client, name)).train(trains), iter([1.0])
    pipeline = TrainPipeline(
        rows,
        SGD(rows.parameters(), 1.0),
        "cpu",
        ids=lambda it: {rows: it},
        custom_model_fwd=lambda it: (rows(it) * next(weights), None),
    )
    pipeline.progress(batches := iter([IDS, IDS.clone()]))
    with pytest.raises(StopIteration):
        pipeline.progress(batches)
