"""Runs the benchmark's job on another system, and reports no speed unless its rows come out right.

The table, the skew, the schedule and the terms are those of `embedps bench`. The workers are spared some
work, so that Python does not hold the servers back: they send each distinct ID once without summing its
gradients, never spread the pulled rows over the batch, and use dense row numbers. A push does not wait for
its own acknowledgement, only for that of the push before it.

Every gradient is the same vector of random signs. That costs a server as much as any other, and makes a row
depend only on how often it was pushed to, in whatever order. So each final row is known, on every copy.
"""

import contextlib
import itertools
import math
import multiprocessing
import os
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

SERVERS = 4
DIM = 64
IDS_PER_STEP = 16_384
PERIOD_S = 0.1
WARMUP_S = 2.0
PAUSE_AFTER_S = 3
PAUSE_S = 3
# A worker that is still behind this long after the window gives up, and its other steps wait forever.
OVERTIME_S = 5.0
# For a worker's answer, beyond the length of its trial.
PATIENCE_S = 300
# A power of two, so that SGD does not round.
LEARNING_RATE = 2.0**-4
GRADIENT = np.random.default_rng(0).choice(np.array([-1, 1], np.float32), DIM)
# A prime above any table's size. It scatters the popular rows over the servers and their memory.
STRIDE = 2_654_435_761

Ids = NDArray[np.int64]
Floats = NDArray[np.float32]
fork = multiprocessing.get_context("fork")


@dataclass(frozen=True)
class Trial:
    workers: int
    seconds: int
    paced: bool = True
    pauses_a_server: bool = False


class Client(Protocol):
    """One worker's connections. IDs come as one array for each server, and count from 0 on each."""

    def pull(self, ids: list[Ids]) -> list[Floats]: ...

    def push(self, ids: list[Ids], gradients: Floats) -> None:
        """Sends as many of the gradients as there are IDs, and does not wait for the answer."""

    def await_push(self) -> None:
        """Returns once the last push is acknowledged."""

    def read_copies(self, ids: list[Ids]) -> Iterator[list[Floats]]:
        """The rows as each copy has them, once it has every acknowledged push."""


@dataclass(frozen=True)
class Peer:
    # The first is the one to pause.
    server_pids: list[int]
    # Called in each worker's process, with its number.
    connect: Callable[[int], Client]
    # The size of a row's first, second, ... update, for an array of those ordinals.
    step_sizes: Callable[[Floats], Floats]


class Zipf:
    """Draws rows so that the top 0.01% take 40% of the draws."""

    def __init__(self, rows: int) -> None:
        # Single ranks at the head, and bands of 0.1% in the tail, where neighbours are about equally likely.
        self.edges = np.unique(np.geomspace(1, rows + 1, 16_384).round())
        middles, widths = (self.edges[:-1] + self.edges[1:] - 1) / 2, np.diff(self.edges)
        low, high = 0.0, 4.0
        for _ in range(40):
            exponent = (low + high) / 2
            self.shares = np.append(0, np.cumsum(widths * middles**-exponent))
            self.shares /= self.shares[-1]
            top = np.interp(1 + max(1, round(rows / 10_000)), self.edges, self.shares)
            low, high = (low, exponent) if top >= 0.4 else (exponent, high)
        self.rows = rows

    def draw(self, random: np.random.Generator) -> Ids:
        """The distinct rows of one step."""
        ranks = np.interp(np.sort(random.random(IDS_PER_STEP)), self.shares, self.edges).astype(np.int64)
        return ranks[np.diff(ranks, prepend=0) > 0] * STRIDE % self.rows


def split(rows: Ids) -> list[Ids]:
    index, server = np.divmod(rows, SERVERS)
    return [index[server == each] for each in range(SERVERS)]


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


class Worker:
    def __init__(self, peer: Peer, number: int, zipf: Zipf) -> None:
        self.peer, self.number, self.zipf = peer, number, zipf
        self.client = peer.connect(number)
        self.random = np.random.default_rng()
        self.gradients = np.tile(GRADIENT, (IDS_PER_STEP, 1))

    def train(self, trial: Trial, start: float) -> tuple[list[list[float]], list[Ids]]:
        """Returns [due, wait, acknowledged, distinct IDs] of each step, and the rows pushed to."""
        closes = start + WARMUP_S + trial.seconds
        steps: list[list[float]] = []
        pushed: list[Ids] = []
        rows = self.zipf.draw(self.random)
        ids = split(rows)
        sleep_until(start)
        for step in itertools.count():
            due = start + PERIOD_S * (step + self.number / trial.workers) if trial.paced else time.monotonic()
            if due >= closes:
                break
            if time.monotonic() > closes + OVERTIME_S:
                steps.append([due, math.inf, math.inf, 0])
                continue
            sleep_until(due)
            self.client.pull(ids)
            in_hand = time.monotonic()
            next_rows = self.zipf.draw(self.random)
            next_ids = split(next_rows)
            if trial.paced:
                sleep_until(in_hand + PERIOD_S / 2)
            pushing = time.monotonic()
            if steps:
                self.client.await_push()
                steps[-1][2] = time.monotonic()
            self.client.push(ids, self.gradients)
            steps.append([due, in_hand - due + time.monotonic() - pushing, math.inf, len(rows)])
            pushed.append(rows)
            rows, ids = next_rows, next_ids
        self.client.await_push()
        return steps, pushed

    def count_wrong(self, rows: Ids, pushes: Ids) -> int:
        sizes = self.peer.step_sizes(np.arange(1, pushes.max(initial=0) + 1, dtype=np.float32))
        moved = np.cumsum(sizes, dtype=np.float32)
        wrong = 0
        for at in range(0, len(rows), IDS_PER_STEP):
            some, counts = rows[at : at + IDS_PER_STEP], pushes[at : at + IDS_PER_STEP]
            for copy in self.client.read_copies(split(some)):
                for server, values in enumerate(copy):
                    last = counts[some % SERVERS == server, None] - 1
                    # One push more or less would move a row four times as far as this allows.
                    right = np.abs(values + moved[last] * GRADIENT) < sizes[last] / 4
                    wrong += int((~right.all(axis=1)).sum())
        return wrong


