"""Workers that train on a cluster while a test breaks it, and record all that they send and get back.

Each worker is a thread with a client of its own. A step pulls and pushes some oracle rows, whose values say
exactly which pushes they hold, and some ordinary rows, which give logs, checkpoints and copies real work.
`Load.finish` hands the record to `embedps check`, and has `embedps verify` compare the replicas.
"""

import json
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import numpy as np

import embedps
from cluster import PATIENCE_S, Cluster, despite_failed_pushes, eventually
from waiting import elapse

WORKERS = 3
# Enough that every shard has several.
ORACLE_IDS = np.arange(96)
ORACLE_IDS_A_PUSH = 48
BULK_IDS, BULK_IDS_A_PUSH, BULK_DIM = 20_000, 64, 64
STEP_S = 0.015
# A pull holds what was acknowledged this long before it began.
STALENESS_S = 0.2
# The steps that every worker must complete for `Load.advance`.
STEPS = 10
# How long a shard is watched to see that it refuses: time for several elections.
REFUSAL_S = 3.0


class Worker(threading.Thread):
    """Pushes 1 to its count column and a weight to its checksum column, as the checker expects."""

    def __init__(self, load: "Load", number: int) -> None:
        super().__init__(daemon=True)
        self.load, self.number = load, number
        self.random = np.random.default_rng(number)
        self.client = load.cluster.connect()
        self.oracle = self.client.table(
            load.name, 2 * WORKERS, optimizer=embedps.SGD(lr=1.0), init=embedps.Zeros(), timeout=PATIENCE_S
        )
        self.bulk = self.client.table(
            "bulk", BULK_DIM, optimizer=embedps.RowwiseAdagrad(lr=0.05), timeout=PATIENCE_S
        )
        self.shard_of = ORACLE_IDS if load.through_splits else self.oracle.shard_of(ORACLE_IDS)
        self.history: list[dict[str, Any]] = []
        self.pending: list[tuple[embedps.Handle[None], list[dict[str, Any]]]] = []
        self.pushes = 0
        self.last_pull_ns = 0
        # For each shard: when each saved push was sent, and when each answered pull began.
        self.saved_ns: dict[int, list[int]] = {shard: [] for shard in self.shard_of.tolist()}
        self.pulled_ns: dict[int, list[int]] = {shard: [] for shard in self.saved_ns}
        self.stepping = threading.Lock()

    def run(self) -> None:
        while not self.load.stopping.wait(STEP_S):
            with self.stepping:
                if self.load.stopping.is_set():
                    return
                try:
                    self.note_answers()
                    self.pull()
                    self.push()
                except Exception as error:
                    self.load.errors.append(error)

    def pull(self) -> None:
        begin_ns = time.monotonic_ns()
        if self.load.through_outages:
            rows, ok = despite_failed_pushes(self.oracle.pull_available, ORACLE_IDS, PATIENCE_S)
        else:
            rows, ok = (
                despite_failed_pushes(self.oracle.pull, ORACLE_IDS, PATIENCE_S),
                np.full(len(ORACLE_IDS), True),
            )
        times = {"begin_ns": begin_ns, "end_ns": time.monotonic_ns()}
        assert np.isnan(rows[~ok]).all()
        got = {"rows": ORACLE_IDS[ok].tolist(), "values": rows[ok].ravel().tolist()}
        self.history.append({"pull": {"worker": self.number, **times, **got}})
        for shard in set(self.shard_of[ok].tolist()):
            self.pulled_ns[shard].append(begin_ns)
        self.last_pull_ns = begin_ns

    def push(self) -> None:
        # Eleventh powers modulo a prime: distinct, and with no pattern by which a few would cancel.
        weight = pow(self.pushes + 1009 * self.number + 2, 11, 8191) - 4095
        self.pushes += 1
        ids = self.random.choice(ORACLE_IDS, ORACLE_IDS_A_PUSH, replace=False)
        gradients = np.zeros((len(ids), 2 * WORKERS), dtype=np.float32)
        gradients[:, 2 * self.number : 2 * self.number + 2] = -1, -weight
        bulk_ids = self.random.integers(BULK_IDS, size=BULK_IDS_A_PUSH)
        bulk = self.random.standard_normal((BULK_IDS_A_PUSH, BULK_DIM), dtype=np.float32)

        sent_ns = time.monotonic_ns()
        if self.load.through_outages:
            ack, ok = despite_failed_pushes(self.oracle.push_available, ids, gradients, PATIENCE_S)
        else:
            ack, ok = (
                despite_failed_pushes(self.oracle.push, ids, gradients, PATIENCE_S),
                np.full(len(ids), True),
            )
        sent, shards = ids[ok], self.shard_of[ids[ok]]
        common = {"worker": self.number, "weight": weight, "sent_ns": sent_ns, "outcome": "pending"}
        parts = [{**common, "shard": s, "rows": sent[shards == s].tolist()} for s in set(shards.tolist())]
        self.history.extend({"push": part} for part in parts)
        self.pending.append((ack, parts))
        push = self.bulk.push_available if self.load.through_outages else self.bulk.push
        despite_failed_pushes(push, bulk_ids, bulk, PATIENCE_S)

    def note_answers(self) -> None:
        unanswered = []
        for ack, parts in self.pending:
            if not ack.done():
                unanswered.append((ack, parts))
                continue
            error, acked_ns = ack.exception(), time.monotonic_ns()
            assert error is None or isinstance(error, embedps.PushError), error
            for part in parts:
                shard = error and self.oracle.shard_of(part["rows"])[0]
                if error is None or shard in error.saved:
                    part.update(outcome="saved", acked_ns=acked_ns)
                    self.saved_ns[part["shard"]].append(part["sent_ns"])
                else:
                    part.update(outcome="refused" if shard in error.refused else "in_doubt")
        self.pending = unanswered

    def settle(self) -> None:
        """Waits for the answer to every push. Those that failed are in the history."""
        with suppress(embedps.PushError):
            self.client.flush(PATIENCE_S)
        self.note_answers()
        assert not self.pending


