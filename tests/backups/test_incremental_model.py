"""Random pairs of operations and faults, between and beside incremental snapshots, against a serial model.

The model has each table's rows. It cannot tell which ones a lifetime removes, so it asks which are left, and
checks their values. In the end every snapshot that was kept is restored by its time, and must be the model's.
"""

import copy
import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import numpy as np
import pytest

import embedps
from cluster import PATIENCE_S, eventually
from series import parent_of, rows_of, take
from test_large_backups import running
from test_recover_from_snapshot import destroy

ROUNDS = int(os.environ.get("EMBEDPS_TEST_ROUNDS", "13"))
OPERATIONS = [
    "delete",
    "swap",
    "alter",
    "create",
    "drop",
    "restore",
    "split",
    "crash",
    "wipe",
    "flood",
    "abort",
    "expire",
    "recover",
]
# Faults that leave the rows alone, and so can strike while a snapshot is written.
FAULTS = {"split", "crash", "wipe"}


class Run:
    def __init__(self, cluster, client, folder):
        self.cluster, self.client, self.folder = cluster, client, folder
        self.random = np.random.default_rng(np.random.randint(2**31))
        self.rows, self.saved, self.names = {}, [], (f"t{nth}" for nth in itertools.count())
        self.options = ["--keep", str(self.random.integers(ROUNDS // 2, ROUNDS))]
        for _ in range(4):
            self.create()

    def any_name(self):
        return str(self.random.choice(sorted(self.rows)))

    def push(self, name, ids):
        table, rows = self.client.table(name, timeout=PATIENCE_S), self.rows[name]
        steps = self.random.integers(1, 9, (len(ids), table.dim))
        self.prune(name)
        table.push(ids, -steps.astype(np.float32), PATIENCE_S).result(PATIENCE_S)
        for id, step in zip(ids.tolist(), steps, strict=True):
            rows[id] = (step + rows.get(id, 0)).tolist()
        if table.lifetime.max_rows:
            # A row may be evicted by the very push that has it further on, and then starts anew.
            found = rows_of(table)
            rows.update(
                {id: it for id, it in zip(ids.tolist(), steps.tolist(), strict=True) if found.get(id) == it}
            )

    def prune(self, name):
        table, rows = self.client.table(name, timeout=PATIENCE_S), self.rows[name]
        found = rows_of(table)
        if table.lifetime.max_rows:
            for id in rows.keys() - found.keys():
                del rows[id]
        assert found == rows

    def create(self):
        self.rows[name := next(self.names)] = {}
        lifetime = embedps.Lifetime(max_rows=2500 if self.random.integers(2) else None)
        self.client.table(name, int(self.random.integers(4, 12)), lifetime=lifetime, timeout=PATIENCE_S)
        self.push(name, np.arange(2000))

    def flood(self):
        self.push(self.any_name(), np.arange(1000) + self.random.integers(2**62))

    def delete(self):
        name, ids = self.any_name(), self.random.choice(2000, 50, replace=False)
        self.client.table(name).delete(ids, PATIENCE_S).result(PATIENCE_S)
        self.rows[name] = {id: row for id, row in self.rows[name].items() if id not in ids}

    def swap(self):
        one, other = self.random.choice(sorted(self.rows), 2, replace=False).tolist()
        self.client.rename_table(one, other, swap=True, timeout=PATIENCE_S)
        self.rows[one], self.rows[other] = self.rows[other], self.rows[one]

    def alter(self):
        self.prune(name := self.any_name())
        table = self.client.table(name)
        expiry = None if table.lifetime.expire_after else 3600
        table.alter(expire_after=expiry, max_rows=None, timeout=PATIENCE_S)

    def expire(self):
        table = self.client.table(name := self.any_name())
        table.alter(expire_after=1, max_rows=None, timeout=PATIENCE_S)
        eventually(lambda: table.stats(PATIENCE_S)["rows"] == 0, "all rows to expire")
        table.alter(lifetime=embedps.Lifetime(), timeout=PATIENCE_S)
        self.rows[name] = {}
        self.push(name, np.arange(500, 2000))

    def recover(self):
        """The one node that is left has every push."""
        self.cluster.wait_settled()
        self.cluster.verify()
        destroy(self.cluster.nodes[1:])
        self.cluster.run("recover", "--yes")
        self.cluster.wait_settled()

    def drop(self):
        if len(self.rows) > 2:
            self.client.drop_table(name := self.any_name(), timeout=PATIENCE_S)
            del self.rows[name]

    def restore(self):
        kept = [it for it in self.saved if it[0].exists()]
        folder, _, rows = kept[self.random.integers(len(kept))]
        names = self.random.choice(sorted(rows), 2, replace=False).tolist()
        self.client.restore(folder, tables=names)
        self.rows.update(copy.deepcopy({name: rows[name] for name in names}))

    def split(self):
        self.cluster.run("split", "--shards", str(len(self.cluster.status()["shards"]) + 1))

    def crash(self, strike="kill"):
        node = self.cluster.nodes[self.random.integers(3)]
        getattr(node, strike)()
        node.start()
        self.cluster.wait_settled()

    def wipe(self):
        self.crash("wipe")

    def abort(self):
        """The command is killed once it has begun to write, or just as it ends."""
        before = set(self.folder.iterdir())
        with running(self.cluster, "snapshot", str(self.folder), "--incremental", *self.options) as command:
            while command.poll() is None and not any(
                it.is_dir() for it in set(self.folder.iterdir()) - before
            ):
                pass

    def snapshot(self, fault=None):
        for name in self.rows:
            self.prune(name)
        with ThreadPoolExecutor() as pool:
            parts = int(self.random.choice([1, 1, 2]))
            arguments = self.cluster, self.folder, *self.options, "--part"
            runs = [pool.submit(take, *arguments, f"{nth}/{parts}") for nth in range(parts)]
            if fault:
                getattr(self, fault)()
            (folder,) = {it.result() for it in runs}
        self.saved.append((Path(folder), datetime.now(), copy.deepcopy(self.rows)))


@pytest.mark.filterwarnings("ignore::embedps.PushesLost")
@pytest.mark.timeout(60 * ROUNDS)
def test_every_snapshot_that_is_kept_is_the_models(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    with cluster.connect() as client:
        run = Run(cluster, client, tmp_path)
        run.snapshot()
        firsts, seconds = (
            np.concatenate([run.random.permutation(OPERATIONS) for _ in range(ROUNDS)])[:ROUNDS]
            for _ in range(2)
        )
        for first, second in zip(firsts, seconds, strict=True):
            print(first, second)
            run.push(run.any_name(), run.random.choice(2200, 30, replace=False))
            for operation in [first] if second in FAULTS else [first, second]:
                getattr(run, operation)()
            run.snapshot(second if second in FAULTS else None)

        kept = [it for it in run.saved if it[0].exists()]
        assert kept[-2:] == run.saved[-2:] and any(parent_of(folder) for folder, _, _ in kept)
        for _, time, rows in kept:
            client.restore(tmp_path, at=time, prefix="copy.", replace=True)
            assert {name: rows_of(client.table(f"copy.{name}")) for name in rows} == rows
