"""A process that may be ended without notice has no push under way once the call has returned."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, eventually

PUSHES, IDS = 8, np.arange(100_000)
# As workers do, a task keeps its client for the next one.
_clients = []


def _open(address, name):
    _clients.append(client := embedps.connect(address, PATIENCE_S))
    return client, client.table(name)


def _task(address, name, call):
    client, table = _open(address, name)
    ones = np.ones((len(IDS), table.dim), np.float32)
    for nth in range(1, PUSHES + 1):
        match call:
            case "push" | "push_available":
                getattr(table, call)(IDS, ones, PATIENCE_S)
            case "push_many":
                client.push_many({table: (IDS, ones)}, PATIENCE_S)
            case "assign":
                table.assign(IDS, -nth * ones, timeout=PATIENCE_S)
    return client.stats()["unacknowledged_pushes"]


def _train(address, name, _):
    import torch

    client, table = _open(address, name)
    module = embedps.torch.Embedding(table)
    optimizer = torch.optim.SGD(module.parameters(), lr=1.0)
    for ids in embedps.torch.prefetch([torch.tensor(IDS) for _ in range(PUSHES)], lambda it: {module: it}):
        optimizer.zero_grad()
        module(ids).sum().backward()
        optimizer.step()
    return client.stats()["unacknowledged_pushes"]


def _await_all_pushes(table):
    eventually(lambda: set(table.pull(IDS, PATIENCE_S)[:, 0].tolist()) == {-PUSHES}, "every push")


@pytest.mark.parametrize("call", ["push", "push_available", "push_many", "assign", "step"])
def test_a_task_that_has_returned_has_its_pushes_saved(cluster, client, name, call):
    if call == "step":
        pytest.importorskip("torch")
    table = client.table(name, 16, optimizer=embedps.SGD(1.0))
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        assert pool.apply(_train if call == "step" else _task, (cluster.address, name, call)) == 0
    _await_all_pushes(table)


@pytest.mark.parametrize("start", ["fork", "forkserver", "spawn"])
def test_an_executors_workers_save_their_pushes_when_it_ends(cluster, client, name, start):
    table = client.table(name, 16, optimizer=embedps.SGD(1.0))
    with ProcessPoolExecutor(1, multiprocessing.get_context(start)) as pool:
        pool.submit(_task, cluster.address, name, "push").result()
    _await_all_pushes(table)


def _connect(address, name):
    _clients.append(_open(address, name)[1])


def _push_once(timeout):
    _clients[-1].push([7], np.ones((1, 1), np.float32), timeout)


def test_a_push_that_is_not_saved_in_time_fails_its_task_and_counts_once(start_cluster):
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client, multiprocessing.get_context("spawn").Pool(1) as pool:
        table = client.table("t", 1)
        pool.apply(_connect, (cluster.address, "t"))
        pool.apply(_push_once, (PATIENCE_S,))
        cluster.nodes[0].pause()
        with pytest.raises(embedps.PushUnconfirmed, match="not known to be saved") as raised:
            pool.apply(_push_once, (0.5,))
        assert not isinstance(raised.value, embedps.Error), "a caller would take it for unsent, and repeat it"
        cluster.nodes[0].resume()
        eventually(lambda: table.pull([7], PATIENCE_S).item() == -2, "the late push")
