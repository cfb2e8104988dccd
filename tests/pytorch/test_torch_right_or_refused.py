"""Ordinary training code never gives another result than with PyTorch's own modules in silence.

Each loop runs on `nn.Embedding` and then on ours. It must end alike or raise, and a control must end alike.
"""

import copy
from collections.abc import Callable
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.optim import SGD

from embedps.torch import Embedding, EmbeddingCollection
from torch_loops import REFUSALS

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
ROWS, DIM, LR = 100, 4, 0.1


class Model(nn.Module):
    def __init__(self, rows: nn.Module) -> None:
        super().__init__()
        self.rows, self.bias = rows, nn.Parameter(torch.zeros(1))

    def forward(self, ids: Tensor | None = None) -> Tensor:
        return (
            self.rows(torch.arange(ROWS) if ids is None else ids) + self.bias / 400 - 1
        ).square().sum() / 2


def new_table(client: embedps.Client, name: str) -> embedps.Table:
    return client.table(name, DIM, optimizer=embedps.SGD(LR), init=embedps.Normal(0, 0.1))


def rows_of(client: embedps.Client, table: embedps.Table) -> Tensor:
    client.flush(PATIENCE_S)
    return torch.from_numpy(table.pull(range(ROWS), PATIENCE_S))


def compare(client: embedps.Client, name: str, way: str, loop: Callable[[Any], Any]) -> None:
    """What the loop returns must agree too."""
    table = new_table(client, name)
    plain, ours = nn.Embedding.from_pretrained(rows_of(client, table), freeze=False), Embedding(table)
    ours.register_forward_pre_hook(lambda *_: client.flush(PATIENCE_S))
    expected = loop(Model(plain))
    try:
        found = loop(Model(ours))
    except REFUSALS as error:
        assert way != "control" and ("stand_in" in str(error) or "keep_rows" in str(error)), error
        return
    torch.testing.assert_close(
        [found, rows_of(client, table)], [expected, plain.weight.data], rtol=1e-3, atol=1e-5
    )


def step(model: Any, between: Callable[[], Any] = lambda: None) -> None:
    optimizer = SGD(model.parameters(), LR)
    optimizer.zero_grad()
    model().backward()
    between()
    optimizer.step()


@pytest.mark.parametrize("way", ["control", "strict=False"])
def test_a_best_model_comes_back_whole(client: embedps.Client, name: str, way: str) -> None:
    def loop(model: Any) -> None:
        best = copy.deepcopy(model.state_dict())
        step(model)
        if way != "control":
            model.load_state_dict(best, strict=False)

    compare(client, name, way, loop)


@pytest.mark.parametrize("way", ["control", "the largest"])
def test_only_a_spike_is_skipped(client: embedps.Client, name: str, way: str) -> None:
    def loop(model: Any) -> None:
        optimizer, size = SGD(model.parameters(), LR), torch.inf
        model().backward()
        sizes = [it.grad.norm(size) if way == "control" else it.grad.abs().max() for it in model.parameters()]
        if max(sizes) < 5:
            optimizer.step()

    compare(client, name, way, loop)


@pytest.mark.parametrize("way", ["control", "in the optimizer"])
def test_a_custom_optimizer_clips_the_rows(client: embedps.Client, name: str, way: str) -> None:
    class Clipping(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self) -> None:
            for parameter in self.param_groups[0]["params"]:
                parameter.sub_(parameter.grad.clamp(-0.01, 0.01), alpha=LR)

    def loop(model: Any) -> None:
        if way == "control":
            return step(model, lambda: nn.utils.clip_grad_value_(model.parameters(), 0.01))
        optimizer = Clipping(model.parameters(), {"lr": LR})
        model().backward()
        optimizer.step()

    compare(client, name, way, loop)


