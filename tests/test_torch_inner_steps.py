"""The inner steps of a wrapping optimizer move the rows as they move PyTorch's own."""

from collections.abc import Callable
from contextlib import suppress
from threading import Event
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster

pytest.importorskip("torch")

import torch
from torch import nn
from torch.optim import SGD

from embedps.torch import Embedding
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


def test_an_inner_step_counts_though_the_next_for_its_table_raises(cluster: Cluster, name: str) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
        optimizer = InTurn(towers := [Embedding(sums(client, name)) for _ in range(2)])
        hook = optimizer.parts[1].register_step_pre_hook(refuse)
        for number in range(2):
            optimizer.zero_grad()
            (towers[0](IDS) + towers[1](IDS)).sum().backward()
            with client.batch(number), suppress(FloatingPointError):
                optimizer.step()
            hook.remove()
        assert saved(client, towers[0]) == -3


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
