"""The processes that use a cluster, and note all that they send and get. usage: workers.py FOLDER
SETTINGS_AS_JSON

Table "sum" has rows that all share, with a column for each pushing worker. In table "life" each row has one
owner, who also assigns and deletes it. The rest of a row is padding, to which every push adds as well.
"""

import contextlib
import itertools
import json
import math
import os
import queue
import re
import shutil
import sys
import threading
import time
import urllib.request
import warnings
from pathlib import Path

import numpy as np

import embedps
from record import RECEIPTS, Writer, amount, now

DEFAULTS = {
    "role": "train",
    "column": None,
    "clients": 1,
    "tables": ["sum", "sum", "life"],
    "rows": 150,
    "universe": 20_000,
    "pause": 0.04,
    "timeout": 2.0,
    "large": 0,
    "every": 8,  # every so many steps, a push and a pull of so many rows, drawn evenly
    "shards": None,  # only keys of these shards
    "may_fail": False,  # whether the faults excuse a snapshot that fails
    "available": False,
    "pulls": True,
    "receipts": True,  # each takes a new row; without them, only the sums tell how often a push was applied
    "splits": False,  # whether the shards change
    "spread": 12,  # the receipts of a push if they do; only very many reach every shard for certain
    "window": 16,
    "writer": None,
    "steps": math.inf,
    "prefix": "",  # of the tables of the role `optimizers`
    "tolerance": 0,  # by what share of the mean weight their rows may differ
}
STATEFUL = [
    {"optimizer": embedps.Adam(lr=0.1), "init": embedps.Normal(0, 1), "wire": "bfloat16"},
    {"optimizer": embedps.FTRL(lr=0.1, l1=0.1)},
    {
        "optimizer": embedps.RowwiseAdagrad(lr=0.1),
        "wire": "int8",
        "lifetime": embedps.Lifetime(admit_after=2),
    },
]


