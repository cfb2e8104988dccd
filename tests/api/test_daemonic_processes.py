"""A pool's task has no push under way once it has returned, and fails if one has failed."""

import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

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
def test_an_executors_task_that_has_returned_has_its_pushes_saved(cluster, client, name, start):
    table = client.table(name, 16, optimizer=embedps.SGD(1.0))
    with ProcessPoolExecutor(1, multiprocessing.get_context(start)) as pool:
        pool.submit(_task, cluster.address, name, "push").result()
        _await_all_pushes(table)


def _connect(address, name):
    _clients.append(_open(address, name)[1])


def _push_once(timeout, call="push"):
    getattr(_clients[-1], call)([7], np.ones((1, 1), np.float32), timeout)


@pytest.mark.parametrize("call", ["push", "push_available"])
def test_a_push_that_is_not_saved_in_time_fails_its_task_and_counts_once(start_cluster, call):
    cluster = start_cluster(1, shards=1, replicas=1)
    with cluster.connect() as client, multiprocessing.get_context("spawn").Pool(1) as pool:
        table = client.table("t", 1)
        pool.apply(_connect, (cluster.address, "t"))
        pool.apply(_push_once, (PATIENCE_S,))
        cluster.nodes[0].pause()
        with pytest.raises(embedps.PushUnconfirmed, match="not known to be saved") as raised:
            pool.apply(_push_once, (0.5, call))
        assert not isinstance(raised.value, embedps.Error), "a caller would take it for unsent, and repeat it"
        cluster.nodes[0].resume()
        eventually(lambda: table.pull([7], PATIENCE_S).item() == -2, "the late push")


def _push_to_a_dropped_table(address, name, call, ending="keeps its client"):
    client = embedps.connect(address, PATIENCE_S)
    table = client.table(name, 1)
    with embedps.connect(address, PATIENCE_S) as other:
        other.drop_table(name, PATIENCE_S)
    sent = getattr(table, call)([7], np.ones((1, 1), np.float32))
    if ending != "drops its client":
        _clients.append(client)
    return ending == "has seen the failure" and sent.exception(PATIENCE_S) is not None


def test_a_refused_push_available_fails_a_pools_task(cluster, name):
    with multiprocessing.get_context("spawn").Pool(1) as pool, pytest.raises(embedps.PushUnconfirmed):
        pool.apply(_push_to_a_dropped_table, (cluster.address, name, "push_available"))


@pytest.mark.parametrize("start", ["forkserver", "spawn"])
def test_a_refused_push_fails_the_executors_task_that_made_it(cluster, name, start):
    with ProcessPoolExecutor(1, multiprocessing.get_context(start)) as pool:
        for ending in "keeps its client", "drops its client":
            with pytest.raises(embedps.PushUnconfirmed, match="pushes may be lost"):
                pool.submit(_push_to_a_dropped_table, cluster.address, name, "push", ending).result()
        assert pool.submit(
            _push_to_a_dropped_table, cluster.address, name, "push", "has seen the failure"
        ).result()


def test_a_worker_of_a_copy_of_multiprocessing_counts_as_daemonic(cluster, name, monkeypatch):
    package = SimpleNamespace(current_process=lambda: SimpleNamespace(daemon=True))
    monkeypatch.setitem(sys.modules, "multiprocess", package)
    with pytest.raises(embedps.PushUnconfirmed):
        _push_to_a_dropped_table(cluster.address, name, "push", "drops its client")
