"""What is not on a stand-in's lists raises, also in compiled code, and a declared step pushes once."""

import copy
import json
import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster, eventually

pytest.importorskip("torch")

import torch
from torch import Tensor, nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.optim import SGD

from embedps.torch import Embedding, EmbeddingCollection, attach
from test_torch_optimizers import Custom
from torch_loops import IDS, on_two_ranks, paused, row, saved, step, sums
from torch_loops import counter as counter

USES: dict[str, Callable[[Any], Any]] = {
    "a value": lambda p: p.grad.mul_(p.detach().norm()),
    "a write": lambda p: p.data.add_(1),
    "noise": lambda p: p.grad.add_(1),
    "a mean": lambda p: p.grad.mean() * 2,
    "a penalty": lambda p: (p * p).sum(),
    "listed: clipping": lambda p: nn.utils.clip_grad_norm_([p], 1.0),
    "listed: the width": lambda p: p.grad.div_(5 * p.shape[-1] * (p.ndim - 1)),
    "listed: the largest": lambda p: p.grad.div_(p.grad.abs().max()),
}


@pytest.mark.parametrize("use", USES)
def test_the_lists_hold_in_compiled_code(counter: Embedding, use: str) -> None:
    torch.compiler.reset()
    optimizer = SGD(counter.parameters(), 1.0)
    (5 * counter(IDS)).backward()
    compiled = torch.compile(lambda: [USES[use](it) for it in counter.parameters()], backend="aot_eager")
    if "listed" in use:
        compiled()
        optimizer.step()
        assert row(counter) == pytest.approx(-1)
    else:
        with pytest.raises(RuntimeError, match="stand_in"):
            compiled()


@pytest.mark.filterwarnings("ignore")
def test_no_method_of_a_gradient_answers_otherwise_than_in_pytorch(counter: Embedding) -> None:
    """For each that takes no argument and gives a number. Row 9 has no gradient."""
    plain, ids, answered = nn.Embedding(10, 1), torch.tensor([3, 7, 8]), set()
    optimizer = SGD(counter.parameters(), 1.0)
    for method in (it for it in dir(Tensor) if not it.startswith("_")):
        optimizer.zero_grad()
        plain.zero_grad()
        for module in plain, counter:
            module(ids).backward(torch.tensor([[3.0], [4.0], [12.0]]))
        try:
            found = getattr(counter.stand_in.grad, method)()
            expected = getattr(plain.weight.grad, method)()
        except (RuntimeError, TypeError, AttributeError):
            continue
        if type(expected) is Tensor and expected.numel() == 1:
            torch.testing.assert_close(found, expected)
            answered.add(method)
        elif type(found) is Tensor:
            assert method in ("isfinite", "isinf", "isnan")
    assert answered >= {"norm", "sum", "max", "min"}


