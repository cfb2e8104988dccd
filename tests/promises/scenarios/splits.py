"""Shards are split under load, while nodes fail."""

import subprocess

import numpy as np

import embedps
from machines import Cluster, Machine
from run import HEAL_S, SERVE_S

from .common import Ledger, each, harm, rounds, scenario

STEPS = ["splitting a shard", "has handed a part", "the shard is open"]  # in a node's log


class Follower:
    """Copies the usual tables to a second cluster, where a worker reads them."""

    def __init__(self, run):
        self.run, self.copy, machine = run, Cluster(run.folder, run.record, shards=3).seeds, Machine()
        sides, http = ["--from", run.cluster.seeds, "--to", self.copy], f"{machine.ip}:7481"
        command = [run.release.program, "follow", *sides, "sum", "life", "--http", http]
        self.process = subprocess.Popen([*machine.inside, *command])
        run.worker(role="copy", address=self.copy, metrics=f"http://{http}/metrics")

    def must_catch_up(self) -> None:
        self.run.sleep(10)
        code = self.process.poll()
        self.run.fact([18, 36], code is None, f"the follower exited by itself with {code}")
        self.run.read_everything("final copy", ("sum", "life"), address=self.copy)


def start_split(cluster: Cluster, shards: int) -> subprocess.Popen:
    words = "split", "--shards", str(shards), "--address", cluster.address
    return subprocess.Popen([cluster.release.program, *words])


def split_under_faults(run, shards: int, fault) -> bool:
    """Strikes at random steps until the split is done. Its command is killed once the cluster has begun."""
    cluster = run.cluster

    def is_done(status: dict) -> bool:
        return len(status["shards"]) == shards and not status["split"]

    command = start_split(cluster, shards)
    for _ in rounds(15):
        node = cluster.first_to_log(step := run.rng.choice(STEPS), 1.5)
        run.sleep(0, run.rng.choice([0.001, 0.03, 0.3]))
        fault(node or cluster.leader())
        run.record.note("fault", text=f"that was {f'after {step!r}' if node else 'at no step'}")
        if (status := cluster.status()) and is_done(status):
            break
        if status.get("split"):
            command.kill()
    done = cluster.wait(is_done, HEAL_S)
    return run.fact(
        [71], done, done or f"no {shards} shards {HEAL_S} s after the faults: {cluster.problems()}"
    )


@scenario("splits", {"counts": [1]}, safe=[70], live=[70], splits=True)
@scenario("splits-outages", {"counts": [1, 2, 6], "nodes": 6}, safe=[70], live=[70], splits=True)
def splits(run, counts, **options):
    """Two shards become sixteen under trainers, writers, snapshots, `changes` and a follower, while so many
    nodes at a time are killed, paused or cut off. Clients sleep through one split, or all."""
    cluster = run.begin(columns=9, shards=2, **options)
    follower, ledger = Follower(run), Ledger(run, rows=300_000, dim=64)
    run.worker(role="snapshots", pause=4, may_fail=max(counts) > 1)
    run.worker(role="changes", pause=4)
    sleeper, idle = run.worker(), run.visitor(timeout=SERVE_S)

    def writer(n: int):
        return run.worker(writer=f"w{n}", column=6 + n, tables=[["sum", "sum", "life"][n]], timeout=5)

    def fault(node) -> None:
        harm(run, [node, *run.rng.sample(cluster.others(node), run.rng.choice(counts) - 1)], seconds=(0.2, 2))

    def wake(number: int) -> None:
        idle.pull("sum", np.arange(500))
        _, keys, handle = idle.push(number, "sum")
        handle.exception(SERVE_S)
        idle.collect()
        run.fact([70], idle.pull("sum", keys), "an idle client cannot pull")

    writers = [writer(n) for n in range(3)]
    assert any(idle.connect() for _ in range(4))
    wake(0)
    run.must_serve("the writers began")
    for shards in 3, 6, 11, 16:
        ledger.push()
        reader = run.rng.choice([worker for worker in run.workers if worker.only])
        each(asleep := [sleeper, writers[0], reader], "pause")
        writers[1].kill()
        if not split_under_faults(run, shards, fault):
            break
        each(asleep, "resume")
        writers[1] = writer(1)
        with embedps.connect(cluster.address, timeout=SERVE_S) as client:
            cluster.shards = np.unique(client.table("ledger").shard_of(ledger.keys)).tolist()
        run.must_serve(f"the split into {shards}")
    wake(1)
    run.finish()
    ledger.must_have("the splits", [1, 2, 70])
    rows = idle.client.table("ledger").stats(SERVE_S)["rows"]
    run.fact([70], rows == len(ledger.keys), f"{len(ledger.keys)} rows are counted as {rows}")
    follower.must_catch_up()