class Worker:
    def __init__(self, folder: Path, record: Writer, who: str, **settings):
        self.__dict__.update(DEFAULTS, **settings)
        self.folder, self.record, self.who = folder, record, who
        self.rng, self.calls, self.pending, self.failed = (
            np.random.default_rng(),
            itertools.count(),
            {},
            False,
        )
        self.client, self.open, self.pushed = None, {}, {}

    def note(self, kind: str, **fields) -> None:
        self.record.note(kind, who=self.who, **fields)

    def going(self) -> bool:
        return not (self.folder / "stop").exists()

    def call(self, function, *arguments, timeout=None, **named):
        """Returns the result, or the error. Any other exception ends the process, which is a finding."""
        number, timeout = next(self.calls), timeout or self.timeout
        self.note("call", call=number, what=function.__name__, timeout=timeout)
        try:
            result = function(*arguments, timeout=timeout, **named)
        except (embedps.Error, TimeoutError) as error:
            result = error
        self.note(
            "return",
            call=number,
            error=type(result).__name__ if failed(result) else None,
            text=str(result)[:400] if failed(result) else "",
        )
        return result

    def connect(self, names=("sum", "life")) -> bool:
        """One try."""
        if self.client is None:
            began = now()
            if failed(
                client := self.call(
                    embedps.connect,
                    self.address,
                    writer=self.writer,
                    max_unacknowledged=self.window,
                    timeout=10,
                )
            ):
                return False
            self.client = client
            if self.writer:
                self.note("took", column=self.column, began=began)
        for name in set(names) - set(self.open):
            if failed(table := self.call(self.client.table, name, timeout=10)):
                return False
            self.open[name] = table
        return True

    def keys(self, table: str, count: int, rng, evenly=False, owner=None) -> np.ndarray:
        keys = (
            rng.integers(self.universe, size=count)
            if evenly
            else (self.universe ** rng.random(count)).astype(np.int64) - 1
        )
        if table == "life":
            keys = keys // 8 * self.columns + (
                rng.integers(self.columns, size=count) if owner is None else owner
            )
        return keys if self.shards is None else keys[np.isin(self.open[table].shard_of(keys), self.shards)]

    def note_rows(self, table: str, keys, rows, began: float, ended: float, source="pull", lag=0.2) -> None:
        padding = rows[:, self.columns :]
        self.note(
            "read",
            table=table,
            source=source,
            began=began,
            ended=ended,
            lag=lag,
            keys=keys,
            shards=self.open[table].shard_of(keys).astype(np.int16),
            rows=np.column_stack([rows[:, : self.columns], padding.min(axis=1), padding.max(axis=1)]),
        )

    def pull(self, name: str, keys: np.ndarray, began=None, **how) -> bool:
        table, began = self.open[name], began or now()
        if self.available:
            if failed(got := self.call(table.pull_available, keys)):
                return False
            self.record.fact(
                [11], np.isnan(got[0][~got[1]]).all(), f"{self.who} got numbers for rows that were left out"
            )
            keys, rows = keys[got[1]], got[0][got[1]]
        elif self.rng.random() < 0.3:
            if not failed(rows := self.call(table.prefetch, keys)):
                rows = self.call(rows.result, timeout=self.timeout + 1)
        else:
            rows = self.call(table.pull, keys)
        if not failed(rows) and len(keys):
            self.note_rows(name, keys, rows, began, now(), **how)
        return not failed(rows)

    def draw(self, number: int, name: str):
        """A push's operation, keys and rows, which depend on its column and number alone."""
        rng = np.random.default_rng([self.column, number])
        table, large = self.open[name], self.large and number % self.every == 0
        op = str(rng.choice(["push", "assign", "delete"], p=[0.6, 0.2, 0.2])) if name == "life" else "push"
        keys = np.unique(self.keys(name, self.large if large else self.rows, rng, large, self.column))
        if op != "delete" and self.splits:  # a batch must be the same whatever the shards are
            first = RECEIPTS + (self.column << 30) + number * self.spread
            keys = np.concatenate([keys, first + np.arange(self.spread)])
        elif op != "delete" and self.receipts:  # one receipt for each shard that it touches
            fresh = (
                RECEIPTS
                + (self.column << 30)
                + number * 20 * self.shard_count
                + np.arange(20 * self.shard_count)
            )
            shards, first = np.unique(table.shard_of(fresh), return_index=True)
            keys = np.concatenate([keys, fresh[first[np.isin(shards, table.shard_of(keys))]]])
        rows = np.zeros((len(keys), table.dim), np.float32)
        rows[:, self.columns :] = rows[:, [self.column]] = amount(number, keys)[:, None]
        return op, keys, rows

    def note_sent(self, number: int, name: str, op: str, keys: np.ndarray) -> np.ndarray:
        """Returns the keys' shards."""
        if self.splits:
            self.pushed[number] = self.open[name], keys
        shards = self.open[name].shard_of(keys).astype(np.int16)
        self.note(
            "sent",
            column=self.column,
            table=name,
            number=number,
            op=op,
            keys=keys,
            shards=shards,
            batch=bool(self.writer),
        )
        return shards

    def push(self, number: int, name: str | None = None):
        """Returns its table, keys and handle."""
        name = name or self.tables[number % len(self.tables)]
        table, (op, keys, rows) = self.open[name], self.draw(number, name)
        shards = self.note_sent(number, name, op, keys)
        touched, batch = set(shards.tolist()), {"batch": number} if self.writer else {}
        if op == "delete":
            handle = self.call(table.delete, keys, **batch)
        elif op == "assign":
            handle = self.call(table.assign, keys, rows, **batch)
        elif self.available:
            if not failed(handle := self.call(table.push_available, keys, -rows)):
                handle, ok = handle
                if left_out := set(shards[~ok].tolist()):
                    self.note_outcome(number, refused=left_out, text="not sent", keys={"refused": keys[~ok]})
                touched -= left_out
        else:  # the first keys come twice, with half each
            rows[:4] /= 2
            handle = self.call(
                table.push, np.concatenate([keys, keys[:4]]), -np.concatenate([rows, rows[:4]]), **batch
            )
        if failed(handle):
            self.note_outcome(number, refused=touched, text=f"not sent: {handle!r}")
        else:
            self.pending[number] = handle, touched
        return name, keys, handle

    def note_outcome(self, number: int, saved=(), refused=(), in_doubt=(), text="", keys=None) -> None:
        self.note(
            "outcome",
            column=self.column,
            number=number,
            saved=list(saved),
            refused=list(refused),
            in_doubt=list(in_doubt),
            text=text,
            keys=keys or {},
        )

    def keys_by_outcome(self, number: int, error: embedps.PushError) -> dict[str, np.ndarray]:
        table, keys = self.pushed[number]
        shards = table.shard_of(keys)
        return {
            how: keys[np.isin(shards, list(getattr(error, how)))] for how in ("saved", "refused", "in_doubt")
        }

    def collect(self, seconds: float = 0) -> None:
        """Notes the pushes that have ended, as soon as they do, for so long."""
        deadline = now() + seconds
        while True:
            for number, (handle, touched) in list(self.pending.items()):
                if handle.done():
                    del self.pending[number]
                    if error := handle.exception():
                        self.failed = error
                        keys = self.keys_by_outcome(number, error) if self.splits else None
                        self.note_outcome(
                            number, error.saved, error.refused, error.in_doubt, repr(error), keys
                        )
                    else:
                        self.note_outcome(number, touched)
            if (left := deadline - now()) <= 0:
                return
            if self.pending:
                ended(next(iter(self.pending.values()))[0], min(left, 0.02))
            else:
                time.sleep(left)

    def finish(self, seconds: float = 30) -> None:
        deadline = now() + seconds
        while self.pending and now() < deadline:
            self.collect(0.02)
        for handle, _ in list(self.pending.values())[:1]:
            self.record.fact(
                [12],
                False,
                f"{len(self.pending)} pushes of {self.who} got no answer: "
                f"{self.call(handle.result, timeout=0.1)}",
            )
        self.call(self.client.close)

    # The roles.

    def train(self) -> None:
        number = 0
        self.failed = bool(self.writer)
        while self.going() and number < self.steps:
            if self.writer and self.failed:
                began, position = now(), self.call(self.client.resume, self.open[self.tables[0]], timeout=10)
                if isinstance(position, embedps.Fenced):
                    break
                if failed(position):
                    continue
                self.collect()
                self.note("resumed", column=self.column, table=self.tables[0], began=began, position=position)
                number, self.failed = max(0, position - int(self.rng.integers(4))), False
            name = self.tables[number % len(self.tables)]
            self.collect()
            if self.pulls:
                self.pull(name, self.keys(name, self.rows, self.rng))
            name, keys, handle = self.push(number)
            if failed(handle):
                self.failed = handle
            elif (
                self.pulls and self.rng.random() < 0.25 and ended(handle, 1 if self.large else 0.1)
            ):  # the sharpest test of seeing one's own push
                self.collect()
                self.pull(name, keys)
            if (
                self.pulls
                and not self.available
                and self.rng.random() < 0.03
                and not failed(self.call(self.client.flush))
            ):
                self.record.fact(
                    [1],
                    all(handle.done() for handle, _ in self.pending.values()),
                    f"flush of {self.who} left pushes unanswered",
                )
            number += 1
            self.collect(self.pause)
        self.finish()

    def read(self) -> None:
        """Has no pushes of its own that could keep its reads fresh. Each shard is read by a thread of its
        own."""

        def one(keys):
            while self.going():
                self.pull("sum", keys)
                time.sleep(self.pause)

        hot = np.arange(16 * self.shard_count)
        side_by_side(
            [
                lambda s=shard: one(hot[self.open["sum"].shard_of(hot) == s])
                for shard in range(self.shard_count)
            ]
        )

    def scan(self) -> None:
        """Large pulls."""
        while self.going():
            self.pull("sum", self.keys("sum", self.large, self.rng, evenly=True))
            time.sleep(self.pause)

    def bystander(self) -> None:
        """One of a crowd. It has a train token, so that the nodes count it, and pulls at the same moments as
        the others."""
        while self.going():
            self.pull("sum", self.keys("sum", self.rows, self.rng))
            time.sleep(self.pause - now() % self.pause)

    def timed(self) -> None:
        """As in `embedps bench`, a step waits from when it is due until it has its rows, and in `push`."""
        table, due = self.client.table("model"), now()
        gradients = self.rng.standard_normal((self.rows, table.dim), np.float32)
        while self.going():
            keys, due = self.keys("model", self.rows, self.rng), due + self.pause
            time.sleep(max(0, due - now()))
            table.pull(keys, timeout=40)
            pulled = now()
            time.sleep(self.pause / 2)
            computed = now()
            table.push(keys, gradients, timeout=40)
            self.note("step", began=due, wait=pulled - due + now() - computed)
        self.client.close()

    def note_whole(self, name: str, ids, rows, began: float, ended: float, source: str) -> None:
        """A read of a whole table. Keys that it lacks are zeros."""
        keys = np.union1d(np.asarray(ids).astype(np.int64), np.arange(self.universe))
        whole = np.zeros((len(keys), self.open[name].dim), np.float32)
        whole[np.searchsorted(keys, np.asarray(ids).astype(np.int64))] = np.reshape(
            rows, (len(ids), whole.shape[1])
        )
        self.note_rows(name, keys, whole, began, ended, source, lag=0)

    def snapshots(self) -> None:
        for name in itertools.takewhile(lambda _: self.going(), itertools.cycle(["sum", "life"])):
            path, began = self.folder / "disks" / "snapshot", now()
            shutil.rmtree(path, ignore_errors=True)
            try:
                handle = self.client.snapshot(path, tables=[name], timeout=60)
                cut = now()
                handle.result(120)
                self.note_whole(name, *parquet(path, self.record, 32), began, cut, "snapshot")
                if not self.may_fail:
                    self.record.fact([33], True, "")
            except (embedps.Error, TimeoutError) as error:
                if not self.may_fail:
                    self.record.fact(
                        [33], False, f"a snapshot that was begun {now() - began:.1f} s ago failed: {error!r}"
                    )
            time.sleep(self.pause)

    def changes(self) -> None:
        """The store of docs/following.md."""
        stores = {name: ({}, set(), [None]) for name in ("sum", "life")}
        for name in itertools.cycle(stores):
            table, (store, marked, cursor), began = self.open[name], stores[name], now()

            def of(ids, shards):
                return {
                    i
                    for i, s in zip(ids, table.shard_of(np.array(ids, np.int64)).tolist(), strict=False)
                    if s in shards
                }

            if not self.going():
                return
            if failed(batch := self.call(table.changes, cursor[0], timeout=5)):
                continue
            marked |= of(list(store), batch.begun)
            store.update(zip(batch.ids.tolist(), batch.rows, strict=False))
            marked -= set(batch.ids.tolist())
            for gone in {*batch.deleted.tolist(), *of(list(marked), batch.finished)}:
                store.pop(gone, None)
                marked.discard(gone)
            cursor[0] = batch.cursor
            if not batch.more:
                self.note_whole(name, list(store), list(store.values()), began, now(), "changes")
                time.sleep(self.pause)

    def arrow(self) -> None:
        """Reads whole tables with `scan`."""
        for name in itertools.takewhile(lambda _: self.going(), itertools.cycle(["sum", "life"])):
            began = now()
            with contextlib.suppress(embedps.Error, TimeoutError):
                batches = list(self.open[name].scan())
                ids = np.concatenate([np.empty(0, np.uint64), *(it["id"].to_numpy() for it in batches)])
                rows = np.concatenate([[], *(it["vector"].flatten().to_numpy() for it in batches)])
                self.record.fact([91], len(np.unique(ids)) == len(ids), f"a scan of {name} has a row twice")
                self.note_whole(name, ids, rows, began, now(), "scan")
            time.sleep(self.pause)

    def copy(self) -> None:
        """Reads a follower's copy, which must be as fresh as the follower's metric says."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while self.going():
            began = now()
            try:
                metrics = opener.open(self.metrics, timeout=0.5).read().decode()
            except OSError:
                metrics = ""
            time.sleep(0.21)
            for name in ("sum", "life"):
                lag = re.search(rf'embedps_follow_lag_seconds{{.*"{name}".*}} (\S+)', metrics)
                self.pull(
                    name, np.arange(300), began, source="copy", lag=float(lag[1]) + 0.2 if lag else math.inf
                )

    def restored(self) -> None:
        """Pulls two tables that are restored again and again. With a `column`, it pushes to the first
        generation for ever."""
        a, b, keys = self.open["a"], self.open["b"], np.arange(0, self.universe, 97)
        while self.going():
            if self.column is not None:
                self.call(a.push, keys, np.tile(np.float32([0, -1]), (len(keys), 1)))
            began, got = now(), self.call(self.client.pull_many, {a: keys, b: keys})
            if not failed(got):
                values = np.unique(np.concatenate([got[a][:, 0], got[b][:, 0]])).tolist()
                self.note(
                    "restored", began=began, values=values, stray=values != [1] and bool(got[a][:, 1].any())
                )
            time.sleep(self.pause)
        self.call(self.client.close)

    def optimizers(self) -> None:
        """Trains tables that have state and rounding, and changes their rates. Then again without faults: the
        bits must be the same."""

        def insist(function, *arguments, **named):
            while failed(result := self.call(function, *arguments, **named)):
                time.sleep(0.1)
            return result

        def train(name: str, steps, pause: float):
            tables = [
                insist(self.client.table, f"{self.prefix}{name}{n}", 8, seed=1, **kind)
                for n, kind in enumerate(STATEFUL)
            ]
            for step in steps:
                rng = np.random.default_rng(step)
                insist(
                    self.client.push_many,
                    {
                        table: (rng.integers(500, size=50), rng.standard_normal((50, 8), np.float32))
                        for table in tables
                    },
                )
                if step % 40 == 0:
                    insist(tables[step % 3].set_lr, rng.uniform(0.01, 0.2))
                time.sleep(pause)
            insist(self.client.flush)
            return step + 1, np.stack([insist(table.pull, np.arange(500)) for table in tables])

        count, rows = train(
            "first",
            itertools.takewhile(lambda step: step == 0 or self.going(), itertools.count()),
            self.pause,
        )
        errors = np.abs(train("again", range(count), 0)[1] - rows).mean(axis=2, dtype=np.float64)
        differ = ~(errors <= self.tolerance * np.abs(rows).mean(axis=(1, 2))[:, None])
        self.note(
            "differ",
            shards=set(self.open["sum"].shard_of(np.flatnonzero(differ.any(axis=0))).tolist()),
            text=f"after {count} steps, {differ.sum(axis=1)} rows of Adam, FTRL and Adagrad differ from "
            "a run without faults",
        )

    def late_clone(self) -> None:
        """A worker below the cluster's level cannot clone. No wait would help, so it must be told at once."""
        got = self.call(self.client.clone_table, "sum", "late", timeout=86_400)
        self.record.fact(
            [75], "use the release that the nodes run" in str(got), f"an old clone gives {got!r}"
        )

    def sessions(self) -> None:
        """Leaves a session behind on every shard, again and again, as killed workers do."""
        table, keys = self.client.table("spare", dim=1), np.arange(10 * self.shard_count)
        while self.going():
            if not (child := os.fork()):
                with contextlib.suppress(embedps.Error, TimeoutError):
                    table.push(keys, np.ones((len(keys), 1), np.float32)).result(1)
                os._exit(0)
            os.waitpid(child, 0)

    def catalog(self) -> None:
        """Makes a table, checks admission and expiry in it, and drops it with a push under way."""
        keys, ones, lifetime = (
            np.arange(64),
            np.ones((64, 1), np.float32),
            embedps.Lifetime(admit_after=2, expire_after=2),
        )
        pushes = []
        while self.going():
            try:
                table = self.client.table("brief", dim=1, lifetime=lifetime, timeout=60)
                while pushes:  # they have raced with the drop and the creation, and may have been refused
                    pushes[-1].exception(60)
                    pushes.pop()
                self.record.fact(
                    [41],
                    not table.pull(keys, timeout=60).any(),
                    "a new table has rows of the one that was dropped",
                )
                began = now()
                pushes.extend(table.push(keys, -times * ones) for times in (1, 2))
                pushes[-1].result(60)
                while (rows := table.pull(keys, timeout=60)) is not None and now() < began + 2:
                    self.record.fact(
                        [31],
                        (rows == 2).all(),
                        f"{now() - began:.2f} s after two pushes, rows are {np.unique(rows)}, not 2",
                    )
                    time.sleep(0.2)
                pushes.append(table.push(keys, -ones))
            except (embedps.Error, TimeoutError) as error:
                self.record.fact(
                    [41],
                    isinstance(error, (embedps.ShardUnavailable, TimeoutError)),
                    f"a new table fails with {error!r}",
                )
            while self.going() and failed(error := self.call(self.client.drop_table, "brief", timeout=10)):
                if isinstance(error, embedps.TableNotFound):
                    break
        self.call(self.client.close)


