"""Writers, snapshots, restores, following and roles."""

import contextlib
import os
import shutil
import signal
import subprocess

import numpy as np

import embedps
from machines import PROGRAM, Cluster, Machine
from record import now
from run import SERVE_S
from workers import parquet

from .common import each, harm, rounds, scenario


@scenario(may_fail=["Fenced"])
def writers(run):
    """Named writers are killed, frozen and doubled, and replay their batches, while nodes fail."""
    cluster = run.begin(trainers=1)

    def start(n):
        return run.worker(writer=f"w{n}", column=1 + n, tables=[["sum", "sum", "life"][n]], timeout=5)

    current = [start(n) for n in range(3)]
    run.must_serve("the writers began", workers=current)  # or one may connect last, and fence its successor
    for _ in rounds(40):
        n, how = run.rng.randrange(3), run.rng.choice(["kill", "pause", "double"])
        old = current[n]
        if how != "double":
            getattr(old, how)()
        current[n] = start(n)
        run.sleep(0, 0.6)
        harm(run, run.rng.sample(cluster.nodes, run.rng.choice([1, 1, 2])), seconds=(0.2, 1.5))
        run.must_serve("a writer was replaced", workers=[current[n]])
        if how != "kill":
            old.resume()
            run.sleep(0.5)
            old.kill()
    run.finish()


@scenario("snapshots", {"size": {}, "pause": 0.5})
@scenario(
    "snapshots-big",
    {
        "size": {"universe": 250_000, "large": 60_000, "every": 32, "timeout": 30},
        "pause": 4,
        "shards": 2,
        "dim": 128,
        "trainers": 3,
    },
)
def snapshots(run, size, pause, **options):
    """Snapshots, exports and `changes` of both tables, again and again, while one node at a time fails."""
    cluster = run.begin(load=size, **options)
    run.worker(role="snapshots", pause=pause, **size)
    run.worker(role="changes", pause=pause, **size)
    reader = run.visitor(role="read", **size)
    reader.connect()
    for turn, _ in enumerate(rounds(40)):
        path, began, table = run.folder / "disks" / "export", now(), ["sum", "life"][turn % 2]
        shutil.rmtree(path, ignore_errors=True)
        export = subprocess.Popen([PROGRAM, "export", table, path, "--address", cluster.address])
        run.sleep(0, 0.3)
        harm(run, [cluster.leader()], ["kill", "pause", "cut", "wipe", "reboot"])
        if run.fact([40], export.wait(150) == 0, "an export did not ride out the failure of one node"):
            reader.note_whole(table, *parquet(path, run.record, 40), began, now(), "export")
        run.must_heal("one node failed")
        run.sleep(pause / 2)
    run.finish()


