"""Incremental backups are taken, pruned and restored under other names, while the cluster fails."""

import json
import subprocess
from datetime import datetime, timezone
from typing import NamedTuple

import numpy as np

import embedps
from record import now
from releases import CURRENT, EARLIER
from run import SERVE_S, Run

from .common import harm, scenario
from .mixtures import FAULTS, must_serve_split
from .splits import start_split
from .starts import insist
from .upgrades import finalize, roll, upgrading

KEEP, KEYS, DIM = 4, np.arange(150_000), 16
TABLES = "sum", "life", "slow"


class Backup(NamedTuple):
    number: int
    began: float
    ended: float
    at: datetime
    rows: np.ndarray  # of the table "slow"


class Series:
    """Backs up the usual tables, and a large one of which little changes, and only between two backups."""

    def __init__(self, run: Run):
        self.run, self.path, self.backups, self.increments = run, run.folder / "disks" / "series", [], 0
        self.client, self.reader = embedps.connect(run.cluster.address), run.visitor(role="read")
        assert any(self.reader.connect() for _ in range(4))
        self.slow = self.client.table("slow", DIM, optimizer=embedps.Adam(lr=0.1))
        self.rng = np.random.default_rng(run.rng.randrange(2**32))
        self.slow.push(KEYS, self.random_rows(len(KEYS))).result(SERVE_S)

    def random_rows(self, count: int) -> np.ndarray:
        return self.rng.standard_normal((count, DIM), np.float32)

    def start(self, number: int) -> subprocess.Popen:
        words = "snapshot", self.path, *TABLES, "--incremental", f"--keep={KEEP}", f"--metadata={number}"
        return subprocess.Popen([CURRENT.program, *words, "--address", self.run.cluster.seeds])

    def harm(self) -> None:
        self.run.sleep(0, 0.5)
        harm(self.run, [self.run.cluster.leader()], FAULTS, seconds=(0.2, 2))

    def take(self, number: int) -> None:
        """A third of them follow an attempt that was killed."""
        run, (pushed, assigned, deleted) = self.run, self.rng.choice(KEYS, (3, 300), replace=False)
        self.slow.push(pushed, self.random_rows(300))
        self.slow.assign(assigned, self.random_rows(300))
        self.slow.delete(deleted)
        self.client.flush(SERVE_S)
        rows = self.slow.pull(KEYS, SERVE_S)
        if number % 3 == 2:
            attempt = self.start(-number)
            run.sleep(0.05, 1.5)
            attempt.kill()
            attempt.wait()
        began, command = now(), self.start(number)
        self.harm()
        if run.fact([33, 84], command.wait(150) == 0, f"backup {number} failed beside a fault of one node"):
            self.backups.append(Backup(number, began, now(), datetime.now(timezone.utc), rows))
            manifest = max(self.path.glob("*/_manifest-*.json"), key=lambda it: it.stat().st_mtime)
            self.increments += '"parent"' in manifest.read_text()
        run.must_heal("a fault")

    def restore(self, backup: Backup) -> None:
        """The usual tables are judged as a snapshot that was taken while that command ran."""
        run, words = self.run, ["restore", self.path, "--prefix=old.", "--replace"]
        words.append(f"--at={backup.at.isoformat()}")
        command = subprocess.Popen(
            [CURRENT.program, *words, "--address", run.cluster.seeds], stdout=subprocess.PIPE, text=True
        )
        self.harm()
        said = command.communicate(timeout=150)[0]
        run.must_heal("a fault")
        is_chosen = command.returncode == 0 and json.loads(said) == backup.number
        if not run.fact([84], is_chosen, f"the restore of backup {backup.number} says {said!r}"):
            return
        # A new client, which need not wait 200 ms for what `restore` has done.
        with embedps.connect(run.cluster.address, writer="old.w", timeout=SERVE_S) as client:
            tables, keys = {it: insist(client.table, f"old.{it}") for it in TABLES}, np.arange(20_000)
            for name in "sum", "life":
                rows = tables[name].lookup(keys, SERVE_S)[0]
                self.reader.note_rows(name, keys, rows, backup.began, backup.ended, "snapshot", lag=0)
            wrong = (tables["slow"].pull(KEYS, SERVE_S) != backup.rows).any(axis=1).sum()
            run.fact([84], not wrong, f"{wrong} rows differ in the restore of backup {backup.number}")
            # Should this reach the job's own table, the oracle finds it.
            tables["sum"].push(keys, np.full((len(keys), 16), 0.5, np.float32)).result(SERVE_S)

    def must_have_state(self) -> None:
        """Adam's next step depends on all of its state."""
        self.restore(self.backups[-1])
        tables, gradients = (self.slow, self.client.table("old.slow")), self.random_rows(len(KEYS))
        for table in tables:
            table.push(KEYS, gradients).result(SERVE_S)
        live, restored = (table.pull(KEYS, SERVE_S) for table in tables)
        wrong = (live != restored).any(axis=1).sum()
        self.run.fact([84], not wrong, f"{wrong} rows of the last backup have another optimizer state")
        assert self.increments >= len(self.backups) // 3, f"only {self.increments} were incremental"


def back_up(run: Run, changes: dict) -> None:
    """`changes` has what is done before some of the backups."""
    run.worker(writer="w", tables=["sum"], timeout=5)
    run.worker(role="arrow", release=CURRENT, pause=3)
    series = Series(run)
    for number in range(12):
        changes.get(number, lambda: None)()
        series.take(number)
        if number % 2:  # a killed attempt may have ended after all, and then counts towards `--keep`
            series.restore(run.rng.choice(series.backups[1 - KEEP :]))
            run.must_serve("a restore under a prefix", promises=[85])
    series.must_have_state()


@scenario(safe=[70, 84, 85], splits=True)
def incremental_backups(run: Run) -> None:
    """A series of incremental backups is taken, pruned, and restored by its times under a prefix. A leader
    fails during each command, some commands are killed, and shards are split twice."""
    cluster = run.begin(trainers=3, readers=False, shards=3)
    back_up(run, {4: lambda: start_split(cluster, 4), 8: lambda: start_split(cluster, 6)})
    must_serve_split(run)
    run.finish()


@scenario(**upgrading(safe=[84, 85]))
def upgrade_backups(run: Run) -> None:
    """As `incremental-backups` without splits. The series goes on through an upgrade, a rollback, the upgrade
    again and `finalize`."""
    cluster = run.begin(trainers=3, readers=False, shards=3)
    first, *others = ([node] for node in cluster.nodes)
    changes = {
        2: lambda: roll(run, [first], CURRENT),
        3: lambda: roll(run, others, CURRENT),
        5: lambda: roll(run, [first, *others], EARLIER),
        7: lambda: roll(run, [first, *others], CURRENT),
        9: lambda: finalize(run),
    }
    back_up(run, changes)
    run.finish()
