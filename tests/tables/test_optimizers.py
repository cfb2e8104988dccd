"""The servers' optimizers against outside implementations, and the changing of the learning rate."""

from collections.abc import Callable, Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import embedps
from cluster import Cluster, eventually

ROWS, DIM, STEPS = 12, 20, 40
IDS = np.arange(ROWS)
ONES = np.ones((1, 2), np.float32)
Floats = NDArray[np.float32]


def train(table: embedps.Table) -> Iterator[tuple[NDArray[np.int64], Floats]]:
    """Pushes to a few rows at each step, so that rows count different steps, and yields what it pushed."""
    random, acks = np.random.default_rng(0), []
    for _ in range(STEPS):
        ids = random.choice(IDS, 5, replace=False)
        gradients = random.standard_normal((5, DIM), dtype=np.float32)
        acks.append(table.push(ids, gradients))
        yield ids, gradients
    for ack in acks:
        ack.result()


def create(client: embedps.Client, name: str, optimizer: embedps.Optimizer) -> embedps.Table:
    return client.table(name, DIM, optimizer=optimizer, init=embedps.Normal())


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [
        (
            embedps.SGD(0.1, weight_decay=0.05, max_gradient=0.7),
            lambda o, p: o.SGD(p, 0.1, weight_decay=0.05),
        ),
        (embedps.Adagrad(0.1), lambda o, p: o.Adagrad(p, 0.1)),
        (
            embedps.Adagrad(0.1, 0.01, weight_decay=0.05),
            lambda o, p: o.Adagrad(p, 0.1, eps=0.01, weight_decay=0.05),
        ),
        # RMSprop keeps 1 - alpha times the same sum, and the root of that is 0.2.
        (embedps.Adagrad(0.1, 0.01, decay=0.96), lambda o, p: o.RMSprop(p, 0.02, alpha=0.96, eps=0.002)),
        (
            embedps.Adagrad(0.1, initial_accumulator_value=2.5),
            lambda o, p: o.Adagrad(p, 0.1, initial_accumulator_value=2.5),
        ),
        (embedps.SGD(0.1, decoupled_weight_decay=0.3), lambda o, p: o.SGD(p, 0.1, weight_decay=0.3)),
        (embedps.Adam(0.1, decoupled_weight_decay=0.3), lambda o, p: o.AdamW(p, 0.1, weight_decay=0.3)),
        (embedps.Adam(0.1), lambda o, p: o.Adam(p, 0.1)),
        (
            embedps.Adam(0.1, 0.5, 0.8, 0.01, weight_decay=0.05, max_gradient=0.7),
            lambda o, p: o.Adam(p, 0.1, (0.5, 0.8), 0.01, weight_decay=0.05),
        ),
    ],
    ids=lambda it: repr(it) if isinstance(it, embedps.Optimizer) else "",
)
def test_it_matches_torch_with_a_parameter_for_each_row_and_a_falling_rate(
    client: embedps.Client, name: str, ours: embedps.Optimizer, theirs: Callable[[Any, Any], Any]
) -> None:
    torch = pytest.importorskip("torch")
    table = create(client, name, ours)
    assert table.optimizer == ours
    rows = [torch.nn.Parameter(torch.tensor(row)) for row in table.pull(IDS)]
    optimizer = theirs(torch.optim, rows)
    for step, (ids, gradients) in enumerate(train(table)):
        optimizer.zero_grad()
        for id, gradient in zip(ids, gradients, strict=True):
            rows[id].grad = torch.tensor(gradient)
        torch.nn.utils.clip_grad_value_(rows, ours.max_gradient)
        optimizer.step()
        if step % 16 == 15:
            table.set_lr(table.lr / 2)
            optimizer.param_groups[0]["lr"] /= 2
    np.testing.assert_allclose(table.pull(IDS), torch.stack(rows).detach().numpy(), atol=2e-5)


