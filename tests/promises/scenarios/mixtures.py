"""Many mechanisms at once: the job of zones.py, with a writer, snapshots, clones, a follower and splits."""

import contextlib
import subprocess
import time
from collections.abc import Iterator

import embedps
from machines import Node
from record import now
from run import HEAL_S, SERVE_S, Run

from .alterations import judge_clone
from .common import Ledger, each, harm, meanwhile, scenario
from .lost_shards import load
from .plans import recover_until_healthy
from .recovering import SUMS
from .splits import STEPS, Follower, split_under_faults, start_split
from .zones import GRACE_S, whole_job

FAULTS = ["kill", "pause", "cut", "reboot", "wipe"]
MIXED = {"safe": [57, 59, 61, 62, 63, 64, 70], "live": [64, 70], "splits": True}


@contextlib.contextmanager
def everything(run: Run, columns=7, **options) -> Iterator[list[list[Node]]]:
    """As `whole_job`, with all else that a cluster may be doing meanwhile."""
    with whole_job(run, columns=columns, backs_off=True, **options) as zones:
        follower, ledger = Follower(run), Ledger(run, rows=100_000, dim=64)
        ledger.push()
        run.worker(writer="w", tables=["sum"], timeout=5)
        run.worker(role="snapshots", pause=8)
        run.worker(role="changes", pause=8)
        run.worker(role="optimizers", pause=0.1)
        yield zones
    ledger.must_have("all that", [1, 2, 70])
    follower.must_catch_up()


def harm_zone(run: Run, zones: list[list[Node]], node: Node | None = None) -> None:
    """A passing fault of that node's zone, or of the one that leads most."""
    node = node or run.cluster.leader()
    harm(run, next(zone for zone in zones if node in zone), FAULTS, seconds=(0.2, 2))
    run.must_heal("a fault")


def must_serve_split(run: Run) -> None:
    assert run.cluster.wait(lambda status: not status["split"], HEAL_S), run.cluster.problems()
    run.cluster.shards = [shard["id"] for shard in run.cluster.status()["shards"]]
    run.must_serve(f"the split into {len(run.cluster.shards)}")


def split(run: Run, zones: list[list[Node]], shards: int) -> None:
    split_under_faults(run, shards, lambda node: harm_zone(run, zones, node))
    must_serve_split(run)


def cloning(run: Run, name: str, **conversion) -> contextlib.AbstractContextManager:
    """Meanwhile the table is cloned again and again, and each clone is judged as a snapshot of it."""
    client, reader = embedps.connect(run.cluster.address, timeout=SERVE_S), run.visitor(role="read")
    assert any(reader.connect([name]) for _ in range(4))

    def clone(_: int) -> None:
        judge_clone(run, client, reader, name, **conversion)
        time.sleep(4)

    return meanwhile(clone)


@scenario("mixed-splits", {"durability": "disk"}, **MIXED)
@scenario("mixed-splits-memory", {"durability": "memory"}, **MIXED)
def mixed_splits(run: Run, durability: str) -> None:
    """Three shards become twelve under `whole-job`, a writer, snapshots, clones and a follower. At the
    splits' steps, whole zones are killed, paused, cut off, rebooted or wiped."""
    with everything(run, nodes=6, shards=3, durability=durability) as zones, cloning(run, "sum"):
        for shards in 4, 6, 9, 12:
            split(run, zones, shards)


@scenario(**MIXED)
def mixed_lost_zone(run: Run) -> None:
    """Under the load of `mixed-splits`, a split is cancelled while a zone is cut off. In the next one a zone
    is lost for good. New nodes take its place, and the split must finish by itself."""
    with everything(run, nodes=6, shards=3, grace=f"{GRACE_S}s") as zones:
        cluster, (absent, lost) = run.cluster, run.rng.sample(zones, 2)

        def begin_split(shards: int) -> subprocess.Popen:
            command = start_split(cluster, shards)
            assert cluster.first_to_log(STEPS[0], SERVE_S), cluster.problems()
            run.sleep(0, 0.2)
            return command

        command = begin_split(48)
        run.network.cut(absent, cluster.others(*absent) + run.trainers)
        command.kill()
        done = cluster.command("split", "--cancel")
        run.fact([71], done.returncode == 0, f"a split cannot be cancelled: {done.stdout[-400:]}")
        run.network.heal()
        must_serve_split(run)
        run.fact([71], len(cluster.shards) < 48, "a split went on though it was cancelled")
        run.must_heal("the zone returned")

        command = begin_split(shards := len(cluster.shards) + 6)
        each(lost, "wipe")
        command.kill()
        cluster.nodes = cluster.others(*lost)
        for _ in lost:
            cluster.add(zone="d")

        def is_done(status: dict) -> bool:
            return len(status["shards"]) == shards and status["healthy"] and not status["split"]

        done = cluster.wait(is_done, 10 * GRACE_S + HEAL_S)
        run.fact([65, 71], done, done or f"the split has not outlived a zone: {cluster.problems()}")
        must_serve_split(run)


@contextlib.contextmanager
def losing_shards(run: Run, splits: bool = True, before_load=None) -> Iterator[list[list[Node]]]:
    """Takes a snapshot, and yields the zones. Then splits, destroys a replica set, and loads its shards."""
    path = run.folder / "disks" / "backup"
    run.defaults = {"spread": 80}
    with whole_job(
        run, nodes=6, shards=2 if splits else 4, grace=f"{GRACE_S}s", load=SUMS, loses=True, backs_off=True
    ) as zones:
        cluster, ledger = run.cluster, Ledger(run, rows=30_000, dim=256)
        ledger.push()
        since = now()
        assert (done := cluster.command("snapshot", path)).returncode == 0, done.stdout
        ledger.push()
        yield zones
        if splits:
            split(run, zones, 4)
        run.must_heal("the changes")
        doomed = cluster.holders(cluster.shards[-1])
        addresses = {node.address for node in doomed}
        lost = [it["id"] for it in cluster.status()["shards"] if set(it["replicas"]) == addresses]
        each(doomed, "kill")
        each(doomed, "wipe")
        with run.without_majority(lost):
            each(doomed, "start")
            run.sleep(3)
            if before_load:
                before_load(path)
        load(run, path)
        recover_until_healthy(run, patience=20)
        run.record.note("may_lose", began=since, shards=lost)
        run.must_serve("the shards were loaded")
    ledger.must_have("the load", [1, 51], least=1, shards=lost)
    if spared := sorted(set(cluster.shards) - set(lost)):
        ledger.must_have("the other shards' load", [1, 51], shards=spared)


LOSES = {"safe": [51, 57, 61, 62, 63, 70], "live": [51, 70], "splits": True, "may_fail": ["in doubt"]}


@scenario(**LOSES)
def mixed_recover(run: Run) -> None:
    """A snapshot is taken under `whole-job`. Tables are altered and evict, and shards are split. Then a
    replica set is destroyed, and `recover --from` loads its shards while the job and the gateway go on."""
    with losing_shards(run):
        run.sleep(3)
