"""Rows on their way to a second cluster, by a snapshot or a follower."""

import contextlib
import math
import re
import signal
import subprocess
import urllib.request

import numpy as np

import embedps
from machines import PROGRAM, Cluster, Machine
from record import now
from run import SERVE_S

from .common import Ledger, each, harm, meanwhile, rounds, scenario
from .plans import Recover, recover_until_healthy


def take_cut(cluster: Cluster, file, *tables: str) -> list:
    """Returns the option for its parts, which fail if the cut has."""
    with open(file, "w") as ticket:
        subprocess.run([PROGRAM, "cut", *tables, "--address", cluster.address], stdout=ticket, timeout=150)
    return ["--ticket", file]


@scenario()
def snapshot_parts(run):
    """Snapshots in three parts while tables come and go, and nodes fail. If all parts succeed, a new cluster
    must take it."""
    cluster = run.begin(trainers=3, readers=False)
    target, client = Cluster(run.folder, run.record, shards=4), embedps.connect(cluster.address)
    reader, rated, restored = run.visitor(role="read"), client.table("rated", dim=2), 0
    reader.connect()

    def churn(number: int) -> None:
        client.table(f"brief{number}", dim=2, timeout=5).push(np.arange(50), np.ones((50, 2), np.float32))
        rated.set_lr(1 / (number + 1), timeout=5)
        run.sleep(0, 0.4)
        client.drop_table(f"brief{number - 1}", timeout=5)

    with meanwhile(churn):
        for turn, _ in enumerate(rounds(35)):
            path, began, parts = run.folder / "disks" / f"snapshot{turn}", now(), []
            tables = [[], ["sum", "life"], ["sum", "life", "rated"]][turn % 3]
            ticket, cut = take_cut(cluster, run.folder / "ticket", *tables), now()
            for part in run.rng.sample(range(3), 3):
                parts.append(
                    subprocess.Popen(
                        [
                            PROGRAM,
                            "snapshot",
                            path,
                            *ticket,
                            "--part",
                            f"{part}/3",
                            "--address",
                            cluster.address,
                        ]
                    )
                )
                run.sleep(0, 0.4)
            if turn % 2:
                harm(run, [cluster.leader()], seconds=(0.2, 1.5))
            finished = {part.wait(150) for part in parts} == {0}
            if len(tables) == 2:
                run.fact([33], finished, "a part failed, though none of its tables had changed")
            if not finished:
                continue
            done = target.command("restore", path)
            if run.fact(
                [32],
                done.returncode == 0,
                f"all parts of {tables or 'all tables'} succeeded, and restore says: {done.stdout[-400:]}",
            ):
                restored += 1
                with embedps.connect(target.address) as copy:
                    for name in "sum", "life":
                        keys = np.arange(reader.universe)
                        reader.note_whole(name, keys, copy.table(name).pull(keys), began, cut, "snapshot")
    assert restored
    each(target.nodes, "kill")
    run.finish()


@scenario()
def snapshot_late_part(run):
    """Parts of other attempts reach a snapshot's folder. If each call succeeds, it must hold one step, and
    stay good."""
    cluster = run.begin(trainers=0, readers=False)
    ledger, client = Ledger(run), embedps.connect(cluster.address)
    path = run.folder / "disks" / "snapshot"
    ledger.push()
    ticket = take_cut(cluster, run.folder / "ticket", "ledger")
    late = subprocess.Popen(
        [PROGRAM, "snapshot", path, *ticket, "--part", "0/2", "--address", cluster.address],
        stdout=subprocess.DEVNULL,
    )
    for _ in rounds(10):
        if late.poll() is not None or (path.exists() and any(path.iterdir())):
            break
    late.send_signal(signal.SIGSTOP)
    done = cluster.command("snapshot", path, "ledger")
    late.send_signal(signal.SIGCONT)
    late.wait(150)
    ledger.push()
    if done.returncode == 0:
        done = cluster.command("restore", path)
        run.fact(
            [32],
            done.returncode == 0,
            f"a run that woke late has spoiled a finished snapshot: {done.stdout[-400:]}",
        )
        rows = client.table("ledger").pull(ledger.keys)
        run.fact([32], done.returncode or (rows == 1).all(), f"the snapshot has rows of {np.unique(rows)}")


@scenario(safe=[32], may_fail=["Fenced"])
def snapshot_killed_writer(run):
    """A writer dies with a batch on some shards. A snapshot that succeeds must restore into a new cluster.
    There it resumes rightly, or is told that it cannot."""
    cluster = run.begin(shards=3, replicas=1, trainers=0, readers=False)
    writer = run.worker(writer="w", column=0, tables=["sum"], pulls=False)
    run.must_serve("the writer started")
    run.network.cut([writer], cluster.holders(0))
    run.sleep(1)
    writer.kill()
    run.sleep(1)
    done = cluster.command("snapshot", path := run.folder / "disks" / "snapshot")
    if run.fact(
        [33], done.returncode == 0, f"a killed writer keeps a snapshot from being taken: {done.stdout[-400:]}"
    ):
        target = Cluster(run.folder, run.record, shards=3)
        done = target.command("restore", path)
        if run.fact(
            [32],
            done.returncode == 0,
            f"the snapshot succeeded, and a new cluster refuses it: {done.stdout[-400:]}",
        ):
            each(cluster.nodes, "kill")
            run.cluster = target
            with embedps.connect(target.address, writer="w") as client:
                try:
                    client.resume(client.table("sum"))
                except embedps.Error as error:  # nothing counts twice, and the rows must all be there
                    run.fact([27], "forget_writer" in str(error), f"resume fails unexplained: {error!r}")
                    run.record.note("fault", text=f"the writer cannot resume: {error!r}")
                    return run.finish()
    run.network.heal()
    run.worker(writer="w", column=0, tables=["sum"], pulls=False)
    run.sleep(3)
    run.finish()


