"""A push that another thread sends stays its maker's. It keeps its number, and is saved or fails aloud."""

import _thread
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from embedps._background import _run
from load import STALENESS_S
from test_writers import writer

pytest.importorskip("torch")

import torch
from torch.optim import SGD

from embedps.torch import Embedding, _link, accumulate, attach, prefetch
from test_torch_background import one_step

IDS = torch.tensor([7])
REFUSALS = (RuntimeError, TypeError, ValueError)


def saved(client: embedps.Client, module: Embedding, row: int = 7) -> float:
    client.flush(PATIENCE_S)
    return float(module.table.pull([row], PATIENCE_S).item())


@pytest.mark.parametrize("way", ["control", "prefetch"])
def test_a_batch_that_was_never_sent_is_not_passed_over(start_cluster: StartCluster, way: str) -> None:
    """A push in the background times out, and the next lookup raises a plain `ShardUnavailable` for it.
    The loop tries again, as errors.md says. `flush` and `resume` must not then vouch for the lost batch."""
    cluster = start_cluster(1, shards=1, replicas=1)
    node = cluster.nodes[0]
    with embedps.connect(cluster.address, PATIENCE_S, writer="w", max_unacknowledged=1) as client:
        module, batches = Embedding(client.table("t", 1), timeout=2), range(4)
        if way == "prefetch":
            batches = prefetch(batches, lambda _: {module: IDS}, depth=4)  # type: ignore[assignment]
        with suppress(embedps.PushError):
            for batch in batches:
                if batch == 0:
                    time.sleep(1)
                    node.pause()
                    threading.Timer(3.5, node.resume).start()
                for _ in range(20):
                    with suppress(embedps.ShardUnavailable), client.batch(batch):
                        (10**batch * module(IDS)).sum().backward()
                        break
            client.flush(PATIENCE_S)
        position, row = client.resume(module.table, timeout=PATIENCE_S), -saved(client, module)
        assert row == sum(10**batch for batch in range(position)), (
            f"resume says {position}, and the row {row}"
        )


@pytest.mark.parametrize("overlap", [False, True], ids=["control", "overlapping"])
def test_threads_that_share_a_writer_keep_their_own_batch_numbers(
    cluster: Cluster, name: str, overlap: bool
) -> None:
    """Two threads train a table each, in blocks of `client.batch`. The first ends while the second runs.
    After a restart both go on from `resume`, and each batch must count once."""
    for _ in range(2):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            modules = [Embedding(client.table(f"{name}-{nth}", 1)) for nth in range(2)]
            entered, left = threading.Event(), threading.Event()

            def second(client: Any = client, rows: Any = modules[1], events: Any = (entered, left)) -> None:
                for batch in range(client.resume(rows.table), 1):
                    with client.batch(batch):
                        events[0].set()
                        events[1].wait(PATIENCE_S)
                        rows(IDS).backward()

            thread, start = threading.Thread(target=second), client.resume(modules[0].table)
            for batch in range(start, 1):
                with client.batch(batch):
                    modules[0](IDS).backward()
                    if overlap:
                        thread.start()
                        entered.wait(PATIENCE_S)
            left.set()
            if start or not overlap:
                thread.start()
            thread.join()
            counts = [saved(client, module) for module in modules]
        time.sleep(1.5 * STALENESS_S)
    assert counts == [-1, -1]


def row(module: Embedding) -> float:
    embedps.Client(module.table._connection).flush(PATIENCE_S)
    return float(module.table.pull([7], PATIENCE_S).item())


@pytest.mark.parametrize("way", ["control", "attach", "accumulate"])
def test_a_batch_whose_backward_is_in_the_block_counts_once(cluster: Cluster, name: str, way: str) -> None:
    """`backward()` is inside `client.batch`, and the push comes just after the block. The writer runs twice.
    Each of its three batches must count once, or the first push must be refused."""
    for _ in range(2):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            module = Embedding(client.table(name, 1))
            optimizer = SGD(module.parameters(), 1.0)
            if way == "attach":
                attach(optimizer)
            with suppress(*REFUSALS):
                for batch in range(client.resume(module.table), 3):
                    optimizer.zero_grad()
                    if way == "accumulate":
                        with accumulate(module), client.batch(batch):
                            module(IDS).backward()
                    else:
                        with client.batch(batch):
                            module(IDS).backward()
                    optimizer.step()
            ending = row(module), client.resume(module.table)
    assert ending in [(-3, 3), (0, 0)]


def test_a_push_to_a_table_that_was_resumed_needs_a_number_from_the_first(
    cluster: Cluster, name: str
) -> None:
    with writer(cluster, name) as client:
        module = Embedding(client.table(name, 1))
        client.resume(module.table)
        with pytest.raises(ValueError, match="without a number"):
            module(IDS).backward()
        assert row(module) == 0