@pytest.mark.parametrize(("weight_decay", "max_gradient"), [(0.0, np.inf), (0.05, np.inf), (0.0, 0.7)])
def test_rowwise_adagrad_matches_fbgemm(
    client: embedps.Client, name: str, weight_decay: float, max_gradient: float
) -> None:
    torch = pytest.importorskip("torch")
    fbgemm = pytest.importorskip("fbgemm_gpu.split_table_batched_embeddings_ops_training")
    table = create(
        client, name, embedps.RowwiseAdagrad(0.1, 0.01, weight_decay=weight_decay, max_gradient=max_gradient)
    )
    theirs = fbgemm.SplitTableBatchedEmbeddingBagsCodegen(
        [(ROWS, DIM, fbgemm.EmbeddingLocation.HOST, fbgemm.ComputeDevice.CPU)],
        optimizer=fbgemm.OptimType.EXACT_ROWWISE_ADAGRAD,
        learning_rate=0.1,
        eps=0.01,
        gradient_clipping=max_gradient < np.inf,
        max_gradient=min(max_gradient, 1.0),
    )
    (weights,) = theirs.split_embedding_weights()
    weights.copy_(torch.tensor(table.pull(IDS)))
    for ids, gradients in train(table):
        # On a CPU, FBGEMM ignores its own `weight_decay`.
        decayed = torch.tensor(gradients) + weight_decay * weights[ids]
        theirs(torch.tensor(ids), torch.arange(len(ids) + 1)).backward(decayed)
    np.testing.assert_allclose(table.pull(IDS), weights.numpy(), atol=2e-5)


def test_rowwise_adagrad_has_fbgemms_decoupled_decay_and_starts_anew_from_its_accumulator(
    client: embedps.Client, name: str
) -> None:
    torch = pytest.importorskip("torch")
    fbgemm = pytest.importorskip("fbgemm_gpu.split_table_batched_embeddings_ops_training")
    ours = embedps.RowwiseAdagrad(0.1, 0.01, decoupled_weight_decay=0.3, initial_accumulator_value=2.5)
    table = create(client, name, ours)
    theirs = fbgemm.SplitTableBatchedEmbeddingBagsCodegen(
        [(ROWS, DIM, fbgemm.EmbeddingLocation.HOST, fbgemm.ComputeDevice.CPU)],
        optimizer=fbgemm.OptimType.EXACT_ROWWISE_ADAGRAD,
        learning_rate=0.1,
        eps=0.01,
    )
    (weights,), ((squares,),) = theirs.split_embedding_weights(), theirs.split_optimizer_states()
    weights.copy_(torch.tensor(table.pull(IDS)))
    for _ in ("new rows", "assigned rows"):
        squares.fill_(2.5)
        for ids, gradients in train(table):
            # What FBGEMM's `DECOUPLE` does on a GPU. On a CPU it does nothing.
            weights[ids] *= 1 - 0.1 * 0.3
            theirs(torch.tensor(ids), torch.arange(len(ids) + 1)).backward(torch.tensor(gradients))
        np.testing.assert_allclose(table.pull(IDS), weights.numpy(), atol=2e-5)
        table.assign(IDS, weights.numpy()).result()


@pytest.mark.parametrize(("kind", "fits"), [("AdamW", True), ("Adam", False)])
def test_adamw_in_backward_stands_for_decoupled_decay(
    client: embedps.Client, name: str, kind: str, fits: bool
) -> None:
    torch = pytest.importorskip("torch")
    from torch.distributed.optim import _apply_optimizer_in_backward

    from embedps.torch import Embedding

    table = create(client, name, embedps.Adam(0.5, decoupled_weight_decay=0.2))
    module, before = Embedding(table), table.pull(IDS)
    _apply_optimizer_in_backward(
        getattr(torch.optim, kind), module.parameters(), {"lr": 0.5, "weight_decay": 0.2}
    )
    with nullcontext() if fits else pytest.raises(ValueError, match="give the table that optimizer"):
        module(torch.tensor(IDS)).sum().backward()
    client.flush()
    np.testing.assert_allclose(table.pull(IDS), 0.9 * before - 0.5 if fits else before, atol=1e-5)


