"""What a job meets as it starts: its tables' names, its writer's name, and servers that it overloads."""

import bisect
import itertools
import math

import numpy as np

import embedps
from record import now
from run import SERVE_S, Run

from .common import each, harm, meanwhile, rounds, scenario, stutter
from .crowds import HEAVY
from .trees import catalog_leader

DEFAULT_TIMEOUT_S = 30


def insist(function, *arguments, **named):
    """Makes the same call again after a timeout, which completes it."""
    for _ in range(20):
        try:
            return function(*arguments, timeout=10, **named)
        except (embedps.ShardUnavailable, embedps.ConnectError, TimeoutError):
            continue
    raise AssertionError(f"{function.__name__} never ended")


def judge_openings(run: Run, changes: list[tuple[float, float, int | None]]) -> None:
    """`changes` has when each began and returned, and the width that the name then stood for."""
    begun, returned, dims = zip(*changes, strict=True)
    openings, wrong = [e for e in run.reader.read() if e["kind"] == "opened"], []
    for e in openings:
        allowed = dims[bisect.bisect(returned, e["began"]) - 1 : bisect.bisect(begun, e["t"])]
        if e["dim"] not in allowed:
            wrong.append(f"{e['who']} opened the table of width {e['dim']} at {e['began']}, not of {allowed}")
    run.fact([80], not wrong, f"{len(wrong)} of {len(openings)} openings were wrong: {wrong[:2]}")
    assert len({e["dim"] for e in openings}) > 10, "the crowd saw too few of the changes"