class Load:
    """With `through_outages` the workers leave out unavailable shards. Otherwise they wait for them.

    With `through_splits` each row is recorded as a shard of its own, since any two may come apart.
    """

    def __init__(
        self,
        cluster: Cluster,
        through_outages: bool = False,
        name: str = "oracle",
        through_splits: bool = False,
    ) -> None:
        self.through_splits = through_splits
        self.cluster, self.through_outages, self.name = cluster, through_outages, name
        self.errors: list[Exception] = []
        self.stopping = threading.Event()
        self.workers = [Worker(self, number) for number in range(WORKERS)]
        self.shards = sorted(self.workers[0].saved_ns)
        for worker in self.workers:
            worker.start()

    def advance(self, shards: Iterable[int] | None = None, steps: int = STEPS) -> None:
        """Returns once every worker has had that many new pulls answered, and pushes saved, by each shard."""
        since_ns, wanted = time.monotonic_ns(), self.shards if shards is None else list(shards)
        lists = [times[s] for w in self.workers for times in (w.saved_ns, w.pulled_ns) for s in wanted]

        def is_done() -> bool:
            assert not self.errors, self.errors
            self.cluster.assert_none_has_exited()
            return all(len(times) >= steps and times[-steps] > since_ns for times in lists)

        eventually(is_done, f"the workers to go on with shards {wanted}")

    def assert_refused(self, shards: Iterable[int] | None = None) -> None:
        """The workers keep asking for a while, and these shards answer no pull and save no push."""
        assert self.through_outages
        elapse(STALENESS_S, "the bound on a pull's staleness")
        since_ns, refusing = time.monotonic_ns(), self.shards if shards is None else list(shards)
        until_ns = since_ns + REFUSAL_S * 1e9
        eventually(lambda: all(w.last_pull_ns > until_ns for w in self.workers), "the workers to step on")
        lists = [times for worker in self.workers for times in (worker.saved_ns, worker.pulled_ns)]
        assert not {shard for times in lists for shard in refusing if times[shard][-1] > since_ns}

        # A worker's pull waits for its own saved pushes, so only a newcomer would be shown older rows.
        with self.cluster.connect() as client:
            # No name can be opened while nothing serves, and the pull must be tried all the same.
            table = embedps.Table(client._connection, self.workers[0].oracle._native)
            _, ok = table.pull_available(ORACLE_IDS, PATIENCE_S)
            assert not set(table.shard_of(ORACLE_IDS[ok]).tolist()) & set(refusing)

    @contextmanager
    def held(self) -> Iterator[None]:
        """Meanwhile the workers rest, with every push answered."""
        with ExitStack() as locks:
            for worker in self.workers:
                locks.enter_context(worker.stepping)
                worker.settle()
            yield

    def finish(self, may_be: Iterable[str] = ()) -> None:
        """Asserts that the promises held, that the cluster heals, and that no worker has met an error.

        `may_be` names the outcomes that a push may have had besides "saved": "refused" or "in_doubt".
        """
        self.advance()
        self.cluster.wait_healthy()
        with self.held():
            self.stopping.set()
            elapse(1.5 * STALENESS_S, "the bound on a pull's staleness")
            self.through_outages = False
            for worker in self.workers:
                worker.pull()
        assert self.judge()["unread_pushes"] == 0
        assert set(self.outcomes()) <= {"saved", *may_be}, self.outcomes()
        self.cluster.verify()

    def outcomes(self) -> Counter[str]:
        return Counter(line["push"]["outcome"] for w in self.workers for line in w.history if "push" in line)

    def judge(self) -> dict[str, Any]:
        """Stops the workers, and asserts that the record so far keeps the promises."""
        self.stopping.set()
        for worker in self.workers:
            worker.join()
            worker.note_answers()
        assert not self.errors, self.errors
        file = self.cluster.folder / f"{self.name}.jsonl"
        file.write_text(
            "".join(json.dumps(line) + "\n" for worker in self.workers for line in worker.history)
        )
        verdict: dict[str, Any] = json.loads(self.cluster.run("check", "--json", str(file)).stdout)
        return verdict

    def close(self) -> None:
        self.stopping.set()
        for worker in self.workers:
            with suppress(embedps.Error):
                worker.client.close(timeout=0)


# The fixture `start_load`.
StartLoad = Callable[..., Load]
