"""How a scenario is declared, and the steps that many share."""

import contextlib
import itertools
import threading

import numpy as np

import embedps
from machines import terminate
from record import now
from run import SERVE_S
from workers import ended

SCENARIOS = {}
FULL, HALTED, NO_DISK_ROOM = "memory limit", "rolled back", "disks are too small for new rows"
STEPS = [
    "learner added",
    "copying the shard",
    "the copy is complete",
    "learner promoted",
    "voter removed",
]  # in a node's log


def scenario(name=None, arguments=None, **about):
    arguments = arguments or {}

    def register(function):
        def run_it(run):
            function(run, **arguments)

        run_it.__doc__ = " ".join(function.__doc__.split("\n\n")[0].split()) + "".join(
            f" [{key}={value}]" for key, value in arguments.items()
        )
        SCENARIOS[name or function.__name__.replace("_", "-")] = run_it, about
        return function

    return register


def each(nodes, action: str) -> None:
    for node in nodes:
        getattr(node, action)()


def rounds(seconds: float):
    deadline = now() + seconds
    while now() < deadline:
        yield


@contextlib.contextmanager
def meanwhile(step):
    """Takes that step again and again in a thread. It may fail as any call to a cluster under faults may."""
    stop = threading.Event()

    def repeat() -> None:
        for number in itertools.takewhile(lambda _: not stop.wait(0.03), itertools.count()):
            with contextlib.suppress(embedps.Error, TimeoutError):
                step(number)

    (thread := threading.Thread(target=repeat, daemon=True)).start()
    yield
    stop.set()
    thread.join()


def harm(run, nodes, kinds=("kill", "pause", "cut"), cluster=None, seconds=(0.2, 3)) -> None:
    """One passing fault of these nodes, which leaves their disks alone."""
    kind, others = run.rng.choice(kinds), (cluster or run.cluster).others(*nodes)
    if kind == "cut":
        run.network.cut(
            nodes,
            others + run.rng.choice([[], run.workers]),
            run.rng.choice(["drop", "drop", "refuse", "lossy"]),
            run.rng.random() < 0.7,
        )
    elif kind == "stop":
        terminate(nodes)
    else:
        each(nodes, kind)
    run.sleep(*seconds)
    run.network.heal()
    each(nodes, "resume" if kind == "pause" else "start")


def stutter(run, node, seconds: float) -> None:
    """The node gets a fifth of the time, in slices that are too short for an election."""
    node.fault("stutters")
    for _ in rounds(seconds):
        node.pause(quietly=True)
        run.sleep(0.02, 0.14)
        node.resume(quietly=True)
        run.sleep(0.02)


def ballast(run, full_enough) -> tuple[embedps.Table, int]:
    """Fills another table until a node refuses, or the status says so. Returns it, and how many rows it may
    have."""
    table = embedps.connect(run.cluster.address).table("ballast", dim=256)
    for count in range(1000, 2_000_000, 1000):
        handle = table.push(np.arange(count - 1000, count), np.ones((1000, 256), np.float32))
        if (
            not run.fact([12], ended(handle, SERVE_S), f"a push got no answer in {SERVE_S} s")
            or handle.exception()
        ):
            break
        if count % 3000 == 0 and full_enough(run.cluster.status()):
            break
    return table, count


class Ledger:
    """A table of its own, in which every push adds 1 to every row. So a row says how many pushes it has
    kept."""

    def __init__(self, run, name="ledger", rows=20_000, dim=16, **definition):
        self.run, self.name, self.keys, self.sent, self.saved = run, name, np.arange(rows), 0, 0
        with embedps.connect(run.cluster.address) as client:
            client.table(name, dim=dim, **definition)

    def push(self, times=1) -> int:
        """Returns how many are saved in all. No client outlives this, so none can show a loss to the
        shards."""
        with embedps.connect(self.run.cluster.address, timeout=SERVE_S) as client:
            table = client.table(self.name)
            for _ in range(times):
                self.sent += 1
                table.push(self.keys, -np.ones((len(self.keys), table.dim), np.float32)).result(SERVE_S)
                self.saved += 1
        return self.saved

    def must_have(self, after: str, promises, least=None, shards=None) -> bool:
        """Every row, or those of these shards, must have that many pushes: by default all that were saved."""
        least = self.saved if least is None else least
        try:
            with embedps.connect(self.run.cluster.address, timeout=SERVE_S) as client:
                table = client.table(self.name, timeout=SERVE_S)
                keys = self.keys[np.isin(table.shard_of(self.keys), shards or self.run.cluster.shards)]
                rows = table.pull(keys, timeout=SERVE_S)
        except embedps.TableNotFound:
            return self.run.fact(promises, False, f"after {after}, the table {self.name} is LOST")
        except (embedps.Error, TimeoutError) as error:
            return self.run.fact([12], False, f"after {after}, {self.name} cannot be read: {error!r}")
        wrong = ((rows < least) | (rows > self.sent)).any(axis=1)
        return self.run.fact(
            promises,
            not wrong.any(),
            f"after {after}, {wrong.sum()} of {len(keys)} rows of {self.name}, on shards "
            f"{np.unique(table.shard_of(keys[wrong]))}, have {np.unique(rows[wrong])[:8]} pushes, not "
            f"{least} to {self.sent}",
        )