@scenario("crowd-names", {"replicas": 3}, safe=[79], live=[79])
@scenario("crowd-names-five", {"replicas": 5}, safe=[79], live=[79])
def crowd_names(run: Run, **options) -> None:
    """A crowd opens one name, which is swapped, dropped, taken and given up, while a member of the catalog
    lags or is cut off from the other nodes. Nobody may get a table that had lost the name."""
    cluster = run.begin(trainers=2, readers=False, nodes=5, grace="10m", switches=True, **options)
    client, widths, changes, trouble = embedps.connect(cluster.address), itertools.count(1), [], []
    changes.append((-math.inf, -math.inf, None))

    def change(dim: int | None, function, *arguments, **named) -> None:
        began, returned = now(), math.inf
        try:
            insist(function, *arguments, **named)
            returned = now()
        finally:
            changes.append((began, returned, dim))
        run.sleep(0, 0.3)

    def cycle(number: int) -> None:
        first, second, third = itertools.islice(widths, 3)
        try:
            if not trouble:
                change(first, client.table, "named", first)
                insist(client.table, f"a{number}", second)
                change(second, client.rename_table, f"a{number}", "named", swap=True)
                change(None, client.rename_table, "named", f"b{number}")
                insist(client.table, f"c{number}", third)
                change(third, client.rename_table, f"c{number}", "named")
                change(None, client.drop_table, "named")
        except (embedps.Error, AssertionError) as error:
            trouble.append(error)

    crowd = [run.worker(program="patient.py", role="opener", clients=100, rows=40, pause=0.5) for _ in "ab"]
    run.must_serve("a crowd connected", 2 * SERVE_S, workers=crowd, shards=[0], pushes=False)
    with meanwhile(cycle):
        for how in ["deaf", "drop", "stutter", "leader", "disk", "lossy", "pause", "kill"] * 2:
            leader, members = catalog_leader(run), cluster.status()["catalog"]["replicas"]
            node = run.rng.choice([it for it in cluster.others(leader) if it.address in members])
            if how == "stutter":
                stutter(run, node, 4)
            elif how in ("pause", "kill"):
                harm(run, [node], [how], seconds=(2, 4))
            else:
                if how == "disk":
                    node.switches.set(sync_ms=1500)
                elif how == "deaf":
                    run.network.cut(cluster.others(node), [node], both=False)
                elif how == "leader":  # with five, a follower stays with the leader that is replaced
                    apart = [leader, node][: len(members) // 2]
                    run.network.cut(apart, cluster.others(*apart))
                else:
                    run.network.cut([node], cluster.others(node), how)
                run.sleep(3, 5)
            run.end_faults()
            run.must_serve("a member of the catalog failed")
            run.sleep(1, 2)
    run.fact([59], not trouble, f"a change of a name failed: {trouble!r}")
    judge_openings(run, changes)
    run.finish()


@scenario(safe=[79, 81], live=[79, 81])
def crowd_overloaded(run: Run) -> None:
    """In a crowd, trainers with the default timeout push more than slow disks and links take, while leaders
    fail. Then two of three nodes are paused, and each call must end after all."""
    cluster = run.begin(
        columns=32, dim=128, trainers=2, readers=False, shards=3, grace="10m", switches=True, memory=1024
    )
    crowd = [run.worker(role="bystander", clients=125, rows=40, pause=4, timeout=5) for _ in "ab"]
    load = {**HEAVY, "every": 1, "window": 3, "pause": 1, "timeout": 150}
    for _ in range(3):
        run.worker(program="patient.py", clients=10, **load)
    run.must_serve("a crowd connected", 2 * SERVE_S, workers=crowd, shards=[0], pushes=False)

    def overload(how: str) -> None:
        for node in cluster.nodes:
            if how == "disks":
                node.switches.set(sync_ms=900)
            else:
                run.network.cut([node], cluster.others(node), "slow", both=False)
        run.sleep(15)

    for how, kind in ("disks", "kill"), ("links", "pause"):
        overload(how)
        harm(run, [cluster.leader()], [kind], seconds=(1, 4))
        run.sleep(5)
        run.end_faults()
        run.must_serve("an overload")
        run.must_heal("an overload")
    overload("disks")
    each(run.rng.sample(cluster.nodes, 2), "freeze")
    lost = now()
    with run.without_majority():
        run.sleep(2 * DEFAULT_TIMEOUT_S + 15)  # a push may be let in at its timeout, and then comes a pull
    events = run.reader.read()
    ends = {(e["who"], e["call"]): e["t"] for e in events if e["kind"] == "return"}
    late = [
        (e["who"], e["what"])
        for e in events
        if e["kind"] == "call" and e["timeout"] == math.inf
        if ends.get((e["who"], e["call"]), now()) > max(e["t"], lost) + DEFAULT_TIMEOUT_S + 10
    ]
    run.fact([4, 81], not late, f"without a majority, these calls have waited for over 40 s: {late}")
    run.finish()


@scenario(safe=[82])
def forgotten_writers(run: Run) -> None:
    """One job after another takes the same name, pushes batches from 0, and is forgotten, while nodes fail.
    Each must begin at 0, and each batch must count once."""
    cluster, keys, jobs, trouble = run.begin(trainers=2), np.arange(200), [], []
    operator = embedps.connect(cluster.address)
    total = operator.table("jobs", dim=1)

    def job(_) -> None:
        try:
            with insist(embedps.connect, cluster.address, writer="job") as client:
                table = insist(client.table, "jobs")
                position = insist(client.resume, table)
                run.fact([82], position == 0, f"the next job of a forgotten name resumes at {position}")
                for batch in range(3):
                    table.push(keys, -np.ones((len(keys), 1), np.float32), batch=batch, timeout=150)
                insist(client.flush)
            jobs.append(now())
            insist(operator.forget_writer, "job")
            counts = np.unique(insist(total.pull, keys)).tolist()
            run.fact([26, 82], counts == [3 * len(jobs)], f"{len(jobs)} jobs of 3 batches give {counts}")
        except (embedps.Error, AssertionError) as error:
            trouble.append(error)

    with meanwhile(lambda number: trouble or job(number)):
        for _ in rounds(60):
            count = run.rng.choice([1, 1, 2, 3])
            kinds = ["kill", "pause", "cut", "reboot", *["wipe"] * (count == 1)]
            harm(run, run.rng.sample(cluster.nodes, count), kinds, seconds=(0.2, 2))
            run.must_serve("nodes failed")
            run.must_heal("nodes failed")
    run.fact([82], not trouble, f"a sound job failed after {len(jobs)} others: {trouble!r}")
    assert trouble or len(jobs) > 10, "too few jobs"
    run.finish()
