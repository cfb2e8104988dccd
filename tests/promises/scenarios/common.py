"""How a scenario is declared, and the steps that many share."""

import numpy as np

import embedps
from machines import terminate
from record import now
from run import SERVE_S

SCENARIOS = {}
FULL, HALTED = "memory limit", "rolled back"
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
        if table.push(np.arange(count - 1000, count), np.ones((1000, 256), np.float32)).exception(SERVE_S):
            break
        if count % 3000 == 0 and full_enough(run.cluster.status()):
            break
    return table, count