@scenario()
def restores(run):
    """Restores one snapshot after another under readers and a stale pusher. Nodes fail, and some restores are
    killed."""
    cluster, keys = run.begin(trainers=2), np.arange(20_000)
    with embedps.connect(cluster.address) as client:
        for generation in range(14, 0, -1):
            for name in "ab":
                client.table(name, dim=2).assign(keys, np.tile(np.float32([generation, 0]), (len(keys), 1)))
            client.snapshot(run.folder / "disks" / f"generation-{generation}", tables=["a", "b"]).result(60)
    run.record.note("restore", began=now(), generation=1, result="done")
    run.sleep(0.3)
    for column, only in (0, None), (None, None), *((None, [node]) for node in cluster.nodes):
        run.worker(role="restored", column=column, only=only, pause=0.01)
    run.sleep(3)
    # A pusher that first opened its table after a restore could rightly push to it.
    for _ in rounds(SERVE_S):
        if is_open := len({e["who"] for e in run.reader.read() if e["kind"] == "restored"}) == 5:
            break
        run.sleep(0.1)
    run.fact([12], is_open, "the workers could not read the first generation")
    for generation in range(2, 15):
        run.record.note("restore", began=(began := now()), generation=generation, result="unknown")
        restore = subprocess.Popen(
            [
                PROGRAM,
                "restore",
                run.folder / "disks" / f"generation-{generation}",
                "--address",
                cluster.address,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        run.sleep(0, 0.3)
        if generation % 4 == 0:
            restore.kill()
        harm(run, run.rng.sample(cluster.nodes, run.rng.choice([1, 1, 2, 3])), seconds=(0.2, 2))
        said = restore.communicate(timeout=150)[0]
        result = (
            "done" if restore.returncode == 0 else "nothing" if "nothing was restored" in said else "unknown"
        )
        run.record.note("restore", began=began, generation=generation, result=result)
        run.sleep(0.5)
    run.finish()


@scenario("follow", {"load": {}})
@scenario(
    "follow-big",
    {"load": {"large": 20_000, "every": 20, "universe": 100_000}, "nodes": 4, "grace": "2s", "memory": 128},
)
def follow(run, **options):
    """A follower copies both tables into a second cluster. It is killed, paused and doubled, and nodes fail
    on both sides."""
    source, machine = run.begin(readers=False, **options), Machine()
    copy = Cluster(run.folder, run.record, shards=4)

    def follower(*options):
        with open(run.folder / "follower.log", "a") as log:
            return subprocess.Popen(
                [
                    *machine.inside,
                    PROGRAM,
                    "follow",
                    "--from",
                    source.seeds,
                    "--to",
                    copy.seeds,
                    "sum",
                    "life",
                    *options,
                ],
                stdout=log,
                stderr=log,
            )

    process = follower(*(metrics := ["--http", f"{machine.ip}:7481"]))
    run.worker(role="copy", address=copy.seeds, metrics=f"http://{machine.ip}:7481/metrics")
    for _ in rounds(40):
        side, how = (
            run.rng.choice([source, copy]),
            run.rng.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT]),
        )
        run.fact([18, 36], process.poll() is None, f"the follower exited by itself with {process.returncode}")
        process.send_signal(how)
        harm(
            run,
            *run.rng.choice(
                [([side.leader()], ["kill", "pause", "cut", "wipe"]), (side.nodes, ["kill", "pause"])]
            ),
            side,
            (0.2, 4),
        )
        process.send_signal(signal.SIGCONT)
        process = process if process.poll() is None else follower(*metrics)
        run.must_heal("a fault", cluster=side)
        run.sleep(0.5, 2)
    follower()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(SERVE_S)
    run.fact(
        [38],
        process.returncode == 1,
        f"beside a second follower, the first has the exit code {process.returncode}",
    )
    run.finish()
    run.sleep(10)
    run.read_everything("final copy", address=copy.seeds)
    each(copy.nodes, "kill")


@scenario()
def roles(run):
    """What a stranger, a read token and a train token may not do."""
    cluster, secret = run.begin(trainers=1, readers=False), os.environ["EMBEDPS_TOKEN"]
    cluster.command("snapshot", path := run.folder / "disks" / "snapshot", "life")
    for role, token in {"stranger": "a guess at the secret", **run.tokens}.items():
        os.environ["EMBEDPS_TOKEN"] = token
        for words in (
            ["tables", "drop", "sum"],
            ["restore", path],
            ["drain", cluster.nodes[0].address],
            ["recover", "--yes", "--force", "all"],
            ["verify"],
        ):
            run.fact([43], cluster.command(*words).returncode not in (0, 124), f"{role} may run {words}")
        try:
            embedps.connect(cluster.address, timeout=2).table("sum").push(
                [10**9], np.ones((1, 16), np.float32)
            ).result(10)
            run.fact([43], role == "train", f"{role} may push")
        except embedps.Error as error:
            run.fact([43], role != "train", f"a train token may not push: {error}")
    os.environ["EMBEDPS_TOKEN"] = secret
    run.finish()