def test_no_batch_overtakes_one_that_could_not_be_sent(cluster: Cluster, name: str) -> None:
    with writer(cluster, name) as client:
        module = Embedding(client.table(name, 1))
        for batch, gradient in enumerate([1, torch.nan]):
            with client.batch(batch):
                one_step(module, IDS, gradient)
        with pytest.raises(ValueError, match="NaN"):
            module(IDS)
        with client.batch(2):
            module(IDS).backward()
        with pytest.raises(embedps.PushError, match="never sent"):
            client.flush(PATIENCE_S)
        assert (client.resume(module.table), row(module)) == (1, -1), "a batch has been overtaken"
        for batch in (1, 2):
            with client.batch(batch):
                one_step(module, IDS)
        assert row(module) == -3


def test_a_push_that_could_not_be_sent_is_told_to_its_thread_and_to_a_flush(
    cluster: Cluster, name: str
) -> None:
    with cluster.connect() as client, ThreadPoolExecutor(1) as pool:
        module = Embedding(client.table(name, 1))
        one_step(module, IDS, torch.nan)
        assert isinstance(pool.submit(client.flush, PATIENCE_S).exception(), embedps.PushError)
        with pytest.raises(ValueError, match="NaN"):
            client.flush()

        for _ in prefetch([IDS], lambda batch: {module: batch}):
            loss = module(IDS)
            client.drop_table(name)
            loss.backward()
        with pytest.raises(embedps.TableNotFound):
            module(IDS)
        with pytest.raises(embedps.PushError, match="never sent"):
            client.flush()


@pytest.fixture
def passes_end_elsewhere(monkeypatch: pytest.MonkeyPatch) -> None:
    """As with a GPU: on a thread that Python has not started, while the caller of `backward()` waits."""
    end = _link._BackwardPass._end

    def end_elsewhere(backward_pass: Any) -> None:
        ended: Future[None] = Future()
        _thread.start_new_thread(_run, (lambda: end(backward_pass), ended))
        ended.result(PATIENCE_S)

    monkeypatch.setattr(_link._BackwardPass, "_end", end_elsewhere)


@pytest.mark.usefixtures("passes_end_elsewhere")
@pytest.mark.parametrize("way", ["backward", "prefetch", "lookup-elsewhere"])
def test_a_refused_push_is_of_the_thread_that_called_backward(start_cluster: StartCluster, way: str) -> None:
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with writer(cluster, "w") as client, ThreadPoolExecutor(1) as pool:
        module, ids = Embedding(client.table("t", 1024)), torch.arange(8000)

        def look_up() -> Any:
            """The pulls are small, and the one push is too large for the node."""
            return sum(module(part).sum() for part in ids.split(100))

        for _ in prefetch([ids], lambda batch: {module: batch}) if way == "prefetch" else [ids]:
            loss = pool.submit(look_up).result() if way == "lookup-elsewhere" else look_up()
            with client.batch(5):
                loss.backward()
        assert isinstance(pool.submit(client.flush, PATIENCE_S).exception(), embedps.PushError)
        with pytest.raises(embedps.PushError, match="batch 5"):
            client.flush()


def test_a_push_waits_out_an_outage_while_later_calls_keep_their_timeouts(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        module = Embedding(client.table("t", 1), timeout=2)
        for _ in prefetch([IDS], lambda batch: {module: batch}):
            first, second, third = module(IDS), module(IDS), module(IDS)
        cluster.nodes[0].pause()
        first.backward()
        second.backward()
        with pytest.raises(embedps.ShardUnavailable):
            third.backward()
        for _ in prefetch([IDS], lambda batch: {module: batch}):
            with pytest.raises(embedps.ShardUnavailable):
                module(IDS)
            cluster.nodes[0].resume()
            assert saved(client, module) == -2
            assert module(IDS).item() == -2


def test_a_process_ends_and_says_so_if_its_last_push_finds_no_room(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    assert cluster.nodes[0].process is not None
    script = f"""if True:
        import os, signal, torch, embedps
        embedps._connection.DEFAULT_TIMEOUT_S = 0.1
        client = embedps.connect({cluster.address!r}, max_unacknowledged=1)
        module = embedps.torch.Embedding(client.table("t", 1), timeout=2)
        for batch in embedps.torch.prefetch([torch.tensor([7])], lambda batch: {{module: batch}}):
            losses = module(batch), module(batch)
        os.kill({cluster.nodes[0].process.pid}, signal.SIGKILL)
        for loss in losses:
            loss.backward()
    """
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=PATIENCE_S)
    assert "never sent" in done.stderr
