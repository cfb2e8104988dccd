"""A push that another thread sends stays its maker's. It keeps its number, and is saved or fails aloud."""

import _thread
import asyncio
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from threading import Event
from typing import Any

import pytest

import embedps
from cluster import PATIENCE_S, Cluster, StartCluster
from embedps._background import _run
from load import STALENESS_S
from test_writers import writer
from waiting import elapse

pytest.importorskip("torch")

import torch
from torch.optim import SGD

from embedps.torch import Embedding, _backward, accumulate, prefetch
from test_torch import device as device
from test_torch_background import one_step
from torch_loops import IDS, REFUSALS, pushing, row, saved, sums


@pytest.mark.parametrize("way", ["control", "prefetch"])
def test_a_batch_that_was_never_sent_is_not_passed_over(start_cluster: StartCluster, way: str) -> None:
    """A push in the background times out, and the next lookup raises a plain `ShardUnavailable` for it.
    The loop tries again, as errors.md says. `flush` and `resume` must not then vouch for the lost batch."""
    cluster = start_cluster(1, shards=1, replicas=1)
    node = cluster.nodes[0]
    with embedps.connect(cluster.address, PATIENCE_S, writer="w", max_unacknowledged=1) as client:
        module, batches = pushing(sums(client, "t"), timeout=2), range(4)
        if way == "prefetch":
            batches = prefetch(batches, lambda _: {module: IDS}, depth=4)  # type: ignore[assignment]
        with suppress(embedps.PushError):
            for batch in batches:
                if batch == 0:
                    elapse(1, "the prefetches' head start")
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
    cluster: Cluster, name: str, device: str, overlap: bool
) -> None:
    """Two threads train a table each, in blocks of `client.batch`. The first ends while the second runs.
    After a restart both go on from `resume`, and each batch must count once."""
    for _ in range(2):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            modules = [pushing(sums(client, f"{name}-{nth}")).to(device) for nth in range(2)]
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
        elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
    assert counts == [-1, -1]


@pytest.mark.parametrize("way", ["control", "step", "accumulate"])
def test_a_batch_whose_backward_is_in_the_block_counts_once(
    cluster: Cluster, name: str, device: str, way: str
) -> None:
    """`backward()` is inside `client.batch`, and the push comes just after the block. The writer runs twice.
    Each of its three batches must count once, or the first push must be refused."""
    for _ in range(2):
        with embedps.connect(cluster.address, PATIENCE_S, writer=name) as client:
            module = Embedding(sums(client, name), push_on_backward=way != "step").to(device)
            optimizer = SGD(module.parameters(), 1.0)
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
    assert ending == ((-3, 3) if way == "control" else (0, 0))


def test_a_push_to_a_table_that_was_resumed_needs_a_number_from_the_first(
    cluster: Cluster, name: str
) -> None:
    with writer(cluster, name) as client:
        module = pushing(sums(client, name))
        client.resume(module.table)
        with pytest.raises(ValueError, match="without a number"):
            module(IDS).backward()
        assert row(module) == 0


def test_no_batch_overtakes_one_that_could_not_be_sent(cluster: Cluster, name: str, device: str) -> None:
    with writer(cluster, name) as client:
        module = pushing(sums(client, name)).to(device)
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
        module = pushing(sums(client, name))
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


def elsewhere(job: Callable[..., Any], *arguments: Any) -> Any:
    """On a thread that Python has not started, while this one waits."""
    ended: Future[Any] = Future()
    _thread.start_new_thread(_run, (lambda: job(*arguments), ended))
    return ended.result(PATIENCE_S)


