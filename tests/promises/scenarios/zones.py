"""Jobs with many tables train while whole zones fail, and while tables evict, change and swap names."""

import contextlib
import random
import time
from collections.abc import Iterator

import embedps
from machines import Node, terminate
from ranker import Ranker
from record import now
from run import HEAL_S, SERVE_S, Run

from .alterations import LIFETIMES
from .common import each, harm, meanwhile, rounds, scenario

DIMS = {f"t{n}": dim for n, dim in enumerate([16, 16, 64, 9, 32, 16, 128, 33, 64, 8])}
SWAPPED, GRACE_S = ("t2", "t3"), 6


@contextlib.contextmanager
def whole_job(
    run: Run, nodes: int, columns=5, loses=False, backs_off=False, **options
) -> Iterator[list[list[Node]]]:
    """Yields the nodes of each of three zones. Its end is that of the scenario.

    A job that `loses` a shard has no PyTorch worker, which would rightly raise, and keeps its tables' names.
    One that `backs_off` alters ever more rarely during a copy or a fill, since each time restarts those.
    """
    zones = [{"zone": "abc"[n % 3]} for n in range(nodes)]
    cluster = run.begin(columns=columns, trainers=2, readers=False, nodes=nodes, each=zones, **options)
    operator, renamer = embedps.connect(cluster.address), embedps.connect(cluster.address)
    tables = [operator.table(name, dim=dim) for name, dim in DIMS.items()]
    churn = operator.table("churn", dim=12, lifetime=embedps.Lifetime(max_rows=10_000))
    for torch in (not loses, False, False):
        run.worker(program="steps.py", torch=torch, tables=list(DIMS), rows=60, pause=0.08)
    for node in cluster.nodes[:3]:
        run.reader_at(node)
    ranker, dims = Ranker(run), [DIMS[name] for name in SWAPPED]
    run.must_serve("the job began", within=2 * SERVE_S)  # it imports PyTorch first

    pause = 1

    def alter(_: int) -> None:
        nonlocal pause
        if backs_off:
            status = cluster.status()
            is_calm = status.get("healthy") and not status["moving"] and not status["split"]
            pause = 1 if is_calm else min(2 * pause, 30)
            time.sleep(pause - 1)
        random.choice(tables).alter(**random.choice(LIFETIMES), timeout=2)
        size, evict = random.choice([3000, 10_000]), random.choice(["lru", "lfu"])
        churn.alter(lifetime=embedps.Lifetime(max_rows=size, evict=evict), timeout=2)
        stats = churn.stats(2)
        run.fact([57, 60], stats["rows"] <= size, f"after max_rows={size}: {stats}")
        time.sleep(1)

    def swap(_: int) -> None:
        dims.reverse()
        try:
            renamer.rename_table(*SWAPPED, swap=True, timeout=HEAL_S)
            found = [renamer.table(name, timeout=HEAL_S).dim for name in SWAPPED]
        except (embedps.Error, TimeoutError) as error:
            found = error
        run.fact([59], found == dims, f"after a swap, the widths are {found!r}, not {dims}")
        time.sleep(0.3)

    with meanwhile(alter), contextlib.nullcontext() if loses else meanwhile(swap), meanwhile(ranker.look_up):
        yield [cluster.nodes[zone::3] for zone in range(3)]
        run.end_faults()
        ended = now()
        while ranker.answered_at < ended and now() < ended + SERVE_S:
            time.sleep(0.1)
        run.fact(
            [63], ranker.answered_at >= ended, "the gateway does not answer, though the faults have ended"
        )
    if dims[0] != DIMS[SWAPPED[0]]:
        swap(0)
    run.fact([60], churn.stats(SERVE_S)["evicted"], "nothing was evicted")
    run.finish()


@scenario("whole-job", {"nodes": 3}, safe=[57, 59, 61, 62, 63], live=[57, 61])
@scenario("whole-job-zones", {"nodes": 6, "shards": 12}, safe=[57, 59, 61, 62, 63, 64], live=[61, 64])
def passing_faults(run: Run, **options) -> None:
    """NumPy and PyTorch workers step on ten tables, and a gateway serves, while tables evict, are altered and
    swap names. The zone that leads most is killed, paused, cut off, rebooted or wiped, again and again."""
    with whole_job(run, **options) as zones:
        for _ in rounds(40):
            leader = run.cluster.leader()
            zone = next(zone for zone in zones if leader in zone)
            harm(run, zone, ["kill", "pause", "cut", "cut", "reboot", "wipe"], seconds=(0.2, 2))
            if not (run.must_serve("a fault") and run.must_heal("a fault")):
                break


@scenario(safe=[61, 62, 63, 64], live=[64])
def lost_zone(run: Run) -> None:
    """Under the load of `whole-job`, a zone is cut off for two grace periods, two zones die at once, all are
    rebooted in turn, and one is lost for good."""
    with whole_job(run, nodes=6, shards=12, grace=f"{GRACE_S}s") as zones:
        cluster = run.cluster
        run.rng.shuffle(zones)

        def counts(status: dict, zone: list[Node], voters: bool = False) -> set[int]:
            """How many replicas of a shard the zone has. A silent one loses its vote, and keeps its place."""
            addresses = {node.address for node in zone}
            return {
                sum(it["node"] in addresses for it in shard["members"] if it["voter"] or not voters)
                for shard in status.get("shards", [])
            }

        run.network.cut(zones[0], cluster.others(*zones[0]) + run.trainers)
        began = now()
        run.must_serve("a zone was cut off")
        time.sleep(max(0, began + 2 * GRACE_S - now()))
        status = cluster.status()
        found = [counts(status, zone) | counts(status, zone, voters=zone is not zones[0]) for zone in zones]
        run.fact(
            [64, 65], found == [{1}] * 3, f"{now() - began:.0f} s into the cut, zones hold {found} of a shard"
        )
        run.network.heal()
        run.must_heal("the zone returned")

        each(zones[0] + zones[1], "kill")
        with run.without_majority():
            run.sleep(3)
        run.end_faults()
        run.must_heal("two zones returned")

        run.fact([64], cluster.command("repairs", "pause").returncode == 0, "repairs cannot be paused")
        for zone in zones:
            terminate(zone)
            each(zone, "reboot")
            run.must_serve("a zone was stopped")
            each(zone, "start")
            run.must_heal("a zone was rebooted")
        run.fact([64], cluster.command("repairs", "resume").returncode == 0, "repairs cannot be resumed")

        each(zones[2], "wipe")
        run.must_serve("a zone was lost")
        rebuilt = cluster.wait(lambda status: counts(status, zones[2]) == {0}, 10 * GRACE_S + HEAL_S)
        run.fact([65], rebuilt, rebuilt or f"a lost zone is not rebuilt: {cluster.problems()}")
        run.must_heal("a zone was given up", promises=[15, 65])