@pytest.mark.parametrize("way", ["control", "autograd.grad"])
def test_a_loss_is_weighted_by_its_whole_gradient(client: embedps.Client, name: str, way: str) -> None:
    def loop(model: Any) -> None:
        optimizer, loss = SGD(model.parameters(), LR), model()
        if way == "control":
            loss.backward(retain_graph=True)
            grads = [it.grad for it in model.parameters()]
        else:
            grads = torch.autograd.grad(loss, list(model.parameters()), retain_graph=True)
        norm = nn.utils.get_total_norm(grads)
        optimizer.zero_grad()
        (loss / norm).backward()
        optimizer.step()

    compare(client, name, way, loop)


@pytest.mark.parametrize("way", ["control", "relative"])
def test_a_limit_from_before_the_pass_is_that_of_the_rows(
    client: embedps.Client, name: str, way: str
) -> None:
    def loop(model: Any) -> None:
        limits = {it: 0.2 if way == "control" else 0.1 * it.detach().norm() for it in model.parameters()}
        step(model, lambda: [nn.utils.clip_grad_norm_(it, limit) for it, limit in limits.items()])

    compare(client, name, way, loop)


@pytest.mark.parametrize("way", ["control", "an average"])
def test_an_average_of_the_weights_has_the_rows(client: embedps.Client, name: str, way: str) -> None:
    def loop(model: Any) -> Tensor:
        weights = dict(model.named_parameters())
        used = weights if way == "control" else {key: it.detach().clone() for key, it in weights.items()}
        step(model)
        with torch.no_grad():
            for key, it in used.items() if used is not weights else ():
                it.lerp_(weights[key], 0.1)
            return torch.func.functional_call(model, used, ())

    compare(client, name, way, loop)


@pytest.mark.parametrize("way", ["control", "a hook", "the weights' norm", "a cosine"])
def test_a_logged_number_is_true(client: embedps.Client, name: str, way: str) -> None:
    def loop(model: Any) -> list[Tensor]:
        (rows,), seen, grads = model.rows.parameters(), [], []
        if way == "a hook":
            rows.register_hook(lambda it: seen.append(it.norm()))
        optimizer = SGD(model.parameters(), LR)
        for sign in 1, -1:
            optimizer.zero_grad()
            (sign * model()).backward()
            grads.append(rows.grad.flatten().clone())
        if way == "a cosine":
            seen.append(torch.cosine_similarity(*grads, 0))
        return seen or [rows.detach().norm() if "weights" in way else rows.grad.norm()]

    compare(client, name, way, loop)


@pytest.mark.parametrize("way", ["control", "each parameter"])
def test_each_table_of_a_collection_is_clipped_by_itself(client: embedps.Client, name: str, way: str) -> None:
    tables = {key: new_table(client, name + key) for key in "ab"}
    plain = [nn.Embedding.from_pretrained(rows_of(client, it), freeze=False) for it in tables.values()]
    ours, ids = EmbeddingCollection(tables), torch.arange(ROWS)

    def train(model: nn.Module, outputs: Any) -> None:
        optimizer = SGD(model.parameters(), LR)
        sum(weight * it.sum() for weight, it in zip((100, 0.01), outputs, strict=True)).backward()
        for given in [model.parameters()] if way == "control" else model.parameters():
            nn.utils.clip_grad_norm_(given, 1.0)
        optimizer.step()

    train(nn.ModuleList(plain), [it(ids) for it in plain])
    try:
        train(ours, ours(dict.fromkeys(tables, ids)).values())
    except REFUSALS:
        assert way != "control"
        return
    torch.testing.assert_close(
        [rows_of(client, it) for it in tables.values()], [it.weight.data for it in plain]
    )


@pytest.mark.parametrize("way", ["control", "create_graph"])
def test_a_penalty_on_the_gradients_reaches_the_rows(client: embedps.Client, name: str, way: str) -> None:
    def loop(model: Any) -> None:
        optimizer = SGD(model.parameters(), LR)
        model().backward(create_graph=way != "control")
        if way != "control":
            sum(it.grad.norm() ** 2 for it in model.parameters()).backward()
        optimizer.step()

    compare(client, name, way, loop)