@pytest.fixture
def as_on_a_gpu(device: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """There a pass ends on a thread of autograd's."""
    if device == "cpu":
        end = _backward.BackwardPass._end
        monkeypatch.setattr(_backward.BackwardPass, "_end", lambda it: elsewhere(end, it))


@pytest.mark.parametrize("way", ["backward", "prefetch", "lookup-elsewhere"])
def test_a_refused_push_is_of_the_thread_that_called_backward(
    start_cluster: StartCluster, device: str, way: str, request: pytest.FixtureRequest
) -> None:
    if way == "lookup-elsewhere":
        # On a GPU that is refused, as in the next test.
        device = "cpu"
    else:
        request.getfixturevalue("as_on_a_gpu")
    cluster = start_cluster(1, shards=1, replicas=1, serve_arguments=["--memory-limit", "128MiB"])
    with writer(cluster, "w") as client, ThreadPoolExecutor(1) as pool:
        module, ids = pushing(sums(client, "t", 1024)).to(device), torch.arange(8000)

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


@pytest.mark.usefixtures("as_on_a_gpu")
@pytest.mark.parametrize("looker", ["own", "own, before the block", "other"])
def test_a_pass_takes_no_number_from_another_thread_that_is_in_backward(
    cluster: Cluster, name: str, device: str, looker: str
) -> None:
    """Unless the lookup was in the block, either may be the caller, and the push is refused."""
    with writer(cluster, name) as client, ThreadPoolExecutor(1) as other:
        module, is_inside, is_over = pushing(sums(client, name)).to(device), Event(), Event()
        loss = other.submit(module, IDS).result() if looker == "other" else module(IDS)

        def wait(_: object) -> None:
            is_inside.set()
            is_over.wait(PATIENCE_S)

        def stay_in_backward() -> None:
            dense = torch.ones(1, requires_grad=True)
            dense.register_hook(wait)
            with client.batch(9):
                dense.sum().backward()

        other.submit(stay_in_backward)
        try:
            assert is_inside.wait(PATIENCE_S)
            with (
                client.batch(3),
                nullcontext() if looker == "own" else pytest.raises(ValueError, match="several"),
            ):
                (module(IDS) if looker == "own" else loss).backward()
        finally:
            is_over.set()
        assert client.resume(module.table) == (4 if looker == "own" else 0), "it has another's number"


@pytest.mark.parametrize("ends", ["by-itself", "as_on_a_gpu"])
def test_tasks_that_share_a_thread_keep_their_own_batch_numbers(
    cluster: Cluster, name: str, device: str, ends: str, request: pytest.FixtureRequest
) -> None:
    """Two tasks of asyncio wait in their blocks, and a third has none."""
    if ends == "as_on_a_gpu":
        request.getfixturevalue(ends)
    with writer(cluster, name) as client:
        modules = [pushing(sums(client, f"{name}-{nth}")).to(device) for nth in range(3)]

        async def train(module: Embedding, batch: int) -> None:
            with client.batch(batch):
                for _ in range(2):
                    await asyncio.sleep(0)
                module(IDS).backward()

        async def forget_the_block() -> None:
            with pytest.raises(ValueError, match="without a number"):
                modules[2](IDS).backward()

        async def train_all() -> None:
            await asyncio.gather(train(modules[0], 3), train(modules[1], 9), forget_the_block())

        asyncio.run(train_all())
        assert [client.resume(module.table) for module in modules] == [4, 10, 0], "it has another's number"


def test_blocks_may_be_nested_and_those_that_take_turns_are_refused(
    cluster: Cluster, name: str, device: str
) -> None:
    with writer(cluster, name) as client:
        modules = [pushing(sums(client, f"{name}-{nth}")).to(device) for nth in range(3)]

        def train(module: Embedding, batch: int) -> Iterator[None]:
            with client.batch(batch):
                yield
                module(IDS).backward()

        with client.batch(1):
            list(train(modules[0], 3))
            modules[1](IDS).backward()
        first, second = train(modules[2], 5), train(modules[1], 7)
        next(first), next(second)
        with pytest.raises(ValueError, match="any of several"):
            list(first)
        list(second)
        assert [client.resume(module.table) for module in modules] == [4, 8, 0]


def test_a_suspended_generator_does_not_renumber_the_block_that_has_started_it(
    cluster: Cluster, name: str
) -> None:
    with writer(cluster, name) as client:
        module = pushing(sums(client, name))

        def stream() -> Iterator[None]:
            with client.batch(9):
                yield

        with client.batch(3):
            next(suspended := stream())
            with pytest.raises(ValueError, match="any of several"):
                module(IDS).backward()
            list(suspended)
            module(IDS).backward()
        assert client.resume(module.table) == 4


def test_nor_does_one_whose_block_a_function_has_entered_for_it(cluster: Cluster, name: str) -> None:
    with writer(cluster, name) as client:
        module = pushing(sums(client, name))

        def enter(batch: int) -> ExitStack:
            (stack := ExitStack()).enter_context(client.batch(batch))
            return stack

        def stream() -> Iterator[None]:
            with enter(9):
                yield

        with client.batch(3):
            next(suspended := stream())
            with pytest.raises(ValueError, match="any of several"):
                module(IDS).backward()
            list(suspended)
            with enter(5):
                module(IDS).backward()
        assert client.resume(module.table) == 6


def test_a_context_manager_that_wraps_a_block_nests_as_the_block_does(cluster: Cluster, name: str) -> None:
    with writer(cluster, name) as client:
        modules = [pushing(sums(client, f"{name}-{nth}")) for nth in range(3)]

        @contextmanager
        def step(batch: int) -> Iterator[None]:
            with client.batch(batch):
                yield

        with step(1):
            with client.batch(3):
                with step(5):
                    modules[0](IDS).backward()
                modules[1](IDS).backward()
            modules[2](IDS).backward()
        assert [client.resume(module.table) for module in modules] == [6, 4, 2]


def test_a_push_waits_out_an_outage_while_later_calls_keep_their_timeouts(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(1, shards=1, replicas=1)
    with embedps.connect(cluster.address, PATIENCE_S, max_unacknowledged=1) as client:
        module = pushing(sums(client, "t"), timeout=2)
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
        table = client.table("t", 1, optimizer=embedps.SGD(1.0))
        module = embedps.torch.Embedding(table, push_on_backward=True, timeout=2)
        for batch in embedps.torch.prefetch([torch.tensor([7])], lambda batch: {{module: batch}}):
            losses = module(batch), module(batch)
        os.kill({cluster.nodes[0].process.pid}, signal.SIGKILL)
        for loss in losses:
            loss.backward()
    """
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=PATIENCE_S)
    assert "never sent" in done.stderr
