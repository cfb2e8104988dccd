"""A clone has its source's rows, state and writers as of one cut, converted as asked."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, Cluster

IDS = np.arange(3000)
OPTIMIZERS = [
    embedps.SGD(lr=0.5),
    embedps.RowwiseAdagrad(lr=0.5),
    embedps.Adagrad(lr=0.5),
    embedps.Adam(lr=0.5),
    embedps.FTRL(lr=0.5),
]


def train(table: embedps.Table, step: int) -> np.ndarray:
    """Each column gets the same gradients whatever the table's width. Returns some further rows too."""
    gradients = np.random.default_rng(step).standard_normal((table.dim, len(IDS)), np.float32).T
    table.push(IDS, gradients).result(PATIENCE_S)
    return table.pull(np.arange(len(IDS) + 10))


@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=repr)
def test_a_clone_trains_on_as_its_source_does(
    client: embedps.Client, name: str, optimizer: embedps.Optimizer
) -> None:
    source = client.table(name, dim=200, optimizer=optimizer, init=embedps.Normal())
    source.set_lr(0.25)
    before = train(source, 0)
    clone = client.clone_table(name, f"{name}-b")
    later = train(clone, 1)
    np.testing.assert_array_equal(source.pull(IDS), before[IDS])
    np.testing.assert_array_equal(train(source, 1), later)


@pytest.mark.parametrize("dim", [2, 700])
def test_another_width_keeps_the_common_columns_and_their_state(
    client: embedps.Client, name: str, dim: int
) -> None:
    optimizer, init = embedps.Adagrad(lr=0.5, initial_accumulator_value=2.0), embedps.Normal()
    source = client.table(name, dim=3, optimizer=optimizer, init=init)
    fresh = client.table(f"{name}-fresh", dim=dim, optimizer=optimizer, init=init, seed=source.seed)
    train(source, 0)
    rows = train(client.clone_table(name, f"{name}-b", dim=dim), 1)
    np.testing.assert_array_equal(rows, np.hstack([train(source, 1)[:, :dim], train(fresh, 1)[:, 3:]]))


def test_another_optimizer_starts_anew_and_another_storage_rounds(client: embedps.Client, name: str) -> None:
    source = client.table(name, dim=2, optimizer=embedps.Adam(lr=1.0))
    source.assign([7], np.array([[2049.5, 1e6]], np.float32), state=np.full((1, 5), 9, np.float32))
    assert client.clone_table(name, f"{name}-16", storage="float16").pull([7]).tolist() == [[2050, 65504]]
    clone = client.clone_table(name, f"{name}-b", optimizer=embedps.Adagrad(lr=0.5))
    clone.push([7], np.full((1, 2), 4, np.float32)).result(PATIENCE_S)
    assert clone.pull([7]).tolist() == [[2049, 1e6 - 0.5]]


def test_another_optimizer_keeps_the_ranks_for_eviction(client: embedps.Client, name: str) -> None:
    source = client.table(name, dim=1, lifetime=embedps.Lifetime(max_rows=4000))
    for ids in IDS, IDS[:1000]:
        source.push(ids, np.ones((len(ids), 1), np.float32)).result(PATIENCE_S)
    clone = client.clone_table(name, f"{name}-b", optimizer=embedps.Adam(lr=0.5))
    clone.push(10_000 + IDS[:2000], np.ones((2000, 1), np.float32)).result(PATIENCE_S)
    found = clone.lookup(IDS)[1]
    assert found[:1000].all() and not found.all()


def test_clones_under_training_hold_just_the_batches_that_they_say(
    cluster: Cluster, client: embedps.Client, name: str
) -> None:
    with embedps.connect(cluster.address, PATIENCE_S, writer=name) as worker, ThreadPoolExecutor(2) as pool:
        source, ones, batches = worker.table(name, dim=1), np.ones((len(IDS), 1), np.float32), 1
        source.push(IDS, ones, batch=0).result(PATIENCE_S)
        clonings = [pool.submit(client.clone_table, name, f"{name}-{nth}") for nth in range(2)]
        while not all(it.done() for it in clonings):
            source.push(IDS, ones, batch=batches).result(PATIENCE_S)
            batches += 1
        for clone in (worker.table(it.result().name) for it in clonings):
            first = worker.resume(clone)
            assert first > 0
            for batch in range(first, batches):
                clone.push(IDS, ones, batch=batch)
            worker.flush(PATIENCE_S)
            np.testing.assert_array_equal(clone.pull(IDS), -batches * ones)


def test_a_clone_replaces_no_table(client: embedps.Client, name: str) -> None:
    client.table(name, dim=1)
    client.table(f"{name}-b", dim=2)
    with pytest.raises(embedps.TableConflict, match="already is a table"):
        client.clone_table(name, f"{name}-b")
    with pytest.raises(embedps.TableNotFound):
        client.clone_table(f"{name}-none", f"{name}-c")
    with pytest.raises(ValueError, match="lr must be"):
        client.clone_table(name, f"{name}-c", optimizer=embedps.SGD(lr=-1.0))
    with pytest.raises(embedps.Error, match=r"nothing was cloned: .* 1 to 255 bytes"):
        client.clone_table(name, "")
    assert {key: it.dim for key, it in client.tables().items() if name in key} == {name: 1, f"{name}-b": 2}


def test_the_commands_do_what_the_calls_do(cluster: Cluster, client: embedps.Client, name: str) -> None:
    table = client.table(name, dim=1, lifetime=embedps.Lifetime(expire_after=3600))
    table.assign([7], np.ones((1, 1), np.float32))
    table.set_lr(0.5)
    cluster.run("tables", "alter", name, "--max-rows=1000", "--evict=lfu", "--max-gradient=2")
    table = client.table(name)
    assert table.lifetime == embedps.Lifetime(expire_after=3600, max_rows=1000, evict="lfu")
    assert (table.lr, table.optimizer.max_gradient) == (0.5, 2)
    assert "give a setting" in cluster.run("tables", "alter", name, check=False).stderr

    options = "--dim=2", "--optimizer=adam", "--lr=0.25", "--max-rows=none", "--expire-after=2d"
    assert "Cloned 1 rows" in cluster.run("tables", "clone", name, f"{name}-b", *options).stdout
    cluster.run("tables", "rename", f"{name}-b", name, "--swap")
    lifetime = embedps.Lifetime(expire_after=2 * 86_400)
    table = client.table(name, dim=2, optimizer=embedps.Adam(lr=0.25), lifetime=lifetime)
    assert table.pull([7]).tolist() == [[1, 0]] and client.table(f"{name}-b").dim == 1