class Follower:
    """Follows the table "followed", under a supervisor."""

    def __init__(self, run, source: Cluster, copy: Cluster):
        self.run, self.source, self.copy, self.machine, self.process = run, source, copy, Machine(), None
        self.supervise()

    def __repr__(self) -> str:
        return "the follower"

    def supervise(self) -> None:
        if not self.process or self.process.poll() is not None:
            self.run.fact([18], not self.process or self.process.returncode == 1, "the follower has crashed")
            sides = ["--from", self.source.seeds, "--to", self.copy.seeds]
            with open(self.run.folder / "follower.log", "a") as log:
                self.process = subprocess.Popen(
                    [
                        *self.machine.inside,
                        PROGRAM,
                        "follow",
                        *sides,
                        "followed",
                        "--http",
                        f"{self.machine.ip}:7481",
                    ],
                    stdout=log,
                    stderr=log,
                )

    def lag(self) -> float:
        with contextlib.suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            metrics = opener.open(f"http://{self.machine.ip}:7481/metrics", timeout=2).read().decode()
            if found := re.search(r'embedps_follow_lag_seconds{.*"followed".*} (\S+)', metrics):
                return float(found[1])
        return math.inf

    def differing(self, keys) -> int:
        try:
            with (
                embedps.connect(self.source.address, timeout=5) as a,
                embedps.connect(self.copy.address, timeout=5) as b,
            ):
                return int(
                    (a.table("followed").pull(keys) != b.table("followed").pull(keys)).any(axis=1).sum()
                )
        except (embedps.Error, TimeoutError):
            return len(keys)

    def must_be_level(self, keys, after: str) -> bool:
        for _ in rounds(SERVE_S):
            self.supervise()
            self.run.sleep(0.5)
            if not (differing := self.differing(keys)):
                break
        return self.run.fact(
            [36], not differing, f"{SERVE_S} s after {after}, {differing} rows of the copy differ"
        )


@scenario("follow-source-goes-back", {"at": "source"})
@scenario("follow-copy-goes-back", {"at": "copy"})
def follow_back(run, at):
    """One side of a follower is restored, recovered by force, and recovered with a loss. The copy must become
    equal."""
    source, copy = run.begin(shards=3, trainers=0, readers=False), Cluster(run.folder, run.record, shards=2)
    side, client, keys = (
        source if at == "source" else copy,
        embedps.connect(source.address),
        np.arange(30_000),
    )
    client.table("followed", dim=8).push(keys[::2], np.ones((len(keys) // 2, 8), np.float32)).result(SERVE_S)
    follower, rng = Follower(run, source, copy), np.random.default_rng(run.rng.randrange(2**32))

    def train(_) -> None:
        table = client.table("followed", timeout=2)  # opens it anew after a restore
        table.push(rng.choice(keys, 200), rng.standard_normal((200, 8), np.float32), timeout=2)
        table.delete(rng.choice(keys, 100), timeout=2).result(2)

    follower.must_be_level(keys, "the start")
    for turn, how in enumerate(run.rng.sample(["restore all", "restore one", "force", "lose", "lose"], 5)):
        with meanwhile(train):
            if how.startswith("restore"):
                path = run.folder / "disks" / f"snapshot{turn}"
                assert (
                    done := side.command("snapshot", path, *["followed"] * (how == "restore one"))
                ).returncode == 0, done.stdout
                run.sleep(2)
                run.record.note("fault", text=f"{how}: {side.command('restore', path).stdout}")
            elif how == "force":
                Recover(run, "--force", "all", cluster=side).end(SERVE_S)
            else:
                survivor, *doomed = run.rng.sample(side.nodes, 3)
                run.network.cut([survivor], doomed)
                run.sleep(4)
                each(doomed, "wipe")
                run.network.heal()
                each(doomed, "start")
                recover_until_healthy(run, side, patience=4)
            run.sleep(0, run.rng.choice([0.01, 2]))
        with contextlib.suppress(embedps.PushError):
            client.flush(timeout=SERVE_S)
        if not (run.must_heal(how, cluster=side) and follower.must_be_level(keys, f"{how} at the {at}")):
            break
    run.finish()


@scenario()
def follow_lag(run):
    """The copy loses old rows by a restore while the follower cannot reach the source. The lag must own up to
    their age."""
    source, copy = run.begin(shards=3, trainers=0, readers=False), Cluster(run.folder, run.record, shards=2)
    ledger = Ledger(run, "followed")
    ledger.push()
    follower = Follower(run, source, copy)
    follower.must_be_level(ledger.keys, "the start")
    copy.command("snapshot", path := run.folder / "disks" / "snapshot", "followed")
    ledger.push()
    saved = now()
    follower.must_be_level(ledger.keys, "a push")
    run.sleep(10)
    run.network.cut([follower], source.nodes)
    assert (done := copy.command("restore", path)).returncode == 0, done.stdout
    run.sleep(15)  # "It may take a few seconds more to count a restore"
    age, lag = now() - saved, follower.lag()
    run.fact(
        [37],
        not follower.differing(ledger.keys) or lag + 0.2 >= age,
        f"the copy lacks a push of {age:.1f} s ago, and the lag is {lag:.1f} s",
    )
    run.network.heal()
    follower.must_be_level(ledger.keys, "the source was in reach again")