def failed(result) -> bool:
    return isinstance(result, Exception)


def ended(handle, seconds: float) -> bool:
    try:
        handle.exception(seconds)
    except TimeoutError:
        return False
    return True


def parquet(path: Path, record: Writer, promise: int):
    import pyarrow.parquet

    table = pyarrow.parquet.read_table(path)
    ids = table["id"].to_numpy()
    record.fact([promise], len(np.unique(ids)) == len(ids), f"{path.name} has a row twice")
    return ids, table["vector"].combine_chunks().flatten().to_numpy()


def side_by_side(functions) -> None:
    """Runs each in a thread, and raises the first exception."""
    results = queue.Queue()

    def run(function):
        try:
            results.put(function() and None)
        except BaseException as error:
            results.put(error)

    for function in functions:
        threading.Thread(target=run, args=(function,), daemon=True).start()
    for _ in functions:
        if error := results.get():
            raise error


def main(folder: Path, settings: dict, kind: type[Worker] = Worker) -> None:
    name = settings.pop("name")
    assert embedps.__version__ == settings.pop("version"), f"{embedps.__file__} is of another release"
    record, show = Writer(folder, name), warnings.showwarning

    def warn(message, category, *rest) -> None:
        if category is embedps.PushesLost:
            record.note("warned", who=name)
        show(message, category, *rest)

    warnings.showwarning = warn

    def one(index: int) -> None:
        worker = kind(folder, record, f"{name}/{index}", **settings)
        worker.column = None if worker.column is None else worker.column + index
        while worker.going():
            if worker.connect(("a", "b") if worker.role == "restored" else ("sum", "life", *worker.tables)):
                return getattr(worker, worker.role)()
            time.sleep(0.2)

    side_by_side([lambda index=index: one(index) for index in range(settings.get("clients", 1))])


if __name__ == "__main__":
    main(Path(sys.argv[1]), json.loads(sys.argv[2]))
    os._exit(0)