@pytest.mark.parametrize(
    ("optimizer", "rule"),
    [
        (embedps.Adam(0.1, decoupled_weight_decay=-1), "decoupled_weight_decay must be"),
        (embedps.FTRL(0.1, decoupled_weight_decay=1), "use its l2"),
        (embedps.Adagrad(0.1, initial_accumulator_value=np.nan), "initial_accumulator_value must be"),
    ],
    ids=repr,
)
def test_constants_without_a_meaning_are_refused(
    client: embedps.Client, optimizer: embedps.Optimizer, rule: str
) -> None:
    with pytest.raises(ValueError, match=rule):
        create(client, "meaningless", optimizer)


def test_ftrl_follows_its_paper_and_leaves_exact_zeros(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    """Algorithm 1 of "Ad Click Prediction: a View from the Trenches", in double precision."""
    alpha, beta, l1, l2 = 0.3, 0.5, 1.5, 0.2
    table = client.table(name, DIM, optimizer=embedps.FTRL(alpha, beta, l1, l2))
    z, n = np.zeros((2, ROWS, DIM))

    def weights() -> Any:
        return np.where(abs(z) <= l1, 0, -(z - np.sign(z) * l1) / ((beta + np.sqrt(n)) / alpha + l2))

    for ids, g in train(table):
        sigma = (np.sqrt(n[ids] + g * g) - np.sqrt(n[ids])) / alpha
        z[ids] += g - sigma * weights()[ids]
        n[ids] += g * g
    np.testing.assert_allclose(table.pull(IDS), weights(), atol=2e-5)
    assert np.array_equal(table.pull(IDS) == 0, weights() == 0) and 0.1 < (weights() == 0).mean() < 0.9
    cluster.verify()


@pytest.mark.parametrize("storage", ["float32", "float16"])
@pytest.mark.parametrize("way", ["init", "assign", "load", "from Adagrad", "from another FTRL", "set_lr"])
def test_ftrl_takes_its_next_step_from_the_weights_that_a_row_has(
    cluster: Cluster, client: embedps.Client, name: str, tmp_path: Path, way: str, storage: Any
) -> None:
    optimizer = embedps.FTRL(0.3, beta=0.5, l1=0.1, l2=0.2)
    table = client.table(name, DIM, optimizer=optimizer, init=embedps.Normal(), storage=storage)
    if way != "init":
        list(train(table))
    if way == "assign":
        table.assign(IDS, table.pull(IDS)).result()
    elif way == "load":
        table.load(np.linspace(-3, 3, ROWS * DIM).reshape(ROWS, DIM))
    elif way == "set_lr":
        table.set_lr(0.01)
    elif way != "init":
        old = create(client, f"{name}-old", embedps.Adagrad(0.1) if "Adagrad" in way else embedps.FTRL(2.0))
        list(train(old))
        cluster.run("export", old.name, str(tmp_path))
        cluster.run("import", str(tmp_path), "--table", name)
    # Its acknowledgement makes this client's pulls see the import.
    table.delete(np.arange(ROWS, 1000)).result()

    before = table.pull(IDS)
    table.push(IDS, np.full((ROWS, DIM), 1e-6, np.float32)).result()
    assert abs(before).mean() > 0.1
    np.testing.assert_allclose(
        table.pull(IDS), before, rtol=1e-5 if storage == "float32" else 2e-3, atol=1e-5
    )
    table.push(IDS, np.sign(before)).result()
    assert (table.pull(IDS) * np.sign(before)).sum() < abs(before).sum() - 0.1, "it no longer trains"


def test_a_new_rate_reaches_other_workers_and_the_first_definition_still_opens_the_table(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    table = client.table(name, 2, optimizer=embedps.SGD(lr=1.0))
    with cluster.connect() as other:
        theirs = other.table(name)
        table.push([1], ONES)
        table.set_lr(0.25)
        table.push([1], ONES).result()
        assert table.pull([1]).tolist() == [[-1.25, -1.25]]
        theirs.push([1], ONES).result()
        eventually(lambda: table.pull([1]).tolist() == [[-1.5, -1.5]], "the other worker's push")
    with cluster.connect() as restarted:
        again = restarted.table(name, 2, optimizer=embedps.SGD(lr=1.0))
        assert (again.lr, again.optimizer.lr) == (0.25, 1.0)
    with pytest.raises(ValueError, match="lr must be"):
        table.set_lr(-1.0)
    client.drop_table(name)
    client.table(name, 2)
    with pytest.raises(embedps.TableNotFound):
        table.set_lr(0.5)


@pytest.mark.parametrize(
    "optimizer",
    [
        embedps.Adagrad(0.1, decay=2),
        embedps.Adam(0.1, beta2=1),
        embedps.FTRL(0),
        embedps.SGD(1, max_gradient=0),
    ],
    ids=repr,
)
def test_an_optimizer_that_cannot_work_is_refused(
    client: embedps.Client, name: str, optimizer: embedps.Optimizer
) -> None:
    with pytest.raises(ValueError, match="must be"):
        create(client, name, optimizer)


@pytest.mark.filterwarnings("ignore::embedps.HugeGradient")
@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8"])
@pytest.mark.parametrize("kind", [embedps.Adagrad, embedps.RowwiseAdagrad, embedps.Adam, embedps.FTRL])
def test_a_gradient_whose_square_overflows_moves_a_weight_by_the_rate(client, name, kind, wire):
    table = client.table(name, 64, optimizer=kind(lr=0.1), init=embedps.Zeros(), wire=wire)
    plain = client.table(f"{name}-sgd", 1, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros())
    # The repeats of ID 4 overflow only as a sum.
    ids, sizes = [1, 2, 3, *[4] * 4000], [1e15, 1e25, -3e38, *[1e16] * 4000]
    gradients = np.float32(sizes)[:, None].repeat(64, axis=1)
    client.push_many({table: (ids, gradients), plain: ([1], np.float32([[1e25]]))}).result()
    np.testing.assert_allclose(table.pull([1, 2, 3, 4]).T, [[-0.1, -0.1, 0.1, -0.1]] * 64, rtol=0.02)
    assert plain.pull([1]).item() == np.float32(-1e25)


@pytest.mark.filterwarnings("error::embedps.HugeGradient")
def test_a_gradient_that_freezes_a_row_is_reported_and_can_be_mended(
    client: embedps.Client, name: str
) -> None:
    table = client.table(name, 1, optimizer=embedps.RowwiseAdagrad(lr=1.0))
    huge, one = np.array([[1], [-1e20]], np.float32), np.ones((1, 1), np.float32)
    for push in table.push, table.push_available:
        with pytest.raises(embedps.HugeGradient):
            push([6, 7], huge)
    client.flush()
    assert not table.lookup([6, 7])[1].any(), "a push that raises has sent nothing"
    with pytest.warns(embedps.HugeGradient, match="max_gradient") as caught:
        table.push([6, 7], huge).result()
    assert caught[0].filename == __file__
    assert vars(caught[0].message) == {"table": name, "ids": [7]}
    frozen = table.pull([7])
    table.push([7], one).result()
    assert table.pull([7]) == frozen
    table.assign([7], frozen)
    table.push([7], one).result()
    assert table.pull([7]) == pytest.approx(frozen - 1)

    for nth, safe in enumerate([embedps.SGD(1.0), embedps.RowwiseAdagrad(1.0, max_gradient=10)]):
        client.table(f"{name}-{nth}", 1, optimizer=safe).push([6, 7], huge)