def test_the_tests_of_a_gradient_count_its_values(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    counter(torch.arange(4)).backward(torch.tensor([[torch.nan], [torch.nan], [torch.inf], [1]]))
    grad = counter.stand_in.grad
    assert (grad.isnan().sum(), grad.isinf().sum()) == (2, 1) and grad.isfinite().any()
    optimizer.zero_grad()


def test_a_view_of_a_gradient_is_not_read_after_a_change(counter: Embedding) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    (5 * counter(IDS)).backward()
    view, copied = counter.stand_in.grad.view(-1), counter.stand_in.grad.clone()
    nn.utils.clip_grad_norm_(counter.parameters(), 1.0)
    assert copied.norm() == 5
    with pytest.raises(RuntimeError, match="have changed"):
        view.norm()
    optimizer.zero_grad()


FORMULAS: dict[str, Callable[[Any], Any]] = {
    "numel": lambda it: it.numel(),
    "a root": lambda it: math.sqrt(it.numel()),
    "a fraction": lambda it: it.numel() * 0.5,
}


@pytest.mark.parametrize("formula", FORMULAS)
@pytest.mark.parametrize("use", [lambda it, factor: it.grad.div_(factor), nn.utils.clip_grad_norm_])
def test_a_factor_from_the_size_before_the_pass_is_refused(
    counter: Embedding, formula: str, use: Any
) -> None:
    optimizer, factor = SGD(counter.parameters(), 1.0), FORMULAS[formula](counter.stand_in)
    (5 * counter(IDS)).backward()
    if formula == "numel" and use is nn.utils.clip_grad_norm_:
        factor = float(factor)
    for refused in lambda: use(counter.stand_in, factor), optimizer.step:
        with pytest.raises(RuntimeError, match="no number of rows"):
            refused()
    assert row(counter) == 0


@pytest.mark.parametrize(
    "formula",
    [lambda it: it.shape[0] ** 0.5, lambda it: 1 / it.size(0), lambda it: it.grad.norm() / it.grad.numel()],
)
def test_no_mean_or_root_is_taken_with_a_size_that_is_unknown(counter: Embedding, formula: Any) -> None:
    optimizer = SGD(counter.parameters(), 1.0)
    counter(IDS).backward()
    for refused in lambda: formula(counter.stand_in), optimizer.step:
        with pytest.raises(RuntimeError, match="no number of rows"):
            refused()
    assert row(counter) == 0


def test_a_count_of_the_parameters_does_not_hinder_scaling(counter: Embedding) -> None:
    optimizer, sizes = SGD(counter.parameters(), 1.0), [it.numel() for it in counter.parameters()]
    assert f"{sum(sizes) / 1e6:.1f}M {sizes[0]:,} {json.dumps(sizes)}" == "0.0M 1 [1]"
    counter(IDS).backward()
    counter.stand_in.grad /= 4
    optimizer.step()
    assert row(counter) == -0.25


def test_a_list_of_one_does_not_clip_the_tables_of_a_collection_together(
    client: embedps.Client, name: str
) -> None:
    both = EmbeddingCollection({key: sums(client, name + key) for key in "ab"})
    optimizer = SGD(both.parameters(), 1.0)
    sum(both({"a": IDS, "b": IDS}).values()).backward()
    for refused in lambda: nn.utils.clip_grad_norm_([both.stand_in], 1.0), optimizer.step:
        with pytest.raises(RuntimeError, match="each table by itself"):
            refused()


def test_a_copy_of_the_weights_cannot_be_evaluated(counter: Embedding) -> None:
    for weights in copy.deepcopy(dict(counter.named_parameters())), {"stand_in": nn.Parameter(torch.ones(1))}:
        with pytest.raises(TypeError, match="functional_call"), torch.no_grad():
            torch.func.functional_call(counter, weights, IDS)
    step(SGD(counter.parameters(), 1.0), counter)
    assert row(counter) == -1


def test_the_bytes_that_a_module_pulls_are_counted(client: embedps.Client, name: str) -> None:
    module, before = Embedding(sums(client, name, 64)), client.stats()["bytes_received"]
    module(torch.arange(20_000))
    assert client.stats()["bytes_received"] - before >= 20_000 * 64 * 4


def test_a_declared_step_that_raises_in_an_outage_can_be_repeated(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1, writer="w") as client:
        module, steps = Embedding(sums(client, "t"), timeout=1), []
        optimizer = attach(
            Custom(module.parameters(), lambda it, *_: steps.append(it.sub_(it.grad))), plain=True
        )
        module(IDS).backward()
        with paused(cluster), pytest.raises(embedps.ShardUnavailable):
            # One push is unacknowledged, and the next waits in the background.
            for number in range(3):
                with client.batch(number):
                    optimizer.step()
        assert (number, len(steps)) == (2, 2)
        with client.batch(2):
            optimizer.step()
        assert (saved(client, module), len(steps)) == (-3, 3)


@pytest.mark.parametrize("way", ["by zeros", "by None"])
def test_a_gradient_that_a_declared_step_has_cleared_is_not_pushed_again(
    counter: Embedding, way: str
) -> None:
    optimizer = Custom(counter.parameters(), lambda *_: optimizer.zero_grad(set_to_none="None" in way))
    attach(optimizer, plain=True)
    for nth in range(2):
        counter(IDS).backward()
        if nth and "zeros" in way:
            with pytest.raises(RuntimeError, match="zero_grad"):
                optimizer.step()
        else:
            optimizer.step()
    assert row(counter) == (-1 if "zeros" in way else -2)


def _train_in_buckets(rank: int, address: str, name: str) -> None:
    with embedps.connect(address) as client:
        model = nn.Sequential(Embedding(client.table(name)))
        parallel = nn.parallel.DistributedDataParallel(model)
        optimizer = ZeroRedundancyOptimizer(model.parameters(), SGD, lr=1.0, parameters_as_bucket_view=True)
        step(optimizer, parallel)
        with parallel.join():
            for _ in range(1 + rank):
                optimizer.zero_grad()
                parallel(IDS).backward()
        with pytest.raises(RuntimeError, match="stand_in"):
            model[0].stand_in.data.clamp_(-1, 1)


def test_zero_and_a_join_leave_the_stand_in_closed(
    cluster: Cluster, counter: Embedding, name: str, tmp_path: Path
) -> None:
    on_two_ranks(_train_in_buckets, tmp_path, cluster.address, name)
    eventually(lambda: row(counter) == -1, "the workers' pushes")
