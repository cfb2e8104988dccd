"""Random training loops, which mix many habits, train as in plain PyTorch.

A seed gives one loop, which runs on a model with `nn.Embedding` and then on one with ours. Their rows, dense
weights, norms and loss scales must agree. EMBEDPS_LOOPS sets how many seeds run.
"""

import os
import random
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster
from load import STALENESS_S
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch import Tensor, distributed, nn
from torch.utils.checkpoint import checkpoint

from embedps.torch import Embedding, attach
from test_torch import DIM, LR, ROWS, new_table, rows_of
from test_torch import device as device
from torch_loops import on_two_ranks

LOOPS = int(os.environ.get("EMBEDPS_LOOPS", "120"))
STEPS = 6
OPTIMIZERS: list[dict[str, Any]] = [
    {},
    {"foreach": True, "momentum": 0.5, "nesterov": True},
    {"foreach": False, "momentum": 0.5, "weight_decay": 0.1},
    {"fused": True},
    {"maximize": True},
]


class Model(nn.Module):
    def __init__(self, lookups: list[nn.Module], device: str) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.lookups, self.top = nn.ModuleList(lookups), nn.Linear(DIM, 1)
        self.to(device)

    def forward(self, uses: list[tuple[int, list[int], bool | None]]) -> Tensor:
        """Each use is a module, its IDs, and whether the checkpoint after it is reentrant, if it has one."""
        total = self.top.bias.new_ones(DIM)
        for nth, ids, is_reentrant in uses:
            rows = self.lookups[nth](torch.tensor(ids, dtype=torch.int64, device=total.device))
            if is_reentrant is not None:
                rows = checkpoint(torch.sin, rows, use_reentrant=is_reentrant)
            total = total + rows.sum(0)
        return self.top(total.tanh()).sum()


class Clipping(torch.optim.Optimizer):
    """A wrapper with hooks of its own, as TorchRec has."""

    def __init__(self, inner: torch.optim.Optimizer) -> None:
        super().__init__(inner.param_groups, {})
        self.inner = [("only", inner)]

    def step(self, closure: Any = None) -> None:
        nn.utils.clip_grad_norm_([it for group in self.param_groups for it in group["params"]], 0.7)
        self.inner[0][1].step(closure)


class Wary(torch.optim.SGD):
    """A subclass that damps the gradients, and leaves out every third step."""

    calls = 0

    def step(self, closure: Any = None) -> None:
        if closure is not None:
            closure()
        self.calls += 1
        for group in self.param_groups:
            for parameter in group["params"]:
                if parameter.grad is not None:
                    parameter.grad.mul_(0.5)
        if self.calls % 3:
            super().step()


def new_optimizer(kind: Any, model: Model, options: dict[str, Any]) -> Any:
    """Plain rows get a group with the optimizer that our tables have."""
    if isinstance(model.lookups[0], Embedding):
        return kind(model.parameters(), LR, **options)
    rows = {"params": model.lookups.parameters(), "momentum": 0, "nesterov": False, "weight_decay": 0}
    return kind([rows, {"params": model.top.parameters()}], LR, **options)


def clear(dice: random.Random, model: Model, optimizer: Any) -> None:
    if (way := dice.randrange(5)) < 4:
        (model if way % 2 else optimizer).zero_grad(set_to_none=way < 2)
        return
    for parameter in model.parameters():
        if parameter.grad is not None:
            parameter.grad.data.zero_()


def change(dice: random.Random, model: Model, is_whole: bool, can_clamp: bool) -> list[Tensor]:
    """Does something to the gradients, and returns the norm if it takes one."""
    grads = [it.grad for it in model.parameters() if it.grad is not None]
    way, limit, foreach = dice.randrange(8), dice.choice([0.05, 1.0, 100.0]), dice.choice([None, False])
    order = dice.choice([2, 2, 1, 3, torch.inf])
    if way < 3:
        return [nn.utils.clip_grad_norm_(model.parameters(), limit, order, foreach=foreach)]
    if way == 3 and can_clamp and grads:
        nn.utils.clip_grad_value_(model.parameters(), limit, foreach)
    if way == 4 and is_whole:
        norm = torch.tensor(sum(it.data.norm(2).item() ** 2 for it in grads) ** 0.5)
        for grad in grads:
            grad.detach().mul_(limit / max(limit, norm.item()))
        return [norm]
    if way == 5:
        for parameter in model.parameters():
            if parameter.grad is not None:
                parameter.grad /= 3
    if way == 6:
        model.to(model.top.bias.device, torch.float32)
    return []


def draw_uses(
    dice: random.Random, checkpoints: list[bool | None]
) -> list[tuple[int, list[int], bool | None]]:
    return [
        (dice.randrange(3), dice.choices(range(ROWS), k=dice.randrange(5)), dice.choice(checkpoints))
        for _ in range(dice.randrange(4))
    ]