def obey(pipe: Connection, peer: Peer, number: int, zipf: Zipf) -> None:
    worker = Worker(peer, number, zipf)
    pipe.send("connected")
    while True:
        method, *arguments = pipe.recv()
        pipe.send(method(worker, *arguments))


def answer(pipe: Connection) -> Any:
    if not pipe.poll(PATIENCE_S):
        raise TimeoutError(f"a worker was silent for {PATIENCE_S} s; see the errors above")
    return pipe.recv()


def spawn(stack: contextlib.ExitStack, cores: list[int], work: Callable[..., Any], *arguments: Any) -> int:
    """Starts a process that ends with the stack."""

    def pinned() -> None:
        os.sched_setaffinity(0, cores)
        work(*arguments)

    process = fork.Process(target=pinned)
    process.start()
    stack.callback(process.join)
    stack.callback(process.kill)
    assert process.pid
    return process.pid


def cpu_s(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def measure(peer: Peer, rows: int, trials: list[Trial], cores: list[int]) -> list[dict[str, Any]]:
    """Runs the trials in turn, with workers on `cores`. Then checks every row that was pushed to."""
    zipf, pushes, results = Zipf(rows), np.zeros(rows, np.int64), []
    with contextlib.ExitStack() as stack:
        pipes, worker_pids = [], []
        for number in range(max(trial.workers for trial in trials)):
            ours, theirs = fork.Pipe()
            worker_pids.append(spawn(stack, cores, obey, theirs, peer, number, zipf))
            theirs.close()
            pipes.append(ours)
        for pipe in pipes:
            answer(pipe)

        for trial in trials:
            start = time.monotonic() + 0.1
            opens = start + WARMUP_S
            for pipe in pipes[: trial.workers]:
                pipe.send((Worker.train, trial, start))
            sleep_until(opens)
            before = cpu_s(peer.server_pids), cpu_s(worker_pids)
            if trial.pauses_a_server:
                sleep_until(opens + PAUSE_AFTER_S)
                os.kill(peer.server_pids[0], signal.SIGSTOP)
                time.sleep(PAUSE_S)
                os.kill(peer.server_pids[0], signal.SIGCONT)
            sleep_until(opens + trial.seconds)
            used = cpu_s(peer.server_pids) - before[0], cpu_s(worker_pids) - before[1]
            steps, pushed = zip(*map(answer, pipes[: trial.workers]), strict=True)
            pushes += np.bincount(np.concatenate([*itertools.chain(*pushed)]), minlength=rows)
            results.append(figures(np.concatenate(steps), opens, trial, *used))

        for pipe, share in zip(pipes, np.array_split(np.flatnonzero(pushes), len(pipes)), strict=True):
            pipe.send((Worker.count_wrong, share, pushes[share]))
        if wrong := sum(map(answer, pipes)):
            raise RuntimeError(f"{wrong} final rows are wrong, so this run has no speed")
    return results


def figures(
    steps: NDArray[np.float64], opens: float, trial: Trial, server_cpu_s: float, client_cpu_s: float
) -> dict[str, Any]:
    due, wait_s, acknowledged, distinct = steps.T
    counted = distinct[(acknowledged >= opens) & (acknowledged < opens + trial.seconds)]
    rows, wait_ms = max(1, counted.sum()), wait_s[due >= opens] * 1e3
    slots = round(trial.seconds / PERIOD_S)
    timeline = np.zeros(slots)
    np.maximum.at(timeline, ((due[due >= opens] - opens) / PERIOD_S).astype(int).clip(max=slots - 1), wait_ms)
    p50, p99 = np.percentile(wait_ms, [50, 99], method="inverted_cdf")
    return {
        "rows_per_s": rows / trial.seconds,
        "rows_per_step": rows / max(1, len(counted)),
        "p50_ms": p50,
        "p99_ms": p99,
        "server_ns": server_cpu_s * 1e9 / rows,
        "client_ns": client_cpu_s * 1e9 / rows,
        "timeline_ms": timeline.tolist(),
    }
