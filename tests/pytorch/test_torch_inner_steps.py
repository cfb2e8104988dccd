"""The inner steps of a wrapping optimizer move the rows as they move PyTorch's own."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Event
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding, TrainPipeline, load, save
from torch_loops import IDS, saved, sums


class InTurn(torch.optim.Optimizer):
    """Steps an optimizer for each group, and hands each the closure."""

    def __init__(self, modules: list[Any]) -> None:
        super().__init__([{"params": list(it.parameters())} for it in modules], {"lr": 1.0})
        self.parts = [SGD(it["params"], 1.0) for it in self.param_groups]

    def step(self, closure: Callable[[], Any] | None = None) -> None:
        for part in self.parts:
            part.step(closure)


def refuse(*_: Any) -> None:
    raise FloatingPointError


def plain() -> list[Any]:
    return [nn.Embedding.from_pretrained(torch.zeros(100, 1), freeze=False) for _ in range(2)]


def test_a_closure_sees_the_inner_steps_before_it(client: embedps.Client, name: str) -> None:
    def train(towers: list[Any]) -> None:
        def closure() -> None:
            client.flush()
            optimizer.zero_grad()
            ((towers[0](IDS) + towers[1](IDS) - 1).square().sum() / 4).backward()

        optimizer = InTurn(towers)
        optimizer.step(closure)

    train(ours := [Embedding(sums(client, f"{name}-{it}")) for it in range(2)])
    train(theirs := plain())
    assert [saved(client, it) for it in ours] == [it(IDS).item() for it in theirs]


def test_an_inner_step_counts_though_a_later_one_raises(client: embedps.Client, name: str) -> None:
    def train(towers: list[Any]) -> None:
        optimizer = InTurn(towers)
        hook = optimizer.parts[1].register_step_pre_hook(refuse)
        for _ in range(2):
            optimizer.zero_grad()
            (towers[0](IDS) + towers[1](IDS)).sum().backward()
            with suppress(FloatingPointError):
                optimizer.step()
            hook.remove()

    train(ours := [Embedding(sums(client, f"{name}-{it}")) for it in range(2)])
    train(theirs := plain())
    assert [saved(client, it) for it in ours] == [it(IDS).item() for it in theirs]


def two_towers(client: embedps.Client, name: str) -> list[Any]:
    return [Embedding(sums(client, f"{name}-{it}")) for it in range(2)]


def test_no_inner_step_pushes_a_part_of_a_tables_batch(cluster: Cluster, name: str) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        optimizer = InTurn(towers := [Embedding(sums(client, name)) for _ in range(2)])
        (towers[0](IDS) + towers[1](IDS)).sum().backward()
        with client.batch(0), pytest.raises(RuntimeError, match="all of its modules to one optimizer"):
            optimizer.step()
        assert (saved(client, towers[0]), client.resume(towers[0].table)) == (0, 0)


def test_a_bad_push_does_not_stop_the_one_queued_behind_it(cluster: Cluster, name: str) -> None:
    with cluster.connect() as client:
        optimizer = InTurn(towers := [Embedding(sums(client, f"{name}-{it}")) for it in range(2)])
        may_send = Event()

        def hold_up(*_: Any) -> None:
            client._connection.background.push(lambda: may_send.wait(PATIENCE_S), lambda: None)

        optimizer.parts[0].register_step_pre_hook(hold_up)
        (towers[0](IDS) * torch.nan + towers[1](IDS)).sum().backward()
        optimizer.step()
        may_send.set()
        with pytest.raises(ValueError):
            client.flush(PATIENCE_S)
        assert [saved(client, it) for it in towers] == [0, -1]


@pytest.mark.parametrize("are_rows_first", [True, False])
def test_a_pipeline_repeats_no_inner_step(client: embedps.Client, name: str, are_rows_first: bool) -> None:
    rows, dense = Embedding(sums(client, name)), plain()[0]
    optimizer = InTurn([rows, dense] if are_rows_first else [dense, rows])
    pipeline = TrainPipeline(
        rows,
        optimizer,
        "cpu",
        ids=lambda it: {rows: it},
        custom_model_fwd=lambda it: (rows(it) + dense(it), 0),
    )
    with optimizer.parts[1].register_step_pre_hook(refuse), pytest.raises(FloatingPointError):
        pipeline.progress(batches := iter([IDS]))
    with pytest.raises(RuntimeError, match="cannot be repeated"):
        pipeline.progress(batches)
    pipeline.reset()
    pipeline.progress(iter([IDS]))
    assert (saved(client, rows), dense(IDS).item()) == ((-2, -1) if are_rows_first else (-1, -2))


def half_a_step(writer: embedps.Client, name: str, path: Path) -> tuple[Any, Callable[[int], None]]:
    """Saves after batch 0, and raises between two modules in batch 1. Returns them, and what trains."""
    towers = two_towers(writer, name)
    optimizer, model = InTurn(towers), nn.ModuleList(towers)

    def train(batch: int) -> None:
        optimizer.zero_grad()
        (towers[0](IDS) + towers[1](IDS + 1)).sum().backward()
        with writer.batch(batch):
            optimizer.step()

    train(0)
    save({"model": model}, path, writer).result(PATIENCE_S)
    with optimizer.parts[1].register_step_pre_hook(refuse), pytest.raises(FloatingPointError):
        train(1)
    return model, train


@pytest.mark.parametrize("resumes", [True, False])
def test_a_writer_can_roll_back_after_half_a_step(
    cluster: Cluster, name: str, tmp_path: Path, resumes: bool
) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as writer:
        model, train = half_a_step(writer, name, tmp_path)
        load({"model": model}, tmp_path, writer)
        assert not resumes or writer.resume(*(it.table for it in model), timeout=PATIENCE_S) == 1
        train(1)
        train(2)
        assert (saved(writer, model[0]), saved(writer, model[1], 8)) == (-3, -3)


def test_a_writer_can_skip_a_batch_after_half_a_step(cluster: Cluster, name: str, tmp_path: Path) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as writer:
        model, train = half_a_step(writer, name, tmp_path)
        model[1].table.push([], torch.zeros(0, 1, device="cpu").numpy(), batch=1)
        train(2)
        assert (saved(writer, model[0]), saved(writer, model[1], 8)) == (-3, -2)


class Chain:
    """A wrapper that is no `Optimizer`."""

    def __init__(self, *parts: SGD) -> None:
        self.parts, self.param_groups = parts, [group for it in parts for group in it.param_groups]

    def step(self) -> None:
        for part in self.parts:
            part.step()

    def zero_grad(self) -> None:
        for part in self.parts:
            part.zero_grad()


def test_dense_layers_that_step_first_count_a_batch_once(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        rows, dense = Embedding(sums(client, "t"), timeout=1), nn.Parameter(torch.zeros(1))
        pipeline = TrainPipeline(
            rows,
            Chain(SGD([dense], 1), SGD(rows.parameters(), 1)),
            "cpu",
            depth=8,
            ids=lambda it: {rows: it},
            custom_model_fwd=lambda it: (rows(it) + dense, None),
        )
        batches, steps = (IDS.clone() for _ in range(7)), 1
        pipeline.progress(batches)
        client.flush(PATIENCE_S)
        cluster.nodes[0].pause()
        while steps < 7:
            try:
                pipeline.progress(batches)
                steps += 1
            except embedps.ShardUnavailable:
                cluster.nodes[0].resume()
        assert (saved(client, rows), dense.item()) == (-7, -7)


def test_dense_layers_that_have_stepped_are_not_repeated(client: embedps.Client, name: str) -> None:
    rows, dense = Embedding(sums(client, name)), nn.Parameter(torch.zeros(1))
    optimizer = Chain(SGD([dense], 1), SGD(rows.parameters(), 1))
    pipeline = TrainPipeline(
        rows,
        optimizer,
        "cpu",
        ids=lambda it: {rows: it},
        custom_model_fwd=lambda it: (rows(it) + dense, None),
    )
    with optimizer.parts[1].register_step_pre_hook(refuse), pytest.raises(FloatingPointError):
        pipeline.progress(batches := iter([IDS]))
    with pytest.raises(RuntimeError, match="cannot be repeated"):
        pipeline.progress(batches)
    assert (saved(client, rows), dense.item()) == (0, -1)