def train(
    seed: int, model: Model, is_shared: bool, settle: Callable[[], None], workers: int = 1
) -> list[Any]:
    """With several `workers`, ours takes its rank's batches, and the plain model takes those of all."""
    dice, is_ours = random.Random(seed), isinstance(model.lookups[0], Embedding)
    options, kind = dice.choice(OPTIMIZERS), dice.choice([torch.optim.SGD, torch.optim.SGD, Wary])
    optimizers: list[Any] = [new_optimizer(kind, model, options) for _ in range(dice.choice([1, 1, 2]))]
    schedulers = [torch.optim.lr_scheduler.ExponentialLR(it, 0.8) for it in optimizers[: dice.randrange(3)]]
    if is_wrapped := "fused" not in options and dice.random() < 0.25:
        optimizers[0] = Clipping(optimizers[0])
    for optimizer in optimizers[: dice.choice([0, 0, 1, 2])]:
        if is_ours:
            attach(optimizer)
    has_scaler, has_views = dice.random() < 0.5, dice.random() < 0.5
    scaler = torch.amp.GradScaler(model.top.bias.device.type, growth_interval=2, enabled=has_scaler)
    parallel = None
    if is_ours and workers > 1:
        parallel = nn.parallel.DistributedDataParallel(
            model, find_unused_parameters=True, gradient_as_bucket_view=has_views
        )
    seen: list[Any] = []

    def compute(optimizer: Any) -> None:
        passes = dice.randint(1, 3)
        for nth in range(passes):
            checkpoints: list[bool | None] = [None, None, False, True] if workers == 1 else [None]
            batches = [(draw_uses(dice, checkpoints), dice.random() < 0.07) for _ in range(workers)]
            is_kept = parallel is not None and nth < passes - 1
            with parallel.no_sync() if is_kept else nullcontext():  # type: ignore[union-attr]
                for uses, overflows in batches if parallel is None else [batches[distributed.get_rank()]]:
                    loss = model(uses) / workers if parallel is None else parallel(uses)
                    scaler.scale(loss * (torch.inf if overflows and has_scaler else 1)).backward()
        changes = dice.randrange(3)
        if changes:
            scaler.unscale_(optimizer)
        for _ in range(changes):
            norms = change(dice, model, workers == 1, workers == 1 and not is_shared)
            seen.extend(norm.cpu() if norm.isfinite() else torch.tensor(-1.0) for norm in norms)

    for _ in range(STEPS):
        optimizer, way = dice.choice(optimizers), dice.randrange(8)
        model.train(dice.random() < 0.8)
        if way == 0 and not has_scaler and not is_wrapped:
            optimizer.step(lambda: compute(optimizer))  # noqa: B023
        else:
            compute(optimizer)
            if way != 1 or has_scaler:
                scaler.step(optimizer)
            if way == 2 and not has_scaler:
                optimizers[-1].step()
        scaler.update()
        for scheduler in schedulers:
            scheduler.step()
        if has_scaler or dice.random() < 0.85:
            clear(dice, model, optimizer)
        seen.append(scaler.get_scale())
        settle()
    return [*seen, *(it.detach().cpu() for it in model.top.parameters())]


def compare(seed: int, client: embedps.Client, name: str, device: str, workers: int = 1) -> None:
    def settle() -> None:
        client.flush(PATIENCE_S)
        if workers > 1:
            distributed.barrier()
            elapse(1.1 * STALENESS_S, "the bound on a pull's staleness")

    is_shared = seed % 2 == 0
    tables = [new_table(client, f"{name}-{seed}-{nth}") for nth in (0, 1, 0 if is_shared else 2)]
    plain = {it.name: nn.Embedding.from_pretrained(rows_of(it), freeze=False) for it in tables}
    expected = train(seed, Model([plain[it.name] for it in tables], device), is_shared, lambda: None, workers)
    settle()
    model = Model([Embedding(it, gradient_scale=None if seed % 3 else 1 / workers) for it in tables], device)
    found = train(seed, model, is_shared, settle, workers)
    for table in tables:
        expected.append(plain[table.name].weight.detach().cpu())
        found.append(rows_of(table))
    torch.testing.assert_close(found, expected, rtol=2e-3, atol=2e-4, msg=lambda it: f"seed {seed}: {it}")
    if workers == 1:
        for table_name in plain:
            client.drop_table(table_name)


@pytest.mark.filterwarnings("error::UserWarning:embedps", "ignore:.*lr_scheduler.step")
@pytest.mark.parametrize("part", range(4))
def test_random_loops_train_as_plain_pytorch_does(
    client: embedps.Client, name: str, device: str, part: int
) -> None:
    for seed in range(part * LOOPS // 4, (part + 1) * LOOPS // 4):
        compare(seed, client, name, device)


def _compare_on_a_rank(_: int, address: str, name: str) -> None:
    with embedps.connect(address) as client:
        for seed in range(LOOPS // 12):
            compare(seed, client, name, "cpu", workers=2)


def test_random_loops_of_two_workers_train_as_one_process_does(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    on_two_ranks(_compare_on_a_rank, tmp_path, cluster.address, name)
