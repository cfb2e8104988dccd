"""Nodes at their memory limit: training of the rows that exist goes on, and no refusal passes unseen."""

import contextlib
import itertools

import numpy as np

import embedps
from record import now
from run import SERVE_S
from workers import DEFAULTS, side_by_side

from .common import FULL, Ledger, ballast, harm, rounds, scenario

UNSEEN = 1 << 40


@scenario(safe=[54], live=[54])
def full_updates(run):
    """Workers train rows that exist on full nodes, which fail and are rebuilt. No push may be refused."""
    cluster = run.begin(shards=3, memory=256, trainers=0)
    table, keys = embedps.connect(cluster.address).table("sum"), np.arange(DEFAULTS["universe"])
    table.assign(keys, np.zeros((len(keys), table.dim), np.float32)).result(SERVE_S)
    ledger = Ledger(run, dim=64)
    ledger.push()
    for settings in {}, {"available": True}, {"large": 10_000, "timeout": 30}:
        run.worker(tables=["sum"], receipts=False, **settings)
    filler, _ = ballast(run, lambda status: False)
    blocks = (np.arange(1000) + first for first in itertools.count(UNSEEN, 1000))
    for fault in run.rng.sample(["kill", "pause", "cut", "reboot", "wipe"], 5):
        while not (error := filler.push(next(blocks), np.ones((1000, 256), np.float32)).exception(SERVE_S)):
            pass
        assert FULL in str(error), error
        ledger.push()
        run.must_serve("the nodes filled up")
        harm(run, [cluster.leader()], [fault])
        run.must_serve(f"a {fault} of a full node")
        if not run.must_heal(f"a {fault} of a full node"):
            break
    run.finish()
    ledger.must_have("training on full nodes", [1, 2, 54])


@scenario(may_fail=[FULL])
def refusal_raises(run):
    """Four threads share a client, and ask no handle for its result, while nodes fill up, empty and fail. A
    thread's next call must raise if its push was refused, and only then, and only once, and do nothing."""
    cluster = run.begin(shards=3, memory=128, trainers=1, readers=False)
    table = (client := embedps.connect(cluster.address)).table("shared", dim=4)
    deadline, ones, raised_by = now() + 45, np.ones((60, 4), np.float32), set()

    def train(thread: int) -> None:
        keys, marks = np.arange(30) + 100 * thread, np.arange(30, 60) + 100 * thread
        saved, marked = np.zeros(30), 0
        calls = {  # each with what it makes of the marks
            "pull": (lambda: table.pull(marks, SERVE_S), lambda value: value),
            "prefetch": (lambda: table.prefetch(marks, SERVE_S).result(), lambda value: value),
            "push": (lambda: table.push(marks, -ones[:30], SERVE_S).result(SERVE_S), lambda value: value + 1),
            "assign": (lambda: table.assign(marks, 0 * ones[:30]).result(SERVE_S), lambda _: 0),
        }
        for first in itertools.takewhile(lambda _: now() < deadline, itertools.count(UNSEEN << thread, 30)):
            handle = table.push(np.concatenate([keys, np.arange(30) + first]), -ones, SERVE_S)
            for _ in itertools.takewhile(lambda _: not handle.done(), rounds(SERVE_S)):
                run.sleep(0.001)
            call, effect = calls[name := run.rng.choice(list(calls))]
            try:
                call()
                marked, raised = effect(marked), None
            except embedps.PushError as error:
                raised = error
                raised_by.add(name)
            rows = table.pull(np.concatenate([keys, marks]), SERVE_S)[:, 0]  # this one must not raise
            failure = handle.exception(0)
            run.fact(
                [9, 53],
                (raised and list(raised.refused)) == (failure and list(failure.refused)),
                f"a push of thread {thread} ended with {failure!r}, and its next {name} raised {raised!r}",
            )
            saved += np.isin(table.shard_of(keys), failure.saved if failure else cluster.shards)
            run.fact(
                [2, 3, 9, 53],
                (rows[:30] == saved).all() and (rows[30:] == marked).all(),
                f"{name} raised {raised!r}, and thread {thread} reads {rows}, not {saved} and {marked}",
            )
            run.sleep(0, 0.02)

    def disturb() -> None:
        while now() < deadline:
            filler, count = ballast(run, lambda status: False)
            for _ in range(3):
                run.sleep(0.5, 1)
                harm(run, [cluster.leader()], seconds=(0.1, 1))
            filler.delete(np.arange(count // 2)).exception(SERVE_S)
            run.sleep(1)

    table.assign(np.arange(400), np.zeros((400, 4), np.float32)).result(SERVE_S)
    side_by_side([disturb, *(lambda thread=thread: train(thread) for thread in range(4))])
    with contextlib.suppress(embedps.PushError):  # it reports them all once more
        client.close()
    run.finish()
    assert len(raised_by) == 4, f"only {raised_by} have met a refusal"
